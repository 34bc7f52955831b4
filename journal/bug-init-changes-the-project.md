# `init` upgraded locked dependencies, or added no test (one open)

**Found by** an independent test of the build, with a Cargo.lock of October 2024 and with `autotests = false`.

**Locked versions (open).** libc, serde and serde_json rose, although the manual said that production builds do not change. A lock file has
one version of each compatible range for all kinds of dependencies, so no development dependency can need a later one without changing
production. Restoring the old version after `init` was tried: cargo refuses serde_json 1.0.128, because cargo_metadata needs 1.0.142.
relaysim's own requirements are already `1` and `0.2`. Older dependencies would only move the date, and a test package outside the workspace
would not test the versions that production uses. Neither was built. The manual now states the effect. `init_keeps_the_locked_version_of_a_dependency` is expected to fail.

**No test target.** `init` assumed that cargo finds tests/sim.rs. It now asks cargo, and otherwise declares the target. That costs one
`cargo metadata`. The test is `init_declares_its_test_if_cargo_would_not_find_it`.
