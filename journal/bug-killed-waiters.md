# A killed thread stays in the channels and locks that the test shares (open)

**Found by** an independent test of threads under restarts.

**Symptom.** The test gives one blocking channel to each incarnation of a host. After a restart, the next message wakes only the dead
thread, and a channel without capacity delivers it there. A tokio lock of the test that a blocked thread held stays locked, and the run
is a `deadlock`, where a lock of std gives `unsupported`.

**Cause.** A kill abandons synchronous frames, as `SIGKILL` does, so the waiter's entry and the lock's guard remain. Real processes
cannot share such a value.

**No fix was built.** Unwinding the frames would remove both, but a channel waits inside an `extern "C"` call whose callers have no
landing pads. Passing the wake to a live waiter has no effect, because the sender has already selected the dead one. Resuming the dead
thread would let it take the message.

**Tests.** `killed_receiver_takes_no_message` and `killed_thread_releases_a_lock_of_tokio` are expected to fail.
