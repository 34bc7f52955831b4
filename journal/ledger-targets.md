# The ledger's last targets

## Problem

[The earlier table](ledger-limits.md) missed two requirements: the CLI took 0.57 ms per seed of a local campaign instead of 0.3 ms, and a prune of 10^8 passes took
14 s on PostgreSQL instead of 10 s. Most rows had one short run, with diagnosis off. *Quiet* is a virtual machine with 32 AMD EPYC cores that ran nothing else.
*Busy* is a machine with a load average of 40 to 100.

## The cost of a local seed

The limit is one write, one poll and one read, and the context switch between them: about 0.06 ms here. A profile with call graphs (busy, 6 jobs) had no function of
the CLI above 1.2%, but its phases showed that code which runs directly after a run is several times slower than in a series.

| Phase | Share | Note |
| --- | --- | --- |
| Waiting for and reading the output | 12% | The limit |
| Encoding the request and decoding the summary | 15% | Between two runs, so with cold caches. A summary has 960 bytes, or 300 kB for a sampled seed |
| The attempt's task, and waking it | About 25% | |
| Totals and the batch | 6% | |
| The ledger and its reader | About 20% | Per commit, so it falls with more jobs |

| Change | Gain |
| --- | --- |
| `opt-level = 2` for five more crates | 11 and 15% (busy, side by side on one core). The installation's time was not measured again |
| A chain encodes its requests first and decodes its passes last. It lasts 500 instead of 200 ms, and takes second executions too. Batches are sent each 1 instead of 0.5 s | 30% more, twice (the same). They were not measured one by one. A failure now leaves its chain at once |
| The attempts of a chain share one task | Not measured by itself. Waking threads had been 25% of a profile with 32 jobs (quiet) |
| One runtime thread for 16 jobs, instead of one per core | 10 to 13% with 8 jobs, and 7% with 32 (quiet) |
| A second execution omits its excerpt if it has the hash of the first | Not measured by itself |
| mimalloc | **Not adopted:** within the noise, from 11% less to 25% more (busy, preloaded), although `malloc` and `free` are 13% of the profile |

The CLI's user and system time per seed in ms, for `relay-chain` with 40 s and 10 sessions, without the start of the command (quiet, three runs each):

| | 1 job, 800 seeds | 8 jobs, 6,400 seeds | 32 jobs, 10,000 seeds |
| --- | --- | --- | --- |
| Before | 0.45, 0.63, 0.78 | 0.46, 0.52, 0.53 | 0.49, 0.51, 0.54 |
| With the first three changes | 0.43, 0.44, 0.48 | 0.32, 0.32, 0.34 | 0.38, 0.41, 0.43 |
| With fewer threads too | | 0.28, 0.29, 0.31 | 0.39, one run |
| With all five | Not measured | 0.22, 0.22, 0.23 | 0.32, one run |

The last row is from another such machine, with 4,800 and 14,000 seeds, on which the runs themselves took up to 20% less time. So it overstates the gain of the last change.

With one job, 0.15 ms is the digest of the build, which takes 1% of the wall time, and subtracting the start makes short campaigns noisy. With 32 jobs, every core is busy, and the system time alone is 0.16 ms.

A real worker of a farm took 0.27 instead of 0.42 ms per seed (quiet, 4 workers, one run). Its core was never idle, and 98% of its time was in runs, as before. So that overhead was never the limit of a farm.

## The prune on PostgreSQL

`DELETE` logs every page that it changes, so 4.1 GB of passes cost about as much WAL, and [no statement is faster](ledger-overlap.md).

| Option | Judgement |
| --- | --- |
| A table for each large result set, which is dropped | Not built. It saves the writes, but every query would plan and lock all such tables, and a `pg_dump` blocks a drop, so `DELETE` would have to remain |
| One transaction hides the rows, and the coordinator deletes them afterwards | **Built.** Readers ignored such rows already, because the deletion had many steps. PostgreSQL frees the space only in a later vacuum anyway |

The command now takes 0.5 s. **The work has not become smaller:** the rows are gone 27 s later, because the deletion leaves the write lock to the workers for half of the time.
Any coordinator continues it after a restart. On SQLite the command still deletes every row, so that the file has shrunk when it returns.

The 10 s for 200 small campaigns were about 2,600 transactions and as many requests. A step now takes up to 64 result sets or prefixes, and the command takes 3.2 s.

## Late results stalled a farm

1,000 real workers stopped for minutes at the end of five campaigns that shared one result set. A late result needs the verdict of its seed, and the lookup selected rows by their first and last seed.
A merged row had seeds of all five campaigns, so every late result fetched and decoded thousands of rows under the write lock. The transaction timed out, and the workers repeated the same requests.
The load generator had never had a slow worker, or several ranges in one result set.

