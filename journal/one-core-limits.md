# What limits one core

## Result

The targets against 7153d485 were 1.2x for the geometric mean of eight programs with none slower, 1.15x for `relay-chain`, and 3x the fastest peer. On the farm's processor
the figures are **1.17x, 1.10x, and 2.6x and 3.0x**, so all but the last are missed. On an older model the mean is 1.04x, and two programs are slower.

All builds have `--pgo`, full size and the seeds 9411 to 9413, and all runs passed. Times include system time.

| Program | Virtual s | 7153d485 (ns per delivery) | New | Model 17 | Farm machines | Model 1 | What stands in the way |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `relay-chain` | 600 | 873, 863, 880 | 807, 796, 784 | **1.10** | 1.10 | 1.00 | Prefetches that wait for page walks, 18%; tables keyed by a sequence number |
| `tcp-proxy` | 600 | 910, 968, 1,057 | 899, 895, 1,046 | 1.03 | 0.98 | 0.94 | Copies into cold buffers, 31% |
| `video-fanout` | 100 | 2,176, 2,059, 2,117 | 1,723, 1,517, 1,593 | 1.31 | 1.31 | 0.96 | The oldest element of each cache, which moves with every packet |
| `signalling` | 200 | 2,877, 2,509, 2,883 | 2,536, 2,193, 2,594 | 1.13 | 1.10 | 1.17 | serde |
| `srtp-forwarder` | 200 | 5,365, 5,435, 5,262 | 4,031, 4,078, 4,233 | 1.30 | 1.36 | 1.10 | SHA-1 and AES, about 40% |
| `quic-chain` | 200 | 15,504, 15,545, 16,615 | 13,167, 12,961, 14,297 | 1.18 | 1.24 | 1.05 | Loading each connection, 10% |
| `segment-cache` | 200 | 2,234, 2,314, 2,722 | 2,085, 2,254, 2,771 | 1.02 | 1.08 | 1.07 | Copies, 18%; short-lived blocks of hyper |
| `voice-rooms` | 200 | 2,056, 2,024, 1,827 | 1,551, 1,446, 1,335 | 1.36 | 1.32 | 1.00 | |
| **Geometric mean** | | | | **1.17** | **1.18** | **1.04** | |

