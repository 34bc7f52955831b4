//! A view of the file system in which the workspace has its own manifests and `Cargo.lock`.
//!
//! The mirror of `/a/b` is `<root>/a/b`. The members' directories and their ancestors are real directories; all their
//! other entries are symlinks. Every relative path, such as `include_str!("../../schema")`, therefore resolves.
//! Build scripts and macros get the original directory instead; see `probe/original_directory.rs`.
//!
//! Invariants:
//! - The files that the build writes, manifests and the root `Cargo.lock`, are never symlinks.
//! - Modification times do not depend on when the mirror was created, so cargo's fingerprints stay valid.
//! - The mirror is removed on drop, and once this process and its cargo have exited: an archiver that follows symlinks
//!   must not leave `target/` through it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;

use cargo_metadata::Metadata;
use toml::Table;

use crate::error::{BuildError, IoContext};
use crate::filesystem;
use crate::manifest::{self, LOCK_FILE, MANIFEST_FILE};

pub(crate) struct Mirror {
    root: PathBuf,
    /// Removes `root` after a line or the end of its standard input, and holds the build lock until then.
    cleanup_process: Child,
    /// Each file that [`Self::replace_file`] has replaced, with its contents at that time.
    replaced_files: Mutex<Vec<(PathBuf, String)>>,
}

