# The replicated stack elected a member that lacked confirmed verdicts

Found by an independent test of the stack, on three members in network namespaces. The third case was known, but had never been reproduced.

| How it showed | Cause |
| --- | --- |
| After a power loss, a disk that had lost its last second won. 6 to 8 printed verdicts were gone | `pg_waldump --path` takes the segment size from any file, and fails on a preallocated one. `2>/dev/null` and `\|\| true` turned that into "no commit" |
| A deposed primary won, and 115 of 137 verdicts were gone | Positions were compared without their timelines. An empty etcd voted under its former ID, and so restored an old `sync` key |
| An old disk and a lagging member elected one of themselves, and 113 verdicts were gone | Two restarted members cannot tell this from a power loss that destroyed the third |
| Backups of one stopped member at a time gave etcd no quorum | Each restart gave etcd a new ID, which invalidated the ID in the backup |

All four trusted a disk's copy of etcd, and the generation counter could date that copy only against other copies.

## Fix

**etcd keeps nothing across a restart.** It joins a running quorum under a new ID, or starts a new cluster. A restarted
PostgreSQL either follows a running primary, or waits until every member has published the timeline and LSN of its last
record. The latest one writes itself into the `sync` key. A read error publishes nothing. The counter and three special
cases of the comparison are gone.

A lagging member need not restart: it can be paused or cut off, and would then elect itself with the vote of an old disk.
So etcd and Patroni are killed after 20 s without a quorum, and an etcd waits 23 s before it starts a new cluster. The
new cluster holds the leader key until the comparison ends, in case a paused Patroni resumes just before its watchdog.
This assumes that `/proc/uptime` advances while a machine is paused; if it does not, only that key protects the election.

| Option | Why not |
| --- | --- |
| Wait only for the members in the `sync` key | The key is as old as the two disks. The third member can have rejoined and confirmed commits since |
| Start an empty etcd only with an option for the first start | The documented command would break, and the option would stay in `stack.env`. It does nothing about an old etcd |
| Keep etcd's data, and compare all logs | Two old copies can still win etcd's own election against the current one, whose state then diverges silently |
| Take the timeline from the newest history file, as before | A standby fetches that file before the records that precede the timeline. A timeline now counts only if it has a record |

Every remaining `|| true` and `2>/dev/null` was reviewed. They hide a failed log message, a signal to a job that has
exited, or the message of an etcd request whose exit status is checked.

**A wrong guess:** two of three etcd members were expected to form a usable new cluster. It stays at version 3.0 until all
have answered, and Patroni then uses an API that no longer exists. The winner now removes the absent members from etcd first.
`etcdctl txn` was expected to obey `--command-timeout`. It waits forever, which hung one upgrade in three, so `timeout` limits every call.

## Cost

- After a majority was down for 20 s, the farm waits for **every** member, or for `declare-lost`. The loss of one member needs no operator.
- A start without a quorum takes 23 s longer. The first `wait` returns after 44 to 49 s, and a restart of all members paused verdicts for 33 and 55 s, at load 30 to 50 on 32 cores.

## Tests

`farm/stack/old_disks.rs`. Tests that expected two members to elect a primary without the third expected the third case
above. They now assert the wait, declare the member lost, and assert the same winner and verdicts. The variants with and
without the last generation became one.

The tests assume that no unplanned failover occurs, so at most one stack now runs per four cores. Disks in memory were tried too,
and reverted, because they ease the tests' timing.

## A superseded disk won a later election

A review of the fix above predicted it, and an independent test of backups found the second form.

| How it showed | Cause |
| --- | --- |
| A member was promoted alone, died and was declared lost. After a later restart of all three it won, and 107 of 134 printed verdicts were gone | Its successor chose the same timeline |
| After a restore, a backup from before it won, and 200 of 240 verdicts were gone | The restored stack reused timelines that the backup had passed |
| After a rebuild from a dump, an earlier disk never rejoined, or won and stopped the farm | Positions of unrelated databases were compared |

**Fix.** The winner of each comparison appends a term to its history file, as a comment. PostgreSQL copies that file at the
promotion, and sends it to standbys before any record of the new timeline, so a log and its term cannot be separated. Positions
compare the term first. A returning member whose history the primary's does not continue copies the database, because
neither replication nor `pg_rewind` distinguishes two timelines of one number. One with another system identifier also keeps its own database.

A term is the system time, or the previous term plus one if that is more. The first is the time of `initdb`. A counter alone cannot work: a restore from
backups leaves no trace of the terms that it discards. A file beside the database would be written before or after the first commit.

[Terms no longer have an order by time](bug-stack-orders-logs-by-time.md).

**Cost.** Such a member copies the whole database. **Test:** `member_that_was_promoted_alone_and_declared_lost_is_not_elected`.
