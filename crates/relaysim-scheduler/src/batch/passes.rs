//! The compact form of passing verdicts (journal/verdict-batches.md).
//!
//! It consists of three Zstandard frames, each with a checksum: the trace hashes; the seeds, the wall times and the
//! columns of the other fields; and the columns of the fault statistics.

use super::columns::{read_bytes, read_columns, write_columns, write_number};
use crate::DecodeError;
use crate::encoding::{base64_text, compress_bytes, decompress_bytes};
use integer_encoding::VarIntReader;
use relaysim_format::{Compressed, FaultStatistics, TraceHash, Verdict};
use relaysim_runner::verdict_policy::MICROSECONDS_PER_SECOND;
use serde::{Deserialize, Serialize};
use std::io;
use std::mem::take;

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

impl EncodedPasses {
    /// Encodes `verdicts`. In ascending order, their seeds take almost no space.
    pub fn new(mut verdicts: Vec<Verdict>) -> Self {
        let (mut hashes, mut seeds, mut wall_times, mut total_times) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let (mut statistics, mut previous_seed) = (Vec::new(), 0);
        write_number(&mut hashes, verdicts.len() as u64);
        for Verdict { seed, outcome, total_wall_seconds, .. } in &mut verdicts {
            hashes.extend(take(&mut outcome.trace_hash).0.to_le_bytes());
            write_number(&mut seeds, seed.wrapping_sub(previous_seed));
            previous_seed = take(seed);
            write_seconds(&mut total_times, take(total_wall_seconds), outcome.wall_seconds);
            write_seconds(&mut wall_times, take(&mut outcome.wall_seconds), 0.0);
            statistics.push(outcome.fault_statistics.take().and_then(|statistics| statistics.decode()));
        }
        let (mut fields, mut statistic_columns) = (Vec::new(), Vec::new());
        write_columns(&mut fields, &serde_json::to_vec(&verdicts).expect("every map key is a string or a number"));
        fields.extend([seeds, wall_times, total_times].concat());
        write_columns(&mut statistic_columns, &serde_json::to_vec(&statistics).expect("every map key is a string"));
        Self([hashes, fields, statistic_columns].map(|section| compress_bytes(&section)).concat())
    }

    /// Returns the verdicts.
    pub fn decode_verdicts(&self) -> Result<Vec<Verdict>, DecodeError> {
        let bytes = decompress_bytes(&self.0)?;
        let input = &mut &bytes[..];
        let mut verdicts = read_verdicts(input)?;
        let statistics: Vec<Option<FaultStatistics>> = serde_json::from_slice(&read_columns(input)?)?;
        for (verdict, statistics) in verdicts.iter_mut().zip(statistics) {
            verdict.outcome.fault_statistics = statistics.as_ref().and_then(Compressed::encode);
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
