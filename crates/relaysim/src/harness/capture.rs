//! Streams the events, checkpoints and TLS secrets that the request selects, and signals its breakpoint.

use super::{output, task_list};
use relaysim_core::{Observation, PublicationStack, process};
use relaysim_format::protocol::{CapturedEvent, Frame, TlsSecret};
use relaysim_format::{Capture, Checkpoint, EventKind, EventName, EventSelector, TraceEvent, TraceRecord};
use relaysim_guard::with_side_heap;
use std::hint::black_box;
use std::sync::Mutex;

static STATE: Mutex<Option<CaptureState>> = Mutex::new(None);

struct CaptureState {
    capture: Capture,
    selector: EventSelector,
    /// The event count of the snapshot, if this process is a fork.
    snapshot_event_count: Option<u64>,
}

pub(super) fn store_selection(capture: Capture) {
    output::set_pass_excerpt_omission(capture.omits_pass_excerpt, capture.expected_pass_hash);
    let mut state = STATE.lock().expect("no event is being captured");
    let mut selector = state.take().map(|state| state.selector).unwrap_or_default();
    selector.replace_filter(capture.filter.clone());
    let snapshot_event_count = process::get_context().map(|context| context.event_count);
    *state = Some(CaptureState { capture, selector, snapshot_event_count });
}

fn access_state<T>(access: impl FnOnce(&mut CaptureState) -> T) -> T {
    access(STATE.lock().expect("no event is being captured").as_mut().expect("the selection is stored first"))
}

/// Widens the selection to what a shard can decide, which knows neither merged indices nor the sends of other shards.
/// The supervisor selects again.
pub(super) fn enter_shard() {
    output::set_pass_excerpt_omission(false, None);
    access_state(|CaptureState { capture, selector, .. }| {
        if capture.shard_breakpoint.is_some() {
            relaysim_guard::disable_spinning();
        }
        let Some(window) = &mut capture.events else { return };
        window.indices = 0..u64::MAX;
        if !capture.filter.selects_all_packets() {
            (window.times_ns.start, capture.payloads) = (0, true);
            selector.replace_filter(Default::default());
        }
    });
}

pub(super) fn predicts_end() -> bool {
    access_state(|state| state.capture.predicts_end)
}

pub(super) fn get_task_list_time_ns() -> u64 {
    access_state(|state| state.capture.task_list_time_ns.unwrap_or(0))
}

pub(super) fn write_merged_checkpoint(checkpoint: Checkpoint) {
    if access_state(|state| state.capture.checkpoints) {
        capture_checkpoint(checkpoint);
    }
}

pub(super) fn create_observation() -> Observation {
    let state = STATE.lock().expect("no event is being captured");
    let capture = &state.as_ref().expect("the selection is stored first").capture;
    let needs_events = capture.events.is_some()
        || capture.breakpoint.is_some()
        || capture.shard_breakpoint.is_some()
        || needs_last_polls(capture);
    Observation {
        on_event: needs_events.then_some(capture_event),
        on_checkpoint: capture.checkpoints.then_some(capture_checkpoint),
        checkpoint_event_count: copy_without_padding(
            &capture.shard_end.map(|(_, count)| count).or(capture.checkpoint_event_count),
        ),
        checkpoint_shard: capture.shard_end.map(|(shard, _)| shard),
        ends_after_checkpoint: capture.ends_after_checkpoint,
        pause_event_count: copy_without_padding(&capture.pause_event_count),
        pause_time_ns: capture.pause_time_ns,
        records_fine_buckets: capture.records_fine_buckets,
        task_listing: capture.task_list_time_ns.map(|time_ns| (time_ns, task_list::accept_request())),
    }
}

#[expect(unsafe_code)]
pub(super) fn get_publication_stack() -> PublicationStack {
    // SAFETY: the guard has mapped the stack, and its handlers append events only from the half above this address.
    unsafe { PublicationStack::new(relaysim_guard::SIGNAL_STACK_MIDPOINT) }
}

/// The unused word of a `None` that the main thread has decoded can hold a random address, which must not reach the run's stack.
fn copy_without_padding(count: &Option<u64>) -> Option<u64> {
    black_box(count.is_some()).then_some(black_box(count.unwrap_or(0)))
}

