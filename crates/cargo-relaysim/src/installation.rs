//! Finds the `relaysim` crate that belongs to this program. The two share a protocol, so they must be one revision.

use relaysim_farm::Url;
use serde_json::Value;
use std::path::Path;
use std::{env, fs};

const CRATES_IO_SOURCE: &str = "registry+https://github.com/rust-lang/crates.io-index";

/// Returns the arguments of `cargo add` for the source from which this program was installed or built.
pub fn find_library_source() -> Option<Vec<String>> {
    read_installed_source().and_then(|source| convert_source(&source)).or_else(|| {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("relaysim");
        let arguments = vec!["relaysim".into(), format!("--path={}", directory.display())];
        directory.join("Cargo.toml").is_file().then_some(arguments)
    })
}

/// Reads the record of `cargo install`, whose keys have the form `NAME VERSION (SOURCE)`.
fn read_installed_source() -> Option<String> {
    let record_path = env::current_exe().ok()?.parent()?.with_file_name(".crates2.json");
    let record: Value = serde_json::from_slice(&fs::read(record_path).ok()?).ok()?;
    let prefix = concat!(env!("CARGO_PKG_NAME"), " ", env!("CARGO_PKG_VERSION"), " (");
    record["installs"].as_object()?.keys().find_map(|key| Some(key.strip_prefix(prefix)?.strip_suffix(')')?.to_owned()))
}

/// Returns `None` for a path, a deleted local repository, and a registry that `cargo add` can select only by its name.
fn convert_source(source: &str) -> Option<Vec<String>> {
    if source == CRATES_IO_SOURCE {
        return Some(vec![concat!("relaysim@=", env!("CARGO_PKG_VERSION")).into()]);
    }
    let (reference, commit) = source.strip_prefix("git+")?.rsplit_once('#')?;
    let url = reference.split('?').next()?;
    let is_available = !url.starts_with("file:") || Url::parse(url).ok()?.to_file_path().ok()?.exists();
    is_available.then(|| vec!["relaysim".into(), format!("--git={url}"), format!("--rev={commit}")])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn git_branch_is_pinned_to_the_installed_commit() {
        let arguments = convert_source("git+https://localhost/relaysim?branch=main#0123abcd").unwrap();
        assert_eq!(arguments, ["relaysim", "--git=https://localhost/relaysim", "--rev=0123abcd"]);
    }

    #[test]
    fn private_registry_is_not_replaced_with_crates_io() {
        assert_eq!(convert_source("sparse+http://localhost/index/"), None);
    }
}
