# Where a channel keeps its messages

## Problem

`relay-chain` has 30,000 channels, and nearly all hold at most one message. tokio's lock-free list stores that message in
one of two separately allocated blocks. Loads of block headers were 4.4% of the profile, and the list's `pause`
instructions, which wait for no one on a single thread, another 1.6%.

## Options

| Option | Result |
| --- | --- |
| tokio's list, 32 slots per block | Too large to prefetch |
| 4 slots per block (6ae8ab3) | 1,449 and 1,484 ns per delivery on two machines |
| 2 slots per block | No gain (speed.md) |
| **Replace only the private `list` module:** one message in the channel itself, and a `VecDeque` for a backlog | 1,265 and 1,257 ns: 13-15% less |
| A whole channel of our own | Not built: the test would no longer use the user's tokio for capacity, fairness, waking and closing |

Because two slots had gained nothing, the channel's size was believed not to matter. That was the wrong conclusion. The
cost was the separate allocation: another page, and a load that depends on the previous one.

The module is a first-in, first-out queue with a closed flag, so its replacement is not observable through tokio's API. Its
private interface is the same in tokio 1.38 and 1.55, and `cargo xtask check-tokio-api` builds both. If a later tokio changes
it, the simulation build fails to compile.
