# A session of quic-chain got no answer (a phantom of the simulator)

**Symptom.** At full size, 14 of 250 seeds of 8878bc40 failed with "session N got no answer in the last 10s", with equal hashes for
1 and 8 shards. With `duration_seconds=30`, 1 of 100 seeds failed (seed 78), and 0 of 100 on 7153d485.

**Evidence.** `relaysim trace --log trace` shows quinn's own events, although the program has no subscriber.

- Seed 78 has no preemption, and the client's connection is healthy. Its edge receives the track 6 s late, and then not at all.
- From 14 s on, the edge's upstream relay declares 3 or 4 packets lost in every second round trip. The trace has no drop for them.
- Four datagrams of 1,452 bytes are delivered in one instant. quinn decodes the first, and rejects one more as "packet too short to
  extract header protection sample". So one read combined them (`UDP_GRO`), and a buffer of 1,472 bytes truncated the result.
- The retransmissions are bursts of full datagrams too, so the loss persists, and the connection delivers less than its tracks produce.
  Keep-alives arrive, so nothing reconnects.

**Cause.** quinn-udp 0.5 enables `UDP_GRO` on its socket and ignores the result. Then it sets the option on a second socket, and sizes
its receive buffer for 64 datagrams if that succeeds, or else for one. A kernel gives both calls one answer. The simulator charged each
call to the limit of 32 sockets (udp-offload.md). 7153d485 had one even limit per run, which pairs of calls exhaust exactly.
695cd85a divided it among the hosts, and a host's share can be odd: it is 1 if more than 16 hosts draw receive offload. The endpoint
then had receive offload and a buffer for one datagram. quinn-udp 0.6 and the forks make one call, and were not affected.

**Fix.** Only a bound socket counts towards the limit. An unbound one, which the second socket is, gets the answer of the host's last bound one.
Even shares were rejected: they fail again on a host that uses both 0.5 and 0.6.

**Check.** `unbound_probe_agrees_with_the_preceding_bound_socket` failed before the fix. In seed 78, the packets that quinn cannot
decode or decrypt went from 137 to 0 (`--log quinn_proto::connection::packet_crypto=trace`), and the seed passes. The count is the
evidence, because the fix changes the run.

**Cost.** At full size, 32 endpoints now allocate the 3 MB buffer that the limit provides for. Before the fix none did.

**Wrong guesses.** A lost wake after a preemption, quinn's loss recovery, and a race between `publish_object` and `subscribe_to_track`.

**Open.** Only seed 78 is traced to this cause. After the fix, 52 full-size seeds from 7000 ran for 600 s with fast cryptography, and all passed. At the earlier rate
of 5.6%, that has a probability of 5%. The effect of the fix on the run time was not measured.
