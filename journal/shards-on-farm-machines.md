# Shards on farm machines

## Questions

The targets of shards are stated for 8-core farm machines, but all figures came from an idle 32-core machine with another processor.

1. With 8 shards on exactly 8 cores, whose hosts have other tenants, is each program's mean under 60 s, and 4 times as fast as 7153d485 on one of those cores?
2. Do 50 full-size seeds give one hash with 1, 2, 3 and 8 shards? That takes about 20 core-hours.
3. After [the work on pauses](shard-pauses.md): do the targets hold, and does steal time explain the slow runs?

[The second measurement](#second-measurement) has the current figures, and [the list of targets](shard-targets.md) compares them with each.

## Times

**Each mean is under 60 s, and the geometric mean is 4.1x. The two relay systems miss their 3x.**

Twelve 8-core AMD EPYC machines (family 25, model 17) each ran three of 36 pairs of a program and a new seed, at full size, in the order 8 shards, 7153d485 on one
core, 8 shards. Nothing else ran on them. Both builds had `--pgo`, apart from the sharded `all_faults`, which had `--release`. The sharded builds are
those of [the shorter rounds](shard-rounds.md). All runs passed. The shares are from the second sharded run of each seed.

| Program | 7153d485 (s) | 8 shards (s) | Ratio of the means | Computing, exchanging, waiting (%) |
| --- | --- | --- | --- | --- |
| `video-fanout` | 248.9, 258.0, 262.4 | 44.9, 50.3, 53.3, 50.9, 53.2, 51.2 | 5.06x | 74, 14, 13 |
| `srtp-forwarder` | 140.9, 197.6, 146.3 | 28.2, 24.4, 32.9, 31.2, 30.9, 28.2 | 5.52x | 79, 8, 13 |
| `signalling` | 162.3, 161.5, 95.6 | 26.5, 105.8, 28.8, 27.6, 19.5, 21.1 | 3.66x | 51, 7, 42 |
| `quic-chain` | 98.0, 111.8, 118.4 | 20.4, 24.0, 23.4, 18.9, 24.4, 19.0 | 5.05x | 61, 6, 33 |
| `voice-rooms` | 56.1, 53.7, 48.5 | 12.8, 10.9, 8.9, 17.1, 10.0, 9.4 | 4.58x | 65, 13, 22 |
| `segment-cache` | 91.2, 84.5, 50.6 | 107.0, 45.6, 22.5, 21.3, 15.4, 14.4 | 2.00x | 47, 12, 41 |
| `relay-chain` | 37.9, 70.4, 44.8 | 8.7, 8.9, 10.0, 11.1, 9.7, 10.0 | 5.24x | 67, 18, 15 |
| `tcp-proxy` | 39.5, 44.1, 38.4 | 12.6, 9.5, 12.0, 11.3, 13.3, 13.5 | 3.38x | 57, 26, 17 |
| `all_faults` | 46.8, 71.4, 54.2 | 12.8, 12.7, 15.9, 18.9, 12.7, 12.3 | 4.04x | 64, 15, 21 |
| `datacenter_links` | 47.9, 85.5, 66.5 | 22.3, 22.2, 31.7, 33.3, 31.3, 31.8 | 2.32x | 34, 7, 59 |
| `udp-system` | 23.3, 28.3, 16.1 | 17.3, 19.3, 15.5, 13.6, 8.4, 8.8 | 1.63x | 31, 13, 56 |
| `tcp-system` | 15.1, 18.9, 14.4 | 7.9, 6.1, 8.5, 6.0, 6.2, 6.5 | 2.35x | 46, 20, 34 |

**One machine of the twelve made shards useless.** It had both runs above 100 s, one of them longer than the same seed on one core. Its shards waited 65 to 75% of the time, all
about equally, so no shard had more work. That fits a host that pauses single vCPUs, because every shard waits for the slowest in each round; steal time was not
recorded. Without that machine the geometric mean is 4.7x. So the mean holds the 60 s, and the p99 on shared hosts does not: 2 of the 48 runs of the eight programs exceeded it.

## Hashes

The first comparison was stopped after a few minutes. 17 full-size seeds of nine programs had equal hashes, but 36 seeds of `tcp-system` did not. A preempted poll saved the lock count of
another host's poll, which an independent test had found at the same time.

[That bug](diagnosis-and-preemption-check.md) and one in [the switch to a thread](thread-switches.md) were fixed, and the whole comparison then ran with quick builds, for about 20 core-hours. Each new seed ran with 8 shards, and its
saved schedule with 1, 2 and 3. **The status, cause, end time and hash were equal for every seed.**

| Size | Seeds | Failing | Programs |
| --- | --- | --- | --- |
| Full | 55 | 5 | The eight programs, both relay systems, `all_faults`, `datacenter_links`, planted bugs, and moq-relay with 1,000 sessions |
| Small | 2,182 | 435 | Those, the address-sensitive scenarios with hashbrown and ahash, and runs that abort, panic or read the real clock |

## Second measurement

**Each mean is under 60 s, and the geometric mean is 4.5x. `udp-system` misses its 3x, and `datacenter_links` its 2x.**

25 such machines ran 60 pairs of a program and a new seed, in the order 8 shards; 7153d485 and one shard of 03a335bc at once, on two cores; 8 shards. Both commits had `--pgo`, and the 12,000 viewers `--release`.
`all_faults` had its own training in 03a335bc, and that of `relay-chain` in 7153d485. `tcp-proxy` ran without the access history, as it has since 39152ddd. The relay systems ran with it, which cost `udp-system` 3 to 4% on one shard. The CLI was a debug build, in which the summary of a relay system costs 7153d485 about 0.3 s.
All runs passed, and the two sharded runs of each seed had one hash.

| Program | 7153d485 (s) | One shard (s) | Its speed | 8 shards (s) | Ratio of the means | With under 2% of steal time | Computing, exchanging, waiting (%) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `video-fanout` | 336.9, 282.4, 272.0 | 257.5, 213.4, 207.9 | 1.31 | 53.9, 65.5, 51.4, 47.3, 54.2, 51.6 | 5.50x | 5.5x | 71, 13, 17 |
| `srtp-forwarder` | 184.0, 243.8, 278.3 | 137.2, 188.1, 192.2 | 1.36 | 30.2, 32.1, 42.7, 71.4, 63.3, 59.2 | 4.72x | 5.8x | 63, 6, 31 |
| `signalling` | 92.8, 183.7, 129.0 | 84.0, 162.4, 121.2 | 1.10 | 14.5, 16.4, 57.7, 33.4, 23.3, 19.0 | 4.94x | 6.1x | 61, 9, 31 |
| `quic-chain` | 143.8, 180.0, 132.0 | 111.0, 145.7, 109.5 | 1.24 | 22.2, 64.1, 33.2, 34.3, 28.7, 27.4 | 4.34x | 5.6x | 51, 5, 45 |
| `voice-rooms` | 66.5, 59.0, 59.0 | 48.9, 45.7, 45.6 | 1.32 | 9.0, 13.4, 12.6, 12.0, 11.0, 18.7 | 4.81x | 5.3x | 63, 12, 25 |
| `segment-cache` | 60.0, 54.5, 48.6 | 55.5, 48.5, 46.6 | 1.08 | 15.3, 13.2, 11.9, 13.7, 12.9, 13.3 | 4.06x | 4.1x | 60, 13, 27 |
| `relay-chain` | 55.7, 62.9, 44.9 | 50.5, 55.9, 41.6 | 1.10 | 10.4, 11.7, 15.7, 16.0, 9.3, 9.2 | 4.52x | 5.0x | 59, 14, 27 |
| `tcp-proxy` | 55.1, 44.9, 36.1 | 55.2, 47.8, 35.2 | 0.98 | 10.1, 18.9, 10.6, 11.7, 13.5, 10.4 | 3.62x | 3.9x | 55, 22, 24 |
| **Geometric mean** | | | **1.18** | | **4.53x** | | |
| `all_faults` | 56.5, 58.7, 45.6 | 54.8, 54.9, 40.9 | 1.07 | 13.7, 12.7, 14.1, 11.3, 11.9, 10.1 | 4.36x | 4.4x | 59, 15, 26 |
| `datacenter_links` | 63.4, 75.1, 52.5 | 65.5, 73.8, 51.0 | 1.00 | 47.0, 26.1, 40.7, 37.9, 26.6, 25.1 | **1.88x** | 2.2x | 31, 5, 64 |
| `udp-system`, 12 seeds: mean (range) | 19.6 (12.0-33.7) | 20.9 (13.1-31.5) | 0.94 | 8.8 (4.4-32.8) | **2.23x** | 2.8x | 43, 17, 40 |
| `tcp-system`, the same | 24.7 (15.3-38.3) | 22.2 (13.7-34.4) | 1.11 | 7.4 (3.5-11.2) | 3.35x | 3.4x | 45, 22, 33 |
| 12,000 viewers with access links | | | | 11.4, 13.1, 17.8, 11.6, 10.5, 11.0 | | | 65, 16, 19 |
| 12,000 in production style | | | | 18.5, 17.2, 18.0, 17.6, 25.0, 19.7 | | | 68, 10, 21 |

**Steal time explains the slowest runs.** While the host pauses one vCPU, all eight shards stand still. The table has each sharded run's time over the mean of its program's runs with under 2%.

| Steal time, as the mean of the 8 vCPUs | Runs | Relative time: mean (range) |
| --- | --- | --- |
| Under 1% | 87 | 0.99 (0.49-1.56) |
| 1 to 3% | 14 | 1.19 (0.71-1.83) |
| 3 to 10% | 16 | 1.69 (0.96-3.15) |
| 13 to 20% | 3 | 3.54 (2.14-5.04) |

Four of the 48 runs of the eight programs took over 60 s, three of them with 3.8% or more. Steal time changes within a minute: one machine ran a seed of `udp-system` in 22.3 s with 20%, and then in 6.4 s with 0.7%.

## Open work

- A worker could read its steal time, and leave sharded seeds to other machines while that is high. The bursts may be too short for that.
- `datacenter_links` has 41% of its events in one group of hosts, so it cannot exceed 2.4x, and any steal time takes it below 2x.
