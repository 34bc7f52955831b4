# TCP's timers and timestamps used the wrong time

The independent test of the network found the first two, and a code review the others.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A host killed during a suspension of 60 s sent its FIN 60 s late | Resuming added the whole suspension to every deadline, also to one that was set during it | Connections use their host's monotonic clock, which stops and drifts. `postpone_timers` and the table of suspensions are deleted |
| At a drift of -5%, `connect` timed out after 124 s of the host's clock | Connections used global virtual time | The same |
| After 36 to 71 idle minutes, 20 MiB took 26 s instead of under 5 s | A signed difference of 32-bit timestamps stopped the growth of the receive buffer | Compare their ages. Detection of spurious retransmissions had the same comparison |
| `TCP_SYNCNT` of 15 took 4,099 s | The backoff had no limit | 120 s, as for data |

The first change would have broken PAWS, which subtracted the peer's timestamp from the local time. It now compares the peer's
timestamps with each other.

**Cost.** A branch per operation, and a clock conversion once a run has had a clock fault. Not measured separately.

**Tests.** `tcp_under_faults.rs` in relaysim-tokio's `deployments` tests.
