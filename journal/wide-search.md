# Searching with hundreds of jobs

## Problem

The [planner](shrinking.md#prefixes-and-a-planner) ended a batch at a failure probability of 40%, and adopted the first failure in list order. So 8 jobs were
less than twice as fast as one, and a farm's 200 would have been idle. The targets with 200 workers are 4 replays until at most 8 faults remain
(goal 2), and 10 until a cause's page is complete (goal 5).

## Design

- **A hypothesis** is a set of necessary faults, with the rates at which they fail unchanged, with another seed, and at earlier times. The prior
  draws the last necessary fault, and then earlier ones that share its host or kind, or are near the failure. Importance sampling conditions it on
  all passes and failures so far. So several failures of one round point at their intersection.
- **A round maximizes the expected best gain**, where gain is the logarithm of the reduction of faults times run length. The greedy choice tracks, per
  hypothesis and level of gain, the probability that no trial reaches that level. A trial that has ended discounts all levels, and a running one
  only those up to its own. One job thus gets safe steps in sequence, and 200 get bold and safe ones together, from the same code.
- **Candidates** are unions of 1 to 2,000 hypotheses within a window of time, the likeliest faults, and the complements of delta debugging. A fifth of the
  jobs run prefixes, whose value is information and not gain.
- **A round ends** shortly after its first failure, without the slowest tenth of the trials that ran beside it.
- **From 48 jobs, all faults are weakened at once**, by random powers of two, beside each single removal and small step.
- **`--causality` runs the branches of its next steps in advance.** The search sees only those that it asks for, so its result stays independent of the jobs.
- **The original's failure rate is a separate call.** It needs runs as long as the test, and only the recommendation needs it.

The planner is a function of the job count and the sequence of results. A local executor delivers them in the order of their estimated ends, so equal
`--jobs` give an equal result. A farm delivers them as they come. Ordering them there too was not built: each round would wait for its slowest worker,
and full-size runs have a p99 of 1.8 times the mean. An interrupted search resumes from its smallest failure.

## Method

An executor simulated any number of jobs on one core. It ran the real trials in the order of their estimated ends, and charged each 5 s plus its virtual
time. So the figures omit planning, a farm's delays, slow workers and local snapshots. The programs are the relay systems with 29 hosts, 12 sessions and
400 s. A failure has 1,800 to 13,000 faults, and fails after 27 to 400 s. A miss counts as twice the limit, which is 60 replays for one job and 20 for 8.
The old planner also spent one replay on the failure's path, which its figures omit.

## Results

Replays until at most 8 faults remain: the median, the geometric mean and the misses.

| Failures | Jobs | Old | New |
| --- | --- | --- | --- |
| 50 of `udp-system` (tuning) | 1 | 9.8, 9.2, 4 | 10.8, 8.6, 1 |
| | 8 | 6.2, 5.5, 5 | 3.1, 2.7, 2 |
| 18 of those, with the first version | 200 | | 1.1, 1.1, 1 |
| 20 of `tcp-system`, used for the fixes below | 1 | 20.2, 22.1, 6 | 22.8, 24.9, 7 |
| 19 other failures of `tcp-system` | 1 | 15.0, 14.1, 3 | 13.3, 16.4, 5 |
| | 8 | 8.7, 6.4, 2 | 4.1, 3.2, 3 |
| 10 of those, one per bug | 200 | | 2.3, and 2 misses |

One job is as fast as before, within the noise of about 20%, and has slightly more misses on `tcp-system`. That system is no longer held out for
one job: its first 20 failures showed a regression. The other 19 were used for one change, the last of the next table, which lowers the median with 200 jobs to 2.0.

With 200 jobs, those ten took a median of 7.0 replays (0.6 to 11) until the rate and the decisive window were known, with four further replays of the
small failure in sequence. That includes the two misses, and omits the original's rate. `--causality` took 1 to 3 rounds. The slowest are liveness failures
at 65 to 75 s: their check needs 60 s, so no run gets shorter, and every round costs a replay.

A farm of 50 jobs on an overloaded machine took 0.4 and 0.6 s for a round of very short trials, and 1.2 and 3 s for a first round. No full-size failure has been measured.

## On 200 workers

The simulated jobs omit planning, the farm's delays and slow machines, and one machine cannot run 200 full-size trials at once. The question for a cluster of 200 cores is whether
full-size failures then need a median of at most 4 replays to reach 8 faults, and 10 for a complete page.

3ae6b3ba ran on 25 machines with 8 jobs each (AMD EPYC, with other tenants), with full-size failures of seven bugs of `tcp-system`, once each. A replay was timed alone on the client's machine, as the better of two.
The page is that of `farm upload`.

| Failure | Faults | Replay (s) | Until 8 faults (s; replays; rounds with a gain) | Until the page (s; replays; its faults) |
| --- | --- | --- | --- | --- |
| `dirty_read` | 8,881 | 7.99 | 5.3; 0.7; 3 | 53.7; 6.7; 4 |
| | 2,220 | 1.55 | 3.5; 2.3; 3 | |
| `early_acknowledgement` | 3,096 | 0.78 | 1.1; 1.4; 1 | 7.6; 9.7; 1 |
| `fatal_lookup` | 3,673 | 1.53 | 8.2; 5.4; 2 | 59.0; 38; 2 |
| | 2,220 | 1.78 | 8.8; 4.9; 2 | |
| `missing_keepalive` | 3,742 | 1.92 | 27.3; 14.2; 7 | 56.9; 30; 2 |
| | 2,224 | 2.37 | 16.0; 6.7; 4 | |
| `reused_request_id` | 2,675 | 0.49 | 2.6; 5.3; 2 | 38.2; 77; 2 |
| `stale_watch_revision` | 3,740 | 2.40 | 32.8; 13.7; 8 | 79.2; 33; **345** |
| | 2,194 | 2.52 | 22.0; 8.7; 5 | |
| `volatile_deduplication` | 2,855 | 0.79 | 4.3; 5.5; 3 | 14.2; 18; 4 |
| **Median** | | | **5.4** | **30** |

**Both targets were missed.** The simulated jobs had assumed that a trial takes as long as a replay. The replay of 1.53 s took a median of 2.8 s (1.8 to 5.2) on the workers with eight at once, and a round of such trials took 4.1 s, because
it waits for nine tenths of them. The first search on the fresh workers took 4.8 s more, for the download of the build.

### What was wrong

| Finding | Change |
| --- | --- |
| A round waited for nine tenths of its trials | On a farm it also ends at 1.15 times the median of its longest trials. A fixed third of stragglers was rejected: on equal machines it discards results and saves no time. The median of all trials would cut off each long one |
| The best failure of a round was saved at the round's end | It is downloaded and saved when it arrives |
| Idle workers polled every 250 ms, once per round | 40 ms while a list of trials is or just was active, and still at most 1,000 polls per second in all |
| Liveness failures lost only a quarter to three quarters of their faults per round | Half of a wide round is random subsets, below |
| A search gave up after four stages without progress in all, which left 345 faults once | Halving the faults resets the stages, and a search that ends above 8 faults starts again from the original, twice at most |
| The rates of the original and of similar schedules need runs of 600 s, about 38 s | A diagnosis measures them only if no smaller schedule can be rechecked |
| The rate preceded the branches, because it could undo the last steps | A page keeps the smallest failure, so its rates run beside its branches and replays |

### Random subsets

The first guess was classic group testing: subsets with 50 to 90% of the faults, and belief propagation to rank the faults from their results. In the planner's model, with 8 necessary faults
scattered among 1,000, that took 200 jobs from 9 rounds to at most 3. Then 80 such trials per round ran on three of the real failures, each with about 2,200 started faults:

| Failure | First round | Second round, from about 1,100 faults |
| --- | --- | --- |
| `fatal_lookup` | **72 of 72 failed** | 54 of 72, the smallest with 64 faults |
| `missing_keepalive` | **72 of 72** | 53 of 72, the smallest with 64 |
| `stale_watch_revision` | 40 of 72 | 2 of 72 |

So the guess was wrong for two of them. A dense schedule has many sets of faults that give the cause, and their intersection says nothing. The hypotheses assume one set, near the failure, so they never tried a
small uniform subset. Half of the random subsets now have a log-uniform size from 6 faults to half of all, and the ranking uses only the rounds since the last one with a failure. The model then needs 4 rounds.
The third failure shows why a search can stall: most large subsets of the original fail, but hardly any of its smallest failing half.

### The second measurement

d9468a01 has all those changes, and ran on the same kind of cluster, once per failure. The replays have the times of the first table. No change was measured alone there.

| Failure | Until 8 faults (s; replays) | Before | Until the page (s; replays; its faults) | Before | Its removal, weakening, branches, later replays, and larger schedule (s) |
| --- | --- | --- | --- | --- | --- |
| `dirty_read` | 6.2; 0.8 | 0.7 | 14.0; 1.7; 2 | 6.7 | 6.8, 1.5, 3.9, 0.8 |
| | 2.6; 1.7 | 2.3 | | | |
| `early_acknowledgement` | 0.7; 0.9 | 1.4 | 5.8; 7.5; 1 | 9.7 | 0.9, 1.2, 2.0, 0.9 |
| `fatal_lookup` | 5.5; 3.6 | 5.4 | 32.2; 21; 2 | 38 | 10.9, 6.8, 5.7, 5.2 |
| | 5.8; 3.3 | 4.9 | | | |
| `missing_keepalive` | 13.3; 6.9 | 14.2 | 40.9; 21; 4 | 30 | 21.6, 3.2, 9.5, 3.0 |
| | 11.0; 4.6 | 6.7 | | | |
| `reused_request_id` | 1.9; 3.9 | 5.3 | 39.1; 80; 2 | 77 | 3.2, 4.8, 3.6, 0.9, 26.0 |
| `stale_watch_revision` | **117 faults after 60 s** | 13.7 | 50.9; 21; 3 | 33 | 25.0, 9.0, 11.5, 3.0 |
| | 10.3; 4.1 | 8.7 | | | |
| `volatile_deduplication` | 2.2; 2.8 | 5.5 | 39.8; 50; 1 | 18 | 5.0, 5.0, 4.4, 1.2, 22.9 |
| **Median** | **3.6** | 5.4 | **21** | 30 | |

**The search meets its target of 4, and the page misses its target of 10.** The first search on the fresh workers is omitted, as before; it took 5.3 s, and would make the median 3.7.
A round of a liveness failure now takes about 3.3 s instead of 4.1 s. `stale_watch_revision` reached 3 faults in one search and crawled in the other, whose small gains kept it from restarting.

`volatile_deduplication` got worse. Its search jumped over the schedules of 3 and 4 faults, so no slightly larger one failed often, and it measured the original's. A diagnosis now first tries all earlier
failures of its search, whose runs are short.

A liveness failure cannot reach 10 replays with these phases. Its runs never get shorter, and a busy worker needs 1.8 replays for one. Three rounds of removal, two of weakening and two of branches are 13 replays before the page's own three.
By subtraction, a page without weakening and without a larger schedule would have a median of about 17. That would lose the answer to whether a fault's duration matters, and was not built.

## Each change

| Change | Failures, jobs | Geometric mean before and after |
| --- | --- | --- |
| The first version, against the old planner | 18 UDP, 1 and 8 | 9.8 to 9.2; 5.9 to 3.3 |
| Half of the prefixes at even distances. The hypotheses alone removed one last fault per round, 38 times in a row | The same | 9.2 to 8.6; 3.3 to 3.5 |
| A quarter of the guesses get faults until they explain the passes, because no guess hits ten necessary faults | The same | 8.6 to 6.9; 3.5 to 3.1 |
| The last fault is drawn only beyond the longest passing prefix | 20 TCP, 1 | 30.2 to 33.6, which is noise |
| No unchanged rate below 0.1. A rate of 0.03 explained every pass, so the planner stayed bold | The same | 33.6 to 28.1 |
| The hosts of the failure's path as a ranking, for one more replay. **Not kept** | The same | 28.1 to 26.7, not counting that replay |
| The varied rates are factors of the unchanged one. Independent rates kept trying other seeds after the exact run had passed | The same; 50 UDP, 1 | 28.1 to 24.9; 9.9 to 8.6 |
| Weakening all faults at once, instead of one per round (the whole diagnosis) | 2 UDP, 200 | 7.9 to 3.7; 4.7 to 2.7 |
| The effort before giving up grows as runs get shorter | 1 TCP, 200 | From 116 faults to 4, after 1.1 replays |

Two mistakes cost faults rather than time. A round of weakenings first skipped its last tenth even without a failure, and those are the gentlest
ones: a result kept 6 faults instead of 2. Random divisors alone also missed a last factor of two.

## Open work

- The page's target needs cheaper trials or fewer phases. Workers could branch from a shared prefix, the branches could start from the unweakened failure while it is weakened, and one replay could write
  the windows and the capture.
- A search that gains a few percent per round should restart too. Subsets by kind of fault or tier of hosts were not tried, nor random subsets below 48 jobs.
- `stuck_circuit_breaker` and `uncancelled_migration` can stay above 100 faults. Most subsets lose their failures, perhaps because each needs an exact interleaving.
  Branching from a snapshot of a prefix would keep that.
- Planning a round takes 0.05 to 0.3 s on one core, while the workers wait. It could run during the previous round's last trials.
- With 4 to 8 faults, a wide search spends a whole round to learn that none can go. Weakening could start in that round.
