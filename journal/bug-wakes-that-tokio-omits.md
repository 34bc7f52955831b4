# Sockets woke tasks that tokio would not wake

**Found by** the independent test of the facades (the first), and recorded as limits (the others). Each hid a hang.

1. Two tasks that called `poll_recv_from` on one socket were both woken. tokio keeps only the latest waker of its `poll_*` methods.
2. Writes, signal listeners and `AsyncFd` progressed on a current-thread runtime that no thread drove.
3. A read progressed while the only driver was blocked, as in `futures::executor::block_on(socket.recv(..))` inside a task.

**Fix.** A waker that a `poll_*` method registers is marked, and the next such call removes it. `TaskGroup::poll_with_driver` now wraps reads, writes
and listeners alike. It also tags a foreign waker with the socket's runtime, and the executor holds that wake until a driver is free.

**Rejected** for the third: recording each socket that is pending under a foreign waker. `FuturesUnordered` passes such wakers too, so that
would search a long list at each poll.

**Two regressions,** which an independent test found. The clones of a socket share one list, and evicted each other's wakers; the mark is now
a key per value. And in tokio the driver of any runtime notifies all signal listeners, so a listener needs its own driver only if its process has no
other runtime with I/O. The test of that wrong rule had run only in the simulator.

**Cost.** A few stores per poll of a socket in a runtime that the program has built.

**Streams** still woke every caller, and so did UDP sends, Unix sockets and `AsyncFd`. A key is now a descriptor and a direction, so it
survives a move or a split of the socket, and a keyed wait joins only the list of its direction. The overlay has one waker slot per direction.
`ready` and UDP sends now wait for a driver like the other calls. `async_io` spun as a `livelock` if its closure peeked and returned `WouldBlock`;
it now waits for the socket's next event. That costs two stores per read or write of a stream.

**Tests.** `conformance/std_wakes.rs`, the last five of `conformance/std_sockets.rs`, and `listener_needs_a_driven_runtime_with_io`.
