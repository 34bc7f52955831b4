# The bugs that passed silently

## Problem

Nine programs, each written after a public bug report of a relay or proxy, passed every seed of 7153d485. CPU time, preemption, disks and further link models were built for them, but each had been checked only when its
feature was new. This entry repeats all checks on 680f3379, with quick builds and new seeds. The one later change of preemption, a spin hint in the `libc` crate's `trylock` functions, is not included.

## The nine bugs

Only the set-up of each test was changed. Each fixed program passes 2,000 of 2,000 seeds with the same set-up.

| Bug | Added to the set-up | Failing seeds of 200 |
| --- | --- | --- |
| A check under a read lock, and an insertion under the write lock | Nothing | 184 |
| A clock read before an atomic load | `FaultType::Preempt` in the profile | 121 |
| Decryption in a receive loop | `set_iteration_cost`, so that its 256 iterations take 5 ms | 200 |
| A recording is written in the forwarding task | A profile of `DiskStall` | 200 |
| A failed write ends the server | A profile of `DiskFull` | 200 |
| A cached `NXDOMAIN` | `set_dns_negative_ttl` | 200 |
| A tunnel drops full TCP segments | `mtu_black_hole` instead of `drop_fragments` | 200 |
| Probes fill a gateway's table | `max_flow_count(2048)` | 200 |
| Slots defeat a packet-pair estimate | `slots(8 ms)` instead of jitter, loss and holds | 200 |

Each scenario was written with knowledge of its bug, so the rates are optimistic.

## Correct programs

| Tests | Result of 1,000 new seeds each |
| --- | --- |
| The tutorial's 3, `relay-chain`, `tcp-relay`, `overlap-bugs`, both relay systems, `stream-leases`, `deployed-relay`, `process-state`, `control-plane`, `quic-relay`, `turn-relay` and the fixed `quinn-mtu-panic` | All pass |
| `compatibility` | iroh and both WebRTC tests pass. SRT fails 22 seeds, all with [its own handshake bug](third-party-examples.md) |
| The 71 of `published-crates`, with the feature `extended` | All pass |

The examples were built with optimization level 1 or 2. At level 0, may_minihttp ended as a `stack overflow` in 6 of 8 seeds. may gives a coroutine a small stack, and two unoptimized frames of the simulator's TCP send take 14 and 11 kB
of it, because of `#[inline(always)]`. The drop of a packet then overflows it. A smaller program failed 8 of 16 seeds, and none of 100 once `relaysim-core` alone had level 1, which `cargo xtask test-crates` now sets. The frames were not reduced.

## A reconnect storm

The unchanged moq-relay 0.17.10 is an edge with the default costs, and restarts after 4 s. [An earlier trial](cpu-time.md#a-reconnect-storm) had found only 1.4% between one core and eight, in one seed.

**Wrong guesses:** that the handshakes' cryptography was not charged, and that the backoff spread the storm over seconds. Runs of 100 viewers with one cost at a time, and the relay's `getrusage` every 500 ms, showed neither:

- Each reconnect is charged exactly one signature and one key exchange. With its socket calls and polls, that is about 0.3 ms.
- 82 of the 100 handshakes fall into one interval of 500 ms.

So one core falls behind only from about 2,000 viewers, whose 0.6 s of work exceed that interval. The percentage was small because 14.1 s of each stall pass before the viewers notice the crash and dial again, which no core changes.
The model was therefore left as it is. Mean stall in ms, as the range of 5 seeds:

| Viewers | Certificate | Background load | 1 core | 8 cores | Difference per seed |
| --- | --- | --- | --- | --- | --- |
| 2,000 (2 seeds, 8878bc40) | ECDSA | 0 | 14,106 to 14,166 | 14,085 to 14,142 | 21 and 24 |
| 3,000 | ECDSA | 0 | 14,273 to 14,332 | 14,112 to 14,149 | 161 to 183 |
| 600 | RSA-2048 | 0 | 14,164 to 14,234 | 14,116 to 14,159 | 46 to 89 |
| 1,000 | RSA-2048 | 0 | 14,575 to 14,601 | 14,119 to 14,161 | 422 to 463 |
| 300 | ECDSA | 0.9 | 14,288 to 14,376 | 14,126 to 14,167 | 149 to 226 |

In each row of 5 seeds, every run on one core stalls longer than every run on eight. After `SIGTERM` the viewers return in 2.0 s instead. Two seeds of 8878bc40 then had no difference at 1,000 viewers, and one of 739 and 23 ms at 2,000.

## Open work

- The default cost of a poll is that of an empty one, so a relay's own work on a session is missing, and a real relay saturates earlier. The model was not compared with the CPU time of a native moq-relay.
- An unoptimized simulator needs over 25 kB of the caller's stack for a TCP send.
- The rates of the examples' planted bugs [against 7153d485](preemption-phantoms.md#planted-bugs-against-7153d485) were not measured again.
