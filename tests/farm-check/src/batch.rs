//! A second implementation of the decoder of a batch, so that a loss in the farm's own shows as a changed verdict.

use crate::Verdict;
use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use integer_encoding::VarIntReader;
use serde::Deserialize;
use serde_json::value::RawValue;
use std::cell::RefCell;
use std::io::{Read, Write};
use zstd::zstd_safe::DCtx;

/// The verdicts of one report.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(try_from = "EncodedBatch")]
pub struct Batch(pub Vec<Verdict>);

#[derive(Deserialize)]
struct EncodedBatch {
    failures: Vec<Verdict>,
    passed_seeds: crate::SeedSet,
    passes: String,
}

impl TryFrom<EncodedBatch> for Batch {
    type Error = anyhow::Error;

    fn try_from(EncodedBatch { failures, passed_seeds, passes }: EncodedBatch) -> Result<Self> {
        let mut verdicts = Vec::new();
        if !passes.is_empty() {
            verdicts = decode_passes(&mut &decompress_text(&passes)?[..])?;
        }
        let has_its_seeds = verdicts.iter().map(|verdict| verdict.seed).eq(passed_seeds.iter());
        ensure!(has_its_seeds, "the passes of a batch differ from its passed_seeds {passed_seeds:?}");
        verdicts.extend(failures);
        verdicts.shrink_to_fit();
        Ok(Self(verdicts))
    }
}

/// Decodes Base64, and then Zstandard. A new context for each verdict would take a quarter of the check's time.
pub(crate) fn decompress_text(text: &str) -> Result<Vec<u8>> {
    thread_local!(static CONTEXT: RefCell<DCtx<'static>> = RefCell::default());
    let (input, mut output) = (BASE64_STANDARD.decode(text)?, Vec::new());
    CONTEXT.with_borrow_mut(|context| zstd::Decoder::with_context(&input[..], context).read_to_end(&mut output))?;
    Ok(output)
}

fn read_slice<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    input.split_off(..length).context("the passes of a batch are truncated")
}

/// The sections are the hashes, the columns of the other fields, the seeds' differences, both wall times, and the
/// columns of the fault statistics.
fn decode_passes(input: &mut &[u8]) -> Result<Vec<Verdict>> {
    let hash_bytes = input.read_varint::<usize>()?.saturating_mul(size_of::<u128>());
    let hashes = read_slice(input, hash_bytes)?.as_chunks().0;
    let (mut verdicts, mut seed): (Vec<Verdict>, u64) = (serde_json::from_slice(&join_columns(input)?)?, 0);
    ensure!(verdicts.len() == hashes.len(), "a batch has {} passes and {} hashes", verdicts.len(), hashes.len());
    for (verdict, hash) in verdicts.iter_mut().zip(hashes) {
        seed = seed.wrapping_add(input.read_varint()?);
        (verdict.seed, verdict.outcome.summary.trace_hash) = (seed, u128::from_le_bytes(*hash));
    }
    for verdict in &mut verdicts {
        verdict.outcome.wall_seconds = read_seconds(input)?.unwrap_or(0.0);
    }
    for verdict in &mut verdicts {
        verdict.total_wall_seconds = read_seconds(input)?.unwrap_or(verdict.outcome.wall_seconds);
    }
    let text = join_columns(input)?;
    let statistics: Vec<Option<&RawValue>> = serde_json::from_slice(&text)?;
    ensure!(
        statistics.len() == verdicts.len(),
        "a batch has {} passes and {} statistics",
        verdicts.len(),
        statistics.len()
    );
    for (verdict, json) in verdicts.iter_mut().zip(statistics) {
        json.inspect(|json| verdict.outcome.add_fault_statistics(json.get().as_bytes()));
    }
    Ok(verdicts)
}

/// Returns `None` for the field's default.
fn read_seconds(input: &mut &[u8]) -> Result<Option<f64>> {
    Ok(match input.read_varint::<u64>()? {
        0 => Some(f64::from_le_bytes(read_slice(input, size_of::<f64>())?.try_into()?)),
        1 => None,
        number => Some((number - 2) as f64 / 1e6),
    })
}

/// Restores JSON text from its literals, the sequence of their indexes, and the numbers that follow each literal.
fn join_columns(input: &mut &[u8]) -> Result<Vec<u8>> {
    let column_count: usize = input.read_varint()?;
    let mut literals = Vec::new();
    for _ in 0..column_count.saturating_add(2) {
        let length = input.read_varint()?;
        literals.push(read_slice(input, length)?);
    }
    let (suffix, mut sequence, mut columns) = (literals[column_count], literals[column_count + 1], Vec::new());
    for _ in 0..column_count {
        let (count, min): (u64, u64) = (input.read_varint()?, input.read_varint()?);
        let numbers = (0..count).map(|_| input.read_varint().map(|offset| min.wrapping_add(offset)));
        columns.push(numbers.collect::<Result<Vec<_>, _>>()?.into_iter());
    }
    let mut text = Vec::new();
    while !sequence.is_empty() {
        let index: usize = sequence.read_varint()?;
        let number = columns.get_mut(index).and_then(Iterator::next).context("a column of a batch is too short")?;
        text.extend(literals[index]);
        write!(text, "{number}")?;
    }
    Ok([&text, suffix].concat())
}
