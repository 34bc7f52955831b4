# Translated addresses lost data, merged connections and outlived their process

Found by the independent test of the network. Only the last needs a fault.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Behind one-to-one NAT, a client read 15,928 of 40,000 bytes that the server wrote before it exited, and no EOF. `connect` got silence instead of a refusal | The only member was selected like a load balancer's, so the acknowledgments found no running member | That member always receives |
| One of 400 idle connections died, in 14 of 20 seeds | A direct and a translated connection from one ephemeral port became one four-tuple at the member | The later one gets another client port, as in Linux. An entry is replaced only once the member has no such connection |
| An hour and a power loss after one datagram, a member's own request left with the service address | The table had no timeout, no owner, and an entry per member that a flow had visited | A UDP flow ends after 120 s, with its incarnation, or when it moves |

Rejected:

- Never sharing an ephemeral port between such destinations misses bound ports and clients behind a gateway.
- Another port for a direct UDP flow too, as two services with a common member get since an independent test of this fix found
  their replies mixed. A protocol that identifies peers by their source would then see one peer twice, against the
  documented "each sees the client's address". Only one socket can have both flows, so its latest datagram decides.
- Ending TCP entries with the process. The kernel still sends its data and FIN, which must be translated.

**Cost.** A member that sends to a UDP peer after 120 s of silence now uses its own address. A one-to-one address has no
`address_release` events.

**Tests.** `services.rs` in relaysim-tokio's `deployments` tests has each row. `overlapping_faults.rs` connects from one port to the
service and to every member under generated faults.
