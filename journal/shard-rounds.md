# The cost of a round

## Problem

With 8 shards the relay systems gained 2.6x and 2.8x, against a target of 3x. `udp-system` has ticks of 0.1 ms and a lookahead of 2 ms, so its 600 s
have 1.2 million rounds. A shard computes for about 2 µs in each, and exchanged for another 2 µs. `tcp-proxy` and `video-fanout` exchanged for 14 to 25% of their time.

## The limit

A model replayed 3.3 million events of `udp-system` (100 to 140 s of seed 1) on 8 shards. An event costs 0.55 µs, and a signal between two shards 0.3 µs.
The cells are gains over one shard, for 4 and for 2 rounds per lookahead.

| Fixed cost of a round | A follower waits for the leader's whole round | For the leader's tick | The leader has no other host | No follower waits |
| --- | --- | --- | --- | --- |
| 0 | 4.3, 3.7 | 4.6, 4.4 | 4.6, 4.4 | 4.9, 4.6 |
| 1 µs | 3.7, 3.4 | 4.0, 4.1 | 4.0, 4.0 | 4.2, 4.3 |
| 3 µs | 2.9, 3.0 | 3.1, 3.6 | 3.0, 3.4 | 3.2, 3.7 |

**So no conservative protocol reaches the goal of 5x for this program.** A lookahead has only about 160 events, so chance decides which shard is busiest. The measured gain
matched a cost of 3 µs. Grouping cannot lengthen the lookahead: 3.6% of the pairs of 99 servers are under 3 ms, which joins nearly all.

## Moving a cache line

Two threads, of which one writes 40 KiB and the other copies them, on a busy EPYC VM (family 25, model 17). Nanoseconds per line, for the writer and the reader:

| Pair of vCPUs | Ordinary stores | With `prefetchw` 2 KiB ahead | Non-temporal stores |
| --- | --- | --- | --- |
| Two distant pairs | 36 + 4, 37 + 5 | 30 + 6, 27 + 4 | 3 + 5, 2 + 5 |
| Two near pairs | 10 + 2, 7 + 2 | 9 + 2, 8 + 2 | 3 + 7, 3 + 7 |
| The nearest pair | 3 + 3 | 3 + 3 | 5 + 6 |

The writer pays, because it must take each line from its last reader. A copy within a core costs under 3 ns, so an exchange with one copy less would gain little.
The export now has one copy *more*: it assembles a batch in a buffer, and streams that to the arena.

## Changes

Seconds with 8 shards and `--release`, on an otherwise idle 32-vCPU EPYC VM (family 25, model 1), one run at a time, with seeds 1 to 3 in turn. `relay-chain` has 120 virtual seconds,
`video-fanout` 40 and `tcp-proxy` 100. The percentage is the share of exchanging. The commit "Add variants that write batches past the caches" has the variants and the script.

| | `udp-system` | `relay-chain` | `video-fanout` | `tcp-proxy` |
| --- | --- | --- | --- | --- |
| None of the changes but the header and the cached extent | 8.99, 6.15, 7.67; 27% | 2.79, 2.94, 3.03; 14% | 3.99, 3.02; 15% | 1.91, 2.15; 29% |
| All, with 4 rounds | 6.56, 5.96, 6.79; 28% | 2.40, 2.68, 2.63; 12% | 3.57, 2.88; 13% | 2.07, 1.98; 22% |
| Without non-temporal stores | 7.40, 6.20, 6.70; 29% | 3.73, 2.49; 13% | 4.00, 3.01; 15% | 2.26, 2.02; 27% |
| Without prefetches of headers and batches | 5.70, 5.90, 6.60; 29% | | | |
| Followers wait for whole rounds | 6.05, 6.28, 5.52; 27% | | | |
| 3 rounds per lookahead | 5.72, 5.92, 5.77; 27% | | | |
| 2 rounds | 5.81, 5.82, 5.36; 20% | | | |

Equal runs differ by up to 20%, so only the shares and the sum of the changes, about 10% and 25% for `udp-system`, are beyond the noise.

- **Non-temporal stores, kept.** They save an eighth to a fifth of the exchange of the busy programs.
- **Two rounds per lookahead in a sparse run, kept.** The probe decides that, at under 160 events per lookahead. Denser runs [wait less with four](shard-synchronization.md#the-delay).
- **Followers wait for single ticks, kept** on the model's evidence: it gives 19% with two rounds. With four, no gain was measured.
- **Kept, and not resolved by themselves:** the header of an arena is its flag; a follower caches the leader's extent; publishing has no fence; shard 0 gets fewer hosts for its monitors; and a
  shard reports its hosts' latest peers to the generator every 2 to 32 ms. Before, every shard read and sorted a record for each active host in each round, which more shards cannot divide.
- **Prefetches, removed again:** `prefetchw` for the arena, the next headers and batches a round early, and `prefetchnta` in the import. The profile moved to the prefetch instructions.
- **Weights by role, removed.** Hosts whose names differ only in digits were also balanced among themselves, with a quarter or all of the weight of the total. The busiest shard
  computed for 1.10 to 1.26 times the mean, against 1.07 to 1.27 without.

**A wrong method.** The first experiment ran four lanes of 8 vCPUs at once. `udp-system` then took 8 to 9 s with every variant, and 5 s once the other lanes had ended, so the vCPUs share cores.
Earlier tables had two or three lanes, and understate the gain of shards.

## Open work

- A shard of `udp-system` still exchanges for a fifth of its time. The largest single cost in its profile was the store to the header, whose line waiting shards hold.
- A leader could promise that its clients stay idle until their next timer, which the model values at 5%. A wake through shared state would break that promise.
- The threshold for a sparse run was not varied. A program that starts slowly, and is dense later, gets two rounds.
