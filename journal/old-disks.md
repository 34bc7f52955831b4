# Recognizing an old disk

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

## What remains

- **A copy with the last published generation.** It equals the disk after a power loss at that moment. Only a third write
  per commit, or waiting for the other electable member, could tell them apart.
- **A quorum of old data.** If one member was down before the copy was made, it and the restored member see exactly a power
  loss that destroyed the third, which the stack must survive. That is undecidable. If it went down after the copy, its etcd has
  the evidence, but a restarted etcd answers no read before the election. This part is decidable, and was left.

Neither was reproduced. A coordinator detects both if it keeps running, unless another coordinator that lacks the mark
first advances the revision beyond it.

## Wrong guesses

- The first test killed the whole lagging member. The ledger survived, but the canary's bundle did not: an object needs
  three shards, and only one member's two remained. No check can repair that. The test now stops only that member's
  PostgreSQL and Patroni.
- `etcdctl member remove` was expected to fail harmlessly without a quorum. In one of two runs the removal took effect later,
  and left a cluster of two with one member down. A linearizable read now precedes it.

## Checks

The two reproduced cases are tests, which promote the old disk without the counter. A third test restores an old copy of
PostgreSQL under a running coordinator, and fails without the mark.

`run-faults.sh` rolled back each member, killed the stack twice, filled a disk, destroyed two and partitioned the primary.
All 5,600 verdicts and 588 bundles survived, the longest stall was 27 s, and no coordinator refused a ledger. Its eight
violations were all hangs that lacked their source location, an unrelated defect.
