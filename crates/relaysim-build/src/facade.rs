//! The packages that replace a crate in the whole dependency graph. For tokio:
//!
//! ```text
//! tokio --cfg(relaysim)-------> tokio-facade --> tokio-real   the locked tokio, with the facade's overlay files
//!       --cfg(not(relaysim))--> tokio-host                    the locked tokio, for build scripts and macros
//! ```
//!
//! The facade of socket2 or quinn-udp is the locked source itself, with `relaysim-libc` as its `libc` dependency. That of
//! tracing or log is the locked source with a few edited lines.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use cargo_metadata::semver::{Version, VersionReq};
use cargo_metadata::{Dependency, Metadata, Package};
use toml::Table;

use crate::error::{BuildError, IoContext};
use crate::filesystem::{self, list_files};
use crate::generated_package::{GeneratedPackage, get_source_url};
use crate::log_overlay::{self, Edit};
use crate::manifest::{MANIFEST_FILE, get_or_insert_table};
use crate::package::get_directory;
use crate::tokio_support::EDITS;

/// The replacement of one semver-compatible series of a crate.
struct Facade {
    crate_name: &'static str,
    versions: &'static str,
    kind: FacadeKind,
}

enum FacadeKind {
    /// The package with the facade's source. It names the original crate `real`, and may have an `overlay` directory
    /// whose files replace those in the original's `src`. relaysim lists it under `cfg(relaysim_facade_sources)`.
    Source(&'static str),
    /// The original's source, compiled against `relaysim-libc`.
    SimulatedLibc,
    /// As `SimulatedLibc`, and with that package's `std_substitute.rs` as `std`.
    SimulatedLibcAndStd,
    /// The original's source with edits that call `relaysim-log`, which is inactive outside a run.
    ObservedLog(&'static [Edit]),
}

const FACADES: &[Facade] = &[
    Facade { crate_name: "tokio", versions: "1", kind: FacadeKind::Source("relaysim-tokio") },
    Facade { crate_name: "socket2", versions: "0.5", kind: FacadeKind::SimulatedLibc },
    Facade { crate_name: "socket2", versions: "0.6", kind: FacadeKind::SimulatedLibc },
    Facade { crate_name: "quinn-udp", versions: "0.5", kind: FacadeKind::SimulatedLibcAndStd },
    Facade { crate_name: "quinn-udp", versions: "0.6", kind: FacadeKind::SimulatedLibc },
    Facade { crate_name: "noq-udp", versions: "1", kind: FacadeKind::SimulatedLibc },
    Facade { crate_name: "moq-noq-udp", versions: "1", kind: FacadeKind::SimulatedLibc },
    Facade { crate_name: "tracing", versions: "0.1", kind: FacadeKind::ObservedLog(log_overlay::TRACING_EDITS) },
    Facade {
        crate_name: "tracing-attributes",
        versions: "0.1",
        kind: FacadeKind::ObservedLog(log_overlay::TRACING_ATTRIBUTES_EDITS),
    },
    Facade { crate_name: "log", versions: "0.4", kind: FacadeKind::ObservedLog(log_overlay::LOG_EDITS) },
];

const REEXPORT_SOURCE: &str = "#[cfg(relaysim)]\npub use facade::*;\n#[cfg(not(relaysim))]\npub use host::*;\n";

impl Facade {
    fn replaces(&self, package: &Package) -> bool {
        let release = Version::new(package.version.major, package.version.minor, package.version.patch);
        *package.name == self.crate_name
            && VersionReq::parse(self.versions).expect("FACADES has valid version requirements").matches(&release)
    }
}

pub(crate) fn has_facade(package: &Package) -> bool {
    FACADES.iter().any(|facade| facade.replaces(package))
}

/// A generated replacement, and the sources in which it replaces the original.
pub(crate) struct Patch {
    facade: &'static Facade,
    directory: PathBuf,
    source_urls: BTreeSet<String>,
}

impl Patch {
    pub fn crate_name(&self) -> &'static str {
        self.facade.crate_name
    }
}

/// Generates, in `directory`, a replacement for each package of `graph` that has a facade.
pub(crate) fn generate_patches(graph: &Metadata, directory: &Path) -> Result<Vec<Patch>, BuildError> {
    require_package(graph, "relaysim-core")?;
    let mut patches = Vec::new();
    for facade in FACADES {
        let Some(original) = find_package(graph, facade.crate_name, |package| facade.replaces(package))? else {
            continue;
        };
        let directory = match facade.kind {
            FacadeKind::Source(name) => {
                generate_from_source(graph, original, require_package(graph, name)?, directory)?
            }
            FacadeKind::SimulatedLibc => generate_over_libc(graph, original, false, directory)?,
            FacadeKind::SimulatedLibcAndStd => generate_over_libc(graph, original, true, directory)?,
            FacadeKind::ObservedLog(edits) => generate_with_edits(graph, original, edits, directory)?,
        };
        let mut source_urls = BTreeSet::new();
        for node in graph.resolve.iter().flat_map(|resolve| &resolve.nodes) {
            let dependent = &graph[&node.id];
            let declarations = dependent.dependencies.iter().filter(|dependency| dependency.name == facade.crate_name);
            for dependency in declarations.filter(|_| node.dependencies.contains(&original.id)) {
                let create_error =
                    || BuildError::PathDependency { name: facade.crate_name, dependent: dependent.name.to_string() };
                source_urls.insert(get_source_url(dependency).ok_or_else(create_error)?.to_owned());
            }
        }
        patches.push(Patch { facade, directory, source_urls });
    }
    Ok(patches)
}

/// Returns a cargo configuration file. Its entries take precedence over the user's `[patch]` entries of equal key.
pub(crate) fn format_patch_config(patches: &[Patch]) -> String {
    let mut config = Table::new();
    for (index, patch) in patches.iter().enumerate() {
        let name = patch.crate_name();
        for url in &patch.source_urls {
            let source = if url == "https://github.com/rust-lang/crates.io-index" { "crates-io" } else { url };
            let entries = get_or_insert_table(&mut config, &["patch", source]);
            let key = if entries.contains_key(name) { format!("{name}-{index}") } else { name.to_owned() };
            let entry = get_or_insert_table(entries, &[&key]);
            entry.insert("package".into(), name.into());
            entry.insert("path".into(), patch.directory.display().to_string().into());
        }
    }
    config.to_string()
}

/// Removes the user's `[patch]` entries for replaced crates that have another key. Cargo would find two candidates.
pub(crate) fn remove_renamed_patches(manifest: &mut Table, patches: &[Patch]) {
    let sources = manifest.get_mut("patch").and_then(toml::Value::as_table_mut).into_iter().flat_map(Table::iter_mut);
    for entries in sources.filter_map(|(_, entries)| entries.as_table_mut()) {
        entries.retain(|_, entry| patches.iter().all(|patch| entry.get("package") != Some(&patch.crate_name().into())));
    }
}

/// Fails if `patched_graph` still contains an original. Cargo only warns about an unused patch.
pub(crate) fn verify_patches(patches: &[Patch], patched_graph: &Metadata) -> Result<(), BuildError> {
    // A second copy would have its own executor and clock.
    require_package(patched_graph, "relaysim-core")?;
    for patch in patches {
        let mut candidates = patched_graph.packages.iter().filter(|package| patch.facade.replaces(package));
        if let Some(original) = candidates.find(|package| get_directory(package) != patch.directory) {
            return Err(BuildError::IneffectivePatch { name: patch.crate_name(), package: original.id.to_string() });
        }
    }
    Ok(())
}

fn find_package<'a>(
    graph: &'a Metadata,
    name: &'static str,
    predicate: impl Fn(&Package) -> bool,
) -> Result<Option<&'a Package>, BuildError> {
    let matches: Vec<_> = graph.packages.iter().filter(|package| predicate(package)).collect();
    if matches.len() > 1 {
        let identifiers: Vec<_> = matches.iter().map(|package| package.id.to_string()).collect();
        return Err(BuildError::DuplicatePackage { name, packages: identifiers.join(", ") });
    }
    Ok(matches.first().copied())
}

