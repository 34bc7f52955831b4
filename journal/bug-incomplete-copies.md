# Two copies looked complete and were not

**Found by** an independent test of the operator's tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a wrong database in `--ledger-url`, `farm copy-store` copied nothing and exited with 0 | It created an empty ledger, which names no object | It creates none. It also refuses a ledger that knows none of the store's builds, such as one that the mistake left, or that of another farm | `copied_store_replays_without_its_bucket` |
| After a clean stop, `farm.sqlite` lacked the commits in its write-ahead log | The signal dropped the server's future, and nothing closed the ledger | The coordinator stops its writes, runs a full checkpoint and closes the ledger. It exits with 4 if that fails or takes 9 s | `ledger_file_is_complete_after_a_clean_stop` |

An independent test of backups found the second in another form. A backup that was copied over the data directory was combined with the newer
log that a stop had left there, and reads gave "database disk image is malformed". A killed coordinator still leaves a log, so the manual
restores into an empty directory.

The only other commands that open a ledger are `run` and the coordinator, which must create one. `run` already closed it.

**Cost.** One listing of the store's builds, and one checkpoint at each stop.
