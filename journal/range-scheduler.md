# A scheduler of seed ranges

## Problem

1,000 machines can run 60,000 seeds of 15 ms per second. The ledger committed 2,500 to 4,700, and 42 with 10,000 workers (prototype
results; [admission control](admission-control.md) raised that to 1,300). It had rows for each seed's job, lease and execution, and its policy
was SQL with special cases for overlapping campaigns, audits, conflicts and quarantines. It could be tested only with a database.

This entry replaces the scheduling in [campaign-ledger.md](campaign-ledger.md), [farm-throughput.md](farm-throughput.md) and
[farm-fault-handling.md](farm-fault-handling.md). The serialized transaction and the group commit remain.

## Decisions

**The policy is a crate without I/O.** `resolve_seed` takes a set of executions, so their order cannot matter, and a property test checks that.
One fence demotes every result that is not from a current lease to an execution. That path replaces the code for overlaps, audits,
conflicts and revocations.

**Where the scheduler's state lives.** Only the third option was built, so the first two have no figures.

| Option | Judgement |
| --- | --- |
| A row per lease, worker and open seed | The statements of a transaction grow with its workers, which was the old limit |
| A log of requests, replayed by each coordinator | Small, but every later release would have to replay it identically |
| A log of changed records, one compressed row per transaction, and a snapshot when the log has 3 times its size (first 8) | **Built.** Any coordinator catches up with one query. After a failed commit it discards its cache |

**The worker writes the verdict,** because only it has the bundle. The fence accepts that if the seed's executions are those of the grant.

**A sampled pass in a range uploads no bundle.** At 5% of 60,000 seeds per second, the store would be the limit. The bundle stays in the worker's memory, and a
mismatch is leased back to that worker. If it is gone, the verdict lacks that execution's events.

**Quarantines remain,** per result set. Without them, one faulty machine spoils every sample, and its unsampled passes stand. Mismatches count against a machine, so
that a restart does not verify itself. Failed attempts first did too; an end-to-end test showed that a worker with a broken `--runner` then
took a healthy one with its name along, so they count against one worker.

**Downloads.** A worker joins a campaign only if its part of the remaining work takes twice as long as the download, at an assumed 12 MB/s. The first eight machines
always join, because verification and quarantines need several.

**Failures shorten leases.** With ranges of 10 s, a campaign in which every seed fails ran about 500 first executions per second, but gave 40
verdicts (200 workers, on an overloaded machine). A failure waits for its upload, so its lease lasted 25 times as planned, and no core was free for second executions. A lease now has at most
8 expected failures.

**A lost worker still delays a campaign's end by a lease duration.** Its seeds get duplicate leases sooner, but it can hold a failure that contradicts them.

## Changed behaviour

- A failure that is recorded before its seed's pass gives `nondeterminism`, instead of a pass and a `MISMATCH`.
- A quarantine applies to all campaigns of a result set. Active campaigns share one only if their timeouts are equal.
- A resumed seed whose two executions are recorded does not run a third time.
- The import of an old ledger ends its leases, because workers of that release cannot continue.

The first run of the ported tests found three bugs: the errors of an exiting worker counted, repeated failures of one worker did not, and a
`nondeterminism` verdict was accepted after its evidence had been quarantined.

A review of the code found six more, each of which a new test then showed:

| Bug | Fix |
| --- | --- |
| A replay of a quarantined machine's schedule still counted, and could pass the seed alone | An execution names the machine whose schedule it replayed. Replays alone never pass a seed |
| Repeating a command erased the failures that its quarantine had excluded, so a prune deleted them | They outlast the quarantine |
| A rejected `nondeterminism` from the comparison with one shard was discarded as redundant | It counts as an execution |
| The import counted the executions that a quarantine had excluded, which gave a false `MISMATCH` | They stay excluded |
| The import finished a campaign that lacked only its canary | Canaries start first |
| The import kept the old counts although it dropped a damaged verdict, so that seed counted twice | It counts the intact verdicts |

## Measurements

`tests/farm-load.sh`, with `--verify 5%`. One run each, of 48 to 120 s, on a virtual machine with 32 cores that ran only the coordinator, the database
and the load generator. The generator had `opt-level = 3`. A rate is the mean of the intervals after the first. The earlier figures are prototype results.

| Workload | Before | SQLite | PostgreSQL 15 | Target |
| --- | --- | --- | --- | --- |
| 1,000 workers, verdicts/s | 2,500 to 4,700 | 56,700, 90% busy | 59,700, 89% busy | 50,000: met |
| 10,000 workers | 42 | 80,000 (57,000 to 128,000) | 58,000 (39,000 to 71,000) | 100,000: **missed** |
| The same, with `opt-level = 3` for the coordinator | | 71,000 (39,000 to 104,000) | | No gain, so not adopted |
| Page, `attach` with a report, and `prune --drop-passes`, for 2.3 million verdicts | 7 s to 37 min for 10^7 | 0.24, 0.22 and 0.37 s | 0.24, 0.26 and 0.18 s | Not run at 10^8 |
| The same for 3 to 5 million, right after the load of 10,000 workers | | 2.3, 1.9 and 2.7 s | 1.3, 1.5 and 0.6 s | |
| 200 campaigns of 1,000 seeds with their own builds, beside a long one | 43 in 300 s | All in 81 s | | 90 s: met |
| Their downloads each | 600 | 25 | | 30: met |
| The farm's rate meanwhile | | 15,500 to 20,300 of 57,000 | | Half for the long one: **missed** |
| Every seed fails, 1,000 workers, last of three intervals of 6 s | 150 to 240/s | 420/s | 530/s | 1,000/s: **missed** |
| The CLI's CPU time per seed of a local campaign, on an overloaded machine | 0.9 to 2.8 ms | 1.8 ms | | 0.3 ms: **missed** |

- **A wrong first result.** 1,000 workers first gave 26,000 verdicts/s with a coordinator at 0.4 cores. The generator's workers shared the lock of one
  build's digest. With a cache per worker, the rate doubled. The row of failures still has that generator.
- With 10,000 workers, an exchange takes 0.5 to 5 s, and the coordinator uses 1.0 to 1.3 cores and 1.3 to 1.5 GiB. The generator uses most of the other cores, so
  both can be the limit. A profile with 2,000 workers was flat: allocation, JSON and B-trees. The likely cost is the record of each sampled seed.
- With 200 campaigns, the coordinator peaked at 4.3 GiB. The 200 concurrent uploads are the suspect; that was not profiled.
- A profile of the failures had 45% in the kernel, for the store's files.
- SQLite's thread takes 0.11 ms of a local seed. The profile puts the rest in the start of the process and the reading of its output.
- The import of a real ledger of version 8 with 1,400 verdicts took under 0.6 s, and kept every hash. The file does not shrink without `VACUUM`.

[Closing the gaps](ledger-limits.md) has the later changes and figures, and the open work.
