# Admission control

**Problem.** With 10,000 workers and seeds of 15 ms, the farm's rate fell to nearly zero. The exchange queue was bounded by its length, 16,384, and a worker's
request times out after 8 s. Once the wait exceeded that, the ledger served only requests that were about to time out. It granted leases that nobody received, and the
retries repeated their results. The old load generator missed this, because it held one lease and never prefetched. The example `load` now runs the product's `Worker`.

**Options.**

| Option | Judgement |
| --- | --- |
| Answer 503 when the wait exceeds 2 s | Not built. It refuses finished work and renewals, so leases expire, and 10,000 clients resend their bodies every 2 s |
| Serve the newest request first | Not built. It starves the renewals of the oldest |
| Cap the outstanding leases at 2 s of the commit rate | Not built. It needs an estimate of a rate, and is wrong for seeds of a minute |
| Serve everything, and remove only the demand for new leases | **Built.** It needs no change of the protocol or the ledger: a worker without work polls rarely |

Idle workers are throttled after 1 s and busy ones after 3 s, so that the admitted set is stable. A rule on the wait alone starves a farm whose single
transactions are slow, as with a slow standby, because every request then waits for the running one. So it applies only to requests that a full batch has passed over.

**Measured** with `load`, SQLite, `relay-chain` verdicts and `--verify 5%`, in release builds. One run each, on a machine with a load average near 80.
Each figure is verdicts/s in consecutive intervals of 10 s.

| Workers | Cores | Before | After |
| --- | --- | --- | --- |
| 1,000 | Two for everything | 755, 1,748, 1,335 | 1,000, 1,800, 1,765 |
| 10,000 | Two for everything | 256, 1,273, 424, 391, 287, **0, 0, 67, 28** | 433, 1,408, 1,286, 1,219, 1,246, 1,198, 1,266, 1,244, 1,257 |
| 1,000 | The generator on others | | 1,470, 2,041, 1,903 |
| 10,000 | The generator on others | | 1,194, 1,361, 1,214, 1,430, 1,433, 1,320 |

The 99th percentile of an exchange fell from 71 s to 4.1 s. The overloaded farm holds 70% of the peak, not all of it. About 700 of its 1,100 exchanges per second are
heartbeats of idle workers, each of which rewrites a row; that this explains the gap is inferred, not profiled. Moving the generator to other cores did not close it.

**Test.** `overload_keeps_the_peak_rate` runs the real queue in virtual time, with 10,000 modelled workers and a ledger that costs 150 µs per row.
