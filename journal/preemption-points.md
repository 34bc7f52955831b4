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
| The thread holds a lock of the test | Each guard adds its address and a count to one thread-local word. With a count of 1 the word is the address. Remembering the last lock instead would have let a printed log argument change the run |
| It borrows the test's `RefCell` | The process keeps its turn until the thread has resumed. A fault deschedules only `Send` tasks |
| A kill would leak the poll, which cannot return `Pending` here | The preempted polls, and those that wait for their locks, finish first. That is a kill a few microseconds later |
| The manual promises that no task runs between a trigger and a fault without delay | A host that can still fire such a trigger of the set-up function is not preempted. A profile's triggers cannot count, because its saved schedule must give the same hash |
| A spin lock | After 256 samples or spin hints in one poll, the spinner yields to the preempted threads |

**Wrong guesses.** A test with triggered kills and a channel that must close failed in 26 of 100 seeds: a poll that had been woken from a lock's futex was no longer counted as preempted.
It then failed in 5 of 200, because a poll that suspends restarts the event loop, which applied the fault directly. It now passes 1,000. The first search for a block's owner
listed the blocks of its chunk, and was a third of the added instructions of a short run.

## Results

Failing seeds of 200, with only the set-up changed. Each fix passes 2,000 seeds.

| Program | Set-up | Before | After |
| --- | --- | --- | --- |
| A check under a read lock, and an insertion under the write lock | Unchanged | 0 | 185 |
| A clock read before an atomic load | `FaultType::Preempt` added to the profile | 0 | 137 |

## Cost of the points

`--release`, against the commit before. `locks` is a UDP echo on 40 relays for 5,000 sessions, with 5 locks, 4 atomic operations and a clock read per request and little else.

| Program | Instructions | User time, with both builds sharing one core of a busy machine |
| --- | --- | --- |
| Full-size `relay-chain`, 40 s; 90 s | +0.8% | +4.3, 3.6 and 1.9% |
| `locks`, 30 s; 60 s | +2.1% | +2.3, 2.6 and 2.8% |

## Open work

- Locks and atomics in dependencies, and in path dependencies outside the workspace, are no points. A relay that is a published crate is only preempted at tokio's locks.
- A guard of dashmap or `lock_arc` that is released on another worker leaves the held-lock word of both threads wrong. That mostly disables their points, but the stale address
  could make a draw depend on the layout of the heap, and so on the shard count. It has not been observed.
- A thread that holds two locks is not preempted, so an inverted order below a third lock is not found.
- A fault does not deschedule a thread that holds a lock, which is the convoy that production sees.
