//! Prepares the sources of cryptography crates for `Sim::use_fast_crypto`, and of rustls for the secrets in a capture.
//! Cargo's graph keeps the original packages.
//!
//! Each such package gets up to two copies, which are symlinks apart from the changed files. The rustc wrapper
//! (`probe/crypto.rs`) compiles `edited`, which has the overlay of relaysim-crypto. If that is absent or does not
//! compile, it compiles `unsupported`: the original, with a marker if `use_fast_crypto` must learn its name.

mod edits;
mod outline;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use cargo_metadata::{Metadata, Package};

use crate::error::{BuildError, IoContext};
use crate::filesystem;
use crate::package::get_directory;

const STAND_IN_BRIDGE: &str = "bridge.rs";
const RUSTLS_BRIDGE: &str = "rustls_bridge.rs";
/// Each crate, with its module `__relaysim` and its edits in relaysim-crypto's `overlay` directory.
const OVERLAYS: [(&str, &str, &[&str]); 4] = [
    ("aes-gcm", STAND_IN_BRIDGE, &["aes_gcm.rs"]),
    ("aws-lc-rs", STAND_IN_BRIDGE, &["ring_api.rs", "aws_lc_rs.rs", "aws_lc_aead.rs"]),
    ("ring", STAND_IN_BRIDGE, &["ring_api.rs", "ring.rs"]),
    ("rustls", RUSTLS_BRIDGE, &["rustls.rs"]),
];
/// Crates without an overlay, by the algorithms that they implement. Those stay real in an executable that links one.
const OTHER_IMPLEMENTATIONS: [(&str, &str); 3] = [
    ("ciphers", "chacha20poly1305 chacha20-poly1305 chacha20-poly1305-aead libcrux-aesgcm libcrux-chacha20poly1305"),
    (
        "public-keys",
        "curve25519-dalek curve25519-dalek-ng ed25519-compact libcrux-curve25519 libcrux-ed25519 libcrux-p256 p256 p384 \
         p521 rsa salty",
    ),
    (
        "ciphers public-keys",
        "boring-sys botan-sys cryptoxide dryoc graviola libsodium-sys libsodium-sys-stable mbedtls-sys-auto neqo-crypto \
         nettle-sys openssl-sys orion quiche rust-crypto s2n-tls-sys symcrypt wolfssl-sys",
    ),
];
const ROOT_FILE: &str = "lib.rs";

/// The contents of Rust files, by their paths below `src`.
type Sources = BTreeMap<String, String>;

/// Writes the copies of each package of `graph` to `crypto/<the package's directory>` in `facade_directory`.
/// Returns the rustflag that they require.
pub(crate) fn write_overlays(graph: &Metadata, facade_directory: &Path) -> Result<String, BuildError> {
    let name = "relaysim-crypto";
    let provider = graph.packages.iter().find(|package| *package.name == name);
    let overlay_directory = get_directory(provider.ok_or(BuildError::MissingPackage { name })?).join("overlay");
    let read_files = |files: &[&str]| -> Result<String, _> {
        files.iter().map(|file| read_file(&overlay_directory.join(file))).collect()
    };
    for package in graph.packages.iter().filter(|package| !graph.workspace_members.contains(&package.id)) {
        let directory = facade_directory.join("crypto").join(PathBuf::from_iter(get_directory(package).iter().skip(1)));
        let is_listed = |names: &str| names.split(' ').any(|name| *package.name == name);
        if let Some(&(_, bridge, files)) = OVERLAYS.iter().find(|(name, ..)| is_listed(name)) {
            let label = (bridge == STAND_IN_BRIDGE).then(|| format!("{}@{}", package.name, package.version));
            write_copies(package, Some([&read_files(files)?, &read_files(&[bridge])?]), label.as_deref(), &directory)?;
        } else if let Some((families, _)) = OTHER_IMPLEMENTATIONS.iter().find(|(_, names)| is_listed(names)) {
            write_copies(package, None, Some(families), &directory)?;
        }
    }
    // An executable that does not link the simulator is never run, but it must link.
    let bridges = read_files(&[STAND_IN_BRIDGE, RUSTLS_BRIDGE])?;
    let symbols = bridges.split('"').filter(|text| text.starts_with("relaysim_crypto_"));
    let script = String::from_iter(symbols.map(|symbol| format!("PROVIDE({symbol} = 0);\n")));
    // Cargo tracks the flag, but not which crates the wrapper replaces.
    let hash = filesystem::hash_to_file_name((OVERLAYS, OTHER_IMPLEMENTATIONS));
    let script_path = facade_directory.join(format!("crypto/symbols-{hash}.ld"));
    filesystem::write_if_changed(&script_path, &script)?;
    Ok(format!("-Clink-arg={}", script_path.display()))
}

/// `edits` are the overlay and the bridge of the copy `edited`, and `label` is the marker of the other copy.
fn write_copies(
    package: &Package,
    edits: Option<[&str; 2]>,
    label: Option<&str>,
    directory: &Path,
) -> Result<(), BuildError> {
    let sources = read_sources(&get_directory(package).join("src"))?;
    let Some(root) = sources.get(ROOT_FILE) else { return Ok(()) };
    let fingerprint = filesystem::hash_to_file_name((label, &sources, edits, env!("CARGO_PKG_VERSION")));
    let fingerprint_path = directory.join("fingerprint");
    if filesystem::read_or_empty(&fingerprint_path)? == fingerprint {
        return Ok(());
    }
    filesystem::remove_directory(directory)?;
    let marker = label.map(|label| {
        let length = label.len() + 1;
        format!(
            "\n#[used] #[unsafe(link_section = \"relaysim_unsupported_crypto\")] \
             static RELAYSIM_LABEL: [u8; {length}] = *b\" {label}\";\n"
        )
    });
    let unsupported_root = root.clone() + &marker.unwrap_or_default();
    write_copy(package, &[(ROOT_FILE.into(), unsupported_root)].into(), &directory.join("unsupported"))?;
    if let Some([overlay, bridge]) = edits
        && let Some(mut files) = edits::apply_overlay(overlay, &sources)
    {
        files.entry(ROOT_FILE.into()).or_insert_with(|| root.clone()).push_str("\nmod __relaysim;\n");
        files.insert("__relaysim.rs".into(), bridge.into());
        write_copy(package, &files, &directory.join("edited"))?;
    }
    filesystem::write_if_changed(&fingerprint_path, &fingerprint)
}

fn write_copy(package: &Package, changed_files: &Sources, directory: &Path) -> Result<(), BuildError> {
    // All files precede the symlinks, so that nothing is written through one.
    changed_files
        .iter()
        .try_for_each(|(name, text)| filesystem::write_if_changed(&directory.join("src").join(name), text))?;
    for name in changed_files.keys() {
        for parent in Path::new("src").join(name).ancestors().skip(1) {
            filesystem::link_missing_entries(&get_directory(package).join(parent), &directory.join(parent), |_| true)?;
        }
    }
    Ok(())
}

fn read_sources(directory: &Path) -> Result<Sources, BuildError> {
    let paths =
        walkdir::WalkDir::new(directory).follow_links(true).into_iter().flatten().map(|entry| entry.into_path());
    let read_source = |path: PathBuf| {
        let name = path.strip_prefix(directory).expect("the walk starts at directory").display().to_string();
        Ok((name, read_file(&path)?))
    };
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "rs")).map(read_source).collect()
}

fn read_file(path: &Path) -> Result<String, BuildError> {
    fs::read_to_string(path).with_path("read", path)
}
