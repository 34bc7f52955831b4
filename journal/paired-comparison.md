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

The bucket values of a report's percentiles are up to 6.25% apart, which is too coarse for such a rise. A comparison interpolates within each seed's own buckets.

## Open work

- An interval omits the interpolation's error: an exact rise of 10% read as 9.4% to 11.9%. By calculation, nearly equal values that cross
  a bucket's edge read as +5%, which can give a wrong exit code for a smaller limit. Adding its worst case would hide that rise behind a limit of 5%.
  Finer buckets in `Distribution` would fix both.
- Runs have one shard and, on one machine, no `--run-timeout`. Only failures run twice. An interrupted comparison starts again.
- Each batch waits four times for its slowest run, and a farm's client downloads the schedules in sequence. No large comparison on a farm has been timed.
