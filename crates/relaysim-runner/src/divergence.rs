//! Compares two executions of one seed.

use crate::{format_count, format_virtual_time};
use relaysim_format::{Checkpoint, DivergentEvent, FailureKind, RunResult, RunSummary, TraceRecord};
use std::collections::HashMap;
use std::ops::Range;

/// Returns `None` if `actual` reproduces `expected`, and otherwise says where the two executions differ, as precisely
/// as their retained traces allow.
pub fn describe_divergence(expected: &RunSummary, actual: &RunSummary) -> Option<String> {
    if expected.trace_hash == actual.trace_hash && is_same_result(&expected.result, &actual.result) {
        return None;
    }
    let mut lines =
        vec![format!("expected: {}", describe_outcome(expected)), format!("actual:   {}", describe_outcome(actual))];
    if expected.trace_hash != actual.trace_hash {
        lines.extend(locate_divergence(expected, actual));
    }
    Some(crate::escape_control_characters(&lines.join("\n")))
}

/// Returns whether one execution is a hang, and no hang is the other execution cut short, as load could cause.
pub fn has_divergent_hang(first: &RunSummary, second: &RunSummary) -> bool {
    (is_hang(first) || is_hang(second)) && !is_truncation(first, second) && !is_truncation(second, first)
}

pub(crate) fn is_hang(summary: &RunSummary) -> bool {
    summary.get_failure().is_some_and(|failure| failure.kind == FailureKind::Hang)
}

/// Returns whether `prefix` is a hang that agrees with `whole`, in the parts of the traces that both retain.
pub(crate) fn is_truncation(prefix: &RunSummary, whole: &RunSummary) -> bool {
    // The watchdog can interrupt an append that has already overwritten the oldest record.
    let start_index = prefix.trace.final_start_index.max(whole.trace.final_start_index).saturating_add(1);
    let [prefix_records, whole_records] =
        [prefix, whole].map(|summary| get_records_from(summary, start_index).unwrap_or_default());
    let event_count = prefix.trace.partial_tick_index.unwrap_or(prefix.counters.event_count);
    let record_count = event_count.saturating_sub(start_index) as usize;
    is_hang(prefix)
        && event_count <= whole.counters.event_count
        && compare_checkpoints(prefix, whole).all(|(_, is_equal)| is_equal)
        && prefix_records.iter().zip(whole_records).take(record_count).all(|(left, right)| left == right)
        && (whole.trace.requested_checkpoint).is_none_or(|checkpoint| {
            checkpoint.event_count != prefix.counters.event_count || checkpoint.hash == prefix.trace_hash
        })
}

/// Returns whether [`is_truncation`] holds, and has compared every event of `prefix` or a hash that covers it.
pub(crate) fn is_proven_truncation(prefix: &RunSummary, whole: &RunSummary) -> bool {
    let start_index = find_divergent_range(prefix, whole).0.start;
    let has_records = [prefix, whole].iter().all(|summary| summary.trace.final_start_index <= start_index);
    is_truncation(prefix, whole) && (has_records || prefix.trace_hash == whole.trace_hash)
}

/// Lists the checkpoints of `expected` at which `actual` has one too, each with whether the hashes are equal.
fn compare_checkpoints<'a>(
    expected: &'a RunSummary,
    actual: &RunSummary,
) -> impl Iterator<Item = (&'a Checkpoint, bool)> + use<'a> {
    let actual_hashes: HashMap<_, _> =
        actual.trace.checkpoints.iter().map(|checkpoint| (checkpoint.event_count, checkpoint.hash)).collect();
    let checkpoints = expected.trace.checkpoints.iter();
    checkpoints.filter_map(move |checkpoint| {
        Some((checkpoint, *actual_hashes.get(&checkpoint.event_count)? == checkpoint.hash))
    })
}

fn is_same_result(expected: &RunResult, actual: &RunResult) -> bool {
    match (expected, actual) {
        // The message of a hang depends on the request's CPU timeout.
        (RunResult::Failed(expected), RunResult::Failed(actual)) => {
            expected.kind == actual.kind && (expected.kind == FailureKind::Hang || expected.message == actual.message)
        }
        _ => expected == actual,
    }
}

fn describe_outcome(summary: &RunSummary) -> String {
    let result = match &summary.result {
        RunResult::Passed => "passed".to_owned(),
        RunResult::Failed(failure) => format!("error[{}]: {}", failure.kind, failure.message),
        RunResult::UsageError(message) => format!("error: {message}"),
    };
    format!("hash {} after {} events, {result}", summary.trace_hash, format_count(summary.counters.event_count))
}

/// Returns the event indices that enclose the first difference, and the virtual time of the last equal checkpoint.
pub(crate) fn find_divergent_range(expected: &RunSummary, actual: &RunSummary) -> (Range<u64>, u64) {
    let select_checkpoints = |is_equal: bool| {
        compare_checkpoints(expected, actual)
            .filter_map(move |(checkpoint, result)| (result == is_equal).then_some(checkpoint))
    };
    let (equal_count, equal_time_ns) =
        select_checkpoints(true).last().map_or((0, 0), |checkpoint| (checkpoint.event_count, checkpoint.time_ns));
    let event_count = expected.counters.event_count.max(actual.counters.event_count);
    let end_count = select_checkpoints(false).next().map_or(event_count, |checkpoint| checkpoint.event_count);
    (equal_count..end_count, equal_time_ns)
}

/// Returns both sides of the first difference, if both summaries retain every event from `start_index`.
pub(crate) fn compare_final_records(
    expected: &RunSummary,
    actual: &RunSummary,
    start_index: u64,
) -> Option<(DivergentEvent, DivergentEvent)> {
    let (expected, actual) = (get_records_from(expected, start_index)?, get_records_from(actual, start_index)?);
    let offset = expected.iter().zip(actual).take_while(|(expected, actual)| expected == actual).count();
    let index = start_index.saturating_add(offset as u64);
    let select_event = |records: &[TraceRecord]| DivergentEvent { index, record: records.get(offset).copied() };
    (expected != actual).then(|| (select_event(expected), select_event(actual)))
}

fn locate_divergence(expected: &RunSummary, actual: &RunSummary) -> Vec<String> {
    let (range, equal_time_ns) = find_divergent_range(expected, actual);
    let describe_sides = |origin: &str, (expected, actual): (DivergentEvent, DivergentEvent)| {
        vec![
            format!("first differing event: {}{origin}", format_count(expected.index)),
            format!("  expected: {}", describe_record(expected.record.as_ref())),
            format!("  actual:   {}", describe_record(actual.record.as_ref())),
        ]
    };
    if let Some(sides) = compare_final_records(expected, actual, range.start) {
        return describe_sides("", sides);
    }
    if let Some(sides) = expected.trace.divergent_event.zip(actual.trace.divergent_event) {
        return describe_sides(" (captured by repeating the run)", sides);
    }
    vec![format!(
        "the first difference is between event {} (at {}) and event {}",
        format_count(range.start),
        format_virtual_time(equal_time_ns),
        format_count(range.end),
    )]
}

fn get_records_from(summary: &RunSummary, start_index: u64) -> Option<&[TraceRecord]> {
    summary.trace.final_records.get(start_index.checked_sub(summary.trace.final_start_index)? as usize..)
}

fn describe_record(record: Option<&TraceRecord>) -> String {
    let Some(record) = record else { return "the end of the trace".into() };
    record.decode().map_or_else(|| format!("{record:?}"), |event| serde_json::json!(event).to_string())
}
