//! A capture of bounded size with the packets that matter to a failure.

use crate::{DebugError, TraceFormat, TraceQuery, TraceSource, write_trace};
use relaysim_format::{Bundle, Capture, EventFilter, HostId};
use relaysim_report::{Explanation, TimeWindow};
use std::io::{self, Write};

/// A run with at most this many events is captured whole, and so with the secrets of its handshakes.
const MAX_WHOLE_EVENT_COUNT: u64 = 200_000;
/// The capture of a longer run starts this long before its decisive window, or before its end.
const LEAD_TIME_NS: u64 = 5_000_000_000;
const MAX_CAPTURE_BYTES: u64 = 32 << 20;
const MAX_ATTEMPT_COUNT: usize = 4;

/// A pcapng file.
pub struct FailureCapture {
    /// Its contents.
    pub bytes: Vec<u8>,
    /// The times of its packets.
    pub window: TimeWindow,
    /// The hosts whose packets it has, or none for all hosts.
    pub hosts: Vec<HostId>,
}

/// Keeps the first [`MAX_CAPTURE_BYTES`], and counts all.
#[derive(Default)]
struct BoundedBuffer {
    bytes: Vec<u8>,
    total_length: u64,
}

impl Write for BoundedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.total_length += bytes.len() as u64;
        if self.total_length <= MAX_CAPTURE_BYTES {
            self.bytes.extend_from_slice(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Captures the packets of the hosts in `explanation`, from before its decisive window until the failure. If those are
/// too many, the capture is shorter. Returns `None` if that does not suffice.
pub fn capture_failure(
    source: &TraceSource,
    bundle: &Bundle,
    explanation: &Explanation,
) -> Result<Option<FailureCapture>, DebugError> {
    let decisive_window = explanation.causality.as_ref().and_then(|causality| causality.decisive_window.as_ref());
    let end_ns = (bundle.summary.end_time_ns + 1).next_multiple_of(1_000_000);
    let decisive_ns = decisive_window.map_or(end_ns, |window| window.start_ns);
    let (start_ns, hosts) = match bundle.summary.counters.event_count {
        ..=MAX_WHOLE_EVENT_COUNT => (0, Vec::new()),
        _ => (decisive_ns.saturating_sub(LEAD_TIME_NS), explanation.hosts.clone()),
    };
    let mut window = TimeWindow { start_ns, end_ns };
    for _ in 0..MAX_ATTEMPT_COUNT {
        let query = TraceQuery {
            format: TraceFormat::Pcapng,
            times_ns: window.start_ns..window.end_ns,
            filter: EventFilter { hosts: hosts.clone(), ..EventFilter::default() },
            types: Vec::new(),
            log_pattern: None,
            max_payload_length: None,
            includes_names: false,
        };
        let mut output = BoundedBuffer::default();
        write_trace(source, bundle, &query, Capture::default(), &mut output)?;
        if output.total_length <= MAX_CAPTURE_BYTES {
            return Ok(Some(FailureCapture { bytes: output.bytes, window, hosts }));
        }
        // The margin allows for uneven traffic.
        window = shorten_window(window, decisive_ns, 0.6 * MAX_CAPTURE_BYTES as f64 / output.total_length as f64);
    }
    Ok(None)
}

/// Returns the last part of `window` with `fraction` of its duration that starts by `decisive_ns`.
fn shorten_window(window: TimeWindow, decisive_ns: u64, fraction: f64) -> TimeWindow {
    let duration_ns = ((window.end_ns - window.start_ns) as f64 * fraction) as u64;
    let start_ns = decisive_ns.min(window.end_ns - duration_ns);
    TimeWindow { start_ns, end_ns: start_ns + duration_ns }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shorter_window_keeps_the_decisive_time_before_the_failure() {
        for (decisive_ns, start_ns) in [(200, 175), (190, 175), (110, 110)] {
            let actual = shorten_window(TimeWindow { start_ns: 100, end_ns: 200 }, decisive_ns, 0.25);
            assert_eq!(actual, TimeWindow { start_ns, end_ns: start_ns + 25 });
        }
    }
}
