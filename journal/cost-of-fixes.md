# What the fixes after 361c2d8 cost

Full-size relay-chain with `--pgo`, seeds 8100000 to 8100015, 8 jobs on an otherwise idle 32-core AMD EPYC. The two versions ran
alternately, three times each. Every seed passed, with equal delivery counts.

| Seconds | 361c2d8 | 7714e79 | Ratio of the medians |
| --- | --- | --- | --- |
| Mean of a run | 46.1, 52.0, 45.2 | 47.1, 50.8, 51.5 | 1.10 |
| Longest run | 50.3, 61.0, 49.7 | 50.2, 53.0, 57.7 | 1.06 |
| The whole command | 129, 140, 129 | 138, 146, 150 | 1.13 |

The difference per run is within the old version's range, so these rounds neither show nor exclude it. The command took longer in each
pair, also in the one with faster runs; the cause was not investigated. Nothing was tuned. The costs of bandwidth queues and NAT
are in the entries of their bugs.
