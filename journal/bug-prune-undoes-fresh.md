# A prune undid `--fresh`

**Found by** an independent test of upgrades.

**Symptom.** A faulty machine gave a campaign a false failure, and `--fresh` repeated it with exit code 0. After `farm prune`, the same command
reported the old failure again, without running a seed.

**Cause.** A campaign is superseded while a later one of its spec exists. The prune deleted the later one, which had passed, and kept the earlier one for its failure.
The boundary that `--fresh` sets for the comparison of executions vanished with it.

**Fix.** A prune copies the range and kind of each deleted submission into `pruned_submissions`, which both queries read. A row goes when no earlier campaign of its spec is left.
Keeping the later campaign instead would have kept its passes for as long as the failure.

**Test.** `deleted_fresh_campaign_still_supersedes_an_earlier_failure`.

**Cost.** Ledger version 7.

## Two leads of the same test

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An unconfirmed failure that release 0.1.0 had stored beside a pass of its seed gave no mismatch | The migration records it, but only a new result started a comparison | A request compares the migrated failures in its range. Until then, `farm list` and `farm attach` do not show it | `stored_failure_of_a_job_contradicts_the_stored_pass_of_its_seed` |
| A campaign of the first release that finished after the upgrade could be listed as `vacuous` | Its stored expectations had only the later verdicts | It is listed so only after a request has merged all of them. Doing that in an exchange could exceed its timeout | `expectations_that_lack_the_verdicts_before_an_upgrade_make_no_campaign_vacuous` |
