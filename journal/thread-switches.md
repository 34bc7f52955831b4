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

## A third round: cache lines per resumption

The profiles were flat, and the earlier rounds had blamed the TLB. A C loop over 5,000 stacks took 109 to 131 ns per dependent load, but only 20 ns per page with prefetches in a tight loop. So a resumption
costs what its unprefetched lines cost, and samples by instruction showed which those were. Cells are ns per delivery over 8 virtual seconds on a busy machine. Each step alternated with its predecessor
in slices of 100 ms on one core, once, so compare only the two figures of a cell.

| Step | `plain` | 4 readers | 64 readers | A channel to 16 threads | A thread per session |
| --- | --- | --- | --- | --- | --- |
| 1. Fewer tables and switches | 762, 739 | 1,363, 1,233 | 2,416, 2,030 | 4,259, 3,230 | 2,953, 2,252 |
| 2. No `block_on` context in a system call; stack pages in one loop | 682, 751 | 1,265, 1,550 | 2,362, 2,180 | 3,820, 3,545 | 2,510, 2,423 |
| 3. Small frames; the stack's base and the next reader are prefetched | 752, 688 | 1,276, 1,310 | 1,917, 1,627 | 2,740, 2,555 | 2,047, 1,501 |

The parts of a step were not timed separately. Step 1 had these:

| Before | Now |
| --- | --- |
| Three switches of the thread pointer: to a worker, to the thread, and back | One. The table of suspensions names the thread |
| About ten probes of the descriptor tables and of a table of readers per blocking receive | One. A temporary reference holds the index of its description, which has the readers and the timeouts |
| std's sockets went through `msghdr` and `sockaddr`, and sent on the slow route | A datagram with one buffer goes to the socket directly |
| Descriptor, socket and receive buffer were cold | The suspension records their lines |
| A B-tree of futex waiters | A hash table of queues |
| The first yield after each wait switched: 2.72 polls per delivery for 16 receivers | The probability falls to 1/8 over a thread's first 2,048 yields: 1.83 polls. Every order remains possible, and a test's few yields are as before |

**Wrong guess.** Step 2 was meant to shrink the frames, and gained almost nothing. The prologues still reserved 1.0 to 1.7 KiB each, for values that a wait never touches: an inlined `Process::default()`,
a `Failure`, an aligned entry for `Vec::resize`, and the guard's `match` over all system calls. That put the used lines outside the prefetched range. Step 3 outlined them. `objdump` shows this, and no profile does.

**A bug of step 1.** The direct switch happens only where suspended threads are common among the tasks of all hosts, and it also skipped the start of an idle worker. A process numbers the seeds of its threads,
so other hosts changed those of its later threads. No hash of the cases showed it, because none uses such a seed; reading the code again did. `thread_values_among_many_tasks` now compares both situations.

**Not built.** Waking the latest reader instead of the oldest would keep one stack warm, but Linux wakes the oldest. Skipping the resumption of a reader whose datagram another has taken would save two of five
resumptions with many readers. It must not lose a timeout that expires while the task is parked or waits for a CPU. Postponing that wake instead would hide the races between readers.

## A fourth round: returns and the next waiter

The processor predicts returns from a stack of its own, which a switch of stacks invalidates. A wait on a futex returned through six frames on the thread's side and four on the executor's. The switch, the
dispatch of the system call and the resumption are now inlined, which leaves three and two. What precedes and follows the switch is outlined, so those frames end before it.

A channel wakes its oldest waiter, whose poll follows too soon for a prefetch. Each thread that starts to wait on a futex is now linked to the previous one of its process, so a wake prefetches the next
waiter, with its entry in the table of futexes. The comparison of the workspace's small thread-locals at each switch uses a list of words instead of the symbols.

| ns per delivery, thin LTO, in alternating slices on a busy machine | First round: before, after | Second round |
| --- | --- | --- |
| A channel to 16 threads | 2,094, 1,616 | 2,685, 2,308 |
| A channel to one thread | 1,025, 976 | 925, 898 |
| A thread per session | 1,437, 1,365 | 1,356, 1,287 |
| 64 readers | 1,236, 1,285 | 1,295, 1,243 |

Switching off only the prefetch of the next waiter cost the first row 1.00, 1.04 and 1.09x in three rounds. The other parts were not timed separately.

| Attempt on the first row | Gain |
| --- | --- |
| Loading the TLB for the third next waiters, sixteen at a time. The stall at the stack's page fell from 9% of the profile to 5% | 1.00 to 1.02x |
| 16 or 36 lines of the stack instead of 24 | None |
| Eight lines below the waiting frame instead of four, for a stall at a load in that area (38e77159) | None, and the stall stayed |

[production-cliffs.md](production-cliffs.md) has the final figures.

## Open work

- A thread's stack is a page of its own in a page table of its own, so each resumption among thousands misses the TLB (7% of a thread per session). All stacks also start at one offset in their page: other offsets
  gave the C loop 1.2x.
- `with_host` keeps its caller's floating-point mode only if the host has a known idle worker, and otherwise takes that of the host.
- Nothing keeps the frames of a wait small. A failure path that is inlined into one costs up to 1.3x, which only `cargo xtask bench-cliffs` shows.
- Each new thread copies 4.8 KiB of thread-locals and glibc's control block, 9% of 10,000 concurrent calls of `spawn_blocking`.
- A process with thousands of blocked polls scans its workers at each: 9 µs with 4,000.
- A runtime with thread hooks scans its workers for a free one at each poll: 12 µs with 300 calls of `block_in_place` in progress, and 3 µs with 30.
- A datagram still wakes every task in `recv` of its socket, as in tokio.
