//! The compact form of passing verdicts (journal/verdict-batches.md).
//!
//! It consists of three Zstandard frames, each with a checksum: the trace hashes; the seeds, the wall times and the
//! columns of the other fields; and the columns of the fault statistics.

use super::columns::{read_bytes, read_columns, write_columns, write_number};
use crate::encoding::{base64_text, compress_bytes, decompress_bytes};
use crate::{DecodeError, SeedSet};
use integer_encoding::VarIntReader;
use relaysim_format::{Compressed, FaultStatistics, TraceHash, Verdict};
use relaysim_runner::verdict_policy::MICROSECONDS_PER_SECOND;
use serde::{Deserialize, Serialize};
use std::io;
use std::mem::{replace, take};
use std::ops::Range;

/// Precedes the 8 bytes of a duration that is no whole number of microseconds.
const EXACT_TAG: u64 = 0;
/// Stands for the previous duration.
const REPETITION_TAG: u64 = 1;
const TAG_COUNT: u64 = 2;

/// Passing verdicts, without loss. Its JSON is a Base64 string.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedPasses(#[serde(with = "base64_text")] pub Vec<u8>);

fn write_seconds(output: &mut Vec<u8>, seconds: f64, previous: f64) {
    let microseconds = (seconds * MICROSECONDS_PER_SECOND).round() as u32;
    if seconds.to_bits() == previous.to_bits() {
        write_number(output, REPETITION_TAG);
    } else if (f64::from(microseconds) / MICROSECONDS_PER_SECOND).to_bits() == seconds.to_bits() {
        write_number(output, u64::from(microseconds) + TAG_COUNT);
    } else {
        write_number(output, EXACT_TAG);
        output.extend(seconds.to_le_bytes());
    }
}

fn read_array<const LENGTH: usize>(input: &mut &[u8]) -> io::Result<[u8; LENGTH]> {
    Ok(read_bytes(input, LENGTH)?.try_into().expect("the slice has that length"))
}

fn read_seconds(input: &mut &[u8], previous: f64) -> io::Result<f64> {
    Ok(match input.read_varint()? {
        EXACT_TAG => f64::from_le_bytes(read_array(input)?),
        REPETITION_TAG => previous,
        number => (number - TAG_COUNT) as f64 / MICROSECONDS_PER_SECOND,
    })
}

/// The fields of a pass that are no columns, and the positions of the others in [`PassEncoder::json`].
struct PendingPass {
    seed: u64,
    trace_hash: TraceHash,
    wall_seconds: f64,
    total_wall_seconds: f64,
    fields: Range<usize>,
    /// Elements of the array of fault statistics. The first of several passes can have those of all.
    statistics: Range<usize>,
}

/// Collects passes as text, which takes far less memory and fewer allocations than their verdicts.
#[derive(Default)]
pub struct PassEncoder {
    passes: Vec<PendingPass>,
    json: Vec<u8>,
}

impl PassEncoder {
    /// Returns the size of its passes as JSON.
    pub fn count_json_bytes(&self) -> u64 {
        self.json.len() as u64
    }

    fn append_json(&mut self, value: &impl Serialize) -> Range<usize> {
        let start = self.json.len();
        serde_json::to_writer(&mut self.json, value).expect("every map key is a string or a number");
        start..self.json.len()
    }

    fn push_pass(&mut self, mut verdict: Verdict, statistics: Range<usize>) {
        let (seed, total_wall_seconds) = (take(&mut verdict.seed), take(&mut verdict.total_wall_seconds));
        let (trace_hash, wall_seconds) =
            (take(&mut verdict.outcome.trace_hash), take(&mut verdict.outcome.wall_seconds));
        let fields = self.append_json(&verdict);
        self.passes.push(PendingPass { seed, trace_hash, wall_seconds, total_wall_seconds, fields, statistics });
    }

    pub(super) fn add_verdict(&mut self, mut verdict: Verdict) {
        let statistics = verdict.outcome.fault_statistics.take();
        let statistics = self.append_json(&statistics.as_ref().and_then(Compressed::get_value));
        self.push_pass(verdict, statistics);
    }

