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

**Tests.** `conformance/std_wakes.rs` and `std_runtimes.rs`.

## What a blocked worker or a full pool delays

The same comparison found three programs that hang on tokio and completed here.

| The program | Fix |
| --- | --- |
| A poll spawns a task and blocks on it | The latest spawn is in the LIFO slot of its worker, and waits while that poll is suspended |
| A poll blocks on `yield_now` | tokio's `context::defer` now keeps the waker until the poll returns |
| `fs` or `lookup_host` behind a full blocking pool | A file operation takes its turn in the pool. A lookup first queues an empty blocking call |

Only a spawn fills the slot, and any wake empties it. Here a write to a Unix socket wakes its reader directly, whereas in tokio the driver does that
on another worker, so holding woken tasks would hang a correct request. A preemption empties it too, so no race is lost.
The first version also held the task during a shutdown, and then never dropped the sender for which its worker waited.

A second independent test found two more. With one blocking thread, a later call overtook an unflushed write, which at first only waited for an
empty call. And a poll that blocked under the `enter` guard of another runtime stopped that runtime's worker instead of its own.

**Cost.** Two allocations per file operation. One more edit of tokio's source, a store per wake, and a few per poll in a runtime that the program has built.

**Tests.** `conformance/std_workers.rs`, which also runs on tokio.

**Still open,** each with a test in `known_bugs.rs`, and none attempted: a woken task in the LIFO slot; `try_recv` without a turn of the driver;
a driver that blocks only after another runtime's task has started to wait; the names of workers; a non-blocking `accept` just after a loopback
`connect`; and the number of a closed duplicate, which stays valid.
