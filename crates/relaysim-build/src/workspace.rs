//! The user's workspace, and the selection of its packages.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use cargo_metadata::{Metadata, MetadataCommand, Package};

use crate::facade::Patch;
use crate::{BuildError, BuildOptions};

/// Reads the members of the workspace at `manifest_path` or the current directory. Does not write `Cargo.lock`.
pub fn read_workspace(manifest_path: Option<&Path>) -> Result<Metadata, BuildError> {
    let mut command = MetadataCommand::new();
    if let Some(path) = manifest_path {
        command.manifest_path(path);
    }
    command.no_deps().exec().map_err(BuildError::Metadata)
}

/// Returns the selected members that depend on relaysim. Never empty.
pub(crate) fn select_packages<'a>(
    workspace: &'a Metadata,
    options: &BuildOptions,
) -> Result<Vec<&'a Package>, BuildError> {
    let members = workspace.workspace_packages();
    let mut selected = if options.workspace {
        members
    } else if options.packages.is_empty() {
        workspace.workspace_default_packages()
    } else {
        let find_member = |name: &String| {
            let member = members.iter().copied().find(|member| *member.name == *name);
            member.ok_or_else(|| BuildError::UnknownPackage { name: name.clone(), members: join_names(&members) })
        };
        options.packages.iter().map(find_member).collect::<Result<_, _>>()?
    };
    let packages = join_names(&selected);
    selected.retain(|package| package.dependencies.iter().any(|dependency| dependency.name == "relaysim"));
    if selected.is_empty() { Err(BuildError::MissingDependency { packages }) } else { Ok(selected) }
}

fn join_names(packages: &[&Package]) -> String {
    packages.iter().map(|package| package.name.as_str()).collect::<Vec<_>>().join(", ")
}

/// Returns the root file of each target, and the Rust files in the `src` and `tests` directories.
pub(crate) fn list_source_files(package: &Package) -> impl Iterator<Item = PathBuf> {
    let directory = package.manifest_path.as_std_path().parent().expect("a manifest path has a parent");
    let trees = ["src", "tests"].map(|name| walkdir::WalkDir::new(directory.join(name)).into_iter());
    let entries = trees.into_iter().flat_map(|tree| tree.filter_entry(|entry| entry.file_name() != "target"));
    let sources = entries.flatten().map(walkdir::DirEntry::into_path);
    let roots = package.targets.iter().map(|target| path_clean::clean(&target.src_path));
    sources.chain(roots).filter(|path| path.extension().is_some_and(|extension| extension == "rs"))
}

/// Returns the names of the workspace members and of the path dependencies, except relaysim's and the patched ones.
pub(crate) fn list_user_packages<'a>(graph: &'a Metadata, patches: &[Patch]) -> BTreeSet<&'a str> {
    let is_simulator = |name: &str| {
        name == "relaysim" || name.starts_with("relaysim-") || patches.iter().any(|patch| patch.crate_name() == name)
    };
    let local_packages = graph.packages.iter().filter(|package| package.source.is_none());
    local_packages
        .filter(|package| graph.workspace_members.contains(&package.id) || !is_simulator(&package.name))
        .map(|package| package.name.as_str())
        .collect()
}
