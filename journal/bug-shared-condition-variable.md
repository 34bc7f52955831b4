# An idle waiter of a shared `Condvar` changed the kind of a failure

**Found by** a review of the manual's recorded limits.

**Symptom.** After a restart, a `timeout` or `deadlock` became `unsupported` if a thread waited on a condition variable that the test shared.

**Cause.** Any wait for a shared futex counted as one for a lock that a dead process may hold. The futex does not tell them apart: the writers
of an `RwLock` wait on a counter, as a `Condvar` does.

**Fix.** The facade of std wraps `Condvar`, and marks its wait. That costs an indirect call per wait.

**Still open.** A parking_lot lock that two processes share wakes no waiter of the other, and the run is `unsupported`. Each process has its own
table of waiters. Sharing it was not attempted: all copies of a static lock have one address, and so one key, and the table would keep the nodes of killed threads.

**Tests.** `idle_waiter_of_a_shared_condition_variable`. `parking_lot_lock_is_shared_by_two_processes` is expected to fail.
