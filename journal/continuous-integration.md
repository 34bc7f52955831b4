# The duration of CI

## Problem

`.ci/run` ran its steps in sequence. The end-to-end tests share a build lock, and one fixture with other features held it
for two minutes while it compiled the simulator in one codegen unit. After five minutes, 24 of 68 tests had passed.

## Changes

These are single runs on 32 cores shared with other work (load 40 to 110), so only large differences mean anything.

| Change | Before | After |
| --- | --- | --- |
| Fixtures use 16 codegen units, and six that recompile dependencies use `opt-level = 0` | Stopped, see above | 70 tests in 578 s |
| Unoptimized and profile-guided fixtures have their own target directories; `memchr` is optimized | 578 s | 79 tests in 272 s |
| The examples' tests build without LTO, in 16 codegen units | `relay_chain`: 213 s | 26 s |
| Third-party examples use `opt-level = 1` | quic-relay: 262 s | 139 s |

With five concurrent jobs, two cold runs took 586 and 640 s, 162 and 185 CPU-minutes, and 16 GB.
Two cores were not measured.

## Failures found

- Fat LTO merged a test's call of `abort` with an inlined one. The merged call had line 0, so the failure had no
  location. The same test had passed a few commits earlier. The shadow build now passes `-enable-tail-merge=false`,
  which adds 3% to relay-chain's code. In 21 alternating runs of 10 seeds, CPU time was 956, 1,318 and 1,569 ms (minimum,
  median, maximum) without the flag and 903, 1,358 and 1,681 ms with it. That noise cannot exclude a cost of a few
  percent. The harness tests keep the default profile, because only they found this.
- The multicast test on real tokio failed in 2 of 128 runs of two concurrent copies. Linux delivers a datagram while any
  socket on the machine is a member of the group. The group now derives from the sender's port.
- Linting with `--manifest-path` failed: cargo reads `.cargo/config.toml` from the working directory, and madsim needs
  its flags.
