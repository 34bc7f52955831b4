# One fault stopped the replicated stack, or left it without redundancy

Found by an independent test of the stack. The failed write was known, but not that it stops all commits.

| How it showed | Cause | Fix | Test in `farm/stack/` |
| --- | --- | --- | --- |
| No failover if the primary died during an upload | Patroni applies `maximum_lag_on_failover`, 1 MiB, to synchronous standbys too | No limit. `bootstrap.dcs` applies only once, so each start now merges the settings into etcd | `failover.rs`, and the upgrade in `setup.rs` |
| A primary with a hung disk stayed the primary | Patroni's loop writes nothing | The watchdog syncs a file once a second, and kills PostgreSQL after 20 s without success | `failover.rs` |
| A disk that was full for under a second left a dead standby in `synchronous_standby_names` | Patroni caches the value before it writes it | If the setting differs from the streaming standbys three times in a row, SIGHUP makes Patroni write it again. A restart could have waited for the dead member | `failover.rs` |
| Three intact members deadlocked after a crash between election and promotion | The former primary's crash recovery appended records that the only electable member could never receive | A restarted member stays stopped until a primary runs. A running member that cannot be elected stops and publishes its position, and any member can win | `failover.rs` |
| A member that was 200 MiB behind never caught up | Patroni drops its slot after 30 minutes, and a slot has advanced beyond a snapshot | `wal_keep_size` is 2 GB. A standby that reaches the primary but receives nothing for 30 s copies the database | `rejoining.rs` |
| A member that was killed during that copy never rejoined | Patroni leaves a directory without `pg_control` to the operator | It is removed | `rejoining.rs` |
| No stack formed with Debian's `127.0.1.1 HOST`, or as root with umask 027 | A loopback address was bound, and `postgres` could not enter the directories | The address is refused, and the directories have mode 755 | `setup.rs` |

A second `run` after SIGKILL of the script ran beside the first one's processes. They now stop with the script, and hold a lock until then.

**Cost:** each member keeps up to 2 GB of log at all times. A killed Patroni now takes its PostgreSQL with it, which paused verdicts for 15 s on the primary.

The first test for an interrupted copy used `find` without `-L`. It would have deleted an intact database behind a symlink, which a
review of the change found. `backups_of_one_stopped_member_at_a_time_can_be_restored` now has such links.
