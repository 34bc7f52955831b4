# The speed of full-size TCP programs

## Problem

The targets were 2x eed4887 on `tcp-proxy` and 1.5x on `signalling`, two of the [frozen programs](programs.md). **Both are
missed**; [another entry](release-speed.md#tcp-programs) has the figures. Before this work, `tcp-proxy` took about 1.2 times
as long as at eed4887 and `signalling` 1.1 times, although each has 12-13% fewer deliveries. Speedups here are per run.

Both programs have 1 ms of jitter, so a tick has few packets. Prefetching the sockets of one tick hid nothing, and `Slab::get`
waited for the line that it should have prefetched. Every packet took the network's slow path.

## Method

Variants took turns on one core in slices of 100 ms, once on each of 4-10 farm machines of family 26. Figures are ratios of user
time, median (range), for `--release` builds and 30-40 virtual seconds. Consecutive runs of one executable differ by up to 1.7x
there, so alternating whole runs resolved nothing. Most variants were one executable with a patched table of switches: 3ec705b.

## Each change

A figure is the speed **without** the change, relative to the version that had it.

| Change | `tcp-proxy` | `signalling` |
| --- | --- | --- |
| A link that only adds jitter takes the fast path | 0.91 (0.83-0.96) | |
| An empty send queue returns its capacity to a pool | 0.94 (0.91-1.01) | |
| The lookahead of `tcp/lookahead.rs` | 0.83 (0.78-0.89) | 0.92 (0.90-0.93), first version |
| - its stages for acknowledged segments | 0.94 (0.89-1.02) | |
| - its stages for the reader and the output socket | 0.98 (0.91-1.05) | |
| - the output socket alone | 0.98 (0.93-1.00) | 1.00 (0.99-1.01) |
| - the payload; the read buffer | 0.93 (0.86-0.96); 0.97 (0.85-1.00). Both, in a later series: 0.98 (0.93-1.15) | |
| The allocator prefetches the whole block of the next full segment | 0.97 (0.90-0.99) | |
| Timer entries are rounded down, so that they share ticks | 0.97 (0.93-1.03) | |
| No timer entry for an acknowledgment that is sent in the same instant | 0.99 (0.93-1.03) | |
| Together: the header hashed from words, and no walk of `talc`'s bin for an irregular byte buffer | 0.98 (0.96-1.01) | |

The last row removed two peaks of 3% and 5% from the profile, and gained 2%: the wait for earlier stores moved elsewhere.
Not measured alone: the intrusive receive queue, the sharing flag in the packet header, and the first foreign waker stored inline.
Peak memory of `tcp-proxy` fell from 1,500 to 980 MiB in 40 virtual seconds.

| Tried, not kept | Speed with it |
| --- | --- |
| Payload and buffer prefetched one tick before the delivery | 0.92 (0.79-0.97) |
| `prefetcht1`; `prefetchnta`; `prefetchw` for them | 1.00; 1.01-1.02; 1.02, all within noise |
| Streaming stores for packets | 1.02; slower in the loop below |
| The whole packet prefetched when it is freed | 1.03, and 1.00 in a later series |
| Unsent data prefetched for an acknowledgment | 1.00 |
| The whole read buffer, which tungstenite clears (`signalling`) | 0.99-1.01 |
| 2 or 8 deliveries between stages, instead of 4. The code has 3 | 1.02; 0.99 |

The first lookahead advanced each stage by whole ticks, and counted its lead in packets. The count missed packets that were
scheduled behind the cursor, so the cursor probably ran far ahead: in `signalling`, a stage stalled on lines that the previous one
had loaded. The version that compares positions is as fast on `tcp-proxy`, and took `signalling` from 1.03 to 1.12 times eed4887.
Batches of 24 packets with grouped page walks lost 12%, but they had the same flaw, so that result says little.

## Other relay styles

Four more proxy chains, with 1 ms ticks and `into_split`, against eed4887:

| Relay | After the changes above | Also the handle inside the owned halves, and the reader's whole future |
| --- | --- | --- |
| `FramedRead` and `FramedWrite` in one `select!` | 1.08 (1.03-1.13) | 1.26 (1.17-1.36) |
| `BufReader`, mpsc, `BufWriter` | 1.04 (0.98-1.12) | 1.13 (1.06-1.28) |
| `Framed::split` and a shared map; never profiled | | 1.08 (1.05-1.16) |
| `read_exact` into arrays in the future; never profiled | | 1.09 (1.02-1.18) |

The gain carries over poorly. A prototype on eed4887, which prefetched a task's sockets and buffers a few polls before it ran,
reached 1.55x on one such program. With hundreds of packets per tick, the lookahead probably issues its prefetches too early and
too densely. Moving its last stages to the run queue for such ticks was not tried.

Prefetching the task that writes the output socket gains nothing on `signalling`: 1.00 (0.99-1.02). A build without it, but with the
allocator's buffer pools and segment prefetch, took the first style from 1.31 to 1.39 and the second from 1.18 to 1.10. The second has
a writer task, so the prefetch stays.

## Small runs

They are slower than at eed4887: 0.93 (0.88-0.98) for `tcp-proxy` and 0.86 (0.84-0.95) for `signalling` at `size=small`, and
0.86 and 0.78 for the first two styles above with 8 sessions. The lookahead is off below 1,024 sockets, but the share of the other
changes here was not separated from that of isolated statics, the fairer order and CUBIC.

## Roofline

To keep all data in the cache, a copy of each program had 8 sessions at 20-100 times the rate, short links and no faults.

| ns of user time per delivery, mean of 10 machines | Full size, 60 virtual s | In the cache | With the cold copies |
| --- | --- | --- | --- |
| `tcp-proxy` | 900 | 360 | About 430 |
| `signalling` | 2,910 | 2,070 | |

A C loop that only moves 1,448-byte segments through 10,000 buffers takes 260 ns (182-503) per segment, 180 (136-375) with
perfect prefetching, and 75 (46-91) with two buffers. Freeing a packet when it is read would save 15 ns. About 63% of the
deliveries have data.

`tcp-proxy` takes twice its roofline, and its profile is flat: the lookahead 15%, `memmove` 13%, the hashing copy 11%. Cachegrind
counts 86 misses per delivery in a cache of 512 KiB, 65 of them in bulk data. The heap scan does not pay there: without it,
200 virtual seconds are 1.02 (1.01-1.07) times as fast.

`signalling` takes 1.4 times its roofline, which is itself only about 1.5x eed4887. Of about 13,000 instructions per delivery,
over 80% are in serde, tungstenite and the application. The commits that added edge guards to the user's crates cost it 6% (4-8%):
serde's generic code is instantiated there, and has 13-22% more instructions.

That pass ended at 9e65c9c, with 1.33x and 1.06x.

## Second pass

Speed of `tcp-proxy` **with** the variant, on 8 machines. The method resolves about 2%.

| Variant | Speed | Kept |
| --- | --- | --- |
| The next segment's buffered data is prefetched while one is sent | 1.035 (1.00-1.08) | Yes |
| Link, latency and jitter are evaluated once per burst | 1.01 (0.98-1.10) | Yes, although within noise |
| Each stage of the lookahead handles 12 packets in one loop, so that page walks overlap (83485bf) | 0.95 (0.93-1.00) | No |
| - against that, batches of 6 or 24; only the first page of the read buffer; the payload's last line early | 1.00-1.01 | No |
| No prefetch of the socket within a burst (3e6b3d7, as are the rows below) | 1.00 (0.96-1.03) | No |
| The next payload is prefetched during a read: in addition; instead | 1.01; 1.00 | No |
| No prefetch of the buffers; nor of the payload | 1.00 (0.95-1.12); 0.97 (0.90-0.99) | No |
| The payload is loaded at delivery: every line; the last | 0.92 (0.79-0.97); 0.96 (0.91-0.99) | No |
| The hashing copy's remainder without `memcpy` | 1.00 | No |

The guess behind the batches was that the lookahead, 16% of the profile, waited for one page walk at a time. They reduced it to 8%,
but `memmove` grew from 10% to 19%, and acknowledged packets missed the cache again. The processor probably drops dense prefetches.
Timer entries are no longer rounded down, because [Linux's rounding](tcp-congestion.md#the-remaining-delays) makes them share ticks.

One allocation per burst, without a second copy of unsent data, came [later](tcp-data-blocks.md).

The figures of this pass, 1.36x and 1.03x, are for 5f0b737, with edge guards. They equal those of the first pass
within the noise. In the same turns, `signalling` with 8 sessions at 60 times the rate, links of 1-2 ms and no faults took
1,950 ns (1,350-2,430) per delivery, and the full size 1.32 (1.21-1.40) times as long. That small run includes the edge guards and
the whole simulator, so it overstates the roofline. Even it is only 1.1-1.3 times as fast per delivery as eed4887 at full size.