| Column | Method |
| --- | --- |
| Model 17 | A busy VM of AMD's family 25. Both commits took turns of 50 ms on one core. The build is 03a335bc, without the history of `tcp-proxy` and `signalling`, as 39152ddd decides |
| Farm machines | [Whole runs](shards-on-farm-machines.md#second-measurement) of that build, with other seeds. `signalling` had its history |
| Model 1 | 28 concurrent runs of 120 to 160 virtual seconds on a 32-vCPU VM of family 25, with a later commit. Single seeds gave 0.83 to 1.25 |

| Model 17, three rounds | 7153d485 | New | turmoil-net | Against it |
| --- | --- | --- | --- | --- |
| `nightly`, `--release`, ns per delivery, in turns of 100 ms | 579, 693, 766 | 448, 528, 706 | 1,235, 1,386, 1,517 | **2.6x** (2.1 to 2.8) |
| `media` | 214, 206, 273 | 229, 228, 292 | 717, 682, 834 | **3.0x** (2.9 to 3.1) |
| Small `relay-chain`, `--pgo`, ms per seed | 94.2, 88.7, 78.3 | 99.8, 93.4, 85.1 | | |
| The same with the quick profile | 103.3, 115.7, 135.9 | 109.8, 123.1, 145.3 | | |

Five alternating whole runs gave `nightly` 2.4 to 3.9x, and `media` 2.7 to 4.5x. Model 1 had [1.9x and 2.0x](#first-pass), and was not measured again. **Small runs are 6% slower than at 7153d485.**

## Second pass

It started from 1.08x on model 17, in short runs. So the first pass's 1.00x was mostly its machine: the `T1` hint gives `video-fanout` 1.34x on model 17, and that gain does not appear on model 1.

| Attempt | Speed |
| --- | --- |
| **[The access history](access-history.md)**, with `--pgo` | `srtp-forwarder` 1.28, `quic-chain` 1.10, `voice-rooms` 1.05, `video-fanout` 1.00 |
| Training with LTO again | `tcp-proxy` 0.999 (0.995 to 1.003). Without it, LLVM reports no function without a profile, and the hot text differs by 0.3% |
| Vector loops instead of `rep movsb`; also instead of `rep stosb` | 0.99 to 1.01 on the three TCP programs |
| Copies of up to 64 bytes inside the stub of `memcpy` (378096e9, reverted) | `signalling` 1.015, `segment-cache` 1.00, `quic-chain` 1.00 |
| `-use-iterative-bfi-inference`, because the relays' loops were in the cold section | `srtp-forwarder` 0.998, with the same shares of the sections |
| Small runs: prefetching the next ticks' timers in every tick; no heap scan; an earlier scan; no prefetch of tasks | 1.01; 1.02; 0.96; 1.01, where equal variants differ by 0.01 |

Huge pages for the code were not tried: the hot code has 56 to 112 pages, which the TLB holds, and [the hosts' pages are small](speed.md#the-pages-are-small).

The profiles of both commits, taken at the same time on one core, show what the new features cost, in percent of the time at 7153d485:

| Cost | `tcp-proxy` | `segment-cache` | Small `relay-chain` | `media` |
| --- | --- | --- | --- | --- |
| A hash chain per host | 1.1 | 0.8 | 1.5 | 7.2, mostly a wait for the payload that moved here |
| A random stream per packet | 1.3 | 0.9 | 0.5 | 1.6 |
| The order of arrivals | 0.3 | 0.1 | 0.5 | 3.6 |
| Preemption points, without the flag that each atomic operation tests | | 0.5 | 0.7 | |
| No edge guards | -0.6 | -1.3 | -2.7 | -1.2 |

Shards need the first three, and none has an instruction that could be removed alone. `tcp-proxy`'s copies move about 17 GB/s of cold lines, by an estimate of three streams per segment.

## First pass

The build is ef3271dd with the [twelve lines](#attempts) and a few unrelated commits. Each program has its own `--pgo` build, and ran at full size for 600 virtual seconds with the
new seeds 9411 to 9413, on a 32-vCPU EPYC VM (family 25, model 1). The two commits ran side by side and exchanged their vCPUs each second. Up to 28 runs were active, and the
host delayed the vCPUs by 6% of their time, so all times are about 1.4 times [the earlier ones](where-the-time-goes.md#one-shard-with---pgo). All 48 runs passed, with equal delivery counts to 0.02%.

| Program | 7153d485 (CPU s) | New (CPU s) | Speed | At 3d91ec8e |
| --- | --- | --- | --- | --- |
| `relay-chain` | 98.9, 91.9, 75.6 | 91.7, 87.4, 82.5 | 1.02 | 0.99 |
| `tcp-proxy` | 68.0, 64.8, 62.4 | 72.0, 68.7, 64.8 | 0.95 | 1.00 |
| `video-fanout` | 324.7, 321.2, 324.8 | 333.2, 330.4, 330.9 | 0.98 | 0.99 |
| `signalling` | 177.4, 132.1, 182.1 | 158.5, 127.0, 163.0 | 1.10 | 1.05 |
| `srtp-forwarder` | 238.0, 234.1, 237.1 | 251.1, 245.0, 243.1 | 0.96 | 0.98 |
| `quic-chain` | 180.5, 128.2, 179.7 | 190.3, 126.1, 187.0 | 0.97 | 1.02 |
| `segment-cache` | 97.2, 88.5, 74.0 | 91.4, 84.1, 72.9 | 1.05 | 1.00 |
| `voice-rooms` | 92.3, 93.8, 75.9 | 94.3, 93.0, 78.4 | 0.99 | 1.00 |
| **Geometric mean** | | | **1.00** | 1.00 |

The build prefetched the target of a long TCP read, which was reverted because of the `tcp-proxy` row. That cause is a guess, and the row was not measured again.
The gain of `voice-rooms` on model 17 does not appear on model 1. The farm's model 17 was not measured with `--pgo`.

The same machine when idle, in three alternating rounds of CPU time:

| | 7153d485 | New | turmoil-net | Against it: 7153d485, new |
| --- | --- | --- | --- | --- |
| `nightly`, `--release`, ns per delivery | 437, 477, 465 | 463, 491, 491 | 915, 970, 937 | 2.0x, **1.9x** |
| `media` | 175, 177, 176 | 202, 229, 196 | 409, 430, 374 | 2.3x, **2.0x** |
| Small `relay-chain`, `--pgo`, ms per seed | 77.4, 81.2, 81.5 | 79.7, 81.1, 82.6 | | |
| The same with the quick profile | 107.6, 111.1, 112.4 | 116.2, 117.8, 118.9 | | |

## Profiles

Percent of the samples of 29d8267f with `--release` and edge guards, on a busy machine of model 17, for 40 to 200 virtual seconds. A stall counts for the innermost function outside `core` and `alloc`.
The simulator's column is its executor, timers, network, trace and allocator, without prefetching. The bound is the speed if that column cost nothing.

| Program | Simulator | Prefetching | libc's copies | Bound | Largest other costs |
| --- | --- | --- | --- | --- | --- |
| `relay-chain` | 37 | 17 | 2 | 1.6x | Entries and control bytes of its hash tables, 10 |
| `tcp-proxy` | 40 | 10 | 25 | 1.7x | One `rep movsb` into cold buffers, 16 |
| `video-fanout` | 29 | 14 | 9 | 1.4x | A relay's tables, cache and reference counts, 19 |
| `signalling` | 23 | 7 | 8 | 1.3x | serde and serde_json, 25 |
| `srtp-forwarder` | 12 | 3 | 4 | 1.1x | SHA-1, 24; cold contexts and tables of subscribers, 30 |
| `quic-chain` | 12 | 18 | 5 | 1.1x | quinn, 25; its tables, 10 |
| `segment-cache` | 31 | 7 | 16 | 1.4x | hyper and http, 14 |
| `voice-rooms` | 29 | 11 | 8 | 1.4x | First loads of channels, futures and tables, about 30 |
| `nightly` | 54 | 16 | 4 | 2.2x | Its state per node, 9 |
| `media` | 77 | 5 | 5 | 4.3x | [The sort and the counters](arrival-sort.md), 26 |

The bounds of the eight programs have a geometric mean of 1.4x, so **1.2x needs about 60% of the simulator's own time removed**, or the programs' misses hidden. After the changes below, no
instruction of the simulator has over 4.5% in any program, and few have over 1%. The largest are prefetches that wait for a page walk. The programs' own misses are at addresses that
depend on a hash of the packet or on the position in a loop, which no record per task predicts.

In `media`, 6% remain at the first store after the payload's hash. The workload has just written a header into that payload, so the hash's load waits for all earlier stores.
The hash chain itself is about 2%, so it was left unchanged. `nightly` needs 312 ns for 3x, and its own code, copies and prefetching are already about a third of its 491.

## Method

Two processes that take turns on one core differed by up to 9% although their switches had no effect, probably through their physical pages. So most attempts were switches in **one process**:
a controller rewrites a word through `/proc/PID/mem` every 24 ms, in random order, and reads the event counter. The mean ratio over 150 to 450 rounds has a standard error of 0.3 to 1.2%, after
a minute. It works for whatever keeps no state, and only on a core that nothing else uses. All attempts have `--release`, on model 17. The switches were not kept.

## Attempts

| Kept | Own gain |
| --- | --- |
| [A counting pass in the sort of arrivals](arrival-sort.md) | `media` 1.09 |
| That, [smaller counters](arrival-sort.md#the-counters) and no edge guards; two processes | `media` 1.14, `nightly` 1.04 |
| The last two, in separate processes | `signalling` 1.06, `video-fanout` 1.05, `segment-cache` 1.04, `tcp-proxy` 1.02, `voice-rooms` 1.01 |
| [Reusing large blocks](large-block-reuse.md) | `segment-cache` 1.06 |
| `prefetchw` in the allocator, so that the hint leaves those lines in the L1 cache | `media` 1.06; the others 0.98 to 1.005 |
| Twelve lines at each end of a large future, instead of four | `voice-rooms` 1.08, `video-fanout` 0.99 |
| The hint only for a heap of 8 MiB, or after scans of 64 MiB | A small `relay-chain` had 1,088 page faults against the 456 of 7153d485, and 3 ms more system time. With `--pgo` it now has 0.99 of that speed, instead of 0.92 to 0.95 |

| Not kept | Speed |
| --- | --- |
| Prefetching the readers of the next ticks' packets, 2 or 8 packets ahead | 0.99 to 1.01 on four UDP programs |
| Predicted tasks 8 packets ahead instead of 2 | `voice-rooms` 0.975 |
| A large object's first stage at the prediction; its second at the read; without the loads | `quic-chain` 1.00; 1.01; 0.99 |
| Working sets of 22 or 30 pairs, with more shared blocks; a third line per pair | 0.98 to 1.02 on five programs |
| No repeated prefetches for the padding of a working set | 0.985 to 1.005 |
| The middle of a large future, where a future that awaits a captured one has its state; 20 lines at each end | `voice-rooms` 1.01 more each |
| The future into the L1 cache at the start of its poll | `voice-rooms` 1.00 to 1.01 more, `video-fanout` 0.99 |
| `prefetchw` for slots, headers, sockets, the calendar, pooled buffers, receive buffers or TCP data | 0.93 to 1.02 |
| Six turns of lookahead; block logs two polls ahead; twice the distance between TCP's stages | 0.97 to 1.00 |
| No read of the slot at a wake within a short turn | 0.99 to 1.01 |
| Collecting a tick's sends, and adding them to the calendar together | `media` 1.02; the others 1.00 |
| The target of a long TCP read (ef3271dd) | `tcp-proxy` 1.025, `segment-cache` 1.00; see above |

The main wrong guess was that a tick with five packets starves the prefetchers, because each restarts with the tick. Earlier prefetches gained nothing.

| Speed without the prefetcher | |
| --- | --- |
| TCP's lookahead | `tcp-proxy` 0.86 |
| UDP sockets and their readers' slots | `voice-rooms` 0.946, `video-fanout` 0.95, `srtp-forwarder` 0.99 |
| Batches over the next ticks | 0.98 to 1.01 on three programs; [0.80 to 0.85 at 10 µs](fine-resolution.md#each-change) |
| A task's successor or first block | `relay-chain` 0.97, `nightly` 0.975 |
| The refresh of hash tables | `quic-chain` 1.02; [`relay-chain` 0.94 to 0.98](hash-table-prefetch.md#short-lived-entries) |
| The `T1` hint, in two processes | `nightly` 0.73, `media` 0.93 |

[The others](prefetch-hint.md#what-each-prefetcher-gains) were measured before. Only the successor gains under 5% everywhere. It stays, because it is about 30 lines and `relay-chain` misses its target.

## Open work

1. Find why the hint and the long ends of futures gain nothing on model 1, with switches in one process. Its 28 concurrent runs may be limited by the bandwidth of memory.
2. `relay-chain` lacks 5%. Its largest single costs are the slot of an aborted task (2.2%) and of a woken one (1.5%), and the retransmit table (2.6%).
3. A small run is 6% slower than at 7153d485. The table above explains only a part of that. A switch of threads is 3.7%, for `wrfsbase` and the floating-point state.
4. `nightly` has 12% in its own state per node. The access history would predict that, but only `--pgo` builds have one.
5. In `video-fanout`, a fifth of the samples are in the section for cold code, even without edge guards. Which pass loses the counts is unknown.
