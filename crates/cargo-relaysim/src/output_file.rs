//! Protects stored data from a mistyped `--output`.

use anyhow::{Result, bail, ensure};
use relaysim_debug::get_trace_path;
use std::fs::File;
use std::io::Read;
use std::path::Path;

/// A magic number also identifies a file that is damaged, or that a newer release wrote.
const PROTECTED_FORMATS: [(&[u8], &str); 5] = [
    (b"RSIMBNDL", "a bundle"),
    (b"RSIMEXPT", "an export"),
    (b"\x7fELF", "a build or another executable"),
    (b"SQLite f", "a ledger or another database"),
    (b"\x28\xb5\x2f\xfd", "a saved trace or another Zstandard file"),
];

/// Refuses a `path` that is a directory, or holds a format of the output directory.
pub fn check_output_path(path: &Path) -> Result<()> {
    ensure!(!path.is_dir(), "--output {} is a directory; name a file", path.display());
    if let Some(description) = describe_protected_file(path) {
        bail!("--output {} would overwrite {description}; delete it or choose another path", path.display());
    }
    let bundle_path = path.with_extension("");
    ensure!(
        get_trace_path(&bundle_path) != path || describe_protected_file(&bundle_path).is_none(),
        "--output {} is the name of a bundle's saved trace; choose another path",
        path.display()
    );
    Ok(())
}

fn describe_protected_file(path: &Path) -> Option<&'static str> {
    let mut prefix = [0; 8];
    path.is_file().then(|| File::open(path)?.read_exact(&mut prefix))?.ok()?;
    PROTECTED_FORMATS.iter().find(|(magic, _)| prefix.starts_with(magic)).map(|&(_, description)| description)
}
