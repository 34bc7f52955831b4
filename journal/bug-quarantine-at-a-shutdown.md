# A worker's shutdown can quarantine it

**Found by** an independent check of the farm's record, with a store that paused for 6 s. A healthy worker got `SIGTERM` with ten uploads pending. It was the only
worker and returned under its name, so the campaign was aborted. No verdict was wrong.

**Cause.** Each upload that the shutdown ends is reported as a failed attempt.

**Fix.** An execution without a bundle in a worker's last request is recorded, and its lease is released. It counts against neither the worker nor the seed.
The checker's rule follows, so a quarantine for such reports is now a violation. Reporting them as plain releases would have been shorter, but discards observed failures.

**Test.** `uploads_that_a_shutdown_cancels_cause_no_quarantine`, which also checks that later passes of those seeds are mismatches.
