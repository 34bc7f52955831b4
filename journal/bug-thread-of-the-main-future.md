# The main future of `add_host` can change its thread (open)

**Found by** an independent test of threads under restarts: its `ThreadId` changed in 20 of 20 seeds while a spawned task was blocked.

**Cause.** The main future and the tasks of a host's own runtime share one simulated thread. While a task waits in mid-poll on it, the
others run on a second one.

**No fix was built.** A thread of its own would break the documented rule that the tasks of an incarnation share their thread-locals,
on which a `set_default` subscriber in the main future relies. Making the main future wait for its thread deadlocks when the blocked
task waits for it. `add_process` and `add_program` keep their main thread.

**Test.** `main_future_keeps_its_thread` is expected to fail.
