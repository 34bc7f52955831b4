# Sockets lacked outcomes that Linux and tokio have

The manual listed each as a difference, and a review of its promises counted them as false passes.

| Symptom | Fix | Test in relaysim-tokio |
| --- | --- | --- |
| `readable()` never returned without data, so code that mishandles `WouldBlock` passed | A stream caches its readiness as tokio does | `stream_stays_readable_until_a_read_finds_it_empty`, which also runs on Linux |
| No datagram failed with `EMSGSIZE` | An MTU of 1,500 or more is the interface's. A lower one is learned from the first lost datagram, except with `IP_PMTUDISC_PROBE` | `datagram_above_the_known_mtu_fails_with_dont_fragment` |
| A `hold` dropped packets beyond 64 MiB, although its rustdoc promises all | The limit is deleted | `hold_delivers_any_number_of_packets_and_bytes` |
| The TTL had no effect, so a probe that should only open the sender's gateway reached the peer | Gateways, the only routers of the model, decrement it | `each_gateway_decrements_the_ttl` |
| `SO_BINDTODEVICE` had no effect | The device is part of the local address | `socket_sends_only_on_its_device`, `sockets_of_two_devices_share_a_port` |
| A non-zero `SO_LINGER` never blocked | The drop blocks its thread until the FIN is acknowledged, or for that time | `close_lingers_until_the_acknowledgment_or_the_timeout` |

The first version failed five conformance tests, which write over loopback, wait for `readable()` and expect the data. Linux delivers
it inside the write, so cached readiness is not reported while a loopback segment is in flight.

Only the first row was compared with Linux by a test; the others need a second machine.

A link without `mtu` still carries any datagram, since a limit of 1,500 would fail programs for jumbo frames that set no link.
Generated `link` faults drop fragments, and so stay black holes that never cause `EMSGSIZE` below 1,500 bytes.

**Cost.** A store per TCP read, a branch per received datagram, and a link lookup per send with `IP_PMTUDISC_DO`. Not measured.
A long `hold` takes as much memory as it queues.

An independent test of these fixes found that the host stored only when it had learned an MTU, and so also "knew" that of a later black
hole, and that a hairpin counted as two hops. The tests are `learned_mtu_is_independent_of_later_links` and `hairpin_is_one_hop`.

## A device that is bound later

An independent test suspected that `SO_BINDTODEVICE` after `connect` keeps the old route. It did, and the fast path of `send_to` also ignored
`lo`, so the datagram reached another host. A socket with a device now routes each datagram. Linux, in a network namespace, also stops such
datagrams at once. It reports `EINVAL` for a loopback source on `eth0`, where the simulator only drops the datagram.

On Linux, a TCP connection on the wrong device sends nothing, and answers its peer with a reset. Modelling that would read a cold cache line
for every segment, so the call ends the run as `unsupported`.

**Cost.** A branch per datagram. **Tests.** `device_applies_to_each_later_datagram` and `connection_cannot_move_to_a_device_without_its_peer`
failed before.
