# Addresses that move, links that change, and hosts with a capacity

Of 20 kinds of production incident, 8 could be written as a test, 7 needed a workaround and 5 were impossible. No send could
fail, so `send_to(..).await?` in a relay's loop passed every seed. The budget was 2% more instructions for a test that uses
none of the additions. Alternatives without numbers were rejected by reasoning, not built.

## From an address to its host

The fast path computed the host from the address, and sockets cache their routes.

| Option | Result |
| --- | --- |
| One flag that sends every packet of the run to the slow path (the prototype) | One phone that changes its address slows all hosts |
| Invalidate the routes in all sockets | Work per socket at each change, in two protocols |
| A table indexed by the address, and a flag on each host that has released one (chosen) | An outdated route names a flagged host, so its packets take the slow path, which always looks the owner up |

The table also lets `get_host_address` reserve an address before its host is added, without reordering hosts.

## What `Routing::Translated` does to outbound packets

The prototype gave every packet of a member the service address. With several members, the reply to a member's own
connection is then hashed to another member. Translating only the replies of inbound flows fixes that, but then a relay that
advertises its private address works, because every host can reach it. So a service with one member is one-to-one NAT, and
any other tracks its flows. The hash is not consistent on purpose: plain ECMP moves the flows of healthy members, and
incidents come from that.

## Queues

Superseded: queues now hold their packets ([bug-queued-packets.md](bug-queued-packets.md)).

A bandwidth queue is one time stamp, and its packets are already in the event queue, so they cannot be rescheduled when
the rate changes. Keeping the idle time would turn the end of a 32 kbit/s fault with 64 kB queued into 16 s of total
loss. The backlog keeps its size in bytes instead. New packets get the right delay and drops, and can overtake old ones.

A host's ingress queue acts on arrival. Charging it when the packet is sent would be cheaper, but a burst that a slow
sender paces would overflow a fast receiver.

## The order of tasks on a host that is behind

The first version reused the pause fault: at each resumption it woke all parked tasks, one ran, and the rest were parked
again. That is work in proportion to the waiting tasks for each poll, and an unbounded wait for an unlucky task. They now wait
in a FIFO queue. Ending the poll at the call that exceeds the tick was rejected: it would give a reader and a writer equal
shares, and tokio's budget of 128 operations, which lets the reader get ahead, is the cause of the overload incident.

Wrong guess: that the unfair order made the in-process overload test miss 2 of 8 seeds. With the FIFO queue it missed all 8,
while the same program in a simulation build failed 16 of 16. The probable cause is that tokio's channels use the
simulated budget only in that build. The in-process relay now sends each packet twice, which fails every seed.

Packet cost and host bandwidth are off by default because no value is right for every program.

## `Traffic::ExistingFlows`

Comparing the ages of the two sockets needs no state, but takes an old socket's first packet to a fallback relay for an old
flow. Flows are recorded instead, only for the hosts that such a fault or profile names. The faults of the set-up function count
even under `--schedule`, here and for the resolution, so that a saved schedule gives the same hash.

## Cost

Instructions under cachegrind, against the parent of 4722326. `relay-chain` ran with `--release`, 1,000 sessions and 40 s, and
made 710,197 deliveries each time.

| Version | Instructions | Change |
| --- | --- | --- |
| Before | 3,059 M | |
| 4722326: each send checks for send errors if its host has any extension | 3,144 M | +2.8% |
| One flag for that, cold paths marked, and a hash lookup of service and gateway addresses in the fast send | 3,126 M | +2.2% |
| 0eaac2f: addresses outside 10.0.0.0/8 skip the fast send instead (chosen) | 3,113 M | +1.8% |

The cold call cost 17 instructions per delivery, although it never ran. Of the remaining 77, 11 are in the send and about 20
in the slow path of loss faults. Another 36 are in the poll loop and the heap scan, whose source did not change.

An echo load on the core alone (80 hosts, 1,000 flows, glibc's allocator), per delivery:

| Load | Before | After |
| --- | --- | --- |
| `send_to` | 2,773 | 2,776 |
| Connected UDP | 2,740 | 2,749 |
| TCP | 3,416 | 3,431 |
| One flow, so one packet per tick | 3,460 | 3,521 |
| NAT | 4,902 | 3,860 |
| Jitter, burst loss, bandwidth and NAT | 5,328 | 4,220 |

NAT gained because a datagram to a gateway was built twice, and copied once more on arrival.

Wall nanoseconds per delivery of full-size `relay-chain` over 60 s, in three alternating rounds on an overloaded machine:

| Added to the scenario | Rounds |
| --- | --- |
| Nothing | 1,096, 788, 804 |
| Jitter, burst loss, 10 Mbit/s and NAT for each client | 1,031, 974, 957 |
| Links of 50-500 µs behind the last tier | 1,468, 1,449, 1,333 |
| Both | 1,762, 2,023, 1,757 |
| A packet cost of 10 µs on the edges | 875, 1,020, 815 |
| 1 Gbit/s on the edges, at a resolution of 100 µs (4722326) | 1,481, 1,375, 1,626 |
| The same at 1 ms (chosen), beside 967, 835 and 830 without it | 832, 1,169, 1,107 |

The resolution, not the slow path, is the larger cost. A host limit above 120 Mbit/s therefore lowers it only on short links.

## Incidents that the design did not know

Eleven further kinds of incident were chosen before their author read docs/network.md and docs/faults.md, and were then written
from the manual, without the core's source. Each test names its public report. All eleven fail in 8 of 8 seeds with the mistake,
and pass with the fix. The profile is the default one for a single host, with a window of 20 s.

| Module in `tests/deployments/incidents` | Lines of scenario | Seeds of 40 in which the profile finds it, before and after 8e23c35 |
| --- | --- | --- |
| `allocation_retry` | 1 | 29, 28 |
| `slow_subscriber` | 1 | 22, 28 |
| `leap_second` | 2 | 13, 11 |
| `reconnection`, both incidents | 1 | From 6 to 13 |
| `startup_lookup` | 3 | 3, 17 |
| `stale_icmp_error` | 1 | At least 4 of 8, with restarts only |
| `idle_connection` | 1 | No profile was tried |
| `permission_refresh`, `half_close`, `rollover_counter` | 0 | No profile was tried |

Two fixed programs first failed under the profile, and rightly: they did not tolerate a failed lookup. `idle_connection` and
`rollover_counter` need a workload that aims at the timeout or the wraparound. `leap_second` reads the simulated clocks directly,
because `SystemTime` is virtual only in a simulation build.
