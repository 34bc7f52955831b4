# The farm's limit on real machines

**1,000 real workers gave 55,000 to 74,000 verdicts/s, and were 91% busy between the start and the tail, outside the failover.** The checker found no broken promise. Over the whole run they were only 67% busy. The first
attempt found a livelock that no test on one machine had shown.

## Question

Mock workers on one machine show [what the ledger can take](ledger-limits.md), but not whether 1,000 real workers stay 85% busy with seeds of about 15 ms, over a network and
on PostgreSQL with its standbys. Nor do they show whether every promise holds when a coordinator, the primary and 10% of the workers are lost at that load. That needs 1,000 cores for five minutes.
After the first attempt, a second had to show whether the fix of its livelock holds at that size.

## Method

125 machines of 8 cores ran eight one-job workers each, with empty caches. The three members of the replicated stack and the two coordinators had 4 cores each, and the clients and the recording proxy shared 8.
All were AMD EPYC machines whose hosts had other tenants. Five clients submitted adjacent ranges of one `--pgo` build, with the default verification and diagnosis. One of them, with half the seeds and half the priority, printed every verdict.

```sh
relaysim run relay_chain --farm URLS --executable BUILD --seeds RANGE --parameter duration=185s --parameter session_count=5 --parameter bug=true
```

A seed took a mean of 12.7 ms. The first attempt had `duration=150s`, and the same mean on its machines.

## Results

| | First attempt, 680f3379 | Second, 277c162b |
| --- | --- | --- |
| Verdicts; failures | 19,800,000; 8,350 | 18,900,000; 6,306 |
| A coordinator lost power, for 30 s | At 95 s, without a visible effect | At 90 s, likewise |
| The primary lost power | At 165 s; about 30 s without a commit | At 155 s; 32 s without a commit |
| 104 workers were destroyed | At 255 s | At 230 s |
| 16 workers were paused, to provoke late results | No | From 270 to 335 s |
| Busy share per 10 s, from 40 to 320 s, without the failover | 85 to 98% | 73 to 97%, with a mean of 91% |
| Verdicts per second in those intervals | 48,000 to 79,000 | 55,000 to 74,000 |
| Duration | **688 s, and only after most workers were killed** | 397 s |
| Second runs; mismatches | 1,008,474; 0 | 950,013; 0 |
| Replays of random failures | 100 of 100 | 100 of 100 |
| The cause's diagnosis, beside the campaigns | Complete; its last trial ended at 75 s | Complete; 71 s |
| Requests; failed ones; violations | 203,999; 49,839; 0 | 234,388; 35,949; 0 |

The first check took 8.5 minutes and 12 GB for a history of 5.4 GB.

## The livelock

With about 370 seeds left, the first attempt's exchanges began to time out after 15 s, and were repeated unchanged. One machine had slowed to 70% steal time, so its leases had been duplicated, and its results came late.
Each late result read and decoded thousands of merged rows inside the write transaction. [The fix](ledger-targets.md#late-results-stalled-a-farm) reads only rows that can have the seed, and bounds a transaction.

**The checker passed that history,** because it has no promise about progress, and the campaigns did finish once the workers with late results were gone. Only its `max_stall_ms` of 148 s showed the defect.
The mock workers had never combined late results with several ranges of one result set.

## Where the time went in the second attempt

| | |
| --- | --- |
| Duration | 397 s |
| The limit: the executions' 253,977 s for each of 954 live workers | 266 s |
| Half and 90% of the workers had started a run | 25 and 38 s |
| Half, 90% and all had ended their last run | 391, 392 and 397 s |
| The surviving machines from 45 to 150 s: computing, kernel, steal, disk, idle | 69, 23, 4, 0 and 4% |
| The same from 195 to 320 s; from 345 to 395 s | 66, 22, 3, 0 and 9%; 19, 7, 2, 0 and 72% |
| The busier coordinator; the database's members with under 10% steal time | 65 to 73% idle; 69 to 87% idle |

By the busy shares, the 131 s above the limit are roughly 30 s of downloads through the one proxy, 35 s of failover, 20 s between leases and 45 s at the end.

**The end is slow, and its cause was not established.** From 320 s the busy share fell below 85%, with 1.6 million seeds left. The paused workers returned at 335 s, and a coordinator then waited for the ledger's lock.
The surviving member that had over 50% steal time may have been the primary. Leases also shrink towards a campaign's end, so the same verdicts need more transactions.

## Open work

- Profile the coordinator and the primary during the last minute of such a campaign.
- A quarter of a worker's time is in the kernel, probably for the fork and the page faults of each seed.
- Give the checker a promise of progress: no stall that is much longer than the faults in the history.
