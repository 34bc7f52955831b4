# An independent check of shards, preemption and the newer models

**Problem.** Shards, preemption, disks, recorded links, memory limits and the Redis server had been tested only by their authors.
This check used the manual and the CLI, with quick builds and small runs.

## Defects

| Defect | Found by | Result |
| --- | --- | --- |
| `replay` of a sharded run never ended if a log argument changed the run. The limit on statements applies per shard, so the bisected list did not shrink | `replay --log trace` of each saved pass | Fixed |
| A process that exceeded its memory limit passed if it returned or was killed before the next check, as every short client did | A test that must fail, with four ways to end | Fixed for the end of a process |
| A kill of a suspended host resumed a descheduled poll, whose `sleep` panicked in the timer wheel | Up to 4 of 40 seeds of correct programs with `preempt` and generated faults | Fixed |
| Spin locks with `yield_now`, ticket locks and loops on tokio's `try_lock` were a `livelock` or a `hang`. Other spin loops took 30 or more times as long | The same programs | Fixed |
| A quick trigger of a DNS fault changed how other hosts aggregate TCP segments, so the hash depended on the shard count | 1 of 144 random systems | Now a usage error |
| A filter that iterates a new `HashSet` depends on the shard count | A directed test | Documented |
| A log argument that takes a lock changed the default replay | 8 of 8 seeds of one program | 15 of 24 after the first fix, and [fixed later](preemption-phantoms.md#log-arguments) |

## What held

| Subject | Check |
| --- | --- |
| One result for each shard count | About 450 random systems of 2 to 8 hosts, with a seeded subset of 26 features and every fault type, on 2 to 8 shards against one. Over 150 had planted failures of six kinds, many in one tick on several hosts. Most also ran with `replay --log trace` |
| No false pass with shards | Values in the last tick, in `Drop`, before a deadlock and of 100 MiB; cells that monitors and host invariants share |
| Killed shards | 14 signals, fatal and stopping, to shards and their supervisors gave no wrong verdict and left no process |
| Commands | `explain`, `--causality`, `tasks`, `trace`, `--debug` and `shrink` on five sharded failures, `--trace full` on two and `open` on one. `shrink --farm` gave the local schedule |
| Preemption | After the fixes, 62 correct programs passed about 19,000 seeds, as tasks, threads and blocking calls, with costs, `preempt` and kills. A real race failed each of its first 5 seeds |
| Bad input | 44 invalid or extreme settings gave a named error or ran. None crashed |
| Release 0.1.1 | Its bundle, export, schedule and build work with each command that was tried |
| Redis | About 40,000 random commands in RESP2 had the replies of Redis 8.8.0, apart from four that are [now fixed](simulated-redis.md) |

Random combinations of features, in which each host sends a digest of all that it has observed, found only one defect. Short programs with
one primitive each, crossed with kinds of threads and faults, found most.

## Open work

- The log argument that takes a lock, and a loop on a dependency's `try_recv`, [have since been fixed](preemption-phantoms.md). So has the memory limit at the end of a run.
- A log argument that reads a file under disk latency, or makes a call of `fail_call`, changes a logged replay, which names it.
- Not checked: release and profile-guided builds, full-size runs, and Redis's RESP3, pub/sub and persistence.
