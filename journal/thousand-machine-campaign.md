# The campaign on 1,000 machines

This entry records how a campaign of 14,000 full-size seeds on one-core machines was sized, and what it does not show.
[The night of 50,000](full-night.md) came later.

| Measure | Result |
| --- | --- |
| Workers | 993. 100 of them and a coordinator were destroyed on the way |
| Verdicts, one per seed | 13,450 passed and 550 failed, with one cause |
| Duration, and its ratio to the total run time per worker | 1,475 s; 1.13, with the mean of 927 workers |
| Second runs on another machine | 3,390, with no hash mismatch |
| Replays of random failures outside the farm | 10 of 10 matched |

## Rehearsals

| Workers | Campaign | Result |
| --- | --- | --- |
| 20 | 100 full-size seeds of 50 virtual seconds, 6 restarts | 37 s; 28 failures, one group |
| 100 | 200 full-size seeds, default build (42af97d) | 296 s; mean run 79 s; 5 failures, so the default 20 restarts make the bug rare enough |
| 100 | 1,000 small seeds, all verified, profile-guided build (f438363) | 11 s; no mismatch |

## Size

50,000 seeds with 7% reruns at 72 s need about 1,100 core-hours. 722 were available once the machines had started, which
took 245, and about half an hour of wall time. The choice was between a long campaign that is cut off and a shorter one
that completes. A complete one shows the tail, with straggler duplication and the last reruns, so it had 14,000 seeds.
Verification was raised from 7% to 21% of passes, to keep more than 3,000 comparisons across machines.

## Faults and duration

20 workers were destroyed after about 315 s, the coordinator that the client used after 435 s, and 80 workers after 555 s.
The ledger showed exactly 100 lost workers, and the client moved to another coordinator without a message.

Completed runs took 1,205,537 s in total. The target is 1.1 x (total / workers) + 120 s. With the time-weighted 927 workers
that is 1,551 s, and the measured 1,475 s meets it. With the initial 993 it is 1,455 s, which is missed by 20 s.

## Run time

Passing runs took from 34 to 162 s, with a mean of 72 s and a p99 of 117 s, although seeds differ by only a few percent in deliveries. 20% were under 60 s. The
spread is therefore the machines', and a p99 under 60 s needs the whole run to be twice as fast (speed.md).

## Afterwards

The remaining 893 workers ran 50,000 small `relay-chain` seeds with `all_faults=true` (4033be9, 100 sessions, triggers
included) in 38 s. All passed, with 2,386 second runs; 12% of 688,882 faults never fired.

On one machine, a single load generator with 10,000 connections and 8 jobs executed only 1,150 trivial seeds per second. The
likely cause is that each child inherits and closes 10,000 descriptors. Ten generators with 1,000 connections and 2 jobs each
reached 6,000 per second, and 3,300 over 1,000,000 seeds while a build competed for the cores.

## Not shown

The members of the replicated stack were not disturbed here (farm-fault-check.md). Processor models were not recorded, and
all machines that were inspected had the same one, so different processors are covered only by emulation.

## After the third pass of speed work

50,000 seeds would now take about 600 core-hours, and starting 1,000 machines about 200 more. That was too
expensive, so the run time was measured on 200 machines, all of family 26. The processors of the large campaign were not recorded, so
its times are not directly comparable.

| Commit | Campaign | Passing runs |
| --- | --- | --- |
| 67520e7 | 200 workers, of which 20 and a coordinator were destroyed. Cancelled at 2,004 of 4,000 verdicts, to profile the slow machines | Mean 41.2 s, p99 62.9 s, maximum 90 s. On the 180 surviving workers, p99 62.6 s |
| cba92a4 | The same 180 workers, 4,000 seeds, no faults | Mean 40.4 s, p99 60.2 s, maximum 71 s |

The one change between them was chosen on these same machines (speed.md). The second p99 stood at 59.2 s after 2,700 passes, so it
is within noise of the target, on either side. The campaign was not repeated. The two builds gave equal hashes for all 2,004 common
seeds.

## After the fourth pass

One campaign of 4,000 seeds ran at 8bf6012, on 180 new machines of family 26 that had no part in the tuning. Passing runs had a mean of
37.1 s, a p99 of 53.2 s and a maximum of 70.6 s. One machine had 7 of the 11 runs over 60 s.

The p99 fell by 12%, but side by side the new build is only 6-8% faster (speed.md). The rest is the load of different machines at a
different time, so the earlier machines would probably have given 55-57 s.

That campaign beside the large one. Both had a profile-guided build, and the command is that of the first column:

```sh
cargo relaysim run relay_chain --farm URLS --seeds 0..4000 --verify 7% --parameter size=full --parameter bug=true
```

| Measure | Run time: commit 8bf6012, family 26 | Scale: an earlier, slower version |
| --- | --- | --- |
| Workers | 180 | 993. 100 of them and a coordinator were destroyed on the way |
| Verdicts, one per seed | 3,850 passed and 150 failed, in one group | 13,450 passed and 550 failed, in one group |
| Duration, and its ratio to the total run time per worker | 934 s; 1.07 | 1,475 s; 1.13, with the mean of 927 workers |
| Wall time of a passing run | Mean 37.1 s, **p99 53.2 s**, from 16 to 71 s | |
| Second runs on another machine | 413, with no hash mismatch | 3,390, with no hash mismatch |
| Replays of random failures outside the farm | 6 of 6 matched | 10 of 10 matched |

11 runs took over 60 s, on 5 of the 180 machines. The other tenants' load causes nearly all of the spread.
