//! A capture of bounded size with the packets that matter to a failure.

use crate::{DebugError, TraceFormat, TraceQuery, TraceSource, write_trace};
use relaysim_format::{Bundle, Capture, EventFilter, HostId};
use relaysim_report::{Explanation, TimeWindow};
use std::io::Cursor;

/// A run with at most this many events is captured whole, and so with the secrets of its handshakes.
const MAX_WHOLE_EVENT_COUNT: u64 = 200_000;
/// The capture of a longer run starts this long before its decisive window, or before its end.
const LEAD_TIME_NS: u64 = 5_000_000_000;
const MAX_CAPTURE_BYTES: usize = 32 << 20;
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

/// Captures the packets of the hosts in `explanation`, from before its decisive window until the failure. If those are
/// too many, the capture is shorter. Returns `None` if that does not suffice.
pub fn capture_failure(
    source: &TraceSource,
    bundle: &Bundle,
    explanation: &Explanation,
) -> Result<Option<FailureCapture>, DebugError> {
    let decisive_window = explanation.causality.as_ref().and_then(|causality| causality.decisive_window.as_ref());
    let end_ns = (bundle.summary.end_time_ns + 1).next_multiple_of(1_000_000);
    let mut start_ns = decisive_window.map_or(end_ns, |window| window.start_ns).saturating_sub(LEAD_TIME_NS);
    let mut hosts = explanation.hosts.clone();
    if bundle.summary.counters.event_count <= MAX_WHOLE_EVENT_COUNT {
        (start_ns, hosts) = (0, Vec::new());
    }
    let mut bytes = vec![0; MAX_CAPTURE_BYTES];
    for _ in 0..MAX_ATTEMPT_COUNT {
        let query = TraceQuery {
            format: TraceFormat::Pcapng,
            times_ns: start_ns..end_ns,
            filter: EventFilter { hosts: hosts.clone(), ..EventFilter::default() },
            types: Vec::new(),
            log_pattern: None,
            max_payload_length: None,
            includes_names: false,
        };
        let mut output = Cursor::new(&mut bytes[..]);
        let result = write_trace(source, bundle, &query, Capture::default(), &mut output);
        match (result, output.position() as usize) {
            (Err(DebugError::Output(_)), MAX_CAPTURE_BYTES) => start_ns = end_ns - (end_ns - start_ns) / 8,
            (result, length) => {
                bytes.truncate(length);
                return result.map(|_| Some(FailureCapture { bytes, window: TimeWindow { start_ns, end_ns }, hosts }));
            }
        }
    }
    Ok(None)
}
