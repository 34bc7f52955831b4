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
- A lone worker, or two with one fault, report exactly what healthy workers would for a correct program.
- Its passes in other campaigns are not audited, because a quarantine belongs to one submission.

## Still open: a faulty worker that restarts

An independent test of the farm restarted the faulty one of two workers under a new name. Two names then contradict the healthy worker, which is
quarantined, and the faulty one verifies itself. The campaign exits with 3, but its later passes are wrong.

The reports are the same as when a healthy worker is replaced by another beside a faulty one. There the quarantine is right, and
`one_contradicting_worker_causes_no_quarantine_and_does_not_verify_itself` requires it. So counting only live contradictors was not adopted. A fix needs an identity
of the machine. `worker_that_caused_a_quarantine_does_not_verify_itself` is marked as expected to fail.
