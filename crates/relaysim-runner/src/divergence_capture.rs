//! Repeats a nondeterministic run until two executions show both sides of the first differing event.

use crate::divergence::{compare_final_records, find_divergent_range, is_hang};
use crate::verdict_policy::compute_hang_timeout;
use crate::{Cancellation, Executable};
use relaysim_format::protocol::Frame;
use relaysim_format::{Bundle, DivergentEvent, EventWindow, RunRequest, RunSpec, RunSummary, TraceRecord};
use std::time::{Duration, Instant};

/// A leak that affects one execution in 200 goes unseen with a probability of 0.005%.
const MAX_EXECUTION_COUNT: u32 = 2000;
/// No further execution starts after this time, once there have been two.
const MAX_WALL_TIME: Duration = Duration::from_secs(30);
/// 128 MiB for each side.
const MAX_RECORD_COUNT: u64 = 4 << 20;

/// Applies [`capture_divergence`] to the two executions of `bundle`, if it has two. `first_hang_timeout` is that of its campaign.
pub fn capture_bundle_divergence(
    executable: &Executable,
    bundle: &mut Bundle,
    first_hang_timeout: Duration,
    cancellation: &Cancellation,
) {
    // The two inputs can be what differs. But the schedule of a hang lacks the later faults.
    let replay_spec = bundle.create_replay_spec();
    let specs = [&bundle.spec, if is_hang(&bundle.summary) { &bundle.spec } else { &replay_spec }];
    if let Some(divergent_summary) = &mut bundle.divergent_summary {
        let hang_timeout = compute_hang_timeout(first_hang_timeout, true);
        capture_divergence(executable, &specs, [&mut bundle.summary, divergent_summary], hang_timeout, cancellation);
    }
}

/// Sets `divergent_event` in both summaries, unless their final records show the difference or it does not recur.
/// The executions alternate between `specs`.
pub fn capture_divergence(
    executable: &Executable,
    specs: &[&RunSpec],
    [first, second]: [&mut RunSummary; 2],
    hang_timeout: Duration,
    cancellation: &Cancellation,
) {
    let (range, start_ns) = find_divergent_range(first, second);
    if first.trace_hash == second.trace_hash || compare_final_records(first, second, range.start).is_some() {
        return;
    }
    let indices = range.start..range.end.min(range.start.saturating_add(MAX_RECORD_COUNT));
    let mut request = RunRequest::new(RunSpec::default());
    request.hang_timeout = hang_timeout;
    request.capture.events = Some(EventWindow { indices: indices.clone(), times_ns: start_ns..u64::MAX });

    let start_time = Instant::now();
    let mut reference: Option<(Vec<TraceRecord>, bool)> = None;
    for execution_index in 0..MAX_EXECUTION_COUNT {
        if execution_index >= 2 && start_time.elapsed() > MAX_WALL_TIME {
            return;
        }
        request.spec.clone_from(specs[execution_index as usize % specs.len()]);
        let mut records = Vec::new();
        let result = executable.execute_streaming(&request, cancellation, |frame| match frame {
            Frame::Event(event) if indices.contains(&event.index) => records.push(event.record),
            _ => {}
        });
        // The verdict is valid without the capture.
        let Ok(execution) = result else { return };
        let resembles_first = execution.summary.trace_hash == first.trace_hash
            || find_divergent_range(first, &execution.summary).0.start >= range.end;
        match &reference {
            None => reference = Some((records, resembles_first)),
            Some((reference_records, _)) if *reference_records == records => {}
            Some((reference_records, reference_resembles_first)) => {
                let offset = reference_records.iter().zip(&records).take_while(|(left, right)| left == right).count();
                let sides = if *reference_resembles_first {
                    [reference_records, &records]
                } else {
                    [&records, reference_records]
                };
                for (summary, records) in [first, second].into_iter().zip(sides) {
                    let (index, record) = (indices.start + offset as u64, records.get(offset).copied());
                    summary.trace.divergent_event = Some(DivergentEvent { index, record });
                }
                return;
            }
        }
    }
}
