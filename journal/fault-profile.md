# Drawing faults that overlap

## Problem

The worst bugs need two or three faults on one path within a few round trips. The target was to find five such bugs ten
times sooner, at the median, than the same number of independent, uniformly timed faults, and each within a core-hour.

**The median gain is 10.7x in core-seconds (95% interval 9.6 to 11.8). The same generator measured 9.9x (9.0 to 10.9) on
the earlier executor. Both intervals contain 10, so the gain is at the target, and not shown to exceed it.** It is 20x in
seeds. Two held-out bugs gain 2.6x and 169x. The slowest of nine bugs takes 5.0 core-seconds.

## Method

`examples/overlap-bugs` has 12 hosts, lossless links and a fault window of 29 s. A passing seed costs 5 to 9 ms of CPU,
depending on the load, and has 13.7 faults on average. The scenario and five bugs were written before the first
measurement and never changed. The profile, the bugs and the markers come from one source, and the markers name the
states that the first five bugs depend on, which favours triggers.

The control is `FaultProfile::independent()`, the same for both generators. It is a strong one: its partitions also cut
a path that carries traffic, and 13 faults of up to 7 s in 29 s often overlap by chance.

## First generator: a whole burst is drawn at its start

Failures in 2,000 seeds. The first design had 1 to 8 bursts of 1 to 5 faults. Each later row has one change.

| Design | `in_place_recovery` | `fatal_lookup` | `missing_timeout` | `single_challenge` | `wall_clock_recovery` |
| --- | --- | --- | --- | --- | --- |
| Independent | 8 | 97 | 44 | 13 | 0 |
| A: first design | 105 | 177 | 77 | 18 | 9 |
| A, uniform offsets within 7 s | 9 | 200 | 61 | 17 | 3 |
| A, a random peer instead of the latest | 60 | 126 | 30 | 16 | 8 |
| A, every type in every seed | 63 | 237 | 72 | 21 | 10 |
| A, three bursts merged into one | 144 | 245 | 96 | 26 | 12 |
| B: A with triggers, armed at a uniform time | 108 | 153 | 182 | 21 | 9 |
| C: B, armed at the start of another burst | 126 | 182 | 219 | 26 | 10 |
| C, every type in every seed | 115 | 201 | 223 | 40 | 8 |

- Log-uniform offsets from an earlier start or end are most of the gain for a bug with a window of 100 ms.
- The latest peer gains 1.1x to 2.6x, even with only 12 hosts.
- A subset of types per seed was expected to help throughout. It helps the bug that needs one type twice, and is
  neutral or worse for the others. It stays, because only it produces runs in which a masking type is absent.
- Larger bursts gain 1.2x to 1.4x on every bug: the number of pairs is quadratic in the size.
- In B, 36% of the faults never fired: these markers follow faults, and were often armed after the last one. C has 23%.

The result was C with 1 to 4 bursts of 1 to 10 faults. Failures per seeds, from seed 100,000, and core-seconds per failure:

| Bug | Independent | Bursts | Bursts and triggers |
| --- | --- | --- | --- |
| None | 0 / 8,000 | 0 / 8,000 | 0 / 8,000 |
| `in_place_recovery` | 22 / 8,000: 2.03 | 420 / 8,000: 0.13 | 476 / 8,000: 0.11 |
| `fatal_lookup` | 428 / 8,000: 0.13 | 910 / 8,000: 0.07 | 796 / 8,000: 0.07 |
| `missing_timeout` | 159 / 8,000: 0.35 | 384 / 8,000: 0.14 | 573 / 8,000: 0.10 |
| `single_challenge` | 45 / 8,000: 1.27 | 99 / 8,000: 0.49 | 90 / 8,000: 0.61 |
| `wall_clock_recovery` | 18 / 40,000: 13.4 | 42 / 8,000: 1.22 | 46 / 8,000: 1.10 |
| `stale_epoch` (after tuning) | 9 / 8,000: 5.6 | 8 / 8,000: 5.5 | 5 / 8,000: 10.3 |
| `orphan_confirmation` (after tuning) | 0 / 80,000 in 487 s | 0 / 8,000 in 40 s | 6 / 80,000: 87 |

The median gain was 3.5x, and the two later bugs confirmed nothing.

## Second generator: each fault is drawn when it starts

The first generator spent most faults where they could have no effect: on triggers that never fired, on hosts that were
down, and inside an outage instead of in the recovery after it. All seven bugs were tuning data for the second.

