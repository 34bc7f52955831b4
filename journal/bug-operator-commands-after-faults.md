# Four commands of an operator failed after an ordinary fault

Found by independent tests of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After SIGKILL in the first start, every start refused the empty `farm.sqlite` | It looked like a truncated ledger | It is accepted if its revision file has 0 and it has no write-ahead log. Creating it under another name was rejected: the log of a deleted ledger would be applied to it | `coordinator_starts_after_a_first_start_that_could_not_write` |
| `farm prune` could not free the full disk of an embedded farm | It must commit before it deletes an object | It releases a reserve file, which costs 16 MiB | `prune_frees_the_full_disk_of_an_embedded_farm` |
| `copy-store` exited with 4 after an interrupted prune | It listed the verdicts of an unlinked campaign | It omits them | `store_at_an_http_endpoint_is_copied_after_an_interrupted_prune` |
| `s3://` with an `http` endpoint gave "builder error" | The library needs `AWS_ALLOW_HTTP` | The endpoint's scheme enables it | The same |
