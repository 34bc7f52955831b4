# `with_host` read a thread or a process that no code had prepared

**Found by** an independent test of threads under restarts.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A violated invariant passed, because it read a thread-local's initial value. The host used a synchronous `main`, a `block_on`, a `LocalSet`, a thread hook or a runtime on its own thread | `with_host` selected an idle worker, or created one | If that thread has modified no thread-local of the code under test, it selects the oldest one that has |
| A gauge of the tasks returned to 0, and `with_host` then read another thread's value. Found by a review of the first fix | A thread counted as unused whenever its variables had their initial values | A switch of threads records that one has left a variable of the workspace modified |
| During a host's downtime, a static that a constructor fills was empty | The process that stands in for the host ran no constructor | It runs them. It lives for the whole downtime, because one per call would leak their memory at every check |

Selecting the thread of the latest poll was rejected: with a logger thread, a counter would alternate between two copies.

**Limit.** A host whose threads each have state has no single right answer. `with_host` reads one of them.

**Cost.** Each call compares the guarded thread-locals of the host's threads with their initial values, and each switch
compares the workspace's until the thread has modified one. Neither was measured.

**Tests.** `with_host_reads_the_thread_that_has_the_state`,
`with_host_keeps_a_thread_whose_thread_local_has_its_initial_value_again` and `host_without_a_process_has_the_results_of_constructors`.
