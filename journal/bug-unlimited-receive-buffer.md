# A waiter lifted the limit of a receive buffer or a backlog

The independent test of the network found that a socket kept 1,000 of 1,000 datagrams, instead of 109, while its task slept
after a cancelled `recv`, and that a backlog of 4 queued 100 connections after a cancelled `accept`. The manual already listed
a related difference: a burst of 5,000 over loopback lost nothing, and overflows on Linux.

**Cause.** Rounding makes the arrivals of a tick simultaneous, so a socket whose reader had just been woken accepted them all.
Waiters never deregister, so that also held for one that was gone, or that read only once.

**Fix.** The excess waits outside the socket. Whenever all tasks are idle, as much as fits is delivered; once nothing fits, the
rest is dropped. So the limit is never exceeded, and the trace has no delivery for a packet that is later dropped. Deregistering
waiters would have cost every poll, and would not have covered a reader that stops.

Over loopback, Linux delivers inside the system call, so what one poll sends cannot be read in between on that thread. Such
datagrams are now counted against the buffer when they are sent. The first version lost 891 of 1,000 although the poll read after
each send, as an independent test showed, so an attempt to read now resets the count.

**A reader that keeps reading** still never overflowed from another host's burst, because reading takes no time. A default
speed would fail correct programs whose arrivals only rounding made simultaneous, such as thousands of viewers that start in one
tick. So the limit is per sender: 2,048 datagrams beyond the buffer in one tick. That number is a judgement, not a measurement:
at about a microsecond per system call, a larger burst arrives whole only if the reader is never descheduled for milliseconds.
A `hold` is exempt, because it promises delivery. Smaller bursts overflow only with a packet cost.

That is still open (`burst_of_ten_buffers_can_overflow_a_busy_reader`). An attempt allowed no datagram beyond the buffer. Such a burst then
overflowed, but so did 300 datagrams that a bandwidth of 10 Gbit/s paces, and the traffic of 50 senders with less than one buffer each. Sending takes no time either, so
the simulator cannot tell a burst that outruns its reader from one that only rounding has made simultaneous.

**Cost.** A lookup per loopback datagram, and further polls of a reader whose tick exceeds its buffer. Not measured.

**Tests.** `buffer_limits.rs` in relaysim-tokio's `deployments` tests.
