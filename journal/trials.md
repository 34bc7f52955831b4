# Trials on a farm

## Problem

Shrinking a full-size failure takes about 30 replays on 8 cores, while the farm is idle. A diagnosis needs to run lists of variations there,
with low latency, and without effect on verdicts or the history.

## Options

| Option | Judgement |
| --- | --- |
| A second kind of lease, with its own queue and results | Not built. It would repeat expiry, duplicates, shares and downloads |
| A hidden campaign, with the list in its spec | Not built. Each worker would fetch all schedules: an estimated 60 MB for 200 trials of 2,000 faults |
| A hidden campaign whose seeds are indexes, and a row for each trial | **Built.** A worker fetches one trial per run. The rows are deleted when the list stops |

The scheduler needed four conditions: a late result is dropped, leases stay short, a result is urgent, and a worker with trials polls for their revocation.
The client visits results in list order, so the search has the result of a local one. Each list is fresh, so the wrong result of a faulty worker is not reused.

## Measurement

A `relay-chain` failure with 8 faults and runs of 15 ms, on a busy machine; two alternating rounds. Both gave the same schedule and rates.

| | Seconds | Runs | Lists |
| --- | --- | --- | --- |
| `--jobs 4` | 6.4, 5.8 | 384, 382 | |
| `--farm`, four workers | 6.0, 6.2 | 361, 361 | 17 |

The [wide search](wide-search.md) later replaced the list order by a stream of all outcomes, and a client now downloads only the bundles that it adopts.

## Open

- Workers share no prefixes between trials, as local runs do. With one trial per core and round, there is little to share.
- The list of a killed client runs to its end, and no command shows or cancels it. That is one round of a search, or up to 5,000 runs of `compare`.
- A list is cancelled as a whole, and idle workers find the next one only at their next poll.
