# CPU time as busy threads

## Problem

The only cost was one per socket call, and a host that was behind was paused as a whole. So a relay with eight cores saturated like one with a single core, and moving work
to `spawn_blocking`, the usual fix for a starved runtime, changed nothing.

## Design

A poll still runs at one instant. Its cost then keeps a thread of a [pool](thread-pools.md) busy, and the rule for which task may run stays the same.

| Question | Options | Choice |
| --- | --- | --- |
| What do cores limit? | (a) A task needs an idle core. (b) Cores only set the rate at which busy threads progress | (b). With (a), a blocking call of 100 ms on one core would stop the runtime's heartbeat for 100 ms, although Linux would switch threads. That fails the correct program |
| How is that stored? | Remaining work per thread, updated each tick, or one progress value and each thread's final progress | The latter. An event is needed only when a waiting task can run |
| When does a poll's work start? | At the latest end of its task, its thread and its core, or in each of them separately | Separately. With the latest end, one hot task would push every worker's end forward, and occupy eight cores with the work of one |
| Who runs when a thread is idle? | All waiting tasks are queued again, or the oldest one | The oldest, one per round, as with the earlier packet cost. Requeueing costs the number of waiting tasks in every tick, and lets new wakes starve old ones |
| When does a task's output appear? | At its last poll, or after that poll's cost | After it. Otherwise awaiting `spawn_blocking` would take no time. The slot keeps an empty future meanwhile |

Only the chosen options were built. A task also has a final progress of its own, because its polls cannot overlap on different workers.

## Results

`deployments/cpu.rs` checks these within 2%, with polls of 100 us and of 20 ms:

| Work | Cores | Virtual time |
| --- | --- | --- |
| 8 tasks of 200 ms | 1; 4; 8 | 1,600; 400; 200 ms |
| 1 task of 200 ms | 8 | 200 ms |
| 8 tasks of 200 ms on a current-thread runtime; 2 workers; the default | 4 | 1,600; 800; 400 ms |
| 4 blocking calls of 100 ms, with a background load of 0; 0.5; 0.9 | 2 | 200; 400; 2,000 ms |

The earlier tests of the packet cost pass unchanged. A process without costs takes no new branch per poll, and one at the end of each task.

## Open work

- Costs for bytes, spans and cryptography, documented defaults, and an exact cost for a plain loop. A loop could count the edges that the build already instruments.
- A fault that slows a host. `CpuTime::capacity` is the value to change, after `advance_time` and followed by a check of the waiting tasks.
- Background load that takes bandwidth.
- A trace shows the delay of a poll, but not that a busy thread caused it. `relaysim tasks` does.
- A charge scans the busy threads of its process, which is slow with thousands.
- The tasks of `relaysim::runtime::spawn` each count as a thread, and have no poll cost.
- A constructor that reads the number of cores is not repeated for a host with another number.
