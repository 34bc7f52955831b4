# Third-party crates under faults

## Problem

"No rewrite" had been shown only in a prototype: one host, no loss, no guard. The examples had to run published crates on
many hosts, with faults, and with checks that can fail.

## Results

Each seed ran twice, with equal hashes. Times are means per execution on a machine with a load of 50 to 90 on 32 cores.

| Test | Seeds | Failed | Time |
| --- | --- | --- | --- |
| `turn_relay` | 1,000 | 0 | 46 ms |
| `quic_relay` | 1,000 | 0 | 570 ms |
| `control_plane` | 1,000 | 0 | 241 ms |
| `quic_echo`, quinn-proto 0.11.3 | 1,000 | 9, all at `mtud.rs:392` | 32 ms |
| The same with `reorder=0` (5% of the seeds repeated) | 5,000 | 0 | |
| `quic_echo`, quinn-proto 0.11.19 | 1,000 | 0 | 33 ms |
| iroh-relay; str0m; srt-tokio | 1,000 each | 0; 0; 29 | 32; 43; 49 ms |

The quinn link (1% loss, 2% reordering by up to 60 ms) was the first one tried.

## moq-relay, or moq-net over quinn

The prototype saw moq-relay start an inotify thread, so the fallback looked likely. That thread only watches certificate
files. With `tls.generate` there is none, so the example runs the real relay. Its resolver calls `getaddrinfo`, so the
relays have fixed addresses.

## Wrong guesses

- **The quinn panic would be reported as a panic.** It came out as `crash: abort()`, with no message or location. The
  assertion poisons the connection's lock, a destructor unwraps that lock, and std aborts. The harness now keeps the last
  three panics, and reports the first of them when the last is std's "panic in a destructor during cleanup".
  Ending the run inside the panic hook would be simpler, but would fail code that catches its own panics.
- **tonic binds through socket2.** `Server::serve` calls `std::net`, and all 100 seeds ended as `real_socket` at that
  line. The example passes it a listener.
- **A Media over QUIC group that ends without an error is complete.** With a `max_age` of 5 s, 4 of 400 seeds delivered
  a short group with a clean end. moq-net's `expired_truncates` does that on purpose for a stalled group. The check was
  kept, and `max_age` now exceeds the run, so any short group is a failure; none occurred in 1,000 seeds.
  `max_age_seconds=5` brings the case back, in 7 of 1,000 seeds.
- **An SRT connection fails at 2% loss only after many losses.** One is enough. In seed 67 the listener's conclusion
  response was dropped, and it answered none of the repeated requests. srt-protocol has a handler for a repeated
  handshake, but `handle_packet` first discards a packet whose destination socket ID is not its own, and the caller
  still sends 0. The test is kept as it is, and CI requires it to find this failure and no other.

## Link-time optimization

With the default profile (fat LTO, one codegen unit), the last crate of quic-relay had used 3 CPU-minutes when it was
stopped. A run takes half a second, so these examples turn LTO off.

## Published binaries in their production configuration

These ran from temporary packages, because their builds take 8 to 17 minutes. Each seed ran twice, with equal hashes.

| Binary | Scenario | Passed seeds |
| --- | --- | --- |
| moq-relay 0.17.10 | Six relays with certificate files and `runtime.workers = 4`. After a rotation, a viewer that trusts only the new authority joins. Without the rotation it fails | 20 of 20 |
| moq-relay 0.16.0, as a [release](locked-releases.md) | The same, and then a rolling upgrade to 0.17.10, for 110 s | 4 of 4 |
| turn-server 4.1.5 | Two servers with mimalloc, under the default fault profile | 20 of 20 |
| rathole 0.5.0 | TCP and UDP tunnels under faults, and then a new service through a reload of the configuration | 40 of 40 |
| shadowsocks-rust 1.25.0, as a release | TCP and UDP under faults, with a 2022 cipher. Its allocator is in its library | 40 of 40 |

The first three rows were repeated at 4199f87f, with 10, 4 and 20 seeds that all passed twice. Without the rotation, both of two seeds failed. At d8cb0cb1, a probe for each socket option of a
UDP relay passed, as did a lease from the simulated Redis. io_uring is `ENOSYS`.

rathole and shadowsocks-rust had not been tried before. With inotify and the allocator rule in place, neither met an unsimulated call. Their failures
were all in the build of releases, and that entry lists them.
