# A campaign with many recorded values blocked later commands

**Found by** an independent test of the farm: with 2 GB of verdicts on PostgreSQL, each request for the history timed out.

**Cause.** One request decoded every verdict, and saved the record only at the end, so each retry started again.

**Fix.** Verdicts are read in pages of 64, which also lets the runtime's other tasks run. The summary is saved after each 32 MiB, and a
retry continues there. Limiting the values to fewer seeds would have weakened the documented comparison.

**Cost.** One more commit per 32 MiB. `merge_expectations` still decodes verdicts under the write lock, for a range that overlaps
earlier ones only partly.

**Test.** `retention::record_of_a_large_campaign_continues_after_an_interruption`.

## The verdicts of earlier nights blocked a new range

An independent test of the farm ran 5 new seeds after 5,000 with 250 MB of verdicts, with PostgreSQL behind 100 Mbit/s. The client never got them.
One operation read every verdict of the build's earlier ranges to discard it, exceeded its 15 s, and was retried from the start.

The query now selects the range. It also returns the cursor's row, which shows a rollback, and the campaign's last row, so that a client without
a new verdict does not scan the same rows again. That costs one more lookup in the index for each page. The test is
`verdicts_of_other_ranges_take_no_space_in_a_page`.

An independent test of that fix found that a page still had no limit in bytes. With 1,100 verdicts of 200 kB on the same link, `farm attach` was
retried without end. A page now ends at 8 MiB (`page_of_large_verdicts_has_a_bounded_size`). That costs the lengths of up to 1,024 rows for each page.
