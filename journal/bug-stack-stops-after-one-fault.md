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

**Cost:** each member keeps up to 2 GB of log at all times. A killed Patroni now takes its PostgreSQL with it, which is a failover on the primary.

The first test for an interrupted copy used `find` without `-L`. It would have deleted an intact database behind a symlink, which a
review and an independent test of the change both found. `backups_of_one_stopped_member_at_a_time_can_be_restored` now has such links.

## Found by an independent test of these fixes

| How it showed | Cause | Fix |
| --- | --- | --- |
| No failover if the primary was lost just after it had dropped both standbys | Only the primary was electable, and the comparison waited for it | A synchronous standby is always required, which puts each confirmed commit on two members. If all others have run since they last caught up, they compare their logs without it (`running_standbys_replace_a_primary_that_had_excluded_them`). |
| `run` did not exit after SIGTERM once a peer had lost power | With TLS, etcd's shutdown waits for that peer's connection | SIGKILL after 2 s (the same test) |
| A power loss during the copy's sync left an empty `pg_control` | Its existence counted as a complete copy | A directory with `backup_label` has never been started, and is copied again (`rejoining.rs`) |
| A member that was cut off during an upgrade never rejoined etcd | Its new cluster looked only for a quorum with TLS | It looks for both. Checked once with a partition of 60 s |
| No stack formed in a working directory that the account could not enter | `find` failed to return to it | It runs in the member's directory. Checked once |

The loss of the primary paused verdicts for 30 s, even if its successor was ready within a second. Each coordinator in turn spent its 15 s
timeout on the dead server. While an operation is pending, a coordinator now probes the primary once a second, with one more connection
(`dead_primary_is_noticed_before_the_operation_timeout`). Four losses of its machine then paused verdicts for 21.6 to 27.0 s, and a
killed Patroni for 1.4 s, at load 100 on 32 cores.

`wait` returned during a failover, which made the test of a hung disk fail once. A member that has the leader key but is not yet promoted
counted as the primary and as a synchronous standby. Each member now counts once.

## Two running members waited for an operator after a partition

Found by checking the rule that the loss of one member needs no operator. With one member down, a partition of 40 s between the
other two stopped the farm until `declare-lost`. That a member had run since it last caught up was an exit status, which the
watchdog's kill discarded. It is now a [marker file](bug-stack-restored-database-counts-as-current.md), which no old disk can have. The winner of a
comparison has no position either, so that rule now waits 20 s after an election, and while the missing member's Patroni answers.
Test: `running_members_resume_without_the_third_after_they_lost_their_quorum`.

An independent test of that fix and of TLS found four more stops.

| How it showed | Fix |
| --- | --- |
| A member with a full disk and the latest log blocked the election | The current members ignore it after 10 s (`primary_with_a_full_disk_stops_until_space_is_freed`) |
| Four running members of five waited, because only electable ones counted as caught up | Any standby that has reached a position of the primary counts. CI has no stack of five |
| With a `HOME` that the account cannot enter, no member rejoined | `psql` gets another `HOME` |
| A coordinator rejected the certificate of a host name with a trailing dot | The certificate omits the dot |
