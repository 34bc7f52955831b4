# A killed thread stays in the channels and locks that the test shares (open)

**Found by** an independent test of threads under restarts.

**Symptom.** The test gives one blocking channel to each incarnation of a host. After a restart, the next message wakes only the dead
thread, and a channel without capacity delivers it there. A tokio lock of the test that a blocked thread held stays locked, and the run
is a `deadlock`, where a lock of std gives `unsupported`.

**Cause.** A kill abandons synchronous frames, as `SIGKILL` does, so the waiter's entry and the lock's guard remain. Real processes
cannot share such a value.

**Two fixes were built, and failed.**

| Attempt | Result |
| --- | --- |
| A kill unwinds the waiting frames | The lock stayed held and the message was lost, as before: these waits are inside `extern "C"` functions, through which nothing unwinds. `preempted_poll_cannot_sync_after_a_power_loss` became a `deadlock` in 1 of 2 seeds |
| A wake that finds no live waiter wakes all of them | The message was still lost. The sender has already selected the dead waiter, so the live one parks again |

Resuming the dead thread would let it take the message.

**Tests.** `killed_receiver_takes_no_message` and `killed_thread_releases_a_lock_of_tokio` are expected to fail.