Failures in seeds 0..3000. A count of n has a standard deviation of about √n, so the last two columns are mostly noise.
Design D has all of these:

- Two thirds of the faults are timed from the end of the burst's outages.
- Half of the offsets count packets on the path instead of time.
- A trigger takes 1 or 2 faults from the longest pending burst when its event occurs, and is rearmed by each timed fault.
  Half of its delays are zero. Triggers take at most two thirds of the faults.
- A type's weight does not depend on how many ends of the path it applies to. An unobservable fault has weight 1/8.
- A long burst starts earlier, and an outage leaves half of the remaining window to its successors.

| Design | `in_place` | `fatal_lookup` | `missing_timeout` | `single_challenge` | `wall_clock` | `stale_epoch` | `orphan` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Independent | 10 | 161 | 47 | 16 | 2 | 4 | 0 |
| **D** | 734 | 564 | 794 | 75 | 31 | 3 | 2 |
| D, every type in every seed | 755 | 672 | 904 | 63 | 37 | 2 | 1 |
| D, subsets of at most 8 types | 728 | 396 | 598 | 52 | 23 | 4 | 0 |
| D, weight per type and end | 403 | 525 | 628 | 78 | 31 | 4 | 0 |
| D, unobservable faults at full weight | 597 | 423 | 692 | 69 | 29 | 5 | 1 |
| D, 1 fault per trigger | 765 | 544 | 908 | 79 | 36 | 5 | 2 |
| D, 1 to 4 faults per trigger | 643 | 557 | 662 | 56 | 20 | 11 | 2 |
| D, triggers rearmed once per burst | 730 | 511 | 940 | 79 | 36 | 5 | 2 |
| D, each trigger fires once per run | 664 | 474 | 942 | 92 | 32 | 9 | 1 |
| D, triggers take at most 40% | 634 | 517 | 654 | 59 | 27 | 5 | 2 |
| D, triggers take from the next burst | 744 | 546 | 870 | 74 | 37 | 3 | 4 |
| D, trigger delay always log-uniform | 622 | 531 | 613 | 56 | 25 | 9 | 0 |
| D, trigger delay always zero | 878 | 577 | 893 | 83 | 41 | 3 | 1 |
| D, no time reserved for successors | 726 | 552 | 775 | 70 | 35 | 2 | 1 |
| D, no burst kept for late events | 718 | 563 | 771 | 84 | 31 | 3 | 2 |
| D without triggers | 384 | 371 | 555 | 57 | 27 | 12 | 0 |
| D without triggers, no packet offsets | 655 | 413 | 342 | 43 | 45 | 6 | 1 |
| D without triggers, timed only from starts | 167 | 485 | 430 | 61 | 12 | 7 | 1 |
| **E**: D, 1 fault per trigger, rearmed once per burst | 709 | 474 | 994 | 84 | 30 | 8 | 4 |
| E + p: a third of the faults move the burst to a new path | 693 | 452 | 966 | 96 | 32 | 7 | 1 |
| E + c: equal weight per class (crash, freeze, drop) | 296 | 526 | 605 | 141 | 26 | 5 | 1 |
| E + u: uniform durations, except for outages | 736 | 695 | 1075 | 87 | 41 | 6 | 2 |
| E + o: a burst prefers to start with an outage | 758 | 468 | 1053 | 94 | 45 | 9 | 4 |
| E + r: a third of the weight for later crashes | 268 | 479 | 751 | 162 | 37 | 4 | 1 |
| E + p, c, u, o and s: subsets in half of the seeds | 283 | 722 | 728 | 223 | 53 | 5 | 2 |
| E + p (half), o, r, s | 346 | 454 | 871 | 163 | 48 | 2 | 4 |
| F + p, where **F** is E + u, s, and triggers take from the next burst | 727 | 683 | 1085 | 109 | 58 | 15 | 2 |
| F + p, r | 299 | 700 | 850 | 176 | 57 | 9 | 1 |
| F + p without triggers | 306 | 605 | 447 | 62 | 27 | 10 | 0 |
| F + p without triggers, at most 8 packets | 303 | 629 | 528 | 63 | 28 | 8 | 0 |
| F + p, r without triggers | 129 | 590 | 341 | 82 | 23 | 10 | 1 |
| F + p, o | 789 | 626 | 1121 | 136 | 60 | 14 | 4 |
| **F + o** | 816 | 695 | 1152 | 97 | 64 | 14 | 5 |
| F + o without triggers | 446 | 608 | 682 | 75 | 37 | 11 | 1 |
| F + o without triggers, no time reserved for successors | 425 | 514 | 549 | 48 | 28 | 5 | 1 |

