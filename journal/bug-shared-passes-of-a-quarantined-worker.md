# A campaign reused the later passes of the worker that it had quarantined

**Found by** an independent test of the audits: after `0..150` had quarantined a faulty worker, an overlapping `142..150` gave it those seeds. The first
campaign took all 8 wrong passes, without a `MISMATCH`.

**Cause.** A quarantine belongs to one submission, but verdicts are shared, and the audits were created only once, at the quarantine.

**Fix.** A verdict that is inserted while another active submission has such a quarantine gets an audit there, by the same rule.

**Rejected.** Applying the quarantine to the other submissions was not built. The quarantined worker can be the healthy one, and repeating a
command is the documented way to end a quarantine.

**Limit.** The overlapping campaign itself can exit with 0 before the audit, like any campaign whose [sample](bug-faulty-worker-passes.md) misses a faulty worker.

**Cost.** One query for each commit of verdicts in a campaign with several submissions.

**Test.** `passes_of_a_quarantined_worker_in_an_overlapping_submission_run_again`.
