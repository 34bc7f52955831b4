# A failure report said that a dead incarnation had received a packet

**Found by** an independent test of full-size runs, with `deliver_packets_across_restarts`: "relay-3 incarnation 1 received a packet sent to
incarnation 1", after that process had exited.

**Cause.** During a downtime the host's kernel receives TCP segments, and the note named the latest incarnation as their receiver. Such notes could
also displace those of a real successor from the list of 16.

**Fix.** A delivery to a host without a process gets no note. Its trace event stays. It costs nothing.

**Test.** `tcp_under_faults::note_lists_only_the_segments_that_a_later_incarnation_receives` in relaysim-tokio's `deployments`.
