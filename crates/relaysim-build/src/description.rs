//! The parts of a build's description that come from cargo's graph and from git.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Command;

use cargo_metadata::{Metadata, Package, Target};
use relaysim_format::{SourceRoots, TestTarget};

use crate::BuildOptions;
use crate::mirror::Mirror;
use crate::reference_tree::ReferenceTree;

/// Returns the identity of `target`, which belongs to `package`.
pub fn describe_target(package: &Package, target: &Target) -> TestTarget {
    let is_library = !(target.is_bin() || target.is_test() || target.is_example() || target.is_bench());
    let kind = if is_library { "lib".into() } else { target.kind[0].to_string() };
    TestTarget { package: package.name.to_string(), kind, name: target.name.clone() }
}

/// Returns arguments that select `packages` and the features of `options` from any directory of `workspace`.
pub(crate) fn format_cargo_arguments(
    workspace: &Metadata,
    packages: &[&Package],
    options: &BuildOptions,
) -> Vec<String> {
    let package_arguments = match workspace.packages.len() {
        1 => Vec::new(),
        member_count if member_count == packages.len() => vec!["--workspace".into()],
        _ if options.workspace => options.format_package_arguments(),
        _ => packages.iter().map(|package| format!("--package={}", package.name)).collect(),
    };
    [package_arguments, options.format_feature_arguments()].concat()
}

/// Returns the enabled features of each of `user_packages` that has any.
pub(crate) fn list_features(
    graph: &Metadata,
    user_packages: &BTreeSet<&str>,
    tree: &ReferenceTree,
) -> BTreeMap<String, BTreeSet<String>> {
    let packages = graph
        .packages
        .iter()
        .filter(|package| package.source.is_none() && user_packages.contains(package.name.as_str()))
        .filter(|package| crate::generated_package::find_original_directory(package).is_none());
    let features = packages.map(|package| (package.name.to_string(), tree.list_features(package)));
    features.filter(|(_, features)| !features.is_empty()).collect()
}

/// Returns the roots of the packages in `graph`. A local package below `vendor` is a copy of a dependency.
pub(crate) fn list_source_roots(
    graph: &Metadata,
    user_packages: &BTreeSet<&str>,
    mirror: &Mirror,
    workspace_root: &Path,
) -> SourceRoots {
    let mut roots = SourceRoots { workspace_directory: workspace_root.into(), ..SourceRoots::default() };
    let build_directory = mirror.root().parent().expect("the mirror is in the build directory");
    roots.build_directory = build_directory.into();
    for package in &graph.packages {
        let manifest_path = mirror.restore_paths(package.manifest_path.as_str());
        let directory = Path::new(&manifest_path).parent().expect("a manifest path has a parent");
        let original_directory = crate::generated_package::find_original_directory(package);
        let directory = original_directory.map_or(directory, Path::new);
        let directory = directory.strip_prefix(workspace_root).unwrap_or(directory);
        if package.source.is_none()
            && original_directory.is_none()
            && user_packages.contains(package.name.as_str())
            && !directory.starts_with("vendor")
        {
            roots.user_roots.insert(directory.into());
        } else {
            roots.dependency_roots.extend(directory.parent().map(Into::into));
        }
    }
    roots
}

/// Returns the commit of the git repository that contains `directory`, if there is one.
pub(crate) fn read_commit(directory: &Path) -> Option<String> {
    let run_git = |arguments: &[&str]| {
        let output =
            Command::new("git").arg("--no-optional-locks").args(arguments).current_dir(directory).output().ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    };
    let commit = run_git(&["rev-parse", "HEAD"])?;
    let is_clean = run_git(&["status", "--porcelain", "--untracked-files=no"])?.is_empty();
    Some(if is_clean { commit } else { commit + "-dirty" })
}
