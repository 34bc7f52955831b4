# A killed process's destructors can change the test's state (open)

Known from [the design of the teardown](dead-destructors.md), and reproduced by the review of known bugs: a relay that releases a lease of
a mock service only in `Drop` passes 8 of 8 seeds with a restart, although `SIGKILL` runs no destructor.

## Escapes: fixed

A destructor that read the real clock, removed a file, opened a socket or started a thread failed the run, although a killed process never
runs it. Its task is now abandoned at that call, as it already was at an abort. After an exit, production does drop the tasks, so the escape
still fails. One that a signal handler traps cannot be abandoned, and neither can an endless loop, which only CPU time reveals.
`teardown::fatal_destructors` has the four cases. The rest of such a task is leaked.

## Running no destructor: failed

A kill that leaks its futures was built, now that [leaked pages leave real memory](bug-dead-memory-scan.md#swap-files). The lease test then
failed as it should. But each of three correct tests with one restart, which pass with destructors, became a `deadlock`:

- Every incarnation reads commands from one `Arc<tokio::sync::Mutex<Receiver>>`. The dead one keeps the lock.
- The test calls `notify_one` after the restart. The dead waiter takes the permit.
- A client waits for a reply channel of the host to close.

Skipping only handwritten `Drop` code does not separate the cases either. A guard that releases a lease and one with which the test counts
live tasks are the same code, and the manual has promised that the latter runs. These were rejected by analysis:

| Option | Drawback |
| --- | --- |
| Report a teardown that changes a block of the test | Dropping any clone of the test's `Rc` changes one |
| Undo such changes | A waiter in a list of the test would be linked again after its memory was freed |

## Reporting the write: failed

[The detector of shards](shared-state-detection.md) puts an `Rc`'s counts and its value on different pages, which removes the first drawback. The commit "Try to detect the
writes of a killed process's destructors" closes the set-up function's blocks for each teardown, and fails the run at a write to a value. It was reverted.

| Test with one restart | Correct | Reported |
| --- | --- | --- |
| `Drop` releases a lease in a `Cell`, or sends a message | No | Both |
| The process holds a clone of an `Rc` or an `Arc<str>` | Yes | Neither |
| It holds an mpsc sender, a watch receiver or a lock guard; waits on a `Notify`; or counts live tasks with a guard | Yes | All five |

overlap-bugs and relay-systems passed 10 seeds each. Sending a message and dropping the sender write the same block, from the same crate's code, so neither the address nor the allocation
site separates them. Only the frame of a handwritten `Drop` does, which inlining removes. Every run would also pay for a page per block.

What remains is a remedy: a mock can ask `relaysim::is_process_killed()`. 
## Skipping the workspace's `Drop` code: rejected by analysis

The build could insert an early return into each `Drop` implementation of the members' `src/`, as it inserts the counts of loops. That is not exact either:

- Fields are still dropped, so a skipped body that prevents a double free, or unlinks a pinned node, corrupts memory. Any file with `unsafe` would have to be exempt.
- An in-memory transport or a crate of test support is library code, and its `Drop` stands for the kernel that closes a socket. Skipping it turns a correct test into a `deadlock`.
- It misses `scopeguard`, the guard of a `CancellationToken`, and a relay that is written in the test's file, as in the test below.

`killed_process_runs_no_destructor` shows the bug.
