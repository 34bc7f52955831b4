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

The first version ignored the other runs, and gave a false `resolved`. A bug needed the configuration of odd seeds, and failed 50 of 100. In the next build those
seeds panicked earlier for another reason, so 8 even seeds passed, which sufficed. Such runs are not missing at random, and now count as failures in the test:
at 50 of 100, 14 of 16 must pass. The cost is that a schedule whose trigger often does not fire proves nothing. The other cause hides the bug from the campaign's own seeds too, so its passes then resolve nothing either.

A schedule could also resolve a cause on build C after it had passed on build B, where a seed had the cause. The trend now keeps that recheck, whichever of the two
came first, and ignores later passes with its diagnosis ID. A flag per cause would have discarded the new schedule of a returned cause too.

The cause then stayed without a usable schedule. Closing the diagnosis in the next campaign would not suffice, because a rare cause may not occur in that one. So the campaign that has
both the seed and the passes diagnoses the seed: a cause with an open diagnosis waits for its recheck, and the rechecks start before the request that makes the coordinators look for causes.

## Measurements

All on a farm of separate processes with a debug CLI, on a machine with a load average of 60 to 100, so the times are upper bounds.

`udp-system` at the small size with three of its bugs at once, 8 workers, and the narrow planner. The 4,000 seeds took 83 s; the diagnoses were not timed.
An earlier commit lacked `stale_table_reply`, and the next night's build lacked `deferred_table_write`.

| Cause | Seeds | Necessary faults | New seeds that fail | Earlier commit | Next night, 1,000 seeds |
| --- | --- | --- | --- | --- | --- |
| `reused_channel` | 2,108 | 1 of 17: a restart of an edge | 41 of 100 | Has it | `ongoing` |
| `stale_table_reply` | 358 | 3 of 71: a hold, a delay of the controller, a power loss of an origin | 100 of 100 | Lacks it, so the range is right | `ongoing` |
| `deferred_table_write` | 952 | 3 of 145: three stops, one of the controller | 79 of 100 | Has it | `resolved`, 0 of 16 |
| A stall that ended with the same fix | 8 | 4 of 149, with two stops of the controller | 14 of 100 | Has it | `resolved`, 0 of 74. The night's 171 passes would not have sufficed |

Two such nights were repeated with the wide planner and the stricter rules (d8cb0cb1), on 3 workers with 2 jobs each. The first had 1,500 seeds, and took 103 s with its diagnoses.
`farm prune --older-than 0s --include-failures` followed each night. After both, the four first bundles replayed, and their pages and captures loaded.

| Cause | Seeds | Faults on its page | New seeds that fail | Next night, 800 seeds without `deferred_table_write` |
| --- | --- | --- | --- | --- |
| `reused_channel` | 793 | 2 of 83: power losses of the controller and an edge | 87 of 100 | `ongoing` |
| `deferred_table_write` | 374 | 5 of 198, ending with a power loss of the controller | 100 of 100 | `resolved`, 0 of 16 |
| `stale_table_reply` | 118 | 6 of 270, with two restarts of an origin and a power loss of the controller | 100 of 100 | `ongoing`, **with a new diagnosis** of 5 faults |
| The stall that ends with the same fix | 4 | 4 of 257, ending with a power loss of the controller | 100 of 100 | `resolved`, 0 of 16 |

The third row is the distrusted schedule, unplanned: the first schedule passed on the second build, probably because it relied on the fixed bug.
The pages also had more faults than necessary. As `shrink` does, the diagnosis undid its last steps where that raised the rate, and the page called the result "necessary faults".
It now shows the smallest failure, and offers the other schedule for regression tests and rechecks.

With that change (2d7bbb3b), the same two nights took 88 and 34 s, and had the same statuses, the second diagnosis and the same results after the prunes. The four pages had 1, 3, 8 and 3 faults, which
fail 27, 18, 5 and 1 of 100 new seeds. The two resolved causes were rechecked with larger schedules that fail 79 and 23. The 8 faults are only a local minimum: an earlier night had 3 for that bug.

A second diagnosis first named a false range of builds, because its schedule passed on earlier builds that had the cause through other faults. A diagnosis now stores the campaign since
which its cause has been unresolved, and a pass from then on makes the range unknown.

A ledger and a profile-guided build of 29d8267f had one full-size `relay-chain` failure, at 174 s with 40 faults. After the upgrade, `farm diagnose` took 719 s with 6 workers and the wide planner.
The two necessary faults were known after 5 s. Trials that removed or weakened them in vain took 400 s, the rates 220 s, and the branches 45 s.
Its first capture exceeded 32 MiB. An eighth of that window had 3.6 MB and lost the start of the decisive window, so the length now follows from the measured size.

One diagnosis of a trivial test is about 550 trials in 13 lists, and took 10 s with 3 workers. An uploaded `relay-chain` failure with 2 shards went from 8 faults to 2.
`SIGTERM` ended a planning worker in 0.1 s, and another had its job within a second.

## Open

- The delay of a night's last verdict by diagnoses is bounded by the limit, but has not been timed. [The times on 200 workers](wide-search.md#the-second-measurement) are from an idle farm.
- The lists of a lost planner run to their end. The ledger does not record which diagnosis a list belongs to, so a worker's token can also cancel the list of another diagnosis.
- A client that dies between its submission and the request for diagnoses leaves a campaign without them, until `run` is repeated or `farm diagnose` is used.
- Only the last 8 earlier builds are tried, all at once. A bisection would reach further back. `farm prune` deletes the builds of passing campaigns, which are the ones that a range needs.
- The entries of the decisive window and the capture are two or three replays in sequence. One replay could write both.
- The checker and the farm's simulation do not know diagnoses, so their runs turn them off.
