# Checks across shards, and the end of a run

## Problem

A test that checks several hosts, such as "one leader per term", shared an `Rc` with them, and so needed one shard. Both relay systems
did. Shards also ran past the last client's return, and each check at the end of a run needed a log by tick to undo that. Three had none:
a host's write of a static up to 15 ms after the end was a usage error, and coverage and missing files included later work.

## Monitors

Only the last option was built.

| Option | Drawback |
| --- | --- |
| A host with a fault-free channel | It gets an address and matches `*`, so adding a check changes the faults. The values of the last lookahead stay unread, and a bad one passes |
| A function in the supervisor, which fails the run at the value's tick | The supervisor is up to 512 rounds behind. By then the shards have overwritten the last events and the fault totals of that tick |
| A function in every shard, like the fault generator | Every shard pays for it |
| A function in shard 0, called a fixed 20 ms after each value, and for all remaining values at a pass | A failure is up to 20 ms later than its value, so a note names the sender and the time |

The delay is the longest lookahead, so it does not depend on the shard count. Values are serialized with postcard for every count: `Copy` would
admit a reference into one shard's heap. Each value is two events, and its hash is in the sender's chain. The queue is on the run's heap, because
an address of the side heap must not reach the run's stack.

A monitor has no timer. A timer of the test would either hide every deadlock or need a tick that all shards know to be reached. The relay systems let
their client send a value each second instead. Their hosts report progress at most every 250 ms.

An invariant of one host is due when that host's hash chain has changed, which needs no hook in the executor. A filter runs in its sender's shard. Its
closure is a block of the set-up function, so the detector of shared state finds one that counts the packets of two shards.

## Filters that draw random numbers

All filters and monitors of a shard ran on the test's thread, with its stream of entropy. So a filter that called `rand`, or iterated a new `HashSet`, gave another hash with another shard count.
And a filter that read a static which hosts of other shards modify passed with 4 shards, and was `shared_static` with one.

| Option | Drawback |
| --- | --- |
| A usage error if two shards modify one thread-local of the test | A monitor that creates a `HashMap` would forbid one in every filter |
| A process for the filters of each sender | Filters would lose the test's statics, and the checks for a wrong copy assume one process of the test |
| A thread of the test's process and a stream for each sender | Chosen. A filter no longer sees a thread-local that the set-up function has set |

Two wrong guesses followed. ahash counts its hashers in a static, and foldhash has its state in one unless it has the feature `std`, which hashbrown omits. The build now moves both to the thread.
And the seed of ahash's counter advanced the keys of whichever thread used ahash first. Other statics are covered by a rule: a shard publishes which guarded pages its checks have used and which it has
modified, and a use and a modification in different shards are a usage error.

## One end for a pass

| Option | Drawback |
| --- | --- |
| A log by tick for each check | Three were missing, and coverage counters cannot be logged. The monitors' last values could not be checked, because no shard knew the end |
| End every run one lookahead after the last client | A server that fails when its client leaves would fail tests that pass today |
| A shard without a running client runs a tick only once a shard with one has reached it | Chosen. It costs slack between those two shards, and nothing where each shard has a client |

A leader publishes one word [per tick](shard-rounds.md). What a follower reads from it is the lesser of its next tick and the end, which does not depend on timing.
All shards then run the same final code as one shard does. That removed the saved summary of each shard's last client, and the client counts in the headers.

**A wrong guess.** A follower advanced its clock to the end with one step, because no event was pending. But the check of a cancelled timer is no pending
event, and stops the clock. The run then passed at that earlier tick, before its last clients had returned. No test in process had such a timer; the second
seed of `signalling` under `cargo xtask compare-shards` did. The supervisor now asserts that all shards pass at one tick.

The cost of following was not measured by itself.

A failure still cuts the shards that have run ahead, so the coverage of a failing seed includes up to one lookahead more. Preventing that would need a barrier per tick.

## Ties

Failures of one tick were ordered by the position of their turn, which restarted whenever the run queue was empty. An instant is a nest of loops: turns, idle
waiters, CPU waiters, filters, deferred updates, overflow. Each serves all hosts at once when the inner ones have no work. Other hosts can add iterations, but cannot
move a host's work to another one, so the vector of iteration counts orders failures as one shard would. Filters saw packets in the order of sending, which a shard
cannot report, so they now see them by a seeded rank of the sender.

One shard noticed a modified static of the test at its next switch, which could be seconds later, and a shard noticed it at the end of the instant. Both now check at
the end of each instant. A switch notices it after the next host's poll event, so the hash of a `shared_static` omits its last instant.

## Triggers on one host

Every shard applies every fault, because senders read the destination's network faults. A fault that changes only one process needs no other shard, so the shard of
that host now counts the trigger and applies it alone. Three things had to follow:

- A triggered fault flushed the deferred acknowledgments and the filter queue of all hosts. Such a confined fault no longer does, for any shard count.
- A fault is local only if its delay is below the lookahead. The generator's never is, so its saved schedule gives each shard the same work, and the same addresses.
- The supervisor recounts the fault statistics from the shards' logs of transitions.

DNS faults were confined at first. An independent test then found another hash: a sender aggregates TCP segments only if the destination has no network fault of any kind.

## The replay of a finite hang

A replay ends after the recorded poll, which it finds by its event count. A shard knows only its own count, so a sharded summary now records that count and the shard.

## Checks

