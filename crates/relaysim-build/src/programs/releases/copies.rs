//! Decides which packages of a release the whole build shares, and generates the others.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use cargo_metadata::semver::{BuildMetadata, Comparator, Op, Version, VersionReq};
use cargo_metadata::{Dependency, DependencyKind, Metadata, Package, PackageId};

use crate::BuildError;
use crate::facade::has_facade;
use crate::filesystem::{hash_to_file_name, link_missing_entries, write_if_changed};
use crate::generated_package::{COPY_VERSION_SUFFIX, GeneratedPackage, ORIGINAL_KEY};
use crate::package::get_directory;
use crate::package::iterate_nodes;
use crate::programs::has_library;
use crate::programs::locked_versions::list_linked_packages;

/// What replaces a package of a release.
#[derive(Clone)]
enum Replacement<'a> {
    Shared(&'a Package),
    /// The directory of a generated package.
    Copy(PathBuf),
}

type Dependencies<'a> = Vec<(Dependency, Replacement<'a>)>;

pub(super) struct ReleaseCopier<'a> {
    workspace_graph: &'a Metadata,
    directory: &'a Path,
    /// The packages that cannot exist twice, and those whose types their interfaces can have. The first of a series
    /// applies: that of the workspace, or else the newest.
    unique_packages: Vec<&'a Package>,
    /// The directories of the copies of each name and version.
    copy_directories: BTreeMap<(String, Version), Vec<PathBuf>>,
    /// Those of the current release.
    replacements: BTreeMap<&'a PackageId, Replacement<'a>>,
}

fn is_proc_macro(package: &Package) -> bool {
    package.targets.iter().any(|target| target.is_proc_macro())
}

fn link_same_library(first: &Package, second: &Package) -> bool {
    first.links.is_some() && first.links == second.links
}

/// Whether cargo allows only one of the two packages in a build, if both come from a registry.
fn are_exclusive(first: &Package, second: &Package) -> bool {
    let [first_series, second_series] = [first, second].map(|package| match package.version {
        Version { major: 0, minor: 0, patch, .. } => [0, 0, patch],
        Version { major: 0, minor, .. } => [0, minor, 0],
        Version { major, .. } => [major, 0, 0],
    });
    (&first.name, first_series) == (&second.name, second_series) || link_same_library(first, second)
}

fn require_version(version: &Version) -> VersionReq {
    let Version { major, minor, patch, pre, .. } = version.clone();
    VersionReq { comparators: vec![Comparator { op: Op::Exact, major, minor: Some(minor), patch: Some(patch), pre }] }
}

impl<'a> ReleaseCopier<'a> {
    pub fn new(workspace_graph: &'a Metadata, release_graphs: &'a [Metadata], directory: &'a Path) -> Self {
        let graphs = Vec::from_iter([workspace_graph].into_iter().chain(release_graphs));
        let packages =
            Vec::from_iter(graphs.iter().flat_map(|&graph| graph.packages.iter().map(move |package| (graph, package))));
        let is_root = |package: &Package| {
            has_facade(package) || packages.iter().filter(|(_, other)| link_same_library(package, other)).count() > 1
        };
        let roots = packages.iter().filter(|(_, package)| !release_graphs.is_empty() && is_root(package));
        let members = Vec::from_iter(
            roots.flat_map(|&(graph, root)| list_linked_packages(root, graph).into_iter().chain([root])),
        );
        let mut unique_packages = packages.clone();
        // The output of a macro, such as serde's, can need the exact version of the crate that re-exports it.
        let is_macro_of = |member: &Package, package: &Package| {
            let mut dependencies = member.dependencies.iter().filter(|entry| entry.kind == DependencyKind::Normal);
            is_proc_macro(package) && dependencies.any(|entry| entry.name == *package.name)
        };
        unique_packages.retain(|(_, package)| {
            members.iter().any(|member| are_exclusive(member, package) || is_macro_of(member, package))
        });
        unique_packages.sort_by_key(|&(graph, package)| {
            (!std::ptr::eq(graph, workspace_graph), std::cmp::Reverse(&package.version))
        });
        let unique_packages = unique_packages.into_iter().map(|(_, package)| package).collect();
        Self {
            workspace_graph,
            directory,
            unique_packages,
            copy_directories: BTreeMap::new(),
            replacements: BTreeMap::new(),
        }
    }

    /// Generates `root` and its dependencies in `graph`, and returns the directory of the generated `root`.
    pub fn copy_release(&mut self, root: &Package, graph: &'a Metadata) -> Result<PathBuf, BuildError> {
        self.replacements.clear();
        let dependencies = self.replace_dependencies(root, graph)?;
        self.write_copy(root, dependencies)
    }

