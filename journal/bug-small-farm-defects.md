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
| That command had the placeholder `FILE` for a `--schedule` | The farm has the schedule only in the campaign's spec | It names the spec's URL, which `--schedule` downloads. An independent test got another farm's spec of that ID, so the URL has the digest too | `command_that_reproduces_a_seed_has_the_schedule_of_its_campaign` |

`prune_counts_what_it_deleted_before_an_error_of_the_store` covers an earlier fix that had no test.

**Not changed.** An older ledger shrinks only after a manual `VACUUM`.

## Memory, and the remaining leads

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An idle coordinator kept 347 MB after 20 builds of 60 MB | Its cache evicted expired builds only during the next download | A task evicts them | `idle_build_is_freed_without_another_download` |
| A worker's first contact with a paused coordinator took 30 s, which is a whole lease | The request for `/health` lacked the timeout of the exchange that it precedes | It has that timeout | `first_contact_with_a_paused_coordinator_has_the_timeout_of_an_exchange` |
| `ALL_PROXY=socks5://...` failed with "unsupported scheme" | A feature of reqwest was off | It is on | `socks_proxy_gets_the_connection` |
| A worker with a `noexec` `TMPDIR` failed attempts until each campaign had quarantined it | Nothing checked the mount | It exits at its start. A run cannot open a copy in the worker's memory, which is closed to protect the token | `worker_that_cannot_execute_its_builds_does_not_start` |
| A cargo alias with `"--features", "a dependency/b"` simulated the test without `dependency/b` | `cargo --list` prints an alias without quotes | A word with a slash after the features is one of them | `features_of_dependencies_survive_the_split_of_an_alias` |

**Not fixed.** A worker with four jobs kept 361 MB after five such builds with hangs, and 436 MB after 20. It frees their debug information, but glibc keeps that memory in each
thread's arena. Reading the whole build into one block that glibc unmaps failed `worker_needs_less_memory_than_the_size_of_a_build`. Reading only the debug sections into it reduced the growth in
`worker_frees_the_debug_information_of_a_build` from 176 to 75 MB, since the parsed tables remain. Both were undone, and that test is an expected failure.
`malloc_trim` needs `unsafe`, which the CLI forbids.

## What an independent test of these fixes found

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One stalled response delayed a campaign by 6 minutes instead of 30 s | The first fix gave a download one deadline for its whole size | Each part of it has 30 s | `stalled_download_fails_whatever_its_size` |
| With a slow store, a repeated `run` retried without end | The client's timeout cancelled the check of the stored build | The check continues, and a retry takes its result | `build_that_takes_longer_to_read_than_a_request_waits_reaches_the_worker` |
| The file shrank only when the coordinator stopped | SQLite truncates in a checkpoint | A prune ends with one | `prune_shrinks_a_sqlite_ledger` |

After `recheck`, that command still had the placeholder, because the schedule is only in the bundle. It now names the bundle, which `--schedule` accepts.
`recheck_runs_the_recorded_schedule_against_the_working_tree` runs it.

## What an independent test of the farm's promises found

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An interrupted command started from zero after one other seed had run with `--verify 0%` | That seed lowered the rate of the shared campaign | A request without a verdict to reuse gets its own campaign, and one with nothing to run lowers no rate. Any other still does, because it would lose its own verdicts | `interrupted_command_resumes_after_other_seeds_ran_at_a_lower_verification_rate` |
| A worker with 6 MB of results behind 4 Mbit/s repeated one exchange without end | Its timeout was 8 s at any size | A retry also has 1 s for each 100 kB, like an upload. The first try still costs 8 s | `retry_of_a_large_exchange_has_time_for_its_transfer` |
| `farm attach` reported a damaged ledger during `prune --drop-passes` | The pass at its cursor was gone | That is no error once the campaign's passes are pruned. The count of failures is still checked | `reader_continues_after_the_pass_at_its_cursor_is_dropped` |
| A coordinator that got `SIGTERM` answered 410 for intact bundles | It took a verification that the shutdown had cancelled for damage, for builds too | It answers 503, which is retried | `verification_that_a_shutdown_cancels_is_no_damage` |
