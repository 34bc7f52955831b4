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

## Default costs

CPU time per operation of a native program on one pinned core of an AMD EPYC in a Firecracker machine, as the median (range) of 7 batches, under a load of 60 on 32 cores.

| Operation | ns | Default |
| --- | --- | --- |
| A poll, in a ping-pong over two bounded channels | 142 (134-144) | 150 |
| A UDP call on loopback, 64; 1,200; 32,832 bytes | 2,617; 2,746; 4,252 | 3,000 per call |
| A TCP call on loopback, 64; 32,832 bytes | 4,373; 6,274 | 60 per KiB |
| ECDSA P-256, sign; verify | 22,459; 70,942 | 22,000; 70,000 |
| RSA-2048 with PSS, sign; verify | 754,580; 31,669 | 750,000; as above |
| X25519, generate and agree | 85,696 (77,941-95,464) | 85,000 |
| AES-128-GCM, 64; 1,024; 16,384 bytes | 90; 213; 2,574 | 200 per KiB |

The overlays of fast cryptography are in every build, so their prologues report each operation. A stand-in calls the real algorithm through the same prologue,
and suspends the reports meanwhile. Otherwise the first signature of a process would cost twice, and only with fast cryptography.

## The cost of a plain loop

| Option | Verdict |
| --- | --- |
| Count the edge guards | Rejected by analysis. A third of the guards of a delivery are in the simulator's inlined code, and a log macro branches on whether it is printed. A replay with `--log`, or another shard count, would then have other virtual times. Every default run would also carry a larger guard |
| The counters of `-Cinstrument-coverage` | Exact, but each poll would have to sum all counters |
| **Insert a statement into each loop and closure, in the mirror** | Chosen. It is independent of the optimizer, and costs nothing unless the workspace names the method. It misses dependencies and the arguments of macros |

The statement decrements one more countdown of the [preemption points](preemption-points.md), so printed log arguments, `with_host` and allocators are already exempt. Its expiry
charges the next microsecond of iterations to the running thread. Reading a counter at the end of each poll would have cost every program, and would not know the thread of a `block_on`.

## A reconnect storm

The unchanged moq-relay 0.17.10 as an edge with 300 viewers, the default costs and fast cryptography. It restarts after 8 s, and the viewers notice that at their idle timeout. Means of 3 seeds, in ms.

| Background load | Stall on 1 core | On 8 | Join on 1 core | On 8 |
| --- | --- | --- | --- | --- |
| 0 | 14,028 | 14,028 | 359 | 359 |
| 0.9 | 14,086 | 14,026 | 365 | 359 |
| 0.96 | 14,269 | 14,025 | 787 | 358 |
| 0.98 | 15,349 | 14,026 | 2,765 | 359 |

300 handshakes over a few seconds do not saturate an idle core. The load stands for the sessions that the run omits.

The equal figures without load looked like a defect of the model, so the storm was repeated without any, for 30 s. Means of one seed, or of two with the handshake's cost:

| Viewers | Costs | Stall on 1 core | On 8 | Join on 1 core | On 8 |
| --- | --- | --- | --- | --- | --- |
| 300 | Default | 14,004 | 14,004 | 343 | 343 |
| 2,000 | Default | 14,022 | 14,020 | 337 | 338 |
| **5,000** | Default | **14,211** | **14,021** | 377 | 336 |
| 2,000 | 5 us per poll | 14,044 | 14,016 | 403 | 337 |
| 300 | 10 ms per `session accepted`, by `set_log_cost` | 14,647 | 14,011 | 1,496 | 344 |

The model is unchanged. About 14 s of each stall is the viewers' idle timeout and backoff, which also spreads their return over seconds. By the default costs, a handshake's signature and key exchange take 0.1 ms, so 300 need 32 ms, and no
task waits for a whole tick. The difference appears once the storm is large enough for one core. The default cost of a poll is that of an empty one, so a relay's own work needs a cost from a profile.
[A later measurement](missed-bugs.md#a-reconnect-storm) has several seeds, and checks each cost.

## A slow host

The first plan was to lower `CpuTime::capacity`. That does not slow a host with more cores than busy threads. The second multiplied each cost when it was charged, and the
factors of overlapping faults with each other. A test of profiles then timed out, because one poll's work outlasted its faults by minutes. The fault now divides the rate of progress, by the greatest factor.

## Open work

- Background load reduces the bandwidth, but adds no queueing delay.
- Cryptography of RustCrypto other than aes-gcm, digests and OpenSSL have no cost.
- A charge scans the busy threads of its process, which is slow with thousands.
- The tasks of `relaysim::runtime::spawn` each count as a thread, and have no poll cost.
- A constructor that reads the number of cores is not repeated for a host with another number.