fn needs_last_polls(capture: &Capture) -> bool {
    capture.keeps_history || capture.task_list_time_ns.is_some()
}

fn capture_event(index: u64, record: TraceRecord, first_part: &[u8], second_part: &[u8]) {
    with_side_heap(|| {
        let joined = (!second_part.is_empty()).then(|| [first_part, second_part].concat());
        process_event(CapturedEvent { index, record, attachment: joined.as_deref().unwrap_or(first_part) });
    });
}

pub(super) fn process_event(mut event: CapturedEvent<'_>) {
    let Ok(mut state) = STATE.try_lock() else { return };
    let Some(CaptureState { capture, selector, snapshot_event_count }) = &mut *state else { return };
    if capture.breakpoint.take_if(|window| window.contains_event(&event)).is_some() {
        if snapshot_event_count.is_some() {
            relaysim_guard::wait_for_debugger();
        }
        relaysim_breakpoint();
    }
    if capture.shard_breakpoint.take_if(|name| count_down_to_event(name, event.record)).is_some() {
        relaysim_guard::allow_debugger();
        output::write_frame(&Frame::Breakpoint(relaysim_guard::get_process_id()));
        output::flush_frames();
        relaysim_guard::wait_for_debugger();
        relaysim_breakpoint();
    }
    if needs_last_polls(capture) {
        task_list::record_poll(&event);
    }
    // The selector also sees the events before the window, because packets and timers outlast its start.
    let is_selected = (capture.events.is_some() || capture.keeps_history) && selector.select_event(&event);
    let get_kind = || event.record.decode().expect("the core emits valid records").kind;
    if capture.keeps_history && get_kind().get_send_index().is_some_and(|index| Some(index) < *snapshot_event_count) {
        return output::write_frame(&Frame::Event(event));
    }
    let Some(window) = capture.events.as_ref().filter(|_| is_selected) else { return };
    match get_kind() {
        EventKind::HostDefined {} | EventKind::AddressDefined { .. } | EventKind::SiteDefined { .. } => {}
        _ if !window.contains_event(&event) => return,
        EventKind::Send { .. } if !capture.payloads => event.attachment = &[],
        _ => {}
    }
    output::write_frame(&Frame::Event(event));
}

/// Returns whether `record` is the event `name`, whose ordinal counts the remaining events.
fn count_down_to_event(name: &mut EventName, record: TraceRecord) -> bool {
    let is_counted = |event: TraceEvent| event.host == name.host && event.kind.is_ordered();
    if record.get_time_ns() != name.time_ns || !record.decode().is_some_and(is_counted) {
        return false;
    }
    name.ordinal = name.ordinal.wrapping_sub(1);
    name.ordinal == u64::MAX
}

/// `relaysim replay --debug` sets a breakpoint on this symbol.
#[expect(unsafe_code)]
// SAFETY: the prefix keeps the symbol distinct from those of other crates.
#[unsafe(no_mangle)]
#[inline(never)]
extern "C" fn relaysim_breakpoint() {
    std::hint::black_box("the run is at the requested event");
}

fn capture_checkpoint(checkpoint: Checkpoint) {
    with_side_heap(|| output::write_frame(&Frame::Checkpoint(checkpoint)));
}

/// Every run takes the same steps outside the side heap, so that a capture cannot change it.
#[expect(unsafe_code)]
// SAFETY: only `overlay/rustls_bridge.rs` of relaysim-crypto declares this symbol, with the same signature.
#[unsafe(export_name = "relaysim_crypto_report_tls_secret")]
fn capture_tls_secret(label: &str, client_random: &[u8], secret: &[u8]) {
    with_side_heap(|| {
        if let Ok(Some(CaptureState { capture, .. })) = STATE.try_lock().as_deref()
            && capture.tls_secrets
            && let Some((window, context)) = capture.events.as_ref().zip(process::get_context())
            && window.times_ns.contains(&context.time_ns)
        {
            output::write_frame(&Frame::TlsSecret(TlsSecret {
                label: label.into(),
                client_random: client_random.into(),
                value: secret.into(),
                time_ns: context.time_ns,
                uses_fast_crypto: process::uses_fast_crypto(),
            }));
        }
    });
}
