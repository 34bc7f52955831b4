//! A build without what no run reads. It has the same offsets, with zeros in place of its sections that are not loaded.

use object::LittleEndian;
use object::elf::FileHeader64;
use object::read::elf::{FileHeader, ProgramHeader};
use std::io::{self, Read, Write};
use std::ops::Range;

/// A segment is mapped in whole pages of at most this size, and the program headers are within the first.
const MAX_PAGE_BYTES: u64 = 64 << 10;

/// Returns the offsets from the last loaded page to the end of the section headers, which precede a build's trailers.
fn find_unloaded_range(first_page: &[u8]) -> Option<Range<u64>> {
    let (header, endian) = (FileHeader64::<LittleEndian>::parse(first_page).ok()?, LittleEndian);
    let ranges = header.program_headers(endian, first_page).ok()?.iter().map(|segment| segment.file_range(endian));
    let start =
        ranges.map(|(offset, size)| offset.saturating_add(size)).max()?.checked_next_multiple_of(MAX_PAGE_BYTES)?;
    let table_bytes = u64::from(header.e_shnum(endian)) * u64::from(header.e_shentsize(endian));
    Some(start..header.e_shoff(endian).checked_add(table_bytes)?).filter(|range| start > 0 && !range.is_empty())
}

/// Copies `build` to `output` as its run image. A file of another layout is its own image.
///
/// The section headers are zeros too, so reading the debug information of an image fails.
pub fn write_run_image(mut build: impl Read, output: &mut impl Write) -> io::Result<()> {
    let mut first_page = Vec::new();
    build.by_ref().take(MAX_PAGE_BYTES).read_to_end(&mut first_page)?;
    output.write_all(&first_page)?;
    if let Some(range) = find_unloaded_range(&first_page) {
        io::copy(&mut build.by_ref().take(range.start - MAX_PAGE_BYTES), output)?;
        let omitted_bytes = io::copy(&mut build.by_ref().take(range.end - range.start), &mut io::sink())?;
        io::copy(&mut io::repeat(0).take(omitted_bytes), output)?;
    }
    io::copy(&mut build, output).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn image_executes_and_keeps_its_trailer_but_has_no_debug_information() {
        let build = [std::fs::read(std::env::current_exe().unwrap()).unwrap(), b"trailer".into()].concat();
        let (mut image, directory) = (Vec::new(), tempfile::tempdir().unwrap());
        write_run_image(&build[..], &mut image).unwrap();
        assert!(image.len() == build.len() && image.ends_with(b"\0trailer"));
        let path = directory.path().join("image");
        crate::storage::write_build(&path, &image).unwrap();
        crate::resolve_backtrace(&path, &[1]).unwrap_err();
        let mut command = std::process::Command::new(path);
        let child = crate::child::spawn_with_retry(command.arg("--list").stdout(std::process::Stdio::piped()));
        assert!(String::from_utf8_lossy(&child.unwrap().wait_with_output().unwrap().stdout).contains("run_image::"));
    }

    #[test]
    fn other_file_is_its_own_image() {
        let (script, mut image) = (b"#!/bin/sh\n".repeat(20_000), Vec::new());
        write_run_image(&script[..], &mut image).unwrap();
        assert!(image == script);
    }
}
