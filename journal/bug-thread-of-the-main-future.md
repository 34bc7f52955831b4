# The main future of `add_host` can change its thread (open)

**Found by** an independent test of threads under restarts: its `ThreadId` changed in 20 of 20 seeds while a spawned task was blocked.

**Cause.** The main future and the tasks of a host's own runtime share one simulated thread. While a task waits in mid-poll on it, the
others run on a second one.

**Two fixes were built, and failed.** Each kept the `ThreadId`.

| Attempt | Correct program that it failed |
| --- | --- |
| The main future has a thread of its own | A task reads a thread-local that the main future has set. The manual promises that, and a `set_default` subscriber relies on it |
| A waiting poll does not occupy its thread | The main future borrows a thread-local `RefCell` that the waiting task has borrowed. `random_waits_and_aborts` failed too |

The only other choice is that the main future waits for its thread, which deadlocks when the blocked task waits for it. `add_process`
and `add_program` keep their main thread.

**Test.** `main_future_keeps_its_thread` is expected to fail.
