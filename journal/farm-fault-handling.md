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

## A worker with wrong results

A worker with faulty hardware completes its runs, with wrong results. The first design counted a mismatch against the
first worker if its execution had failed, and otherwise against the second. When every live worker was quarantined, it
blamed the test, and either released them or aborted. An independent check ran 300 seeds on two healthy workers and a faulty
one, with leases of 3 s, and broke it four times. Each figure is one run.

| The faulty worker | First design | Cause | Now |
| --- | --- | --- | --- |
| Fails every seed, and the others pause for 8 s | 226 phantom failures, all verified | It was released, and verified itself | 13 `nondeterminism`, 2 wrong |
| Passes every seed, under `--verify all` | 29 failing seeds passed | Both healthy workers were quarantined | 10 `nondeterminism`, 1 wrong |
| Fails every seed, with 8 jobs | 56 `nondeterminism`, 3 wrong | Its leases outlived the quarantine | 10 `nondeterminism`, 1 wrong |
| Completes no attempt, and the others pause | Aborted | A lost worker counted as gone | Waits, and finishes |

| Option | Assessment |
| --- | --- |
| Count a mismatch against both workers | Quarantines the healthy worker that verifies the faulty one's backlog |
| **The same, but require two distinct contradicting workers** | Chosen. A healthy worker has only one. A farm of two workers no longer quarantines for mismatches |
| Also require that those two have agreed with each other | Reruns come first, so a fast faulty worker takes all new seeds and they never meet |
| A third execution of each mismatch | Would avoid the `nondeterminism` verdicts, but a majority would also hide a rare real leak |

The rejected options were not built. A quarantine is never released automatically, so a nondeterministic test would
quarantine all workers but two. The limit is therefore half of the live workers, which such a test does lose.

The first repair of the abort passed its ledger test and still failed with real processes: the canary is a submission of
its own, and the quarantined worker used up its five attempts during the pause. It now shares its campaign's quarantines.

A second check paused the healthy workers after two mismatches, before any quarantine. The faulty worker verified 297 of
its own results, and 30 failing seeds passed. One mismatch in any campaign now makes a lone worker's reruns wait for the
lost workers. Waiting without any mismatch was rejected: a lost worker cannot be told from one that was stopped or renamed,
so restarting a farm's only worker under a new name would delay every canary by ten minutes.

The wrong verdicts in the table are unverified, and belong to seeds that really hang. The faulty worker's completed execution
wins, because load can cause a hang. Letting two hangs outvote it was rejected, because two slow machines would then decide a
verdict. But load can only shorten a trace, so a hang that is no prefix of the other execution is now `nondeterminism`. Comparing
only the event counts (0c49f42) still let two phantom failures through; the retained checkpoints and events are compared too.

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
