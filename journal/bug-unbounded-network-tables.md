# The network's tables grew with the length of a run

**A correct program failed as `memory_limit`, at a line of its own.** 12,000 viewers behind a gateway each bound a new socket
every 480 ms, and the run failed after 216 s. An expired NAT mapping stayed until its key or its port was used again, which
with 64,512 ports per gateway is never.

A test with a counting allocator (`table_growth.rs`) compares the live bytes after 5,000 and 10,000 operations. It needs no
list of tables, and all six of its cases failed:

| Operation | Retained bytes per operation, before | Rule now |
| --- | --- | --- |
| A UDP socket behind a gateway | 351 | An expired mapping is swept |
| A closed connection behind a gateway | 354 | The flow expires 120 s after both FINs, a reset or an unanswered SYN, as in Linux |
| A UDP flow through a `Translated` service | 134 | Swept after its timeout |
| A connection through it | 54 | Swept once the member has no such connection |
| Two flows of a host with an `ExistingFlows` fault | 108 | They end after conntrack's timeouts: 120 s, or 5 days if established |
| A datagram to a new unassigned address | 64 | After 1,024 per host, such an address is traced as the unspecified one |

With 4,000 operations, three cases passed before the fix, because their tables did not double in the second half.

ICMP rate limits and learned MTUs are swept too. What remains is 24 bytes per restart, a link per distinct `link` fault, an
address per distinct peer of `connect`, and a number per `dup` of a socket that stays open.

**A sweep must change nothing.** Its time depends on a table's capacity, and so on other hosts and on the shard count. Every reader
therefore treats an expired entry as absent. One did not: the choice of a link for a packet to an expired mapping. A gateway
with several hosts now keeps the last host of each port, which is bounded by the ports.

**Sweeping alone did not fix TCP.** A closed flow stayed for `tcp_timeout`, 124 minutes, so that a retransmission after a
lost reset could pass ([bug-nat-gateway.md](bug-nat-gateway.md)). It now stays for 120 s, the longest retransmission timeout.

**Sweeping at full capacity was too late for mappings.** 62 live mappings per host gave a table of 224, and the case above took
1,068 MiB after 240 s. A host now sweeps at 1.5 times its live mappings: 750 MiB, of which about 350 are the hosts and
their tasks. Its full 600 s pass in 860 MiB and 116 s. An attempt before this change exceeded 280 s of CPU time on a very busy
machine, for a reason that was not found.

**Rejected: reusing address identifiers.** A summary names each identifier once, so earlier events would show a wrong address.

| 200 sessions that rebind every 10 s | 7153d485 | Now |
| --- | --- | --- |
| 24 h behind gateways | 548 MiB | 16 MiB |
| 4 h with a `Translated` service | 95 MiB | 18 MiB |
| 4 h with `ExistingFlows` | 54 MiB | 21 MiB |
