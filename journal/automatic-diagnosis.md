# Automatic diagnosis

## Problem

After a night, an engineer had a bundle with thousands of faults. Shrinking it and finding its decisive window took about 30 replays on 8 cores,
while the farm was idle. A fix of a failure of 1 seed in 50,000 showed as `resolved` after about twenty nights.

## Who plans

A search alternates between lists of trials and replays whose output it reads: the path to the failure, the log, the packets.

| Option | Judgement |
| --- | --- |
| The client | It ends with the last verdict, and CI kills it |
| A coordinator | It must not execute a build, so each replay would need a remote form, and the planners two interfaces. Two coordinators would need an election |
| A worker, with a table of claims | A second kind of lease, and a second poll by every worker, also on a farm that diagnoses nothing |
| A worker, as the only seed of a hidden campaign | **Built.** Expiry, attempts, cancellation and the download of the build exist already, and it calls the functions of `shrink` and `explain` |

A job that held its core would deadlock a farm of one core, and count against the share of its own trials. So its lease has no core, and a worker gets
one such lease at a time. Its replays then compete with the worker's seeds. Taking the worker's permit for them was rejected: a leased seed would wait for several replays.

Stable idempotency keys would let a second planner repeat the first one's lists without running them. They need a planner that is deterministic, also in
its width and its timeouts, and lists that were not cancelled. A job instead reports its smallest bundle every 5 s, which the page needs anyway, and the next attempt starts from that.

The worker sends the explanation as data, and the coordinator renders it. Stored HTML would have let a worker's token write pages.

## The share

The first version gave the diagnoses a weight of 1/8, and so every idle core. At the end of a night most cores are idle, and waiting trials precede
duplicates. In the scheduler's test, trials took 75 of 80 cores beside the last 5 seeds of a night, whose second executions and stragglers would then have waited for them.
The weight became a limit that holds while any campaign is active. The cost is idle cores in that tail. The width of a search follows the limit, divided by the active diagnoses.

## What is diagnosed

The first plan derived `new` and `returned` from the history at each new cause. Two concurrent campaigns then both have a new cause, and a cause
that predates the feature never gets a diagnosis. The rule is now: a cause without an open diagnosis. A campaign closes those whose causes were resolved before it.
Each coordinator reads the failures of the campaigns that asked, and a unique key keeps the result single.

The request is a second call after the submission, so the same call diagnoses a campaign of an earlier release.

## Rechecks

"Zero failures are less likely than 1%" is Fisher's exact test against the measured counts, not the power of the estimated rate. With 4 of 4, that power would accept one pass.

| Rate on the diagnosed build | Passes that are needed |
| --- | --- |
| 100 of 100 | 1 |
| 4 of 4 | 5 |
| 50 of 100 | 8 |
| 3 of 100 | 361 |
| 1 of 100 | Over 500, so it is not run |

A recheck runs twice that number, and at least 16. Only a pass in which every fault fired counts, so its runs have no cutoff.
