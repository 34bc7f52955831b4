# The night of 50,000 full-size seeds

**29d8267f ran the night in 56 min 49 s on 1,000 workers, with one verdict per seed and no mismatch.** A passing run took a mean of 57 s, but its p99 was 90 s, so
one core does not hold the 60 s for each seed.

## Questions for the night

Only 1,000 real workers answer these, and 125 machines of 8 cores are the cheapest way to have them:

1. Does each of 50,000 seeds get exactly one verdict while a tenth of the workers is destroyed, a tenth is cut off and the primary loses power?
2. Do at least 3,000 second runs on other machines give equal hashes, and do 100 failures replay outside the farm?
3. Does the night end within 1.05 times its executions' time per live worker, plus 2 minutes? If not, what do the workers wait for?

## Method

The [rehearsal's](#the-rehearsal) commands and roles, with `--seeds 0..50000`, on 125 worker machines of 8 cores. The client and the recording proxy had 8 cores, and
each coordinator 4. The 112 worker machines that survived were AMD EPYC of family 25, model 17. Their hosts had other tenants. 32 other seeds ran first on two
machines, to test the set-up; that campaign uploaded the build. The other workers then started together with the submission, with empty caches.

| Seconds after the submission | Fault | Effect |
| --- | --- | --- |
| 565 to 625 | 13 machines, with 104 workers, were cut off | The busy share fell to 93% |
| 775, until 835 | The primary lost power, and then returned as a standby | No commit for 19 s. The busy share fell to 89% |
| 1,107 to 1,118 | 13 other machines, the last by number, were destroyed | 104 leases were lost in the whole night |

## Results

| Requirement | Measured |
| --- | --- |
| One verdict per seed | 50,000 distinct seeds: 48,140 passed, and 1,860 failed with one cause. The checker found no violation in 566,846 requests, of which 28,410 failed |
| No mismatch in 3,000 second runs on other machines | None in 4,251, of which 4,219 ran on another virtual machine |
| 100 random failures replay outside the farm | All 100, on the client's machine. All bundles could be downloaded |
| The cause is diagnosed | Later, because 29d8267f has no automatic diagnosis: c06500ad opened a `pg_dump` of the ledger, and `farm diagnose` took 189 s with 6 jobs on an overloaded machine. 2 of 40 faults remain, a restart of an edge and loss on an origin, and they fail 48 of 64 new seeds |
| At most 1.05 x 3,204 s + 120 s = 3,484 s | 3,409 s |

## Where the time went

| | |
| --- | --- |
| The profile-guided build from a fresh clone, with the release CLI, while other builds started on the 32 cores | About 10 min, before the submission |
| Duration, from the submission to the report | 3,409 s |
| The farm's limit: the executions' 2,978,482 s for each of 930 live workers | 3,204 s |
| The hardware's limit: the same, with each run at [its limit](where-the-time-goes.md#the-limit) of 21 s instead of 57 s | About 1,180 s |
| Half, 90% and all of the workers had started a run | 88, 115 and 127 s |
| Half, 90% and all had ended their last run | 3,306, 3,333 and 3,409 s; the long tail is 76 s |
| Until 90% of the verdicts, the surviving machines: computing, kernel, steal, disk, idle | 94.8, 0.9, 1.1, 0.0 and 3.2% |
| The same without the first 130 s | 97.5, 0.9, 1.1, 0.0 and 0.6% |
| Idle share of the coordinators; of the database's machines | 85%; 67 to 74% |
| A passing execution: mean, p50, p99, maximum | **57.2, 56.1, 89.7 and 124.5 s**; 35% of the passes exceed 60 s |
| A failing execution: mean | 22.9 s |
| Mean of a pass per machine: fastest, tenth percentile, median, ninetieth, slowest | 42, 49, 57, 70 and 91 s |
| Why the last was last | Seed 49220 ran three times. Its second execution took 85 s, and its third started when that ended |
| The ledger: batches with the failures' rows; the build and the bundles | 19 MB; 84 MB |
| Cost, with the start of the machines and the checks | 948 core-hours |

The workers computed, so the run's own time is the night's cost. **The machine decides the p99, not the seed:** the passes have 5.7e7 to 6.1e7 deliveries, while
the machines' means differ by a factor of 2.1. Steal time does not show that: in the first 32 seeds, two machines with under 2% of it needed about 40 and 90 s per run.

The 205 s above the farm's limit are about 80 s of downloads, about 100 s after half of the workers had ended, and the faults.

- **The downloads were a wrong guess.** 80 workers had started within 8 s, and the plan had no cost for 1,000. Each fetched 17 MB through the one recording proxy, which
  buffers a whole response, so 634 requests timed out after 30 s on both coordinators and were repeated. That wasted about 22 core-hours. How much of it a farm
  without the proxy would lose was not measured.
- The estimate of 905 core-hours was 5% low, although the runs were 3% faster than in the rehearsal.

## The rehearsal

### Questions

One machine cannot answer these:

1. How long does a full-size `relay-chain` seed take on a farm machine that runs eight at once? The night fits 900 core-hours only below 59 s.
2. Does the new ledger keep its promises on separate machines, with the replicated stack, when workers are destroyed and cut off and the primary loses power?
3. What do the start of the machines and the last seeds cost?
4. Which processors do the machines have, and what does the build gain on them against 7153d485?

### Method

f133d490 ran on 16 virtual machines whose hosts had other tenants, for 40 core-hours in all.

| Machines | Cores each | Programs |
| --- | --- | --- |
| 10, all AMD EPYC of family 25, model 17 | 8 | Eight workers with `--jobs 1`, named `machineN-0` to `machineN-7` |
| 3 | 2 | The replicated stack |
| 2 | 2 | A coordinator |
| 1 | 4 | The client, and the [recording proxy](../docs/farm-check.md#on-separate-machines) of all requests |

```sh
relaysim run relay_chain --farm URLS --executable PGO_BUILD --seeds 0..1000 --parameter size=full --parameter bug=true
relaysim-farm-check timings --history history.jsonl
relaysim-farm-check check --history history.jsonl --farm URL --max-replay-count 100 CLIENT_OUTPUT...
```

The campaign was submitted 51 s before the workers started, so that they did not wait for the stack or the upload. One of their machines was destroyed after about 140 s, and
another was cut off for 60 s from 220 s. The primary lost power at 360 s, and returned 40 s later. Ten machines instead of a fiftieth's three make one machine a tenth of the workers.

A second campaign then ran 100,000 seeds of [the farm's simulation](farm-simulation.md), as a workload of short seeds. A coordinator and the new primary lost power,
one machine was paused for 45 s, and the workers of another were killed.

### Where the time went

| | 1,000 full-size seeds | 100,000 short seeds |
| --- | --- | --- |
| Verdicts | 961 passed; 39 failed, with one cause | 99,846 passed; 154 failed |
| Duration from the submission; from the workers' start | 944 s; 893 s | 531 s |
| The farm's limit: the executions' 61,724 s per live worker, of which there were 73 since their start | 843 s | |
| The hardware's limit: that, with each run at [its limit](where-the-time-goes.md#the-limit) of 21 s | 300 s | |
| Half, 90% and all of the workers had started a run, after their own start | 5, 7 and 8 s | |
| Half, 90% and all had ended their last run, from the submission | 911, 934 and 944 s | |
| Seven machines without a fault, in the first 820 s: computing, kernel, steal, disk, idle | 97.4, 0.5, 1.5, 0 and 0.6% | |
| Busy share of the workers per 10 s: outside faults; during the failover | 100%; 93 to 99% | 92 to 99%; 0 to 14% for 20 s |
| A passing execution: mean, p50, p99, maximum | **59.0, 58.3, 78.7 and 83.6 s**; 42% of the passes exceed 60 s | 0.30, 0.27, 0.88 and 2.1 s, with the failures |
| A failing execution: mean | 21.8 s | |
| Why the last was last | It was among the last to start, and took 70 s | |
| Second runs; those on another virtual machine | 88; 70 | 5,102 |

The workers are busy, so the run's own time is the night's cost. The failover cost the full-size seeds little, because a worker only needs the ledger between two runs.

The checker found **no violation** in 83,317 requests, of which 3,739 failed. 18 leases were lost, 32 results were rejected, and the longest stall was 33 s. It downloaded
195 bundles, and 100 random ones replayed outside the farm. No hash differed.

The short seeds took 640 bytes each in PostgreSQL, with their markers, their counts of faults and any dead rows. The history took 23 MB for the first campaign, so the night's will have about 1 GB.

### The processor

7153d485 and later builds, all with `--pgo`, alternated on one core in slices of 0.1 s. Each figure is one run of one seed.

| Build | Machine | Virtual seconds | Speed against 7153d485 |
| --- | --- | --- | --- |
| d206ca7b | Two of four cores busy | 600 | 1.01 |
| f133d490 | The same | 600 | 1.04 |
| 3d91ec8e | All eight busy | 400 | 1.09, 1.10, 1.10, 1.11 |

**A wrong guess:** f133d490 had gained 1.16x in runs of 80 virtual seconds. Short runs overstate the gain, so time the night's build at full length.

### The cost

| Part | Core-hours |
| --- | --- |
| 50 times the executions | 857 |
| Runs that the faults destroy, and the idle workers during the last minute | About 15 |
| Adding 125 machines: the ten here cost 9 core-minutes each | About 20 |
| The stack, the coordinators and the client for an hour | About 15 |

That is about 905 of 1,000 core-hours, and leaves just under a tenth to spare. The builds after f133d490 are some percent faster.

## Open work

- Seed 49220 lengthened the tail by 35 s. Its third execution was probably a duplicate of the slow second one, and a seed with a holder got no lease for its verdict.
  Three workers on one machine reproduced that. Two passes now revoke such a duplicate.
- The recording proxy should stream downloads.
