# The shadow workspace

## Problem

`tokio` must be the facade for the whole dependency graph, and the user's manifests and lock file must not change.
Prototype results ruled out the direct ways: `--config patch...` rewrites `Cargo.lock`; `--lockfile-path` is unstable in
cargo 1.95; a `RUSTC_WRAPPER` is not fingerprinted, so an ordinary build reused the facade. The prototype's directory of
symlinks with a copied lock file worked, but failed on path dependencies outside the root.

## The mirror

| Option | Verdict |
| --- | --- |
| Symlinks only, from the common ancestor of the packages | Rejected on paper. Cargo identifies a package by path, so one that is reached by both a relative and an absolute path appears twice |
| Rewritten manifests, workspace root only | Rejected on paper. A build script's `../proto` does not resolve |
| Rewritten manifests, every ancestor up to `/` | Chosen. Members, and outside packages that depend on them, use the mirror's path; all others keep their own |

A persistent mirror would leave symlinks to the whole file system under `target/`, and would need code to update it. It is
instead created for each build and removed afterwards (a killed build leaves it until the next one). Cargo fingerprints
modification times, so symlinks and the lock file get time zero, and manifests and directories get their originals' times.
A command with nothing to compile or run took 0.8 s on a loaded machine, of which cargo's freshness check was 0.1 s.

`cargo metadata` in the user's directory writes an outdated lock file, or fails on it with `--locked`. Only `--no-deps`
runs there. The facades' sources are found through a cfg that only the metadata call sets. The first plan, `cfg(any())`,
rules out `--filter-platform`, and so needs every platform's crates downloaded.

## Four generated packages

`tokio` only re-exports `tokio-facade` under `cfg(relaysim)`, and `tokio-host` otherwise. Rustflags do not reach build
scripts and procedural macros when `--target` is given, so those get a working tokio. The first version forwarded features
to the facade alone; a test whose build script starts a runtime found that.

## A shared target directory runs the wrong code

Cargo identifies a member by its path relative to the root. With three checkouts and one `CARGO_TARGET_DIR`, two of three
campaigns ran another checkout's test (seen with the fix disabled).

1. Record each member's origin and run `cargo clean --package` when it changes. Correct, but cargo deletes by target name,
   so it removed every other package's `sim-*` executable. The test of incremental builds found that.
2. Chosen: allow a clippy lint named after the directory's hash. Lint levels are in the fingerprint and rustc ignores this
   one. It needs no state and no extra process.

## Other wrong guesses

- A path dependency on tokio was expected to reach the check of the patched graph. Cargo fails earlier, with a lock file
  collision that names a generated package, so it is now detected before patching.
- Starting each test executable to list its tests would run a `harness = false` suite. Only executables that contain the
  harness's argument string are started.

## Delegation from `cargo test`

Spawning `cargo relaysim` would keep the dependency list short, but needs an installed program of the same version.
`relaysim` instead links the build and runner crates under `cfg(not(relaysim))`. A delegated test with 16 small seeds and a
fresh build took 0.72 s under nextest. Cargo tells only build scripts which features are on, so a macro reads them from
rustc's arguments.
