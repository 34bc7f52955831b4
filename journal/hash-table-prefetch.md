# Prefetching the application's hash tables

## Problem

A lookup in a `HashMap` reads control bytes and then an entry, at addresses that depend on a SipHash of the packet. With the
simulator's own misses hidden, these were the largest: 11% of `relay-chain` in its retransmit tables, and 6% in its
connection tables.

## Recognizing a table

std's table is one allocation with an alignment of 16 and a size of `buckets * (entry size + 1) + 16`. An entry with a pointer
has an even size, so the lowest set bit gives the buckets. The allocator records such blocks above 4 KiB. A wrong guess, or a
later change in std, costs only useless prefetches.

## Long-lived entries

The heap scan already found the entry that points to a task's channel. It now adds that entry's control bytes.

The first version with cheap scans of new tasks made things worse: the entry's load went from 2.5% to 4.4%. Tables had grown
since their tasks were scanned, and freed tables kept copies of the entries, which used up the four references per task. Freed
tables are now cleared, vacant entries are skipped, and growth counts towards a full scan. That gave 2.1%.

## Short-lived entries

This refresh was [deleted](prefetch-hint.md#what-each-prefetcher-gains) after runs of 60 virtual seconds showed no gain, and then restored. Over 500 s with `--pgo`, on family 25 model 17,
it makes `relay-chain` 1.02 to 1.06 times as fast on a farm machine, and 1.02 to 1.05 on another (4 seeds each). Half the rate gives 0.98 to 1.04. The tables probably grow with
the faults, so that their entries spread. The other programs were not timed again; in the short runs it cost `quic-chain` 4% and `tcp-proxy` 3%, and gained `signalling` 3%.

A retransmit entry is written when a frame is sent and read 30 ticks later, about 2 ms of wall time. Other tenants have emptied
the L3 cache by then.

| Option | Change in time |
| --- | --- |
| Carry the spawned task in the frame, echo it in the reply, and find its entry by comparing control bytes | Not built: it fits one protocol only |
| Prefetch every occupied entry each 8 ticks | -3.4% (7 pairs, -2.7 to -4.2) |
| **Each 16 ticks**, or 8,192 events | -4.0% (7 pairs, -3.0 to -7.7) |
| Each 32 ticks | 2% slower than 16 |
| Vacant entries too, for the insertions | -0.7% or +0.3%, by threshold: noise |

It adds about two prefetches per delivery to save 0.4 misses, and was expected to break even. Only tables with a high turnover
are refreshed; each sweep compares the occupancy of the first 128 buckets with the previous one.
