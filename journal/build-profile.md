# The default compiler profile

## Problem

Wall time per run is the key number, so the guess was that fat link-time optimization (LTO) with one codegen unit should
be the default: every socket and timer call crosses from the user's crate into the facade and the core.

## Measurement

The first version of relay-chain, `size=full duration=100s`, seed 0 (9,532,164 deliveries), opt-level 3, line tables.
Builds cover all test targets and use 2 jobs. The four variants ran side by side, three times, on a shared 32-core machine
with a load average of 20 to 36 and no hardware counters. All 12 trace hashes were equal.

| LTO | Codegen units | Run (s) | Cold build (s) | Rebuild after touching `lib.rs` (s) | Executable (MB) |
| --- | --- | --- | --- | --- | --- |
| off | 16 | 39.7, 38.3, 41.2 | 98 | 21 | 15.9 |
| thin | 16 | 44.9, 43.0, 41.3 | 180 | 115 | 12.7 |
| fat | 16 | 39.0, 38.3, 44.2 | 139 | 81 | 7.7 |
| fat | 1 | 32.7, 38.6, 41.3 | 133 | 68 | 7.3 |

## Decision

LTO is off. The guess was not confirmed: the best variant won one round by 18% and tied two, and it triples the rebuild.
A `perf` profile is flat (no symbol above 5.1%) and is led by hash table lookups and channel operations. That suggests
cache misses on per-session state, which inlining does not remove; without counters this was not verified.

The load makes a gain of under about 10% invisible here. Repeat the comparison on an idle machine once the memory
traffic is lower: `CARGO_PROFILE_RELAYSIM_LTO=fat CARGO_PROFILE_RELAYSIM_CODEGEN_UNITS=1`. Not measured: one codegen unit
without LTO, and the cost of debug assertions in the user's crates.
