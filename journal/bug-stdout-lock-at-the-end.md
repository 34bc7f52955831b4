# A run ended as `deadlock` if a thread held the lock of stdout

**Found by** the independent test of the facades.

**Symptom.** A logger thread that kept `stdout().lock()` while it waited turned a pass, or a panic, into a `deadlock` without a
location, in the seeds in which its process ran last.

**Cause.** The end of the run flushes the stdout of the current process, and that flush cannot wait.

**Fix.** The end of the run now does what a kill does: it flushes on a coroutine that is abandoned if it blocks, and resets the lock.

**Cost.** One stack per run. The unterminated line of such a thread is not logged.

**Tests.** `run_ends_while_a_thread_holds_stdout` and `panic_while_a_thread_holds_stdout_fails`.
