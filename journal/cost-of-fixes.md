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

A second comparison, at b033153, used seeds 8100000 to 8100007 on the same kind of machine, with four alternating rounds. Every seed passed.

| Seconds | 361c2d8 | b033153 | Ratio of the medians |
| --- | --- | --- | --- |
| Mean of a run | 48.8, 49.2, 44.8, 44.9 | 46.7, 51.2, 47.4, 50.3 | 1.04 |
| Longest run | 51.1, 53.3, 48.0, 47.6 | 49.5, 53.3, 49.7, 53.5 | 1.04 |
| The whole command | 53.2, 55.3, 50.0, 49.7 | 51.4, 55.7, 51.9, 55.4 | 1.04 |

That is within the old version's range too. Installing the CLI, building with `--pgo` and running one seed took 335 s and 421 s, once each.

The last comparison, at bb47da77, used those seeds with three alternating rounds and an unoptimized CLI. Every seed passed.

| Seconds | 361c2d8 | bb47da77 | Ratio of the medians |
| --- | --- | --- | --- |
| Mean of a run | 46.8, 51.4, 47.9 | 54.9, 51.6, 48.2 | 1.08 |
| Longest run | 48.1, 55.9, 50.7 | 59.9, 54.9, 49.8 | 1.08 |
| The whole command | 50.3, 58.4, 53.2 | 62.5, 57.7, 52.4 | 1.09 |

The new median of a run is just above the old range. The first pair accounts for nearly all of the difference.
