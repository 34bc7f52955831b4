# The cost of threads that wait

## Problem

A relay written with blocking threads took 3 to 65 times as long per delivery as the same traffic with tasks. Profiles and the number of polls per delivery showed why.

| Cause | Change |
| --- | --- |
| A datagram woke every thread in `recv_from`, and each then scanned the list of waiters | The blocked readers of a socket form a queue, and only the first watches it. When that leaves, it wakes the next if the socket is still ready, and otherwise lets it watch |
| After each wait, the task was woken again, in case the wait had consumed a wake of an enclosing future | Not on a thread whose outermost function is synchronous |
| crossbeam yields four times before it parks | `yield_now` returns at once if the process has nothing else to run, apart from every 16th call, so that a spin loop still reaches the livelock limit |
| crossbeam spins with `pause` first, although no other thread can run | The build replaces each two-byte `pause` in Rust code with a `nop`. The shards' own wait uses a three-byte form |
| The frames of a resumed thread miss the cache one after another | Up to 24 lines are prefetched before the switch |

Exclusive entries in each socket's list of waiters were not built: every place that wakes would have to say how many, and a woken thread that leaves by its timeout would still have to pass the wake on.

## Results

An echo through two of 40 relays with 5,000 sessions, `--release`, for 5 virtual seconds. User and system time in ns per delivery, as the median (range) of 3 rounds in which the builds alternate
on one core of a busy machine. The later build also has other changes, which gave the first row 1.18x.

| Relays | 7153d485 | After | Polls per delivery |
| --- | --- | --- | --- |
| One task | 960 (906-965) | 816 (786-853) | 0.85, 0.85 |
| One thread in `recv_from` | 1,566 (1,382-1,747) | 1,451 (1,335-1,468) | 1.18, 0.85 |
| 4 such threads | 2,550 (2,365-2,629) | 2,042 (1,987-2,065) | 2.16, 1.06 |
| 16 | 7,709 (6,135-8,562) | 3,014 (2,497-3,068) | 6.10, 1.07 |
| 64 | 51,936 (50,079-52,018) | 3,532 (3,225-3,627) | 21.83, 1.07 |
| A crossbeam channel to one thread | 4,311 (4,076-4,521) | 2,274 (2,049-2,710) | 3.14, 1.26 |
| That to 16 threads | 9,322 (8,702-9,656) | 6,189 (5,778-6,255) | 5.69, 3.89 |
| One task; each session is a thread | 3,946 (3,945-4,289) | 4,306 (4,193-4,485) | 1.33, 0.84 |

The last two changes together gave the two channel cases 1.48x and 1.60x, and the cases without `pause` 1.06x and 1.07x (one round each). So `pause` is about 1.4x and the prefetch about 1.06x.

The aim was twice the first row, and only one thread meets it. A thread per session did not gain: the polls that it lost were those with a warm cache.

## A second round

About 120 idioms, each a loop of one operation in ten hosts, showed costs that the relay did not have. Quick builds, one run each on a busy machine:

| Cause | Change | Operation | Before | After |
| --- | --- | --- | --- | --- |
| Each wait for a mutex, and each park in async code, unwound the stack in case the run stalled there | At a stall, the reported thread resumes only to record its stack | A job for 8 threads that share a receiver | 9.8 µs | 1.9 µs |
| | | `futures::executor::block_on` of a task | 6.9 µs | 1.8 µs |
| Each blocking call edited a B-tree of its process in case a signal interrupted it, and its context was copied four times. No cold stack was prefetched in time | A table by task slot, which a signal scans. One swap of the context. The prefetch with the task | A sleep among 5,000 threads | 3.9 µs | 1.9 µs |
| Also, a receive tried its socket three times before it waited | Once | A round trip with a thread at each end, of 500 | 12.4 µs | 6.9 µs |
| An idle worker woke every task that waited for one | It wakes a few | A blocking poll among 2,000 tasks of 4 workers | 360 µs | 6.0 µs |
| A dropped runtime woke every task of its process | It wakes those that have used it | A runtime beside 5,000 tasks | 310 µs | 2.5 µs |

**The herd.** A pool with up to 16 waiters still wakes all. Of more, it wakes two random ones, and so does each later poll of its process while the thread stays idle. Those two can be
dropped without a poll, so the idle executor wakes the rest. The order among the waiters stays uniformly random, but a task that has just been woken now competes with a few of them and not with all.
A closed runtime wakes the up to 8 tasks that have polled its timers and sockets. With more, or with a foreign waker, it wakes the whole process as before.

**Yields.** Call n of `yield_now` since a thread last waited switches with probability 1/n, and one of 16 always does. The first one is as before, and every order remains possible. Skipping all yields in
dependencies was not built, because nothing but a path tells a backoff from a test's own yield. The count of skipped calls had passed from one host's poll to the next host's; it now belongs to one poll.
16 receivers of a crossbeam channel now take 2.8 polls per delivery instead of 3.9. The gain in time was within the noise there, and for rayon.

**Stacks.** The earlier prefetch had failed because it looked only at the current process. A prefetch that misses the TLB waits for the walk of the page table, 9% of a thread per session. Starting those
walks together, when the woken tasks are distributed, left 7%. With the thread-locals, which the switch compares, the second step gave that case 1.19x and 64 readers 1.09x, within the ranges of two rounds.

**Descriptors** had four hash tables, and a blocking call made about fifteen probes. They now have two and a slab. That was not timed by itself.

[production-cliffs.md](production-cliffs.md) has the final figures.

## Open work

- A thread's stack is a page of its own in a page table of its own, so each resumption among thousands misses the TLB. Only small stacks could share a huge page.
- A resumption makes three switches of the thread pointer: to the process's worker, to the thread, and back. The table of suspensions has the thread, so one would do.
- A receive with a timeout parses `SO_RCVTIMEO` from a B-tree each time (3%). The futex table is a B-tree too, 12% of 16 receivers of a channel.
- A process with thousands of blocked polls scans its workers at each: 9 µs with 4,000.
- A runtime with thread hooks scans its workers for a free one at each poll: 12 µs with 300 calls of `block_in_place` in progress, and 3 µs with 30.
- A datagram still wakes every task in `recv` of its socket, as in tokio.
