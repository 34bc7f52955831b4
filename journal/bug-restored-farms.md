# Four wrong answers after a restore or a failover

**Found by** an independent test of backups and restores.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A worker that was paused across a restore replaced another campaign's saved failure. A deterministic seed became `nondeterminism` | A restored ledger repeats IDs and tokens, and a provisional key had only those | The key has the lease's nonce, and the extension of other bundles. Stored keys stay valid | `lease_that_a_restored_ledger_repeats_has_another_key` |
| A failover ended `run` with "the ledger was damaged, rolled back or replaced" | A replaced primary lacked the client's cursor, and that error was returned without a commit | It needs the same confirmation as any read | `missing_verdict_is_reported_only_by_a_primary_that_can_commit` |
| `run` exited with 0 although a restore had removed its first test's campaign | It took any missing campaign without failures for a pruned one | The history, which outlives a prune, tells them apart | `pruned_campaign_is_distinguished_from_one_that_the_ledger_never_had` |
| A bucket that was copied after the dump lacked the bundle of an unconfirmed failure | The verdict had deleted it in between | S3 keeps such bundles until a prune | `bucket_keeps_the_provisional_bundles_of_failures_only` |

**Cost.** An S3 store has two bundles for each failure. Keeping those of sampled passes too was rejected: under `--verify all` that is a bundle for every seed, and no
verdict or report needs them.
