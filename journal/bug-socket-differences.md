# Sockets differed from Linux and tokio in eight details

**Found by** the independent test of the facades, and the zone by another check against Linux.

| Symptom | Cause and fix |
| --- | --- |
| `from_std` accepted a blocking socket | It now panics, from tokio 1.44. tokio's own check of Unix sockets was a debug assertion, which dependencies lack, so the overlay replaces it |
| A socket and its `try_clone` could not both join an epoll instance | They had one number. Each duplicate now has its own, valid as long as the socket |
| The path of a Unix socket was a regular file | The file system now has socket inodes |
| `connect` failed after a rename of that path | Sockets were found by path, and now by inode |
| Closing a Unix stream with unread data was a clean end of file | The peer now gets `ECONNRESET` once |
| `shutdown` did not wake a blocked UDP receive | It now returns 0 |
| An accepted socket lacked its listener's timeouts | It inherits them |
| A lookup refused `fe80::1%lo` | Lookups returned addresses without a scope |

**Cost.** A program that passes a blocking socket to `from_std` now fails, as its debug build does. One more table lookup per call on a descriptor.

The separate numbers caused a regression: after tokio's `from_std`, `as_raw_fd` of a clone returned the original's. The facade now keeps the
number that it took over (`clone_keeps_its_descriptor_in_tokio`).

**Tests.** `conformance/std_sockets.rs`, which also runs on Linux.

A closed number then stayed valid as long as its socket, so a use after the close passed. Each socket value now knows the number that it owns,
and its drop invalidates that. An epoll registration outlasts the number, as on Linux. That costs a lookup per call on a descriptor, in a set
that is usually empty. `closed_descriptor_of_an_open_socket_is_invalid` failed before.

## Further differences

The same tests had listed these without a script.

| Symptom | Cause and fix |
| --- | --- |
| An edge-triggered Unix stream got a read event when its peer read | One list of waiters. Room for writing now wakes only writers |
| `poll` found an idle epoll descriptor readable | It reported the queue of candidates, which it now checks |
| Closing a duplicate of a Unix socket ended its registration | The registration now refers to the open file |
| A blocking `recvmmsg` returned after one datagram | `MSG_WAITFORONE` was implied, and the timeout was ignored |
| A connected Unix datagram socket accepted other senders | They get `EPERM` |
| A second non-blocking `connect` gave `EISCONN` | It returns the result of the handshake once |
| `pipe::Receiver::from_owned_fd` was a `real_file` | `fstat` and `F_GETFL` now describe simulated descriptors |
| `File::create("new/")` succeeded | A trailing slash was checked only for an existing name |
| `Metadata::created` failed | `statx` is now served |
| The main thread had no name | It is `main` |
| An absolute timerfd ignored `clock_set` | Its deadline was converted once. It now follows the steps of its clock |
| A `LocalSet` that was no longer polled kept running | A member now wakes the set's owner, and waits for a poll in the same instant |
| A timer fired while the only worker was blocked | Each worker now counts as a driver, which a blocked poll occupies |

**Cost.** One more poll of a `LocalSet` in each instant in which a member runs.

**Tests.** `conformance/std_descriptors.rs`, `std_files.rs` and `std_runtimes.rs`, which also run on Linux. The creation time, the name and
the timerfd are in `end_to_end/sources/processes`.

## Three leads of later tests

| Symptom | Fix | Test |
| --- | --- | --- |
| A blocking TCP read of 0 bytes failed at its timeout. Linux waits too, and then returns 0 | It returns 0 | `empty_read_returns_0_after_its_timeout` |
| A host knew a path's MTU after a power loss | The loss clears it | `power_loss_clears_the_learned_mtu` |
| On a dual-stack socket, `IPV6_DONTFRAG` and `IP_MTU_DISCOVER` each applied to both families | A flag per family | `dont_fragment_of_a_dual_stack_socket_applies_to_one_family` |
