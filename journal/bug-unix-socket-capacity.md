# Unix sockets and pipes held far more than Linux's

Found by an independent comparison with Linux. A stream took 13,312 writes of 16 bytes instead of 278, so a client that sent 2,000
requests before it read a reply passed, and deadlocks on Linux. A pipe held 208 KiB instead of 64, and `SO_SNDBUF` had no effect.

**Cause.** One constant limited the queued bytes of all of them.

**Fix.** Each write is charged as Linux charges it, against the sender's `SO_SNDBUF`. A datagram socket that is not
connected also queues at most `max_dgram_qlen` + 1. That setting is 10 in the kernel and 512 under systemd; the simulator takes the one that
shows more backpressure. An independent test found that Linux exempts what a socket sends to itself.
It also found that one full receiver stopped a tokio socket's sends to all others, because no write event followed the `EAGAIN`. Linux reports one at
once, so a waiting sender spins. That would be a `livelock`, so a repeated refusal gets its event after 1 ms, or when the receiver reads.

The same comparison found four details of resets and shutdowns: no `POLLERR`, no reset for a connection that was never accepted,
a reset after instead of before the queued packets of `SOCK_SEQPACKET`, and 0 from a non-blocking datagram read after `shutdown`.

**Cost.** 16 bytes per unread write. **Tests:** `conformance/std_descriptors.rs`, which also runs on Linux.
