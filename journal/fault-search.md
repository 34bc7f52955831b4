# Fault search that scales with the run

## Problem

A profile drew about 14 faults for 12 hosts and one minute, and as many for 200 hosts and 10 minutes, where no fault was active
for 94% of the time. In a prototype, more bursts gained 2.6x to 7.4x and triggers on rare code 2.7x to 8.8x. Neither won on every
bug, and a corpus of earlier runs added nothing to triggers, so each seed now draws one of the two, and there is no corpus.

**On a system that was held out, failures per core-second rose 6.5x at the small size and about 300x at the full size.** One
bug of ten became 3x rarer. [The last section](#the-held-out-system) has the table. The goal of 15x at the small size was missed.

## Keeping correct code alive

A host that is down attracts retries, and bursts follow the latest packet. In the prototype one host of 200 was faulted for 59% of
the time, and correct code missed a timeout of 120 s in 10 of 30 seeds. Hence the quiet periods and the limit per host.

The first version limited each fault's own added delay. That was wrong in three ways: overlapping delays add up, those of both
ends of a path add up, and `link` and `bandwidth` faults were not counted at all. The smallest queue takes 750 ms to drain at the lowest rate.

## Tuning

Failures per core-second, as geometric means over the 9 bugs of overlap-bugs, 8 of a scratch Raft implementation and 10 of
`udp-system`. Each bug ran for 9 to 15 s, or until 150 failures, and no failure counts as 0.5. Differences below about 20% are noise.
Density is the upper bound of bursts per host and `max_duration`; a seed draws from half of it upwards. An automatic seed turns each
burst into three automatic ones of 1 to 3 faults, and keeps an eighth of the timed ones.

| Setting | overlap-bugs | Raft | `udp-system` | All |
| --- | --- | --- | --- | --- |
| 1 to 4 bursts | 4.4 | 0.21 | 2.0 | 1.3 |
| Timed, density 0.4 | 17 | 0.22 | 5.6 | 3.1 |
| Timed, density 1.5 | 22 | 0.24 | 8.9 | 4.1 |
| Timed, density 6 | 13 | 0.16 | 4.8 | 2.5 |
| Timed, density 1.5, at most 3 faults per burst | 16 | 0.21 | 7.4 | 3.3 |
| Automatic, density 0.4 | 16 | 0.28 | 5.8 | 3.3 |
| **A**: automatic, density 1.5, probability = due bursts / hits | 26 | 0.72 | 9.5 | 6.2 |
| A, density 6 | 17 | 0.40 | 4.9 | 3.5 |
| A, density 6, durations always divided by 8 | 28 | 0.76 | 5.2 | 5.1 |
| A, durations never divided | 21 | 0.40 | 7.6 | 4.5 |
| A, durations always divided by 8 | 20 | 0.51 | 5.3 | 4.1 |
| A, squared probability | 28 | 0.77 | 7.5 | 5.9 |
| A, probability at most 0.3 instead of 0.75 | 26 | 0.75 | 7.7 | 5.8 |
| A, one fault per burst | 22 | 0.61 | 9.1 | 5.5 |
| A, 1 to 6 faults per burst | 25 | 0.61 | 6.9 | 5.1 |
| A, faults only on the host that ran the code | 29 | 0.98 | 6.6 | 6.1 |
| A, on both ends of its path alike | 33 | 0.78 | 9.3 | 6.8 |
| A, an edge is disabled after 64 hits | 30 | 0.92 | 8.7 | 6.8 |
| A, a tenth of the probability | 23 | 1.4 | 7.2 | 6.6 |
| **B**: that, and edges disabled four times sooner | 30 | 1.5 | 9.6 | 8.2 |
| B, density 3 | 30 | 1.3 | 6.6 | 6.7 |
| B, density 3, a hundredth of the probability | 27 | 1.3 | 8.2 | 7.1 |
| B, density 3, 30% instead of 5% of the bursts due at once | 23 | 0.90 | 7.8 | 5.9 |
| The untuned mixture: half automatic, 30% of seeds at low intensities | 16 | 0.43 | 6.3 | 3.9 |
| **The frozen mixture**: three quarters automatic, density 0.5 to 4, 12% at low intensities | 25 | 1.0 | 7.7 | 6.2 |

- Density has an optimum. Beyond it the system is never healthy enough to reach the state that a bug needs.
- Only automatic triggers found Raft's `nested_install` and `unjournaled_resume` at the small size. Nothing found its six-step bug.
- The mixture is a quarter worse than B. It stays, because `overwritten_cache_slot` and Raft's `stale_transfer` are found
  soonest with few faults, and none of these bugs needs a long uptime. On the held-out system, `leaked_permit` is such a bug.
- A full-size run is limited by the number of bursts instead. On six bugs of `udp-system`, with 12 seeds each, 500 and 4,000 timed
  bursts gave 0.017 and 0.069, their automatic forms 0.042 and 0.13, and 12,000 gave 0.11. The limit stays at 4,000.
- The prototype had an exponential controller for the number of bursts, and re-enabled hot edges with backoff. A probability that is
  proportional to the unused bursts, and disabling a common edge for good, need neither a gain nor a timer. They were not compared directly.
- The small size cannot reach 15x this way. Three held-out bugs already failed about 20% of the sparse seeds, which allows at most 5x.

With the method of [that table](#the-held-out-system), `udp-system` gains 4.0x at the small size: from 0.30x (`overwritten_cache_slot`) to 89x (`stale_table_reply`).

## Cost of the guards

`-Cpasses=sancov-module` runs before link-time optimization, and so before the vectorizer. The prototype's 3% on relay-chain hid
that. Median milliseconds on six machines for a test that XORs and sums 1,200-byte buffers:

| Build | No guards | Guards | Gated calls | Optimized first | Both |
| --- | --- | --- | --- | --- | --- |
| Quick | 92 | 1,420 | 103 | | **101** |
| Release | 65 | 470 | 490 | **100** | |

Without link-time optimization a guard is a call, which cost small relay-chain runs 63%. The gate reduces that to 26% in
seeds without automatic triggers. In a release build the gate gained nothing.

The target for a release build was 5% at the full size. With both builds running at once on one core, the guards cost relay-chain
4.4% (2.1% to 6.4% in 8 pairs, 40 to 90 virtual seconds). A whole `udp-system` run with 18,683 faults and automatic triggers cost
**6.4%** (5.3% to 7.5% in 3 pairs) more than its schedule without guards, at an equal hash. That missed the target, so [guards became removable](edge-guards.md). Guards on
blocks instead of edges removed a fifth of them and 0.4% of the time, so they were not adopted. Most guards are presumably in
library code that is instantiated in the user's crate, which the pass cannot exclude from rustc's command line.

Breakpoints instead of guards would cost nothing on hot code. They were not built: at an estimated 2.5 µs per hit, they would
take several times as long as a small run.

With 18,683 faults, the generator, the injector and the summary take 2% of a full-size run, and the summary that a bundle holds
compresses to 350 KB. Any active partition used to send every arrival through the slow path; now only those of its hosts take it.

## Replay

An enabled log statement executes other edges than a disabled one, so `replay --log` would draw other faults. Ignoring the hits
inside a statement cannot fix that, because the edge that skips it is missing too. A summary therefore records that the run had
automatic triggers, and every later execution of its bundle uses the saved schedule. The two executions before a verdict both use the seed.

## No phantom failure

No seed failed in 50,000 small ones of each relay system, 52,048 of relay-chain with `all_faults`, 51,420 of tcp-relay, 9,640 of
overlap-bugs, and over 2,000 each of turn-relay, quic-relay and control-plane. Both systems passed 200 full-size seeds. (In a later repetition, one `tcp-system` seed failed. Its bundle was not
kept; [a crash in the guard](machine-dependent-values.md#signal-handlers-and-the-side-stack) is a possible cause.) The watchdog
ended the first attempt of two of those, one after 7.6 s of wall time although its timeout was 20 s. Each passed when repeated, which
decides a verdict. The watchdog took eight `SIGPROF` signals without progress for the timeout and read no clock, so a burst of
signals or a jump of the CPU accounting could end a run early. Neither was observed, so this cause is inferred. It now requires the
timeout to pass on both the thread's CPU clock and the monotonic clock, which excludes the 7.6 s case, and a test sends it a burst.

## Coverage

The guards give wrong line coverage (prototype: 16 of 62 "never run" lines were right), so `--coverage` uses
`-Cinstrument-coverage`. A bitmap of nonzero counters per seed would be smaller, but LLVM derives most regions by subtracting counters, so
it needs the sums. Workers could sum them, but a killed worker would then lose seeds, and a repeated seed would count twice. Each
verdict holds its counters instead, and the command sums them.

## The held-out system

Core-seconds per failure for the planted bugs of [`tcp-system`](../examples/relay-systems/README.md), with `burst_count(1..=4)`
and with the default profile. The profile was tuned on other systems, and frozen before this one first ran.

| Bug | 12 hosts, 65 s: `1..=4` | Default | Gain | 200 hosts, 600 s: `1..=4` | Default | Gain |
| --- | --- | --- | --- | --- | --- | --- |
| `dirty_read` | 99 | 1.6 | 60x | Over 6,100 | 23 | 260x |
| `stale_watch_revision` | 15 | 1.1 | 14x | Over 6,000 | 11 | 530x |
| `reused_request_id` | 6.0 | 0.17 | 35x | 2,000 | 5.8 | 340x |
| `volatile_deduplication` | 2.5 | 0.11 | 23x | 3,000 | 4.2 | 720x |
| `stuck_circuit_breaker` | 2.2 | 1.2 | 1.9x | 2,000 | 30 | 66x |
| `early_acknowledgement` | 0.90 | 0.061 | 15x | | | |
| `missing_keepalive` | 0.71 | 0.17 | 4.2x | | | |
| `negative_latency` | 0.16 | 0.051 | 3.2x | | | |
| `leaked_permit` | 0.14 | 0.41 | **0.34x** | | | |
| `fatal_lookup` | 0.13 | 0.086 | 1.6x | | | |
| **Geometric mean** | | | **6.5x** | | | **300x** |

Each figure is the run time of one execution per seed of a `--release` build, on cloud machines, divided by the failures, or
by 1 if there is none. The seeds start at 1,000,000: 10,000 and 4,000 at the small size, and 300 and 100 at the full size. The
full-size figures for `1..=4`, and the first small one, have at most 3 failures each, so they are uncertain by a factor of 2 or more.
Dense faults can mask a bug, which is why one seed in 16 keeps the lowest intensity.
