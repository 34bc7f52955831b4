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

**Still open.** The `poll_*` methods of streams and of UDP sends wake every caller: a TCP wait for readiness joins the readers and the writers,
so one direction would evict the other. `ready`, and a UDP send into a full buffer, need no driver.

**Tests.** The last five of `conformance/std_sockets.rs`, and `listener_needs_a_driven_runtime_with_io`.
