# Damage to the ledger or the store went unnoticed, or was permanent

Found by an independent test of the operator's tools, and by earlier reviews of bad nights.

| How it showed | Cause | Fix and cost | Test |
| --- | --- | --- | --- |
| A changed message or hash in a row was reported as the verdict | Only the seed and the kind were compared with other columns | Each new verdict has a checksum. Older rows have none | `reader_detects_a_rollback_and_damaged_columns` |
| A damaged canary bundle failed every repetition with 4 | Nothing ran a decided canary again | A submission checks that bundle, and restarts the canary. One more read | `repetition_runs_a_canary_with_a_damaged_bundle_again` |
| After a restore of an embedded farm, a failure was committed without its bundle | Only a store inside PostgreSQL was checked | A separate store is read before the commit. One more read for each failure | `verdict_whose_bundle_the_store_has_lost_is_a_failed_attempt` |
| After a failed `fsync`, the retry confirmed a bundle whose directory entry was not synced | `object_store` syncs a parent only if it created the child | Each save syncs all ancestors. One or two more `fsync` calls | `save_syncs_the_entries_of_directories_that_already_exist` |

The check of a separate store is outside the group commit, and ends after 2 s. Otherwise an outage of the store would stop the renewal of every lease.
A store that has lost the bundle and also does not answer therefore still goes unnoticed.
