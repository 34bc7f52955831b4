# Overlapping ranges, storage and the limits of a prune

## Problem

[The ledger's limits](ledger-limits.md) left four questions: a submission that overlaps a large campaign, the bytes per pass, the prune on PostgreSQL, and 200 campaigns
beside a long one. *Quiet* and *busy* are as in that entry, and each figure is one run. [The fork server](fork-server.md) and [run images](run-images.md) have their own entries.

## Overlapping ranges

A submission needs the totals of the verdicts that it shares. Merged rows have none, so it decoded them while it held the ledger's write lock.
It now sums them before its transaction, and adds only the later changes within it.

| 10^6 shared passes in merged rows, PostgreSQL, busy | Before | After |
| --- | --- | --- |
| The submission | 57 s | 18 s, with one retry of the client |
| The slowest other write meanwhile | Over 30 s | 0.7 s |

Totals in each merged row would shorten only the submission. They would cost bytes for each row, and a row that contains a bound of the range must be decoded anyway.

## Storage

Batches of under 128 passes are merged, instead of under 16, within a budget of 2 MB/s. An idle ledger keeps only its snapshot, without the log.

| Local `relay-chain` campaign, SQLite | Before | After |
| --- | --- | --- |
| 16,000 seeds | 97 bytes per pass | 64 |
| 4,000 seeds | 159 | 118 |

That is about 290 kB for the empty tables, and 46 bytes for each pass. So the limit of 100 bytes holds from about 5,500 seeds, and the goal of 40 is missed.
A pass of the farm's simulation, which has many markers and fault counts, takes 81 bytes in a merged row. The earlier 640 bytes on PostgreSQL were mostly dead rows;
the size of that table was not measured again.

## The prune on PostgreSQL

It is limited by writes: PostgreSQL logs a full page for each page whose rows it deletes. For 48,000 rows of 27 kB (quiet):

| Statement | Time | Decision |
| --- | --- | --- |
| `DELETE`, with 1.4 GB of WAL | 3.2 s | Kept |
| Three in parallel | 6.9 s | Slower |
| `TRUNCATE` | 1.0 s | Rejected: a concurrent `pg_dump` could see an empty table |

## 200 campaigns

On SQLite (quiet), with 1,000 workers and builds of 14.7 MB, all 200 passed in 63 s, with 21 downloads each. The long campaign kept 47,000 of its 57,000 verdicts/s.
The coordinator peaked at 4.6 GiB.

## Second runs

A worker reports the boot ID of its kernel, and a second run prefers a worker with another one. So eight workers with their own names on one machine no longer verify each other
while another machine can.

## Open

- [A later entry](ledger-targets.md) moves the deletion on PostgreSQL into the background.
- A submission decodes about 55,000 shared passes per second (busy), and its client retries meanwhile.
- The coordinator's 4.6 GiB with 200 uploads were not profiled.
