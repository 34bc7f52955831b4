# Failover and containment on the farm

## Problem

A fault may cost time, but never a verdict. Most of these decisions came from reasoning about a failure;
the rejected options were not built.

## Failover without a proxy

HAProxy or a virtual address in front of PostgreSQL and MinIO is one more thing to replicate. Instead every party has a
list. A coordinator connects to all PostgreSQL hosts at once and keeps the one that is not in recovery. A store
operation also starts at the next server after 5 s; a plain timeout would have to fit both a 1 KiB bundle and a 1 GiB
build.

With three members in network namespaces, two coordinators and six workers, the primary's member was disconnected,
killed and erased, and one coordinator killed, after 158 of 700 seeds. Verdicts resumed after about 25 s, of which
Patroni's leader key accounts for 20. All 700 arrived, and the member rejoined with its empty disk.

An outage longer than a lease would expire every lease at once, and a backward step of the ledger's clock would expire
none for hours. Both appear as a gap since the last heartbeat, so the ledger shifts all deadlines by the part of the gap
outside 0 to half a lease duration.

The embedded ledger's file system was filled three times during 4,000 seeds. 21 transactions failed, and afterwards the
client and the ledger's file each had 4,000 verdicts.

## Telling a bad seed from a bad worker

| Option | Fault |
| --- | --- |
| Five attempts per seed, never twice in a row on one worker | Two broken workers fail within milliseconds and use up every seed's attempts while healthy workers are busy |
| Quarantine a failing worker from the farm | One build that runs nowhere takes all workers from the other campaigns |
| **Quarantine per campaign, and restore the attempts that the worker used** | Chosen. A broken worker fails 10 attempts in each campaign |

A seed that kills its worker also expires the leases prefetched with it, and the same batch would move on to the next
worker. So after two failed attempts, a worker gets only one such seed at a time.

A worker with faulty hardware completes its runs, with wrong results. Blaming both sides of a mismatch would quarantine
the healthy worker that verifies its backlog, so a first execution that failed takes the blame. The first ten mismatches
remain `nondeterminism` verdicts; avoiding that needs a third execution.

## The canary

A reserved seed would collide with `0..=u64::MAX`, and a flag in the worker would bypass the path that it should prove.
The canary is a hidden submission of a test that every build contains. Workers cannot tell it from another failure.

## Retention

Deleting `builds/BUILD_ID` races with a new upload of the same build. Each upload therefore has its own prefix, which
the ledger maps to, and each campaign its own prefix for bundles. A transaction removes the references and records the
prefixes; the objects go afterwards.

## Surprise

In a container, distributed MinIO waits indefinitely if a member resolves to a loopback address, with or without
`MINIO_CI_CD`. The automated test therefore uses one MinIO server and one PostgreSQL server.
