//! Buffers frames for the real standard output. Callers must be on the side heap.
//!
//! A fatal signal can interrupt a caller and then write the summary. Therefore only whole frames are flushed, and no
//! function waits for the lock.

use relaysim_format::protocol::{self, Frame};
use relaysim_format::{RunResult, RunSummary, TraceHash};
use std::sync::Mutex;

const FLUSH_THRESHOLD_BYTES: usize = 32 << 10;

static BUFFER: Mutex<Vec<u8>> = Mutex::new(Vec::new());
/// Whether every pass lacks its excerpt, and the hash of one that does.
static EXCERPT_OMISSION: Mutex<(bool, Option<TraceHash>)> = Mutex::new((false, None));

pub(super) fn write_frame(frame: &Frame<'_>) {
    let Ok(mut buffer) = BUFFER.try_lock() else { return };
    frame.write_to(&mut *buffer).expect("log lines and attachments are smaller than the frame limit");
    if buffer.len() >= FLUSH_THRESHOLD_BYTES {
        relaysim_guard::write_stdout(&buffer);
        buffer.clear();
    }
}

pub(super) fn flush_frames() {
    relaysim_guard::write_stdout(&take_buffer());
}

fn take_buffer() -> Vec<u8> {
    BUFFER.try_lock().map(|mut buffer| std::mem::take(&mut *buffer)).unwrap_or_default()
}

pub(super) fn set_pass_excerpt_omission(omits_excerpt: bool, expected_hash: Option<TraceHash>) {
    if let Ok(mut omission) = EXCERPT_OMISSION.try_lock() {
        *omission = (omits_excerpt, expected_hash);
    }
}

pub(super) fn write_summary(summary: &RunSummary) {
    let (omits_excerpt, expected_hash) = EXCERPT_OMISSION.try_lock().map(|omission| *omission).unwrap_or_default();
    let omits_excerpt = omits_excerpt || expected_hash == Some(summary.trace_hash);
    let summary = match summary.result == RunResult::Passed && omits_excerpt {
        true => &RunSummary {
            omitted_fault_count: summary.schedule.faults.len() as u32,
            schedule: Default::default(),
            trace: Default::default(),
            names: Default::default(),
            ..summary.clone()
        },
        false => summary,
    };
    let mut buffer = take_buffer();
    if let Err(error) = protocol::write_summary(&mut buffer, summary) {
        let fault_count = summary.schedule.faults.len();
        let message = format!("the summary of the run, which lists its {fault_count} faults, is too large: {error}");
        let summary = RunSummary::from_usage_error(message);
        protocol::write_summary(&mut buffer, &summary).expect("an empty summary is smaller than the frame limit");
    }
    relaysim_guard::write_stdout(&buffer);
}
