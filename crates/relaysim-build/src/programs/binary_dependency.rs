//! The programs of a dependency, such as an earlier release from git.
//!
//! Cargo downloads and locks a dependency without a library, but neither compiles it nor lists it in its metadata.

use std::path::PathBuf;

use cargo_metadata::{Dependency, Package, Target};

use super::ProgramPlanner;
use crate::filesystem::read_or_empty;
use crate::generated_package::GeneratedPackage;
use crate::manifest::{LOCK_FILE, MANIFEST_FILE};
use crate::package::get_directory;
use crate::package::iterate_nodes;
use crate::resolve::parse_lock;
use crate::workspace::read_workspace;
use crate::{BuildError, BuildOptions};

/// Follows the original's name in that of its replacement. Two path packages cannot have one name and version.
pub(super) const NAME_SEPARATOR: &str = "-listed-as-";

impl ProgramPlanner<'_> {
    pub(super) fn find_dependency(
        &self,
        test_package: &Package,
        dependency: &Dependency,
    ) -> Result<Option<Package>, BuildError> {
        let is_match = |package: &&Package| {
            let has_source = match (&package.source, &dependency.source) {
                (Some(actual), Some(expected)) => actual.repr.split('#').next() == Some(&expected.repr),
                _ => dependency.path.as_ref().is_some_and(|path| path == get_directory(package)),
            };
            let has_version = dependency.req.comparators.is_empty() || dependency.req.matches(&package.version);
            *package.name == dependency.name && has_source && has_version
        };
        let node = iterate_nodes(self.graph).filter(|node| node.id == test_package.id);
        let ids = node.flat_map(|node| &node.dependencies).chain(&self.graph.workspace_members);
        if let Some(package) = ids.map(|id| &self.graph[id]).find(is_match) {
            return Ok(Some(package.clone()));
        }
        let directory = match &dependency.path {
            Some(path) => Some(self.get_original_path(path.as_std_path())),
            None => find_checkout(&read_or_empty(self.graph.workspace_root.join(LOCK_FILE).as_std_path())?, dependency),
        };
        let Some(directory) = directory else { return Ok(None) };
        let options = BuildOptions { manifest_path: Some(directory.join(MANIFEST_FILE)), ..BuildOptions::default() };
        Ok(read_workspace(&options)?.packages.into_iter().find(|package| *package.name == dependency.name))
    }

    /// Gives the mirror of `package` a manifest with an empty library, and makes `test_package` depend on it.
    pub(super) fn replace_binary_dependency(
        &self,
        test_package: &Package,
        dependency: &Dependency,
        mut package: Package,
        target: &Target,
    ) -> Result<Package, BuildError> {
        // In a git repository, a path dependency is another package of the same source.
        let siblings =
            package.dependencies.iter_mut().filter(|entry| entry.path.is_some() && dependency.path.is_none());
        siblings.for_each(|sibling| (sibling.path, sibling.source) = (None, dependency.source.clone()));
        let name = [&**package.name, dependency.rename.as_ref().unwrap_or(&dependency.name)].join(NAME_SEPARATOR);
        let mut replacement = GeneratedPackage::copy_from(self.graph, self.directory, name.clone(), &package);
        replacement.set_path("lib", "path", &self.write_empty_library(&package)?);
        let manifest_path = replacement.directory.join(MANIFEST_FILE);
        replacement.write_manifest()?;
        self.mirror.replace_file(package.manifest_path.as_std_path(), &manifest_path)?;
        package.manifest_path = self.mirror.map_path(package.manifest_path.as_std_path()).display().to_string().into();
        package.name = name.parse().expect("any text is a package name");
        let features = [&dependency.features[..], &target.required_features].concat();
        self.add_dependency(test_package, &name, &package, dependency.uses_default_features, &features)?;
        Ok(package)
    }
}

/// Returns the directory of the git `dependency`.
fn find_checkout(lock: &str, dependency: &Dependency) -> Option<PathBuf> {
    let (lock, source) = (parse_lock(lock), &dependency.source.as_ref()?.repr);
    let mut sources = lock.iter().filter_map(|package| package.source.as_ref());
    let commit = sources.find_map(|locked_source| locked_source.strip_prefix(source)?.strip_prefix('#'))?;
    super::releases::find_checkout(commit, &dependency.name)
}
