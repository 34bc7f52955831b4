//! A JSON value at the end of a build, followed by its 64-bit offset and a magic number.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;

const FOOTER_LENGTH: u64 = 16;
pub(crate) const DESCRIPTION_MAGIC: &[u8; 8] = b"RSIMDESC";
pub(crate) const SOURCE_TABLE_MAGIC: &[u8; 8] = b"RSIMLINE";
pub(crate) const LIBRARIES_MAGIC: &[u8; 8] = b"RSIMLIBS";
/// The trailers that a build can have, from its end.
const MAGICS: [&[u8; 8]; 3] = [DESCRIPTION_MAGIC, SOURCE_TABLE_MAGIC, LIBRARIES_MAGIC];

pub(crate) fn append_trailer(
    build: &mut (impl Write + Seek),
    magic: &[u8; 8],
    value: &impl Serialize,
) -> io::Result<()> {
    let offset = build.seek(SeekFrom::End(0))?;
    build.write_all(&[&serde_json::to_vec(value)?[..], &offset.to_le_bytes(), magic].concat())
}

/// Returns the value and the offset of the trailer with `magic`.
pub(crate) fn find_trailer<T: DeserializeOwned>(
    build: &mut (impl Read + Seek),
    magic: &[u8; 8],
) -> io::Result<Option<(T, u64)>> {
    let mut end_offset = build.seek(SeekFrom::End(0))?;
    for candidate_magic in MAGICS {
        let footer_offset = end_offset.saturating_sub(FOOTER_LENGTH);
        let footer = read_range(build, footer_offset..end_offset)?;
        let Some(Ok(offset)) = footer.strip_suffix(candidate_magic).map(TryInto::try_into) else { continue };
        end_offset = u64::from_le_bytes(offset);
        if candidate_magic == magic {
            return Ok(Some((serde_json::from_slice(&read_range(build, end_offset..footer_offset)?)?, end_offset)));
        }
    }
    Ok(None)
}

pub(crate) fn read_range(file: &mut (impl Read + Seek), range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(range.start))?;
    file.take(range.end.saturating_sub(range.start)).read_to_end(&mut bytes)?;
    Ok(bytes)
}
