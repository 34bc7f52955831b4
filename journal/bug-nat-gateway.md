# A gateway evicted live connections, and filtered packets too early

Both were found by the independent test of the network.

**After 64,512 short connections, one that had been idle for 9 minutes lost every segment.** FIN and RST did not free a port, so
closed connections filled the range, and the least recently used mapping was the live one. A port is now free 120 s after both
FINs, or 10 s after a reset, which are Linux's timeouts. The first version also expired the flow then, as Linux does. That
would drop a retransmission after a lost reset long before the documented `tcp_timeout`, so the flow now stays until another
mapping needs its port. It costs a hash lookup per packet, because the cache of a mapping's latest peer is gone.
Test: `nat::closed_connections_do_not_evict_an_idle_one`.

**In simultaneous hole punching, the first datagram was dropped although its mapping existed on arrival.** The mapping was
needed at the send, to choose the link. Without one, the link is now that of the gateway's only host or, with `preserve_ports`,
of the host that has the port bound. The mapping on arrival decides the receiver. If that is another host, the packet waits for the rest of
that host's latency; an independent test of the first version got it after 11 ms on a link of 200 ms. Choosing any host of a larger gateway was
rejected: a stream to a dead port would fill an unrelated host's link. Test: `nat::mapping_admits_a_datagram_that_was_already_in_flight`.

**Such a packet had the loss, queue and filters of another host's link,** if two hosts had bound its port. The same test found it.
Each of those hosts now gets a copy over its own link, which takes no bandwidth, and the gateway passes only that of the mapping's
host. The first version held the packet until its host was known. An independent test showed that later packets overtook it, and that
it crossed a partition that had ended meanwhile (`datagrams_that_precede_their_mapping_keep_their_order_and_faults`).
Test: `nat::datagram_in_flight_has_the_loss_of_the_host_that_gets_its_mapping`.

**With several hosts and random ports, a packet still needed its mapping when it was sent.** An audit of the manual found that limit. A
simultaneous hole punch by port guessing succeeded in 0 of 8 seeds, and in 8 of 8 with one host. Each host now gets a copy of a packet to a
port that was never mapped. Ports of deleted mappings are excluded, because every `nat_rebind` leaves a stream to one, which the filters of
other hosts would see. Test: `nat::random_port_admits_a_datagram_that_was_already_in_flight`.

That costs one copy and one `drop` event per host, so it ends at 32 hosts, and the bug is open beyond that. An attempt
without that limit took 9.5 s instead of 26 ms for one second of 400 streams to unmapped ports.
Giving each host its own range of ports needs one copy. It was not built: among 1,000 hosts, a rebind would keep its port once in 64 times.
