# A campaign confirmed failures with another input than their replay

Independent tests of replay found three faults that broke replay in plain use: a panic at event 2^20, the scan of dead processes'
memory, and a trigger that started no fault. Campaigns reported all of those failures as verified.

## Cause

A run with automatic triggers is replayed with its recorded schedule, because logging changes the edge counts that the triggers read.
Both executions of a campaign used the generator instead. Only convention kept the two inputs equivalent, and nothing checked it.

## Fix

The second execution of a completed failure has the replay's input, which costs no further run. The verdict keeps the first
execution's bundle, so it has the original input and the generator's statistics.

That does not work in two cases, which replay afterwards. The schedule of a hang lacks the later faults, so an execution that
completed the poll would be a run that the seed never has. And concurrent executions start before any schedule exists.

A replay that differs is `nondeterminism`. One that hangs used to leave the first failure as the verdict. It is now a failed attempt, and
after five the failure is reported as unconfirmed. `cargo test` shares the code. Bundles that are already stored fall
back to the original input.

At first only `replay` did, after it had printed the output of the wrong run. An independent test of upgrades found that `trace`, `explain` and
`tasks` then exited with 3, for 4 of 100 failures with a profile's trigger. A trace that is streamed cannot be taken back, so the input is now
selected before the command starts. That costs one more execution, and only for older builds, whose summary lacks `harness_version`. A bundle of
a current build has no fallback, which could hide a fault of the simulator.

That test also ran the older build in a new campaign, as a worker does during an upgrade. Those failures then became `nondeterminism`,
although the test is deterministic and each of them replays through the fallback. That changed the exit code from 1 to 3, and `--known-failures` could not
list them. An older build's failure is now confirmed with its original input, which is the one that its replay can always use
(`failure_of_an_older_build_is_confirmed_by_its_original_input`). Such a build keeps its faults, and gets the verdicts of its own release.

## Check against builds that still have the faults

The previous release's library and the same build, with either CLI, before older builds were exempted:

| Fault | Before | After |
| --- | --- | --- |
| A trigger that starts no fault, 200 seeds | 200 `error` | 195 `error`, 5 `nondeterminism` |
| The panic at event 2^20, 200 seeds | 14 `panic` | 14 `nondeterminism` |
| The scan of dead memory, 80 seeds | 80 `error` | 69 `error`, 11 `nondeterminism` |

For three of those seeds in each row, the older bundle replayed with its original input.

## Cost

One download of the first bundle for each failure. With automatic triggers, one more execution for a hang, and for a failure whose two executions were
concurrent.

## Tests

`failure_is_confirmed_only_by_a_replay_of_its_recorded_schedule` and
`commands_use_the_original_input_if_the_schedule_of_an_older_build_gives_another_trace`, in `end_to_end/farm/mismatches.rs`.
