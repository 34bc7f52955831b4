//! Decodes the raw profile that LLVM's profiler runtime writes in a 64-bit, little-endian process.
//!
//! Its sections are: header, binary IDs, function records, counters, function names and value profiles.

use std::collections::{BTreeMap, HashMap};

use super::indexed_profile::{FunctionProfile, Profile, VALUE_KIND_COUNT, ValueSite, hash_name};
use crate::BuildError;

const MAGIC: u64 = u64::from_be_bytes(*b"\xfflprofr\x81");
/// The index of the value kind whose values are function addresses.
const INDIRECT_CALL_KIND: usize = 0;

/// What differs between format versions.
struct Layout {
    /// Version 11 (LLVM 23) adds three header fields and one record field for counters that only GPU code has.
    has_uniform_counters: bool,
    record_size: u64,
}

struct FunctionRecord {
    name_hash: u64,
    control_flow_hash: u64,
    /// The address of the first counter, minus the address of this record.
    counter_distance: u64,
    address: u64,
    counter_count: u64,
    has_value_sites: bool,
}

/// Adds the counts of the raw profile in `bytes` to `profile`.
pub(super) fn add_raw_profile(profile: &mut Profile, bytes: &[u8]) -> Result<(), BuildError> {
    let mut reader = Reader(bytes);
    let Some([MAGIC, version_and_flags]) = reader.read_words() else { return Err(BuildError::InvalidProfile) };
    let layout = match version_and_flags as u32 {
        10 => Layout { has_uniform_counters: false, record_size: 64 },
        11 => Layout { has_uniform_counters: true, record_size: 72 },
        version => return Err(BuildError::UnsupportedProfileVersion { version }),
    };
    profile.variant_flags = version_and_flags & !u64::from(u32::MAX);
    add_functions(profile, reader, &layout).ok_or(BuildError::InvalidProfile)
}

fn add_functions(profile: &mut Profile, mut reader: Reader, layout: &Layout) -> Option<()> {
    let [binary_ids_size, record_count, record_padding, counter_count, counter_padding] = reader.read_words()?;
    // Only coverage builds have a bitmap.
    let [0, 0] = reader.read_words()? else { return None };
    if layout.has_uniform_counters {
        let [0, 0, _] = reader.read_words()? else { return None };
    }
    let [names_size, section_distance, _, _, 0, 0, _] = reader.read_words()? else { return None };
    reader.read_bytes(binary_ids_size)?;
    let records: Vec<_> = (0..record_count).map(|_| read_record(&mut reader, layout)).collect::<Option<_>>()?;
    reader.read_bytes(record_padding)?;
    let counter_section = reader.read_bytes(counter_count.checked_mul(8)?)?;
    reader.read_bytes(counter_padding)?;
    let names = read_names(Reader(reader.read_padded_bytes(names_size)?))?;

    // A function whose address is never taken has the address 0, which no call site records.
    let name_hashes: HashMap<_, _> = records.iter().map(|record| (record.address, record.name_hash)).collect();
    for (index, record) in (0..).zip(&records) {
        let offset = record.counter_distance.wrapping_add(index * layout.record_size).wrapping_sub(section_distance);
        let mut counters = Reader(counter_section.get(offset as usize..)?);
        let counts = (0..record.counter_count).map(|_| counters.read_integer(8)).collect::<Option<_>>()?;
        let mut value_sites = if record.has_value_sites { read_value_sites(&mut reader)? } else { Default::default() };
        for site in &mut value_sites[INDIRECT_CALL_KIND] {
            for (address, count) in std::mem::take(site) {
                // LLVM counts all calls of uninstrumented functions under the hash 0.
                *site.entry(name_hashes.get(&address).copied().unwrap_or(0)).or_default() += count;
            }
        }
        let function = FunctionProfile { counts, value_sites };
        profile.add_function(names.get(&record.name_hash)?, record.control_flow_hash, function);
    }
    reader.0.is_empty().then_some(())
}

fn read_record(reader: &mut Reader, layout: &Layout) -> Option<FunctionRecord> {
    let mut reader = Reader(reader.read_bytes(layout.record_size)?);
    let [name_hash, control_flow_hash, counter_distance] = reader.read_words()?;
    if layout.has_uniform_counters {
        reader.read_integer(8)?;
    }
    let [_, address, _] = reader.read_words()?;
    let counter_count = reader.read_integer(4)?;
    let has_value_sites = reader.read_integer(2 * VALUE_KIND_COUNT as u64)? != 0;
    Some(FunctionRecord { name_hash, control_flow_hash, counter_distance, address, counter_count, has_value_sites })
}

/// Returns the names by their hashes. The section has one uncompressed list of names per LLVM module.
fn read_names(mut reader: Reader<'_>) -> Option<HashMap<u64, &[u8]>> {
    let mut names = HashMap::new();
    while !reader.0.is_empty() {
        let size = leb128::read::unsigned(&mut reader.0).ok()?;
        let [0] = reader.read_bytes(1)? else { return None };
        names.extend(reader.read_bytes(size)?.split(|&byte| byte == 1).map(|name| (hash_name(name), name)));
    }
    Some(names)
}

fn read_value_sites(reader: &mut Reader) -> Option<[Vec<ValueSite>; VALUE_KIND_COUNT]> {
    let mut sites: [Vec<ValueSite>; VALUE_KIND_COUNT] = Default::default();
    let (_size, kind_count) = (reader.read_integer(4)?, reader.read_integer(4)?);
    for _ in 0..kind_count {
        let (kind, site_count) = (reader.read_integer(4)?, reader.read_integer(4)?);
        for &value_count in reader.read_padded_bytes(site_count)? {
            let site = (0..value_count).map(|_| reader.read_words().map(|[value, count]| (value, count)));
            sites.get_mut(kind as usize)?.push(site.collect::<Option<BTreeMap<_, _>>>()?);
        }
    }
    Some(sites)
}

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn read_bytes(&mut self, size: u64) -> Option<&'a [u8]> {
        self.0.split_off(..usize::try_from(size).ok()?)
    }

    /// Also consumes the padding to a multiple of 8 bytes.
    fn read_padded_bytes(&mut self, size: u64) -> Option<&'a [u8]> {
        self.read_bytes(size.checked_next_multiple_of(8)?)?.get(..size as usize)
    }

    fn read_integer(&mut self, size: u64) -> Option<u64> {
        Some(self.read_bytes(size)?.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte)))
    }

    fn read_words<const COUNT: usize>(&mut self) -> Option<[u64; COUNT]> {
        let (words, _) = self.read_bytes(8 * COUNT as u64)?.as_chunks();
        Some(std::array::from_fn(|index| u64::from_le_bytes(words[index])))
    }
}
