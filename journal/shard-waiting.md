# Why balanced shards still wait

## Problem

With [equal event counts](shard-assignment.md), eight shards still waited for 23 to 43% of the time. A shard can be at most one lookahead ahead of the
slowest. In `relay-chain` that is 4 ms of virtual time, or about 100 µs of wall time. So any longer pause of one shard stops all eight.

## Finding the pauses

An ordinary profile shows only the spin loop. So `perf record -e cpu-clock -c 200000` sampled all shards every 200 µs, and each interval's waiting shards were
charged in equal parts to the functions that the others were running. The figures are percent of all shards' time, on a busy machine.

| Function | Program | Own time | Waiting that it causes |
| --- | --- | --- | --- |
| The prefetcher's heap scan | `relay-chain` | 1.5 | 8.6 |
| | 12,000 viewers | 1.3 | 6.7 |
| | `quic-chain` | 1.0 | 4.8 |
| The kernel's zeroing of huge pages | `tcp-proxy`, 60 virtual seconds | 2.4 | 10.8 |
| | `tcp-proxy`, 200 virtual seconds | under 0.9 | |
| Not running: the hypervisor, the supervisor or the profiler | Five programs | 1 to 11 | 1 to 13 |
| The export | `relay-chain` | 6.7 | 1.8 |
| Any function of the program | | | A quarter to a half of its own time |

## Changes

Seconds for 120 virtual seconds (60 for `video-fanout`), without the probe, on an idle 32-vCPU EPYC machine with two runs side by side. Each cell has three alternating runs.
The commit "Add variants of the shards' assignment and prefetching" has all of them.

| | `relay-chain` | `tcp-proxy` | `video-fanout` | 12,000 viewers |
| --- | --- | --- | --- | --- |
| All changes | 2.61, 2.69, 3.30 | 2.11, 2.38, 2.41 | 4.13, 4.20, 4.44 | 3.21, 3.25, 3.45 |
| Without aligned scans | 2.73, 3.00, 3.07 | 2.14, 2.18, 2.29 | 3.84, 4.34, 5.33 | 2.93, 3.27, 3.61 |
| Without the export's prefetch | 2.55, 2.79, 3.66 | 2.29, 2.46, 2.53 | 3.68, 4.15, 5.29 | 2.98, 3.08, 3.10 |
| Without the import's early prefetch | 2.36, 2.57, 2.75 | 2.09, 2.18, 2.39 | 3.61, 3.77, 4.33 | 2.93, 3.14, 3.61 |

- **Aligned scans, kept.** A scan that is due waits for the next multiple of a power of two that covers the time since the previous one. Shards with similar
  loads then scan at the same virtual time without any message. The waiting that scans cause in `relay-chain` fell from 8.6 to 2.8 points, and its median by a tenth
  (on the busy machine, from 4.2 and 4.4 s to 3.6 and 3.8 s). The other programs show no difference.
- **Prefetching the exchange, removed.** Each send prefetched its lines of the arena for writing, and each round prefetched the next round's status words, headers and
  first lines. The guess was 10%: three serial misses for each of seven peers are 2 µs of a 25 µs round. The exchange's share did fall by up to a fifth, but no run became shorter,
  and without the early prefetch of imports all four medians are lower. An import still prefetches 2 KiB ahead within its batch.
- **One copy less, not built.** The sender could write to the arena directly. The copy that this saves is from L1 to L1, about 20 ns for 1,200 bytes, against about
  380 ns for moving those lines between cores. The importer must copy, because a socket can hold a packet for longer than an arena lives. Exports now free their packets on the allocator's fast path.
- **Fewer interruptions, kept.** With eight shards on eight cores, the supervisor and the runner have no core. The runner read `/proc` for nine processes every 50 ms,
  and now does so once a second. Shards send a message every 2,048 rounds instead of 512. These were not timed by themselves.

## Measuring the phases

The first version of the report's shares had each shard publish its phase, and the supervisor read those every 13 ms. That costs a shard no clock reading. But the supervisor must
take a shard's core to run, and with short rounds the others have run out of work by the time it reads. Each shard now times one of 23 rounds itself.

| Share of the time outside waits, in the same run | `quic-chain` | `relay-chain` | `tcp-proxy` | `udp-system` |
| --- | --- | --- | --- | --- |
| The supervisor's samples | 57% | 64% | 53% | 23% |
| `perf`, without the first quarter of the run and without the time off the core | 55% | 68% | 63% | 34% |

The new method has not been compared with `perf` on an idle machine.

## Too few cores

Eight shards of `quic-chain` on one core sleep in every wait. 60 virtual seconds took 28.0 s against 18.7 s, with 100,000 context switches. That is near the least possible: eight
shards in rotation each advance by 8/7 of a lookahead, which gives 87,500. The kernel has only 1.5 s of the difference, and the rest is cold caches. `SCHED_BATCH` removed nine tenths
of the involuntary switches and gained nothing. Two cores took 17.0 s. Beside one busy process on eight cores, `relay-chain` takes twice as long.

## What remains

Bursts. A relay forwards a frame to hundreds of viewers in one tick, which takes longer than the other shards' slack. The relay systems have only about 120 events per lookahead of 2 ms,
on all shards together, and exchanging takes about half as long as their computing. Their only client also makes seven shards [followers](monitors.md). Giving that client a shard of its own,
so that it never delays them, gained 8 and 13% in single runs on a busy machine, which is within its noise.

[The cost of a round](shard-rounds.md) continues this entry.

## Open work

- Heap growth pauses a shard for each huge page, which matters in short runs. Shards could fault in their next pages at common times, as they scan.
- The arenas are 1 GiB apart, on small pages, and the profile suggests TLB misses at their headers: about 2% in `relay-chain`.
- The prefetcher assumes that a shard has its cache to itself.
