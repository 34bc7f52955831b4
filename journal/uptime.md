# The uptime at the start of a run

## Problem

Every monotonic clock started at 30 days. A counter of 32 bits of milliseconds or microseconds never wrapped in a run, and no host had just booted.

## Options

| Option | Verdict |
| --- | --- |
| An uptime per host | Rejected by analysis. Tests subtract instants of different hosts, and each clock reading would need its host |
| One uptime, drawn after the set-up, when the timeout is known | Rejected. The set-up function can already read the clock, and most runs end long before their timeout |
| One uptime, drawn first | Chosen. A constant in `host_clock.rs` became a field, whose cost was not measured |

Because the length of the run is unknown, the distance to the wrap is log-uniform from 0.1 to 205 s. A run of 10 s then crosses it in about 60% of those seeds.
The wraps of milliseconds are wraps of unsigned microseconds too, since 1,000 is even. Signed microseconds need their own share.

The old reason for 30 days was that `Instant::now() - duration` must not underflow. std's instant is signed on Linux, and the facade's has a bias of 2^63,
so a small uptime is safe.

## Cost

A program whose product of nanoseconds and 90,000 overflows after 2.4 days failed 200 of 200 seeds, and now fails 155. Its fix passes 2,000.

## Open work

The note about a wrap appears whenever std's clocks are virtual, because the guard cannot tell `Instant::now` from a raw `clock_gettime`.
