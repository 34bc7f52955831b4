# A killed process's destructors can change the test's state (open)

Known from [the design of the teardown](dead-destructors.md), and reproduced by the review of known bugs: a relay that releases a lease of
a mock service only in `Drop` passes 8 of 8 seeds with a restart, although `SIGKILL` runs no destructor.

No fix was built. These were rejected by analysis:

| Option | Drawback |
| --- | --- |
| Run no destructor at a kill | It relied on the [scan of dead memory](bug-dead-memory-scan.md), which is deleted. Each restart would keep the process's whole heap, and the test's channels would never close |
| Report a teardown that changes a block of the test | Dropping any clone of the test's `Rc` changes one |
| Undo such changes | A waiter in a list of the test would be linked again after its memory was freed |

`killed_process_runs_no_destructor` shows the bug.
