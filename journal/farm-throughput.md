# The coordinator's throughput

## Problem

The ledger serializes its write transactions, and one request per transaction gave 130 to 590 verdicts/s
(campaign-ledger.md). The target is 2,000/s from 10,000 connections. All figures are single runs of release builds on a
shared 32-core virtual machine with a load average of 55 to 105.

## Group commit

Requests wait in one queue, and each transaction takes whatever arrived during the previous one, up to 8,192 rows. There
is no timer, so an idle coordinator adds no delay. 10,000 connections, one lease each, 1,000,000 seeds, outcomes reused:

| Ledger | Verdicts/s | Slowest 20 s | Coordinator's memory at 20 s, 100 s, peak |
| --- | --- | --- | --- |
| SQLite | 5,600 | 3,800 | 472, 623, 659 MiB |
| PostgreSQL 15, synchronous standby | 6,100 | 4,700 | 498, 634, 645 MiB |

SQLite needed 387 transactions for 1,010,007 requests, and was inside one for 171 of 179 s. The client received each
seed once, and grew by 8 bytes per verdict. The coordinator's memory levels off near 65 KiB per connection.

Idle workers poll. At a fixed 250 ms, 10,000 of them would send 40,000 requests/s, so the ledger now sets the interval
to 1 ms per live worker. Long polling would need notifications between coordinators, and was not built.

With every seed really executed, 8 at a time, the rate was 420/s: a run took 18.5 ms on the overloaded machine. So
2,000/s is shown for the farm, and not yet together with the runs.

## The cost of a trivial seed

A local campaign had measured 7 to 10 ms per seed and job at `--jobs 8`, against a target of 3 ms. The guess was
contention between the jobs. Three alternating rounds, in milliseconds per seed, with 5% reruns:

| | Wall time per job | Mean wall time of a run's process | CPU time of all processes |
| --- | --- | --- | --- |
| `--jobs 1` | 9.4, 8.7, 4.3 | 8.4, 7.9, 3.8 | 4.2, 4.5, 2.7 |
| `--jobs 8` | 12.9, 10.9, 3.6 | 11.1, 9.7, 3.0 | 3.2, 3.2, 2.0 |

Eight jobs use no more CPU time per seed than one, and wall time varies more between rounds than between job counts.
That points to the wait for a core, and not to contention. Nothing was changed.

The command for 1,000 seeds later rose from 2.1 to 3.05 s. The guess was a table that each run clears; there is none.
There were two causes.

- The check that the build is up to date grew by 0.4 s. `cargo metadata` and `cargo test` shared a cache of rustc
  queries, but only one had the rustc wrapper, so every command started rustc nine times. Tokio's overlay was also linked
  again each time. Both are fixed, and were timed only together.
- A run has 199 page faults instead of 123. 28 are in the [instruction traps](instruction-traps.md), which take 0.27 ms
  with their `mprotect` calls, and 16 fill the allocator's free lists. Detecting vector extensions and parsing the table
  of statics take 0.04 ms each. This remains: the traps detect escapes, and the free lists and vectors serve long runs.

Seconds per command in five alternating rounds, at a load average of 17 to 33:

| | 1 seed | 1,000 seeds |
| --- | --- | --- |
| Tag `baseline` | 0.66, 0.71, 0.60, 0.59, 0.60 | 2.24, 2.70, 2.80, 2.73, 2.38 |
| Before | 1.31, 0.99, 1.03, 1.10, 0.99 | 3.57, 4.10, 3.60, 4.60, 3.51 |
| After | 1.68, 0.65, 0.55, 0.72, 0.73 | 4.00, 3.41, 3.17, 3.95, 3.27 |

## Builds

A 19 MB build is 4.8 MB with Zstandard, and is stored and sent in that form. Concurrent downloads share one buffer:
1,000 took 1.5 s on loopback and raised the peak memory from 84 to 95 MiB. Presigned S3 URLs would offload the
coordinator, but workers would need a route to S3, and the embedded store has none.

## Mistakes

- A worker prefetches by its own mean run time, so after the 2 ms canary it would have taken 33 full-size seeds. The
  ledger now grants prefetched leases only for campaigns known to be short.
- That rule starved later campaigns: a worker that prefetches never has an idle core, and a new campaign has no mean
  yet. The end-to-end test waited five minutes for 200 seeds. Prefetching now pauses while a campaign with fewer leases
  needs an idle core.
- The first load generator did not renew its leases. With real runs its queue outlasted the lease duration, and the
  campaign stalled at 12,182 verdicts.

## The load during the capacity runs

The runs of the capacity table in `docs/farm.md` at 7153d485 had a load average of 55 to 105, except for two on SQLite:
about 10 for 7,600 verdicts/s with reused outcomes, and 26 to 83 for 3,300 verdicts/s with every seed executed.
[one-store.md](one-store.md) has the runs with builds and bundles in PostgreSQL.
