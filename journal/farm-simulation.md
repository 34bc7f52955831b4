# The farm under relaysim, and a checker in linear time

**Problem.** The farm was tested only in wall time, at a few histories per minute. Its checker searched JSON values for each seed: 50,000 seeds took 244 s, and 200,000
had no result after 760 s (measured on the previous release). Range leases also changed every message that it reads.

## The checker

It parses the history once into typed values, sorts leases and results by result set and seed, and answers each question with a binary search. It has its own decoder of batches, so
a loss in the farm's shows as a changed verdict. A repeated request does not repeat which results were rejected. So a result counts as accepted only if every copy that preceded
the first response was answered. `Lease::is_duplicate` is in the protocol because the checker could not otherwise tell a fenced lease from a straggler's.

| Verdicts of `relay-chain` | CPU time | Wall time | Peak memory | Violations |
| --- | --- | --- | --- | --- |
| 1,000,100 | 31 s | 81 s | 509 MiB | 0 |
| 3,000,100 | 85 s | 200 s | 1,474 MiB | 0 |

One run each, at `opt-level = 1` and a load average above 100: SQLite, 300 workers of the load generator, 1% of the messages repeated or lost, no reference and no client that
printed the verdicts. The times include reading all verdicts from the coordinator, and precede the comparison of fault statistics. 10^7 was not run; it extrapolates to 5 minutes of CPU time and 5 GiB.

Ranges and repeated responses removed the lost leases that the recorded tests used to get by chance, and their check for them failed. Each now starts with one killed and one paused lease holder.

## The simulation

The first plan was to drive `WorkerState` with a mock of the attempt. With `Coordinator::intercept_execution`, the product's whole `Worker` runs instead, with its bundles, uploads and shutdown.
That costs a build of sqlx and SQLite. A seed takes 0.3 s in a quick build. A `--release` build was ended after 10 minutes of CPU time in its link-time optimization.

| Finding | Seeds | Result |
| --- | --- | --- |
| After a quarantine for mismatches, a seed that had hung on one of two machines and passed on the other was queued for ever | 5 of 400 | Fixed in `placement.rs`. The first fix also changed which worker is preferred, and failed another test |
| Five attempts did not outlast the faults | 4 of 50 | As documented. The simulation allows 40 |
| The checker took an obsolete request for a heartbeat, and a faulty machine's rejected mismatch for a completed execution | 8 of 2,000, with clock steps | Fixed in the checker. With clock steps, `WorkerName` is not checked |
| The checker found too few causes for a quarantine | 3 of 15574 | It now counts a seed again after a new submission, as the scheduler does, and no equal hangs as a confirmation. The causes were inferred from the code; the three schedules then passed |

In all, about 26,000 seeds ran after the scheduler's fix, and none showed a lost, second or wrong verdict.

| Planted bug | Seeds that found it |
| --- | --- |
| `planted_bug=true`: the batch of an expired lease is accepted | 18 of 32 |
| In `apply_fence`: no comparison with `changed_at_token` | 19 of 100 |
| In `apply_fence`: a current lease decides seeds that it has lost | 3 of 1,100 |

## 100,000 seeds

A build of about 3af0da0e ran on a farm of 72 workers, for 8.2 core-hours. 99,846 seeds passed, and 5,102 second runs gave no mismatch. Another build can give a seed
another run, so a pass on a later commit shows little. Instead, single fixes were applied to f133d490, which repeats most of those runs.

| Failure | Seeds | Cause | Evidence |
| --- | --- | --- | --- |
| `Fairness` | 148 | The scheduler gave duplicates the cores that a sharded seed waited for; the checker counted a sharded lease as one core | Of 12 seeds, 11 failed with the corrected checker, and none once the scheduler's fix was added |
| A campaign that never ends | 4 | A backward step of the ledger's clock was not stored while only idle workers polled, so no lease expired | A fifth seed of a later build had a stopped scheduler clock, and passed with only that fix |
| `Quarantine`, late | 1 | The checker: a dead process's unknown lease | It passes with the corrected checker |
| `Quarantine`, without a cause | 1 | The checker: a broken worker failed twice on one seed, which counts twice if a late execution has reopened it | Inferred from the worker's log and the code. The run was not reproduced with the correction |

