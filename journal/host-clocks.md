# Per-host clocks and pending timers

## Problem

Drift and suspension change the tick at which a pending timer must fire. The wheel has no index by host, and a timer
inferred whether its event was pending from the one global clock. A run without clock faults must not pay for them.

## Options

Only the last was built; the others were rejected by analysis.

| Option | Drawback |
| --- | --- |
| A list of timers per host | A write to another cache line on every timer operation of every run |
| A slow path for hosts that the schedule names | The trace before a fault would depend on that fault, which hinders shrinking |
| Scan the wheel at each change | Linear in all events, and the timers' own entry handles cannot be reached to update them |
| The timer stores its event's tick, and moves the event at its next poll | Spurious wakes on the affected host |

A slower clock needs nothing more: the early event wakes the task, which polls the timer. A faster clock wakes every task
and combinator waker of the host. The end of a negative drift is such an increase too. Packing the timer's target into one
word made room for the tick. The table of host clocks stays empty until the first clock fault, so other runs pay one branch.

## Pause

The scheduler parks a chosen task whose incarnation is paused. The first version parked only the task's identifier. An abort
is a property of the run queue's entry, so an abort during a pause would have been lost; a parked task now keeps that flag.

A power loss does not reset the monotonic clock. No process can keep an `Instant` across a boot, so a reset would only
break tests that compare instants of different hosts.
