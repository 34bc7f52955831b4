# A trigger that started no fault broke replay

Found three times: by the replay gate, the independent test of fault injection, and a code review.

**Symptom.** With `FaultProfile::trigger` and a tokio lock near the event, 20 of 188 confirmed failures replayed as
`MISMATCH`. Both executions of the campaign agreed, because both used the profile; only the replay uses the saved schedule.

**Cause.** A trigger that fired set `is_interrupted`. If it then started no fault (a quiet period, no budget), it was not
saved, so the replay never set the flag. A comment required such an interruption to have no effect, but preemption, which
came later, read the flag twice: to cancel a preemption, and to defer every task beside a preempted poll.

**Fix.** Firing now sets a flag of the world that no scheduling decision reads. Before the next poll the trigger's action
runs, on the side heap, and the executor is interrupted only if a fault is due at this tick. That is equal for both inputs.

**Rejected.** A prototype interrupted at every watched event, which is also equal for both. But a poll would then never be
preempted after a watched log statement, so adding a trigger would hide the races next to it.

**Cost.** One predictable branch per poll; not measured. No format changes. Stored builds keep the bug.

**Test.** `races::trigger_without_a_fault_does_not_change_the_task_order` in relaysim-tokio failed at seed 18.
