# A timerfd never fired after a suspension or a drift

**Found by** the independent test of the facades.

**Symptom.** smol's timers stopped for good after a `suspend` or a `clock_drift`, both of which are in the default profile.

**Cause.** A clock fault can leave a timer's event too early. The core relies on the woken task's next poll to move it, but a timerfd
polled its timer only when it was set. The other users of `Timer` poll it at each wake.

**Fix.** Each check of a timerfd that finds no expiration polls the timer again. That poll is the only cost.

**Test.** `end_to_end/sources/processes/timers.rs`.
