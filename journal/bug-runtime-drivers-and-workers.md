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

## The remaining differences of that comparison

| Symptom | Fix | Test |
| --- | --- | --- |
| A loop of `try_recv` and `thread::sleep` found data although no driver had run | A `WouldBlock` without a free driver stores the reactor's turn, and repeats until the next | `try_read_needs_a_turn_of_the_driver` |
| A task of another runtime was woken although the socket's driver had blocked since | Its waker is stored with the socket's runtime, and held as a foreign one is | `waiting_task_of_another_runtime_needs_the_driver` |
| A task that an aborted task's destructor spawned ran while that destructor blocked | The drop has a LIFO slot too | `task_that_a_destructor_has_spawned_waits_for_its_blocked_worker` |
| `thread::current().name()` was `None` in a task | The core stores a name per thread, and per runtime for shared workers | `threads_have_the_name_of_their_runtime` |
| A non-blocking `accept` just after a blocking loopback `connect` was `WouldBlock` | That `connect` also waits for its last segment | `connection_can_be_accepted_when_connect_returns` |
| So was a read just after the same thread's write | Outside async code, it waits one tick for that packet | `non_blocking_read_finds_what_its_thread_has_sent_over_loopback` |

Each test passed on Linux, and failed in the simulator before. The last two are in `end_to_end/sources/processes`, the others in `conformance`.

**Cost.** A blocking loopback `connect` takes three ticks instead of two. A store per loopback write, two table updates per blocking call, a
load per registered waker, and 8 more bytes per socket of tokio. Not measured.

## Finds of an independent test of these changes

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| `try_send` on a new socket was `WouldBlock` after `connect("name:port")`, or after a write to a new Unix stream | tokio's driver runs during those calls, which complete at once here. Each lookup and each poll of a socket now counts as a turn | `new_socket_is_writable_after_a_lookup`, `new_socket_is_writable_after_the_first_wait_of_another` |
| `spawn_blocking` in a destructor was cancelled when a current-thread runtime was dropped | The pool closed with the tasks. In a plain drop it now closes after them | `destructor_can_use_the_blocking_pool_while_its_runtime_is_dropped` |
| A `LocalSet` never ran in calls of `block_on` that return at once | Its driver had ended before the seed selected the task. The set's next poll now yields to such a task | `local_set_runs_in_calls_of_block_on_that_never_wait` |

The first and the third were regressions. **Cost.** A poll of a socket that tokio already knows also counts as a turn, which can hide an early `try_send`.

Another independent test found that `thread_name_fn` was called for each worker that replaces a blocked one. Those now reuse a name
(`name_function_is_called_once_per_worker`).

## Still open

Each has a test in `known_bugs.rs`.

**A woken task in the LIFO slot.** An attempt made each wake of an idle task from a worker's poll fill the slot, except the wakes of Unix
sockets and pipes. The faulty program then hung, as on tokio, and the conformance tests still passed. But two correct programs, which passed
10 of 10 times on tokio, timed out in 6 of 6 seeds. One wakes a task of another runtime. In the other, a blocked poll resumes, the simulator
wakes the tasks that waited for a free worker, and the poll blocks again. Both could be exempted, but every wake that the simulator makes on a
worker needs such an exemption, and a missed one hangs a correct program. The attempt was removed.

**The rest of three fixes above.** The first `try_read` after a driver has blocked needs the time at which its socket became ready, which
sockets do not store. A Unix socket calls its wakers itself, so the reactor cannot hold them. And a read does not wait for another thread's
loopback packet, because a loop that drains a steady stream would then never see `WouldBlock`. These three parts were not attempted.

The independent test found three more parts, which have neither an attempt nor a test of their own. One tick is too short for the second of
several loopback writes in one direction, and a read does not wait for a reset or an ICMP error. And a loop of `try_recv` on the only worker of a
multi-thread runtime still finds data, because that worker counts as free whenever it does not block.

A last independent test found two more, with no time left for an attempt. A `LocalSet` still never runs if each `block_on` creates a new
`run_until` and polls it once, because a first poll does not yield. And an awaited `send_to` on a socket that is already writable counts as a
turn, so a later `try_send` or `try_recv` succeeds where tokio's is `WouldBlock`. For `try_send`, the fix of the lookups introduced that.
