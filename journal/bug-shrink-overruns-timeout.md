# `shrink` overran `--timeout` by a whole replay

**Found by** the measurements in [shrinking](shrinking.md): 103 s on QUIC.

**Cause.** Trials checked the deadline only at hash checkpoints. The replay that finds the path's hosts, and the final confirmation,
never did.

**Fix.** A `Cancellation` can have a deadline, which the supervisor of a run already polls every 50 ms. All three use it. The timeout
starts after the search for a hang's CPU timeout and the check of a required guard layer, without which no trial is valid.

**Cost.** None. As before, a result is unconfirmed if the timeout has passed.

**Test.** `debugging::shrink::timeout_ends_an_execution_without_events`.
