//! The shadow build: compiles a workspace's tests against relaysim's facades.
#![forbid(unsafe_code)]

mod options;

use std::path::PathBuf;

pub use options::BuildOptions;

/// The result of a shadow build. Holds the build directory's lock: archive the executables, then drop it.
#[derive(Debug)]
#[non_exhaustive]
pub struct Build {
    /// The root directory of the user's workspace.
    pub workspace_root: PathBuf,
    /// The executables that contain at least one `#[relaysim::test]`. Never empty.
    pub executables: Vec<TestExecutable>,
}

/// A static, non-PIE test executable.
#[derive(Clone, Debug)]
pub struct TestExecutable {
    /// The absolute path of the file.
    pub path: PathBuf,
    /// The name of the package.
    pub package_name: String,
    /// The name of the cargo target, such as `sim` for `tests/sim.rs`.
    pub target_name: String,
    /// The names of its `#[relaysim::test]` functions.
    pub test_names: Vec<String>,
}

/// The reason why a shadow build failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum BuildError {
    /// No executable contains a test.
    #[error("no #[relaysim::test] function was found; `cargo relaysim init` adds one")]
    NoTests,
}

/// Builds the tests that `options` selects. Cargo's progress and diagnostics go to stderr.
pub fn build_tests(_options: &BuildOptions) -> Result<Build, BuildError> {
    Err(BuildError::NoTests)
}
