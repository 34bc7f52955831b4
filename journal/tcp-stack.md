# TCP: an existing stack or our own

## Problem

TCP must run over the simulated packets, behave as Linux does where a program can tell, and carry 20,000 connections
inside a run's budget.

## Options

The experiment: 20,000 connections each echo 200 bytes every 200 ms over a 1 ms link. Every reply and the total count
were checked. Release build with LTO and mimalloc; three alternating rounds on a shared 32-core EPYC VM at a load average
of 40-65. smoltcp 0.14.0 ran without checksums, and its driver polled only interfaces with work. It had no executor, timer
queue or trace, which favours it; relaysim's figure includes all three.

| Stack | ns per round trip, median (range) | Peak memory |
| --- | --- | --- |
| smoltcp, one interface with 20,000 sockets per side, 4 KiB buffers | 84,157 (80,501-110,906) | 352 MiB |
| smoltcp, 200 sockets per interface, 4 KiB buffers | 26,195 (21,717-40,297) | 348 MiB |
| smoltcp, one interface per socket, 4 KiB buffers | 2,065 (1,595-2,760) | 360 MiB |
| The same with 64 KiB buffers | 3,163 (2,579-3,340) | 5,055 MiB |
| Second series, load 65-80: smoltcp, one interface per socket, 4 KiB buffers | 5,915 (3,570-6,416) | 360 MiB |
| Second series: relaysim-core | 3,554 (2,905-6,241) | 97 MiB |

Against smoltcp's best arrangement the times overlap, so memory and behaviour decided.

- **smoltcp** scans an interface's sockets for each packet. One interface per socket avoids that, and then we write the
  demultiplexer, ports and backlog anyway. Its buffers are fixed at creation, so Linux's sizes (128 KiB and growing) do not
  fit in memory. Its README lists no SACK and a 10 s `TIME_WAIT`, and its `RecvError` cannot tell a reset from a timeout.
  Those differences are what the tests must show.
- **turmoil-net** scans every socket on each tick. On the `framed` workload, with 20,000 connections, it took 27,992 ns
  per round trip against 5,893 ns for our first version.
- **Reliable byte pipes with a delay** were not built. Loss, NAT, filters and bandwidth would each need a second model.
- lwIP and gVisor's netstack were not measured: one brings C, the other a Go runtime, into a guarded process.

The comparison was run after the first version of our stack was written; it confirmed the choice and did not precede it.

## Decisions inside the stack

- **64-bit sequence numbers.** The initial number is the trace's event count times 2^16. Each packet is an event and takes
  fewer than 2^16 numbers, so old segments are excluded exactly, with no wrap-around arithmetic and no PAWS.
- **Timestamps.** Karn's rule alone gives no sample when a delay fault raises the round trip above the timeout. Timestamps
  also reveal spurious retransmissions, without which a reordering link would shrink the window.
- **Loss detection on a timer**, a few times per round trip. A scan per acknowledgment would be quadratic in the window.
- **Accepted sockets share the listener's binding.** A list per port would make 20,000 closes quadratic.
- **Reads are split at the receiver**, not by sending more segments, so a split costs a poll and no packet. Data that
  arrived earlier, was peeked, or crossed loopback is never split: Linux would not, so the failure would be a phantom.

## What the tests found

- Of the first 67 test bodies, 4 failed, all on real tokio: it assumes that an accepted stream is readable. The tests now
  wait for data, not readiness.
- The property test failed on its fourth case. A write that filled the send buffer exactly left the socket writable, and
  the next `poll_write` returned `WouldBlock` as an error. No conformance test had hit the exact boundary.
- Dropping an `OwnedWriteHalf` of a dead incarnation counted as a use of a stale handle.
- Wrong guess: that a 4 MB transfer at 1% loss follows the square-root law (3.3 s). It took 2.2 s on average, because
  slow start overshoots. The second 4 MB take 2.9 s, and the test now measures those.
  Mutations gave 3.9 s (decrease factor 0.5), 3.5 s (0.6), 2.3 s (0.8), 4.2 s (half the increase) and 2.0 s (twice the
  increase). A tolerance of a quarter accepted the first two, so it is now a sixth, which accepts only 0.6.
- Both properties then passed 5,000 cases each. They can fail: a constant initial sequence number, and an off-by-one in
  reassembly, each failed both.
- examples/tcp-relay passed 50,000 seeds with the default `FaultProfile`, at a mean of 17 ms each, and every fault
  fired. In its first version, 12,365 of 13,556 faults were drawn after the streams had ended. Its planted bug fails 59 of
  2,000 seeds.
