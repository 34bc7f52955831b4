//! Writes that survive a power loss, and that no reader observes in part.

use crate::StorageError;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Atomically replaces the file at `path`, creating its directories. On return the file survives a power loss.
///
/// A symlink, pipe or device at `path` is not replaced: the contents go to what it refers to.
pub fn write_durably(path: &Path, contents: &[u8]) -> Result<(), StorageError> {
    replace_file(path, contents, 0o666).map_err(|error| StorageError::Write { path: path.into(), error })
}

/// Durably creates `directory`, if it is missing, and makes git ignore it.
pub fn create_ignored_directory(directory: &Path) -> Result<(), StorageError> {
    if directory.exists() { Ok(()) } else { write_durably(&directory.join(".gitignore"), b"*\n") }
}

/// The umask applies to `mode`.
pub(crate) fn replace_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    // `rename` replaces the directory entry, even that of `/dev/null` or `/dev/stdout`.
    let path = match path.metadata() {
        Ok(metadata) if metadata.is_file() => path.canonicalize()?,
        Ok(_) => return fs::write(path, contents),
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        Err(_) if path.is_symlink() => return replace_file(&path.with_file_name(path.read_link()?), contents, mode),
        Err(_) => std::path::absolute(path)?,
    };
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(directory)?;
    let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.into_temp_path().persist(&path)?;
    // The parent of an existing `directory` is synced too, because a concurrent writer can have just created it.
    for (depth, ancestor) in directory.ancestors().enumerate().take(missing_count.max(1) + 1) {
        match File::open(ancestor) {
            // `/home` often lacks read permission.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && depth > missing_count => {}
            result => result?.sync_all()?,
        }
    }
    Ok(())
}
