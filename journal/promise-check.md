# An independent check of the farm with diagnoses

**Problem.** Diagnosis is the default, but every recorded check had turned it off, and the checker accepted any lease of trials without a request. So nothing showed
that the default configuration keeps its promises under faults. The author of this check wrote none of the farm.

## Promises

[The checker's page](../docs/farm-check.md#promises) has the wording of each rule. Each rule has corrupted histories that must violate it; those of diagnoses
also name a part of the expected message, so that another rule cannot hide a dead one.

| Promise of the brief or the manual | Rules | Not checked |
| --- | --- | --- |
| One hash on any machine, under any load, with any number of workers | `Determinism`, `Mismatch`, `Replay` | Other physical processors |
| A failure is reported only after it is saved | `SaveOrder`, `Replay`, `UnconfirmedFailure` | Power loss, which needs separate machines |
| The seed of a dead worker runs again, and never counts as passed | `Provenance`, `Completeness`, `Fencing` | |
| Exactly one verdict per seed | `Uniqueness`, `Durability`, `Immutability`, `Idempotency` | |
| A batch keeps each verdict, and the totals are those of the verdicts | `Durability` with a second decoder; `Freshness`, **now also for the totals in each page** | The totals of values and markers |
| Clients print the final verdicts, with the exit code that those imply | `ClientOutput`, `ExitCode` | The text output |
| Failures and sampled passes run twice; hangs, timeouts and quarantines have a cause | `Verification`, `Hang`, `RunTimeout`, `Quarantine` | |
| Commands share the cores by priority | `Fairness`, `Options`, `WorkerName` | The turn of a sharded campaign |
| A sharded campaign keeps all of these | The same, with a sharded reference | That its sample runs on one shard |
| A trial runs once, and changes no verdict | `Trial`, `Provenance`. **Each list needs a request of its own, or a diagnosis** | |
| **Each cause gets one diagnosis, which survives the loss of the client, a coordinator or its planner** | `Diagnosis` | Causes that differ only in their message |
| **Its findings are a worker's, complete ones never change, and its bundle replays with the cause** | `Diagnosis`, `SaveOrder`, `Replay` | That the schedule is minimal |
| **A recheck counts the results of its trials, within its campaign's size** | `Diagnosis`, `DiagnosisShare` | The statistical test |
| **Diagnoses get an eighth of the cores beside a campaign, and a worker plans one** | `DiagnosisShare` | |
| **`prune` keeps what a diagnosis needs** | `Retention`, `Replay`, and the diagnosis must complete | The age |
| **A download during the faults is the uploaded bundle** | `Replay` | |

Bold rules are new. Findings are checked as the reads of a register that a complete update locks. The proxy repeats requests up to 8 s late, and so
an older update did replace a newer one. That is allowed: the updates have no fencing token, and an older failure only costs the next planner time.

## Recorded runs

All ran on one machine at a load average of 45 to 90, with diagnosis on, leases of 6 s, and 1% of the messages repeated or lost. Each has a sharded campaign beside the unsharded ones, apart from the first with the generator.

| Workers | Ledger | Faults | Verdicts | Trial results | Diagnoses complete; their jobs' leases | Rejected results | Longest stall | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 real ones, `relay-chain`, two builds | SQLite | Planner, worker and coordinator killed, paused and cut off; a full disk; prunes | 5,600 | 1,098 | 2; 7 | 80 | 8 s | 0 |
| The same | The stack | Planner, coordinator and primary killed, paused and cut off; the primary partitioned with crash recovery, and with an old disk; all members killed; a standby destroyed; prunes | 10,600 | 1,164 | 2; 11 | 128 | 51 s | 0 |
| 4 real ones, a trivial test, two builds, 4 rechecks | SQLite | 12 faults of planner, worker and coordinator | 3,960 | 637 | 2; 7 | 7 | 8 s | 0 |
| Those, two under qemu and two defective ones | SQLite | Planner and coordinator killed; all healthy workers paused; prunes, which deleted 29 of 43 campaigns | 6,360 | 781 | 3; 7 | 115 | 3 s | 0 |
| 400 of the generator | The stack | A worker process, a coordinator and the primary killed | 308,000 | | 0; 15 | 51,261 | 14 s | 0 |
| 1,000 of the generator | SQLite | A worker process and the coordinator killed, paused and cut off | 1,010,000 | | 0; 15 | 69,631 | 8 s | 0 |
| The same | The stack | Those; the primary killed, paused and cut off; a standby and all members killed | 2,016,000 | | 0; 16 | 435,621 | 48 s | 0 |

The machine limited those runs of the generator to 13,000 verdicts/s on SQLite. **The repetition after the last fixes** had a quieter machine:

| Commit | Workers | Ledger | Faults | Verdicts | Trial results | Diagnoses complete; their jobs' leases | Rejected results | Longest stall | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7f55727f | 1,000 of the generator, **at about 50,000 verdicts/s** during the first four faults | SQLite | A worker process and the coordinator killed, paused and cut off | 8,048,000 | | 0; 53 | 52,846 | 8 s | 0 |
| 5db53c88 | 4 real ones, `relay-chain`, two builds, shards | SQLite | Planner and coordinator killed, paused and cut off; a worker killed; a full disk; prunes | 11,200 | 1,014 | 2; 6 | 11 | 8 s | 0 |
| 5db53c88 | The same | The stack | Planner, coordinator and primary killed, paused and cut off | 13,800 | 1,008 | 2; 6 | 295 | 26 s | 0 |

The check of the 8 million verdicts took 371 s. The generator's workers cannot plan, so each of their diagnoses failed after five attempts, as documented.
Only [the run on real machines](farm-limit.md) has both the peak and real diagnoses.

## Findings

These runs broke no promise about verdicts or saved data. [The simulation](farm-simulation.md#100000-seeds-of-one-build) found three further defects.

| Finding | Cost | Result |
| --- | --- | --- |
| The lists of a lost planner run to their end, even after `farm cancel`, and share the diagnoses' cores with its successor's | After two lost planners, the live list had a third of the share | Open, and documented |
| A machine that the campaigns have quarantined still runs trials, and their first result stands | A rate of 18 of 100 instead of 20. A machine that wrongly passes could make a recheck resolve a cause | Open, and documented |
| The share is tested before a lease, so a sharded trial can exceed it | One trial with 8 shards can take 8 of 16 cores | Documented. Otherwise it could never run beside a campaign |

## The checker at 20 million verdicts

- The proxy now streams downloads. It holds back one chunk, so the digest is still recorded before the client has the whole body. That was not timed with 1,000 machines here.
- A verdict takes 0.17 kB in the history. A client with JSON output adds 0.8 kB there and 0.5 kB in its output, and one reader gets about 20,000 verdicts/s, also in the final read.
  So a large check uses several campaigns, which are read concurrently, and JSON output for only one. Compressing the history and dividing one campaign's read were not built.
- 3.6 million verdicts in five campaigns took 108 s and 2.3 GiB to check, and 30 s and 1.8 GiB for `timings`.
- **A wrong assumption** in `timings`: a request's time is that of the last response before it, which during an outage is the outage's start. Work then moved into the interval before a failover.
  No execution now starts before its lease.

## Regression cases

The 23 cases of earlier releases' bugs in campaigns and the 26 in their operation all hold, with their controls and with diagnosis on. Five needed a change of their set-up, and none of its expectation:

| Cases | Change |
| --- | --- |
| Two that check a history under faults | Their own checker took failed trials for unverified verdicts, and predates exit code 1 with seeds that `--max-failures` left unconfirmed |
| `copy-store` with two uncompared executions; a restore before a verdict's bundle | A first failure now has the key of its verdict, so the outage covers that, and the snapshot precedes the first execution's end |
| A prune of a mismatch | A resumed worker learned of the revocation before it read its failure, and cancelled the run. The coordinator now answers later |

## Review of the fault tests since 7153d485

| Tests | Result |
| --- | --- |
| `abandonment` | As strict. Only the prefix of a bundle's key changed |
| `access` | **Weaker:** the test of every endpoint lacked the 15 of trials and diagnoses. All have their documented rights |
| `mismatches` | **Weaker:** two tests accepted either `nondeterminism` or a pass with a mismatch. Each case now requires one |
| `history` | Stricter: a lost lease and a late result are now certain. Its workers have distinct names, and one other test keeps the shared name |
| `history::corruptions` | Each old corruption has a successor, except **one verdict twice in one request**, which is back |

Eight fault tests now run with diagnosis. The others keep it off: trials would trigger the runners that count, block or edit executions, or satisfy a wait for a client's request.
Most tests of the stack stop the farm before their faults.

## Open work

- Let the load generator plan diagnoses.
- Link each list to its diagnosis, and cancel it when the job's lease ends. A planner must then treat a cancelled list as an error.
- Keep a machine that is quarantined for mismatches from trials, or run a sample of each recheck twice.
- Give the updates of findings the fencing token of their job.
- Check the turn of a sharded campaign, its comparison with one shard, and the totals of values.
