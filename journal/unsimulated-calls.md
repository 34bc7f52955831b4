# Calls that are not simulated

## Problem

moq-relay calls `inotify_init1`, and handles its failure, but the call ended the run. Its thread-per-core mode attaches a classic BPF program to a
`SO_REUSEPORT` group. The only remedies were a stub and a fork.

## Decisions

`fail_call` applies only where the call would end the run. Applying it to simulated calls too would add a test to each `sendmsg` and clock reading, and tokio's
sockets make no such call, so it would be incomplete. The narrow rule also lets `fail_call("socket", ..)` fail only unknown families.

Uses are markers, which reports, shards and farms already carry. A misspelled name appears as `never reached`.

A trapped system call instruction still ends the run. Under an emulator without seccomp it would reach the kernel.

`SO_RXQ_OVFL` needs the count at each datagram's arrival. Storing it would cost every delivery, so a drop instead records the last queued datagram.

`SO_TXTIME` and `SO_MAX_PACING_RATE` have no effect on UDP under Linux's default queueing disciplines. TCP paces by itself, so there the option still ends the run.

A receive timestamp needs a store per delivery, and the packet's header has no spare bytes. The arrival time replaces `send_moment`, which no queued datagram needs,
in a cache line that the delivery writes anyway. A read subtracts the time in the queue from the host's wall clock, because reading that clock at each delivery would cost every socket.
quinn-udp 0.6.3 sets `SO_TIMESTAMPNS`, so each of its reads now has one more control message. That cost was not measured.

The conformance tests in `std_options.rs` run on Linux and in the simulator.

## inotify

inotify-sys declares the C functions itself, so the guard's symbols serve them, not the suffix of the `libc` crate. The instance must be a descriptor
of relaysim-libc, for `epoll` and blocking reads, while the inodes are in the guard.

| Option | Assessment |
| --- | --- |
| Watches and queues in the guard, which keeps a waker | A waker of a process would outlive it on the side heap |
| **The guard only marks inodes and reports their events; the queue is process state** (chosen) | A restart needs no clean-up, and a host that watches nothing pays one emptiness test per operation |

Events leave the side heap as a structure without padding, after the call has left the side stack. The random file operations of the end-to-end
test now add and remove watches with random flags, and compare the events of each of 20,000 operations with those of Linux 7.3, in order. They
agreed at the first run. The test needs Linux 6.10, which reports `IN_OPEN` before the `IN_MODIFY` of a truncation.

That test once failed with additional `IN_OPEN` and `IN_ACCESS` events on Linux's side. A loop of `du` beside the real run reproduces such differences, and an event has no process ID by which
to filter them. The expected transcript is now the first that two real runs agree on, so each event is still compared.

## Open work

- A scheduled change of a file, so that a rotation needs no `with_host` and works with any shards.
- A step of the wall clock moves the timestamps of queued datagrams too. TCP has none.
- Pacing for TCP; an `fq` discipline that honours both options.
- BPF for TCP listeners, and ancillary loads such as `SKF_AD_CPU`. The validator accepts a read of scratch memory before its store, which Linux rejects.
- `SCM_TXTIME` without `SO_TXTIME` is accepted, and has no test. Linux returns `EINVAL`.
- `getrusage` has no resident size and no time per thread.
