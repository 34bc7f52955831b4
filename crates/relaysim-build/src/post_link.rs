//! Turns an executable of cargo into a build: fills the guard's tables, and appends its libraries and description.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use relaysim_format::{BuildDescription, SourceTable};

use crate::error::{BuildError, IoContext};
use crate::filesystem::edit_executable;
use crate::{dynamic_linking, record_instruction_sites};

/// Returns the path of a copy of `executable` that `write_tables` has edited, and that ends with the table
/// that it returns and with `description`.
///
/// A later build replaces that file instead of changing it, so a hard link to it is a snapshot.
pub(crate) fn finish_executable(
    executable: &Path,
    description: &BuildDescription,
    is_dynamic: bool,
    write_tables: impl FnOnce(&Path) -> Result<SourceTable, BuildError>,
) -> Result<PathBuf, BuildError> {
    let [mut temporary_path, path] = ["unfinished", "build"].map(|extension| executable.with_extension(extension));
    // A shared library can change without cargo's knowledge.
    if !is_dynamic && is_current(&path, executable, description).unwrap_or(false) {
        return Ok(path);
    }
    fs::copy(executable, &temporary_path).with_path("write", &temporary_path)?;
    record_instruction_sites(&temporary_path)?;
    let source_table = write_tables(&temporary_path)?;
    if is_dynamic {
        let archived_path = dynamic_linking::archive_libraries(&temporary_path);
        temporary_path = archived_path.with_path("archive the libraries of", executable)?;
    }
    edit_executable(&temporary_path, |file| source_table.append_to_build(file).and(description.append_to_build(file)))
        .and_then(|()| fs::rename(temporary_path, &path))
        .with_path("write", &path)?;
    Ok(path)
}

/// Returns whether this program has written `path` from the current `executable` and `description`.
fn is_current(path: &Path, executable: &Path, description: &BuildDescription) -> io::Result<bool> {
    let read_time = |path: &Path| path.metadata()?.modified();
    let expected = BuildDescription { commit: None, ..description.clone() };
    Ok(read_time(path)? > read_time(executable)?.max(read_time(&std::env::current_exe()?)?)
        && BuildDescription::read_from_build(&mut File::open(path)?)? == Some(expected))
}
