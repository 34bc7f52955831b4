# `try_send` on a new socket succeeded after any awaited socket call

A regression of [the fix](bug-runtime-drivers-and-workers.md) for a `WouldBlock` that tokio never gives.

**Symptom.** On a current-thread runtime, a new socket is not writable before the driver's next turn. An awaited call on another socket made it writable here,
although tokio completes that call from its cached readiness without a turn. A program that forgets `writable` passed.

**Cause.** Every poll of a socket counted as a turn, because a call that completes at once here may be `Pending` first in tokio.

**Fix.** A poll counts only if it is ready and tokio may not have cached that:

| Resource | It counts if |
| --- | --- |
| A socket of the network | It is the first ready poll in the instant of the socket's creation, or the driver has been blocked since an earlier instant. Such a socket only becomes ready between instants |
| A Unix socket, pipe or `AsyncFd` | The registration's own cached readiness was empty before the poll |
| A signal listener | Always |

The first idea compared the driver's turn at the socket's creation with the current one. Each poll of a task is a turn here, but only one in 61 is in tokio, so that could
have given a `WouldBlock` that tokio does not. It was not built.

**Still counted too often:** the first call after a Unix socket has become ready, even if the driver has had a turn since.

**Cost.** 4 bytes per socket, and a load and a store per ready poll in a runtime that the program has built.

**Tests.** `socket_call_with_cached_readiness_gives_the_driver_no_turn` failed before the fix, and `first_send_of_a_socket_gives_the_driver_a_turn`. Both also run on tokio.
