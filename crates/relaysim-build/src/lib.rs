//! The shadow build: compiles a workspace's tests against relaysim's facades.
//!
//! A `[patch]` changes `Cargo.lock`, and cargo keeps that file beside the root manifest. The build therefore runs in a
//! mirror of the workspace, and writes only below `target/relaysim`:
//!
//! | Path | Contents |
//! | --- | --- |
//! | `mirror/` | Symlinks to the user's files, and rewritten manifests. Exists only during a build |
//! | `facades/` | The generated packages that replace tokio, socket2 and quinn-udp |
//! | `probe/` | The package that reports cargo's configuration, and the rustc wrapper |
//! | `state/` | Resolved lock files, rewritten sources and the patch configuration, per workspace |
//! | `cargo/` | Cargo's target directory. Every [`Optimization`] shares its build scripts and procedural macros |
//! | `profiles/` | The profiles of profile-guided builds |
#![forbid(unsafe_code)]
// These macros panic if the stream is closed or full.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod cargo;
mod cargo_command;
mod compile;
mod coverage;
mod crypto_overlay;
mod description;
mod dynamic_linking;
mod error;
mod facade;
mod filesystem;
mod fixed_loader;
mod generated_package;
mod global_allocator;
mod instruction_sites;
mod instrumentation;
mod iteration_counts;
mod log_overlay;
mod manifest;
mod mirror;
mod options;
mod package;
mod pgo;
mod post_link;
mod profile;
mod profile_overrides;
mod programs;
mod reference_tree;
mod resolve;
mod resolvers;
mod rustflags;
mod settings;
mod shadow_build;
mod source_table;
mod statics;
mod sysroot;
mod target_selection;
mod tokio_support;
mod toolchain;
mod workspace;

use std::fs::File;
use std::path::PathBuf;

pub use cargo_metadata::Package;
pub use coverage::{CoverageExporter, list_unexecuted_functions};
pub use description::describe_target;
pub use error::BuildError;
pub use instruction_sites::record_instruction_sites;
pub use options::BuildOptions;
pub use pgo::access_sites::{locate_selected_sites, write_logging_build, write_site_training_build};
pub use pgo::{InstrumentedBuild, needs_edge_guards, uses_access_history};
pub use profile::Optimization;
pub use workspace::read_workspace;

use crate::shadow_build::build_variant;

/// The result of a shadow build. Holds the build directory's lock: archive the executables, then drop it.
#[derive(Debug)]
pub struct Build {
    /// The root directory of the user's workspace.
    pub workspace_root: PathBuf,
    /// The executables that contain at least one `#[relaysim::test]`. Never empty.
    pub executables: Vec<TestExecutable>,
    /// How the executables were optimized.
    pub optimization: Optimization,
    build_directory: PathBuf,
    _lock: File,
}

/// A static, non-PIE test executable.
#[derive(Clone, Debug)]
pub struct TestExecutable {
    /// The absolute path of the file.
    pub path: PathBuf,
    /// What it was compiled from.
    pub description: relaysim_format::BuildDescription,
    /// The names of its `#[relaysim::test]` functions.
    pub test_names: Vec<String>,
}

/// Builds the tests that `options` selects. Cargo's progress and diagnostics go to stderr.
///
/// Blocks while another [`Build`] of the same target directory exists, in any process.
pub fn build_tests(options: &BuildOptions) -> Result<Build, BuildError> {
    if options.release {
        build_variant(options, Optimization::Release, &rustflags::INLINING_FLAGS)
    } else {
        build_variant(options, Optimization::Quick, &[])
    }
}