pub(crate) fn require_package<'a>(graph: &'a Metadata, name: &'static str) -> Result<&'a Package, BuildError> {
    find_package(graph, name, |package| *package.name == name)?.ok_or(BuildError::MissingPackage { name })
}

/// Returns relaysim's dependency on `name`. A path to a registry or git package would compile a second copy of it.
fn find_simulator_dependency<'a>(graph: &'a Metadata, name: &'static str) -> Result<&'a Dependency, BuildError> {
    let mut dependencies = require_package(graph, "relaysim")?.dependencies.iter();
    dependencies.find(|dependency| dependency.name == name).ok_or(BuildError::MissingPackage { name })
}

/// Writes the four packages, and returns the directory of the one that has the original's name.
fn generate_from_source(
    graph: &Metadata,
    original: &Package,
    source: &Package,
    root: &Path,
) -> Result<PathBuf, BuildError> {
    let (name, version) = (&original.name, &original.version);
    let overlay_directory = get_directory(source).join("overlay");
    let overlay_files = list_files(&overlay_directory)?;
    let relative_paths = overlay_files.iter().flat_map(|file| file.strip_prefix(&overlay_directory));
    crate::tokio_support::check_overlay(version, &get_directory(original).join("src"), relative_paths)?;
    // Cargo does not notice a symlink that changes to an older file, so every link target is part of the path.
    let hash = filesystem::hash_to_file_name((&original.manifest_path, &source.manifest_path, &overlay_files, EDITS));
    let parent = root.join(format!("{name}-{version}-{hash}"));
    let version_cfgs = crate::tokio_support::list_version_cfgs(version);

    let mut real = GeneratedPackage::copy_from(graph, &parent, format!("{name}-real"), original);
    if !overlay_files.is_empty() {
        let merged_directory = real.directory.join("src");
        // A registry package's files never change. The manifest is written last, so it marks a complete merge.
        if original.source.is_none() || !real.directory.join(MANIFEST_FILE).exists() {
            filesystem::remove_directory(&merged_directory)?;
            let source_directory = get_directory(original).join("src");
            log_overlay::write_edited_files(original, EDITS, &source_directory, &merged_directory)?;
            merge_directories(&overlay_directory, &source_directory, &merged_directory)?;
        }
        real.set_path("lib", "path", &merged_directory.join("lib.rs"));
        for name in ["relaysim-core", "relaysim-libc"] {
            real.copy_dependency(name, find_simulator_dependency(graph, name)?);
        }
        real.write_build_script(&version_cfgs)?;
    }

    let mut facade = GeneratedPackage::copy_from(graph, &parent, format!("{name}-facade"), source);
    facade.forward_to(&["dependencies", "real"], &real);
    facade.write_build_script(&version_cfgs)?;
    real.write_manifest()?;
    write_replacement(graph, original, facade, &parent)
}

