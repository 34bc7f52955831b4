# Checking the manual's promises

The project's tests come from the authors of its code, so they share its assumptions. A model that wrote no product code
checked the README and 16 pages as a new user: it installed the CLI, and wrote new crates and tests outside the checkout.
[The farm has its own check](farm-fault-check.md).

The search ran at commit 1d5f4b8 and found 20 defects. At commit c5137d1, **703 of 717 checks gave the expected result**.
Of the other 14, ten are behaviour that the manual now states, and four are left alone (last table).

## Method

| Subject | Comparison |
| --- | --- |
| 96 tokio programs on loopback | The result on real tokio 1.55.1, against 12 seeds |
| 93 escapes, failure kinds and served values | Kind, message and hash, natively and under qemu-user as Nehalem |
| 165 tests of links, TCP, clocks, restarts, invalid set-ups and other crates | The documented result on 4 to 1,000 seeds with `--verify all`, and a replay of one failure |
| Local campaigns | The expected verdicts, after kills, 14 signals to runs, a 40 s stop, concurrent commands and five full disks |
| Commands and builds | The documented exit code and output. Each of seven kinds of edit must change the verdict |

| Page | Checks | Page | Checks | Page | Checks |
| --- | --- | --- | --- | --- | --- |
| README | 1 | compatibility | 17 | hosts | 72 |
| adopting | 5 | debugging | 47 | network | 56 |
| installation | 11 | failures | 9 | replay | 39 |
| build | 78 | faults | 57 | tcp | 37 |
| campaigns | 105 | formats | 34 | tokio | 61 |
| ci | 5 | guard | 83 | | |

These count checks, assigned to a page by name, and not distinct promises: 40 of those for faults rerun a saved schedule.
The README's campaign printed the seed, event and totals of its sample. The checks are not in the repository.

## Defects

No forbidden call went unnoticed, and no campaign lost or repeated a verdict.

| Defect | Outcome at c5137d1 |
| --- | --- |
| A higher `--hang-timeout` resumed the `hang` of a seed that passes with it | Fixed |
| `explain` of a hang once reached `memory_limit` instead, and exited with 3 | Changed in 2dffe75. Not confirmed: the failure could not be reproduced before the change either |
| A dead incarnation's `set_var` reached its successor | Fixed |
| The panic hook of a dead incarnation or another host ran, and caused `process_exit` | Fixed |
| After `set_hook`, a panic had no location | Fixed |
| `sysconf(_SC_MINSIGSTKSZ)` depended on the CPU | Fixed |
| C's `j0`, `j1`, `y0` and `y1` depended on the CPU | Fixed |
| `program_invocation_name` exposed the real stack address and path | Fixed |
| A resumed campaign with JSON output named a deleted bundle without a warning | Fixed at the second attempt; the first warning could never print |
| A misspelt key in `[package.metadata.relaysim]` was ignored | Fixed |
| A dead incarnation's `Drop` code "cannot send", but it can on a channel | Page corrected afterwards |
| `_mm_rsqrt_ps` and `_mm_rcp_ps` depend on the CPU | Documented |
| A dropped TCP socket discards its data after 102.2 s, so an echo test deadlocked on 2 of 1,000 seeds | Documented |
| A partition drops only the packets in flight that arrive during it | Page corrected |
| A scoped `tracing` subscriber hides events from log triggers | Documented |
| The pages were wrong or silent on `tokio::fs` with a declared file, `current_exe` and the runtime flavor | Pages corrected |

| Left alone | Effect |
| --- | --- |
| A schedule accepts a `trigger_deadline` before `at`, and an empty `on_log` (two checks) | With the first, the fault cannot fire and the campaign exits with 0 |
| `Handle::spawn` after its runtime was dropped | The `JoinHandle` is pending at its first poll; tokio's is already an error |
| Two packages have tests of one name | JUnit gives both the same suite and class name |
| Two messages (no check) | A mismatch prints `"host":16777215` for a timer, and an unknown top-level key lists each valid one in three letter cases |

## Wrong guesses

- Stale or mixed builds, signals from other processes and full disks seemed the likeliest sources of a wrong verdict. None
  gave one. Most wrong answers came from process-wide state in std and glibc.