| Change | Effect |
| --- | --- |
| A row lists its blocks of 256 seeds, unless they are consecutive | A late result decodes at most 4 rows in the test, instead of 12 or more |
| The last 4,096 revisions are searched first | The usual lookup does not grow with the result set. An older verdict costs one scan of the rows' keys |
| A transaction takes about 4,096 late results at most | Other requests are not limited, so the peak rate stays |
| After a transaction that fails slowly, the next batch is 8 times smaller | An unknown cause of that kind no longer stops the farm for good |

With 20,000 wide rows on PostgreSQL and 20 of 80 workers paused past their leases, the campaigns ended 14 s after those returned, and now within 1 s (busy, one run each).
Merging only nearby seeds was rejected: a reader's cursor relies on a merge taking every small row, and a batch of second executions is wide without any merge.

**A wrong measurement.** The first reproduction stalled with the fix too. Two processes of the generator had recorded different seeds, so their second executions were mismatches. The runs with 10,000 workers
use four processes, so all their earlier figures include such mismatches. A pass of the generator now has a hash that depends only on its seed.

## Result

Quiet, with `--verify 5%` and diagnosis on. The generator's workers run no diagnosis, so its jobs fail. The runs with 1,000 workers mostly had 16 cores for each database, at the same time.
Except for the two rows of the corrected generator, the table precedes the changes for late results.

| Workload | SQLite | PostgreSQL 15 | Required; goal |
| --- | --- | --- | --- |
| 1,000 workers, verdicts/s in the last 20 of 35 s | 59,900, 60,500, 60,600 | 59,500, 60,600, 60,700 | 50,000: met |
| Their busy share | 95 to 96% | 95 to 96% | 95%: met |
| 10,000 workers, the last 15 of 25 s, with the generator's mismatches | 212,000, 231,000 | 239,000, 243,000 | 100,000: met; 500,000 |
| The same, from the start | 132,000, 168,000 | 153,000, 162,000 | |
| With the corrected generator, the last 15 s | 172,000 | 182,000 | 100,000: met |
| The same, from the start | 117,000 | 110,000 | |
| Bytes per pass of a local campaign: 6,400; 10,000 seeds | 91; 71 | Not measured | 100: met from 5,500 seeds; 40 |
| Page; history; `attach`, for 10^8 passes | 0.04; 0.01; 0.07 s | 0.07; 0.03; 0.13 s | 1 s: met |
| `prune --drop-passes` for those | 4.8 s | 0.5 s, and 27 s in the background | 10 s: met |
| The coordinator's peak memory meanwhile | 45 MiB | 41 MiB | 256 MiB: met |
| 200 campaigns; downloads each | 59 s; 21 | 57 s; 21 | 90 s and 30: met; 45 s |
| The long campaign meanwhile, of 60,000 verdicts/s | 48,800 | 49,200 | Half: met |
| Every seed fails, verdicts/s in the last 10 of 15 s | 2,800, 2,800, 3,100 | 2,000, 2,100, 2,200 | 1,000: met |
| One of 4 real workers is killed with 300 seeds left (busy): the last verdict; the end | 7 to 8 s; 29 to 30 s | 7 to 8 s; 30 s | A lease duration: met; 5 s |

With 10,000 workers, the generator takes most of the machine, the median exchange reaches 7 s, and 25 s are too short for a steady rate. Why the last runs were slower is unknown: the machine, the generator and the ledger all differ.

SQL inserted the 10^8 passes as 150,000 rows. The page of 36,000 failures took 4.7 s, and 2.7 s once a thread kept its Zstandard context: creating one executes `cpuid`, which leaves the virtual machine.

## Open

- The CLI misses 0.3 ms per seed with 1 job, and narrowly with 32. A fork server that takes a whole chain at once would save the context switch per seed, but each fork would have to report its own wall time.
  A periodic digest of only the loaded part of a build would save 0.9% of a worker with one core.
- A campaign still waits a lease duration for a lost worker. That is deliberate: a paused worker can hold a failure, and a client that has exited cannot report the mismatch.
- A page or a report decodes about 13,000 failures per second, so a campaign with over 130,000 exceeds 10 s. Totals per cause would remove that.
- A row that was written before the column `seed_blocks` is still selected by its bounds. A submission that overlaps a result set reads rows by their bounds too, outside the lock.
- By reading, and not reproduced: a quarantine has a lookup of the same kind. It decodes every merged row of over 32 machines under the lock, which could exceed a transaction's timeout
  after millions of seeds of a few seconds each. It should proceed in pages, over several transactions.
- The coordinator peaks at 2.0 to 2.7 GiB while 200 builds are uploaded.
