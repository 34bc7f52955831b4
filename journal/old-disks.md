# Recognizing an old disk

The generation counter and this log comparison lost data, and were replaced: see [bug-stack-elects-old-log.md](bug-stack-elects-old-log.md).

## Problem

A verdict is confirmed once the primary and the synchronous standby have it, and Patroni can elect either. The stack
recognized an old disk only on the primary, and only if a standby with newer data answered. Patroni's source showed
three ways to elect one. The first two were reproduced with three real members.

| Case | Cause |
| --- | --- |
| The primary's disk is old, the synchronous standby is down, and the third member lags | No answering member has the newer log |
| The synchronous standby's disk is old, and the primary is down | Nothing checked a standby's disk |
| The same disk is old, and all members restart | Patroni ignores a former leader that is ahead |

The members with newer data are then rewound.

## Options

| Option | Assessment |
| --- | --- |
| After a restart, wait for the other electable member | Exact, but a power loss that destroys one machine stops the farm |
| Write each commit's revision to the object store | Adds a synced upload of 29 to 63 ms to each commit, and a store outage stops passing verdicts. It detects the loss only after the rewind |
| Publish log positions to etcd | Positions fall after a rewind, and can include unconfirmed records, so an intact disk could be refused |
| **A counter on each disk and in etcd** | Built. It is synced before it is published, so an intact disk is never behind. It adds nothing to a commit |
| **Each coordinator's last confirmed revision, in memory** | Built, as a second check. It costs one query per connection, and also covers a user's own PostgreSQL |

An outdated member keeps PostgreSQL stopped until Patroni's `sync` key no longer names it. The primary names it again only
after it has caught up. Its etcd used to vote whenever another member was down, and now waits if a running etcd has the
higher generation. The price is that an old disk together with a destroyed member, or two old disks, need an operator.

## A copy with the last generation

The counter misses a copy from the last second, which is also what a disk with a volatile write cache holds after a power
loss. Only another member's log can expose it. If every confirmed commit is on every electable member, and at most one disk
is old, then a member is current when **any one** other electable member has no later commit.

| Option | Assessment |
| --- | --- |
| Wait for all members after any restart | The only exact rule. With one member dead, any restart stops the farm. The newest etcd would also have to win the election, which is consensus code |
| Compare in Patroni's `pre_promote` hook | Patroni has already rewritten the `sync` key to name only the candidate, so a refusal leaves nobody electable |
| Start with the `nofailover` tag, and compare the running servers | A standby answers before it has replayed its whole log. A former primary's crash recovery appends checkpoints, which can outweigh a missing commit record |
| **Compare before PostgreSQL starts** | Built. `pg_waldump` finds the last commit, and etcd holds it for as long as the server stays stopped. A running electable member needs no comparison: Patroni promotes it |
| **Two synchronous standbys** | Built. With one, a power loss that destroys either electable member would need an operator |

A member that is the only electable one has `synchronous_standby_names = '*'`, so any standby may have confirmed a commit. It
compares with all of them.

The cost, with three members on one machine, in three alternating rounds of `pgbench` with one client:

| | One standby | Two standbys |
| --- | --- | --- |
| Latency of a commit | 1.63, 1.66, 1.47 ms | 1.79, 1.76, 1.68 ms |
| Stall after a standby stops | Not measured; none for the asynchronous one | 11.2, 9.0, 7.3 s, for either one |

## An old disk that answers for the store

With one member down, an old disk left two of six drives that showed a saved object, and MinIO answered 404. A worker took a
provisional bundle for lost, and saved a mismatch whose bundle replayed as a pass.

| Option | Assessment |
| --- | --- |
| **MinIO waits for the generation too** | Built. It misses a copy with the last generation |
| **Answer 404 only if every server does** | Built. While a member is down, a mistyped URL gets 503. It was expected to suffice, but all three servers answered 404 for at least 3 s after the member had restarted |
| **Answer 503 for any missing object that the ledger names** | Built after that. It was first rejected, because a lost build would be retried forever; those downloads now end after 10 minutes |
| **Reconstruct a lost first bundle from the ledger's outcome** | Built, for a real loss. It has the hash and the failure, but no events |

## A full disk

A primary's disk was full for 10 s while its standbys changed. Patroni caches `synchronous_standby_names` before it writes the file, so it
never repeated the write, and no standby was electable six minutes later. Its API does not show that setting, so the state cannot be
detected from outside. A member now stops Patroni while less than 32 MiB is free. The check runs once a second, and can miss a shorter fault.

## What remains

**A quorum of old data.** A member goes down, a second one's disk is copied before Patroni has removed the first from the `sync`
key, and later that copy and the first member return while the third is down. They see exactly a power loss that destroyed the
third, which the stack must survive. An earlier copy has a lower generation than the first member's etcd, and a later one names the
third as the only other electable member, so both wait. This was reasoned, not reproduced. A coordinator detects the loss if it keeps
running, unless another coordinator that lacks the mark first advances the revision beyond it.

**Objects on one member.** MinIO's parity is at most half of the drives, so one of three members never holds a whole object.

## Wrong guesses

- The first test killed the whole lagging member. The ledger survived, but the canary's bundle did not: an object needs
  three shards, and only one member's two remained. No check can repair that. The test now stops only that member's
  PostgreSQL and Patroni.
- The test of an outdated primary beside a lagging member was replaced by one with the last generation, which seemed stricter. Restored,
  it failed: the primary published no commit, its only standby waited for one, and `wait` ended after 300 s with all members running. An outdated
  member now publishes that it is, and the standby compares its log with the remaining members'.
- `etcdctl member remove` was expected to fail harmlessly without a quorum. In one of two runs the removal took effect later,
  and left a cluster of two with one member down. A linearizable read now precedes it.

## Checks

The two reproduced cases became tests, which promoted the old disk without the counter. Four tests of the log comparison
failed with it removed: two restarted members, a primary and a standby with the last generation, and a member that is declared lost. Another test restores an old copy of
PostgreSQL under a running coordinator, and fails without the mark.

Before the log comparison, `run-faults.sh` rolled back each member, killed the stack twice, filled a disk, destroyed two and partitioned the primary.
All 5,600 verdicts and 588 bundles survived, the longest stall was 27 s, and no coordinator refused a ledger. Its eight
violations were all hangs that lacked their source location, an unrelated defect.
