# What the farm assumes about its servers

## Problem

The fault check finds only what its faults provoke. This review compared the code with the manuals of PostgreSQL 15 and
SQLite, and with the source of PostgreSQL's `syncrep.c`, Patroni 4.1, MinIO, sqlx 0.9.1 and object_store 0.14.

## Wrong assumptions

Each has a test, and the first, third, fourth and fifth tests were seen to fail without their fix.

| Assumption | Fact | Fix |
| --- | --- | --- |
| A successful `COMMIT` is on the standby | A cancel request ends the wait with a warning, and the commit succeeds | A warning during a commit is an error |
| A spec and a 404 need no confirmation | A replaced primary lacks newer campaigns, and can have another one with the same ID | Both wait for the standby |
| The isolation level is read committed | It is a server setting. At a stricter one, a second coordinator's write fails with 40001 | Each connection sets it |
| A campaign's ID names one spec forever | An emptied ledger reuses IDs. A worker that outlived it ran the old spec and reported wrong verdicts | Leases carry the spec's digest, which is part of the cache key |
| An election compares all members' logs | Patroni compares only the last primary and the synchronous standby, and tolerates a lag of 1 MiB. With that standby down, a primary with an old disk promoted itself, and neither standby could follow | The last primary does not start while a standby has replayed records that its disk lacks |

### Detecting a cancelled commit

| Option | Assessment |
| --- | --- |
| Commit a second time | Whatever cancels slow statements cancels both |
| Compare with `pg_stat_replication` | Needs a monitoring role, and a parser for `synchronous_standby_names` |
| **Observe the warning** | Chosen. sqlx exposes it only through `tracing`, so each commit runs under its own subscriber. Its cost was not measured |

A test that only cancels the waits is too weak: a coordinator that answered after 700 ms without a standby passed that
part. The test therefore also sends each request without a cancellation, and requires no answer for 1 s.

### Refusing an old disk

Only the last option was built.

| Option | Assessment |
| --- | --- |
| `maximum_lag_on_failover: 0` | Also refuses a synchronous standby that lacks only unacknowledged records |
| Wait until the synchronous standby answers | A power loss that destroys that one machine would stop the farm |
| Wait until any standby answers | Delays an intact primary after a full restart, so a standby with an old disk could win |
| **`pg_waldump` up to each answering standby's position** | Chosen. It waits only on evidence |

This check needs a standby with newer data that answers, and covers only the primary's disk. old-disks.md has the
other cases.

### A status after the last page

A client read a cancelled campaign's last page, and then its status. If another command resumed and finished the campaign
in between, the client ended without those verdicts. It now reads another page after the status. The test delays the
status request in a proxy until the resumed campaign has finished, and fails without the fix.

## Assumptions that hold

- The ledger uses no `SKIP LOCKED`. One row lock orders all writers, so revisions become visible in order.
- `clock_timestamp()` is the current time, not the start of a transaction that waited for the lock.
- Before 15.13, a commit just after a start could skip the wait. The manual therefore names a minimum release.
- sqlx rolls back a `BEGIN` whose future is dropped, as happens when a client disconnects.
- SQLite syncs each commit with `synchronous = FULL` in WAL mode, and applies a whole `RETURNING` statement in its first
  step. The bundled 3.54.1 has the fix for the WAL reset race. WAL mode does not work on a network file system.
- With `MINIO_FS_OSYNC`, MinIO syncs before its rename function returns.

## S3

