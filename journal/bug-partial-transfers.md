# Blocking transfers in several parts lost errors and restarted timeouts

**Found by** the independent test as a user, with cases modelled on public bug reports.

| Symptom | Cause |
| --- | --- |
| After a reset during a blocking `write` or a `MSG_WAITALL` receive, the next `read` returned a clean end of file | The loop over the parts discarded an error that a socket reports once. `recvmmsg` had the same mistake |
| A `write` with a timeout of 500 ms blocked for 5 s | Each part started the timeout again |
| A `read` of 0 bytes discarded a datagram | It was treated as `recv` |

**Fix.** `Target::transfer_parts` replaces both loops. It waits once per system call, and stops before a pending error if a part has
been transferred. `recvmmsg` stops likewise. `sendmmsg` loses such an error on Linux too.

**Wrong guess.** One timeout per call is right for TCP. For a Unix stream Linux restarts it with each buffer, as an independent test showed.

**Cost.** One readiness check per further message of `recvmmsg`.

**Tests.** `conformance/std_sockets.rs`, which also runs on Linux.
