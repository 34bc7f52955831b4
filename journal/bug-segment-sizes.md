# Segments that did not fit their path, and other errors per packet

Found by the independent test of the network; the last three rows by reading only.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `link` fault with `mtu(1500).drop_fragments()` stalled a connection | The segment size assumed a header of 32 bytes, and the wire size counted the 36 of the trace's encoding | 32 in both |
| An upload stalled for ever if its first SYN found no running member | The MTU was read once, when there was no path. A `link` fault without an MTU hid it in the same way | Read it again when the SYN is answered, and take the lower of the fault's and the link's |
| A `loss` fault of 10% delivered 90% of datagrams with 21 fragments, instead of 11% | It drew once per datagram | Once per fragment |
| A simultaneous open stalled after an old SYN | The SYN-ACK's sequence number was ignored | It replaces the earlier one |
| A retransmitted SYN or SYN-ACK escaped `Traffic::ExistingFlows` | Every SYN started a new flow | Only a new initial sequence number does |
| A broadcast ignored don't-fragment | One field held both properties | A fourth value |

**Cost.** Segments on a link with an MTU carry 4 more bytes. The comparisons with Linux in `tcp_performance` still pass.

**Tests.** `tcp_under_faults.rs` and `traffic.rs` in relaysim-tokio's `deployments` tests, and `groups::broadcast_keeps_dont_fragment` in the core's.
