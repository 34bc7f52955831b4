# One rule for which task may run

## Problem

Six tables of the executor decided whether a task may run: blocked drivers, blocked groups, suspended workers, preempted polls, the tasks in LIFO slots and the tasks
that wait for a preempted poll. Each had its own way to wait and to wake, and all were keyed across processes, so a kill left entries in most. A model of CPU time
would have been a seventh.

## Design

**A task may run if each of its pools has an idle thread.** A suspended thread occupies pools of its process, and a pool keeps what waits for it.

| Pool | Threads | Occupied by | Needed by |
| --- | --- | --- | --- |
| `Main` | 1 | A suspended poll of the main future or a local task | Those tasks |
| `Workers` of a created runtime | `worker_threads` | A suspended poll of one of its tasks | Its tasks |
| `Driver` | 1 | Any wait in a poll on that `block_on` or `run_until` | What that driver polls |
| `LifoSlot` of a task | 1 | The suspended worker that has spawned it last | That task |
| `Pinned` | 1 | Any preempted poll, and a wait for a lock meanwhile | The tasks that are not `Send` |

A `Thread` record exists only while the thread is suspended, so the poll of a process without one tests one flag, beside that of the pause.
`Process` owns the threads, the pools, the slots of its statics and thread-locals, and what it knows of its runtimes. A kill drops it.

## Options

| Option | Verdict |
| --- | --- |
| Apply the rule only in the scheduler | Not built. Which driver polls a member of a `LocalSet` is decided in the member's poll, which may first have to wake a foreign executor. Members ask the same table from inside their poll |
| Occupy pools only from a suspension to the next resumption | Not built. A spurious wake would count as a turn of the runtime's driver, and fire timers that tokio misses |
| Task slots, timers and created runtimes inside `Process` | Not built. Slots are [shared for the cache](per-host-order.md). A handle of a runtime is 4 bytes in every timer and socket, and must name its owner after that has died |

## Why tasks and timers stay outside `Process`

It would have to cost no speed. It was not built, because each measurement of a table per process has shown a cost:

| Table | Figure |
| --- | --- |
| [Slots per host](per-host-order.md#options-for-the-slots), in a prototype | 1.14 times the time of `relay-chain`, together with that prototype's other changes |
| [Countdowns per process](preemption-points.md#cost-of-the-points), which are one more cache line per poll | +1.9 to 4.3%, against +0.9 to 2.4% when interleaved, together with one other change |
| A timer wheel per process, by calculation | A wheel has 24,576 slots, so 12,000 hosts would need over 1 GB at 4 bytes each, and a queue of the wheels to find the next tick |

A process already links its tasks' slots, and a task's deadlines are in its slot, so a kill visits only what that process owns.

## Changes of behaviour

- A preempted poll now counts against `worker_threads` together with the blocked ones. Before, each kind had the whole limit.
- The abort of a local task waits while the main thread is blocked, and that of a task in a LIFO slot no longer does.
- The main future and local tasks are skipped by the scheduler instead of returning `Pending` from a wrapper, so they have no spurious `poll` event.

All 530 conformance tests passed unchanged.

## Open work

`has_overtaken_task`, `creation_turn` and the LIFO slot still imitate tokio's internals. Each has conformance tests of programs that fail or hang on every run of tokio, so a choice by the seed would find them less often.
