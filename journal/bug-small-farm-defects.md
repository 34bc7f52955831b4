# Small defects in the operation of a farm

Reviews of deployments and bad nights, and independent tests of the operator's tools and of the pages, found them.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `prune` never shrank a SQLite ledger | Free pages stayed in the file | New ledgers use incremental vacuuming, 256 pages for each step. `VACUUM` would block all writes, and needs the space that a full disk lacks | `prune_shrinks_a_sqlite_ledger` |
| `--drop-passes` took quadratic time | Each step of 500 passes read the failures before them again, in every old campaign | Each campaign keeps its position | `each_step_that_drops_passes_continues_after_the_previous_one` |
| A large build never reached a slow S3 server | Every request had 30 s | An upload has 30 s, plus 10 s for each MB | `large_upload_can_take_more_than_30_seconds` |
| The objects of a deleted bucket read as missing | Both have status 404 | `NoSuchBucket` is an error of the store | `missing_bucket_is_no_missing_object` |
| `u@:PORT/db?host=H` was refused, and `u@a:P,b:Q/db?host=X,Y` gave both hosts port P | Only the first host of the authority was kept | Its ports become the parameter `port` | `lists_and_plus_signs_have_the_meaning_of_libpq` |
| The `reproduce:` command of a page or of `farm attach` ran the reader's checkout | They know no local path of the build | It names the build's URL, which `--executable` downloads | `endless_and_invalid_seeds_are_named_with_commands_that_reproduce_them` |
| That command had the placeholder `FILE` for a `--schedule` | The farm has the schedule only in the campaign's spec | It names the spec's URL, which `--schedule` downloads | `command_that_reproduces_a_seed_has_the_schedule_of_its_campaign` |

`prune_counts_what_it_deleted_before_an_error_of_the_store` covers an earlier fix that had no test.

**Not changed.** An older ledger shrinks only after a manual `VACUUM`. A coordinator
still caches up to 1 GiB of builds, and the growth of a long-lived worker was not examined.

## What an independent test of these fixes found

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One stalled response delayed a campaign by 6 minutes instead of 30 s | The first fix gave a download one deadline for its whole size | Each part of it has 30 s | `stalled_download_fails_whatever_its_size` |
| With a slow store, a repeated `run` retried without end | The client's timeout cancelled the check of the stored build | The check continues, and a retry takes its result | `build_that_takes_longer_to_read_than_a_request_waits_reaches_the_worker` |
| The file shrank only when the coordinator stopped | SQLite truncates in a checkpoint | A prune ends with one | `prune_shrinks_a_sqlite_ledger` |
