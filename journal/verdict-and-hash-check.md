# Testing the last changes of 0.2.0 from outside

## Problem

Inspections, thread waits, the shards' end prediction and TCP bursts, locks of C, chains of seeds, prunes and the wide search had just changed, and only their authors had tested them.
The same held for the last fixes of `compare` and `resolved`.

## Method

New programs, each with an answer that is known without the simulator, ran through the CLI on a machine with a load of 2 to 3 per core. Faults were drawn in the set-up
function, so that every shard count has the same ones. Two executions were equal if their hash, kind, message, end time and markers were.

| Subject | Program and its known answer | Runs | Result |
| --- | --- | --- | --- |
| Locks | Three threads per host increment under one of 13 kinds of lock, condition variable, barrier or queue, with 32 sets of pthread attributes, amid restarts and timed preemptions. It must pass | 1,900 seeds | **A phantom `hang`** |
| `with_host` | Up to 71 restarting hosts keep a counter, a table of 16 KB and a thread-local of a replaced thread. Invariants read them in changing orders, and compare them with a `HostState` | 1,000 seeds | Equal |
| Host invariants | One of up to 300 hosts is invalid for one instant, beside up to 70,000 events. It must fail | 900 seeds | All failed |
| Shards | A UDP and TCP mesh with links of 0 to 44 ms, bursts, idle hosts, a monitor, and panics in adjacent ticks | 150 seeds on 1, 2, 3 and 8 shards | Equal |
| TCP between shards | An echo of up to 400 KB on links with nine impairments | 150 seeds on 1, 2 and 3 | Equal, and intact |
| End prediction | A client waits in eight ways, and most end before its timer. Near that tick a host panics, aborts, hangs, escapes or breaks an invariant | 216 seeds on 1, 2 and 3 | Equal, **but for three counts of a marker** |
| Replay | Log arguments that only a replay evaluates call `is_finished`, `spin_loop` and atomics often enough to yield | 50 bundles with `--log debug` | Equal |
| Forks | Seeds of a few milliseconds hash their addresses, check that no state of another seed remains, and fail in six ways | 3,500 seeds with and without `--runner env`; 2,000 with `--verify all` | Equal |
| qemu | The locks, the inspections, the mesh, the forks and the timestamps | 130 seeds | Equal |
| Timestamps | `SO_TIMESTAMP` and `SO_TIMESTAMPNS` after late reads and pauses, with `MSG_PEEK` and a short control buffer | 200 seeds | The time of arrival |
| Local verdicts | The forks' program, interrupted ten times, while random run processes are killed | 6,000 seeds | One verdict each, equal to an undisturbed campaign's |
| A farm's verdicts | The same on PostgreSQL, with 39 prunes and kills or pauses of two coordinators, three workers and their runs | 6,000 seeds | The same |
| Prune | A campaign of 4,400 failures is deleted, a coordinator is killed at once, and 200 of its seeds are submitted again | Once | No old verdict, no missing bundle and no row left |
| `compare` | 15 distributions from 1e-11 to 1e22, scaled by a known factor from 0.9 to 2, with 12 to 300 seeds | 531 intervals | All contain the true change |
| Statuses | One cause that needs a restart in some builds and a pause in others, or is fixed | 17 campaigns | **A false regression range, and a false `resolved`** |
| The wide search | 0 to 12 of 400 faults are needed, on a farm of 56 jobs | 6 searches | Exactly those remain |
| `trace` | Each `--type`, and `--host` with `--since`, must select the entries of the whole trace | 80 selections | **Empty for `preemption`** |
| Mismatches | A runner executes another build for half of the runs, locally and on one of a farm's two workers | 4 campaigns | `nondeterminism`, with bundles whose replay exits with 3 |

The locks, inspections, mesh, forks and timestamps ran again with new seeds in a profile-guided build, and at 457e6bfc together with the end prediction and both tests of verdicts.
That found nothing new.

## Findings

| Finding | Cause | State |
| --- | --- | --- |
| A loop on `pthread_mutex_trylock` was a `hang` | Its failure did not count as spinning, so the preempted owner never ran | Fixed. The same test then passed 400 seeds |
| A second diagnosis said that the cause had appeared after a build that had it | Its new schedule passes on that build | Fixed. The range is now unknown |
| `trace --type preemption`, the manual's example, printed nothing, and `cpu_wait` had the same defect | The run omitted all events of tasks unless `poll`, `timer` or `spawn` was selected | Fixed in the CLI, so also for existing builds |
| A cause is `resolved` although it is present | Its last campaign had `--no-diagnosis`, so nothing showed that the old schedule no longer detects it | Open |
| A failing seed's markers can be fewer with shards | They differed by one or two, with equal hashes and failures. Presumably those of the failure's own tick | Open |

## Builds with an access history

Profile-guided builds of `srtp-forwarder`, `quic-chain` and `voice-rooms` with [an access history](access-history.md) ran 30 s at full size, with a schedule that fails after
0.6 to 1.3 million polls. For each program:

| Check | Result |
| --- | --- |
| Three seeds, with and without `--runner env` | Equal hashes |
| `export`, `replay`, `replay --debug` to the end, and `replay` of a shrunk failure | Equal hashes |
| `shrink` and `explain --causality` | The one fault that matters, and its second |
| `trace`, `explain` and `tasks` with and without the snapshots of `open` | Equal output |

`run --pgo` of `srtp-forwarder` with 100 s selected 64 sites in its second training run, and that build gave the same three hashes. With 30 s and 1.6 million polls, that run selected
none, so the build had no history. The reason was not determined; it costs only speed.

**A breakpoint can crash such a run.** While the run logs, 5-byte jumps replace the selected instructions. The guard skips a site that already has a breakpoint, but a debugger that stops in that
period can write one into a jump. In `srtp-forwarder`, six breakpoints at source lines that start inside a jump gave a fatal signal after a stop with all 68 sites patched. After a stop
with none patched, the same ones were harmless, and the replay matched. This affects one stop in 17 after the first 65,536 polls, and no verdict.

## Open work

- Before a schedule resolves a cause, recheck it on the last build that had the cause, if no campaign has done so.
- Find which markers of a failure's tick a sharded run omits, and count the same ones on one shard.
- End the logging of accesses before a stop for a debugger, and do not resume it.
