# The cache level of prefetches

## Problem

Every prefetch was `prefetcht0`. On AMD's family 26, where the prefetchers were tuned, [`prefetcht1` is 7 to 84% slower](speed.md).
On family 25, which the farm's machines have, a prototype with `prefetcht1` made `video-fanout` 1.35 times as fast, other UDP
programs 1.06 to 1.08 times, and TCP programs 1.01 to 1.06 times. One executable must serve both, because a build is replayed anywhere.

## Options

| Option | Assessment |
| --- | --- |
| Test a flag before each prefetch | Not built. A delivery has 50 to 100 prefetches |
| Inline assembly that lists its own address in a section | Not built. The operand must be a register, which adds a `lea` to most prefetches |
| Patch the code when the guard is armed | Built first. The allocator prefetches too and is inlined everywhere, so `video-fanout` has 16,502 sites on 1,397 pages. Copying those pages takes milliseconds, and a small seed takes 15 |
| **Select when the guard is armed, and patch at the first scan of the heap** | Chosen. Only a run with over 1,024 tasks and 2 MiB of heap scans. The data of a smaller one is in the L2 cache already |

The build already decodes every function, and lists the ModR/M byte of each `prefetcht0` in Rust code. The two instructions differ
in two bits of that byte, so no address changes. The patch runs on the side stack. A training run never patches, because its
profile would then depend on the machine. Intel processors were not measured, and keep `prefetcht0`.

## Result

`video-fanout`, `--release`, full size, 30 virtual seconds, on a busy family 25 VM. The same executable with and without its table took turns
on one core, in 4 rounds: 2,653 ns per delivery (2,598 to 2,686) against 2,088 (2,054 to 2,171), or **1.26 times as fast** (1.24 to 1.29).
The trace hashes were equal. With the later patch, 2 more rounds gave 1.36 and 1.37.

## What each prefetcher gains

With the hint, each was switched off in turn by a constant in one `--release` executable. The variants took turns on one core, at full size for 30
virtual seconds in 2 rounds (`relay-chain`: 60 s, 4 rounds), on a busy family 25 VM. Cells are the speed without it; rounds differ by up to 4%.

| Without | `relay-chain` | `voice-rooms` | `video-fanout` | `quic-chain` | `srtp-forwarder` | `signalling` | `segment-cache` | `tcp-proxy` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The scan's working sets and objects | **0.82** | **0.85** | 0.98 | **0.92** | 0.99 | 1.01 | 1.00 | 0.99 |
| Large objects | 0.99 | 1.00 | 0.99 | **0.91** | 1.00 | 1.00 | 1.02 | 1.01 |
| Block logs | 1.01 | 0.99 | **0.70** | 0.95 | 1.00 | 1.00 | 1.03 | 1.00 |
| The prediction of flows | **0.84** | 0.96 | 0.99 | 1.00 | 1.00 | 0.98 | 1.01 | 1.02 |
| A task's successor and first block | 0.96 | 0.96 | 0.98 | 1.00 | 1.00 | 0.99 | 1.00 | 1.01 |
| The refresh of short-lived hash table entries | 1.02 | 1.00 | 0.99 | 1.04 | 1.00 | 0.97 | 1.02 | 1.03 |
| Any knowledge of hash tables | 0.97 | 0.99 | 0.99 | | | 1.01 | 1.01 | |

The refresh was deleted, and [later restored](hash-table-prefetch.md#short-lived-entries). The successor and the scan's knowledge of hash tables gain under 5% too, and stay: together they are 7% of `relay-chain`,
in about 150 lines. The lookaheads of the network were not switched off.

The patch [now waits](one-core-limits.md#attempts) for a large heap or many scans, because small runs scan too.

## Large futures

A prototype had traced a training run to learn each future's accessed lines, for 1.13 on `voice-rooms` and 1.08 on `relay-chain`. It single-steps
for minutes and serves only `--pgo` builds, so the scan was given its main finding instead: the state of a large future can be in its middle.

| The lines of a future of over 1,280 bytes in its working set | `voice-rooms` | `relay-chain` |
| --- | --- | --- |
| Ten at each end (before) | 1 | 1 |
| Also those in between that hold a pointer | 1.02 | 0.99 |
| Those, and four at each end | 1.01 | 0.99 |
| **Only those with a pointer, because the ends are prefetched anyway** | **1.06** (1.04 to 1.07) | 1.00 |
| Also their neighbours | 1.03 | 0.99 |

A working set has only 14 pairs of lines, so the gain came from dropping the ends. `signalling`, `segment-cache` and `video-fanout` changed by under
1.5%. Scanning a third as often gave 1.01 and 0.99.

Open: recipes from a training run would still gain about 7% on both programs. [A later pass](one-core-limits.md#attempts) changed the ends and the allocator's prefetches.
