# Task order and random streams

These choices were made from the requirements and from prototype figures. The alternatives were not built here.

## Which task runs next

Any runnable task must be able to run next, one that was just woken included. The executor must also know its next
tasks early enough to prefetch them: in the prototype, batching alone gave 635 ns per delivery and batching with
prefetch 353 ns.

| Option | Verdict |
| --- | --- |
| Shuffle a batch, and put newly woken tasks in the next batch (the prototype) | Cannot produce "a, a's child, b", so it hides races |
| Draw the next few tasks ahead, and prefetch those | A woken task cannot overtake the drawn ones |
| **Prefetch every task when it is woken, and draw uniformly at each step** | Chosen at first; see run-queue.md. A tick has about 150 events, so all runnable futures fit in L2 |

A waker is the task's slot index and generation, so cloning it is free. Waking sets a bit and does not read the slot,
which would be a miss. That allows one trap: a stale waker sets the bit, and the slot's new task then loses its wake.
A wake that finds the bit set therefore marks the slot, which by then is in cache. A test covers both directions.

## Random streams of links

The prototype kept a 4-byte counter per host pair: 160 KB for 200 hosts, 400 MB for 10,000, and a likely miss per send.
A counter also shifts every later draw on its link when a removed fault changes the packet count, which hinders shrinking.

A packet's stream is instead a function of the seed, the two host names, the time, and the packet's number on that
link within the tick. The per-tick numbers live in a 4 KiB table; two links that collide in it only skip numbers. Link
settings are found through classes of hosts that match the same patterns, so an idle pair costs nothing. The
scheduler's stream is derived afresh at each instant for the same reason as the links'.

## Two phantom bugs that rounding to ticks would cause

- A busy relay can get more datagrams in one 1 ms tick than its receive buffer holds, although a real reader would have
  drained them in between. A socket whose reader was waiting at the start of the tick therefore does not overflow in it.
- Instant delivery over loopback would turn a request loop that ends on a timer into a livelock. Every packet takes at
  least one tick.
