# `farm prune` lost history and statistics, and ended running commands

**Found by** independent tests of the operator's tools and of the web pages.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The cause of a pruned campaign that nobody had read was `new` again | A history record was computed only when it was read | A prune computes each stale record first. The check shares the deletion's transaction |
| After `--drop-passes`, a reached marker was "never reached", and a vacuous campaign exited with 0 | Reports derive their statistics from the remaining verdicts | The transaction that deletes passes adds them to a stored summary, from which each report starts |
| A command ended with 404 for an unrelated campaign | Its history was being computed while that campaign was deleted | The prune has saved that record by then, so it is read instead. A later, partial result cannot replace it |
| A command that had just resumed a finished campaign lost it, and wrote no report for any test | The age was counted from the stop, and any error skipped the reports | A request resets the age. An error ends only its own campaign's part of the command |
| A failed `farm attach` left an earlier report in place | Only `run` removed it | Both do |
| "Deleted campaigns: 0" after an outage of the store | The store's error discarded the committed step's counts | Objects are deleted in a step of their own |

Omitting the statistics, with a note, would have been less code, but loses them. A summary stored before the deletion would need a
second mechanism for large campaigns; adding each page to it is atomic and bounded. Passes that an earlier release dropped are gone.

**Cost.** About 30 bytes per dropped pass remain. Passes are decoded, so a step deletes 500 instead of 20,000.

**Tests.** `relaysim-campaign/tests/ledger/retention.rs` and `farm::retention`.
