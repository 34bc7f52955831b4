# How shards synchronize

## Problem

One core cannot run real programs at full size in 60 s. A prototype with forked shards gained 4.4x on 8 cores, but each
shard imported whatever was in its rings, so heap addresses depended on timing. A failure must replay with its own shard
count on any machine, addresses included.

## Design

Ticks form a fixed grid of epochs. With a lookahead of L ticks, an epoch has S = max(1, L / 4) ticks, and the delay is
D = L / S rounds. A shard writes one batch per peer at the end of an epoch, and imports the batches of D rounds earlier
before the next. It waits only if a peer is more than D - 1 rounds behind.

| Question | Options | Choice |
| --- | --- | --- |
| When to import | Whatever has arrived, as the prototype did; at fixed virtual times | Fixed times. The first makes addresses depend on load |
| Transport | A ring per pair; 2D arenas per shard, each rewritten from its start | Arenas. With fixed import times, a reader cannot drain a full ring, so a ring would need a spill buffer. An arena is free once every peer has published the round D earlier, which the writer has waited for anyway. It is 1 GiB of address space, and only the pages of the largest round are touched |
| Idle time | Visit every epoch; skip to the least next tick of all headers | Skip. A one-hour timeout with 50 µs links would be 7e7 rounds. The grid stays fixed, so an import has the same position among a shard's ticks with or without skipping. That makes a generator and its saved schedule, whose pending faults differ, allocate alike |
| The end of a pass | One lookahead after the last client, as in the prototype; the last client's tick | The latter, which leaves one-shard runs unchanged. A failure needs the same machinery anyway: each shard keeps the totals, markers and values of its uncommitted ticks, and the supervisor cuts them |
| Who merges | The runner; shard 0; the original process | The original process. The run protocol stays one stream, so `--runner`, emulators and every command work, and a crash of any shard is handled alike |
| Generated faults | One shard draws and broadcasts faults; every shard runs the generator on broadcast observations | The second, which costs one lookahead instead of two |
| Tests | Only guarded builds; also a thread per shard | Both. The thread runtime compares 1, 2, 3 and 8 shards in seconds. 300 seeds each of scheduled faults, generated faults, triggers and tied failures gave no difference |

## Where the time goes

Full size for 40 virtual seconds, seed 1, `--release`, on a 32-vCPU EPYC virtual machine. Four lanes of 8 cores ran side by side,
so the cores were not independent. Figures are the medians of three runs, which differ by up to 2.4x. `quic-chain` has real
cryptography here. Hashes were equal for 1 and 8 shards in every row that completed, except with the generator.
The variants and the timing code are in the commit "Add variants of the shards' synchronization, and time their phases".

| Program | One shard | 8 shards | Gain | Computing, exporting, waiting, importing | Least and most computing of a shard |
| --- | --- | --- | --- | --- | --- |
| `video-fanout` | 17.9 s | 4.0 s | 4.5x | 69, 4, 20, 6% | 62%, 81% |
| `signalling` | 8.6 s | 2.6 s | 3.3x | 62, 2, 32, 3% | 48%, 79% |
| `tcp-proxy` | 4.0 s | 1.5 s | 2.7x | 51, 8, 30, 9% | 41%, 65% |
| `quic-chain` | over 30 s | 8.9 s | over 3.4x | 58, 0, 41, 1% | 51%, 69% |
| `relay-chain` | 5.5 s | 2.3 s | 2.4x | 45, 3, 48, 4% | 31%, 72% |
| with `all_faults` | 5.4 s | 2.8 s | 1.9x | 54, 4, 33, 9% | 40%, 75% |
| with `datacenter_links` | 5.8 s | 3.6 s | 1.6x | 34, 1, 63, 2% | 17%, 83% |

The limit is 8x. The busiest shard computes 1.2 to 2.4 times as long as the mean, so the assignment is the first loss.
`relay-chain` has Zipf loads, and dealing out hosts in order puts the busiest edge, origin and server on shard 0. The second loss is
that even the busiest shard waits or exchanges for a fifth to a third of the time, because load varies within a lookahead. The
third is that the shards' computing adds up to 1.2 to 1.7 times that of one process, which was not explained.

## The delay

| Least D | 1 (a barrier per lookahead) | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| `video-fanout`: seconds, waiting | 4.6, 31% | 3.9, 22% | 4.0, 20% | 4.1, 21% |
| `tcp-proxy` | 1.9, 52% | 1.5, 47% | 1.5, 30% | 1.4, 32% |
| `signalling` | 2.9, 45% | | 2.6, 32% | 2.5, 36% |
| `quic-chain` | 10.3, 55% | 10.0, 44% | 8.9, 41% | 8.7, 40% |
| `relay-chain` | 2.1, 57% | 2.0, 63% | 2.3, 48% | |

A barrier waits 10 to 20 points more. Beyond 4 nothing is gained, and each round costs an exchange.

## Waiting

The first version spun for 20 µs and then called `sched_yield`. That was a wrong guess: at a load average of 70, six small seeds
of `relay-chain` with five shard counts did not finish in 40 s. A yield hands a whole time slice to a busy process, once per
epoch. A shard now spins until a yield has cost it 0.7 ms and a context switch, and then sleeps on a futex in its waits for
32 times as long. With fewer cores than shards it always sleeps. A sleeper is woken when the waker waits, ends, or has run D rounds.

| 8 shards on 8 cores | Spins, and yields every 30 µs | Only spins | Always sleeps |
| --- | --- | --- | --- |
| `relay-chain` | 2.3 s | 1.8 s | 2.0 s |
| `tcp-proxy` | 1.5 s | | 1.6 s |
| `quic-chain` | 8.9 s | | 10.1 s |

| `quic-chain`, 30 virtual seconds, the better two of three runs | Adaptive | Wakes after every round | Only yields |
| --- | --- | --- | --- |
| 4 cores | 16.1 s, over 20 s | 15.7, 17.7 s | 14.0, 14.7 s |
| 8 cores and one busy process | 12.3, 15.5 s | | 12.3, 12.8 s |

So yielding is a little better where only shards compete, and sleeping is needed where other processes do. The cases with one and
two cores, and with eight busy processes, all exceeded the 20 s that the experiment allowed, and so gave no figure.

## State at the end

A check that runs when a shard stops sees a later tick than the end of the run. An independent test found
three wrong verdicts of that kind: a panic whose hook was waiting at the end and returned later passed, one that
began after the end failed, and a modified static of the test went unnoticed. Each shard now logs its waiting panic by tick. Since then,
[no shard runs past the end of a pass](monitors.md#one-end-for-a-pass).

## Open work

[The assignment](shard-assignment.md) and [the remaining waits](shard-waiting.md) have their own entries. `tasks` lists tasks by shard.

[Checks across shards](monitors.md) has the open work on checks, triggers and snapshots.
