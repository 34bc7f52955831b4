# Prefetching what a task or flow accessed before

## Problem

`srtp-forwarder` and `quic-chain` were no faster than at 7153d485. About 30% of their samples were single loads of a peer's state: an entry of a hash table, the boxed cipher
behind it, its keys, its replay window. Each depends on the previous one, and costs a nested page walk. The [heap scan](working-set-prefetch.md) starts at a task's future, so it
finds nothing for a relay that serves all peers in one task. But the same packet flow touches the same lines each time.

## Getting the addresses

| Option | Assessment |
| --- | --- |
| Recipes: pointer paths per type of future, from single-stepping | Not built. They start at the future too, and a path through a hash table has no fixed offset |
| Scan the heap from the pointers in a future at each send | Not built. An iterator of a hash table points to a group, and not to the entry |
| Sample the instruction pointer with a timer, and log the operands of the hottest instructions | Not built. The build ID would depend on the timer |
| LLVM's callbacks for loads | Not built. They cannot be selected per instruction |
| Stubs that always log | The prototype. Against the unchanged executable it gained `srtp-forwarder` 1.13 and `voice-rooms` 0.94, but 1.24 and 0.98 against one with the stubs |
| **Stubs that the guard enables for 2,048 of each 34,816 polls** | Chosen. Otherwise the code is unchanged, so a short run pays nothing |

A *segment* starts at a poll or at a received datagram, and its key is the task or the flow. A loop that sends continues in the next record after two datagrams. A record
has 31 lines. A flow's lines are prefetched when its packet arrives, a task's with its future, and those of a continuation one segment ahead.

A stub replaces the instructions that cover five bytes, so none but the first may be the target of a branch. The build collects a superset of the targets; 1% of the sites have no
such window. The stubs are in the section of [those for statics](relocated-statics.md), and share their unwind information. Signal handlers and the side stack discard what they log.

## Selecting the instructions

After the optimized build, one more training run has stubs for all 200,000 to 300,000 memory operands of Rust code. It starts to log after 2^20 polls, and feeds 2^30 accesses,
prefetches included, to a model of a 1 MiB cache. A site scores when it misses on a line that the record of its segment holds. That takes 5 to 35 s on a busy machine, and uses no clock.
It is skipped if the first training run had under 65,536 polls.

| Quick build | Accesses per event | Misses | Predicted by the selected sites | Sites | Speed with them |
| --- | --- | --- | --- | --- | --- |
| `srtp-forwarder` | 709 | 17.2 | 6.3 | 63 | **1.18** |
| `quic-chain` | 1,005 | 14.9 | 4.1 | 77 | **1.10** |
| `video-fanout` | 428 | 8.3 | 0.8 | 25 | 1.03 |
| `voice-rooms` | 353 | 3.2 | 1.0 | 30 | 1.00 to 1.02 |
| `segment-cache` | | | | 70 | 1.00 to 1.01 |
| `signalling` | 1,441 | 8.4 | 0.1 | 14 | 0.995; not enabled |
| `tcp-proxy` | | | | 20 | 0.97; not enabled |
| `relay-chain` | 297 | 1.7 | 0.06 | 3 | 0.93 in the prototype; not enabled |

The history is enabled if the sites predict one miss per segment and one per 1,000 accesses. `tcp-proxy` passed the first condition alone, because it has few polls.
The counts are the prototype's, and the speeds are user time of two processes that took turns on one core of family 25, model 17. All trace hashes of these programs were equal, also with 4 shards and under QEMU.

With `--pgo` and the first constants, `srtp-forwarder` was 1.28 times as fast as without, and `quic-chain` 1.10 times. [The final figures](one-core-limits.md#result) are against 7153d485.
The records take 4 to 32 MiB per shard.

## Each choice

| Variant | `srtp-forwarder` | `quic-chain` | `voice-rooms` |
| --- | --- | --- | --- |
| Two processes, against no history: | | | |
| A line is prefetched after its second access; logging for 1/33 of the polls | 1.145 | 1.05 | 1.00 |
| **After its first access** | 1.18 | 1.10 | 1.00 |
| **Logging for 1/9** (1/17 was kept) | 1.18 | 1.12 with the previous row | |
| Four times as many records (twice was kept); a record per datagram | 1.155; 1.15 | | |
| Only records of at least 1, 2 or 5 lines, instead of 3 (4 was kept) | | | 0.99, 0.97, 1.02 |
| Switches in the prototype's process, against its stubs alone: | | | |
| A flow's lines when its packet is read | 1.24 | 1.13 | 0.975 |
| **When it arrives** | 1.28 | 1.13 | 0.99 |
| At the read, into the L1 cache | 1.11 | 1.12 | 0.97 |
| No continuation | 1.23 | | |
| Trained and run without the scan's working sets; also without large objects | | 1.085; 1.00 | 0.87; 0.87 |

## Wrong guesses

- **That a prefetch cannot change a run.** `udp-system` drew other faults with the history, from its first one on. The send and receive paths are inlined into the user's crates, and have
  [edge guards](edge-guards.md) there, so the history's branches were new edges for automatic triggers: under one schedule of 14,410 faults, the hashes were equal. Each build still replayed, but a record's contents could have decided a trigger.
  A build with edge guards now has no history. None of the eight programs has guards, which is why their equal hashes showed nothing.
- **That exact lines would replace the heuristics.** The last row lost, and `relay-chain` had 0.80. A record is one more cold line before the first prefetch, whereas a working set is in the slot.
- **That all programs would gain.** A prefetch still needs its page walk, so one predicted line per segment only pays for the record.
- `segment-cache` has five predicted misses per segment, and gains nothing. Training logs every poll, so it probably credits lines that recur only within one request. That was not verified.

## Open work

- A test with automatic triggers has no history. It could have one if the inlined paths called the history without a branch, and only through functions of the core.
- Only `--pgo` builds have a history. A run could select the sites itself, at about 2 s and 20 MB of stubs.
- An indirect call through the heap, and a function of under five bytes, cannot log. `srtp-forwarder` still has 8% in two loads of a replay detector, perhaps because its first record is full.
- A training run that logs with the real duty cycle would disable the history of `segment-cache`.
- The gain with several shards, and on other processors than AMD's family 25, was not measured. On its model 1, the two programs gained 1.10 and 1.05 against 7153d485, instead of 0.96 and 0.97.
