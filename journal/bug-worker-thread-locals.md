# A dropped runtime kept the thread-locals of its workers

**Found by** an independent test of the facades.

**Symptom.** After `drop(runtime)`, a value in a worker's thread-local was still alive. A buffer that its destructor flushes was never flushed.

**Cause.** The first multi-thread runtime of a process has no threads of its own. Its tasks use the workers of the process, which never end.

**Fix.** In `add_process` and `add_program` only that runtime uses those workers. Its shutdown runs their destructors, and gives them
initial values. They keep their slots, because a blocking call returns to the worker that started it. Threads of its own would have cost
every `#[tokio::main]` a switch per poll.

Inside `add_host` the workers also serve the host's own tasks, so a runtime that is built there has threads of its own, and pays that switch.
Without a thread hook they start on demand, so that `worker_threads(64)` on each of 1,000 hosts maps no idle stacks. As a check, the
conformance tests of processes also passed with such threads for every runtime.

**Limit.** The workers of a process's first runtime stay after `shutdown_background`.

**Tests.** `dropped_runtime_drops_the_thread_locals_of_its_workers` and `runtime_of_a_client_drops_the_thread_locals_of_its_workers`
failed before. `dropped_runtime_keeps_the_thread_locals_of_the_tasks_of_its_host` checks the host's own workers.
