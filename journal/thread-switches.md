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

## Open work

- With many threads, a quarter of the time is the first touch of a cold stack and of thread-locals. Prefetching the stacks of the next four queued tasks at each
  resumption gained nothing: 1.03x with a thread per session, 1.00x for 16 receivers of a channel and 0.97x for 16 readers, all within the ranges of 3 rounds. Its commit is
  "Prefetch the stacks of the next threads". Page table misses are the next suspect, because stacks are 8 MiB apart.
- A blocking receive tries the socket three times before it waits, and looks up its descriptor several times.
- Among 16 receivers of a channel, each yield still switches, because another one is spinning too.
