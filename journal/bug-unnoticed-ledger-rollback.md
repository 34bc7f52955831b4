# A ledger lost confirmed commits without an error

| Found by | How it showed | Cause |
| --- | --- | --- |
| An independent test of the operator's tools | After `pg_restore --clean` under a running coordinator, 50 reported failures were gone and `/health` answered 200 | Only new connections were compared with the last confirmed revision, and a logical restore ends none |
| An earlier test of damaged disks | One flipped bit in the write-ahead log that SIGKILL left removed a finished campaign | SQLite takes a damaged frame for the end of the log, and the mark was in memory only |

**Fix:** every write transaction and every read checks the revision. A read also raises the mark once it is replicated, so a
coordinator that only answers health checks is protected too. SQLite's mark is synced to a file beside the ledger before a
commit is confirmed. The loss is refused, not repaired: the frames after the damage need a backup.

A revision alone did not suffice: see [the masked restore](bug-masked-restore.md).

**Cost:** one query per read, and a second `fdatasync` per SQLite commit.

**Tests:** `logical_restore_is_refused_until_the_coordinators_restart` and
`coordinator_refuses_a_damaged_write_ahead_log_until_the_loss_is_accepted`. The first also follows the manual's backup procedure.
