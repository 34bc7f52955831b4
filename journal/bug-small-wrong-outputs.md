# Three small inaccuracies of the debugging commands (one open)

**Found by** reading the manual's caveats. None changes a verdict.

**`print!` text has the time of its newline.** That is the value of Linux too: std's standard output is a `LineWriter`, so a real process
calls `write` at the newline, and a log collector stamps it then. The guard also flushes at a switch of process and at a failure, so no text
is lost or given to another host. Nothing was changed.

**`explain` attributes a poll to the first of its packets.** The first packet is the one that woke the task, and the path follows wakes. Which
of several packets changed the state that failed later is not in the trace; that would need data flow through the code under test. The other
packets are listed beside it. Nothing was changed.

**`tasks` lists a socket whose future was dropped (open).** The list is read from the sockets' waiter lists. A future does not remove its
waker when it is dropped, because several futures of one task share one entry, which is the task's ID. So the event would still wake the task,
which then finds nothing to do.

**Failed attempt.** Each entry got the number of the poll that registered it, and the list omitted entries that were older than their task's
last poll. That changed nothing in 6 of 6 seeds: `timeout` polls its future once more before it drops it, so the last poll does renew the entry.
Only the drop tells the two cases apart. A destructor and a second socket lookup in every future of every socket, for one line of a
diagnostic, were not built.

**Test.** `debugging::tasks::task_does_not_wait_for_the_socket_of_a_dropped_future` is expected to fail.
