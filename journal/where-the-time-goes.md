# Where the time goes

**On one shard, with `--pgo`, 3d91ec8e is as fast as 7153d485: the geometric mean is 1.00x on a model 1 processor, against a target of 1.2x.** `relay-chain` is
1.10x on the farm's model 17, and the [refresh of hash tables](hash-table-prefetch.md#short-lived-entries) has since added 3%. With 8 shards, each mean is
under 60 s, and the geometric mean is 4.4x. [A later pass](one-core-limits.md) has newer figures for one shard.

## One shard, with `--pgo`

Full size, 600 virtual seconds, the new seeds 8211 to 8213, on a 32-vCPU EPYC VM (family 25, model 1). Both commits took turns of 100 ms on one vCPU. Up to 24 such pairs
and some builds ran at once, so the machine was loaded as in a night. Times are user and system time. All 48 runs passed, and the delivery counts differ by under 0.2%.

| Program | 7153d485 (s) | 3d91ec8e (s) | Speed | Against [the limit](#the-limit) |
| --- | --- | --- | --- | --- |
| `relay-chain` | 65.6, 69.5, 68.1 | 68.6, 70.0, 66.3 | 0.99 | 3.3x |
| `tcp-proxy` | 53.0, 58.8, 53.0 | 53.1, 59.5, 52.8 | 1.00 | |
| `video-fanout` | 228.1, 237.7, 233.8 | 229.7, 239.4, 235.4 | 0.99 | 4.2x |
| `signalling` | 108.7, 107.7, 108.5 | 104.2, 103.2, 103.1 | 1.05 | 2.0x |
| `srtp-forwarder` | 162.8, 167.7, 163.6 | 168.1, 169.3, 168.1 | 0.98 | |
| `quic-chain` | 102.5, 99.8, 95.6 | 101.8, 98.5, 93.2 | 1.02 | |
| `segment-cache` | 65.6, 64.1, 65.7 | 65.1, 64.7, 65.0 | 1.00 | |
| `voice-rooms` | 70.5, 69.1, 63.8 | 70.3, 69.1, 63.7 | 1.00 | 6.2x |
| **Geometric mean** | | | **1.00** | |

| Also against 7153d485, on model 17 | Speed |
| --- | --- |
| `relay-chain`, `--pgo`, 400 virtual seconds, on a farm machine with 8 busy cores, 4 seeds | 1.09 to 1.11 |
| The same, 600 s, on a busy 32-vCPU machine, 3 rounds | 1.13 (1.12-1.17) |
| The same with the quick profile, 60 s | 1.01 (1.00-1.03) |
| 100 small seeds of `relay-chain`, 3 rounds: quick; `--pgo` | 0.92 to 0.95; 0.92 to 0.95 |
| A cold quick build of `relay-chain`, once: 302 against 378 CPU seconds | 0.80 |

`cargo xtask bench-peers`, with `--release` on the model 1 machine when it was idle, in ns per delivery. The target is 3x.

| Workload | relaysim | turmoil-net | Ratio | 361c2d8 on such a machine |
| --- | --- | --- | --- | --- |
| `nightly` | 588 (567-593) | 992 (948-1,015) | **1.7x** | 474, 2.3x |
| `media` | 258 (254-269) | 539 (533-555) | **2.1x** | 187, 2.9x |

### The loss that preceded it

[f30e0f0c](#one-shard-before) had measured 0.88x, and `relay-chain` 0.81x, with the commits one after the other. Taking turns on one core, d206ca7b had these speeds:

| Against 7153d485 | Model 1 | Model 17 |
| --- | --- | --- |
| `relay-chain`, `--release` | 0.95 (100 s); 0.96 without the hint | 1.10 (600 s, one round); 0.94 without the hint, on two cores |
| `relay-chain`, `--pgo` | 0.91 (400 s) | 1.01 (600 s, farm, one round) |
| `video-fanout`; `voice-rooms`, `--release` | 0.96; 0.99. Without the hint 0.98; 0.98 | Not run; 1.11 |

So the loss was 1 to 9%. The rest of the first figure was not reproduced, and was probably drift. The [prefetch hint](prefetch-hint.md) hid the loss on model 17, and gains nothing on model 1.
The profiles had no single cause: 1.8% of a run in the send path, for the counter of each direction, 1.4% in the poll loop, for the hash chains and the order per host, and
the application's hash tables, whose refresh had been deleted.

| Change | Own gain for `relay-chain`, `--pgo` |
| --- | --- |
| [No edge guards](edge-guards.md#no-guards-in-a-profile-guided-build) without automatic triggers | 1.08 on model 1, 1.11 on model 17 |
| [Turns grouped by code](turn-order.md) | 1.00 to 1.03 |
| A send prefetches its path before it copies the payload | 1.01 to 1.02, within the noise |
| No read of the table of suspended threads at each wake, and no copies of a received address between layers | 1.04 together, net of the new preemption at locks and atomics. They were 4.4% and 2% of the samples |
| The refresh of hash tables | 1.02 to 1.06 |

### What stands in the way

A delivery of `relay-chain` has 4,660 instructions and, in callgrind's model, 78 misses of the L1 data cache, 36 of a 512 KiB cache and 7 of a 2,048-entry TLB.
In its last profile, the application's hash tables are about 14%, with the stall of the stores behind an insertion; issuing prefetches is 12%, mostly page walks; and dropping aborted tasks is 4%.
No other instruction has over 1%. Removing instructions by itself gains little: no-ops in place of the edge guards gained nothing. These attempts did not gain:

| Attempt | Speed |
| --- | --- |
| 5 or 8 pairs of a working set at arrival; 9 at the read; the set before the future; no stale first block | 0.98 to 1.02 |
| The whole task at arrival (model 1) | 0.91 |
| Loading the working set, the future or both into the L1 cache at the start of a poll (model 1) | 0.98 to 0.99 |
| The `T1` hint for no prefetch; only at arrival; only for working sets (farm, against all) | 0.88; 0.93; 0.98 |
| Prefetching thread-locals with 200 hosts | 0.98 to 0.99 |
| A flow table of a quarter of the size | 0.98 to 1.00 |
| Full scans a third as often; nearly three times as often | 0.98 to 1.02; 0.98 to 1.01 |
| The sparse lines of a large future in its working set: `voice-rooms`; `video-fanout` (model 1) | 0.99; 0.99 |
| glibc's vector loops instead of `rep movsb` and `rep stosb`: `tcp-proxy`; `signalling` | 1.01; 1.00 to 1.03 |

## The earlier measurement: campaigns of 7153d485

100 one-core AMD EPYC machines (family 25) with busy neighbours, one coordinator with SQLite, profile-guided builds, one campaign each.
Shares are from `/proc/stat`. This was not repeated for f30e0f0c, which has another ledger.

| | 600 full-size `relay-chain` seeds | 200,000 small ones |
| --- | --- | --- |
| Duration, without the build | 488 s | 288 s |
| The farm's limit: the time of all executions, per worker | 411 s, with 19 s of second runs | 233 s |
| The hardware's limit: that, with each run at [its limit](#the-limit) | 111 s | |
| Half, 90% and all of the machines had started a run | 5, 5 and 6 s | |
| Half, 90% and all had ended their last run | 415, 450 and 488 s | |
| Computing, kernel, steal, disk, idle; up to the 90% (small: in mid-campaign) | 87, 2, 3, 0, 8% | 76, 7, 3, 0, 14% |
| One run: mean, p50, p99 | 67, 64 and 121 s | 111, 108 and 216 ms |
| Why the last was last | A slow machine: a seed of equal work took 117 s | |

The machines were busy, so the run itself was the bottleneck.

## The method for f30e0f0c

An otherwise idle 32-vCPU AMD EPYC VM (family 25, model 1), whose host has other tenants. Builds have `--release` and **not `--pgo`**. The seven
[programs](../benchmarks/programs/README.md) were built with `--workspace --all-features`, so QUIC and SRTP have fast cryptography. Each ran as

```sh
taskset -c CORE relaysim run --executable BUILD --seeds 7341 --jobs 1 --verify 0% --parameter size=full --message-format json
```

The seed is new. The commits alternated for three rounds, 7153d485 first, without a warm-up. Each commit's eleven one-shard runs started
together on separate vCPUs, so they shared caches and memory bandwidth. The runs with `--shards 8` followed those of f30e0f0c, three at a time
on 8 vCPUs each. **They have only two rounds**, because the experiment reached its time limit.

Times are the verdict's `wall_seconds`, and speeds are ratios of means. All 82 runs passed. Each program's runs of one commit had the same first
32 bits of the hash and the same delivery count, with 1 and with 8 shards. The commits' delivery counts differ by under 0.1%.

## One shard, before

| Program | Deliveries | 7153d485 (s) | f30e0f0c (s) | Speed | Speed in each round |
| --- | --- | --- | --- | --- | --- |
| `relay-chain` | 5.87e7 | 58.6, 52.3, 51.5 | 73.4, 63.9, 62.6 | **0.81** | 0.80, 0.82, 0.82 |
| `tcp-proxy` | 5.30e7 | 44.7, 37.0, 37.1 | 41.5, 41.3, 45.2 | 0.93 | 1.08, 0.90, 0.82 |
| `video-fanout` | 1.33e8 | 218.4, 205.4, 202.4 | 222.5, 225.5, 255.6 | 0.89 | 0.98, 0.91, 0.79 |
| `signalling` | 3.90e7 | 111.8, 105.0, 105.8 | 118.4, 110.0, 131.8 | 0.90 | 0.94, 0.95, 0.80 |
| `srtp-forwarder` | 3.15e7 | 163.3, 154.0, 149.3 | 174.0, 171.8, 187.2 | 0.88 | 0.94, 0.90, 0.80 |
| `quic-chain` | 8.49e6 | 114.0, 97.4, 99.7 | 116.4, 113.6, 117.8 | 0.89 | 0.98, 0.86, 0.85 |
| `segment-cache` | 2.89e7 | 69.8, 54.7, 53.0 | 61.4, 60.9, 70.0 | 0.92 | 1.14, 0.90, 0.76 |
| `voice-rooms` | 3.22e7 | 62.6, 55.1, 54.6 | 68.2, 61.6, 70.4 | 0.86 | 0.92, 0.89, 0.78 |
| **Geometric mean** | | | | **0.88** | 0.97, 0.89, 0.80 |

The target is 1.2x with none slower, defined with `--pgo`. These figures miss both parts. The programs vary together between rounds, which suggests
load on the host, so the size of the loss is uncertain. But 22 of the 24 pairs are slower, and the ranges are disjoint for
`relay-chain`, `video-fanout` and `srtp-forwarder`. [Later measurements](#the-loss-that-preceded-it) found a smaller loss. The 1.26x that the prefetch hint gave `video-fanout` on a busy
machine does not appear in the total.

A UDP echo through relays, for 600 virtual seconds and 6.0e7 deliveries, ran beside them. It is not in this repository.

| Case | 7153d485 (s) | f30e0f0c (s) | Speed | Time against the plain case: before, after |
| --- | --- | --- | --- | --- |
| Plain: 200 hosts, 5,000 sessions | 35.4, 31.9, 30.1 | 39.3, 35.0, 34.3 | 0.90 | |
| 12,000 viewer hosts, each with a NAT and an access link | 126.1, 103.9, 111.2 | 70.8, 60.3, 69.0 | **1.70** | 3.5x, 1.8x |
| 12,000 in production style: a binary with logs, spans and metrics | 144.8, 134.3, 129.5 | 124.2, 114.6, 135.7 | 1.09 | 4.2x, 3.4x |

The target of 3x the plain case is met with access links, and missed in production style.

## Eight shards

| Program | f30e0f0c (s) | Against 7153d485 | Against its own one shard |
| --- | --- | --- | --- |
| `relay-chain` | 24.3, 22.2 | 2.3x | 2.9x |
| `tcp-proxy` | 14.9, 15.7 | 2.6x | 2.8x |
| `video-fanout` | 55.0, 55.6 | 3.8x | 4.2x |
| `signalling` | 31.6, 30.9 | 3.4x | 3.8x |
| `srtp-forwarder` | 39.0, 36.5 | 4.1x | 4.7x |
| `quic-chain` | 28.0, 27.6 | 3.7x | 4.2x |
| `segment-cache` | 15.7, 16.6 | 3.7x | 4.0x |
| `voice-rooms` | 16.1, 16.5 | 3.5x | 4.1x |
| **Geometric mean** | | **3.3x** | 3.8x |

The targets, defined on 8-core farm machines, are each mean under 60 s, which holds here, and 4x against 7153d485, which does not.

The shares below are from [another experiment](shard-synchronization.md#where-the-time-goes): 40 virtual seconds of seed 1, and QUIC with real cryptography.

| Program | Computing | Exchanging (export and import) | Waiting | Least and most computing of a shard |
| --- | --- | --- | --- | --- |
| `video-fanout` | 69% | 10% | 20% | 62%, 81% |
| `signalling` | 62% | 5% | 32% | 48%, 79% |
| `quic-chain` | 58% | 1% | 41% | 51%, 69% |
| `tcp-proxy` | 51% | 17% | 30% | 41%, 65% |
| `relay-chain` | 45% | 7% | 48% | 31%, 72% |

Shards wait for the busiest one, because hosts are assigned in order and not by load.

## Eight shards, assigned by load

Commit 93498812 against 7153d485 on one core, with `--release` and not `--pgo`, on an otherwise idle 32-vCPU EPYC VM (family 25, model 1). The commits alternated for three rounds, with the
new seeds 9101, 9102 and 9103. The one-core runs of a round started together on 17 vCPUs, and the sharded ones ran two at a time on 8 vCPUs each. All passed. Times include the probe.

| Program | 7153d485 (s) | 8 shards (s) | Gain | Computing, exchanging, waiting | Busiest host's events |
| --- | --- | --- | --- | --- | --- |
| `relay-chain` | 64.2, 56.2, 65.9 | 10.3, 14.8, 11.8 | 5.0x | 55, 10, 35% | 8% |
| `tcp-proxy` | 48.1, 37.3, 41.9 | 12.9, 13.6, 12.3 | 3.3x | 44, 18, 38% | 4% |
| `video-fanout` | 214.9, 205.9, 243.2 | 40.9, 55.4, 52.0 | 4.5x | 62, 10, 28% | 3% |
| `signalling` | 121.6, 109.9, 119.1 | 20.0, 29.0, 26.8 | 4.6x | 57, 5, 38% | 4% |
| `srtp-forwarder` | 163.1, 159.6, 175.6 | 28.7, 33.7, 34.2 | 5.2x | 71, 5, 23% | 3% |
| `quic-chain` | 108.5, 105.0, 109.0 | 19.1, 29.9, 22.4 | 4.5x | 52, 4, 44% | 4% |
| `segment-cache` | 65.9, 57.0, 64.4 | 13.2, 18.4, 15.1 | 4.0x | 49, 10, 41% | 4% |
| `voice-rooms` | 63.0, 60.7, 71.8 | 14.9, 14.6, 13.8 | 4.5x | 57, 7, 35% | 4% |
| **Geometric mean** (target 4x) | | | **4.4x**; by round 5.2, 3.6, 4.7 | | |
| `relay-chain` with `all_faults` (3x) | 76.1, 59.9, 84.1 | 16.5, 15.0, 15.8 | 4.7x | 49, 11, 41% | 7% |
| with `datacenter_links` (2x) | 75.1, 67.8, 74.7 | 36.5, 31.3, 29.5 | 2.2x | 35, 4, 61% | 8%; its group 41% |
| `udp-system` (3x) | 23.2, 18.4, 20.1 | 8.2, 8.6, 7.3 | **2.6x** | 10, 5, 84% | 5% |
| `tcp-system` (3x) | 28.2, 21.8, 26.1 | 9.3, 10.7, 7.6 | **2.8x** | 12, 5, 83% | 4% |
| 12,000 viewers with NATs and access links (60 s) | 123.6, 107.7, 131.2 | 15.4, 12.5, 11.8 | 9.1x | 55, 11, 34% | 2% |
| 12,000 in production style (60 s) | 151.1, 135.0, 162.3 | 18.9, 20.8, 15.7 | 8.1x | 62, 7, 31% | 2% |
| moq-relay, 32 shards on 32 vCPUs, without LTO (6x) | 264.1 | 16.8, 16.0 | 16x | 49, 2, 50% | 2% |

Eight shards of `quic-chain` on one core took 168.9, 154.2 and 185.3 s, against 117.3, 98.6 and 126.3 s for one shard of the same build, with equal hashes. That is 1.44, 1.56 and 1.47 times as long (target 1.6).

- The relay systems miss their target. Their checks also differ between the commits, because monitors have replaced their shared state.
- The gain over the 3.3x above is not all from the code. That table had three runs side by side and a faster baseline, against whose times these runs give 4.1x. [Timed one by one](shard-waiting.md#changes),
  the changes show a gain only for `relay-chain`.
- The shares are from the supervisor's samples, which [overstate waiting](shard-waiting.md#measuring-the-phases), most of all for the relay systems.
- All shards end at one tick, so there is no long tail. With `datacenter_links`, one shard is busy for 99% of the time. Elsewhere the busiest has 58 to 91%, and 24 to 41% in the relay systems: the shard that the others wait for keeps changing.
- `relay-chain` is at 4.7 times an eighth of [its limit](#the-limit), `signalling` at 3.9, `video-fanout` at 7 and `voice-rooms` at 10. Waiting and exchanging explain a factor of 1.6 to 1.8 of that.

### One run on several machines

This is on paper, for moq-relay with 5,000 sessions at 2 Mbit/s for 6 virtual seconds: 9.4e6 deliveries, about 10 GB, and 264 s on one core.

| Bound | 32 cores | Four such machines |
| --- | --- | --- |
| The work per core | 8.3 s | 2.1 s |
| The busiest host, an edge with 1.7% of the events, if its events cost the mean | 4.5 s | 4.5 s |
| Probe and set-up | 0.9 s | 0.9 s |
| Bytes that each machine sends | | 1.9 GB, or 3 Gbit/s in 5 s |
| Wall time per lookahead of 5 ms, against a round trip of 0.1 to 0.5 ms | 13 ms | At least 3.7 ms |

A datacenter network would hide behind the lookahead, so the protocol would work unchanged over TCP. But the run could not take less than 5.4 s, against 16 s now and 9 s with a perfect balance on one machine.
So four times the machines would gain at most 3x, and more would gain nothing. Ten virtual minutes would still take over 7 minutes. It would also need the detection of shared state and the attempt's failure handling across
machines. A campaign already uses many machines without any loss, so it is not worth building.

## The limit

The limit was derived for 7153d485 on another family 25 VM. It is the program's own instructions per delivery, plus those of a prototype's minimal
delivery (890; 1,750 for video), at the instruction rate of a run that fits the cache. It is unreachable: cache misses, faults and isolation cost nothing in it.

| Program | Limit per delivery | Limit per run | f30e0f0c, one shard | An eighth of the limit | f30e0f0c, 8 shards |
| --- | --- | --- | --- | --- | --- |
| `relay-chain` | 351 ns | 21 s | 67 s, 3.2x | 2.6 s | 23 s, 9x |
| `voice-rooms` | 342 ns | 11 s | 67 s, 6.1x | 1.4 s | 16 s, 12x |
| `video-fanout` | 421 ns | 56 s | 235 s, 4.2x | 7.0 s | 55 s, 8x |
| `signalling` | 1,337 ns | 52 s | 120 s, 2.3x | 6.5 s | 31 s, 5x |

## Not measured

- The eight programs with `--release` since f30e0f0c, and the seven of `benchmarks/programs` with `--pgo` on model 17. The refresh of hash tables is in none of these tables.
- A campaign of a recent commit, and so its phases, its long tail, its p99 and its workers' shares.

## Open work

See [the later pass](one-core-limits.md#open-work).