/// Writes the packages that compile `original` against `relaysim-libc`, and returns the directory of the replacement.
fn generate_over_libc(
    graph: &Metadata,
    original: &Package,
    replaces_std: bool,
    root: &Path,
) -> Result<PathBuf, BuildError> {
    let (name, version, libc) = (&original.name, &original.version, require_package(graph, "relaysim-libc")?);
    let hash = filesystem::hash_to_file_name((&original.manifest_path, &libc.manifest_path));
    let parent = root.join(format!("{name}-{version}-{hash}"));
    let mut facade = GeneratedPackage::copy_from(graph, &parent, format!("{name}-facade"), original);
    facade.remove_dependency("libc");
    facade.copy_dependency("libc", find_simulator_dependency(graph, "relaysim-libc")?);
    if replaces_std {
        let mut substitute = GeneratedPackage::new(&parent, format!("{name}-std"), original);
        substitute.set_path("lib", "path", &get_directory(libc).join("std_substitute.rs"));
        facade.set_dependency(&["dependencies", "std"], &substitute.name, &substitute.directory);
        substitute.copy_dependency("libc", find_simulator_dependency(graph, "relaysim-libc")?);
        substitute.write_manifest()?;
    }
    write_replacement(graph, original, facade, &parent)
}

/// Writes `original` with `edits`, and returns its directory.
fn generate_with_edits(
    graph: &Metadata,
    original: &Package,
    edits: &[Edit],
    root: &Path,
) -> Result<PathBuf, BuildError> {
    let (name, version) = (&original.name, &original.version);
    let hash = filesystem::hash_to_file_name((&original.manifest_path, edits));
    let parent = root.join(format!("{name}-{version}-{hash}"));
    let mut package = GeneratedPackage::copy_from(graph, &parent, name.to_string(), original);
    let (source_directory, merged_directory) = (get_directory(original).join("src"), package.directory.join("src"));
    log_overlay::write_edited_files(original, edits, &source_directory, &merged_directory)?;
    filesystem::link_missing_entries(&source_directory, &merged_directory, |_| true)?;
    package.set_path("lib", "path", &merged_directory.join("lib.rs"));
    if !original.targets.iter().any(|target| target.is_proc_macro()) {
        package.copy_dependency("relaysim-log", find_simulator_dependency(graph, "relaysim-log")?);
    }
    let directory = package.directory.clone();
    package.write_manifest().map(|()| directory)
}

