# Comparing two builds in pairs

## Problem

A [baseline](value-comparison.md) compares campaigns as independent samples, and refuses if their faults differ. With heavy tails it found a rise of 10% in
3% of the comparisons of 100 seeds. A CI job needs equal faults, intervals, at most 1% of false alarms, and that rise found.

## Runs

Both builds run as [trials](trials.md), so one loop serves a machine and a farm. One build draws a seed's faults and saves its bundle, and the other gets that schedule.

**The first version always let the old build draw, and that was biased.** Automatic triggers and traffic aim faults at the run that draws them. In a build
with other timing, the same faults land slightly beside their targets. The test program is the small `udp-system`, which recorded the gaps in each session's progress and
those above 1.5 s. Its "rebuild" delays each process's start by another draw from the same distribution.

| Mean gap, rebuild against original | Change |
| --- | --- |
| The old build draws; 8,000 seeds | -0.20% |
| The same with the builds swapped; 3,000 seeds | -0.16% (-0.30% to -0.01%), and p50 and p90 were marked too |
| The builds draw in turn; the same 3,000 seeds | +0.05% (-0.10% to +0.20%), and nothing was marked |

With 40 seeds the bias was invisible: 1 alarm in 200 comparisons. It only showed in their average. Drawing in turn costs no further run. A third run per seed,
with one seed's faults applied to another in both builds, would cost 50% more and lose the aim, and was not built. If the old build rejects the new one's
faults, it draws all of them, and the report says so.

The first rebuild only added an idle task. Its hashes differed, but every value was equal, so it tested nothing.

## Intervals

The statistics are the baseline's ratios of sums over seeds, with the variance of each seed's difference, Student's quantile and Bonferroni's correction.
An interval is the set of changes that this test does not reject. A percentile is tested by the rank of a threshold.

The models are those of the baseline's entry, with 10, 30 and 100 seeds, and with both runs of a seed at the same level or at independent ones.

| Version | Unchanged comparisons that marked a change | The worst of 18 models |
| --- | --- | --- |
| The standard error of the logarithm of the means' ratio; ranks with their sample variance | 3.8% of 5,400 | 17% |
| Fieller's interval for that ratio; a rank is uncertain by at least one value | 0.3% of 7,200 | 0.75% |

The two changes concern different statistics. A seed that dominates both means has a residual near 0 in the logarithm, so its noise counted as a certain change:
up to 35 alarms of the mean in 300. And the largest value has the rank 1 in every seed, so a p99 seemed exact: up to 15 in 300.

| Rise of 10% found, paired levels, 100 seeds | Mean | p90 | The baseline, in any statistic |
| --- | --- | --- | --- |
| Uniform | 100% | 100% | 100% |
| Pareto, shape 1.25 | 74% (100% with the logarithm) | 0% | 3% |
| 100, or 3,000 in a tenth of the seeds | 94% | 61% | 100% |

A Pareto p90 moves by one seed's rank, so it needs far more seeds. With the real program, 0 of 100 comparisons of a build with itself (10 seeds) and
0 of 200 with the rebuild (40 seeds) marked a change. All 10 comparisons of 100 seeds found a rise of 10% in both means and medians, and in the p90 of the gaps.
Five found it in the p90 of the long gaps.

## Buckets

A campaign's buckets are up to 6.25% wide. The first version interpolated within each seed's buckets and left that error out of the interval. An exact rise of 10%
read as 9.4% to 11.9%, which seemed tolerable. But timers give nearly equal values, and a limit of 5% then got wrong answers in both directions.

| p90, limit of 5% | Interpolation alone | With the buckets' worst case | That, with buckets of 0.4% |
| --- | --- | --- | --- |
| 2,110 to 2,114 (+0.19%) | **Exceeded** | 0% to +11.1%: undecided | -0.38% to +0.38%: met |
| 2,114 to 2,238 (+5.87%) | **Met** | -5.7% to +6.1%: undecided | +5.7% to +6.5%: exceeded |
| +10% of 1,000 evenly spread values in each of 30 seeds | Not measured | +1.9% to +12.1%: undecided | +9.8% to +10.6%: exceeded |

The lower bound takes the old values at the ends of their buckets and the new ones at the starts, and the upper bound the reverse. That alone is right, but
an undecided limit exits with 0, so it would hide a rise of 10%. Both changes were needed. With both, 3 of 600 unchanged comparisons of the models marked a change.
The p90's rise was found in 100, 0 and 59 of 100 comparisons of the three models above.

Only a comparison's trials request the fine buckets, in a second map of `Distribution`. Replacing the buckets of every run was rejected for its size, and because stored totals and their rank
moments are indexed by the coarse ones. A campaign's pass has the same JSON as before, and an archived build ignores the request.

| Values of one name, log-uniform over a factor of 100 | JSON bytes in a campaign | In a comparison |
| --- | --- | --- |
| 1 | 103 | 130 |
| 43 | 474 | 918 |
| 1,000 | 1,038 | 10,989 |
| 100,000 | 1,254 | 19,898 |

## Open work

- The comparisons of `udp-system` were not repeated with the fine buckets.
- The client keeps 24 bytes per bucket of each run. By calculation, 100,000 seeds with 1,700 fine buckets each need 8 GB per name.
- Equal histograms, extremes and sums in every seed count as no change. Values that move within their buckets and keep each sum go unnoticed.
- Runs have one shard and, on one machine, no `--run-timeout`. Only failures run twice. An interrupted comparison starts again.
- Each batch waits four times for its slowest run, and a farm's client downloads the schedules in sequence. No large comparison on a farm has been timed.
