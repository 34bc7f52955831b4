# Shrinking a schedule

## Problem

A full-size `relay-chain` failure has 40 faults, and a late one replays in 84 s. Fifteen minutes on 8 cores are about 85
such runs. One pass of delta debugging over 31 started faults has more than 60 candidates, and a candidate that keeps
the right faults can still pass, because removing an earlier restart changes connection identifiers and timer phases.
The budget therefore has to come from shorter runs.

## The first design

- A candidate is also tried with all its faults moved earlier: the first start is divided by 32 or 4, to no less than
  5 s. Shifts are whole seconds, which keeps the phase against one-second timers.
- A trial is killed at the first hash checkpoint past its expected failure time plus 10% (at least 5 s).
- Trials are ordered so that each candidate gets an equal share of simulated time. Short ones come first and get more
  seeds. Singles and pairs of the last four faults, and suffixes, are listed besides delta debugging's complements.
- The first success *in list order* wins, not the first to finish, so the result is independent of jobs and load. The
  cost is waiting for earlier trials.
- Weakening divides the quantities in a fault's serialized form. Fault kinds added later needed no code.

## Each part alone

The 11 failures among small seeds 0..400, 8 faults each, removal only, 4 jobs, one measurement on a busy machine:

| Variant | Results with 2 / 3 / 5 faults | Runs, median | Seconds, total |
| --- | --- | --- | --- |
| As built | 10 / 1 / 0 | 86 | 16.3 |
| `--seeds-per-candidate 1` | 8 / 3 / 0 | 41 | 7.9 |
| No time shift (both divisors 1) | 8 / 2 / 1 | 39 | 15.8 |

With weakening, all 11 end at 2 faults, in 2.6 to 9.4 s. At this size the shift saves no time; it only adds variants.

Full size, seed 8, the latest of the four failures among the 56 seeds that ran (470 s, 31 faults started), 8 jobs, load average
30 to 70 on 32 cores:

| Wall time | Faults | Fails at |
| --- | --- | --- |
| 0 s | 40 | 470.1 s |
| 104 s | 4 | 138.0 s |
| 108 s | 2 | 13.7 s |
| 452 s (659 runs, 2,339 CPU seconds) | 2, weakened | 10.6 s |

Three quarters of the time came after two faults were reached, mostly in candidates that fail with no seed. The variant
without the shift was not run at full size.

## A wrong guess

The first small result was "restart for 1 ms, 50% loss for 3 ms", and the guess was that weakening always overfits the
seed and ruins the regression test. Failures among 100 seeds with the shrunk schedule:

| Original seed | Removal only | Weakened |
| --- | --- | --- |
| 11 | 29 | 1 |
| 16 | 15 | 44 |
| 35 | 21 | 44 |
| 76 | 19 | 27 |

It overfits sometimes, and more often it helps (the unshrunk rate is 11 of 400). Weakening stays the default, and
`--no-weaken` exists for the other case.

## Thousands of faults

A dense profile gives a full-size run up to 20,000 faults. The list of all chunk removals has three schedules per fault, so it no
longer fitted in memory, and each success started it again. Above 8 faults the second design had two cheaper steps, with the failure's own seed:

1. Suffixes of the faults on the failing host, of those on its path, and of all, each at four early positions and at its own.
2. Passes of delta debugging that continue after a success. Faults are ordered by relevance and then by host.

| Failure | Faults | Result |
| --- | --- | --- |
| A test with 3,000 faults on an unrelated host | 3,014 | 2 |
| Full-size `udp-system`, `stale_drain`, seed 0; a replay takes 6 s | 9,993 | 2,048 after 64 s, 256 after 264 s, 8 after 448 s, 2 after 468 s |

The second had 4 jobs on a machine at three times its capacity. The guess was that the suffixes of the failing host would
succeed at once. None did. The probable cause is that this bug needs a delayed packet to meet a restart, and that faults on
other hosts shift the timing. Only one full-size failure was measured. The whole command took 1,545 CPU seconds, or 250
replays, so the goal of 8 faults within 60 replays is missed by a factor of about 3. Its result failed 28 of 28 new seeds.

Trying small suffixes before large ones of equal length (c5977b3) lost: it found nothing in 239 CPU seconds.

Weakening sometimes fits a schedule to its seed, as above. `shrink` now measures the result with new seeds, and goes back to
an earlier schedule with at most twice the faults if that fails twice as often.

## Prefixes and a planner

This design replaced the suffixes and the passes of delta debugging. The [wide search](wide-search.md) has since replaced its planner.

- **A prefix of the schedule repeats the run** up to the first omitted fault, so a ternary search over prefixes finds the last
  necessary fault with little noise. The other faults are then ranked by host, path, kind and time relative to that one.
- **A planner chooses the other trials.** It draws 1,024 hypotheses of which faults are necessary and how often they reproduce at
  other times, and takes the subset and start time with the most expected gain per simulated second. A passing trial reweights them.
- A batch ends at a failure probability of 40%. That limits wasted concurrent runs, but leaves cores idle.

The figures are the wall time of one job in replays of the original, from one measurement each and without snapshots. They end when the
fault count is reached: weakening and the failure rates follow. Full-size failures with 2,222 to 11,551 faults, reduced to 8:

| Design | `udp-system` (tuning), within 60 replays | `tcp-system` (held out) |
| --- | --- | --- |
| Suffixes and delta debugging | 3 of 10 | 6 of 12 |
| Prefixes and planner | 8 of 10 | |
| Also ranking by tier size and process exits, flatter weights for prefixes, and an updated cutoff | 9 of 10, median 12 | 11 of 12, median 19 |

The parts of a row were not measured alone. The misses ended at 64 faults (`uncancelled_migration`) and 256 (`stuck_circuit_breaker`).
One `dirty_read` got worse, from 15 replays to 59.

| Full-size failures, reduced to 4 | Faults | Replays before | Now | New seeds that the result fails |
| --- | --- | --- | --- | --- |
| relay-chain, `bug=true` | 65; 40 | 2.4; not run | 2.1; 1.7 | 14 of 33; 29 of 29 |
| relay-chain, a panic 120 s after its cause | 40 | Over 25 | 8.5 (3.7 with the second row) | 1 of 3 |
| quic-chain, a panic at its cause | 144 | 3.0; not run | 1.7; 5.1 | 18 of 18; 0 of 2 |
| quic-chain, the final check (four failures, second row) | 144 | Not run | 14 to 16 | 4 of 4 in the three that finished |

A result can depend on its seed: of six `tcp-system` results whose original was measured too, three failed less than half as often.
Such a schedule is no longer recommended. Where a result of the last table fell below a half, the timeout passed before the original was measured.

## A larger regression schedule

The original's rate was measured only up to twice the failure's time, although a later fault can fail another seed. It now covers all
faults, and both rates have a margin. Repeating the necessary faults was not built, because it could exceed what a test tolerates.

For one small failure of each of 11 bugs in relay-systems, 200 further seeds checked the recommendation. Before, 7 were at least half
as reliable as the original, 1 was not, and 3 were missing. Now all 11 are: 8 smallest schedules, 2 subsets and 1 original.

At full size, with 4 jobs on an overloaded machine, the timeout came first. relay-chain had 2 of 40 faults after 74 s, but the
weakened result failed 0 of 14 seeds and got no recommendation. A planted bug of quic-chain kept 8 of 144 faults, and failed 4 of 4.
