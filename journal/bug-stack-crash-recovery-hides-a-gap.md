# An old disk rejoined without the log that it had missed (fixed)

**Found by** an independent test of the stack's fixes: 86 to 94 printed verdicts were gone, although two disks were always intact.

**How it showed.** A snapshot of the running primary is taken. Later all members restart, and that primary wins the comparison. Any time after
that, the snapshot is restored. The member becomes a synchronous standby, and its promotion loses the commits between the snapshot and the restart.

**Cause.** Patroni runs a crash recovery on a primary's database before it starts it. That appends a segment switch and a checkpoint to the
*old* timeline, so the log ends at offset 0xA0 of the next segment, wherever it ended before. The new timeline started there, and the snapshot's own
recovery ended there too. Equal positions thus stood for different logs. The same records moved a former primary's position past the start of the
next term, so two power losses in a row gave "logs have diverged" without any restore.

**Fix.** A member that starts as a follower keeps its database only if that is a standby's. A former primary copies the new primary's, and keeps
its own in `data.old` meanwhile. Its log is therefore never extended or rewound.

**The winner's side.** `logs_that_diverged_at_a_restore_are_not_ordered` then hung once, when its restored member happened to be the primary. A term
counted from the fork position, so the restored winner seemed to cover a disk with later commits of the same segment. A term now records its winner's
last record. A standby beyond that has diverged, and is copied if a primary runs. The test now always restores the primary.

**Two regressions,** which an independent test of these fixes found. Both stopped the farm and lost nothing.

- The standbys of a winner stream its recovery records, which lie on the old timeline beyond the term's position. A restart just then gave "have
  diverged". Such a log now counts the first later term of the history file that it has received. Taking all later terms would let a lagging
  standby cover logs that it lacks.
- Copies now follow each restart of a primary, and `pg_basebackup` has no timeout. If its source lost power, the third member had no standby until
  that machine returned. A copy now restarts when the leader changes.

Both were shown with links that are throttled or cut between network namespaces. Their tests are
`standbys_that_have_only_the_crash_recovery_of_a_winner_belong_to_its_term` and
`former_primary_keeps_its_log_unchanged_and_abandons_a_copy_from_a_silent_primary`, which also covers the two power losses.

The rewinds that remained after this fix are [another bug](bug-stack-rewinds-in-place.md).

**Cost.** After a failover or restart, the former primary transfers the whole database instead of its changes, and needs space for two copies.

**Test.** `snapshot_of_a_primary_receives_the_log_before_that_primarys_crash`.