`cargo xtask compare-shards` ran each seed with 8 shards, and its saved schedule with 1, 2 and 3. It compares the hash, the end time, the kind and the cause.
All runs were small, in quick builds, at a load average of 90 on 32 cores. After the fix above, none of 2,131 seeds differed.

| Program | Seeds | Failing |
| --- | --- | --- |
| The seven benchmark programs | 889 | 70 |
| `relay-chain`, also with all faults and with its bug | 252 | 11 |
| Both relay systems, also with a bug | 200 | 20 |
| `tcp-relay` | 252 | 0 |
| 38 scenarios with threads, restarts, files and triggers, which send the orders of hashbrown, ahash and std maps | 418 | 418, by design |
| A host that aborts, panics or reads the real clock | 120 | 120 |

With addresses of the heap, the stack and statics in their packets, those 38 scenarios ran two seeds each on 4 shards. All 76 replayed on 1, 2 and 8 cores, with
shards stopped at random, and with logs. The 38 that ran under QEMU replayed too. The scenarios needed `share_constant`, digests per process, and invariants of one host.

Failures and seeds of each planted bug, with the default profile, until about 12 failures:

| Bug | One shard | 4 shards | Ratio of seeds per failure |
| --- | --- | --- | --- |
| That of `relay-chain` | 12 of 503 | 12 of 500 | 1.0 |
| `pinned_address` | 12 of 36 | 12 of 49 | 1.4 |
| `wall_clock_heartbeat` | 13 of 113 | 12 of 69 | 0.7 |
| `reused_channel` | 14 of 17 | 13 of 16 | 1.0 |
| `cached_lookup_failure` | 12 of 39 | 12 of 44 | 1.1 |
| `overwritten_cache_slot` | 9 of 1,000 | 12 of 923 | 0.7 |
| `deferred_table_write` | 13 of 31 | 12 of 22 | 0.8 |
| `stale_drain` | 9 of 1,000 | 8 of 1,000 | 1.1 |
| `stale_table_reply` | 203 of 1,578 | 97 of 1,192 | 1.6 |
| `stale_cache_epoch` | 12 of 26 | 12 of 20 | 0.8 |
| `uncancelled_migration` | 12 of 160 | 12 of 189 | 1.2 |
| `missing_keepalive` | 12 of 88 | 12 of 62 | 0.7 |
| `negative_latency` | 13 of 23 | 12 of 16 | 0.8 |
| `fatal_lookup` | 12 of 39 | 12 of 33 | 0.8 |
| `early_acknowledgement` | 13 of 20 | 12 of 26 | 1.4 |
| `leaked_permit` | 12 of 178 | 12 of 172 | 1.0 |
| `volatile_deduplication` | 12 of 41 | 12 of 36 | 0.9 |
| `dirty_read` | 12 of 477 | 12 of 579 | 1.2 |
| `reused_request_id` | 12 of 88 | 12 of 77 | 0.9 |
| `stuck_circuit_breaker` | 69 of 2,257 | 30 of 1,438 | 1.5 |
| `stale_watch_revision` | 62 of 2,097 | 31 of 1,226 | 1.2 |

With 12 failures on each side, chance alone gives ratios from 0.4 to 2.3. The three bugs whose first ratios were 2.3 to 2.8 were therefore extended, and their
rows include both samples. The ratio of `stale_table_reply` is between 1.25 and 2.0.

One cause was the path of an automatic burst. A shard reported a host's latest peer *after* the edge hits of the same round, so the burst started on the path of an earlier packet, and not
on the one that the rare poll had just used. The report now precedes the hit. Each row has one executable for both counts, and a 95% interval:

| `stale_table_reply` | One shard | 4 shards | Ratio |
| --- | --- | --- | --- |
| Before, `--release` | 531 of 4,000 | 183 of 2,000 | 1.45 (1.24-1.70) |
| After, `--pgo` | 1,081 of 7,737 | 427 of 3,864 | 1.26 (1.14-1.40) |

The intervals overlap, so the change's own gain is uncertain. A `--release` build with the change found it in 275 of 2,799 seeds on 4 shards, which is 1.35 against the first row's single shard.
The rest is probably that no fault can start within one lookahead of a packet, which was not tested.

After [the changes to the rounds](shard-rounds.md), the 38 scenarios with addresses again ran two new seeds each on 4 shards, now with filters that use generators. All 76 replayed on 1, 2 and 8 cores,
with shards stopped at random, and with logs, and the 38 under QEMU did too. The other planted bugs were not measured again.

A small seed of `udp-system` takes 0.07 core-seconds on one shard, and 0.9 on four shards that share a core.

## Open work

- Run `cargo xtask compare-shards` on full-size seeds. The first seed of moq-relay found [a coupling through aws-lc](shared-state-detection.md#what-it-found), so other C libraries with shared statics may have one.
- The counters of `ThreadId` and of `futures::select!` are statics of the test's process, so their values in a filter depend on the shard count.
- A check's read of a static that the set-up function has used causes no fault, so it is not named if only other shards modify it. The comparison with one shard reports it.
- A modified static of the test and another failure in the same tick can be reported in either order.
- A trigger's expectation that counts several hosts misses the events of the last lookahead.
- A short trigger for `isolate`, `loss`, `power_loss` or `suspend` needs those faults to be decided at the arrival of a packet, and not also at its sending.
- Multicast and `preserve_ports` need one shard, because a sender reads memberships and bound ports. Announcing those with a delay would change one-shard runs.
- A sharded run has no snapshots. All shards would pause at one tick, and each fork would need its own copy of the arenas and of the table of accesses.
