# The network's cliffs

Ordinary set-ups made a delivery 2 to 230 times as expensive as in `plain`, a UDP echo through two relays (200 hosts, 5,000 sessions).
Figures are CPU nanoseconds per delivery or operation with `--release`, from one run each on a busy AMD family 25 machine, where `plain` took
750 to 960 ns. So ratios below 1.5 are noise. † is from an earlier measurement of the same case.

| Case | 7153d485 | Now | Baseline now | Cause, and what replaced it |
| --- | --- | --- | --- | --- |
| 12,000 viewers, each with a gateway and an access link | 3,160-3,250 | 1,650-1,840 | 750-900 | Below |
| The same with TCP and only gateways | 4,160 | 1,700 | 770 | Also the peer's hint, which NAT used to hide |
| 72,000 connections through one gateway | 231,000† | 2,900 | 1,450 | Two scans of all ports. Now 16 random draws, then a queue by release time |
| 35,000 connections to one peer | 330,000 | 6,900 | 7,600 | A scan of all ephemeral ports. Now a bitmap of those found in use |
| 3,000 connected sockets on one port | 9,510 | 1,160 | 870 | Three scans of the port. Now an index by peer |
| A rule from each of 160 hosts to all others | 20,800 | 710 | 750-900 | A probe per pair of patterns at each miss of a 64-entry cache |
| 10,000 partitions from `*` among 12,000 hosts | 7,820† | 1,650 | 1,310 | The pattern was matched again for each fault |
| A backlogged TCP stream with a slow reader | 7,700-8,800 | 660-830 | 810-890 | A short segment copied the whole send buffer, twice. Now one block |

The last row's first figure is that of 695cd85a's parent.

## A gateway and a link per host

The plan was to resolve a flow's path once, and cache it per socket and peer. But a relay has one socket for hundreds of peers, so that cache is
itself a cold hash table, and every fault must invalidate it. Counting the cold lines of the old path showed that none was needed:

| Cold state of each packet | Now |
| --- | --- |
| The host's extensions | One byte in its interface says whether it has any besides a gateway |
| Hash tables from an address to its identifier and its gateway | Consecutive addresses, and flags in the 8-byte entry that a packet reads anyway |
| The gateway and three hash tables | One line, with the mapping, its first flow and the gateway's settings. The interface remembers its index, so it can be prefetched |
| The link's rules | The interface remembers its links to one class of peers |
| One of 12,000 link models, copied twice | Equal links share a model |
| A queue that was looked up at each step, and a slab entry per event | One lookup; the event names the queue |

These were built together, so there is no figure for each. [Four alternating rounds](network-host-independence.md#cost) gave 1.7x in all.

A later profile showed two mistakes. The prefetch looked up a packet's public port among the host's own ports, which is a cache miss that finds
nothing. And a pool of link queues, added to save an allocation per packet, raised that function from 3% to 7% of the time: the queues waited for a sweep, and
were cold when reused. A queue is now freed by its last departure. Both fixes together gave 1.17x (1,580-1,690 to 1,420-1,470 ns, three alternating rounds).

The full 600 s then took 70 s, against 35 s for `plain`, in one run each: 2.0x, where 7153d485 had 5.7x. Over 60 s, with the set-up, it is 2.3x.

**Not built: skipping the departure event** of a packet that finds its link idle. The link's faults act when a packet leaves the queue, so a `link` fault
during its transmission would let later packets overtake it. With ticks of 100 µs the run visits those ticks anyway, and the event takes under 4% of the time.

**A side finding.** FxHash of an `Ipv6Addr` has few distinct low bits for consecutive addresses. Adding 12,000 hosts took 190 million instructions in that
table. Its key is now the address as an integer.

## Port searches

Both searches keep a lower bound and verify it, so that no packet updates them. A gateway's queue has a bound of each port's release time, which only a FIN, a reset
or a deletion lowers. A host's bitmap is a negative cache per kind of request, so its result is still that of the linear scan. Neither exists before 16 probes in a row fail.

## Open work

- With 12,000 hosts, a send still misses the cache for the receiver's address and interface (3% of the time), and for the sender's mapping. The
  [sender's interface](process-prefetch.md#the-records-of-woken-hosts) is prefetched.
- Of these cases, `benchmarks/` has only the first.
- A send of 200 bytes is about 520 instructions, and a delivery 380. No part is above 45, apart from the payload's copy and hash. A cache per pair of hosts
  would save about 35 and add a cold line.
- A TCP burst over a link with a bandwidth, or through a gateway, still becomes a packet per segment.
- A gateway's `get_release_ns` visits all flows of a mapping, and closing a UDP socket scans the identifiers of its port.