/// Writes `facade`, a copy of `original` for build scripts, and the package that selects between them.
fn write_replacement(
    graph: &Metadata,
    original: &Package,
    facade: GeneratedPackage,
    parent: &Path,
) -> Result<PathBuf, BuildError> {
    let name = &original.name;
    let host = GeneratedPackage::copy_from(graph, parent, format!("{name}-host"), original);
    let mut replacement = GeneratedPackage::new(parent, name.to_string(), original);
    for feature in original.features.keys() {
        replacement.features.insert(feature.clone(), vec![format!("facade/{feature}"), format!("host/{feature}")]);
    }
    replacement.forward_to(&["target", "cfg(relaysim)", "dependencies", "facade"], &facade);
    replacement.forward_to(&["target", "cfg(not(relaysim))", "dependencies", "host"], &host);
    let directory = replacement.directory.clone();
    filesystem::write_if_changed(&directory.join("src/lib.rs"), REEXPORT_SOURCE)?;

    [host, facade, replacement].into_iter().try_for_each(GeneratedPackage::write_manifest)?;
    Ok(directory)
}

/// Completes `destination` with symlinks to the files of `overlay`, and then to those of `base`.
fn merge_directories(overlay: &Path, base: &Path, destination: &Path) -> Result<(), BuildError> {
    fs::create_dir_all(destination).with_path("create", destination)?;
    for name in filesystem::list_directory(base)? {
        if overlay.join(&name).is_dir() || destination.join(&name).is_dir() {
            merge_directories(&overlay.join(&name), &base.join(&name), &destination.join(&name))?;
        }
    }
    if overlay.is_dir() {
        filesystem::link_missing_entries(overlay, destination, |_| true)?;
    }
    filesystem::link_missing_entries(base, destination, |_| true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn original_in_the_patched_graph_is_an_ineffective_patch() {
        let graph = crate::reference_tree::tests::create_chain(&[("relaysim-core", "0.1.0"), ("tokio", "1.40.0")]);
        let verify_directory = |directory: &str| {
            let patch = Patch { facade: &FACADES[0], directory: directory.into(), source_urls: BTreeSet::new() };
            verify_patches(&[patch], &graph)
        };
        verify_directory("/tokio").unwrap();
        assert!(matches!(verify_directory("/facades/tokio"), Err(BuildError::IneffectivePatch { name: "tokio", .. })));
    }

    #[test]
    fn overlay_files_replace_base_files_without_changing_the_base() {
        let root = tempfile::tempdir().unwrap();
        let get_path = |relative: &str| root.path().join(relative);
        for file in ["base/lib.rs", "base/time/mod.rs", "base/time/timeout.rs", "overlay/time/timeout.rs"] {
            filesystem::write_if_changed(&get_path(file), file).unwrap();
        }
        merge_directories(&get_path("overlay"), &get_path("base"), &get_path("merged")).unwrap();
        let read_files = |directory| -> Vec<_> {
            list_files(&get_path(directory)).unwrap().iter().map(|file| fs::read_to_string(file).unwrap()).collect()
        };
        assert_eq!(read_files("merged"), ["base/lib.rs", "base/time/mod.rs", "overlay/time/timeout.rs"]);
        assert_eq!(read_files("base"), ["base/lib.rs", "base/time/mod.rs", "base/time/timeout.rs"]);
    }
}