impl Mirror {
    pub fn create(
        root: PathBuf,
        workspace: &Metadata,
        target_directory: &Path,
        lock: &File,
    ) -> Result<Self, BuildError> {
        let workspace_root = workspace.workspace_root.as_std_path();
        let members = workspace.packages.iter().filter_map(|member| member.manifest_path.as_std_path().parent());
        let mut packages: BTreeSet<PathBuf> = members.chain([workspace_root]).map(Path::to_owned).collect();
        manifest::add_dependents(&mut packages)?;
        // A symlink to an ancestor of the target directory would be a cycle.
        let leaves = packages.iter().map(PathBuf::as_path).chain(target_directory.parent());
        let directories: BTreeSet<&Path> = leaves.flat_map(Path::ancestors).collect();

        filesystem::remove_directory(&root)?;
        let mirror = Self {
            cleanup_process: spawn_cleanup_process(&root, lock).with_path("run", "sh")?,
            root,
            replaced_files: Mutex::default(),
        };
        let lock_file = workspace_root.join(LOCK_FILE);
        // Children come first, so that a parent does not link them.
        for &directory in directories.iter().rev() {
            let destination = mirror.map_path(directory);
            fs::create_dir_all(&destination).with_path("create", &destination)?;
            if directory.join(MANIFEST_FILE).is_file() {
                let mut manifest = manifest::read_manifest(directory)?;
                let map_path = |path: PathBuf| if packages.contains(&path) { mirror.map_path(&path) } else { path };
                manifest::rewrite_paths(&mut manifest, directory, map_path);
                if directory == workspace_root && !manifest.contains_key("workspace") {
                    // Ends cargo's search for a workspace root, which would continue above the mirror.
                    // A mirrored dependency below the root must not become a member.
                    let dependencies = packages.iter().filter(|path| *path != workspace_root);
                    let paths = Vec::from_iter(
                        dependencies.filter_map(|path| path.strip_prefix(workspace_root).ok()?.to_str()),
                    );
                    manifest::get_or_insert_table(&mut manifest, &["workspace"]).insert("exclude".into(), paths.into());
                }
                manifest::add_directory_to_fingerprint(&mut manifest, directory);
                mirror.write_manifest(directory, &manifest)?;
            }
            filesystem::link_missing_entries(directory, &destination, |entry| {
                entry != target_directory && entry != lock_file && !entry.ends_with(MANIFEST_FILE)
            })?;
            filesystem::copy_modification_time(directory, &destination)?;
        }
        // Cargo reruns a build script after any change of its package that git does not ignore. A rule for a directory,
        // or one inside it, does not apply to a symlink.
        for package in &workspace.packages {
            if package.targets.iter().any(|target| target.is_custom_build()) {
                let directories = list_ignored_directories(crate::package::get_directory(package));
                directories.iter().try_for_each(|directory| mirror.expand_directory(directory))?;
            }
        }
        Ok(mirror)
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Returns a standard input that keeps the mirror for its process if this one is killed. Otherwise cargo would
    /// cache the output of a build script that saw an empty package.
    pub fn create_keepalive(&self) -> std::io::Result<Stdio> {
        Ok(self.cleanup_process.stdin.as_ref().expect("stdin is piped").as_fd().try_clone_to_owned()?.into())
    }

    /// Returns the mirror of the absolute path `original`.
    pub fn map_path(&self, original: &Path) -> PathBuf {
        self.root.components().chain(original.components().skip(1)).collect()
    }

    /// Replaces the mirror's paths in `text` with the original paths.
    pub fn restore_paths(&self, text: &str) -> String {
        text.replace(&*self.root.to_string_lossy(), "")
    }

    /// Edits the mirror of the manifest in `directory`.
    pub fn edit_manifest(&self, directory: &Path, edit: impl FnOnce(&mut Table)) -> Result<(), BuildError> {
        let mut manifest = manifest::read_manifest(&self.map_path(directory))?;
        edit(&mut manifest);
        self.write_manifest(directory, &manifest)
    }

    /// Replaces the mirror of the file `original` with a hard link to `replacement`.
    pub fn replace_file(&self, original: &Path, replacement: &Path) -> Result<(), BuildError> {
        let (directory, link) = (original.parent().expect("a file has a parent"), self.map_path(original));
        let entry = (original.to_owned(), filesystem::read_or_empty(original)?);
        self.replaced_files.lock().expect("no holder panics").push(entry);
        self.expand_directory(directory)?;
        fs::remove_file(&link).and_then(|()| fs::hard_link(replacement, &link)).with_path("replace", &link)?;
        filesystem::copy_modification_time(directory, &self.map_path(directory))
    }

    /// Returns whether the original of a replaced file has changed since, as when a build script generates it.
    pub fn has_stale_file(&self) -> bool {
        let files = self.replaced_files.lock().expect("no holder panics");
        files.iter().any(|(path, contents)| fs::read_to_string(path).is_ok_and(|current| current != *contents))
    }

    /// Makes the mirrors of `directory` and its ancestors real directories, so that no write reaches the user's files.
    pub fn expand_directory(&self, directory: &Path) -> Result<(), BuildError> {
        let Some(parent) = directory.parent() else { return Ok(()) };
        self.expand_directory(parent)?;
        let destination = self.map_path(directory);
        if !destination.is_symlink() {
            return Ok(());
        }
        fs::remove_file(&destination).and_then(|()| fs::create_dir(&destination)).with_path("replace", &destination)?;
        filesystem::link_missing_entries(directory, &destination, |_| true)?;
        [directory, parent].iter().try_for_each(|path| filesystem::copy_modification_time(path, &self.map_path(path)))
    }

    fn write_manifest(&self, directory: &Path, manifest: &Table) -> Result<(), BuildError> {
        let original = directory.join(MANIFEST_FILE);
        let destination = self.map_path(&original);
        fs::write(&destination, manifest.to_string()).with_path("write", &destination)?;
        filesystem::copy_modification_time(&original, &destination)
    }
}

/// Lists the outermost directories below `directory` that git ignores. Outside a repository there are none.
fn list_ignored_directories(directory: &Path) -> Vec<PathBuf> {
    let arguments =
        ["--no-optional-locks", "ls-files", "-z", "--others", "--ignored", "--exclude-standard", "--directory"];
    let listing = Command::new("git").args(arguments).current_dir(directory).output().map(|output| output.stdout);
    let listing = String::from_utf8(listing.unwrap_or_default()).unwrap_or_default();
    let paths = listing.split('\0').filter_map(|path| path.strip_suffix('/')).filter(|path| *path != ".");
    paths.map(|path| directory.join(path)).collect()
}

fn spawn_cleanup_process(root: &Path, lock: &File) -> std::io::Result<Child> {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", r#"read -r line; rm -rf -- "$0""#]).arg(root);
    // In its own process group, it survives a signal to the build's group.
    command.stdin(Stdio::piped()).stdout(lock.try_clone()?).stderr(Stdio::null()).process_group(0).spawn()
}

impl Drop for Mirror {
    fn drop(&mut self) {
        // A daemon that cargo has started can still have the keepalive.
        let _ = self.cleanup_process.stdin.take().map(|mut stdin| writeln!(stdin));
        // The next build repeats the removal and reports its error.
        let _ = self.cleanup_process.wait();
    }
}
