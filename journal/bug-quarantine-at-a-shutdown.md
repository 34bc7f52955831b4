# A worker's shutdown can quarantine it (open)

**Found by** an independent check of the farm's record, with a store that paused for 6 s. A healthy worker got `SIGTERM` with ten uploads pending. It was the only
worker and returned under its name, so the campaign was aborted. No verdict was wrong.

**Cause.** Each upload that the shutdown ends is reported as a failed attempt. No fix was tried. The ledger could ignore those of an exiting worker, and the
checker's rule for quarantines would have to follow.

**Test.** `uploads_that_a_shutdown_cancels_cause_no_quarantine` is expected to fail.
