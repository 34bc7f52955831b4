# Timers in the task's slot

## Problem

A `relay-chain` delivery arms 1.25 timers and cancels 1.1. Each `timeout_at` of 5 s is replaced after at most a second, and
each retransmit timer of 200 ms after about 30. The wheel made that about 230 instructions and 9% of the profile: an insertion
touched the open-chunk table, a mask and a block, and emptied chunks were unlinked through cold neighbours.

## Options

| Option | Verdict |
| --- | --- |
| Cancel eagerly in the wheel (6ae8ab3) | Kept for a task's fifth timer, and for foreign wakers |
| Leave cancelled entries in the wheel | Not built: memory grows with the reset rate, and each entry costs a miss when it expires |
| Reset lazily inside `Sleep`, as tokio does | Not built: `timeout` creates a new timer each time, so nothing is ever reset |
| **Four deadlines in the slot, and one alarm per slot in the wheel** | Chosen |

The slot is in cache while its task runs, so arming and cancelling are a store each. The alarm moves only for an earlier
deadline. It belongs to the slot and not to the task, so one alarm serves the several retransmit tasks that reuse a slot
within 200 ms. About 0.35 alarms expire per delivery.

The gain was measured only together with the first run queue in waves (speed.md). In the profile, the wheel's functions and
`register_waker` fell from 7.6% to about 2%.

## Traps

- An alarm that was rescheduled as soon as it expired would point at the 5 s timeout, and move again when the task armed its
  1 s interval. It is therefore rescheduled after the instant's polls.
- An alarm without a timer must not postpone a `deadlock` or turn it into a `timeout`, so timers are counted apart from alarms.
- A timer can outlive its task. Ending a task clears the slot's deadlines, and a late cancel checks the generation.
- Testing all four deadlines with two 8-byte loads, just after a 4-byte store, was 1.7% of the profile: the load cannot be
  forwarded, and waits for every earlier store. A count replaced it.
- Prefetching the slots of all 250 alarms of a `media` tick at once lost most of the prefetches. They are now 32 ahead.
