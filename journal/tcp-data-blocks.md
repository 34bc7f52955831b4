# Data blocks and bursts in TCP

## Problem

After [two passes of prefetching](tcp-proxy-speed.md), `tcp-proxy` was 1.36 times as fast as at eed4887, against a target of 2.
Cachegrind counted 78 misses per delivery in a cache of 1 MiB, 63 of them in bulk data. Each segment was a separate cold allocation,
and about 45% of the data was copied a second time, through the queue of unsent bytes.

A C loop showed the way. Receiving and forwarding a cold segment took 250-340 ns with one allocation each, and 135-170 ns if three or
four were contiguous. glibc copies those with `rep movsb`, which probably does not load the lines that it overwrites.

## Design

A write of 2 KiB or more on a path without aggregates is copied once into blocks of up to 32 KiB, and each segment is hashed at once.
The unsent queue, the packets, the retransmission queue and the receive queue refer to slices of those blocks. Segments with the same
delay travel as one packet, which is split when it arrives. Each keeps its own events and random draws.

## Each change

Speed of `tcp-proxy`, `--release`, 60 virtual seconds, in turns of 70 ms on 3-6 farm machines of family 26. The method resolves 2%.
Variants were switches in the commits from "Try switches, burst entries in the send queue and a smaller socket" to "Prefetch for every
timer of the next ticks".

| Change | Own gain | Kept |
| --- | --- | --- |
| Blocks, and one copy per read of adjacent segments | 1.07 (1.05-1.16) | Yes |
| Together: a send queue entry per burst, 8 hot lines per socket instead of 10 | 1.02 (0.99-1.04) | Yes |
| One packet per burst; with it, jitter without branches and the next row | 1.09 (1.06-1.12) | Yes |
| No prefetch of the target of a long copy | 1.01 (1.00-1.05) | Yes, although within noise |
| Prefetching each segment of a burst while the previous one is received | 1.05 (1.03-1.11) | Yes |
| Streaming stores into blocks; with `prefetchnta` for reading them | 1.01; 1.02 | No |
| The first segment prefetched one stage earlier; the pages of the whole burst | 0.99; 1.00 | No |
| The sums of all segments hashed in a second loop; unrolled prefetches | 1.00; 1.00 | No |
| Prefetching the tasks and sockets of the next ticks' timers | 1.00 | No |

**Wrong guess:** that a session's first instruction stalled on its cold future. It still stalled with the future prefetched, and it is a
jump through a table, so the miss is probably in code or constants that the bulk data has evicted.

Not built: freeing data when it is read, because a spurious retransmission must still show its bytes in a capture.

## Check

Trace hashes were compared with the previous version on the 2,000 scenarios of `prefix_property.rs`. Eight differed, although that of
`tcp-proxy` was equal: blocks that were buffered during a fault left as bursts once the path was lossless again, not as aggregates.
After that fix, all are equal.

## Result

With `--pgo`, `tcp-proxy` is [1.74 times](release-speed.md#tcp-programs) as fast as at eed4887, so **the target is still missed**.
That build preceded the fix above, which this program does not reach. Its profile is flat: the lookahead 13%, `receive_segment` 11%,
`memmove` 10%. `signalling` has no write of 2 KiB, so it uses no blocks.

The table is for a build that also had the executor and edge guard changes up to "Document which builds check for undefined behavior".
To stay in the cache, a copy of each program had 8 sessions at 60-100 times the rate, short links and no faults. It ran in the same
turns. It includes the whole simulator, so it overstates the roofline; the simulator's share is from a profile, by symbol.

| `--pgo`, 6 machines | Speed against eed4887 | In the cache, ns per delivery | Simulator's share of that | Full size against it |
| --- | --- | --- | --- | --- |
| `signalling`, 100 s | 1.10 (1.06-1.17) | 1,730-2,110 | 20% | 1.45 (1.34-1.67) |
| `tcp-proxy`, 200 s, 3 of the machines | 1.75 (1.62-1.91) | 300-370 | 77% | 2.06 (2.06-2.10) |

Neither is within 25% of its roofline. Even in the cache, `signalling` would be only about 1.6 times as fast as eed4887 at full size.
