# CI failed on a new machine, and could fail an unchanged commit

**Found by** an independent review of the test suite. Only the first row was seen to fail; the others come from reading.

| Cause | Fix |
| --- | --- |
| Five default tests needed qemu-user, which was installed after them | They are ignored by default, and `.ci/run` installs everything before its jobs |
| Two checks used the newest tokio | They use the locked one. The workflow's job `upcoming` tries the newest |
| Fixtures resolved the crates that the root's lock file lacks | `fixtures/dependencies` and `fixtures/harness` have lock files |
| SeaweedFS, Patroni, cargo-deny and actionlint had no fixed version | Exact versions. apt retries; pip and micromamba do so by default |
| Ten property tests had no seed | `rng_seed` |
| Tests released a port before their server bound it | A UDP socket locks each TCP port's number, and the examples use a loopback address of their own |
| A snapshot's process was started without the retry for `ETXTBSY` | The same retry as for other runs |

Nothing checks that a new fixture's crates are in the lock file. Patroni's own dependencies and Debian's packages are not fixed.

## Later causes

| Symptom | Cause | Fix |
| --- | --- | --- |
| The test of uninitialized stack bytes failed after an unrelated edit | The unused word of a `None` in the request carried an address of the main thread's stack | The request's padding stays off the run's stack |
| Under load, the ledger's PostgreSQL tests timed out while they migrated | All of them waited for one migration lock | The fixture migrates one at a time, so no such test contends for that lock |
| At a load of 175, a coordinator of a stack test could not connect within 5 s | Unoptimized SCRAM and certificate parsing took a second of CPU time | Tests optimize those two crates |

## Two failures at a load average of 120

- A test project deleted each executable that named its directory. An executable also names the project that compiled its dependencies, so that project's end could
  delete another's executable between cargo and the copy. An executable is now kept while it names another directory that exists. The race has no test.
- `endless_and_invalid_seeds_are_named_with_commands_that_reproduce_them` once got a timed-out run without its virtual time, after 12.7 s of wall time for a `--run-timeout` of 1 s.
  It passed when repeated. The cause was not found.
