# The event queue

## Problem

A full-size run arms over 3e7 timers and cancels most of them, and schedules 6e7 arrivals. Prototypes showed that the
cost per event is cache misses, not instructions. Memory must also stay flat when a long timer is reset on every packet.

## Options

| Option | Cancel | Why not |
| --- | --- | --- |
| Binary heap with a generation per timer | Lazy | A one-hour timeout that is reset per packet leaves one entry per reset |
| `BTreeSet` | Eager | Logarithmic, with a miss per level |
| Wheel of intrusive lists, as in tokio | Eager | Not built. Expiry is a chain of dependent loads through the futures, and a cancel writes to two neighbours |
| Wheel of vectors with an "armed" bitmap (the prototype: 24 ns per arm and cancel) | Lazy | An index is reusable only after its slot expires, so memory grows with resets as the heap's does |
| **Wheel of chunks** | Eager | Chosen |

The chosen wheel links 128-byte chunks of up to 14 entries that share a tick. An entry never moves, so a timer holds
its position, and a cancel clears one bit in a dense array of 2-byte masks. A chunk is freed with its last entry.
Cascading moves chunks instead of entries. Packets use the same wheel, which keeps their order within a tick.

## Measurement

A stand-alone loop: per tick, expire and re-arm what is due, and reset 50 random timers. Nanoseconds per operation,
three alternating runs, on a shared 32-core EPYC VM at load average 40, so only the ratios mean much.

| Pending timers, delay | Wheel of chunks | Binary heap | `BTreeSet` |
| --- | --- | --- | --- |
| 20,000, 200-400 ticks | 13, 22, 28 | 107, 116, 230 | 213, 331, 352 |
| 1,000,000, 30,000-60,000 ticks | 479, 514, 620 | 1,167, 1,204, 1,459 | 2,103, 2,209, 2,443 |

The second row is the design's weak case, and worse than expected. The table that finds a tick's open chunk has 4,096
entries, so deadlines scattered at random over 30,000 ticks evict each other and nearly every timer gets its own chunk.
Linking and unlinking then miss as an intrusive list does. Timeouts with a constant delay, the usual kind, share chunks.

## Later changes

Most timers have since moved to their task's slot (task-deadlines.md). Packets that arrive within 512 ticks are never cancelled,
and now wait in one vector per tick, so their chunks no longer mix with long-lived ones.
