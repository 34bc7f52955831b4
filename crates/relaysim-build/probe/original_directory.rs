//! Gives build scripts and macros the user's directory of a mirrored package, whose entries are not symlinks.

use std::ffi::OsString;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Output, Stdio};
use std::{env, fs, io};

use crate::{create_command, find_output_path, find_value};

/// The file name of a build script whose place a copy of this program has taken.
const SCRIPT_FILE_NAME: &str = "original-build-script";
/// `src/generated_package.rs` describes these.
const ORIGINAL_FILE_NAME: &str = "relaysim-original";
const COPY_VERSION_SUFFIX: &str = "relaysim-copy-";

fn get_mirror_root() -> Option<PathBuf> {
    env::var_os("RELAYSIM_MIRROR_DIRECTORY").map(PathBuf::from)
}

/// Returns `None` unless the current package is in the mirror, or the copy of one that a release has.
fn find_original_directory() -> Option<PathBuf> {
    let directory = PathBuf::from(env::var_os("CARGO_MANIFEST_DIR")?);
    match directory.strip_prefix(get_mirror_root()?) {
        Ok(path) => Some(Path::new("/").join(path)),
        Err(_) => fs::read_to_string(directory.join(ORIGINAL_FILE_NAME)).ok().map(PathBuf::from),
    }
}

pub fn set_manifest_variables(command: &mut Command) {
    if let Some(directory) = find_original_directory() {
        command.env("CARGO_MANIFEST_PATH", directory.join("Cargo.toml")).env("CARGO_MANIFEST_DIR", directory);
    }
    if let Some((version, _)) = env::var("CARGO_PKG_VERSION").unwrap_or_default().split_once(COPY_VERSION_SUFFIX) {
        command.env("CARGO_PKG_VERSION", version.trim_end_matches(['+', '.']));
    }
}

/// Returns `None` unless `arguments` compile the build script of a mirrored package.
pub fn compile_build_script(arguments: &[OsString]) -> Option<io::Result<ExitCode>> {
    let is_script = env::var("CARGO_CRATE_NAME").ok()?.starts_with("build_script_")
        && find_value(arguments, "--crate-type")? == "bin"
        && find_value(arguments, "--target").is_none();
    let path = find_original_directory().filter(|_| is_script).and(find_output_path(arguments))?;
    let compile = || {
        if !create_command(arguments).status()?.success() {
            return Ok(ExitCode::FAILURE);
        }
        fs::rename(&path, path.with_file_name(SCRIPT_FILE_NAME))?;
        fs::copy(env::current_exe()?, &path).map(|_| ExitCode::SUCCESS)
    };
    Some(compile())
}

/// Returns `None` unless this program is the copy that replaces a build script.
pub fn run_build_script() -> Option<io::Result<ExitCode>> {
    let path = Some(env::current_exe().ok()?.with_file_name(SCRIPT_FILE_NAME)).filter(|path| path.exists())?;
    let (root, directory) = get_mirror_root().zip(find_original_directory())?;
    let run = || {
        let mut command = Command::new(&path);
        set_manifest_variables(command.current_dir(&directory).stderr(Stdio::inherit()));
        let Output { mut status, stdout, .. } = command.output()?;
        if status.success() || directory.ancestors().any(|directory| directory.join("Cargo.lock").exists()) {
            io::stdout().write_all(&stdout)?;
        } else {
            // The script may need the lock file, which the build has generated only in the mirror.
            status = Command::new(&path).status()?;
        }
        if !status.success() {
            eprintln!("the build script ended with {status}");
            return Ok(ExitCode::FAILURE);
        }
        link_new_entries(&root, Path::new("/"), &root);
        Ok(ExitCode::SUCCESS)
    };
    Some(run())
}

/// Adds the files that a script has generated below `original` to its `mirror`, where rustc looks for modules.
fn link_new_entries(root: &Path, original: &Path, mirror: &Path) {
    for entry in fs::read_dir(original).into_iter().flatten().flatten() {
        let link = mirror.join(entry.file_name());
        match link.symlink_metadata() {
            Ok(metadata) if metadata.is_dir() => link_new_entries(root, &entry.path(), &link),
            // A link to the target directory would be a cycle. Another script can have created the link meanwhile.
            Err(_) if !root.starts_with(entry.path()) => _ = std::os::unix::fs::symlink(entry.path(), link),
            _ => {}
        }
    }
}
