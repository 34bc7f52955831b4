//! Decides whether a source file of a build belongs to the user or to a dependency.

use relaysim_format::{BuildDescription, SourceRoots};
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, PartialEq)]
pub(crate) enum SourceOrigin<'a> {
    /// The path is relative to the workspace root, if the file is below it.
    User(&'a Path),
    /// The path starts with the package's directory name, so it is equal on every machine.
    Dependency(&'a Path),
    /// The standard library, system libraries and generated files.
    Other,
}

/// Returns `None` for a build without a description.
pub fn read_source_roots(build_path: &Path) -> io::Result<Option<SourceRoots>> {
    Ok(BuildDescription::read_from_build(&mut File::open(build_path)?)?.map(|description| description.source_roots))
}

/// Returns whether the file at `path` belongs to the user's code.
pub fn is_user_source(roots: Option<&SourceRoots>, path: &Path) -> bool {
    matches!(classify_source(roots, path), SourceOrigin::User(_))
}

/// Classifies `path`, which is absolute or relative to the workspace root, and may end with a line number.
pub(crate) fn classify_source<'a>(roots: Option<&SourceRoots>, path: &'a Path) -> SourceOrigin<'a> {
    let Some(roots) = roots else { return classify_by_directory_names(path) };
    if path.starts_with(&roots.build_directory) {
        return SourceOrigin::Other;
    }
    let path = path.strip_prefix(&roots.workspace_directory).unwrap_or(path);
    let strip_longest_root = |roots: &BTreeSet<PathBuf>| {
        roots.iter().rev().find_map(|root| path.strip_prefix(root).ok().filter(|suffix| suffix.is_relative()))
    };
    match (strip_longest_root(&roots.user_roots), strip_longest_root(&roots.dependency_roots)) {
        (Some(user_suffix), Some(suffix)) if suffix.ends_with(user_suffix) => SourceOrigin::User(path),
        (_, Some(suffix)) => SourceOrigin::Dependency(suffix),
        (Some(_), None) => SourceOrigin::User(path),
        (None, None) => SourceOrigin::Other,
    }
}

/// The rule that located the saved failures of builds without a description. `shrink` must reproduce those locations.
fn classify_by_directory_names(path: &Path) -> SourceOrigin<'_> {
    /// Parts of a path that mark the standard library or a dependency from a registry or git.
    const EXTERNAL_PATH_MARKERS: [&str; 5] =
        ["/rustc/", "/rust/deps/", "/rustlib/", "/registry/src/", "/git/checkouts/"];
    /// The simulator's packages, which can be path dependencies or vendored.
    const SIMULATOR_PACKAGES: [&str; 9] = [
        "relaysim",
        "relaysim-core",
        "relaysim-format",
        "relaysim-guard",
        "relaysim-libc",
        "relaysim-model",
        "relaysim-tokio",
        "tokio",
        "tokio-real",
    ];

    let file = path.to_string_lossy().replace("-0.1.0/src/", "/src/");
    let is_external = EXTERNAL_PATH_MARKERS.iter().any(|marker| file.contains(marker))
        || SIMULATOR_PACKAGES.iter().any(|package| file.contains(&format!("/{package}/src/")))
        || path.iter().any(|name| name == "vendor");
    if is_external { SourceOrigin::Other } else { SourceOrigin::User(path) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_root_decides_the_origin() {
        let roots = SourceRoots {
            workspace_directory: "/project".into(),
            build_directory: "/project/target/relaysim".into(),
            user_roots: ["", "crates/registry", "/sources/codec"].map(PathBuf::from).into(),
            dependency_roots: ["third_party", "/sources"].map(PathBuf::from).into(),
        };
        for (path, expected) in [
            ("src/lib.rs:3", SourceOrigin::User("src/lib.rs:3".as_ref())),
            ("/project/crates/registry/src/lib.rs", SourceOrigin::User("crates/registry/src/lib.rs".as_ref())),
            ("/sources/codec/src/lib.rs", SourceOrigin::User("/sources/codec/src/lib.rs".as_ref())),
            ("/sources/tokio/src/lib.rs", SourceOrigin::Dependency("tokio/src/lib.rs".as_ref())),
            ("/project/third_party/bytes/src/lib.rs", SourceOrigin::Dependency("bytes/src/lib.rs".as_ref())),
            ("/project/target/relaysim/quick/out/schema.rs", SourceOrigin::Other),
            ("/rustc/0123/library/core/src/option.rs", SourceOrigin::Other),
        ] {
            assert_eq!(classify_source(Some(&roots), path.as_ref()), expected);
        }
    }
}
