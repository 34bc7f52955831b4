# Releases with their own lock file

## Problem

In a rolling upgrade, the earlier release was a development dependency. Cargo then resolves one version of each compatible series, so moq-relay 0.16.0
got moq-net 0.3.18 instead of its own 0.3.8, and the test ran the new protocol code against itself without a sign. Two patch releases of one
registry package did not resolve at all.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Build the release in its own workspace, and link its archives | It would have its own copy of the core and of tokio, or need equal metadata hashes from two cargo commands |
| A generated registry per release, since cargo allows one version per source | It needs an index, checksums and archives, and a `[patch]` of the facades per source |
| Always give a dependency's program its locked crates | Its library and most of its graph would compile twice, and the test's `with_host` would read the statics of the other copy |
| **A `releases` table, whose packages become path packages** | Cargo allows any number of those. `cargo metadata --locked` in the release gives the graph, and the generator of the facades writes the manifests |

A dependency's program keeps the workspace's versions, and the build names each difference. For moq-relay 0.17.10 that is about 100 crates.

## What is shared

A package is shared if the workspace has the same one and none of its linked dependencies is copied. Build dependencies and those of macros are
ignored in that test; otherwise another `syn` would copy everything. A facade, a `links` crate that occurs twice, and whatever those link are always
shared: a copy of `bytes` would not implement the `BufMut` of tokio's signatures. moq-relay 0.16.0 has 14 such differences, all named, and gets its
own rustls, aws-lc, QUIC stack and moq-net.

## What failed

- **A copy's build script read the generated manifest.** zerocopy parses its own `Cargo.toml`. Scripts and macros now get the original directory, by the
  mechanism of the mirror.
- **Two releases pinned two versions of tracing,** which the workspace lacked. The shared crates are therefore selected over all graphs at once.
- **A shared serde had a copied serde_derive,** whose output names a module of its own patch version. The macros of a shared crate are shared too.
- **A package ID of cargo lacks the commit,** so a release shared the workspace's commit of a git dependency. The warning named it.
- **rathole 0.5.0's lock file does not compile** with Rust 1.95 (time 0.3.29), with or without the simulator. It runs as a dependency.

Downloads avoid a resolution, which can fail on a yanked crate: `cargo info` unpacks a registry package, and an unused `[patch]` checks out a commit.

## Open work

- `cargo info` does not tell where it unpacks, so a vendored source needs `path`.
- A shared crate that only releases have is resolved from the registry at each build, like an entry that `Cargo.lock` lacks.
- A release's own member whose name is not that of a workspace member has no edge guards or debug assertions.
