# Adding network features without slowing the plain link

## Problem

A packet over a plain link needs no state per host pair: its settings come from two host classes, and its random draws
from a hash. Bandwidth, ordered jitter, NAT, holds and filters all need state. A full-size run delivers about 60 million
packets and uses none of them, so it must not pay for them.

## Design

- A host has one nullable pointer to its extensions (faults, gateway, filters), and a link has optional impairments.
  Sending tests the three together, once, and otherwise calls `slow_path.rs`. A host becomes plain again when its last
  fault ends. The `loss` and `isolate` faults moved there too, which took three branches out of the plain send.
- A partition is stored only with its own host. Reading the sender's host on every arrival would add a cache line, and
  marking every peer is quadratic for `"*"`. Instead, a run-wide count sends all arrivals to the slow path while any
  partition or hold is active.
- Socket options are in a side table, so a socket's state stays within 128 bytes. A `const` assertion checks that.

## Measurements

The machine was shared, at a load of 15 to 45 on 32 cores, and has no hardware counters.

**Alternating wall times were useless.** The `media` workload (`run_length=10`, 10.2 million deliveries) took 4.14, 3.73,
3.89, 4.18 and 5.31 s before the change, and 4.39, 2.91, 5.87, 4.90 and 4.32 s after it. Running the versions at the same
time, pinned to one core with `taskset`, and comparing user CPU time gave ratios that repeat within about 2%. The
versions evict each other's cache lines, so the times are only good for ratios.

| Version | User seconds, five rounds | Against the first row |
| --- | --- | --- |
| Before the features (0be2a9e) | 4.07, 4.78, 5.16, 6.46, 5.16 | |
| With the features (b98af44) | 3.96, 4.83, 5.25, 6.45, 5.22 | -2.7% to +1.8% |
| That, with IPv4 destinations in registers | 3.77, 4.61, 4.86, 6.12, 4.92 | -7.4% to -3.5% |

Ten more rounds of the first two gave -1.8% to +1.9%, with a median of +1%. Their trace hashes are equal.

**The stall.** `perf` had 13% of the old version in `intern_address`, which looked like the cost of its hash map. In the
new version, 10% of the run sat on one 16-byte load that copies the `SocketAddr` argument. The caller stores it by
field, so the load cannot be forwarded. The first fix, a function that takes `(u32, u16)`, gained nothing (-1.6% to
+1.2%): it rebuilt the `SocketAddr` and passed it to a closure that three callers shared, and that was not inlined
despite its attribute. With one closure per caller, the change alone gains 4.5 to 7.5%. That is less than the 10%,
because part of the wait moved to the next wide load, in the payload hash (8% of the run before, 18% after).

**Cost of each feature,** in instructions per delivery under cachegrind. The load was 180 clients and 20 unevenly used
echo servers with 64-byte datagrams, on the core alone, with fat LTO and glibc's allocator (over 35% of the count).

| Case | Before | With the features |
| --- | --- | --- |
| Plain link | 2,399 | 2,334 |
| A partition between two other hosts | | 2,532 |
| A `loss` fault on every server | 2,417 | 2,782 |
| Jitter | | 2,845 |
| Bandwidth | | 2,901 |
| Burst loss | | 3,053 |
| NAT | | 3,602 |
| A filter that passes everything | | 4,247 |

The trade-off is the third row: packets of a host with an active `loss` fault cost 15% more instructions than they did.
NAT and filters each copy the packet once more.
