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
