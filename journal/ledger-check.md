# An independent check of the range ledger

**Problem.** The [range scheduler](range-scheduler.md) had been tested only by its authors, and its port had weakened tests and rules of the checker.
Nobody had recorded it under faults with 1,000 workers. All figures here are single runs on about three cores of an overloaded machine.

## Defects of the farm

| Defect | Found by | Result |
| --- | --- | --- |
| After a restart of the whole replicated stack, no exchange committed for 300 s. Each transaction, even of two requests, exceeded PostgreSQL's idle timeout of 5 s. An error discards the scheduler's cache, so the next one replayed the log under the lock again | 1,000 workers, after outages had expired ranges with 130,000 seeds | The log is now replayed before the transaction, and the cache survives a reconnection. The cause was inferred from the code: a run with a smaller state did not stall |
| Sharded seeds waited for ever for a larger worker that was quarantined, or that must not verify itself | The simulation, 4 of its first 112 seeds with shards | Fixed |
| The only larger worker could run nothing, and used up a sharded seed's attempts beside idle smaller ones | The simulation, 1 of about 900 | Fixed. The first fix had left this out as unlikely |
| Duplicates took the cores that a sharded seed waited for | The tighter `Fairness`, 2 of 2,741 | Fixed |
| Each step of `prune --drop-passes` read the failures again | A test that the port had dropped | Fixed |
| The import kept the suffix of a worker's name in a quarantine for mismatches, which is looked up by machine | Reading the six fixes of the earlier review | Fixed. The reading found nothing else in them |

## Rules of the checker that are strict again

Each has a corruption in `corruptions.rs`.

| Rule | It had allowed | Now |
| --- | --- | --- |
| `Mismatch`, `Hang`, `Fencing` | Any result of a machine that any campaign of the result set names; in `Hang`, of any faulty machine | The quarantine must have been able to begin between the result's lease and its comparison |
| `Quarantine` | Any streak before the result set's last submission | Each period between submissions is checked, and one that joins an active result set ends no period |
| `Fairness` | Starving seeds that two campaigns share, or any campaign on a worker without its build | Shared seeds are checked in segments with equal campaigns. A worker counts if the rule for downloads certainly admits it |
| `Verification` | A second execution that only the total time shows | The lease has both executions of a mismatch, and a confirmed verdict has the later one |

Two new false alarms were corrected. The load generator gives both executions of a seed one duration, so 4,438 self-verifications looked like single
executions. And a process can die with a lease that the history lacks, whose seed then does not count towards its successor's streak (1 of 2,741 seeds).

A review of these rules found two inexact ones. Each has a corruption that passed before its correction.

- That allowance counted every unanswered request of the worker, so one that followed a streak excused it. Only earlier ones count now.
- `Fairness` counted a lease as one core. That hid the excess of a sharded campaign, and seed 10038 of the simulation gave a false alarm: the oldest command's
  half seemed smaller than it was. A lease now has a core per shard, up to those of its worker. The seeds 10000..10600 pass.

## Recorded runs

`run-peak-load.sh`, with 1,000 workers, leases of 6 s, and 1% of the messages repeated or lost. All but the last precede the merging of small batches and the single upload of a failure.

| Ledger | Faults | Verdicts | Highest rate in 10 s | Rejected results | Longest stall | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| SQLite | A worker process and the coordinator killed, paused and cut off | 2,504,000 | 21,000/s | 193,054 | 9 s | 4,439, all of the check: the false alarm above, and a copy of the build whose appended byte hid its source roots |
| SQLite | The same | 508,000 | | 53,400 | 9 s | 0 |
| The stack, two coordinators | Those, and the primary killed, paused and cut off, a standby and all members killed | | 9,000/s | | Over 300 s | The stall above; no final read |
| The same | The primary paused and cut off, and all members killed | 204,000 | | 132,116 | 79 s | 0 |
| The same, after [the fix of the stall](ledger-limits.md) and those two changes | The same | 1,220,000 | | 57,508 | 47 s | 0 |

- **The rate was limited by the machine.** The generator needs about 0.3 ms per verdict, so 50,000/s take 15 cores. `nice -5` changed nothing, because the kernel's autogroups divide the CPU by session.
- The proxy used 78 s of CPU time for the 2.5 million verdicts, including its idle polls. That is 1.6 cores at 50,000/s, so it now has several threads.
- The checker used 114 s of CPU time and 1.8 GiB for them. The coordinator needs about 50 µs per verdict of the final read, one page at a time.
  With parallel parsing, 10^7 passes of five campaigns without faults took 426 s, 224 s of CPU time and 4.6 GiB, at a load average of 120.
  Pages are now decoded beside the next read, and campaigns are read concurrently.
- After an outage of the ledger, most leases of 6 s expired, and their passes ran again. No verdict was wrong, but a third of the results were rejected.

The regression cases of earlier releases' bugs all hold, except that one with 2 GB of recorded values was not run. Three of them needed a delayed revocation, because a worker
of short runs now learns of it within a second and cancels the run that would have failed.

The simulation ran about 4,500 seeds with shards. Its profile is flat; the largest part, 7%, is the guards of automatic triggers.

## Open

- Run `run-peak-load.sh` on idle machines at 50,000 verdicts/s, with all faults on the stack.
- Any work of over 5 s within a transaction would still stall the farm on PostgreSQL.
- The checker does not check the turn of a sharded campaign, or the status of a refused request.
- A list of trials whose end no response shows counts as active for the rest of the history, which weakens `Fairness` between commands.
