# A parking_lot lock wakes no waiter of another process (open)

**Found by** the review of known bugs.

**Symptom.** Two clients share an `Arc<parking_lot::Mutex>`, and one sleeps while it holds the lock. The other never wakes, and the run
is `unsupported`.

**Cause.** parking_lot keeps its waiters in a static table, of which each process has a copy. The release finds none in its own.

**Failed attempt.** With one table for all processes, that test passed. But the table is keyed by the lock's address, and all copies of a
static have one address. Three clients, each with two threads on its own `static` mutex, then had two holders of one lock in 2 of 2 seeds: a
release handed the lock to a waiter of another process. A static lock is far more common than a shared one.

**Test.** `parking_lot_lock_is_shared_by_two_processes` is expected to fail.
