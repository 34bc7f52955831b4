# The replicated stack trusted a database that was replaced under its script

Leads of an independent test of the stack and of a review of its tests. Each was reproduced on three members under load.

| How it showed | Cause |
| --- | --- |
| The only synchronous standby was restored from a snapshot while the primary was down. It and a lagging standby elected a primary, and 94 printed verdicts were gone | The snapshot had the ID of the running script, so the disk counted as current |
| The primary's database was restored. It stayed the primary, and 87 verdicts were gone | Patroni restarts a crashed primary while it has the leader key |
| A standby was killed during a copy, and the other disks were lost. The stack started empty, and deleted the last database with 44 verdicts | The comparison ignored `data.old` |
| After all databases were deleted under a running etcd, no primary was elected | etcd kept the old system identifier, so Patroni created no database |

## Fix

A member that has caught up writes a random ID to a marker in `pg_wal`, and to a deleted file in `/dev/shm`. It extends both by one
byte per second, and once more after PostgreSQL has stopped. A restored marker is shorter, and stays so because the extension is
relative; a counter that is checked and then overwritten could hide a restore. The script kills Patroni if an electable member's
marker is wrong. A waiting member reads its log position again in each round.

The check has a resolution of one second, and cannot see a restore of the machine's memory. Comparing log positions instead was
rejected: the script would know only a sampled position too, and that can lie inside a record.

A copy that PostgreSQL has never started is reverted to `data.old`. The winner of a comparison writes its system identifier to etcd.
A standby now asks its own PostgreSQL whether it has caught up, because the primary lists a dead connection for up to 10 s.

**Cost.** Each member starts five more short processes per second. After a copy, a member counts as current only once it has
caught up again. A waiting member reads its log since the last checkpoint every 2 s.

**Tests.** `farm/stack/replaced_databases.rs`.

## Leads that lost nothing

| Lead | Result |
| --- | --- |
| Current members ignore a later log after 10 s | Each confirmed commit is on two members, and only one is ignored. `primary_with_a_full_disk_stops_until_space_is_freed` now confirms a campaign on the ignored member and one standby, and asserts that this standby wins and has the verdicts |
| Old files are copied over those of a running primary | In one of three tries it answered from them, and the client exited with 4. A standby replaced it each time, with all verdicts |
| A standby that replays nothing | No pause, and the failover succeeds |
| A standby with a link of 1 Mbit/s during an upload | Verdicts wait until it has the build. `maximum_lag_on_syncnode` would end that, but would also drop the only standby during each upload |
