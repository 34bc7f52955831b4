# Preempted polls finish before a fault without delay (open)

Found by the independent test of fault injection. One task sets a flag and reaches the marker of a restart without delay;
seven others take a tokio lock and then assert that the flag is clear. 25 of 100 seeds fail, and none without the lock.

**Cause.** A triggered fault waits for the polls that are preempted at a lock, and those resume after the trigger's poll.

**Attempt.** Starting the fault at once is a change of one condition in `start_next_poll`. The kill then leaks the preempted
futures, and `races::process_never_ends_during_a_preempted_poll` fails at seed 0 as `deadlock`: a channel never closes. A
preempted poll also holds a permit, so a lock that the test shares between hosts would stay locked. That fails correct
programs, which is worse, so it was undone.

| Other option, not built | Drawback |
| --- | --- |
| Unwind the poll | The hook is inside tokio's `Acquire::poll`, between taking the permit and creating its guard, so the permit leaks too |
| Finish it as the dead incarnation | Its writes and sends vanish, while it still updates the test's record of what was confirmed |
| No preemption while such a trigger is pending | Hides every lock race before the crash point |
| Finish the preempted polls inside `reach_marker` | They still see the flag, which was set before the marker |

**What the outcome means.** No new poll starts before the fault. A preempted poll stands for another worker in the middle
of its poll, and finishing just after the trigger's poll returns cannot be told from finishing just before, which a real
worker can do. So such a failure can occur in production, and the seeds without a preemption still hit the exact point. A
current-thread runtime or `worker_threads(1)` has no such polls.

**Test.** `races::preempted_poll_does_not_resume_before_a_fault_without_delay`, expected to fail.
