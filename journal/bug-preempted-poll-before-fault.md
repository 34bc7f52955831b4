# Preempted polls finished before a fault without delay

Found by the independent test of fault injection. One task sets a flag and reaches the marker of a restart without delay;
seven others take a tokio lock and then assert that the flag is clear. 25 of 100 seeds fail, and none without the lock.

**Cause.** A triggered fault waits for the polls that are preempted at a lock, and those resume after the trigger's poll.

**First attempt.** Starting the fault at once is a change of one condition in `start_next_poll`. The kill then leaks the preempted
futures, and `races::process_never_ends_during_a_preempted_poll` fails at seed 0 as `deadlock`: a channel never closes. A
preempted poll also holds a permit, so a lock that the test shares between hosts would stay locked. That fails correct
programs, which is worse, so it was undone.

| Other option, not built | Drawback |
| --- | --- |
| Unwind the poll | The hook is inside tokio's `Acquire::poll`, between taking the permit and creating its guard, so the permit leaks too |
| Finish it as the dead incarnation | Its writes and sends vanish, while it still updates the test's record of what was confirmed |
| No preemption while such a trigger is pending | Hides every lock race before the crash point |
| Finish the preempted polls inside `reach_marker` | They still see the flag, which was set before the marker |

**Fix.** The fault starts at once, and preempted polls stay suspended across it, also during a pause. Only the poll that fired the
trigger finishes first. Before a kill, each preempted poll of that process is cancelled: its acquisition releases the permit and
returns `Pending`, as if the lock had been contended. The future is then back in its slot, and the kill drops it like any other.
For that, the hook has moved from the cooperative budget into `Acquire::poll`.

A cancelled poll has no budget, so the other branches of its `select!` or `join!` complete no operation of tokio. Code that treats
`Pending` as a result, such as `now_or_never`, does continue to its next wait. If it panics, exits or returns from `main`, the poll
is abandoned and the run goes on.

An independent test found that such a branch could still sync a file after the power loss, and then commit data that was gone. Its file
calls now fail, as those of a dead process do (`preempted_poll_cannot_sync_after_a_power_loss`).

**Cost.** One more edit of tokio's source. A seed with a preemption at a triggered fault or at an exit has another trace.

**Tests.** `races::preempted_poll_does_not_resume_before_a_fault_without_delay`, and with tokio's own locks
`restart_without_delay_precedes_other_tasks_and_frees_their_lock`.

**Still open:** a branch of a `join!` that does not wait in tokio runs after the crash point. A second attempt unwound the cancelled poll
instead of returning `Pending`. No branch ran then, but the poll's destructors did, as a live process: in 29 of 100 seeds, a killed host sent the
goodbye of a `Drop`. That hides the lost close which a kill is meant to test, so it was undone. Expected failure:
`races::other_branch_of_a_preempted_poll_does_not_run_before_a_kill_without_delay`.
