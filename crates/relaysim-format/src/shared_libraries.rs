//! The loader and shared libraries of a dynamically linked build.
//!
//! They are appended to the executable, so a build stays one file and its ID covers them. The layout is the executable,
//! the libraries, a JSON index of names and byte ranges, the 64-bit offset of that index, and the magic number.

use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;

/// The name under which a build stores its dynamic loader.
pub const LOADER_NAME: &str = "loader";

const MAGIC: &[u8; 8] = b"RSIMLIBS";
const FOOTER_LENGTH: u64 = 16;

/// A file name and its contents.
pub type SharedLibrary = (String, Vec<u8>);

/// Appends `libraries` to the contents of an executable.
pub fn append_libraries(build: &mut Vec<u8>, libraries: &[SharedLibrary]) {
    let mut index = Vec::new();
    for (name, contents) in libraries {
        index.push((name, build.len()..build.len() + contents.len()));
        build.extend(contents);
    }
    let index_offset = build.len() as u64;
    build.extend(serde_json::json!(index).to_string().bytes().chain(index_offset.to_le_bytes()).chain(*MAGIC));
}

/// Returns the libraries of `build`. A static build has none.
pub fn read_libraries(build: &mut (impl Read + Seek)) -> io::Result<Vec<SharedLibrary>> {
    let length = build.seek(SeekFrom::End(0))?;
    let footer_offset = length.saturating_sub(FOOTER_LENGTH);
    let footer = read_range(build, footer_offset..length)?;
    let Some(Ok(index_offset)) = footer.strip_suffix(MAGIC).map(TryInto::try_into) else { return Ok(Vec::new()) };
    let index: Vec<(String, Range<u64>)> =
        serde_json::from_slice(&read_range(build, u64::from_le_bytes(index_offset)..footer_offset)?)?;
    let mut previous_end = 0;
    for (name, range) in &index {
        let reject_library =
            |cause| Err(io::Error::new(io::ErrorKind::InvalidData, format!("library {name:?} {cause}")));
        if Path::new(name).file_name() != Some(name.as_ref()) {
            return reject_library("is not a file name");
        }
        if ![previous_end, range.start, range.end, footer_offset].is_sorted() {
            return reject_library("overlaps another library or the end of the build");
        }
        previous_end = range.end;
    }
    index.into_iter().map(|(name, range)| Ok((name, read_range(build, range)?))).collect()
}

fn read_range(file: &mut (impl Read + Seek), range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(range.start))?;
    file.take(range.end.saturating_sub(range.start)).read_to_end(&mut bytes)?;
    Ok(bytes)
}
