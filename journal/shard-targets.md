# The targets of shards, and their evidence

Speeds are against 7153d485 on one core.

## Speed

| Target | Required | Measured | Where |
| --- | --- | --- | --- |
| The eight programs | Each mean under 60 s; 4x | 12 to 54 s; 4.5x. 4 of 48 runs took over 60 s | [Farm machines](shards-on-farm-machines.md#second-measurement). [A campaign](sharded-night.md) has more seeds of two, with an earlier build |
| `all_faults`; `tcp-system` | 3x | 4.4x; 3.4x | The same |
| `udp-system` | 3x | **2.2x: missed.** 2.8x without steal time | The same, and [why](shard-pauses.md#what-stands-in-the-way) |
| `datacenter_links` | 2x | **1.9x: missed.** 2.2x without steal time, and 2.3x in the first measurement | The same |
| 12,000 viewers | Under 60 s | 13 s and 19 s | The same |
| moq-relay on 32 cores | 6x | 14.3 s. That is 18x against [an earlier run](where-the-time-goes.md#eight-shards-assigned-by-load) of 264 s on such a machine | [The longer probe](shard-pauses.md#a-longer-probe) |
| `quic-chain` with 8 shards on one core | At most 1.6 times one shard | 158.5, 163.1 and 162.3 s against 112.6, 119.1 and 113.2 s: 1.41, 1.37 and 1.43, with equal hashes | 03a335bc with `--pgo`, six vCPUs of a busy machine (model 17) at once |
| One shard | No slower | 1.18x for the eight. **`tcp-proxy` has 0.98, and `udp-system` 0.94,** whose checks have become monitors | Farm machines |
| The cost of shards for one shard | Recorded | 3% for [the order per host](per-host-order.md#cost-by-itself), none measurable for [the hash chains](hash-chains.md#cost-on-one-shard), and up to 1.5% more instructions for [the network](network-host-independence.md#cost) | |
| One run on several machines | An estimate | At most 3x from four machines | [On paper](where-the-time-goes.md#one-run-on-several-machines) |

## Correctness

| Target | Evidence |
| --- | --- |
| One hash for 1, 2, 3 and 8 shards | [55 full-size and 2,182 small seeds](shards-on-farm-machines.md#hashes). [348 more](shard-pauses.md#results) after the last change of the synchronization. `cargo xtask test-ecosystem` has a short form |
| Addresses replay on any cores, under load, with pauses, logs and QEMU | [76 seeds of 38 scenarios](shard-pauses.md#results), which are not in this repository. The harness test `addresses_are_equal_on_one_core_with_paused_shards_and_with_logs` is the short form |
| Two leaders that share a counter do not pass | `counter_of_the_test_is_a_usage_error_instead_of_a_pass` |
| Every planted bug with 4 shards, in at most 1.5 times the seeds | [All 21](monitors.md#checks), at 0.7 to 1.5. Most have only 12 failures on each side, and they were not measured again |
| An independent attempt at a false pass or a mismatch | [Two](shards-and-preemption-check.md) [checks](diagnosis-and-preemption-check.md), and [a third](verdict-and-hash-check.md) after the last change |

## Mechanisms

| Subject | Entry | Tests |
| --- | --- | --- |
| Rounds and imports at fixed times | [Synchronization](shard-synchronization.md), [rounds](shard-rounds.md), [pauses](shard-pauses.md) | `shards::` in the core's and the harness's tests |
| Shared state, and the comparison with one shard | [Detection](shared-state-detection.md) | The guard's `conflict` tests, and `campaign_compares_its_first_seed_with_one_shard`. A refused `mprotect` voids the attempt, but has no test |
| Generated faults, triggers, NAT and services | [Monitors](monitors.md#triggers-on-one-host), [the network](network-host-independence.md) | `schedule_of_a_sharded_generator_gives_its_hash_with_every_shard_count`, `random_network_is_equal` |
| Checks across hosts, and one end | [Monitors](monitors.md) | `shards::checks::`, `killed_process_voids_the_attempt_and_leaves_no_shard` |
| Commands | [The first check](shards-and-preemption-check.md#what-held) | `debugging_commands_use_the_recorded_shard_count`. There are no snapshots, and `open` says so |
| Cores of a worker, and the report | [The assignment](shard-assignment.md) | The scheduler's `sharded_seed` tests, and `slow_run_gets_the_advice_to_use_shards_and_a_sharded_one_its_profile` |

Multicast between hosts, and `preserve_ports` on a shared gateway, still need one shard: announcing memberships and bound ports with a delay would change runs with one.