In 12,000 seeds, the last two bugs failed 20 and 7 times with D, 35 and 3 without triggers, 17 and 2 with small subsets,
and 14 and 5 with every type.

- More faults per trigger were expected to help, and hurt. The likely cause is masking: a second crash erases the state
  that the first fault corrupted. For the same reason c and r double `single_challenge`, but they cost 2.5x elsewhere.
- Packet offsets gain 1.6x where the window is a round trip, and lose 1.7x where it is a local timer. Both kinds stay.
- Subsets of types never won beyond noise. They stay in half of the seeds, because only they give runs without a masking type.
- p gains up to 1.4x on one bug, but no other. It was rejected because it makes four faults on one path rare.

The frozen generator (4d8a15e) is F + o. Three choices cost a little here, for bugs that this example lacks: a
quarter of the triggered bursts have 2 or 3 faults, half of the trigger delays are not zero, and a quarter of the seeds
keep one burst until the end of the window, for an event that no fault precedes.

## First measurement

`unsynced_rewrite` and `nested_migration` were written after the freeze, committed before their first run (4ade52a),
and measured once. They add no marker, but the existing "address changed" marks the window of `nested_migration`.

Failures per seeds, from seed 100,000, and core-seconds per failure, in four alternating rounds on a loaded machine.
A full disk ended a first attempt within the first round of `in_place_recovery`.

| Bug | Independent | Bursts | Bursts and triggers | Gain with triggers in each round |
| --- | --- | --- | --- | --- |
| None | 0 / 10,000 | 0 / 10,000 | 0 / 10,000 | |
| `in_place_recovery` | 92 / 40,000: 2.27 | 1,380 / 10,000: 0.048 | 2,541 / 10,000: 0.030 | 69, 77, 94, 78 |
| `fatal_lookup` | 548 / 10,000: 0.140 | 2,075 / 10,000: 0.044 | 2,474 / 10,000: 0.037 | 3.3, 4.1, 3.8, 4.1 |
| `missing_timeout` | 403 / 20,000: 0.397 | 2,249 / 10,000: 0.053 | 3,879 / 10,000: 0.040 | 9.9, 12.5, 7.4, 11.0 |
| `single_challenge` | 185 / 40,000: 1.90 | 196 / 10,000: 0.474 | 315 / 10,000: 0.285 | 6.4, 8.1, 6.3, 6.1 |
| `wall_clock_recovery` | 18 / 40,000: 18.5 | 104 / 10,000: 0.812 | 186 / 10,000: 0.456 | 44, 56, 33, 38 |
| `stale_epoch` | 42 / 40,000: 6.48 | 52 / 10,000: 1.36 | 44 / 10,000: 1.61 | 4.4, 3.4, 4.6, 3.9 |
| `orphan_confirmation` | 0 / 40,000 in 283 s | 3 / 10,000: 24 | 11 / 10,000: 6.5 | |
| `unsynced_rewrite` (held out) | 618 / 40,000: 0.522 | 764 / 10,000: 0.115 | 425 / 10,000: 0.192 | 2.9, 2.9, 3.2, 2.1 |
| `nested_migration` (held out) | 7 / 40,000: 37.9 | 117 / 10,000: 0.586 | 326 / 10,000: 0.228 | 276, 279, 156, 99 |

The median gain was 9.9x (9.0 to 10.9), and 19x in seeds. The held-out bugs gained 2.7x and 167x.
No failing seed had fewer than two fired faults, and without a bug every fault fired.

- `missing_timeout` sets the median. It fails 39% of the seeds, 19 times the control's rate. The second run and the
  bundle of a failure cost about 20 ms with either generator, which is now half of its time to the first failure.
- The gain is small for bugs that the control finds within a second, and largest for those with the narrowest windows.
  `stale_epoch` is the exception: it needs a delay that spans a restart, which nothing in the generator favours.
- Triggers cost 1.7x on `unsynced_rewrite`, whose state has no marker.
- The gain should grow with the number of hosts and the length of the window, which dilute only the control. That was
  not measured.

## Second measurement

