# The simulation build tested other code than `cargo test`

Found by an independent test of the build and of local campaigns, except for the last row, which was a documented limit. Each
ended with exit code 0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After SIGTERM to the CLI during a build, every later build lacked a generated test | The mirror was removed under the surviving cargo, which cached a build script's view of an empty package | Cargo's standard input is the pipe whose end removes the mirror |
| A changed shared library was not tested | The finished build was reused while cargo's executable was unchanged | A dynamically linked build is finished again each time |
| Without `Cargo.lock`, a git dependency stayed at its first commit | The private resolution was reused whenever the input was equal | It is reused only if the input locks each of its versions |
| `--workspace` without a `[workspace]` table enabled a feature | The table that the mirror adds made a mirrored dependency a member | That table excludes them |
| A path dependency behind `--features DEPENDENCY/FEATURE` had no overflow checks | `cargo metadata --all-features` covers only the members' features | It gets those features too if a package is missing. Always passing them failed when another member had another version of the dependency |
| A member that gets relaysim through a re-export was omitted | Only the dependency's package name was compared | The name in the manifest or in `extern crate` counts too. The attribute needs that name |
| Settings in `[profile.relaysim]` of `.cargo/config.toml` did not reach the members | The build's per-package defaults overrode them | The build reads cargo's configuration first, also for `panic`. Only a disabled check drops the default: without it, an inherited `[profile.release.package]` could turn an enabled one off |

**Cost:** a build without a complete lock file queries the registry each time, and a new release starts a new campaign. A
dynamically linked build repeats its steps after the link.

**Tests:** one for each row in `cargo_equivalence/`, and `a_dynamically_linked_build_replays_without_its_shared_library`.

## Build scripts and macros saw symlinks

A documented limit, which the review of known bugs reproduced. A build script that counted the regular files of its package found
none, git reported a modified tree, and `..` of a symlinked member was another directory.

The rustc wrapper now replaces the build script of a mirrored package with a copy of itself. That copy runs the script in the
original directory, and then links the files that it generated into the mirror. rustc, and so every macro, gets the original
`CARGO_MANIFEST_DIR` too. Its current directory stays in the mirror, which holds the edited root files.

An independent test of that fix found three regressions:

| Symptom | Fix |
| --- | --- |
| A script regenerated a program's root file, and the campaign tested the earlier copy | The build is repeated once if the original of a copy has changed |
| In a clone without `Cargo.lock`, a script that reads it failed | A script that fails in such a clone runs again in the mirror |
| `include!` through `CARGO_MANIFEST_DIR` reached a file's original allocator | Such a path is rewritten to the mirror's |

It costs one process and one listing of the mirror's directories per run of a script. The tests are in
`cargo_equivalence/sources.rs`. These options were rejected by reasoning:

| Option | Why not |
| --- | --- |
| Hard links | An editor that saves by renaming during a build leaves the old contents in the mirror, and cargo records the output as newer than the edit. That is a false pass in plain use |
| Copies | A script that generates sources in its package would write to the copy, and would not run again in the next mirror |
| Bind mounts over the manifests | They need a user namespace, which containers usually refuse |

## Not fixed: the directory is part of the build ID

A checkout in another directory starts a new campaign (`checkouts_in_two_directories_have_one_build_id`, an expected failure). No fix was
tried. Absolute paths are in the debug information, in the description's source roots, in `CARGO_MANIFEST_DIR` and in the hashes that
cargo gives to path dependencies.
