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
