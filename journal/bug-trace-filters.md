# `trace --host` omitted packets, and `--task` added others'

**Found by** an independent test of the debugging commands.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a failover, `--host` lacked the delivery that made the host fail | A delivery was streamed only with its send, whose receiver was guessed from the hosts that had sent from that address | The guess is deleted. The run streams all packets, and the CLI selects by each event's own host |
| `--task` listed another host's TCP acknowledgments | Everything up to the instant's next poll counted as the task's | The event must be on the poll's host, and not a bare acknowledgment |
| The saved trace of a hang gave more lines than its replay | The file's reader ignored the recorded event count | It stops there. This has no test |

Requiring the poll's host was the suggested fix, but the test showed the acknowledgments of the task's own host too. The trace has no
event for the end of a poll, so data that a host's kernel sends in that instant, after the poll, still counts as the task's. The
selector is part of each build, so older builds keep their behaviour.

**Cost.** `--host` alone streams every packet of its time window through the pipe. That was not timed.

**Tests.** `debugging::trace::host_filter_includes_a_packet_to_a_moved_address` and `task_filter_omits_the_acknowledgments_that_follow_its_poll`.
