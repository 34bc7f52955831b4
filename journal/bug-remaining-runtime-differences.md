# Five rare differences from tokio and Linux (open)

**Found by** independent comparisons with real processes. Each showed in every seed. The causes are from reading, and no fix was tried: most of the
regressions of the runtimes came from fixes of cases as rare as these.

| Symptom | Cause |
| --- | --- |
| With `max_blocking_threads(1)`, a `block_in_place` that waits for a file operation completes. tokio hangs | It takes no thread of the pool |
| tokio's listener gets a signal after signal-hook's handler was replaced | On Linux both use one registry, which installs its handler only once |
| A `LocalSet` runs no task if each `run_until` is dropped after its first poll | Only a later poll yields to the set's members |
| A handler lacks the main thread's thread-locals | It runs in a task of its own |
| `try_send_to` fails after the socket's runtime was dropped | tokio uses its cached readiness |

**Tests.** The last five of `end_to_end/sources/processes/known_bugs.rs` are expected to fail.
