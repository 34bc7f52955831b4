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
| A log of changed records, one compressed row per transaction, and a snapshot when the log has 8 times its size | **Built.** Any coordinator catches up with one query. After a failed commit it discards its cache |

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

## Measurements

`tests/farm-load.sh`, one run each on an idle virtual machine with 32 cores, which also ran the load generator.

| Workload | SQLite | PostgreSQL 15 |
| --- | --- | --- |
| 1,000 workers, verdicts/s | 26,000 | 25,400 |
| 10,000 workers | 45,000 to 51,000 | 33,000 |
| Every seed fails, 1,000 workers | 420 | 530 |

With 1,000 workers the coordinator used 0.4 cores, and the generator was the limit: its workers shared the lock of one build.

## Open

- `cargo test` still uses the runner's pairwise `resolve_seed`. Moving it to the scheduler's needs that function in a crate that compiles quickly.
- Trials exist only in the core: a result set without a `verification_rate` runs each index once. No spec has a list of trials yet.
- Each failure is uploaded twice, provisionally and finally.
- The history ignores campaigns that are active on a farm.
- The import's speed on a large ledger, several coordinators at peak load, and 10^8 verdicts in one campaign have not been measured.
