# What the tokio facade implements, and what it reuses

## Problem

The facade must compile against any dependent of tokio 1.38 to 1.55, and its futures are stored in every task. A run is
limited by memory latency, so their size matters.

## Sizes

Bytes on x86-64, against tokio 1.55.1. Their effect on run time was not measured separately.

| Value | tokio | Facade |
| --- | --- | --- |
| `Instant` | 16 | 8 |
| `Sleep` | 112 | 40 |
| `Timeout<()>` | 112 | 32 |
| `Interval` | 32, plus a boxed `Sleep` | 64, no allocation |
| Future of `recv_from` | 232 | 24 |
| Future of `send_to(_, SocketAddr)` | 432 | 64 |

Per-datagram methods return a `poll_fn` closure, because an `async fn` keeps its arguments beside the inner future that
copies them. `send_to` boxes the state of a name lookup, so a numeric address pays one pointer for it.

`Instant` had three candidates:

- A wrapper of std's instant is exact, but has 16 bytes and two-field arithmetic.
- Plain `u64` nanoseconds would panic on `now - 1 year` and `now + 1,000 years`. Both work on Linux, and programs use
  them for "long ago" and "never", so those panics would be phantom bugs.
- Biased, non-zero nanoseconds that saturate, and fail only where std fails (chosen). `Option<Instant>` also has 8 bytes.
  The cost: instants more than 292 years from the origin compare equal.

std has no constructor of `Instant` but `now`, which is an escape. Conversion therefore adds an offset to a zeroed
constant, which is the crate's only `unsafe` expression.

## Files, processes and Unix sockets

The plan was a stub for each signature. That is well over 200 functions, which change between versions. Instead, these
modules are re-exported, and a 15-line overlay runs tokio's blocking operations in the calling task. The guard then
reports them as it reports `std::fs`, with the path and the user's line: `real_file`, `open("absent.txt")`. Any file that
the guard allows works through `tokio::fs` with no further code.

The cost: `AsyncFd` asks for tokio's reactor before it makes a system call, so it fails as `panic`, not `unsupported`.

## Task sets

`JoinSet` gives each handle a waker that queues its index. `FuturesUnordered` would be shorter, but it registers wakers
at its first poll, so tasks that finish earlier would be joined in order of insertion, not of completion.

A `LocalSet` member is an ordinary core task that declines polls while nothing drives its set. Reusing tokio's
`LocalSet` would hide its members from the seeded scheduler and the trace.