    /// Orders the passes of [`Self::add_verdict`], so that their seeds take almost no space. Returns those.
    pub(super) fn sort_passes(&mut self) -> SeedSet {
        self.passes.sort_by_key(|pass| pass.seed);
        self.passes.iter().map(|pass| pass.seed).collect()
    }

    /// Appends `passes` without parsing their fault statistics, and returns their seeds.
    pub fn add_passes(&mut self, passes: &EncodedPasses) -> Result<Vec<u64>, DecodeError> {
        let bytes = decompress_bytes(&passes.0)?;
        let input = &mut &bytes[..];
        let (verdicts, text) = (read_verdicts(input)?, read_columns(input)?);
        let elements = text.strip_prefix(b"[").and_then(|text| text.strip_suffix(b"]"));
        let start = self.json.len();
        self.json.extend_from_slice(elements.ok_or(io::Error::from(io::ErrorKind::InvalidData))?);
        let (mut statistics, seeds) = (start..self.json.len(), verdicts.iter().map(|verdict| verdict.seed).collect());
        verdicts.into_iter().for_each(|verdict| self.push_pass(verdict, take(&mut statistics)));
        Ok(seeds)
    }

    /// Returns its passes, in their current order.
    pub fn encode_passes(&self) -> EncodedPasses {
        let (mut hashes, mut seeds, mut wall_times, mut total_times) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let mut previous_seed = 0;
        write_number(&mut hashes, self.passes.len() as u64);
        for pass in &self.passes {
            hashes.extend(pass.trace_hash.0.to_le_bytes());
            write_number(&mut seeds, pass.seed.wrapping_sub(replace(&mut previous_seed, pass.seed)));
            write_seconds(&mut wall_times, pass.wall_seconds, 0.0);
            write_seconds(&mut total_times, pass.total_wall_seconds, pass.wall_seconds);
        }
        let encode_array = |get_range: fn(&PendingPass) -> &Range<usize>| {
            let elements = self.passes.iter().map(|pass| &self.json[get_range(pass).clone()]);
            let (text, mut columns) =
                (Vec::from_iter(elements.filter(|text| !text.is_empty())).join(&b','), Vec::new());
            write_columns(&mut columns, &[b"[", &text[..], b"]"].concat());
            columns
        };
        let fields = [encode_array(|pass| &pass.fields), seeds, wall_times, total_times].concat();
        let sections = [hashes, fields, encode_array(|pass| &pass.statistics)];
        EncodedPasses(sections.map(|section| compress_bytes(&section)).concat())
    }
}

impl EncodedPasses {
    /// Returns the verdicts.
    pub fn decode_verdicts(&self) -> Result<Vec<Verdict>, DecodeError> {
        let bytes = decompress_bytes(&self.0)?;
        let input = &mut &bytes[..];
        let mut verdicts = read_verdicts(input)?;
        let statistics: Vec<Option<FaultStatistics>> = serde_json::from_slice(&read_columns(input)?)?;
        for (verdict, statistics) in verdicts.iter_mut().zip(statistics) {
            verdict.outcome.fault_statistics = statistics.and_then(Compressed::defer);
        }
        Ok(verdicts)
    }

    /// Returns the verdicts without their fault statistics, which take most of the time.
    pub fn decode_without_statistics(&self) -> Result<Vec<Verdict>, DecodeError> {
        read_verdicts(&mut &decompress_bytes(&self.0)?[..])
    }
}

fn read_verdicts(input: &mut &[u8]) -> Result<Vec<Verdict>, DecodeError> {
    let hash_bytes = input.read_varint::<usize>()?.saturating_mul(size_of::<TraceHash>());
    let hashes = &mut read_bytes(input, hash_bytes)?;
    let (mut verdicts, mut seed): (Vec<Verdict>, u64) = (serde_json::from_slice(&read_columns(input)?)?, 0);
    for verdict in &mut verdicts {
        seed = seed.wrapping_add(input.read_varint()?);
        (verdict.seed, verdict.outcome.trace_hash) = (seed, TraceHash(u128::from_le_bytes(read_array(hashes)?)));
    }
    for verdict in &mut verdicts {
        verdict.outcome.wall_seconds = read_seconds(input, 0.0)?;
    }
    for verdict in &mut verdicts {
        verdict.total_wall_seconds = read_seconds(input, verdict.outcome.wall_seconds)?;
    }
    Ok(verdicts)
}
