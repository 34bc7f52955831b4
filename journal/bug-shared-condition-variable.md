# An idle waiter of a shared `Condvar` changed the kind of a failure

**Found by** a review of the manual's recorded limits.

**Symptom.** After a restart, a `timeout` or `deadlock` became `unsupported` if a thread waited on a condition variable that the test shared.

**Cause.** Any wait for a shared futex counted as one for a lock that a dead process may hold. The futex does not tell them apart: the writers
of an `RwLock` wait on a counter, as a `Condvar` does.

**Fix.** The facade of std wraps `Condvar`, and marks its wait. That costs an indirect call per wait.

A [shared parking_lot lock](bug-shared-parking-lot-lock.md) is still open.

**Test.** `idle_waiter_of_a_shared_condition_variable`.