The sources are AWS's API reference as packaged in botocore 1.29.27, and the consistency model in
[AWS's workshop](https://disaster-recovery.workshop.aws/en/services/storage/s3.html). The farm has run only against MinIO.

| Assumption | Result |
| --- | --- |
| A successful `PutObject` stored the whole object, and no reader sees a part | Holds |
| A read or a listing reflects every earlier write and deletion | Holds. A compatible store must promise it too, or a saved bundle can appear missing |
| Concurrent writes to one key are harmless | Holds. The last one wins, and different contents never share a key |
| One request deletes 1,000 keys, and a missing key is no error | Holds. object_store sends the required `Content-MD5` |
| A missing object gives 404 | **Only with `s3:ListBucket`**, and 403 otherwise. The manual now names the permission |
| A deletion frees the space | **Not in a versioned bucket**, where it adds a delete marker. The manual now says so |
| A 404 means that the key is missing | object_store maps every 404 to `NotFound`, so a read from a deleted bucket reports a missing object. Left, because writes and `/health` fail then |

## Linux

The source is man-pages 6.03.

| Assumption | Page | Result |
| --- | --- | --- |
| `poll` without requested events returns when a pipe loses its reader, which ends an orphaned run | poll(2) | Holds: `POLLERR` |
| Output remains readable after `POLLHUP` | poll(2) | Holds |
| A child of `farm up` reads the end of its input when the supervisor dies | pipe(7) | Holds |
| `PR_SET_PDEATHSIG` is no substitute for these pipes | prctl(2) | Holds. A wrapper's `fork` clears it, and it follows the parent's thread, not its process |
| `waitid` with `WNOWAIT` reports one stop repeatedly and reaps nothing | wait(2) | Holds |
| The process group that the runner kills is the run's | wait(2), kill(2) | Holds. Its leader is reaped only afterwards, so the ID is not reused |
| Ctrl-C does not reach another process group | setpgid(2) | Holds |
| The runner detects a stopped run | wait(2) | **Only for its own child.** Fixed: it also reads the state of each descendant in `/proc`, with a test. A run that a daemon starts, as for `docker run`, is no descendant |
| Syncing a file, renaming it and syncing its directory is atomic and durable | fsync(2), rename(2) | Holds. Each temporary file is in its target's directory, so `EXDEV` cannot occur |
| A build cannot be executed while any process has it open for writing | execve(2) | Holds: `ETXTBSY`, which the runner retries |
| `write_durably` never replaces a symlink | rename(2) | **Wrong for a dangling one**, which counted as a missing file. It now creates the target. Its test failed without the fix |

## The cost of MinIO's sync

Three servers with two drives each shared one ext4 disk with compilers, at a load average of 70 to 87 on 32 cores.
Objects had 28 kB. The settings alternated three times, with 20 uploads singly and 96 with 16 at a time.

| Setting | Median latency, singly | Slowest, singly | Objects/s, 16 at a time |
| --- | --- | --- | --- |
| No sync | 20, 23, 40 ms | 74 ms | 71, 129, 134 |
| **`MINIO_FS_OSYNC=on`** | 29, 39, 63 ms | 610 ms | 54, 54, 59 |
| `chattr +D` on the drives | 23, 28, 41 ms | 113 ms | 33, 45, 48 |

The sync roughly halves the throughput. Synchronous directories, expected to be cheaper, were slower under concurrency.
A night at 35 verdicts/s with 7% verification and 4% failures writes about 5 objects/s, and one in which every seed fails
about 70. Separate machines were not measured.

## Memory of a download

A worker held the compressed and the decompressed build in memory. After streaming both, a worker with a build of 160 MiB
still peaked at 216 MiB, because resolving the canary's backtrace read the whole file. It now reads only the debug
sections, and a test requires a peak below the build's size.

## Barriers and prefetched leases

The test of coordinator, ledger and store outages blocks seeds 50, 100 and 150, and releases each after the verdict of
the previous one. With one job per worker it stalled once. The ledger showed why: two workers were blocked on seed 100
and its duplicate, and had prefetched both leases for the rerun of seed 50. A real run ends or times out, so there a
prefetched lease is only delayed. The test's workers now have three jobs, so one is always free. Its faults and
assertions are unchanged.

## Left as they are

- object_store limits a request to 30 s, so a build of 1 GiB needs 36 MB/s between the coordinator and S3.
- A coordinator holds each compressed build in memory while it receives or serves it.
- A backend that waits for a standby does not notice that its client left. By the source, a long outage of both standbys
  can therefore use up `max_connections` until one returns. That was not tested.
