# The cost of edge guards

The patching described first was later deleted: see [the panic at event 2^20](bug-edge-guard-panic.md). A profile-guided build now
[omits guards that no run needs](#no-guards-in-a-profile-guided-build).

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

## No guards in a profile-guided build

In a profile-guided `relay-chain`, **a fifth of the samples were in `.text.split`**, the section for code that never ran: the relays' whole receive
loop, `deliver_event` and a hash table's `remove`. 7153d485 has the same share. The profile has the right counts for those functions, so the optimizer
loses them later. It had also hoisted the guards' loads out of the probe loops, and spilled them. Without guards, the section has 3.6% of the samples.
Which pass loses the counts was not found.

Variants took turns of 50 or 100 ms on one core of a busy machine. Cells are speeds in user time, as the median (range) of the rounds.

| Option | Program, virtual time, processor | Against | Speed |
| --- | --- | --- | --- |
| No-ops instead of the 5,644 comparisons and branches, patched into the file | `relay-chain`, `--release`, 60 s, model 17; one round | Guards | 1.00 |
| **No guards** | `relay-chain`, `--pgo`, 80 s, model 17; 3 rounds | Guards with a plain load | 1.11 |
| | `voice-rooms`, `--release`, 40 s, model 17; 2 rounds | The same | 1.04 |
| **A volatile load**, where guards stay | `relay-chain`, `--pgo`, 100 s, model 1; 5 rounds | No guards | 0.93 (0.92-0.97) |
| | `signalling`, `--pgo`, 80 s, model 1; 3 rounds | No guards | 0.93 (0.89-0.95) |
| That, without the optimization pipeline that precedes the guards | `relay-chain`, as above | No guards | 0.95 (0.93-0.97) |

So the cost is the code that the compiler makes around guards, and not their instructions. The volatile load was not timed against the plain one on one
machine. The extra pipeline stays, because it lets loops be vectorized.

| How to know that no run needs guards | Assessment |
| --- | --- |
| The executable does not link the fault generator | Exact, but `relay-chain` generates faults for one value of a parameter, as many tests will |
| The training run did not ask for them | Wrong for a test that generates faults in half of its seeds |
| **Neither it nor the set-up function of seeds 0 to 31 asked** | Chosen. The profile counts the calls of one function. A run that asks anyway is a usage error, so no search is weakened silently |
| Both executables in one build | Exact, but it links twice, and debuggers would read the wrong one |

Other compiler settings, with `--pgo`, without guards, on model 1:

| Setting | `relay-chain` | `signalling` |
| --- | --- | --- |
| `-pgso=false`, so that code which is taken for cold is not optimized for size | 1.01 (0.95-1.03) | 1.00 (0.99-1.02) |
| The extra pipeline, as a second optimization | 1.00 (0.92-1.01) | 1.00 (0.99-1.01) |
| Thresholds of 2,000 for hot calls and 45 for cold ones, for less code | 0.96 (0.93-0.99) | |
| `-preinline-threshold=1000` | Not built within 9 minutes | The same |

## No guards without the generator

Quick and release builds omit the guards unless a source file of the user's packages, or of a library that depends on relaysim, contains `generate_faults`. A run that asks for
triggers anyway is a usage error, so a wrong guess weakens no search. That check now counts the guards, so it needs no `cfg` that would compile the simulator again.
The wrapper appends its flags to the dependency file of each of the user's crates, and cargo recompiles only those when the decision changes.
[With another change](one-core-limits.md#attempts), release builds gained 1 to 6%. The gain of quick builds was not measured.

One `--pgo` campaign of 200 small `relay-chain` seeds with `all_faults` and the planted bug kept its guards and found the bug in 20 seeds. Its 25 second runs and five replays matched.

### Open work

- A test with automatic triggers still loses 7%. An edge that training finds hot is disabled within the first instants of a run, so its guard
  is useless, but stable Rust cannot tell LLVM's instrumentation to skip it.
