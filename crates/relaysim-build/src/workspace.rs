//! The user's workspace and its packages.

use std::collections::BTreeSet;
use std::path::PathBuf;

use cargo_metadata::{Metadata, MetadataCommand, Package};

use crate::error::IoContext;
use crate::facade::Patch;
use crate::manifest::MANIFEST_FILE;
use crate::package::list_source_files;
use crate::reference_tree::ReferenceTree;
use crate::{BuildError, BuildOptions};

/// Reads the members of the workspace that `options` selects. Does not write `Cargo.lock`.
pub fn read_workspace(options: &BuildOptions) -> Result<Metadata, BuildError> {
    let mut command = MetadataCommand::new();
    if let Some(path) = &options.manifest_path {
        command.manifest_path(path);
    }
    command.other_options(options.format_global_arguments()).no_deps().exec().map_err(BuildError::Metadata)
}

/// Returns the absolute path of the manifest at which cargo starts. It decides the default packages.
pub(crate) fn locate_manifest(options: &BuildOptions) -> Result<PathBuf, BuildError> {
    let directory = std::env::current_dir().with_path("read", ".")?;
    let find_nearest = || directory.ancestors().map(|path| path.join(MANIFEST_FILE)).find(|path| path.is_file());
    Ok(path_clean::clean(directory.join(options.manifest_path.clone().or_else(find_nearest).unwrap_or_default())))
}

/// Fails if a plain name in `--package` is not a member. Cargo checks the other forms of a specification.
pub(crate) fn check_package_names(workspace: &Metadata, options: &BuildOptions) -> Result<(), BuildError> {
    let members = workspace.workspace_packages();
    let mut names = options.packages.iter().filter(|name| !name.contains(['@', ':', '*', '?', '[']));
    match names.find(|&name| members.iter().all(|member| *member.name != *name)) {
        Some(name) => Err(BuildError::UnknownPackage { name: name.clone(), members: join_names(&members) }),
        None => Ok(()),
    }
}

/// Returns the members that cargo selects. At least one of them depends on relaysim.
pub(crate) fn select_packages<'a>(
    workspace: &'a Metadata,
    tree: &ReferenceTree,
) -> Result<Vec<&'a Package>, BuildError> {
    let selected = Vec::from_iter(workspace.packages.iter().filter(|package| tree.is_selected(package)));
    if !selected.iter().copied().any(depends_on_relaysim) {
        return Err(BuildError::MissingDependency { packages: join_names(&selected) });
    }
    Ok(selected)
}

/// The attribute also works through a crate that re-exports relaysim under that name.
pub(crate) fn depends_on_relaysim(package: &Package) -> bool {
    package
        .dependencies
        .iter()
        .any(|dependency| dependency.name == "relaysim" || dependency.rename.as_deref() == Some("relaysim"))
        || list_source_files(package)
            .any(|path| std::fs::read_to_string(path).is_ok_and(|text| text.contains(" as relaysim;")))
}

fn join_names(packages: &[&Package]) -> String {
    packages.iter().map(|package| package.name.as_str()).collect::<Vec<_>>().join(", ")
}

/// Returns the names of the workspace members and of the path dependencies, except relaysim's and the patched ones.
pub(crate) fn list_user_packages<'a>(graph: &'a Metadata, patches: &[Patch]) -> BTreeSet<&'a str> {
    let is_simulator = |name: &str| {
        name == "relaysim" || name.starts_with("relaysim-") || patches.iter().any(|patch| patch.crate_name() == name)
    };
    let local_packages = graph.packages.iter().filter(|package| package.source.is_none());
    local_packages
        .filter(|package| crate::generated_package::find_original_directory(package).is_none())
        .filter(|package| graph.workspace_members.contains(&package.id) || !is_simulator(&package.name))
        .map(|package| package.name.as_str())
        .collect()
}
