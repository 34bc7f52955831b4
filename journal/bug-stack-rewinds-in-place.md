# A rewind destroyed one of the two copies of a confirmed verdict (fixed)

**Found by** an independent test of the stack's disks.

**How it showed.** One standby's disk is full, so the primary and the other standby confirm verdicts. The primary is cut off, is demoted, and
rejoins. Its successor's disk dies meanwhile. Only one disk was lost, but no primary was elected, and after `declare-lost` 71 printed verdicts
were gone. If all members lost power at that moment instead, the stack did not recover although every disk was intact.

**Cause.** Patroni ran `pg_rewind` on a member with records that the new primary lacked. That truncates the log before it fetches the primary's, so
the member has no readable database until it ends. After a failed rewind, Patroni deleted the database.

**Fix.** Patroni's local configuration turns `pg_rewind` off, which overrides the value that an existing stack has in etcd. That value stays, because
members that are not yet upgraded need it. Patroni then detects no divergence, so the script does: a last record at or after the end of its
timeline in the primary's history needs a copy. The script checks that before each start, and for each new
primary. The copy is the existing one, which keeps `data.old` until the member has caught up.

With an earlier script, a diverged standby could receive the new timeline's history file. If it wins a log comparison, PostgreSQL tries to follow it.
The winner therefore deletes each history file that ends its timeline before its last record.

A substitute for `pg_rewind` that only requests a copy was considered and not built. Patroni runs a crash recovery before a rewind, which
[extends the old timeline](bug-stack-crash-recovery-hides-a-gap.md), and the substitute would need a directory without `noexec`.

**Cost.** A demoted primary, and a standby that was ahead of the new primary, transfer the whole database instead of its changes, and need space for
two copies. If no other standby is available, verdicts pause until the copy ends.

**Tests.** `demoted_primary_keeps_its_database_until_it_has_copied_its_successors` and `members_that_are_ahead_of_the_new_primary_copy_its_database`.
Both fail with the previous script. Both cases above, on three members in network namespaces under load, now recover with every verdict.

## The first version let a diverged standby confirm commits (fixed)

**Found by** an independent test of the fix: 41 printed verdicts were gone, with every disk intact.

**Cause.** That version compared the logs only while a member received nothing. A standby that is past the fork within one segment streams that
segment again and again, and reports its own replay position as flushed. Patroni made it synchronous, so the primary confirmed commits that no
standby had. Any check that runs beside Patroni only narrows that race.

**Fix.** A standby cannot connect to a primary before the comparison. Patroni's `pgpass` is a path under `/proc/self/cwd`, so PostgreSQL reads
another file than Patroni writes. The script writes that one, with the password for one leader, after it has compared the logs and while no
connection to the previous primary is left. A relative path does not work, because Patroni makes it absolute. The same test then
bypassed the file with `PGPASSWORD` in a member's environment, so the script unsets that.

**Cost.** A standby connects to a new primary only after the script's next check, which runs every 2 s and reads the log since the last checkpoint.
It retries once a second, and logs `no password supplied` until then.

**Test.** `members_that_are_ahead_of_the_new_primary_copy_its_database` pauses the standby's script while its Patroni follows the new primary.

## Leads that changed nothing

| Lead | Result |
| --- | --- |
| A winner that cannot start blocks the others | Reproduced with a deleted `pg_filenode.map` and a power loss of all members. It may be the only one with a verdict, so the others wait. After `declare-lost` the farm resumed with every verdict. The manual now says so |
| A copy without space repeats, and each attempt adds log segments | Not changed. The member keeps its database, and the manual asks for space for two copies and 2 GB of log |
| The sync of a large copy could exceed the disk probe's 20 s | Not tried. The copy would be reverted and repeated |
| A coordinator was once silent for 60 s after a pause of all members | It did not recur in one run |
| The password stays valid if the leader changes to another member and back between two checks | Read, not run. The former leader must copy the database and be promoted again while a diverged standby's script sees no etcd, and after 20 s of that the script kills its PostgreSQL. A pause of the whole machine leaves about a second between its end and that kill |

## The comparison blocked or delayed a standby

Found by an independent test of the second fix. Neither loses data.

**No free connection.** With four coordinators of 100 connections each and 500 readers, a restart of all members filled `max_connections` with reads
that waited for a standby. The comparison could not connect, so no standby joined, and the farm stayed stopped. It now uses a replication connection to
a database, which accepts SQL and counts towards `max_wal_senders` instead. The test is `standby_joins_a_primary_that_has_no_free_connection`.

**A long log (open).** With 456 MB of small records since the last restartpoint, the loss of the primary paused verdicts for 50 s instead of 27 s. The likely
cause is that `find_log_end` reads them all. It could start at the minimum recovery point, but it also decides elections, so that was not tried. It has no test.
