//! The programs of a release, which has the dependencies of its own lock file (journal/locked-releases.md).
//!
//! Cargo resolves one version of each semver-compatible series of a registry, but any number of path packages. So each
//! package of the release's own resolution becomes a path package over the same sources, unless the build shares it.

mod copies;
mod download;

pub(super) use download::find_checkout;

use std::path::{Path, PathBuf};

use cargo_metadata::{Metadata, MetadataCommand, Package, PackageId};

use super::locked_versions::read_own_lock;
use crate::BuildError;
use crate::cargo::Cargo;
use crate::cargo_command::create_cargo_command;
use crate::filesystem::hash_to_file_name;
use crate::manifest::MANIFEST_FILE;
use crate::package::get_directory;
use crate::settings::{Release, read_settings};

/// An entry of `releases`, whose packages have been generated.
pub(crate) struct GeneratedRelease {
    pub(super) test_package_id: PackageId,
    pub(super) key: String,
    pub(super) settings: Release,
    pub(super) original: Package,
    /// The directory of the package that takes the place of `original`.
    pub(super) copy_directory: PathBuf,
}

/// Generates, below `directory`, each release that a member of `graph` lists a program of.
pub(crate) fn generate_releases(
    cargo: &Cargo,
    graph: &Metadata,
    directory: &Path,
) -> Result<Vec<GeneratedRelease>, BuildError> {
    let (mut releases, mut release_graphs) = (Vec::new(), Vec::new());
    for test_package in graph.workspace_packages() {
        // Another step reports an invalid table, if its package is selected.
        let settings = read_settings(test_package).unwrap_or_default();
        for (key, release) in settings.releases {
            let Some(name) = settings.programs.iter().find(|name| name.starts_with(&format!("{key}/"))) else {
                continue;
            };
            let create_error = |cause| BuildError::InvalidProgram {
                package: test_package.name.to_string(),
                name: name.clone(),
                cause,
            };
            let package_name = release.package.as_deref().unwrap_or(&key);
            let source_directory = match &release.path {
                Some(path) => Some(path_clean::clean(
                    cargo.mirror.restore_paths(&get_directory(test_package).join(path).to_string_lossy()),
                )),
                None => {
                    let hash = hash_to_file_name((package_name, &release.git, &release.rev, &release.tag));
                    download::download_release(cargo, &release, package_name, &directory.join(hash))?
                }
            };
            let source_directory = source_directory.ok_or_else(|| {
                create_error(format!("cargo's home lacks `{package_name}`; give the release a `path`"))
            })?;
            if read_own_lock(&source_directory, package_name).is_none() {
                let path = source_directory.display();
                return Err(create_error(format!("no Cargo.lock in or above {path} lists `{package_name}`")));
            }
            let release_graph = resolve_release(cargo, &release, &source_directory)?;
            let original = release_graph.workspace_packages().into_iter().find(|package| *package.name == package_name);
            let original =
                original.ok_or_else(|| create_error(format!("the release has no member `{package_name}`")))?;
            releases.push((test_package.id.clone(), key, release, original.clone()));
            release_graphs.push(release_graph);
        }
    }
    let mut copier = copies::ReleaseCopier::new(graph, &release_graphs, directory);
    let generate_release = |((test_package_id, key, settings, original), release_graph)| {
        let copy_directory = copier.copy_release(&original, release_graph)?;
        Ok(GeneratedRelease { test_package_id, key, settings, original, copy_directory })
    };
    releases.into_iter().zip(&release_graphs).map(generate_release).collect()
}

/// Returns the graph of the lock file of the package in `directory`, for the platforms of this build.
fn resolve_release(cargo: &Cargo, release: &Release, directory: &Path) -> Result<Metadata, BuildError> {
    let mut command =
        create_cargo_command(cargo.options, "metadata", &directory.join(MANIFEST_FILE), cargo.output_directory);
    command.args(["--format-version=1", "--locked", "--features", &release.features.join(",")]);
    command.args((release.default_features == Some(false)).then_some("--no-default-features"));
    let triples = [&cargo.toolchain.target_triple, &cargo.toolchain.host_triple];
    command.args(triples.map(|triple| format!("--filter-platform={triple}")));
    command.env("CARGO_ENCODED_RUSTFLAGS", cargo.toolchain.rustflags.join("\x1f"));
    MetadataCommand::parse(cargo.run_command(&mut command)?).map_err(BuildError::Metadata)
}