After the rewrite of the executor and [the work on failures](failure-cost.md), the measurement was repeated once, at
e50dae6. The generator, the control, the bugs, the first seed and the seed counts were unchanged. Each round took the next
quarter of the seeds, with 12 jobs, at a load average of 16 to 62. Each of the 120 commands includes a fixed cost, which
was 1.3 core-seconds for a command with one seed.

| Bug | Independent | Bursts | Bursts and triggers | Gain with triggers in each round |
| --- | --- | --- | --- | --- |
| None | 0 / 10,000 | 0 / 10,000 | 0 / 10,000 | |
| `in_place_recovery` | 92 / 40,000: 2.93 | 1,382 / 10,000: 0.066 | 2,550 / 10,000: 0.040 | 58, 79, 122, 58 |
| `fatal_lookup` | 545 / 10,000: 0.143 | 2,074 / 10,000: 0.049 | 2,461 / 10,000: 0.044 | 3.2, 3.5, 3.6, 2.8 |
| `missing_timeout` | 391 / 20,000: 0.383 | 2,212 / 10,000: 0.047 | 3,870 / 10,000: 0.036 | 11.5, 12.9, 10.0, 8.9 |
| `single_challenge` | 176 / 40,000: 1.62 | 208 / 10,000: 0.364 | 315 / 10,000: 0.255 | 6.6, 6.0, 5.3, 7.9 |
| `wall_clock_recovery` | 18 / 40,000: 15.2 | 105 / 10,000: 0.644 | 190 / 10,000: 0.360 | 48, 60, 30, 40 |
| `stale_epoch` | 42 / 40,000: 5.83 | 51 / 10,000: 1.29 | 41 / 10,000: 1.59 | 3.4, 2.3, 5.0, 4.6 |
| `orphan_confirmation` | 0 / 40,000 in 252 s | 3 / 10,000: 23 | 14 / 10,000: 5.0 | |
| `unsynced_rewrite` (held out) | 613 / 40,000: 0.443 | 774 / 10,000: 0.105 | 436 / 10,000: 0.173 | 3.5, 2.5, 2.3, 2.2 |
| `nested_migration` (held out) | 7 / 40,000: 38.2 | 111 / 10,000: 0.626 | 327 / 10,000: 0.227 | 251, 309, 159, 101 |

The median, again `missing_timeout`, rose from 9.9x to 10.7x. None of the difference comes from the generator:

| Source | Share of the 0.8 | Evidence |
| --- | --- | --- |
| Sampling: a seed has another task order, and the control failed 391 seeds instead of 403 | 0.3 | The gain in seeds rose from 19.3x to 19.8x |
| Cheaper failures | 0.3 | Adding the removed 1.0 to 1.25 ms to each failure of both sides gives 10.4x |
| The executor's cost and the machine's load | 0.2 | The remainder |

The whole difference is smaller than the interval, and much smaller than the spread between rounds.

## Third measurement

After the scheduler began to group tasks, the same measurement at 2d4c0b1, at a load average of 5 to 28, gave a median of
**9.0x** (rounds: 8.2, 10.5, 8.9, 8.5), which is below the target of 10x. docs/faults.md has the table. No failure count moved by more than
4: `missing_timeout` failed 391, 2,209 and 3,872 seeds, so its gain in seeds is still 19.8x. Its failures cost 42 instead of 36 ms each.
Whether the code or the machine caused that was not measured.

## No phantom failure

```sh
cargo relaysim run --seeds 0..50000 --parameter all_faults=true --parameter session_count=32 --parameter high_rate_session_count=1
```

In relay-chain, this uses every fault type on all 20 hosts. It has 32 sessions instead of 100, which costs 0.05 instead
of 0.14 core-seconds per seed. tcp-relay needs no parameters.

| Example | Generator | Seeds | Failures | Faults that never fired |
| --- | --- | --- | --- | --- |
| relay-chain | First | 5,000 with working log triggers | 0 | 15% |
| relay-chain | Second | 50,000, of which 47,519 reached "reconnect started" | 0 | 0 |
| tcp-relay | Second | 50,000 | 0 | 0 |
| relay-chain | Second, at e50dae6 | 50,000, of which 47,518 reached "reconnect started" | 0 | 0 |
| tcp-relay | Second, at e50dae6 | 50,000 | 0 | 0 |

The saved schedules of 150 failures of overlap-bugs, with 1,127 triggered faults, and of 85 failures of tcp-relay with
its planted bug all gave the hash of the original run.
