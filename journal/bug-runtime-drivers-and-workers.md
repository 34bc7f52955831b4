# Runtimes differed from tokio in their drivers and workers

**Found by** an independent comparison with Linux and tokio.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `spawn_local` panicked in the destructor of an aborted local task | Only a poll entered the `LocalSet` | The drop enters it too |
| A read in `FuturesUnordered` stayed pending after its socket's runtime was dropped | A shutdown woke only tasks and timers | It also wakes the foreign wakers of the runtime's sockets, and the waiters of epoll instances |
| `try_send_to` on a new UDP socket succeeded, and `send_to` needed no driver | Readiness was exact from the start | A socket stores the turn of its creation, and is not ready before the next |
| A task of another runtime read from a socket whose driver was blocked | The check was for a driver, not for a free one | It is now for a free one |
| `futures::executor::block_on(sleep(..))` completed on the only worker | A timer woke a foreign waker without a driver | That wake is held, as a socket's is |
| A second multi-thread runtime saw the thread-locals of the first | All used the threads of the process | Each later runtime has its own, as one with hooks does |

Another independent test found two regressions. A busy retry of `try_send_to` never ended on a multi-thread runtime, where now only the first
call fails. And a `LocalSet` recorded only the start of its poll, so its tasks starved if each poll blocked.

**Cost.** A load per socket call. A shutdown scans all sockets if the runtime has had a foreign waker. A later runtime pays a thread switch per poll.

**Still open,** and not attempted: tokio's LIFO slot and its deferred wake of `yield_now`, which both hang a poll that blocks; `fs` and
`lookup_host` behind a full blocking pool; and the destructors of the first runtime's thread-locals. Each has a test in `known_bugs.rs`.
A driver that blocks only after another runtime's task has started to wait does not delay that task.

**Tests.** `conformance/std_wakes.rs` and `std_runtimes.rs`.