- Three differences from tokio were already documented: blocking calls share thread-locals, `on_thread_start` has no
  effect, and an unlisted socket option is `unsupported`.
- The TCP deadlock first looked like a lost retransmission timer. It was the model of Linux's orphan timeout.
- Several failures were errors in the checks. One compared `Instant`s of two hosts under drift, and one expected a TCP
  payload that its run's trace did not show. A check that `at = "99999999999h"` is refused was removed: no page promises that.

## Not checked

Performance figures; the comparison with other simulators; `cargo xtask test`; installation from packages or with an empty
cargo home; the byte layouts, run protocol and ledger versions in formats.md; how the HTML pages and Perfetto traces
render; lldb; AArch64, macOS and any second physical CPU; TCP congestion control; most size limits; and turn, moq, tonic,
SRT, iroh and str0m. Behaviour between hosts was compared with the pages, not with Linux.

## The manual of 0.2.0

A model read all pages as a new user, and then followed them with the CLI of 8878bc40, installed from a fresh clone into an empty root. The cargo home was not
empty. The machine was a 32-core AMD EPYC (family 25, model 17) with a load average of 40 to 80.

| Page | Followed | Result |
| --- | --- | --- |
| README, installation | The first command, which installs from a checkout | Exit code 1, with 4 of 200 seeds failing. **It took 22 CPU-minutes** (16.4 and 6.0) where the page said 11, and the sample named a seed that now passes. Both were corrected |
| Tutorial | Every block, in an empty directory, and then `cargo test` | Every exit code as stated. 44 seeds failed instead of 39; corrected |
| Campaigns | A wider range; `--fresh` | The first resumed, and the second did not |
| Statics | An invariant that reads a host's counter without `with_host` | `shared_static`, with the variable's name |
| Shards | `--shards 4` on relay-chain; an `Rc<Cell<_>>` of two clients with `--shards 2` | The report and the usage error of the page |
| Farm | `up` and `worker` on loopback, `run --farm --executable`, a detached client, `list`, `attach`, `cancel`, the three forms of `prune`, `replay` and `export` of a URL, `shrink --farm`, `explain --causality --farm`, and the status of seven URLs | As stated |
| Diagnosis | `--wait-for-diagnosis`, the JSON report, `farm diagnose` of a diagnosed campaign, `farm upload` | As stated. The page now shows that output |
| Comparison | Two builds of the tutorial's program, locally and with `--farm` | Equal output from both. **The page's command could not work,** because it named an example that records no value. It now shows this run |

Three small defects of the product were found: `--release` warned that `pidfd_spawnp changed binding to STB_WEAK`; `farm prune` counted hidden lists of trials as
deleted campaigns; and the help of `compare` named a value that relay-chain does not record.

Not followed: `cargo xtask test`, installation from git or packages, `cargo xtask dist`, the container image, a profile-guided build for `--farm`, a second machine, TLS and PostgreSQL.

### The sizing table

[The table](../docs/performance.md#sizing-a-test) scales a full-size run of 5,000 sessions as `5,000 x 60 s / its time x its rate / the real rate`, with the rates of the programs' constants. The row of
moq-relay scales 264 s for 6 virtual seconds. These runs of relay-chain with `--release` tested that assumption. The three of a seed ran side by side.

| Sessions | Virtual time | Deliveries | User time, seeds 71 to 73 | Peak memory |
| --- | --- | --- | --- | --- |
| 5,000, with a mean of 2 packets/s | 600 s | 5.9e7 | 54.6, 61.2, 61.5 s | 122 to 128 MiB |
| 200 at 50 packets/s | 600 s | 4.8e7 | 42.0, 37.8, 46.2 s | 46 to 52 MiB |
| 1,200 at 50 packets/s | 100 s | 4.4e7 | 54.8, 53.3, 50.7 s | 128 to 172 MiB |

Proportional scaling predicts 60 s for the last two rows, which is 42% and 13% above their means. Fewer sessions send fewer keepalives, and probably miss the cache less. No other scaled entry was tested.

```sh
cargo relaysim run --release --seeds 71 --parameter size=full --parameter session_count=200 --parameter high_rate_session_count=200
```
