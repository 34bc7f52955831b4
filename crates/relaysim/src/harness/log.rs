//! Splits the output of the code under test into lines, stamped with the host and virtual time of their first byte.

use super::output;
use relaysim_core::process;
use relaysim_format::protocol::{Frame, LogLine};
use relaysim_guard::OutputStream;
use std::io::BufRead;
use std::sync::Mutex;

/// Longer lines are split, which bounds the memory that output can use.
const MAX_LINE_BYTES: usize = 16 << 10;

/// The unterminated line of standard output and of standard error.
static PARTIAL_LINES: Mutex<[Option<PartialLine>; 2]> = Mutex::new([None, None]);

/// If events can be printed: the latest line of the code under test, with any others of the same write.
static LATEST_OUTPUT: Mutex<Vec<u8>> = Mutex::new(Vec::new());

struct PartialLine {
    stamp: LogLine,
    bytes: Vec<u8>,
}

pub(super) fn append_output(stream: OutputStream, bytes: &[u8]) {
    let Ok(mut partial_lines) = PARTIAL_LINES.try_lock() else { return };
    let slot = &mut partial_lines[stream as usize];
    if slot.as_ref().is_some_and(|line| process::with_host_name(|host| host != line.stamp.host) == Some(true)) {
        flush_line(slot);
    }
    if relaysim_log::is_printed(1)
        && let Ok(mut latest_output) = LATEST_OUTPUT.try_lock()
    {
        if slot.is_none() || latest_output.len() > MAX_LINE_BYTES {
            latest_output.clear();
        }
        latest_output.extend(bytes);
    }
    append_bytes(slot, bytes);
}

/// Returns the latest line or write of the code under test, unless an earlier call has returned it.
pub(super) fn take_latest_output() -> Option<String> {
    let bytes = std::mem::take(&mut *LATEST_OUTPUT.try_lock().ok()?);
    (!bytes.is_empty()).then(|| String::from_utf8_lossy(&bytes).into_owned())
}

/// Writes a log event, which ends with a newline. It does not continue an unterminated line.
pub(super) fn write_event(text: &str) {
    append_bytes(&mut None, text.as_bytes());
}

fn append_bytes(slot: &mut Option<PartialLine>, mut bytes: &[u8]) {
    while let Some(&next_byte) = bytes.first() {
        if slot.as_ref().is_some_and(|line| is_split_point(line.bytes.len(), next_byte)) {
            flush_line(slot);
        }
        let line = slot.get_or_insert_with(start_line);
        let mut part = &bytes[..MAX_LINE_BYTES.saturating_sub(line.bytes.len()).clamp(1, bytes.len())];
        bytes = &bytes[part.read_until(b'\n', &mut line.bytes).expect("reading a slice cannot fail")..];
        if line.bytes.pop_if(|byte| *byte == b'\n').is_some() {
            flush_line(slot);
        }
    }
}

pub(super) fn flush_partial_lines() {
    if let Ok(mut partial_lines) = PARTIAL_LINES.try_lock() {
        partial_lines.iter_mut().for_each(flush_line);
    }
}

/// A full line is split before `next_byte`, unless that byte continues a UTF-8 sequence or ends the line.
fn is_split_point(length: usize, next_byte: u8) -> bool {
    let is_continuation = next_byte & 0xc0 == 0x80;
    next_byte != b'\n' && length >= MAX_LINE_BYTES + if is_continuation { 3 } else { 0 }
}

fn start_line() -> PartialLine {
    let (time_ns, event_count) =
        process::get_context().map_or((0, 0), |context| (context.time_ns, context.event_count));
    let host = process::with_host_name(str::to_owned).unwrap_or_default();
    PartialLine { stamp: LogLine { time_ns, event_count, host, text: String::new() }, bytes: Vec::with_capacity(256) }
}

fn flush_line(slot: &mut Option<PartialLine>) {
    if let Some(PartialLine { stamp, bytes }) = slot.take() {
        let text = String::from_utf8(bytes).unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into());
        output::write_frame(&Frame::Log(LogLine { text, ..stamp }));
    }
}
