//! Errors of the shadow build.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

/// The reason why a shadow build failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum BuildError {
    #[error("cannot {action} {path}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error(
        "--coverage cannot use {program}: {cause}; run `rustup component add llvm-tools`, or set LLVM_COV to an llvm-cov \
         of the LLVM version that `rustc -vV` prints"
    )]
    CoverageTool { program: PathBuf, cause: String },
    #[error("cannot parse {path}: {cause}")]
    InvalidManifest { path: PathBuf, cause: Box<toml::de::Error> },
    #[error(
        "{path}: [package.metadata.relaysim] has `{setting}`; expected `dynamic-linking = true`, `programs = [\"NAME\"]`, or \
         `releases.KEY` with `version = \"1.2.3\"`, `path`, or `git` and either `rev` or `tag`"
    )]
    InvalidSetting { path: PathBuf, setting: String },
    #[error("package `{package}` lists `{name}` in [package.metadata.relaysim] programs, but {cause}")]
    InvalidProgram { package: String, name: String, cause: String },
    #[error("cannot read the cargo workspace: {0}")]
    Metadata(cargo_metadata::Error),
    #[error("cargo cannot compile an empty package with this configuration:\n{stderr}")]
    Probe { stderr: String },
    #[error("rustc cannot compile the facade of std:\n{stderr}")]
    StdFacade { stderr: String },
    #[error(
        "in the simulation build, {package} has {actual}, but under `cargo test` it has {expected}; a campaign would \
         test other code"
    )]
    DifferentBuild { package: String, actual: String, expected: String },
    #[error(
        "a workspace member is in the dependency graph twice; if a [patch] entry of .cargo/config.toml refers to it, \
         move that entry to the root Cargo.toml"
    )]
    PackageCollision,
    #[error(
        "link-time optimization has found two definitions of `{name}`, of which one can be relaysim's; rename yours, or \
         set `lto = false` in [profile.relaysim]"
    )]
    DuplicateSymbol { name: String },
    #[error("the selected packages that depend on relaysim have no {requirement}; their targets are: {targets}")]
    UnknownTarget { requirement: String, targets: String },
    #[error("target `{target}` was not built; enable its `required-features` with --features")]
    DisabledTarget { target: String },
    #[error("the simulation build failed in `cargo {subcommand}` ({status}); its diagnostics are above")]
    Cargo { subcommand: String, status: ExitStatus },
    #[error("package `{name}` is not a workspace member; the members are: {members}")]
    UnknownPackage { name: String, members: String },
    #[error(
        "no selected package ({packages}) depends on relaysim; run `cargo relaysim init`, or select another package \
         with --package or --workspace"
    )]
    MissingDependency { packages: String },
    #[error("no #[relaysim::test] function was found; `cargo relaysim init` adds one")]
    NoTests,
    #[error(
        "the rustflags contain `target-cpu=native`, so a failure might not replay on another machine; remove it from \
         RUSTFLAGS or .cargo/config.toml, or name a CPU, such as `target-cpu=x86-64-v3`"
    )]
    NativeTargetCpu,
    #[error("target `{triple}` is not supported; pass a Linux glibc target, such as --target x86_64-unknown-linux-gnu")]
    UnsupportedTarget { triple: String },
    #[error("the dependency graph has no `{name}` package; use the same version of relaysim and cargo-relaysim")]
    MissingPackage { name: &'static str },
    #[error("the dependency graph has several copies of `{name}` ({packages}); unify them with a [patch] entry")]
    DuplicatePackage { name: &'static str, packages: String },
    #[error(
        "the facade cannot replace `{name}`, because `{dependent}` has a path dependency on it; depend on a version, \
         and select the path with [patch.crates-io]"
    )]
    PathDependency { name: &'static str, dependent: String },
    #[error(
        "tokio {version} is not supported; this version of relaysim needs tokio 1.{oldest_minor} to 1.{newest_minor}: \
         allow one of those in Cargo.toml and run `cargo update tokio --precise VERSION`, or use another version of relaysim"
    )]
    UnsupportedTokio { version: String, oldest_minor: u64, newest_minor: u64 },
    #[error(
        "this copy of tokio has no {path}, which a simulation must replace; use a published version up to 1.{newest_minor}"
    )]
    MissingTokioModule { path: PathBuf, newest_minor: u64 },
    #[error("the facade did not replace `{name}`: the dependency graph still contains {package}")]
    IneffectivePatch { name: &'static str, package: String },
    #[error(
        "{name} {version} is not supported, because its src/{file} lacks `{pattern}`; update cargo-relaysim, or select \
         tracing 0.1.37 to 0.1.45 or log 0.4.17 to 0.4.36 with `cargo update {name} --precise VERSION`"
    )]
    UnsupportedLogCrate { name: String, version: String, file: &'static str, pattern: &'static str },
    #[error("this rustc writes profiles of version {version}, which this version of cargo-relaysim cannot read")]
    UnsupportedProfileVersion { version: u32 },
    #[error("the profile of a training run is invalid; delete target/relaysim/profiles, or pass --no-pgo")]
    InvalidProfile,
}

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn with_path(self, action: &'static str, path: impl AsRef<Path>) -> Result<T, BuildError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, action: &'static str, path: impl AsRef<Path>) -> Result<T, BuildError> {
        self.map_err(|cause| BuildError::Io { action, path: path.as_ref().to_owned(), cause })
    }
}
