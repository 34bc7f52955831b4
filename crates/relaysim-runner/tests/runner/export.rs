//! Damaged exports and builds.

use crate::compatibility::get_sample_path;
use relaysim_format::shared_libraries::{append_libraries, read_libraries};
use relaysim_format::{Bundle, BundleError};
use relaysim_runner::{StorageError, open_build, read_bundle};
use std::fs;
use std::io::Cursor;

const VERSION_OFFSET: usize = 8;
const LENGTH_OFFSET: usize = 12;

fn unpack_export(contents: &[u8]) -> Result<(Bundle, Vec<u8>), StorageError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, contents).unwrap();
    let bundle = read_bundle(file.path())?;
    let build = fs::read(open_build(file.path(), bundle.build_id)?.path()).unwrap();
    Ok((bundle, build))
}

#[test]
fn damage_is_refused_or_changes_nothing() {
    let sample = fs::read(get_sample_path("export")).unwrap();
    let expected = unpack_export(&sample).unwrap();
    // The tests of bundles cover the bytes in between.
    for offset in (0..64).chain(sample.len() - 64..sample.len()) {
        assert!(unpack_export(&sample[..offset]).is_err(), "length {offset}");
        let mut modified = sample.clone();
        modified[offset] ^= 0x10;
        assert!(unpack_export(&modified).ok().is_none_or(|actual| actual == expected), "offset {offset}");
    }
}

#[test]
fn a_newer_version_and_an_oversized_bundle_are_named() {
    let unpack_with_field = |offset: usize, value: u32| {
        let mut contents = fs::read(get_sample_path("export")).unwrap();
        contents[offset..][..4].copy_from_slice(&value.to_le_bytes());
        unpack_export(&contents).unwrap_err()
    };
    assert!(matches!(unpack_with_field(VERSION_OFFSET, 2), StorageError::UnsupportedExportVersion { actual: 2, .. }));
    let error = unpack_with_field(LENGTH_OFFSET, u32::MAX);
    assert!(matches!(error, StorageError::InvalidBundle { error: BundleError::TooLarge, .. }));
}

#[test]
fn a_library_cannot_be_unpacked_outside_its_directory() {
    for name in ["../libc.so", "/libc.so", "lib/libc.so", "libc.so/", "..", ".", ""] {
        let mut build = Vec::new();
        append_libraries(&mut build, &[(name.into(), b"library".into())]);
        let message = read_libraries(&mut Cursor::new(build)).unwrap_err().to_string();
        assert_eq!(message, format!("library {name:?} is not a file name"));
    }
}

#[test]
fn libraries_cannot_exceed_the_size_of_their_build() {
    for ranges in [[0..4, 3..8], [0..4, 4..u64::MAX]] {
        let index = serde_json::json!(ranges.map(|range| ("libc.so", range))).to_string();
        let build = [index.as_bytes(), &0_u64.to_le_bytes(), b"RSIMLIBS"].concat();
        let message = read_libraries(&mut Cursor::new(build)).unwrap_err().to_string();
        assert!(message.contains("overlaps"), "{message}");
    }
}
