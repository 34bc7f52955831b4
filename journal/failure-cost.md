# The cost of a failing seed

## Problem

A passing seed of `examples/overlap-bugs` costs about 7 ms of CPU, and a failing one was [measured](fault-profile.md) at
20 ms more. The required second run explains only a part. A commit that fails every seed pays this 50,000 times.

## Profile

`perf record -g` of a release CLI and its runs: 1,000 seeds with `bug=missing_timeout`, of which 369 panic, less 1,000
seeds without a bug. The difference was 10.2 ms per failure. It was 13 ms in later rounds, beside three builds.

| Part | ms per failure |
| --- | --- |
| The second run's process | 3.6 |
| libgcc sorts the unwind table, in both runs | 1.3 |
| `openat` creates two bundle files; mostly ext4's search for an inode that was not recently deleted | 1.2 |
| Zstandard compresses two bundles | 0.9 |
| `fsync` of both files and their directories | 0.7 |
| The ledger | 0.2 |
| JSON in the CLI | 0.1 |
| Unwinding and backtrace capture | 0.05 |
| Symbolization | 0 |
| The rest of the CLI: the second spawn, context switches, allocation | 2.2 |

Symbolization was the first suspect, and is absent: a panic in the user's code already has its location. It appears with
an escape, a crash or a panic in a dependency. A copy of the example that calls `std::fs::read` at the end of every seed
cost 92 ms per seed, because each of the two executions read 12 MB of DWARF and parsed the units of the backtrace.

## Options

CPU seconds of whole campaigns, in alternating rounds at a load average of 45 to 60 on 32 cores. Each row has one change.

| Workload | Version | Rounds | Mean |
| --- | --- | --- | --- |
| 200 seeds that all end in `real_file` | Before | 18.6, 18.9, 18.0 | 18.5 |
| | **Location cache** | 4.4, 4.6, 4.0 | 4.3 |
| 2,000 seeds, 769 panics | Before | 25.7, 25.1, 23.9, 26.8, 27.3 | 25.8, of which 15.5 user |
| | **No sort of the unwind table** | 25.6, 23.4, 26.4, 26.5, 26.0 | 25.6, of which 14.8 user |
| | Hard link | 26.8, 24.6, 27.4, 26.7, 27.5 | 26.6, of which 16.4 user |
| 2,000 seeds that pass | Before | 14.5, 13.5, 16.2, 16.6, 16.4 | 15.5, of which 9.7 user |

- **Location cache** (f51c007, kept). A worker maps each backtrace of a campaign to its location, for up to 1,024
  backtraces. It gains 4.3x, or 71 ms per failure. Keeping the parsed DWARF instead would hold its sections in memory for
  each of 64 cached campaigns, and was not built.
- **No sort** (5c1dfd3, kept). The start-up code of a static executable registers `.eh_frame` with libgcc, which sorts it
  on first use although the linker has written a sorted `.eh_frame_hdr`. The guard now ignores that registration. In the
  profile, the lookup fell from 1.3 to 0.05 ms per failure, and user time fell by 1.0 ms. The noise of the system time
  hides this in the total.
- **Hard link** (8678dfb, reverted). Both executions give the same bundle, so a local campaign linked the provisional
  file to its final name. That saves one compression, one inode and one `fsync`, but the file must first be read,
  decoded and compared, and there was no gain. A farm would also need a download for it.

## What remains

A panic in the user's code is only 1 ms cheaper, and an error or a violated invariant is no cheaper. With 12 jobs on
contended cores, [such failures](fault-profile.md#second-measurement) still cost 12 to 18 ms more than a pass of 7 ms.
Beyond the second run, the largest part is the two durable bundles, at 2.8 ms in the profile. The
provisional bundle must be durable, because it is the only record of the first side of a `nondeterminism` failure.

Outside the failure path, glibc's start-up spends 0.35 ms of every run in `cpuid`, which traps in a virtual machine.
