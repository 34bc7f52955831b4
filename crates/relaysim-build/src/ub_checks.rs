//! Omits the checks for undefined behavior from a workspace that has no `unsafe` code.
//!
//! `-Cdebug-assertions` enables a crate's own assertions, and also checks the preconditions of each unsafe operation
//! that is inlined into it from std. Those checks compare addresses, which keeps values such as a hasher out of
//! registers (journal/compiler-settings.md). Cargo has no rustflags per package, so a rustc wrapper separates the two.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use cargo_metadata::Metadata;

use crate::error::{BuildError, IoContext};
use crate::{filesystem, manifest, profile, workspace};

/// Returns whether a user package contains the word `unsafe`, or the user's profile sets `debug-assertions`.
pub(crate) fn requires_ub_checks(
    workspace_root: &Path,
    graph: &Metadata,
    user_packages: &BTreeSet<&str>,
) -> Result<bool, BuildError> {
    let packages = graph.packages.iter().filter(|package| user_packages.contains(package.name.as_str()));
    let mut sources = packages.flat_map(workspace::list_source_files).flat_map(fs::read_to_string);
    Ok(profile::sets_debug_assertions(manifest::read_manifest(workspace_root)?)
        || sources.any(|source| contains_unsafe_keyword(&source)))
}

fn contains_unsafe_keyword(source: &str) -> bool {
    source.split(|character: char| !character.is_alphanumeric() && character != '_').any(|word| word == "unsafe")
}

/// Writes the program for `RUSTC_WORKSPACE_WRAPPER`, and returns its path.
pub(crate) fn write_wrapper(build_directory: &Path) -> Result<PathBuf, BuildError> {
    let script = include_str!("ub_checks.sh");
    // Cargo recompiles when the wrapper's path changes, but not when its contents do.
    let path = build_directory.join("wrappers").join(filesystem::hash_to_file_name(script));
    filesystem::write_if_changed(&path, script)?;
    fs::set_permissions(&path, Permissions::from_mode(0o755)).with_path("set the permissions of", &path)?;
    Ok(path)
}
