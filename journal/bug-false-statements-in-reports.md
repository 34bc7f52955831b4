# Three false statements in reports

**Found by** an independent test of the web pages. No fix has a cost.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The report of a campaign that Ctrl-C ended was headed "active" | It showed the ledger's state, which stays active for the resumption | A report file says "interrupted" |
| A campaign with other parameters was a plain "0%" among the rates | The rates were not compared with the current configuration | They have the same note as recorded values |
| A cause "did not recur", above two unconfirmed failures with it | Only verdicts counted | It is not listed then |

**Tests.** The last two of `crates/relaysim-report/tests/history.rs`.
