# One full-size run failed without a planted bug

**Found by** the measurements in [fault-search](fault-search.md), with `tcp-system`. Its bundle was not kept, so the cause is unknown. The
[panic at event 2^20](bug-edge-guard-panic.md) and the [scan of dead memory](bug-dead-memory-scan.md) could both fail a correct run of that size.

**Check.** At b033153, with a fault profile and new seeds from 9,101,000, in the quick, `--release` and `--pgo` builds:

| Workload | Seeds per build | Result |
| --- | --- | --- |
| Full-size relay-chain, tcp-system and udp-system | 16 each | All 144 passed |
| tcp-relay with `viewer_count=200` | 100 | All 300 passed |
| Full size with `pinned_address` (quick), `negative_latency` (release) and `reused_channel` (pgo) | 14 | 34 failed, and each replayed with its hash |

The machine had a load average of 70 to 210 on 32 cores, and no run was reported as a `hang`. These runs cannot exclude a rate of one in several
hundred. There is no test, since nothing reproduces it.
