# A runtime's shutdown differed from tokio's

**Found by** the independent test of the facades.

| Symptom | Cause |
| --- | --- |
| A task panicked with "A Tokio 1.x context was found, but it is being shutdown" | The drop closed the timers and sockets while a blocked or preempted poll was still running |
| `shutdown_background` deadlocked, and `shutdown_timeout` overran | The caller ran the tasks' destructors |
| After a caught panic, the tasks of a dropped runtime or `LocalSet` lived on, and kept their ports | The drop did nothing if `thread::panicking()` |

**Fix** (`relaysim-tokio/src/runtime/shutdown.rs`). A multi-thread runtime aborts its tasks, so that workers drop them, and closes its
group when the only tasks left are in `block_in_place`. Only a [fatal](bug-swallowed-panic.md) panic skips the shutdown.

**Wrong guess.** The first version also released the worker of a task that entered `block_in_place` after the shutdown had started.
Its test hung on real tokio, whose blocking pool starts no thread by then, so the task keeps its worker.

**Cost.** One poll event per task of a dropped multi-thread runtime.

With these fixes, 1,517 of [tokio's own tests](tokio-runtimes.md) passed; the run before them had 1,516.

**Tests.** The first four of `conformance/std_runtimes.rs`.
