# An independent check of diagnoses, run images and preemption's waits

**Problem.** The changes after 29d8267f had been tested only by their authors. This check used the manual and the CLI, with unoptimized or
lightly optimized builds, small runs, and farms of separate processes on one machine.

## Defects

| Defect | Found by | Result |
| --- | --- | --- |
| A recheck called a cause `resolved` that the build still had. The seeds that could have it failed earlier for another reason, and the other 8 of 16 passed | A bug that needs the configuration of odd seeds | Fixed in 676850fe. It is now `unresolved`, and `resolved` after the real fix |
| A poll that was preempted before its first tokio lock resumed with the lock count of the shard's last poll that had taken one. The hash depended on the shard count | `compare-shards`: 3 of 12 seeds of `tcp_system` had this or the next | Fixed in 5493ca5b. Its test differed in 3 of 8 seeds before |
| A prefetch heuristic over all hosts decided whether a resumed poll started a worker thread. That changed the thread's seed, and so its `select!` | 1 of 40 seeds after that fix | Fixed independently in 4a3e8765. With both, 80 of 80 seeds agree |
| A wait for an adaptive pthread mutex is a `real_clock`, and one with priority inheritance a `real_syscall` | Every seed of both programs | Documented |
| `shrink --jobs 1` measured 4 new seeds for a failure at time 0, and preferred 61 faults to none at an equal rate | A failure in half of the seeds | Fixed in 3ae6b3ba |
| inotify accepts unknown bits of a mask, and reports a `chown` that changes neither ID. `O_TMPFILE` and `RENAME_EXCHANGE` gave no events | 6 of 41 results differ from Linux 7.3 | The first two are fixed in 6e402080. Whether the other calls failed was not checked |
| With tokio 1.38.2, a worker has the thread name of the newest tokio, and a blocking thread the old one | An existing test | Open |

Both differences between shard counts began within one instant after a preemption, and changed only a few events of one to three hosts. Comparing each host's
events without their indices found that instant. **Wrong guess:** that the simulator had advanced the keys of `RandomState`. A debugger showed wholly different
keys, so the thread had been started at another time.

## What held

| Subject | Check |
| --- | --- |
| Diagnoses under faults | 16 causes on PostgreSQL with two coordinators and three workers, during 24 kills, terminations and pauses of those, four prunes and the loss of the client. Each got one complete diagnosis, with the rate of an undisturbed farm |
| No false `resolved` | A rebuild, a build that always fails earlier, a renamed host, and another parameter |
| Other diagnoses | A hang, which took over 2 minutes on 4 cores while a campaign of 40 seeds took 4 s instead of 3; an uploaded failure with two shards |
| Input | Truncated, altered, doubled and empty bundles are refused by `farm upload`. HTML in messages and output is escaped on the pages |
| Run images | 40 seeds with 15 causes, among them crashes, deadlocks and panics in std and tokio, have the hashes, locations and cause IDs of a local run. Two exports replay |
| Fork servers | 29 fatal and stopping signals to servers and their forks changed none of 600 verdicts |
| Waits in C | Recursive, error-checking and timed mutexes, semaphores, condition variables, `flockfile`, `errno`, keys and restarts. The stub keeps `xmm` and, with AVX2, `ymm` registers |
| Other environments | 76 tests of preemption and threads: 30 seeds with tokio 1.38.2, and 8 with AVX2. Two seeds of each have the native hash under QEMU's Nehalem and Haswell, with the old tokio under Nehalem, and with AVX2 under Haswell. 44 logged replays match |
| Shard counts | 8 against 1, 2 and 3: 12 seeds each of `relay-chain` with all faults and `tcp-relay`, and 40 of `udp_system`. After both fixes, 3 against 1 and 2: 100 seeds of a mix of locks, threads, spin loops, `select!` and faults |
| `compare` | Negative values, names with dots, invalid limits, and equal JSON on a farm |
| `releases` | A workspace with a space in its path, inherited keys, a renamed dependency, a build script, and older ahash and fastrand |

## Review of the fault tests

Since 7153d485, the farm's tests of damaged ledgers, faults, pages, replication, retention and several tests changed no limit, workload or seed, and no assertion became weaker.
The repeated write to etcd tolerates one timeout of the test's own set-up. These did become weaker:

- The fixture and `run-faults.sh` turn diagnoses off, so the older fault tests and the checker no longer run the default configuration.
- The checker requires no receipt for any lease of trials, also of a list that a client has submitted.
- Its check of fairness allows for an upper bound of the cores of trials, which is 0 without them.
- Its check of worker names ignores a request once a later one has been sent, answered or not. That removes a false alarm.

## Open work

- [A later check](promise-check.md) has run the faults with diagnoses.
- Run `compare-shards` on `tcp_system` with new seeds after each change of the executor.
- Not tried: S3, `prune --include-failures` during a diagnosis, run images of dynamically linked builds, and releases from git or a registry.
