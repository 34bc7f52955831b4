# Damage to the ledger or the store went unnoticed, or was permanent

Found by an independent test of the operator's tools, and by earlier reviews of bad nights.

| How it showed | Cause | Fix and cost | Test |
| --- | --- | --- | --- |
| A changed message or hash in a row was reported as the verdict | Only the seed and the kind were compared with other columns | Each new verdict has a checksum. Older rows have none | `reader_detects_a_rollback_and_damaged_columns` |
| One undecodable verdict stopped every `prune` | Preserving the history decoded each verdict first | A prune and an exchange skip it. Clients still report it | `damaged_verdict_blocks_neither_an_exchange_nor_a_prune` |
| A damaged canary bundle failed every repetition with 4 | Nothing ran a decided canary again | A submission checks that bundle, and restarts the canary. One more read | `repetition_runs_a_canary_with_a_damaged_bundle_again` |
| After a restore of an embedded farm, a failure was committed without its bundle | Only a store inside PostgreSQL was checked | A separate store is read before the commit. One more read for each failure | `verdict_whose_bundle_the_store_has_lost_is_a_failed_attempt` |
| After a failed `fsync`, the retry confirmed a bundle whose directory entry was not synced | `object_store` syncs a parent only if it created the child | Each save syncs all ancestors. One or two more `fsync` calls | `save_syncs_the_entries_of_directories_that_already_exist` |
| A damaged or lost bundle of an unconfirmed failure gave 200 or 404 | Only the bundles of verdicts were checked | 410 and 503. While a lease names it, it is still 404, because that worker must continue | `damaged_or_lost_bundle_of_an_unconfirmed_failure_has_its_own_status` |
| A ledger outage during an upload left 8 copies of a build that no prune deleted | Each retry was saved before the ledger knew its prefix | The prefix is recorded first, and pruned after a day. One more commit | `upload_that_was_never_registered_is_pruned_after_a_day` |
| A build that took over 30 s to read never reached a worker | The client's timeout cancelled the load | The load continues into the cache | `build_that_takes_longer_to_read_than_a_request_waits_reaches_the_worker` |

The check of a separate store is outside the group commit, and ends after 2 s. Otherwise an outage of the store would stop the renewal of every lease.
A store that has lost the bundle and also does not answer therefore still goes unnoticed.
