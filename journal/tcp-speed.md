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
