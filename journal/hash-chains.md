# A trace hash for every shard count

## Problem

The hash covered the records in the order of execution, with indices and identifiers in order of first use. Each of those depends on
which hosts share a process, so no two shard counts could be compared.

## Options

| Option | Assessment |
| --- | --- |
| A chain per host, and all chains hashed at fixed virtual times | Not built. Each checkpoint reads 12,000 chains, and the end of a run needs every chain as of a tick that a shard has already passed |
| A chain per host, and the sum of all values that the chains have had | Chosen. The state at any tick is 16 bytes per shard, and shards add up |
| A sum of independent hashes of (host, sequence number, record) | Not built. It needs three multiplications per event instead of two |
| Records that refer to (host, sequence number) instead of an index | Not built. Every tool would need two kinds of reference, because archived builds keep indices |
| One canonical order of events for every count | Not built. The position of a send is known only after its tick, so a packet cannot carry it |

Records are therefore unchanged. The hash omits `send_index`, `cause_index` and site IDs, and hashes late addresses by value. The
supervisor translates indices from a log of each shard's event count per tick, of about 2 bytes per tick. `EventName`, which is
(time, host, ordinal), identifies an event for every count.

A chain step is two 128-bit products keyed by the state. The first version used the same keys for both. The test that flips every bit
showed that equal halves of a record then give equal products, so the second now has a rotated key. This replaces NH, whose bound was
proven; the products have no such proof. Two deliveries from one host with one arrival time can change places unnoticed, unless that
changes a later event.

A failure ends the trace within a tick, in which other hosts may or may not have had their turn. Its hash covers all earlier ticks
and the chain of the failing host. That broke an assumption of the verdict policy, that equal event counts mean equal hashes: a long
last poll that one attempt took for a hang, and that a deadlock followed, was a `nondeterminism`. A sharded hang had a like defect,
because its last tick lacks the events of other shards. Both have tests.

## Cost on one shard

200 hosts echo 100-byte datagrams in process, with LTO. Times are user seconds for 1.8e7 events, of 7 alternating runs at a load
average of 160.

| Version | Instructions under callgrind, for 601,401 events | Least time | Median |
| --- | --- | --- | --- |
| Blocks reduced with NH | 815 million | 2.03 | 2.35 |
| Chains | 733 million | 2.04 | 2.20 |
| Chains, with the words of the state apart | 733 million | 2.14 | 2.38 |

The times do not differ beyond their noise. The last change removes loads that cannot be forwarded from two earlier stores, which
the assembly of `relay-chain` had at every event. This workload, which fits the cache, shows no gain from it.

Evicting the start of a fault from the lifecycle log searched all hosts of that fault, which took 67% of a run with faults on
12,000 hosts. The starts are now a map by host. That run was not repeated.
