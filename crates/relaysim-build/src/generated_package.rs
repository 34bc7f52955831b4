//! A manifest generated over existing sources.
//!
//! It is derived from `cargo metadata`, which has already expanded workspace inheritance and relative paths.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use cargo_metadata::{Dependency, DependencyKind, Metadata, Package};
use toml::{Table, Value, toml};

use crate::BuildError;
use crate::filesystem::write_if_changed;
use crate::manifest::{MANIFEST_FILE, get_or_insert_table};
use crate::package::iterate_nodes;

/// Precedes a number in the build metadata of a copy's version. `probe/original_directory.rs` removes both.
pub(crate) const COPY_VERSION_SUFFIX: &str = "relaysim-copy-";
/// The key of a copy's `[package.metadata]`, and the name of its file, that have the directory of the original.
pub(crate) const ORIGINAL_KEY: &str = "relaysim-original";

/// Returns the directory of the original if `package` is the result of [`GeneratedPackage::stand_for`].
pub(crate) fn find_original_directory(package: &Package) -> Option<&str> {
    package.metadata[ORIGINAL_KEY].as_str()
}

pub(crate) struct GeneratedPackage {
    pub name: String,
    pub directory: PathBuf,
    pub features: BTreeMap<String, Vec<String>>,
    manifest: Table,
}

impl GeneratedPackage {
    /// Returns a package in `parent/name` with the version and edition of `template`, and no dependencies.
    pub fn new(parent: &Path, name: String, template: &Package) -> Self {
        let manifest = toml! {
            [package]
            name = (name.as_str())
            version = (template.version.to_string())
            edition = (template.edition.as_str())
        };
        Self { directory: parent.join(&name), name, features: BTreeMap::new(), manifest }
    }

    /// Returns `template` under another name: its library, build script, features and non-development dependencies.
    /// Each dependency is pinned to its version in `graph`, because the lock file has no entry for the new package.
    pub fn copy_from(graph: &Metadata, parent: &Path, name: String, template: &Package) -> Self {
        let node = iterate_nodes(graph).filter(|node| node.id == template.id);
        let resolved_packages = Vec::from_iter(node.flat_map(|node| &node.dependencies).map(|id| &graph[id]));
        Self::copy_and_pin(parent, name, template, &resolved_packages)
    }

    /// Returns a package that takes the place of `template`, which can lack dependencies that its features name.
    pub fn stand_for(parent: &Path, template: &Package) -> Self {
        let mut package = Self::copy_and_pin(parent, template.name.to_string(), template, &[]);
        let is_declared = |key: &str, must_be_optional: bool| {
            let mut dependencies = template.dependencies.iter().filter(|entry| entry.optional || !must_be_optional);
            dependencies.any(|entry| entry.rename.as_ref().unwrap_or(&entry.name) == key)
        };
        for values in package.features.values_mut() {
            *values = Vec::from_iter(values.iter().filter_map(|value| {
                match (value.strip_prefix("dep:"), value.split_once('/')) {
                    (Some(key), _) => is_declared(key, true).then(|| value.clone()),
                    (_, Some((key, _))) if is_declared(key.trim_end_matches('?'), true) => Some(value.clone()),
                    (_, Some((key, _))) => {
                        is_declared(key.trim_end_matches('?'), false).then(|| value.replacen('?', "", 1))
                    }
                    _ => Some(value.clone()),
                }
            }));
        }
        let Package { description, homepage, repository, license, links, .. } = template;
        let keys = ["description", "homepage", "repository", "license", "links"];
        for (key, value) in keys.into_iter().zip([description, homepage, repository, license, links]) {
            value.iter().for_each(|value| package.insert_value(&["package"], key, value.as_str()));
        }
        package.insert_value(&["package"], "authors", template.authors.clone());
        get_or_insert_table(&mut package.manifest, &["package"]).entry("build").or_insert(false.into());
        for key in ["autobins", "autoexamples", "autotests", "autobenches"] {
            package.insert_value(&["package"], key, false);
        }
        let original_directory = crate::package::get_directory(template).display().to_string();
        package.insert_value(&["package", "metadata"], ORIGINAL_KEY, original_directory);
        package
    }

    /// Makes cargo build the dependencies of a package that has only binaries.
    pub fn add_empty_library(&mut self) -> Result<(), BuildError> {
        let path = self.directory.join("relaysim_empty_library.rs");
        self.set_path("lib", "path", &path);
        write_if_changed(&path, "\n")
    }

