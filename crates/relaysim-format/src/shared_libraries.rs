//! The loader and shared libraries of a dynamically linked build.
//!
//! They are appended to the executable, so a build stays one file and its ID covers them. The layout is the executable,
//! the libraries, a JSON index of names and byte ranges, the 64-bit offset of that index, and the magic number.

use crate::trailer::{LIBRARIES_MAGIC, append_trailer, find_trailer, read_range};
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::path::Path;

/// The name under which a build stores its dynamic loader.
pub const LOADER_NAME: &str = "loader";

/// A file name and its contents.
pub type SharedLibrary = (String, Vec<u8>);

/// Appends `libraries` to the contents of an executable.
pub fn append_libraries(build: &mut Vec<u8>, libraries: &[SharedLibrary]) {
    let mut index = Vec::new();
    for (name, contents) in libraries {
        index.push((name, build.len()..build.len() + contents.len()));
        build.extend(contents);
    }
    append_trailer(&mut io::Cursor::new(build), LIBRARIES_MAGIC, &index).expect("writing to memory cannot fail");
}

/// Returns the libraries of `build`. A static build has none.
pub fn read_libraries(build: &mut (impl Read + Seek)) -> io::Result<Vec<SharedLibrary>> {
    let Some((index, index_offset)) = find_trailer::<Vec<(String, Range<u64>)>>(build, LIBRARIES_MAGIC)? else {
        return Ok(Vec::new());
    };
    let mut previous_end = 0;
    for (name, range) in &index {
        let reject_library =
            |cause| Err(io::Error::new(io::ErrorKind::InvalidData, format!("library {name:?} {cause}")));
        if Path::new(name).file_name() != Some(name.as_ref()) {
            return reject_library("is not a file name");
        }
        if ![previous_end, range.start, range.end, index_offset].is_sorted() {
            return reject_library("overlaps another library or the end of the build");
        }
        previous_end = range.end;
    }
    index.into_iter().map(|(name, range)| Ok((name, read_range(build, range)?))).collect()
}
