//! Dependency resolution in the mirror: first as the user declared it, then with the facades patched in.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use cargo_metadata::{Metadata, MetadataCommand};

use crate::BuildError;
use crate::cargo::Cargo;
use crate::filesystem::{
    clear_modification_time, copy_modification_time, hash_to_file_name, read_or_empty, write_if_changed,
};
use crate::manifest::LOCK_FILE;

/// relaysim depends on its facades under this cfg, which no compilation sets.
const FACADE_SOURCES_FLAG: &str = "--cfg=relaysim_facade_sources";

pub(crate) struct Resolver<'a> {
    pub cargo: &'a Cargo<'a>,
    pub workspace_root: &'a Path,
    /// The manifest at which the user's command starts.
    pub manifest_path: &'a Path,
    /// Whether to pass each `DEPENDENCY/FEATURE`. Cargo applies it to unselected members too, which can fail.
    pub passes_dependency_features: bool,
    pub state_directory: &'a Path,
}

impl Resolver<'_> {
    /// Resolves from the user's lock file, and downloads the sources of the packages and of the facades.
    pub fn resolve_original(&self) -> Result<Metadata, BuildError> {
        let mut command = self.create_command(&[FACADE_SOURCES_FLAG]);
        command.args(self.cargo.options.locked.then_some("--locked"));
        let lock = read_or_empty(&self.workspace_root.join(LOCK_FILE))?;
        // `--locked` must check the user's lock file, not the cached update of it.
        self.resolve(command, lock, if self.cargo.options.locked { "locked.json" } else { "original.json" })
    }

    /// Repeats [`Self::resolve_original`] with the dependencies on programs, which the user's lock file lacks.
    pub fn resolve_with_programs(&self) -> Result<Metadata, BuildError> {
        let mut command = self.create_command(&[FACADE_SOURCES_FLAG]);
        command.arg("--quiet");
        self.resolve(command, self.read_current_lock()?, "programs.json")
    }

    fn read_current_lock(&self) -> Result<String, BuildError> {
        read_or_empty(&self.cargo.mirror.map_path(&self.workspace_root.join(LOCK_FILE)))
    }

    /// Resolves from the result of [`Self::resolve_original`], which has already locked every registry package.
    pub fn resolve_patched(&self, patch_config: &Path) -> Result<Metadata, BuildError> {
        let mut command = self.create_command(&[]);
        command.arg("--quiet").arg("--config").arg(patch_config);
        self.resolve(command, self.read_current_lock()?, "patched.json")
    }

    fn create_command(&self, extra_rustflags: &[&str]) -> Command {
        let Cargo { options, toolchain, .. } = self.cargo;
        let mut command = self.cargo.create_command("metadata", self.manifest_path, extra_rustflags);
        command.arg("--format-version=1");
        command.args(["--filter-platform", &toolchain.target_triple, "--filter-platform", &toolchain.host_triple]);
        // `cargo metadata` has no `--package` to scope feature names, so it resolves a superset.
        command.args((options.all_features || !options.features.is_empty()).then_some("--all-features"));
        // That covers only the members' own features.
        let features = options.features.iter().flat_map(|list| list.split([',', ' ']));
        command.args(
            features
                .filter(|name| self.passes_dependency_features && name.contains('/'))
                .map(|name| format!("--features={name}")),
        );
        command
    }

    /// Runs `command` on `input_lock`.
    ///
    /// The result of the previous build is tried first, which avoids registry queries. It is accepted only if no input of
    /// the resolution has changed, and if it chose no version that `input_lock` leaves open.
    fn resolve(&self, mut command: Command, input_lock: String, cache_name: &str) -> Result<Metadata, BuildError> {
        let original_path = self.workspace_root.join(LOCK_FILE);
        let lock_path = self.cargo.mirror.map_path(&original_path);
        let mut resolve_from = |lock: &str| {
            write_if_changed(&lock_path, lock)?;
            let graph = MetadataCommand::parse(self.cargo.run_command(&mut command)?).map_err(BuildError::Metadata)?;
            // A build script can watch the lock file.
            if original_path.exists() {
                copy_modification_time(&original_path, &lock_path)?;
            } else {
                clear_modification_time(&lock_path)?;
            }
            let local_packages = graph.packages.iter().filter(|package| package.source.is_none());
            let requirements = Vec::from_iter(local_packages.map(|package| &package.dependencies));
            let entry = [input_lock.clone(), hash_to_file_name(requirements), read_or_empty(&lock_path)?];
            Ok::<_, BuildError>((graph, entry))
        };

        let cache_path = self.state_directory.join(cache_name);
        let cache: Option<[String; 3]> = serde_json::from_str(&read_or_empty(&cache_path)?).ok();
        // A cached lock file that makes cargo fail must not be tried again.
        write_if_changed(&cache_path, "")?;
        let cached_result = match &cache {
            Some([cached_input, _, cached_output])
                if *cached_input == input_lock
                    && list_remote_packages(cached_output).is_subset(&list_remote_packages(&input_lock)) =>
            {
                Some(resolve_from(cached_output)?)
            }
            _ => None,
        };
        let (graph, entry) = match cached_result {
            Some((graph, entry)) if Some(&entry) == cache.as_ref() => (graph, entry),
            _ => resolve_from(&input_lock)?,
        };
        write_if_changed(&cache_path, &serde_json::json!(entry).to_string())?;
        Ok(graph)
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord, serde::Deserialize)]
pub(crate) struct LockedPackage {
    pub name: String,
    pub version: String,
    pub source: Option<String>,
}

/// Returns no package if `lock` is invalid.
pub(crate) fn parse_lock(lock: &str) -> Vec<LockedPackage> {
    let packages = lock.parse::<toml::Table>().ok().and_then(|mut table| table.remove("package")?.try_into().ok());
    packages.unwrap_or_default()
}

fn list_remote_packages(lock: &str) -> BTreeSet<LockedPackage> {
    parse_lock(lock).into_iter().filter(|package| package.source.is_some()).collect()
}
