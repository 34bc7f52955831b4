# Removing edge guards from a running process

The patching described here was later deleted: see [the panic at event 2^20](bug-edge-guard-panic.md).

## Problem

[Guards](fault-search.md#cost-of-the-guards) cost full-size `relay-chain` 6% (4-8%), although it has no automatic trigger, and
`udp-system` 6.4% with triggers. The target was 5%. The compiler also hoisted their loads out of loops, and spilled them.

## Options

| Option | Assessment |
| --- | --- |
| No guards for a test without a profile | Not built: a nightly test has one |
| A no-op that is patched in when triggers are on | Not built: each small run would copy its code pages, and each inlined copy would be a separate edge |
| **The comparison as inline assembly, replaced with a no-op once its guard is disabled** | Chosen. A run of fewer than 2^20 events patches nothing |

Without link-time optimization all edges share one site, so a quick build gains nothing. Only x86-64 is patched.

## Results

User time, as the median (range) of ten one-core machines, by the [method](turn-speed.md#method) of turns. Hashes were equal.

| Comparison | Change |
| --- | --- |
| `relay-chain`, `--pgo`, against the previous guards | -2.5% (-2 to -5%) |
| The same, against no guards | +3.5% (1 to 5%) |
| `nightly`; `media`, against the previous guards | -0.7%; -1.5% |
| Full-size `udp-system`, `--release`, against its schedule without guards: 4 seeds with automatic triggers | +2.0, 2.2, 4.0 and 4.1% |
| The same, 6 seeds without | +1.0 to 4.3% |

The wrong guess was that a no-op would be free. Half of the cost remains, probably because a guard still prevents if-conversion
and occupies a register. `-disable-chr` with `-jump-threading-threshold=60` gained another 0.8% (-1 to 4%), and was not adopted.

## The failing test

The first test compared 48 bytes from the start of a function that never ran, and found them changed with automatic triggers on.
It now compares exactly the bytes of each function's symbol. The unused function keeps its guard, so the design was adopted.

## Fewer guards

A `relay-chain` delivery passed 100 guards, about a third of them in the simulator's inlined code. Timers and budgets are now inlined only at
link time, after instrumentation, which leaves 83. Guards then cost 1.7% (1.1-2.5%) in three local rounds with `--pgo`.

Full-size `udp-system` with `--release` and automatic triggers, against its schedule without guards, on one-core machines. Hashes were equal.

| Round | Seed with guards | Its schedule with guards |
| --- | --- | --- |
| 12 seeds, two variants per core | +5.1% (2.4-6.4%) | |
| 6 seeds, three variants per core | +2.7% (2.2-6.2%) | +2.1% (0.6-3.2%) |

The first column includes the fault generator. The median of all 18 is 4.5%, and 8 exceed the target of 5%.
