//! The sum of training runs, and its encoding as the indexed profile that `-Cprofile-use` reads.
//!
//! The file has a header, a summary, the buckets of a hash table of function names, and the offsets of those buckets.
//! LLVM reads every earlier version of this format, so the version that is written need not follow rustc's.

use std::cmp::Reverse;
use std::collections::BTreeMap;

const MAGIC: u64 = u64::from_le_bytes(*b"\xfflprofi\x81");
/// The last version without optional sections.
const VERSION: u64 = 7;
const MD5_HASH_TYPE: u64 = 0;
const HEADER_SIZE: usize = 40;
/// Millionths of the total count. The optimizer derives its thresholds for hot and cold code from these percentiles.
const SUMMARY_CUTOFFS: [u64; 16] = [
    10_000, 100_000, 200_000, 300_000, 400_000, 500_000, 600_000, 700_000, 800_000, 900_000, 950_000, 990_000, 999_000,
    999_900, 999_990, 999_999,
];
/// A record's value profiles: two 32-bit fields, for a size of 8 bytes and no value kinds.
const EMPTY_VALUE_PROFILES: u64 = 8;

#[derive(Debug, Default)]
pub(crate) struct Profile {
    /// The high half of the version field, which describes the instrumentation.
    pub variant_flags: u64,
    /// Counts by name, then by control flow hash: crates with different settings can instantiate one generic function.
    functions: BTreeMap<Vec<u8>, BTreeMap<u64, Vec<u64>>>,
}

/// Returns the hash by which LLVM refers to a function's name.
pub(super) fn hash_name(name: &[u8]) -> u64 {
    u128::from_le_bytes(md5::compute(name).0) as u64
}

impl Profile {
    pub fn add_function(&mut self, name: &[u8], control_flow_hash: u64, counts: Vec<u64>) {
        let totals = self.functions.entry(name.to_owned()).or_default().entry(control_flow_hash).or_default();
        totals.resize(counts.len(), 0);
        for (total, count) in totals.iter_mut().zip(counts) {
            *total += count;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.functions.is_empty()
    }

    /// Whether a function whose name contains `name_part` has been executed.
    pub fn has_executed_function(&self, name_part: &str) -> bool {
        let has_name = |name: &[u8]| String::from_utf8_lossy(name).contains(name_part);
        self.functions
            .iter()
            .any(|(name, variants)| variants.values().flatten().any(|&count| count > 0) && has_name(name))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let bucket_count = self.functions.len().next_power_of_two();
        let mut buckets = vec![Vec::new(); bucket_count];
        for (name, variants) in &self.functions {
            buckets[hash_name(name) as usize % bucket_count].push((name, variants));
        }
        let mut body = self.encode_summary();
        let mut bucket_offsets = Vec::new();
        for bucket in buckets {
            // LLVM iterates over the buckets in sequence, and does not expect an empty one.
            if bucket.is_empty() {
                bucket_offsets.push(0);
                continue;
            }
            bucket_offsets.push((HEADER_SIZE + body.len()) as u64);
            body.extend((bucket.len() as u16).to_le_bytes());
            for (name, variants) in bucket {
                let data = Vec::from_iter(variants.iter().flat_map(|(&hash, counts)| encode_record(hash, counts)));
                body.extend(encode_words(&[hash_name(name), name.len() as u64, data.len() as u64]));
                body.extend(name.iter().chain(&data));
            }
        }
        body.resize(body.len().next_multiple_of(8), 0);
        let header = [MAGIC, VERSION | self.variant_flags, 0, MD5_HASH_TYPE, (HEADER_SIZE + body.len()) as u64];
        let table_header = [bucket_count as u64, self.functions.len() as u64];
        [encode_words(&header), body, encode_words(&table_header), encode_words(&bucket_offsets)].concat()
    }

    fn encode_summary(&self) -> Vec<u8> {
        let functions = Vec::from_iter(self.functions.values().flat_map(BTreeMap::values));
        let max_first_count = functions.iter().filter_map(|counts| counts.first()).max();
        let max_other_count = functions.iter().flat_map(|counts| counts.iter().skip(1)).max();
        let mut counts = Vec::from_iter(functions.iter().copied().flatten().copied());
        counts.sort_unstable_by_key(|&count| Reverse(count));
        let total_count = counts.iter().sum();

        // The first two words are the numbers of the totals and of the percentiles that follow.
        let mut words = vec![6, SUMMARY_CUTOFFS.len() as u64, functions.len() as u64, counts.len() as u64];
        words.extend([max_first_count, counts.first(), max_other_count].map(|count| count.unwrap_or(&0)));
        words.push(total_count);
        let mut groups = counts.chunk_by(u64::eq);
        let (mut sum, mut min_count, mut counter_count) = (0, 0, 0);
        for cutoff in SUMMARY_CUTOFFS {
            while u128::from(sum) < u128::from(total_count) * u128::from(cutoff) / 1_000_000 {
                let group = groups.next().expect("the groups add up to `total_count`");
                min_count = group[0];
                counter_count += group.len() as u64;
                sum += min_count * group.len() as u64;
            }
            words.extend([cutoff, min_count, counter_count]);
        }
        encode_words(&words)
    }
}

fn encode_record(control_flow_hash: u64, counts: &[u64]) -> Vec<u8> {
    encode_words(&[&[control_flow_hash, counts.len() as u64], counts, &[EMPTY_VALUE_PROFILES]].concat())
}

fn encode_words(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}
