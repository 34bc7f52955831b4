# Drawing faults that overlap

## Problem

The worst bugs need two or three faults on one path within a few round trips. The target was to find such bugs ten
times sooner, at the median, than the same number of independent, uniformly timed faults, and each within a core-hour.

**The measured median gain is 3.5x, so the first target is missed.** The slowest bug takes 87 core-seconds.

## Method

`examples/overlap-bugs` has 12 hosts, lossless links and a fault window of 29 s. A seed costs about 6.5 ms of CPU,
including its process and verdict, and has 13.6 faults on average. The scenario and five bugs were written before the
first measurement and never changed. Tuning used seeds 0..2000. Two more bugs were written after the profile was frozen.
The profile, the bugs and the markers have one author, and the markers name the states that the first five bugs
depend on, which favours triggers.

The control is `FaultProfile::independent()`. It is a strong one: it has the same distribution of durations, and its
partitions also cut a path that carries traffic.

## Tuning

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

The final profile is C with 1 to 4 bursts of 1 to 10 faults.

## Result

Failures per seeds, from seed 100,000, and core-seconds per failure.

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

No failing seed had fewer than two fired faults.

- The gain is 12x to 19x where the second fault must *start* in a short window. It is about 2x where the second fault
  only has to be *active*: 13 faults of up to 7 s in 29 s often overlap by chance. `fatal_lookup` fails 5% of the
  control's seeds, so no generator can gain more than 19x on it.
- The two later bugs do not confirm a general gain. `stale_epoch` gains nothing, and the cause was not investigated.
  `orphan_confirmation` needs three faults, and only triggers found it, but 6 against 0 gives no usable ratio.
- The gain should grow with the number of hosts and the length of the window, which dilute only the control. That was
  not measured.

## No phantom failure in relay-chain

```sh
cargo relaysim run --seeds 0..55000 --parameter all_faults=true --parameter session_count=32 --parameter high_rate_session_count=1
```

This uses all 17 fault types on all 20 hosts. It has 32 sessions instead of 100, which costs 0.05 instead of 0.14
core-seconds per seed.

| Seeds | Log triggers | Failures | Faults fired |
| --- | --- | --- | --- |
| 0..50000 | Not yet connected to `tracing`, so no triggered burst fired | 0 | 482,365 of 688,882 |
| 50000..55000 | Working; 4,022 seeds reached "reconnect started" | 0 | 58,780 of 68,915 |
