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
