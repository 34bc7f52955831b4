# A correct quinn program lost its connection (a bug of quinn)

An independent test of packets ran a QUIC echo with random MTUs, NAT and faults. It failed 4 of 1,500 seeds with a timeout or a reset.

**Cause.** All four had discovered an MTU of 8,969 bytes on a host with send offload. quinn 0.11.12 passes up to 10 datagrams to one
`sendmsg`, which is then 89,690 bytes. Linux refuses more than 65,507 with `EMSGSIZE` (measured: 7 such segments are sent, 8 are not), and
so does the simulator. The acknowledgment is in the first datagram of each such batch. quinn sends none alone while it has data and a full
congestion window, and its probes had no room for one. The server got no acknowledgment, and backed off until its idle timeout.

**Check.** With quinn-proto's batch limited to 65,507 bytes, seeds 0 to 4,499 pass. A first guess, that the withheld acknowledgments
inflate the round-trip time, was wrong: a patch for that case changed no trace.

The simulator is unchanged. docs/compatibility.md lists the finding.
