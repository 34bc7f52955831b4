# When a report states the change of a value

## Problem

The report printed the change of every statistic against any earlier campaign. It showed +2700% for an unchanged latency, because two builds
drew 94,379 and 141,972 faults; +4005% against a campaign without faults; and 27% between two ranges of one build.

## Options

The values of one seed share its faults, so only seeds are independent. The totals must be mergeable and of bounded size.

| Option | Why not |
| --- | --- |
| A test on the pooled values | Treats 5,000 sessions of one seed as 5,000 samples |
| A bootstrap over seeds | Needs a histogram per seed |
| A jackknife over 20 groups of seeds | 20 histograms per value, and its variance is 0 while a percentile stays in one bucket |
| **Moments of each seed's sum, and of its count up to each bucket** | Chosen: three numbers per bucket |

Only the last was built. A mean is a ratio of sums over seeds, and so is the fraction of values below a threshold, which stands for a
percentile. Both use one z-test, with the larger of Welch's and the pooled variance, and a Bonferroni correction to 1% per campaign.
The first threshold was the pooled percentile, which missed a doubled p99 of 100 seeds. It is now the middle of the two.

Each seed records 1 to 10 values within 10% of its level. The table has the share of comparisons that state any change: 2,000 without one, and 200 per factor.
Before, it was 100% everywhere.

| Levels | Seeds | Unchanged | 1.1 times | 2 times |
| --- | --- | --- | --- | --- |
| Uniform, 80 to 120 | 10, 10 | 0.3% | 4% | 100% |
| | 100, 100 | 0.55% | 100% | 100% |
| | 10, 1,000 | 0.5% | 22% | 100% |
| | 1,000, 1,000 | 0.55% | 100% | 100% |
| Pareto, shape 1.25 | 10, 10 | 0.1% | 0% | 17% |
| | 100, 100 | 0.85% | 3% | 100% |
| | 10, 1,000 | 0.35% | 1% | 51% |
| | 1,000, 1,000 | 0.8% | 29% | 100% |
| 100, or 3,000 in a tenth of the seeds | 10, 10 | 0.1% | 44% | 92% |
| | 100, 100 | 0.25% | 100% | 100% |
| | 10, 1,000 | 0.1% | 76% | 99% |
| | 1,000, 1,000 | 0.3% | 100% | 100% |

## Comparable faults

Equal schedules would be too strict: each night has other seeds, and a profile follows the traffic. The same test compares the number of faults, that of each kind,
and the time with a fault, at 5% in all. A measure must differ both per seed and per virtual second, because a regression that lengthens
the runs changes one of the two.

## Open work

- The test ignores that equal seeds are correlated. Only [`compare`](paired-comparison.md) tests the differences of pairs.
- A very large campaign detects a harmless difference in its faults, and is then not compared. The strength of faults, such as a loss rate, is not measured.
