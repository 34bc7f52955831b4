# `init` upgraded locked dependencies, or added no test (one open)

**Found by** an independent test of the build, with a Cargo.lock of October 2024 and with `autotests = false`.

**Locked versions (open).** libc, serde and serde_json rose, although the manual said that production builds do not change. A lock file has
one version of each compatible range for all kinds of dependencies, so no development dependency can need a later one without changing
production. Restoring the old version after `init` was tried: cargo refuses serde_json 1.0.128, because cargo_metadata needs 1.0.142.
relaysim's own requirements are already `1` and `0.2`. Older dependencies would only move the date, and a test package outside the workspace
would not test the versions that production uses. Neither was built. The manual now states the effect. `init_keeps_the_locked_version_of_a_dependency` is expected to fail.

**Second attempt.** A lock file with 26 common crates at their versions of October 2024 has 58 packages. Each variant was resolved against it, and none was compiled:

| Variant | Raised packages | Why it was not adopted |
| --- | --- | --- |
| As released | 11, with `libc`, `serde` and `serde_json` | |
| `init` pins each locked version that can stay while cargo resolves | 10 | It keeps only `bitflags`. The others are hard minimums: `cargo_metadata` needs `serde`, `serde_json` and `semver`, `rustix` 1 needs `libc`, and `toml` 1 needs `indexmap` |
| `relaysim` does not depend on `relaysim-delegate`, which has those three | 4: `serde`, `serde_derive`, `proc-macro2`, `bytemuck` | `cargo fetch` and `cargo vendor` would omit the delegate, so `cargo test --offline` would fail, and its versions would not be locked |
| Nor on the harness: only the core and the macros | 2: `proc-macro2` for `syn` 3, and `bytemuck` | The same for every simulation build, which would also raise the versions that it tests |

What remains is to lower the minimums themselves: `syn` 2, an older `bytemuck`, `rustix` 0.38, `toml` 0.8, and own types for cargo's JSON. It needs a CI job that compiles against an old
lock file, because nothing shows that today's requirements such as `libc = "0.2"` are true.

**No test target.** `init` assumed that cargo finds tests/sim.rs. It now asks cargo, and otherwise declares the target. That costs one
`cargo metadata`. The test is `init_declares_its_test_if_cargo_would_not_find_it`.
