//! Lets cargo download a release without resolving its dependencies, which could fail or conflict with the workspace's.

use std::env;
use std::path::{Path, PathBuf};

use toml::toml;
use walkdir::WalkDir;

use crate::BuildError;
use crate::cargo::Cargo;
use crate::cargo_command::create_cargo_command;
use crate::filesystem::{read_or_empty, write_if_changed};
use crate::manifest::{LOCK_FILE, MANIFEST_FILE, read_manifest};
use crate::settings::Release;

/// Returns the directory of `package_name` in cargo's home, or `None` if cargo has put it elsewhere.
///
/// `work_directory` gets the package in which cargo runs.
pub(super) fn download_release(
    cargo: &Cargo,
    release: &Release,
    package_name: &str,
    work_directory: &Path,
) -> Result<Option<PathBuf>, BuildError> {
    let manifest_path = work_directory.join(MANIFEST_FILE);
    let Some(url) = &release.git else {
        let version = release.version.as_ref().expect("a release has one source");
        let find_directory = || {
            let mut directories = list_home_directories("registry/src");
            directories
                .find(|path| path.ends_with(format!("{package_name}-{version}")) && path.join(".cargo-ok").exists())
        };
        if find_directory().is_none() {
            let mut command = crate::cargo_command::create_bare_command(cargo.options, "info");
            command.args(["--quiet", "--registry", release.registry.as_deref().unwrap_or("crates-io")]);
            cargo.run_command(command.arg(format!("{package_name}@{version}")))?;
        }
        return Ok(find_directory());
    };
    // Cargo checks out and locks a patch even if nothing uses it.
    let mut patch = toml! { git = (url.as_str()) };
    patch.extend(
        [("rev", &release.rev), ("tag", &release.tag)]
            .into_iter()
            .filter_map(|(key, value)| Some((key.to_owned(), value.clone()?.into()))),
    );
    let mut manifest = toml! {
        package = { name = "relaysim-download", edition = "2024" }
        lib.path = "lib.rs"
        [workspace]
    };
    crate::manifest::get_or_insert_table(&mut manifest, &["patch", "crates-io"])
        .insert(package_name.into(), patch.into());
    write_if_changed(&manifest_path, &manifest.to_string())?;
    cargo.run_command(create_cargo_command(cargo.options, "fetch", &manifest_path, work_directory).arg("--quiet"))?;
    let lock = read_or_empty(&work_directory.join(LOCK_FILE))?;
    let commit = lock.lines().find_map(|line| line.strip_prefix("source = ")?.trim_matches('"').rsplit('#').next());
    Ok(commit.and_then(|commit| find_checkout(commit, package_name)))
}

/// Lists the directories two levels below `path` in cargo's home. Only this function relies on its layout.
fn list_home_directories(path: &str) -> impl Iterator<Item = PathBuf> + use<> {
    let cargo_home = env::var_os("CARGO_HOME").map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".cargo")));
    let entries = cargo_home.map(|home| WalkDir::new(home.join(path)).min_depth(2).max_depth(2).sort_by_file_name());
    entries.into_iter().flatten().flatten().map(walkdir::DirEntry::into_path)
}

/// Returns the directory of `package_name` in the checkout of `commit`, which cargo names after a prefix of it.
pub(in crate::programs) fn find_checkout(commit: &str, package_name: &str) -> Option<PathBuf> {
    let has_commit = |path: &PathBuf| commit.starts_with(&*path.file_name().unwrap_or_default().to_string_lossy());
    let checkout = list_home_directories("git/checkouts").find(has_commit)?;
    let read_name = |directory: &Path| read_manifest(directory).ok()?.get("package")?.get("name").cloned();
    let mut paths = WalkDir::new(checkout).sort_by_file_name().into_iter().flatten().map(walkdir::DirEntry::into_path);
    paths.find(|path| read_name(path) == Some(package_name.into()))
}
