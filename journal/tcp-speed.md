# The speed of TCP

## Problem

The target was 2x the fastest peer on `tcp`, `tcp_bulk` and `framed`, with 5x as the goal. The first version had these by
design, so their separate gains are unmeasured:

- Replies carry acknowledgments: 2 packets per round trip.
- One event-queue entry per socket, which stays in place when a deadline moves later.
- Two copies per byte. The retransmission queue, the packet and the receive queue share one allocation.
- One packet for a burst of segments on an ideal path.

`cargo xtask bench-peers`, median ns per round trip, on a shared 32-core EPYC VM:

| Workload | First version, load 20-35 | Fastest peer | Final version, load 65-80 | Fastest peer | Final ratio |
| --- | --- | --- | --- | --- | --- |
| `tcp` | 660 | 1,382 | 507 (439-744) | 1,316 (1,228-1,420) | 2.6x |
| `tcp_bulk` | 4,063 | 3,004 | 3,602 (3,056-3,711) | 3,373 (2,416-4,321) | 0.94x |
| `framed` | 5,893 | 27,992 | 7,066 (3,964-7,623) | 27,689 (23,560-34,864) | 3.9x |

The final `framed` row used run length 3. **`tcp_bulk` misses the target**, and no workload reaches the goal.

## Changes

Builds alternated, 41 rounds each (5 for `framed`), at load 13-45. One build varies by 2.7x with the load, so both the
minimum and the median are given.

| Change | Workload | Minimum | Median | Kept |
| --- | --- | --- | --- | --- |
| A vector hash for long payloads, left to the autovectorizer (9 rounds) | `tcp_bulk` | 2,976 to 3,501 | 4,106 to 6,191 | No: it used gathers |
| Defer a due acknowledgment to the end of the instant (9 rounds) | `tcp_bulk` | 3,501 to 3,265 | 6,191 to 4,352 | Yes: 2 packets, not 4 |
| The vector hash with intrinsics | `tcp_bulk` | 3,179 to 2,168 | 5,025 to 2,874 | Replaced; commit a0819f5 |
| The hash inside the copy loop | `tcp_bulk` | 2,234 to 2,501 | 3,270 to 3,361 | The compiler separated them again |
| The same, with a compiler fence | `tcp_bulk` | 2,148 to 1,842 | 2,914 to 2,722 | Yes |
| No random draw on an ideal link | `tcp` | 304 to 325 | 368 to 372 | No |
| A read applies effects only for a window update | `tcp` | 325 to 301 | 372 to 360 | Yes, though within noise |
| Prefetch the sockets of a tick's segments, and a writer's | `framed` | 4,692 to 4,342 | 6,382 to 4,960 | Yes |

Together they took `tcp_bulk` from 2,730 to 1,842 (minimum) and from 4,033 to 2,722 (median), and left `tcp` unchanged.

## The limit of `tcp_bulk`

A round trip copies 16 KiB four times. A loop with the same buffers and nothing else, best of 60:

| Work | ns per round trip |
| --- | --- |
| Four copies | 740-830 |
| Copy, then hash the packet | 1,130-1,240 |
| Hash the source, then copy | 980-1,100 |
| Copy and hash in one pass | 780-860 |

Alignment of the data made no difference. Copies plus the 300 ns of a small round trip give a floor of about 1,100 ns,
against turmoil's best of 2,416, so 2x is barely attainable. In the final profile, copies are half of the time. The rest
costs about twice what it does in `tcp`. The guess is that each copy evicts the simulator's state from the 48 KiB L1
cache; the VM has no performance counters to confirm it. Not tried: a free list for packets above the allocator's 4 KiB
size classes (4.5% of the profile).

## Second pass

The goal was 3x the fastest peer on `tcp` and `tcp_bulk`. This VM has AVX-512 and a 1 MiB L2 cache. Variants ran at once
on one core, five rounds per series, at a load average of 50-120. The table gives the range of the change in CPU time
over all rounds. Trace hashes were equal, except in the last row.

| Change | `tcp` | `tcp_bulk` | `framed` | Kept |
| --- | --- | --- | --- | --- |
| A segment names its receiving socket, which replaces the table search | -7 to +2% | -2 to +3% | -6 to +2% | Yes |
| The usual effects inlined; a deferred acknowledgment checked before the update | -2 to +1% | -3 to +2% | -11 to -1% | Yes |
| The segment header encoded word by word | -2 to -3% | See below | -2 to +6% | Yes |
| With it, a free list of 32 large packets | | -5 to +1% | | No: it served one size only |
| A separate instance of the write path for one buffer; a lazy split length | +3 to +5% | -3 to 0% | | No |
| The header hashed from registers by another function | 0 to +1% | -2 to +2% | | No |

One executable takes about 300 ns per `tcp` round trip at some times and 590 at others. The guess is that another tenant
then uses the core's second hardware thread. The socket hint gained 4-7% in the fast state and nothing in the slow one:
it removes latency, but only 22 of 4,443 instructions. turmoil slows down less, so the ratio depends on the state too.
Together with the removal of std's precondition checks, in ns per round trip:

| Workload | Before | After | turmoil | Ratio |
| --- | --- | --- | --- | --- |
| `tcp` | 323, 334, 460, 595, 599 | 293, 298, 426, 554, 551 | 1,225, 1,218, 1,287, 1,588, 1,562 | 2.8-4.2x |
| `tcp_bulk`, 7 rounds | 1,920-2,965 | 1,845-2,851 | 2,542-3,913 | 1.3-1.5x |

`tcp` has no peak left: of 4,377 instructions per round trip, the largest inlined function has 176.

### Why `tcp_bulk` cannot reach 3x

The 48 application buffers and 32 unacknowledged packets are 1.3 MB, more than the L2 cache. A loop with that footprint
and nothing else, median of 61, in two series. turmoil took 2,900 ns in the same minute as an earlier series of this loop.

| Work per round trip | ns |
| --- | --- |
| Four `memcpy` calls | 1,254; 1,157 |
| Two of them fused with the hash, as in the simulator | 1,489; 1,361 |
| The same, with all buffers aligned | 1,437; 1,325 |
| The same, with `prefetchw` ahead of the stores | 1,512; 1,378 |
| Hash, then `memcpy` | 1,753; 1,647 |
| `memcpy`, then hash | 1,838; 1,715 |
| Fused, and a packet freed when it is read instead of when it is acknowledged | 1,309; 1,236 |

The copies alone allow 2.4x, and with the hash 2.0x, before any TCP. They are 55-61% of the profile. The last row
would lose the bytes of a spurious retransmission, which the trace hashes and shows.
