# A campaign with many recorded values blocked later commands

**Found by** an independent test of the farm: with 2 GB of verdicts on PostgreSQL, each request for the history timed out.

**Cause.** One request decoded every verdict, and saved the record only at the end, so each retry started again.

**Fix.** Verdicts are read in pages of 64, which also lets the runtime's other tasks run. The summary is saved after each 32 MiB, and a
retry continues there. Limiting the values to fewer seeds would have weakened the documented comparison.

**Cost.** One more commit per 32 MiB. `merge_expectations` still decodes verdicts under the write lock, for a range that overlaps
earlier ones only partly.

**Test.** `retention::record_of_a_large_campaign_continues_after_an_interruption`.
