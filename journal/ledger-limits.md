# Closing the gaps of the range scheduler

## Problem

[The range scheduler](range-scheduler.md) missed five targets, and several had never been measured. *Quiet* below is a virtual machine with 32 AMD EPYC
cores that ran nothing else. *Busy* is about 10 cores of a machine with a load average of 90. Unless a range is given, a figure is one run.

## Where the time went

| Workload | Limit | Cause of the gap |
| --- | --- | --- |
| 10,000 workers | 635,000/s: 15 ms per seed, and 5% twice | The generator, at 230 µs per verdict (busy). The coordinator used 1.15 cores at 140,000/s while the machine had 5% idle time |
| Every seed fails | About 4,000/s per core of the coordinator, if it only decoded and synced one bundle | Two uploads with four syncs each, three decodings, and a queue of first executions that kept the second ones waiting |
| 200 campaigns | 3,000 core-seconds on 500 workers: 6 s, and the downloads | Nearly every lease cost a download. The ranking of shares was cubic in their number. The clients wrote 27 GB to the ledger's disk |
| A local seed | 0.43 ms of system time, to start a process, read three pipes and reap it | That alone exceeds the target of 0.3 ms. The user time is spread over allocation, JSON and tokio, with cold caches |

## Changes

| Change | Gain |
| --- | --- |
| A worker encodes each pass as it ends, and compresses no fault statistics by themselves. A run omits the excerpt of an unsampled pass. `opt-level = 2` for the scheduler and serde_json | Together: 80,000 to 122,000-155,000/s with 10,000 workers (quiet), and a local seed takes 0.94 ms with 8 jobs and 1.5 ms with one. They were not measured one by one |
| Small rows are merged, and list the positions of their members | A local ledger of 8,000 seeds has 112 bytes each, of which about 55 are its empty tables and log. 6,000 had 187 to 208 |
| A first failure is saved under the key of its verdict. The directories of a store are synced once | **None by itself:** 25 to 107/s before the next change, against 12 to 57 (200 workers, busy) |
| A worker's prefetch counts the time of uploads | 390 to 590/s (the same). It had queued 50 seeds for an exchange of 250 ms, and each took 300 ms |
| PostgreSQL saves small objects together | 70-750 to 900-1,120/s (1,000 workers, busy) |
| A lease pays for its download, if there are other commands | 37 to 25 s and 20 to 9 downloads, in `contention.rs` with downloads of 1 s. None with 3 s |
| A worker keeps its queue during a download | 83 to 28 s and 33 to 6 downloads, with downloads of 3 s |
| A cached build breaks a tie of commands | 9 to 7 and 6 to 4 downloads, at about the same duration |
| The oldest command precedes the later ones until it has their cores together | The night has 79% there. With equal priorities its share was 1 in 201 |
| At most 256 MiB of uploads, and a cache of 512 MiB | The coordinator had 3.1 instead of 4.3 GiB with the first (quiet). The rest is probably glibc's arenas |

**Options that lost.**

- Keeping whole verdicts with uncompressed statistics until the batch ends gained almost nothing: 190 instead of 230 µs, with `malloc` at 30%.
- A multiplied weight for the oldest command gave it 29 of 60 cores, because each of the others is rounded up. It also changed explicit priorities.
- A margin of 1.5 for it made the small campaigns slower (28 instead of 21 s) and the night no safer, because its long leases already favour it.
- Merging in the background, or only after a campaign's end, was not built: a reader can be at any position at any time, so members need their positions anyway.

**A wrong result.** The first quiet run of failures gave 30/s. The generator had recorded different seeds for first and second executions, so each verdict was `nondeterminism`.

## Bugs that the measurements found

| Bug | Fix |
| --- | --- |
| After 10^8 passes, each of 1,000 steps of SQLite's incremental vacuum held the write lock for 10 s, because it searches the free list for each page | Above 128 MiB of free pages, a small ledger is rewritten, and a large one keeps them |
| A replay of the log took over 5 s within its transaction, so PostgreSQL ended it, without end | It precedes the transaction, and its result survives a reconnection. The log is shorter, and a transaction expires a bounded number of attempts |
| A backward step of the clock was not stored while only idle workers polled, so no lease expired until the clock had caught up (4 of 60,000 simulated seeds) | The step is a change |
| The import deleted a damaged verdict | The table `damaged_verdicts` |
| The history compared campaigns with different shard counts | The count is in the digest, unless it is 1 |
| `cargo test` had its own, pairwise verdict policy | The policy is in `relaysim-runner` |

## Other measurements

- **A lost worker at the end,** one of four: every verdict came after 4 s, and the campaign ended after its lease, at 30 s.
- **The import** of 10^6 verdicts (760 MB, SQLite) took 17 s of CPU time and 34 MiB. Real ledgers of release 0.1.1 with an active campaign kept every field on
  both databases, finished with the hashes of a local campaign, and replayed their bundles. They are now samples.

## Result

Quiet, one run each. A rate is the mean of three intervals of 5 to 10 s after the first, with their range.

| Workload | SQLite | PostgreSQL 15 | Target |
| --- | --- | --- | --- |
| 10,000 workers, with 5 to 7% idle time on the machine | 225,000/s (198,000 to 259,000) | 146,000/s (64,000 to 216,000), two coordinators | 100,000: met |
| Every seed fails | 2,440/s (2,240 to 2,700) | 1,760/s | 1,000: met |
| Page, history and `attach` with 10^8 passes | Under 0.1 s | Under 0.1 s | 10 s: met |
| `prune --drop-passes` for those | 4.3 s (9.4 s busy) | 14 s | 10 s: **missed** on PostgreSQL |
| 200 campaigns | No result: the script exceeded its limit of 115 s, which included writing the builds | | **Not shown** |

SQL inserted the 10^8 passes, as 150,000 rows of 27 kB, beside the totals of a small real campaign. On the busy machine, with builds of 11 MB and a generator at a third of its speed,
94 of the 200 campaigns ended within 91 s, with 22 downloads each, and the night kept 71% of its rate. Before a lease paid for its download, none ended within 77 s.

## Open

- [A later entry](ledger-overlap.md) has the 200 campaigns, the prune on PostgreSQL and overlapping ranges. A local seed now has [a fork server](fork-server.md).
- 500,000/s needs a generator on several machines.
- A campaign waits a lease duration for a lost worker, which can hold a failure that it has not uploaded.
- PostgreSQL ends a transaction after 5 s of other work, such as a very large snapshot.
- The page of a campaign decodes its failures once: 3 s for 27,000 on the busy machine.
- A prefetched lease counts as a core, which favours campaigns with long leases.
- The history ignores campaigns that are active on a farm.
- No test runs a real worker whose replay meets a quarantine; the scheduler's tests set `replayed_machine` themselves.

## With the fork server and run images

One run each on an idle 32-core machine, as SQLite; PostgreSQL.

| Workload | Result |
| --- | --- |
| 1,000 workers, the last 5 s, which is too short for a steady rate | 91,000; 57,000 verdicts/s, with the workers 83%; 91% busy |
| 10,000 workers, the last 10 s | 186,000; 174,000 verdicts/s |
| Every seed fails | 3,100; 1,900 verdicts/s |
| 200 campaigns, on PostgreSQL | All in 64 s, with 23 downloads each. The long campaign kept 45,000 verdicts/s |
| A seed of a local campaign | 0.57 ms, from 1.02 ms. The target is 0.3 ms |
| `prune` of the 3.6 million passes of the 200 campaigns, on PostgreSQL | 10.01 s. This was not investigated |
