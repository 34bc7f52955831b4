# The campaign ledger and its worker

## Problem

A laptop campaign and a farm of 1,000 machines need the same guarantee: one verdict per seed, after its bundle is
durable. The logic and the SQL should exist once, for SQLite and PostgreSQL. A trivial seed should cost about 3 ms with
its verdict, but starting its process takes 1.5 ms and a synced write takes 0.5 ms on an idle disk.

All figures are from release builds on a shared 32-core virtual machine with a load average near 50. They are noisy, so
each of the three rounds is listed.

## One serialized transaction per batch

The prototype used `SELECT ... FOR UPDATE SKIP LOCKED` (prototype result: 1,290 verdicts/s singly, 19,800/s in batches
of 32). SQLite has no such clause. Concurrent commits also make sequence numbers visible out of order, so a client that
follows the verdicts could skip one.

Instead, each write transaction starts with `UPDATE ledger SET revision = revision + 1 RETURNING revision, <clock>`.
That statement takes the write lock in both databases, and yields the fencing token, the commit order and the ledger's
clock. The dialects differ in two strings. The cost is that writers never overlap, so throughput must come from batches.

Verdicts per second, calling the ledger directly for one second, with one verdict and one new lease per worker:

| Workers per transaction | SQLite | PostgreSQL 15, loopback, no standby |
| --- | --- | --- |
| 1 | 586, 128, 158 | 146, 251, 567 |
| 32 | 4,431, 3,938, 3,999 | 3,735, 7,452, 7,972 |
| 512 | 17,648, 17,685, 18,707 | 14,278, 18,160, 13,755 |

That is slower than the prototype, and enough: 1,000 workers need about 35 verdicts/s. A coordinator that wants 2,000/s
must combine its pending requests, which is why `Ledger::exchange_leases` takes a slice. These tables were nearly empty;
the prototype's had 3 million rows.

## Prefetched leases

A worker with one lease per core idles during each commit. It now holds about 100 ms of further work per core, at most
32 leases, estimated from its mean run time. Runs over 100 ms get none, so no worker holds long seeds that an idle one
could run. Milliseconds per trivial seed and job, including verdicts and 5% reruns, measured alternately:

| | `--jobs 1`, 1,000 seeds | of which the run's process | `--jobs 8`, 8,000 seeds | of which the run's process |
| --- | --- | --- | --- | --- |
| No prefetch | 15.9, 14.5, 9.6 | 7.9, 6.8, 4.5 | 27.3, 17.8, 19.6 | 8.8, 6.5, 6.9 |
| Prefetch | 4.5, 2.8, 2.4 | 4.0, 2.4, 2.0 | 10.3, 8.4, 7.0 | 9.1, 7.3, 6.2 |

Setting `MAX_PREFETCH_DEPTH` to 0 gives the first row. With prefetch, the ledger and the reruns add 0.4 to 1.2 ms. The
process is much slower with 8 jobs; the cause was not isolated from the machine's load.

## Decisions without measurements

- **Jobs are created when they are leased.** A row per seed at submission cannot represent `0..=u64::MAX`.
- **The seed range is not part of a campaign's identity**, so a wider range reuses verdicts. A higher `--verify` rate
  starts a new campaign, because otherwise `--verify all` would report old verdicts and verify nothing.
- **A lock file makes a local resume immediate.** Holding it proves that earlier lease holders are dead. Waiting for
  expiry costs 30 s after `kill -9`, and a short lease would expire under load.
- **A bundle's name contains its digest.** With `TEST-SEED.bundle`, another campaign or a stale worker could replace the
  bundle of a committed verdict.
- **The first of two executions is saved even if it passed.** After a mismatch it cannot be regenerated.

## Mistakes

- Each prefetched lease was a task that waited on a fair semaphore, on the assumption that tasks are first polled in
  spawn order. The resume test saw seeds start as 1, 0, 2, 12, 9, 18, 10. Each task now waits for its predecessor.
- A corrupt ledger gave "pool timed out" after 30 s, because sqlx's pool retries a failing `after_connect` and drops the
  cause. The first connection is now made outside the pool.

## Resuming after a hang

The hang timeout was no part of a campaign's identity, so raising it resumed the `hang` that it should remove. Adding it to the identity
would discard every verdict at any change, and replacing one verdict would give a seed two. A higher timeout now starts a new campaign
only if a submission with a lower one has a `hang`.
