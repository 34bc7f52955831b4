//! Protects bundles from a mistyped `--output`.

use anyhow::{Result, ensure};
use std::path::Path;

/// Refuses a `path` that holds a bundle.
pub fn check_output_path(path: &Path) -> Result<()> {
    let is_bundle = path.is_file() && relaysim_runner::read_bundle(path).is_ok();
    ensure!(!is_bundle, "--output {} would overwrite a bundle", path.display());
    Ok(())
}