0d86c930 with the corrected `Fairness` then ran 6,600 seeds, of which only that fifth one failed. None of all these runs had a lost, second or wrong verdict.

## The repetition

It reached about 87,000 seeds on three builds.

| Build | Passed | Failed |
| --- | --- | --- |
| With the fixes above | 32,988 | 2: false alarms of `WorkerName` and `SaveOrder`, as their packet traces show. Each is now a valid edit in the checker's test |
| With those corrections, trials and hosts | 15,051 | 0 |
| With the revocation of needless duplicates too | 39,181 | 0 |

## 100,000 seeds of one build

A build just after 3ad608b5 ran them in 138 s on 200 workers, with a mean of 0.26 s. That build finds the planted bug in 17 of 32 seeds. 99,994 passed, and none had a lost, second or wrong verdict. The schedules of the six failures
reproduced them on a later build that printed its history, so each cause was read there.

| Failure | Seeds | Wrong | Cause | Fix |
| --- | --- | --- | --- | --- |
| `UnconfirmedFailure` | 34497, 45249 | The farm | A hang was recorded with its upload. A completed execution overruled it, and its bundle was deleted. Its worker's late report then reopened the seed, and the stopped campaign listed a decided seed as not run, with that bundle | The hang of a decided seed is no unconfirmed failure. An active campaign still compares it. The checker now requires every shown bundle, also beside a pass |
| `Quarantine` | 2234 | The farm | Two passes had no bundles, so the holder ran the seed a third time, with an equal hash. That did not count as its confirmation, and ten mismatches around it quarantined the machine | The scheduler reads the verdict's worker. It decodes passes for that only while a mismatch counts against the holder |
| `Mismatch` | 17798, 75650 | The checker | Two late hangs had equally many events and different hashes. Each alone can be a prefix of the verdict, and the checker compared them only with that | Such a pair is a cause |
| `WorkerName` | 90196 | The checker | A dead process's request was committed after its successor had exited | An exit counts until the later of the two responses |

With the fixes, all six schedules and 1,000 new seeds pass. That build then ran the seeds 100000..200000 in 32 s on 880 workers, and 99,998 passed.

| Failure | Seed | Wrong | Cause | Result |
| --- | --- | --- | --- | --- |
| `Completeness` | 154727 | The farm | A campaign gave new attempts to the abandoned seeds of a finished one, and stopped at once at its `--max-failures`. The finished one no longer named them. On a real farm it is still `incomplete`, and exits with 4 | Open, with the test `unnamed-abandoned-seed` |
| `Quarantine`, late | 151552 | The checker | Three leases of an unanswered request expired before the response to its repetition. A seed counts once per worker, so the streak took 11 seeds | Such a request can have unknown leases. The schedule passes |

A review by a model that had not written them found that all three corrections of the checker accepted more than the legal behaviour. They are now narrower: an unknown lease needs half a lease duration before the
first response, a request is also compared with the last one that was answered before it, and two hangs must be of one result set. These three conditions have no corrupted record yet.

## Open

- No single build has passed 100,000 seeds.
- `unnamed-abandoned-seed`: `start_campaign` could make the finished campaigns of those seeds active again, as `reopen_seed` does. It would then have to reset their
  counts of timeouts, and a local one would stay active without a worker.
- The repeated report of an overruled hang still costs an execution, and a mismatch with it could name its deleted bundle. No seed has shown that.
- [The independent check](ledger-check.md) added runs on several cores and two result sets of one spec, and tightened the checker. It lists what remains.
- The simulation has no SQL, clients, pruning or run timeouts, and no comparison between result sets or with one shard.
