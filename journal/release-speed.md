# The speed of earlier releases, and their targets

The manual states only current figures. These tables compare a release with its predecessor or with a target, and were
its figures until then. *The first release* is eed4887. [One core](one-core-limits.md) and
[shards](shards-on-farm-machines.md) have the comparisons with 0.1.1, and [the cost of fixes](cost-of-fixes.md) compares 0.1.1 with 361c2d8.

All tables but the last describe 361c2d8.

## Targets

| Measure | Required | Measured | Met |
| --- | --- | --- | --- |
| Full-size `relay-chain` | p99 of 60 s | 1 of 30 runs took longer | **No** |
| Its time against the first release, whose mean was 38 s | At most 1x | 1.30x (1.21-1.41) | **No** |
| `nightly` against the fastest peer | 3x | 1.9x | **No** |
| `media` against the fastest peer | 3x | 2.0x | **No** |
| Simulator's memory at full size | 256 MiB | 109 MiB with the application | Yes |

Ratios are the median (range). `relay-chain` ran seeds 0 to 29 with the [profile-guided build](../docs/build.md#profile-guided-builds) that a
farm uses, on ten one-core AMD EPYC VMs (family 26) with busy neighbours. The two versions took turns of 50 ms, and the figures are
user time. The [journal](turn-speed.md#what-remains) shows what isolation, the uniform task order and edge guards cost.

## Deliveries in 60 s

The deliveries that fit 60 s on a farm machine, for 200 hosts and 5,000 sessions, derived from the mean or median times of
profile-guided builds. The slowest machines take 40% longer.

| Protocol | Program | Deliveries in 60 s |
| --- | --- | --- |
| UDP, 200-byte frames | `relay-chain` | 7.2e7 |
| TCP proxies | `tcp-proxy` | 7.0e7 |
| UDP video with caches, 1,200 bytes | `video-fanout` | 4.1e7 |
| WebSocket with JSON | `signalling` | 2.3e7 |
| SRTP with HMAC-SHA1 (derived from a build that was 1.25 times faster) | `srtp-forwarder` | 9e6 to 1.2e7 |
| QUIC with [fast cryptography](../docs/cryptography.md), handshakes included | `quic-chain` | 3.2e6 to 4.8e6 |

## Video fan-out and short links

Both sides of a row took turns on one-core farm machines of family 26. Figures are user time per delivery, as the median (range)
of the machines.

| Full-size program | Build, virtual time | Machines | Required | Measured | Met |
| --- | --- | --- | --- | --- | --- |
| [`video-fanout`](../benchmarks/programs/README.md) | `--pgo`, 200 s | 6 | 1.7x the speed of the first release | 1.37x (1.32-1.51); 1,470 ns (1,240-2,090) | **No** |
| The same, 1.34e8 deliveries | `--release`, 600 s | 4 | | 1.30x (1.28-1.38); 222 s (176-277) per run | |
| `relay-chain` with `datacenter_links` and `access_networks` | `--release`, 600 s | 6 | 1.5x its cost without them | 1.49x (1.38-1.62) | **On 3 of 6** |

The journal has [other styles of fan-out](video-speed.md#result), one of which gains nothing, and the cost of
[each parameter](fine-resolution.md#result).

## TCP programs

Two [full-size programs](../benchmarks/programs/README.md) with `--pgo`, on one-core farm machines of family 26. Each run took turns
with the same seed of the first release, in slices of 70 or 100 ms. Times are the mean (range).

| Program | Virtual time, runs | Segments | Time | Peak memory | First release | Median speedup |
| --- | --- | --- | --- | --- | --- | --- |
| `tcp-proxy`, user time | 200 s, 12 on 6 machines | 1.8e7 | 14 s (12-19) | 1,115 MiB | 25 s (20-34) | 1.74x (1.52-2.15) |
| `signalling`, CPU time | 600 s, 1 or 2 on each of 4 machines | 3.9e7 | 101 s (72-126) | 246 MiB | 104 s (75-130) | 1.03x (1.02-1.04) |

The `tcp-proxy` build [omitted std's checks](compiler-settings.md#omitting-the-checks-again) for undefined behavior, which today's has.
Both miss their targets of 2x and 1.5x. Most of `signalling` is its own JSON and WebSocket code; the
[journal](tcp-data-blocks.md#result) has the rooflines.

## Programs that were not tuning targets

User time at full size with `--pgo`, as the mean (range) of five one-core farm machines of family 26, with one seed each. Each
run took turns with the first release. The build [lacks the last optimizations](untuned-programs.md) of UDP and TCP.

| Program | Deliveries | Time | First release | Median speedup | No slower |
| --- | --- | --- | --- | --- | --- |
| `segment-cache`: HLS on hyper | 2.9e7 | 61 s (52-78) | 64 s (52-83) | 1.05x (1.00-1.06) | Yes |
| `voice-rooms`: UDP, a task per member | 3.2e7 | 63 s (50-75) | 59 s (45-74) | 0.93x (0.88-0.99) | **No** |

## Memory

Peak resident memory of the whole process in one run.

| Run | Short | Long |
| --- | --- | --- |
| Full-size `relay-chain`: 40 s; 10 min | 95 MiB | 109 MiB |
| `nightly`: 20 s; 10 min | 53 MiB | 55 MiB |
| `media`: 10 s; 2 min | 26 MiB | 26 MiB |

## The farm before ranges of seeds

These rows are from a busy machine, with the ledger that had a row per verdict or with an early version of [its successor](range-scheduler.md).

| Workload | Result |
| --- | --- |
| 1,000 idle connections, PostgreSQL 15 | 31 to 43 kB/s of WAL, and less than one write transaction per second |
| 1,000 downloads of a 19 MB build (4.8 MB compressed), started together | 1.5 s on loopback, and 12 MiB more memory |
| A trivial test that fails all 50,000 seeds | One group; 199 MiB of bundles and 36 MiB of ledger |
| On PostgreSQL: 50,000 failures with bundles of 22 KiB, 6 jobs | 266 s, and a database of 2.1 GB |
| On PostgreSQL: 1,000 downloads of a build of 6.3 MB after compression, by one client process | 7.1 s, and 45 MiB more memory |
