# A chain of baselines lost or falsified the history

**Found by** independent tests of campaigns and of the operator's tools.

**Symptom.** With `--report last.json --baseline last.json`, a job that was interrupted before a test started, or that skipped it,
erased that test's history: its causes were `new` the next night. Repeating a job turned its `new` causes into `ongoing`.

**Cause.** The baseline was applied only once the ledger had opened the campaign, and only the command's own tests were written.
A report held only the state after its campaign, so that campaign could not be taken out again.

**Fix.** The baseline is applied whenever a report is created. Each campaign stores the history before it, and the next command adds
that campaign unless it has no verdict or is being repeated. After a repetition with fewer verdicts the original is retained, so an interrupted
one cannot erase a cause. At first the original was added to the history then, which made its causes `ongoing`. The baseline's other tests are copied to `retained_campaigns`. Older reports are read as before.

**Cost.** A JSON report holds its history twice. A deleted test stays in `retained_campaigns`.

**Tests.** `causes::baseline_keeps_the_history_of_a_test_that_did_not_run` and `causes::repeated_job_repeats_its_statuses`.