    /// Returns each normal and build dependency of `package` that `graph` has resolved, with its replacement.
    fn replace_dependencies(&mut self, package: &Package, graph: &'a Metadata) -> Result<Dependencies<'a>, BuildError> {
        let edges =
            Vec::from_iter(iterate_nodes(graph).filter(|node| node.id == package.id).flat_map(|node| &node.deps));
        let mut dependencies = Vec::new();
        for dependency in package.dependencies.iter().filter(|entry| entry.kind != DependencyKind::Development) {
            let candidates = edges.iter().filter(|edge| {
                edge.dep_kinds.iter().any(|entry| (entry.kind, &entry.target) == (dependency.kind, &dependency.target))
            });
            let is_match = |candidate: &&Package| {
                *candidate.name == dependency.name
                    && (dependency.req.comparators.is_empty() || dependency.req.matches(&candidate.version))
            };
            if let Some(resolved) = candidates.map(|edge| &graph[&edge.pkg]).find(is_match) {
                dependencies.push((dependency.clone(), self.replace_package(resolved, graph)?));
            }
        }
        Ok(dependencies)
    }

    fn replace_package(&mut self, package: &'a Package, graph: &'a Metadata) -> Result<Replacement<'a>, BuildError> {
        if let Some(replacement) = self.replacements.get(&package.id) {
            return Ok(replacement.clone());
        } else if let Some(unique_package) = self.unique_packages.iter().find(|other| are_exclusive(other, package)) {
            return Ok(Replacement::Shared(unique_package));
        }
        let dependencies = self.replace_dependencies(package, graph)?;
        // What only the compiler runs is no part of the program.
        let links_copy = !is_proc_macro(package)
            && dependencies.iter().any(|(dependency, replacement)| {
                dependency.kind == DependencyKind::Normal && matches!(replacement, Replacement::Copy(_))
            });
        // Only the source has the commit of a git package.
        let is_equal = |other: &Package| (&other.id, &other.source) == (&package.id, &package.source);
        let replacement = if !links_copy && self.workspace_graph.packages.iter().any(is_equal) {
            Replacement::Shared(package)
        } else {
            Replacement::Copy(self.write_copy(package, dependencies)?)
        };
        self.replacements.insert(&package.id, replacement.clone());
        Ok(replacement)
    }

    /// Returns the directory of the copy, which two releases share if its dependencies are equal.
    fn write_copy(&mut self, package: &Package, dependencies: Dependencies) -> Result<PathBuf, BuildError> {
        let redirect_dependency = |(mut dependency, replacement): (Dependency, Replacement)| {
            let (req, path) = match &replacement {
                Replacement::Copy(directory) => (VersionReq::STAR, Some(directory.as_path())),
                Replacement::Shared(shared) if dependency.path.is_some() => {
                    (VersionReq::STAR, Some(get_directory(shared)))
                }
                Replacement::Shared(shared)
                    if self.fits_all_requirements(shared) && dependency.req.matches(&shared.version) =>
                {
                    (require_version(&shared.version), None)
                }
                // Cargo selects a version for the whole build, or names the conflict.
                Replacement::Shared(_) => (dependency.req.clone(), None),
            };
            (dependency.req, dependency.path) = (req, path.map(|path| path.display().to_string().into()));
            dependency
        };
        let mut template = package.clone();
        template.dependencies = dependencies.into_iter().map(redirect_dependency).collect();
        let hash = hash_to_file_name((&package.manifest_path, &template.dependencies));
        let parent = self.directory.join(format!("{}-{}-{hash}", package.name, package.version));
        let directory = parent.join(&**package.name);
        template.version = self.select_copy_version(package, &directory);
        let mut copy = GeneratedPackage::stand_for(&parent, &template);
        if !has_library(package) && !is_proc_macro(package) {
            copy.add_empty_library()?;
        }
        copy.write_manifest()?;
        write_if_changed(&directory.join(ORIGINAL_KEY), &get_directory(package).to_string_lossy())?;
        // Cargo resolves a build script's `rerun-if-changed` from here, and the build reads `src` for its overlays.
        link_missing_entries(get_directory(package), &directory, |entry| !entry.ends_with("target")).map(|()| directory)
    }

    /// False if a release has a newer version of a unique package, which one of its packages may require.
    fn fits_all_requirements(&self, package: &Package) -> bool {
        !self.unique_packages.iter().any(|other| are_exclusive(other, package) && other.version > package.version)
    }

    /// A lock file cannot have two path packages of one name and version. The rustc wrapper hides the suffix.
    fn select_copy_version(&mut self, package: &Package, directory: &Path) -> Version {
        let directories = self.copy_directories.entry((package.name.to_string(), package.version.clone())).or_default();
        let index = directories.iter().take_while(|other| *other != directory).count();
        directories.extend((index == directories.len()).then(|| directory.to_owned()));
        let is_equal_path_package = |other: &Package| {
            other.source.is_none() && (&other.name, &other.version) == (&package.name, &package.version)
        };
        let mut version = package.version.clone();
        if index > 0 || self.workspace_graph.packages.iter().any(is_equal_path_package) {
            let text = format!("{}.{COPY_VERSION_SUFFIX}{index}", version.build);
            version.build = BuildMetadata::new(text.trim_start_matches('.')).expect("the suffix is an identifier");
        }
        version
    }
}
