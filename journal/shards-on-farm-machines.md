# Shards on farm machines

## Questions

The targets of shards are stated for 8-core farm machines, but all figures came from an idle 32-core machine with another processor.

1. With 8 shards on exactly 8 cores, whose hosts have other tenants, is each program's mean under 60 s, and 4 times as fast as 7153d485 on one of those cores?
2. Do 50 full-size seeds give one hash with 1, 2, 3 and 8 shards? That takes about 20 core-hours.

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

## Open work

- Record steal time per vCPU beside a slow sharded run. If paused vCPUs are the cause, a worker could measure its round trip between cores, and leave sharded seeds to other machines.
