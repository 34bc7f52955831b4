# A faulty worker's passes stood after its quarantine

The farm's own fault check had shown it: a worker that wrongly passes seeds is found through the `--verify` sample, but its other verdicts remained.

## Fix

A quarantine for mismatches now creates an [audit](bug-discarded-executions.md) for each seed of the submission that only this worker passed.
Each difference is a `MISMATCH` with its bundle. It costs one execution for each such seed.
`unverified_passes_of_a_contradicted_worker_run_again` shows it.

## What sampling cannot detect

The ledger knows only what workers report. Two histories with equal reports must get equal verdicts, so these remain:

- A worker that is wrong on *k* seeds has none of them in a 5% sample with probability 0.95^*k*, which is 60% for ten. A quarantine needs ten
  sampled mismatches without a confirmation in between, so a worker that is wrong only on rare failing seeds is never quarantined. Only `--verify all` helps.
- A lone worker, or several with one fault, cannot be checked at any rate. Let a build fail a seed, and let every execution on those machines pass it with one hash.
  A coordinator executes nothing, so it cannot tell that from a build that passes on healthy machines. A rule that rejects the first farm rejects
  every healthy farm of that size. The canary finds only a fault that also hides the canary's panic.
- Its passes in other campaigns are not audited, because a quarantine belongs to one submission.

## A faulty worker that restarts

An independent test of the farm restarted the faulty one of two workers. A restart changes the random part of a default name, and adds one to a fixed name that
is still live. Two names then contradicted the healthy worker, which was quarantined, and the faulty one verified itself. The campaign exited with 3, but its later passes were wrong.

Two workers now count as one if their names differ only in those parts and their processes never overlapped. The ledger compares revisions for that, which costs two columns.
The name alone would merge the workers of one machine, and the overlap alone a healthy machine with its replacement.
`restarts_of_one_worker_cause_no_quarantine_but_two_workers_of_one_machine_do` shows it.

A machine that returns under an unrelated name, as a new container can, still counts twice. Its requests are the same as when a healthy worker is replaced by another beside a faulty one.
There the quarantine is right, and `one_contradicting_worker_causes_no_quarantine_and_does_not_verify_itself` requires it. So the quarantine cannot be avoided, but the wrong verification can.

After a quarantine for mismatches, no worker of that submission verifies itself. If only one is left after 20 lease durations, the campaign is aborted.
`worker_that_is_alone_after_a_quarantine_does_not_verify_itself` shows it.

**The first version failed** an independent test. It ignored the names, and counted two workers only if they had run concurrently. A request that arrived 5 s late, or a rolling replacement,
made one machine overlap with itself, and 32 wrong passes of 80 were verified. And a faulty worker beside a replaced healthy one was no longer quarantined, so it kept its wrong passes.

**The second version failed** when that test's script ran again. It suspected only the workers with a recorded mismatch, which a new name need not have.

**The third version had two gaps.** An independent test submitted overlapping seeds. That submission had no quarantine, so the faulty worker verified 46 to 50 seeds
itself, and the first submission shared those verdicts. A review found the other: a seed's last attempt, and any after two failures of the other workers, still went
to the worker of the first execution. The rule was a side effect of the choice among workers. It is now a condition of every lease, for all active submissions of the campaign
(`worker_does_not_verify_itself_for_a_submission_that_shares_verdicts_with_a_quarantine` and
`worker_does_not_verify_itself_after_a_quarantine_although_the_other_fails_on_the_seed`). A seed on which the other workers keep failing is then reported as not run.

**Cost.** A campaign that has only one healthy worker left after a quarantine ends with exit code 4 instead of 3. The two names of a faulty machine can still confirm each other,
like any two workers with one fault.

### Not fixed: the unsampled passes of a renamed worker

If the healthy worker is the quarantined one, the faulty machine's unsampled passes stand, although the campaign exits with 3 or 4.
`unsampled_pass_of_a_renamed_faulty_worker_is_contradicted` is an expected failure.

**Attempt.** A prototype also audited the passes of the workers that had caused a quarantine. Only the quarantined worker can contradict those, so it got these audits, and its
executions counted. That test then found the wrong pass. But with one faulty worker and two healthy ones, all 40 correct passes became a `MISMATCH`, and a campaign whose
quarantined worker had left did not finish. That is the ordinary use of a quarantine, so the prototype was discarded.

No rule can separate the two cases. A healthy worker beside a faulty one that is renamed sends the same requests as a faulty worker beside a healthy one that is replaced.

## Audits that were lost

An independent test of the farm's promises found wrong passes that stood after a quarantine. Each campaign exited with 3.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The restart of a quarantined worker was never quarantined | Its old name counted towards half of the live workers | A lost worker counts only if it ran beside the new one | `successor_of_a_quarantined_worker_is_quarantined_too` |
| Passes from before a restart were not audited | The audit selected one name | It includes the worker's restarts | `passes_from_before_the_restart_of_a_contradicted_worker_run_again` |
| A wider `--seeds` dropped the pending audits | They were jobs of the cancelled submission | A submission adopts them when it starts and before it finishes | `overlapping_submission_completes_the_audits_of_a_cancelled_one` |
| After a restart or a repeated `run`, the worker could audit its own passes (found by reading) | Only the quarantine excluded it | The job names the worker, and prefers one with another base name | `audit_goes_neither_to_the_audited_worker_nor_to_its_restart` |

The last one costs migration 8. The checker's limit of one half now excludes a worker if another quarantined one started after its first result.

## A lone worker

`lone_faulty_worker_does_not_verify_its_wrong_pass` is an expected failure, by the second argument above. A client could execute a sample too, but it need not be another machine, or able to run the
build, and a local campaign has no other party at all. So some farm always remains in which every execution has the one fault.
