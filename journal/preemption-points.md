# Preemption at synchronous locks, atomics and clock reads

## Problem

Two programs written after public bug reports passed 2,000 of 2,000 seeds: a check under a read lock of parking_lot before an insertion under its write lock, and a clock
read before an atomic load. The budget for finding them was 2% of a default run.

## Reaching the operations

| Option | Verdict |
| --- | --- |
| LLVM's thread sanitizer pass, for atomics only | Rejected by analysis. It runs after inlining, so it also sees each `Arc` and tokio's atomics, and the points would differ between kinds of build |
| Wrappers in the facade of `std` | Right for locks. For atomics, `core::sync::atomic` would then be another type, and crates mix the two |
| **Also a facade of `core`** | Chosen. The sysroot's trick works unchanged |
| Edit parking_lot and dashmap, or **lock_api** | lock_api has every acquisition and release of both, and the caller's location. dashmap only gets `#[track_caller]` |

A site is a point only if `Location::file` is relative, which cargo makes true for the members of the workspace. That test and the hash of the site are constants
after inlining, so tokio, the simulator and other dependencies keep their atomics as they were.

## Choosing the points

| Option | Verdict |
| --- | --- |
| A draw per operation, as for tokio's locks | Not built: about 20 instructions each, and it preempts hot code most |
| A bit per site, cleared once the site is hot and set again in epochs | Not built: it samples only the start of each epoch, and needs a timer |
| **A countdown per site and process, with a skip that grows with the hits** | Chosen. A point is a load and a decrement. A site with `n` hits has about `16 ln n` samples |

The table belongs to the process, so shards agree, and is indexed by line and column, so builds agree. Code that not every execution runs must not count: printed log
arguments, `with_host`, and an allocator, whose calls the optimizer can remove. Each selects a table that has no effect.

## No phantoms

| Hazard | Rule |
| --- | --- |
| The test's own state has a check and an act | Only an address that the process owns is a point. The heap's table of owners answers that, after all draws |
| The thread holds a lock of the test | Each guard adds its address and a count to one word, which a suspended thread takes with it. With a count of 1 the word is the address. Remembering the last lock instead would have let a printed log argument change the run |
| It borrows the test's `RefCell` | The process keeps its turn until the thread has resumed. A fault deschedules only `Send` tasks |
| A kill would leak the poll, which cannot return `Pending` here | The preempted polls, and those that wait for their locks, finish first. That is a kill a few microseconds later |
| The manual promises that no task runs between a trigger and a fault without delay | A host that can still fire such a trigger of the set-up function is not preempted. A profile's triggers cannot count, because its saved schedule must give the same hash |
| A spin lock | A poll with repeated samples, spin hints or failed `try_lock` calls yields to the preempted threads, at growing intervals. 1,024 polls at one instant wake the descheduled ones |
| A log argument that only a replay evaluates waits for the lock of a preempted thread | The replay omits the statements of that process meanwhile |
| The only worker is preempted, and a timer that it has missed wakes a foreign waker | No preemption while a wake is deferred |
| A kill resumes a descheduled poll on a host whose clock has stopped | A pause or suspension first lets such polls finish |

**Wrong guesses.** A test with triggered kills and a channel that must close failed in 26 of 100 seeds: a poll that had been woken from a lock's futex was no longer counted as preempted.
It then failed in 5 of 200, because a poll that suspends restarts the event loop, which applied the fault directly. It now passes 1,000. The first search for a block's owner
listed the blocks of its chunk, and was a third of the added instructions of a short run.

An independent test of 33 correct programs found the row on stopped clocks, and four kinds of spin loop that hung or took seconds: with `yield_now`, a ticket lock at a kill,
tokio's `try_lock`, and a plain one. Their fix left a countdown set in a table that the next process reused, so 10 of 12 seeds had another hash with three shards. All 33 now pass 40 seeds.

A kill or pause that waits for a descheduled poll delays the other faults of its tick, in that poll's shard only. The network had meanwhile entered the phase of the polls, so 7 of 12 seeds
of `relay-chain` under a dense schedule had another hash with three shards. That phase now starts after the last fault.

## Results

Failing seeds of 200, with only the set-up changed. Each fix passes 2,000 seeds.

| Program | Set-up | Before | After |
| --- | --- | --- | --- |
| A check under a read lock, and an insertion under the write lock | Unchanged | 0 | 185 |
| A clock read before an atomic load | `FaultType::Preempt` added to the profile | 0 | 140 |
| Decryption in a receive loop | `set_iteration_cost`, so that its 256 iterations take 5 ms | 0 | 200 |

`relay-chain`, `udp-system` and `tcp-system` pass 1,000 new seeds each. Failing seeds of 200 for planted bugs, with preemption and with `set_core_count("*", 1)`:

| System | With | Without |
| --- | --- | --- |
| `udp-system`: `pinned_address`, `wall_clock_heartbeat`, `reused_channel`, `cached_lookup_failure`, `stale_drain` | 84, 36, 163, 54, 0 | The same |
| `tcp-system`: `early_acknowledgement`, `negative_latency`, `fatal_lookup`, `reused_request_id` | 90, 105, 85, 42 | 88, 100, 78, 50 |

## Cost of the points

`--release`, against the commit before. `locks` is a UDP echo on 40 relays for 5,000 sessions, with 5 locks, 4 atomic operations and a clock read per request and little else.

Both builds share one core of a busy machine, which doubles the cache misses. Each figure is the user time of one seed.

| Version | Full-size `relay-chain`, 90 s | `locks`, 60 s |
| --- | --- | --- |
| A table per process, and a thread-local for the held locks | +4.3, 3.6 and 1.9% | +2.3, 2.6 and 2.8% |
| **Interleaved tables, and a static** | +2.4, 1.6 and 0.9% | +2.0, 2.1 and 1.9% |

The first version had only 0.8% and 2.1% more instructions. A profile put most of the rest on the decrement and on the thread-local, each a cache miss per poll.
One cache line now has the countdowns of one site in 32 processes. The static is exchanged at a switch of processes only if it is not 0. The two changes were not
measured separately, and neither was a quick build, in which a point is a call.

## Open work

- Locks and atomics in dependencies, and in path dependencies outside the workspace, are no points. A relay that is a published crate is only preempted at tokio's locks.
- A guard that a task holds across an `await` counts for every poll of its process, and so disables most points meanwhile.
- [Some loops without a hint](preemption-phantoms.md#open-work) hang if the holder is preempted.
- CI compares the hashes of one and three shards only without traffic. The case above of the network's phase has no test.
- A thread that holds two locks is not preempted, so an inverted order below a third lock is not found.
- A fault does not deschedule a thread that holds a lock, which is the convoy that production sees.
