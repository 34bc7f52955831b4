# Runtimes that follow tokio

## Problem

A runtime was only a group of tasks to cancel. A spawn without a runtime, a timer without `enable_time` and a socket of a
dropped runtime all passed, while code that relied on `on_thread_start` or `max_blocking_threads` failed.

The integration tests of tokio 1.55.1, tokio-util and tokio-stream were converted mechanically, outside the repository: an
async test becomes a client, a synchronous one a process, and a paused clock becomes sleeps. Each ran 4 seeds. The classes are
model-labelled.

| Result | Before | After |
| --- | --- | --- |
| Pass | 1,402 | 1,517 |
| Needs a thread, a file, a real socket or a real clock | 146 | 128 |
| A deliberate difference: panics, task order, busy loops, paused time, threads, permitted calls | 103 | 81 |
| Mismatch, missing API or unclassified | 83 | 8 |

| The 8 tests | Difference |
| --- | --- |
| `test_start_paused`, `tickspace` | `start_paused` has no effect, so a timer fires after its deadline |
| `blocking_when_paused`, `unawaited_blocking_task_wakes_paused_runtime` | The same, so time advances while a blocking call waits |
| `panicking_blocking_task_wakes_paused_runtime` | A panic in a task ends the run |
| `worker_total_busy_duration` | Code takes no virtual time |
| `parked_worker_checks_injected_queue_after_failed_search` | It synchronizes the park hooks of two workers, and only worker 0 parks |
| `worker_index_tokio_test_current_thread` | It expects a current-thread runtime in what became a client |

A later run had 1,516 passes and 82 deliberate differences. Counting the blocked threads of each runtime changed no result.

## Decisions

The alternatives were rejected by analysis, except where a number is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who polls the tasks of a current-thread runtime or a `LocalSet` | The executor, with the context and thread-locals of the caller of `block_on` | A queue inside `block_on`: the seed would not order those tasks, and the trace would show one task |
| Where `on_thread_start` runs | On a blocking call per worker, which lends its thread-locals to the tasks | On the process's own thread, where `main` would see what it set. Workers for every runtime would cost a stack each and a switch per poll |
| How a timer knows its runtime | The owner's 32 bits name an incarnation or a built runtime | A second field, which grows every `Sleep` by 8 bytes |
| Queued blocking calls at shutdown | They run, as tokio's threads drain the queue first | Cancelling them lost a flush at exit that real tokio completed in 100 of 100 runs |
| Timer ticks | Whole milliseconds of virtual time | Those of the host's clock: under drift, two roundings would add up |
| A signal without a handler | The key `fatal`, absent in old schedules | A new schedule version: the version is optional, so an old file could not be recognized |

## A runtime without a driver

The timers and sockets of a current-thread runtime worked while nothing was in its `block_on`. Two programs that hang on tokio passed:
`futures::executor::block_on(sleep(..))` inside such a runtime, and a stream that one runtime connects and another reads.

| Option | Assessment |
| --- | --- |
| End the run at such a wait | A second thread may enter `block_on` a moment later, which is correct |
| Make every operation wait for a driver | A phantom deadlock: tokio caches readiness, so a connected stream can be written without one |
| **Timers compare their deadline with the start of the stall; a socket stalls once it was not ready without a driver** | Built. The checks are behind the existing test for a built runtime, and no socket or timer grows |

A socket of a runtime whose only driver is blocked inside a poll still becomes ready. Stalling it would need a readiness check in each
read of every current-thread runtime.

Later changes are in [bug-shared-threads.md](bug-shared-threads.md), [bug-runtime-shutdown.md](bug-runtime-shutdown.md) and
[bug-wakes-that-tokio-omits.md](bug-wakes-that-tokio-omits.md).
