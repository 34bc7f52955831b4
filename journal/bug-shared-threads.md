# Two suspended polls used one simulated thread

**Found by** the independent test of the facades, as three bugs and two unexplained segmentation faults of safe code.

**Symptom.** Tasks read each other's `task_local!` values. Waits for different locks or channels ended as `deadlock` or `hang`. A
`!Send` task's destructor ran in the middle of another poll, and unrelated tasks lost their wakes.

**Cause.** A simulated thread is a set of thread-locals, and only one stack may be in the middle of a call on it. That was
violated in five ways:

1. The `block_on` of a current-thread `main` lent its thread to the tasks of every runtime, and a `LocalSet` in a host's future
   shared one with the `Send` tasks.
2. An aborted task was dropped on its driver's thread while that was blocked. A wait in the destructor then replaced the driver's
   list of wakers with an empty one.
3. A wait nested in `block_in_place` and `block_on` did not block the worker of a runtime with a thread hook.
4. While a task of a `LocalSet` was blocked, the other branches of the enclosing `block_on` future ran.
5. A `LocalSet` that had been polled as a future kept running its tasks on the thread after `block_on` had returned.

The last two were found while looking for the same mistake.

**The segmentation faults.** A random workload of waits and aborts, with its assertions turned off, crashed in 97 of 198
seeds. The one that was opened in gdb stopped in `parking_lot_core::park`, at the store to the tail of a bucket's queue. The queue's
nodes are thread-locals. Two waits on one thread link one node twice, which corrupts the list. The original workloads were not kept,
so that their two crashes had this cause is an inference.

**Fix.** Each `block_on` call is a driver with an identifier, and occupies its thread. Any synchronous wait blocks the enclosing
driver for its whole duration, with a count. A blocked driver polls neither its tasks nor its future, and an abort is postponed until
the driver is free. A `LocalSet` outside `block_on` pins its worker thread, which the scheduler then selects for the pinned tasks
only. `with_host` reads a pinned thread, so it still sees the thread-locals of a current-thread `main`.

**Rejected.** Switching threads only inside `run_until` would hide a `task_local!` scope or a span that encloses it. Treating every
wait of a host's future as blocking its `LocalSet` would deadlock `futures::executor::block_on(set.run_until(..))`, because a wake of
a member does not wake the set.

**A regression,** which an independent test found: that same call did deadlock inside a runtime's `block_on`, whose driver it blocks. Such a
member now wakes the waker of the set, as in tokio, and the set's next poll becomes a nested driver for its members alone. That also gives them
the thread of such an executor outside `block_on`.

**Cost.** Each poll of a task of a current-thread `main` now switches the thread pointer three times. With 100 tasks that only sleep, a
poll took 275 to 288 ns instead of 125 to 211 ns; in a multi-thread runtime, 134 to 194 ns instead of 102 to 147 ns. Those are three alternating
runs of quick builds on a loaded machine, and include the other fixes since the previous release.

**Tests.** `conformance/std_runtimes.rs`, which also runs on real tokio, and `end_to_end/sources/processes/threads.rs`.
