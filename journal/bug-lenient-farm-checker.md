# The farm's checker had become lenient

A review of the changes for [the record of executions](bug-discarded-executions.md) found it.

| Rule | What it accepted | Now |
| --- | --- | --- |
| `ExitCode` | A client that ignored a mismatch, if anyone had read a status without it | The proxy attributes reads by a prefix of the URL. Only the client's own last read excuses it, and only if no contradiction was acknowledged before that |
| `Quarantine` | No quarantine after ten failed retries of any worker | Only a worker with a completed execution is exempt |
| `Quarantine` | A quarantine after any ten mismatches | No confirmation may lie between them |
| `Mismatch` | A null bundle key, and a quarantine in any campaign as a reason to ignore a result | A saved bundle must be named. Only a quarantine for mismatches, in the result's own campaign, exempts it |

Each row has a corruption in `end_to_end/farm/history/corruptions.rs`, with a control that must pass. The rule on audits got its first one too.
The recorded histories passed the stricter rules without a change to the product.

A later fix records [a failure at its upload](bug-failures-of-lost-workers.md). The checker decodes no bundle, so it accepts such a mismatch only if it
names the bundle of a granted lease that reported no outcome, and the test or a worker of the seed was declared unreliable.

An independent review of these rules led to two more changes. A client that goes on to follow another campaign must read the earlier one again. And an
unanswered exchange disables the rule on overlapping seeds only if it can have followed the submission. The checker still cannot notice an uploaded failure that the ledger drops.
