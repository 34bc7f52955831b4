//! Path dependencies in the user's manifests.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use path_clean::PathClean;
use toml::{Table, Value};

use crate::error::{BuildError, IoContext};
use crate::filesystem::hash_to_file_name;

pub(crate) const LOCK_FILE: &str = "Cargo.lock";
pub(crate) const MANIFEST_FILE: &str = "Cargo.toml";

pub(crate) fn read_manifest(directory: &Path) -> Result<Table, BuildError> {
    let path = directory.join(MANIFEST_FILE);
    let text = fs::read_to_string(&path).with_path("read", &path)?;
    text.parse().map_err(|cause| BuildError::InvalidManifest { path, cause: Box::new(cause) })
}

/// Returns the table at `keys`, inserting empty tables where there is none.
pub(crate) fn get_or_insert_table<'a>(table: &'a mut Table, keys: &[&str]) -> &'a mut Table {
    keys.iter().fold(table, |table, key| {
        let value = table.entry(*key).or_insert_with(|| Table::new().into());
        value.as_table_mut().expect("cargo has validated the manifest's structure")
    })
}

fn iterate_subtables(table: &mut Table) -> impl Iterator<Item = (&str, &mut Table)> {
    table.iter_mut().filter_map(|(key, value)| Some((key.as_str(), value.as_table_mut()?)))
}

/// Returns each dependency that is written as a table, with its key.
fn list_dependencies(manifest: &mut Table) -> Vec<(&str, &mut Table)> {
    let sections = iterate_subtables(manifest).flat_map(|(key, section)| match key.replace('_', "-").as_str() {
        "dependencies" | "dev-dependencies" | "build-dependencies" | "replace" => iterate_subtables(section).collect(),
        "patch" => iterate_subtables(section).flat_map(|(_, source)| iterate_subtables(source)).collect(),
        "target" => iterate_subtables(section).flat_map(|(_, platform)| list_dependencies(platform)).collect(),
        "workspace" => list_dependencies(section),
        _ => Vec::new(),
    });
    sections.collect()
}

/// Resolves `..` lexically, as cargo does.
fn resolve_path(directory: &Path, dependency: &Table) -> Option<PathBuf> {
    Some(directory.join(dependency.get("path")?.as_str()?).clean())
}

/// Replaces each dependency path in the manifest of `directory` with `map_path` of its absolute form.
pub(crate) fn rewrite_paths(manifest: &mut Table, directory: &Path, map_path: impl Fn(PathBuf) -> PathBuf) {
    for (_, dependency) in list_dependencies(manifest) {
        if let Some(path) = resolve_path(directory, dependency) {
            dependency.insert("path".into(), map_path(path).display().to_string().into());
        }
    }
}

/// Makes cargo recompile the package if its artifacts came from another directory.
///
/// Cargo identifies a member by its path relative to the workspace root. With a shared `CARGO_TARGET_DIR` it accepts
/// the newer artifacts of another checkout as fresh, so a campaign would test that checkout's code. Lint levels are
/// part of the fingerprint, and rustc ignores clippy's.
pub(crate) fn add_directory_to_fingerprint(manifest: &mut Table, directory: &Path) {
    // Cargo does not track the wrapper, which replaces the package's build script.
    let lint = format!("directory_{}", hash_to_file_name((directory, include_str!("../probe/original_directory.rs"))));
    if manifest.contains_key("workspace") {
        get_or_insert_table(manifest, &["workspace", "lints", "clippy"]).insert(lint.clone(), "allow".into());
    }
    if manifest.contains_key("package") && !get_or_insert_table(manifest, &["lints"]).contains_key("workspace") {
        get_or_insert_table(manifest, &["lints", "clippy"]).insert(lint, "allow".into());
    }
}

/// Returns the directory and the `[workspace]` table of the nearest workspace root.
fn find_workspace_table(directory: &Path) -> Option<(&Path, Value)> {
    directory.ancestors().find_map(|root| Some((root, read_manifest(root).ok()?.remove("workspace")?)))
}

fn list_path_dependencies(directory: &Path) -> Result<Vec<PathBuf>, BuildError> {
    let workspace = find_workspace_table(directory);
    let mut manifest = read_manifest(directory)?;
    let paths = list_dependencies(&mut manifest).into_iter().filter_map(|(key, dependency)| {
        if !dependency.contains_key("workspace") {
            return resolve_path(directory, dependency);
        }
        let (root, workspace) = workspace.as_ref()?;
        resolve_path(root, workspace.get("dependencies")?.get(key)?.as_table()?)
    });
    // Cargo reports a missing package if the build needs it.
    Ok(paths.filter(|path| path.join(MANIFEST_FILE).is_file()).collect())
}

/// Adds to `packages` each of their transitive path dependencies that depends on one of them in turn.
///
/// Cargo identifies a package by its path, so such a dependency must refer to the mirrored package too.
pub(crate) fn add_dependents(packages: &mut BTreeSet<PathBuf>) -> Result<(), BuildError> {
    let mut dependents: BTreeMap<PathBuf, Vec<PathBuf>> = BTreeMap::new();
    let mut visited = packages.clone();
    let mut pending = Vec::from_iter(packages.clone());
    while let Some(package) = pending.pop() {
        for dependency in list_path_dependencies(&package)? {
            if visited.insert(dependency.clone()) {
                pending.push(dependency.clone());
            }
            dependents.entry(dependency).or_default().push(package.clone());
        }
    }
    pending.extend(packages.clone());
    while let Some(package) = pending.pop() {
        pending.extend(dependents.remove(&package).unwrap_or_default());
        packages.insert(package);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rewrites_the_paths_of_dependencies_only() {
        let template = r#"
            lib.path = "../lib.rs"
            package.metadata.dependencies.a.path = "../a"
            dependencies = { a.path = "PATH", path = "1" }
            dev_dependencies.a.path = "PATH"
            target.'cfg(unix)'.build-dependencies.a.path = "PATH"
            workspace.dependencies.a.path = "PATH"
            patch.crates-io.a.path = "PATH"
            replace."a:1.0.0".path = "PATH"
        "#;
        let mut manifest: Table = template.replace("PATH", "../a").parse().unwrap();
        rewrite_paths(&mut manifest, Path::new("/project/relay"), |path| path);
        assert_eq!(manifest, template.replace("PATH", "/project/a").parse().unwrap());
    }
}
