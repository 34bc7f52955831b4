//! What a build was compiled from.
//!
//! A build ends with its description: the JSON, the 64-bit offset of that JSON, and the magic number.

use crate::trailer::{DESCRIPTION_MAGIC, append_trailer, find_trailer};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::{self, Read, Seek};
use std::path::PathBuf;

/// The package, target, features, profile and sources of a build.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct BuildDescription {
    /// The cargo target that contains the tests.
    pub target: TestTarget,
    /// The arguments that select the same packages and features in the workspace root.
    pub cargo_arguments: Vec<String>,
    /// The enabled features of each local package that has any.
    pub features: BTreeMap<String, BTreeSet<String>>,
    /// `quick`, `release` or `pgo`.
    pub profile: String,
    /// The git commit, with the suffix `-dirty` if a tracked file differs from it. The build's file omits it.
    pub commit: Option<String>,
    /// The directories that separate the user's code from dependencies.
    pub source_roots: SourceRoots,
}

/// A cargo target. Together with a test's name, it identifies the test across builds.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TestTarget {
    /// The name of the package.
    pub package: String,
    /// `lib`, `bin`, `test`, `example` or `bench`.
    pub kind: String,
    /// The name of the target, such as `sim` for `tests/sim.rs`.
    pub name: String,
}

/// A source file belongs to the longest root that contains it. Each root is relative to `workspace_directory`, or
/// absolute if it is outside that directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceRoots {
    /// The absolute path of the workspace root, as in the build's debug information.
    pub workspace_directory: PathBuf,
    /// The absolute path of `target/relaysim`. The generated files there belong to no root.
    pub build_directory: PathBuf,
    /// The directories of the user's packages.
    pub user_roots: BTreeSet<PathBuf>,
    /// The parent directories of all other packages.
    pub dependency_roots: BTreeSet<PathBuf>,
}

impl BuildDescription {
    /// Returns the options of `cargo relaysim run` that build the same target with the same features.
    pub fn list_run_options(&self) -> Vec<String> {
        let selects_packages =
            self.cargo_arguments.iter().any(|argument| argument == "--workspace" || argument.starts_with("--package"));
        let target_option = match self.target.kind.as_str() {
            "test" if !selects_packages => format!("--test={}", self.target.name),
            _ => format!("--only={}", self.target),
        };
        self.cargo_arguments.iter().cloned().chain([target_option]).collect()
    }

    /// Appends the description to the contents of a build. It omits the commit, which must not affect the build ID.
    pub fn append_to_build(&self, build: &mut (impl io::Write + Seek)) -> io::Result<()> {
        append_trailer(build, DESCRIPTION_MAGIC, &Self { commit: None, ..self.clone() })
    }

    /// Returns the description at the end of `build`, if it has one.
    pub fn read_from_build(build: &mut (impl Read + Seek)) -> io::Result<Option<Self>> {
        Ok(find_trailer(build, DESCRIPTION_MAGIC)?.map(|(description, _)| description))
    }
}

/// Formats the target as `PACKAGE/KIND/NAME`.
impl fmt::Display for TestTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}/{}", self.package, self.kind, self.name)
    }
}

impl std::str::FromStr for TestTarget {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = Vec::from_iter(text.split('/').map(String::from));
        let [package, kind, name] =
            parts.try_into().map_err(|_| "expected PACKAGE/KIND/NAME, such as relay/test/sim")?;
        Ok(Self { package, kind, name })
    }
}