    fn copy_and_pin(parent: &Path, name: String, template: &Package, resolved_packages: &[&Package]) -> Self {
        let mut package = Self::new(parent, name, template);
        package.features = template.features.clone();
        for target in &template.targets {
            if target.is_custom_build() {
                package.set_path("package", "build", target.src_path.as_std_path());
            } else if target.is_lib() || target.is_rlib() || target.is_proc_macro() {
                package.insert_value(&["lib"], "proc-macro", target.is_proc_macro());
                package.set_path("lib", "path", target.src_path.as_std_path());
                package.insert_value(&["lib"], "name", target.name.as_str());
            }
        }
        for dependency in &template.dependencies {
            let section = match dependency.kind {
                DependencyKind::Normal => "dependencies",
                DependencyKind::Build => "build-dependencies",
                _ => continue,
            };
            let key = dependency.rename.as_ref().unwrap_or(&dependency.name);
            let mut entry = format_dependency(dependency);
            // With `package`, the crate has the name of the key instead of that of its library.
            entry.retain(|key, _| key != "package" || dependency.rename.is_some());
            let mut candidates = resolved_packages.iter().filter(|resolved| *resolved.name == dependency.name);
            if let Some(resolved) = candidates.find(|resolved| dependency.req.matches(&resolved.version)) {
                entry.insert("version".into(), format!("={}", resolved.version).into());
            }
            match &dependency.target {
                Some(platform) => package.insert_value(&["target", &platform.to_string(), section], key, entry),
                None => package.insert_value(&[section], key, entry),
            }
        }
        package
    }

    pub fn set_path(&mut self, section: &str, key: &str, path: &Path) {
        self.insert_value(&[section], key, path.display().to_string());
    }

    /// Points the dependency at `keys` to the package `name` in `directory`. Keeps the features that it enables.
    pub fn set_dependency(&mut self, keys: &[&str], name: &str, directory: &Path) {
        get_or_insert_table(&mut self.manifest, keys).retain(|key, _| key == "features");
        self.insert_value(keys, "package", name);
        self.insert_value(keys, "path", directory.display().to_string());
        self.insert_value(keys, "default-features", false);
    }

    /// Adds the normal dependency `key` with the source and version of `dependency`.
    pub fn copy_dependency(&mut self, key: &str, dependency: &Dependency) {
        self.insert_value(&["dependencies"], key, format_dependency(dependency));
    }

    /// Removes the normal dependency `key` on every platform.
    pub fn remove_dependency(&mut self, key: &str) {
        get_or_insert_table(&mut self.manifest, &["dependencies"]).remove(key);
        let platforms = get_or_insert_table(&mut self.manifest, &["target"]).iter_mut();
        for platform in platforms.filter_map(|(_, platform)| platform.as_table_mut()) {
            get_or_insert_table(platform, &["dependencies"]).remove(key);
        }
    }

    /// Depends on `dependency`, and forwards each of its features that this package does not declare.
    pub fn forward_to(&mut self, keys: &[&str], dependency: &Self) {
        self.set_dependency(keys, &dependency.name, &dependency.directory);
        let prefix = format!("{}/", keys[keys.len() - 1]);
        // A facade names the features of the newest release, which an older one may lack.
        for values in self.features.values_mut() {
            values
                .retain(|value| value.strip_prefix(&prefix).is_none_or(|name| dependency.features.contains_key(name)));
        }
        for name in dependency.features.keys() {
            self.features.entry(name.clone()).or_insert_with(|| vec![format!("{prefix}{name}")]);
        }
    }

    /// Writes a build script that sets `cfgs`. Cargo ignores it if the template has its own build script.
    pub fn write_build_script(&self, cfgs: &[String]) -> Result<(), BuildError> {
        let directives: String = cfgs.iter().map(|cfg| format!("cargo::rustc-cfg={cfg}\n")).collect();
        let output = directives + "cargo::rerun-if-changed=build.rs";
        write_if_changed(&self.directory.join("build.rs"), &format!("fn main() {{ println!({output:?}); }}\n"))
    }

    pub fn write_manifest(mut self) -> Result<(), BuildError> {
        self.manifest.insert("features".into(), self.features.into());
        write_if_changed(&self.directory.join(MANIFEST_FILE), &self.manifest.to_string())
    }

    pub fn insert_value(&mut self, section: &[&str], key: &str, value: impl Into<Value>) {
        get_or_insert_table(&mut self.manifest, section).insert(key.into(), value.into());
    }
}

/// Returns the URL of a registry or git dependency's source, as a key of `[patch]`.
pub(crate) fn get_source_url(dependency: &Dependency) -> Option<&str> {
    let source = &dependency.source.as_ref()?.repr;
    source.trim_start_matches("registry+").trim_start_matches("git+").split(['?', '#']).next()
}

fn format_dependency(dependency: &Dependency) -> Table {
    let mut entry = toml! {
        package = (dependency.name.as_str())
        version = (dependency.req.to_string())
        optional = (dependency.optional)
        default-features = (dependency.uses_default_features)
        features = (dependency.features.clone())
    };
    let git_source = dependency.source.as_ref().and_then(|source| source.repr.strip_prefix("git+"));
    if let Some(path) = &dependency.path {
        entry.insert("path".into(), path.as_str().into());
        // `*` does not match a pre-release.
        entry.retain(|key, _| key != "version" || !dependency.req.comparators.is_empty());
    } else if let Some(source) = git_source.and_then(|source| source.split('#').next()) {
        // The query is `branch=`, `tag=` or `rev=`.
        let (url, query) = source.split_once('?').unwrap_or((source, ""));
        entry.insert("git".into(), url.into());
        entry.extend(form_urlencoded::parse(query.as_bytes()).into_owned().map(|(key, value)| (key, value.into())));
    } else if let Some(index) = &dependency.registry {
        entry.insert("registry-index".into(), index.as_str().into());
    }
    entry
}
