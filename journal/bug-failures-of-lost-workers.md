# Four more ways to discard an execution

Reviews and an independent test of [the record of executions](bug-discarded-executions.md) found them.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A worker uploaded a failure's bundle and was then cut off. The seed passed elsewhere, and `run` exited with 0 | Only the exchange after the upload recorded the failure | The upload names its lease, and is acknowledged after the ledger has recorded the execution | `uploaded_failure_counts_although_its_result_never_arrives` |
| A worker saved a failure, and was then quarantined because its disk filled. The exit code was 0 | Every quarantine discounted the worker's executions, and did not wait for its leases | Only a quarantine for mismatches discounts them, and such a campaign exits with 3 anyway. The leases are awaited | `failure_counts_although_failed_attempts_quarantine_its_worker` |
| An execution that completed after the verdict `hang` was dropped, even a panic | The hang could be its prefix | It is a mismatch. Either it diverged, or load decided the verdict, and the message names both | `pass_after_a_hang_verdict_is_compared_with_it` |
| No execution of a worker of release 0.1.0 was recorded | It drops the checksum of a lease, and nothing compared versions | An exchange has the worker's version. Before a write, workers and clients check the coordinator's | `worker_of_an_earlier_release_is_refused`, `coordinator_of_another_release_gets_no_exchange` |

An independent test of that fix found that a client of release 0.1.0 could still submit and prune, because only the new client compared versions. A client now sends its version, and the
coordinator refuses the changes of another (`client_of_another_release_can_only_read`). Release 0.1.0 sends none, and is recognized by reqwest's default headers: `Accept: */*` and no `User-Agent`.
Requiring the version of every request would break each script that uses the HTTP interface. The cost is that a program with those same headers must add a `User-Agent`.

Waiting a bounded time for the result of an upload was rejected: the bundle has the whole outcome, and a dead worker never sends the result.

## What cannot be fixed

A worker can be cut off before any request with its failure arrives. Until it returns, the coordinators receive exactly what they would
if it had been destroyed during a run that was going to pass. That campaign must finish, and with 0. So this one does too, at the same time.
A longer wait only moves that time, which `--lease-duration` already does. An attempt kept a submission active for 20 lease durations after a lease had expired.
Each dead worker then delayed its campaigns by 10 minutes, and `submission_does_not_finish_before_the_failure_of_a_partitioned_worker`, whose worker returns after 27, still failed.
It was undone, and that test is an expected failure. The late failure is recorded, and `farm list`, `farm attach` and a
repetition of the command show it.

## Cost

The upload of an unconfirmed failure waits for a commit, which concurrent uploads share. A broken machine that reports a false failure before its
quarantine now always gives exit code 3; before, that depended on whether the second execution came first. A campaign can wait one lease
duration for a quarantined worker that has died. A slow finite poll that a straggler completes after the verdict gives 3 instead of 1.
