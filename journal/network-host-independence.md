# What a host observes depends only on its own history

Shards need one rule from the network: no result may depend on the order of hosts' turns within a tick, or on which hosts share
an executor. A run without shards follows the same rule, so there is no second code path.

## What coupled the hosts

| Coupling | Now |
| --- | --- |
| A tick's arrivals were in the order of sending | Sorted by the moment of scheduling and a seeded rank of the source |
| A sender read its destination's incarnation | The receiver compares the packet's moment with its lifetimes |
| 256 shared counters keyed the packets' random streams | An exact counter per direction and tick |
| TCP's initial sequence number was the trace's event count | A clock, and the host's closed connections |
| Sockets were closed, reset and retried in the order of their global indices | By their slots in the host's own table |
| `SO_REUSEPORT` hashed address identifiers | It hashes the addresses |
| Descriptor numbers and the 32 sockets with receive offload came from run-wide counters | A range and a budget per host |
| A TCP socket found its peer's index in a global table | The SYN carries it. That also works through NAT, where the hint was missing |
| `ExistingFlows` had one table | Each end has its own, and records arrivals too |
| A sender read a gateway's mappings, and which members of a service were alive | Announcements |

**A moment is a tick and one of three phases:** arrivals, faults, polls. The tick alone was too coarse: after a restart without downtime,
every packet of that tick would be stale, although its sender ran after the restart. An exit during the polls is concurrent with other hosts'
sends. Those packets count as stale, because the other choice would let one that precedes the exit in the trace reach the next incarnation.

**Replies carry an incarnation number.** Addressing an ICMP error or a reset by the moment of its cause needs no field, but is wrong for a
process that starts in the tick of its predecessor's exit, and for loopback. A larger header would add a cache line to a 200-byte datagram, so
the number shares a word with the send index.

**The sort needs no sequence number,** because it is stable and one source's packets stay in order, also through an import. The key is beside the
packet's pointer, so sorting reads no header. A tick's packets are nearly sorted, so an insertion sort runs until it has made 8 moves per packet.

**A counter per host** would be cheaper than one per direction. But one session's traffic would then change the losses of all others of its
relay, and removing a fault would disturb more of a run.

## Gateways and services

A packet to a gateway with several hosts needs a link when it is sent, and that depends on a mapping in another shard.

| Option | Why not |
| --- | --- |
| The sender remembers the host from packets that it has received | A peer that learns the endpoint by signalling has received none |
| A range of ports per host | Five ports each for 12,000 hosts |
| The gateway's shard applies the link, one lookahead later | Faults and filters would see another time |

Instead every shard learns of a port after the least latency of the gateway's hosts. No packet can tell a peer of it sooner, so only a guess
can notice the delay. Services use the same announcements for exits and starts, with a delay of at least 1 ms. Restarts and power losses take effect at once, because
every shard applies them. Ending the run at a member's own exit would have been simpler, but a `stop` fault causes one.

## Checks

`shards/network.rs` draws links, queues, gateways, services and faults for ten peers that gossip endpoints, and compares every host's events for 1, 2, 3 and 8
shards. Of its first 222 seeds, one differed: the merged trace gave a stale delivery the index of a dropped reply.

## Cost

Instructions per delivery (valgrind, `--release`, seed 0, set-up included), for 695cd85a and its parent. That commit also has [the other changes](network-cliffs.md).

| Program | Before | After | Change |
| --- | --- | --- | --- |
| `relay-chain`, 2,000 sessions, 40 s | 5,881 | 5,898 | +0.3% |
| `tcp-proxy`, 30 s | 4,618 | 4,685 | +1.5% |
| A UDP echo through two relays, 6 s | 3,257 | 3,306 | +1.5% |

For `tcp-proxy`, about 40 were the packet counters, and 17 the sort and the start of a tick. A burst now looks up its counter once. With that and other changes,
`tcp-proxy` has 4,652.

Wall nanoseconds per delivery of the same two commits, in four alternating rounds on an otherwise idle 32-core VM, as the median (range). The ranges
overlap except in the last row, so a cost of a few percent is neither shown nor excluded.

| Program | Before | After |
| --- | --- | --- |
| `relay-chain`, full size, 120 s | 1,040 (979-1,135) | 1,108 (951-1,185) |
| `tcp-proxy`, full size, 120 s | 767 (669-979) | 765 (687-811) |
| The UDP echo, 180 s | 538 (515-682) | 588 (526-656) |
| That with 12,000 viewers, gateways and access links, 60 s | 2,240 (1,923-2,541) | 1,291 (1,222-1,342) |

## Open work

- The cost above needs more rounds. If it is real, suspect the table of packet counters, which keeps the size of its busiest tick.
- Multicast between hosts and `preserve_ports` on a shared gateway still read other hosts' state, and need one shard. Memberships and bound ports could be announcements.
- The members of a `Translated` service share one flow table, and so one shard. A table per member needs a rule for a flow that has moved.
- Two hosts of one gateway that draw the same port in one tick are ordered by their turns. That order is equal for every shard count.
- `Network` [still has the methods that send or deliver](core-layers.md#the-networks-tables), because sockets and links call each other. Splitting those needs the link layer to
  return packets instead of calling `dispatch_packet`, and to report departures instead of releasing send buffers.
