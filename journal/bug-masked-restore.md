# One coordinator hid a restore from the others

**Found by** a review of [the check for lost commits](bug-unnoticed-ledger-rollback.md).

**Symptom.** After `pg_restore`, a coordinator that had seen none of the lost commits kept writing. Once the revision had reached
the marks of the others, they accepted the ledger again, and the loss was silent.

**Cause.** A counter orders the commits of one history, but cannot tell two histories apart.

**Fix.** A commit is identified by its revision and a random epoch. The table `epochs` has the last revision of each, and a mark holds
only while the row of its epoch has reached it. Only the process that owns an epoch advances it, after checking its own mark. It starts a
new epoch after an unconfirmed commit, which another process can have read although its own mark lacks it.

A random ID for each commit was rejected: its table would grow with every exchange, and trimming it would lock out an idle coordinator.

**Cost.** Ledger version 6, one more statement for each write transaction, and one row for each process that has written.

**Test.** `restore_stays_refused_after_another_coordinator_has_written`. It used to reset the counter by hand and to send idle polls,
which need no write. It now restores a real dump, and each request writes.

An independent test of the fix stopped an older coordinator late. Its write advanced the revision under another's epoch, which then looked like a loss.
Such a revision is now marked without an epoch (`write_of_an_earlier_release_is_no_lost_commit`).
