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

An independent review of these rules led to another change: a client that goes on to follow another campaign must read the earlier one again.

## What an audit found after that

| Rule | What it accepted | Now |
| --- | --- | --- |
| `Mismatch` | A ledger that drops [a failure that only an upload reported](bug-failures-of-lost-workers.md) | The proxy decodes the summary of each such bundle, and the upload counts as a report. The exemption for conflicts without a known cause is deleted |
| `Quarantine` | With a nondeterministic test, a quarantine by one restarted worker, or of every worker | The two others must differ in their base names or be able to have run concurrently, and at most half of the workers seen so far are quarantined for mismatches |
| `Quarantine` | No quarantine after ten failed attempts, if another worker had ever leased those seeds | Only a lease that can have failed or expired by then exempts its seed |
| `Fairness` | Any wait for an overlapping campaign, after one unanswered exchange | That exchange restarts the wait for as long as it can take effect, and doubles the limit |

Each has a corruption that the previous rules accepted. No recorded history had been certain to contain a mismatch; the nondeterministic test now causes one, and requires it.
The ledger's tests serialize their migrations, so `concurrent_coordinators_migrate_one_database` and `concurrent_commands_migrate_one_output_directory` now cover concurrent ones.

The history does not show which workers the ledger counts as live, so the limit of one half uses an upper bound.

## Compared with 361c2d8

A review found that the checker requires a quarantine in fewer cases than that release's did. Two exemptions remain, and the product needs both: seeds that
[failed elsewhere first](bug-attempt-accounting.md), and mismatches with [restarts of one worker](bug-faulty-worker-passes.md).

The second was wider than the ledger's rule. The checker ended a worker's lifetime at its last result, although the ledger records every exchange with a lease. It now does the same.
No corruption had a quarantine for mismatches that is missing. The new one passed the previous rule.

A review of that change found that its exemption for a replaced worker also covered one that kept running beside its successor. Such a worker counts
towards the half again, if it had a lease between the successor's start and its tenth verdict. No corruption exercises that condition yet.
A second review noted that an idle worker is still exempt, so that rule remains weaker than the ledger's.
