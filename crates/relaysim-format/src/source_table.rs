//! The fingerprint of each line of the user's sources, in a trailer of the build.

use crate::SourceFingerprint;
use crate::trailer::{SOURCE_TABLE_MAGIC, append_trailer, find_trailer};
use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::{self, Read, Seek, Write};

/// Maps each path to its records, `LINE:TEXT_HASH,CONTEXT_HASH,IS_UNIQUE;` each. A lookup parses only one of them.
#[derive(Debug, Default)]
pub struct SourceTable(BTreeMap<String, String>);

impl SourceTable {
    /// Adds the fingerprint of one line of the file at `path`.
    pub fn add_line(&mut self, path: &str, line: usize, fingerprint: SourceFingerprint) {
        let SourceFingerprint { text_hash, context_hash, is_unique } = fingerprint;
        let records = self.0.entry(path.to_owned()).or_default();
        write!(records, "{line}:{text_hash:x},{context_hash:x},{};", u8::from(is_unique)).expect("a String grows");
    }

    /// Returns the fingerprint of `location`, which is `path:line`.
    pub fn find_fingerprint(&self, location: &str) -> Option<SourceFingerprint> {
        let (path, line) = location.rsplit_once(':')?;
        let record = self.0.get(path)?.split(';').find_map(|record| record.strip_prefix(line)?.strip_prefix(':'))?;
        let mut fields = record.split(',').map_while(|field| u32::from_str_radix(field, 16).ok());
        Some(SourceFingerprint {
            text_hash: fields.next()?,
            context_hash: fields.next()?,
            is_unique: fields.next()? == 1,
        })
    }

    /// Appends the table to the contents of a build.
    pub fn append_to_build(&self, build: &mut (impl Write + Seek)) -> io::Result<()> {
        append_trailer(build, SOURCE_TABLE_MAGIC, &self.0)
    }

    /// Returns the table of `build`, or an empty one.
    pub fn read_from_build(build: &mut (impl Read + Seek)) -> io::Result<Self> {
        Ok(Self(find_trailer(build, SOURCE_TABLE_MAGIC)?.unwrap_or_default().0))
    }
}
