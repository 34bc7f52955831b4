//! Streams the events and checkpoints that the request selects.

use super::output;
use relaysim_core::Hooks;
use relaysim_format::protocol::{CapturedEvent, Frame};
use relaysim_format::{Capture, Checkpoint, EventKind, TraceRecord};
use relaysim_guard::with_side_heap;
use std::sync::OnceLock;

static CAPTURE: OnceLock<Capture> = OnceLock::new();

pub(super) fn install_hooks(capture: Capture, hooks: &mut Hooks) {
    let capture = CAPTURE.get_or_init(|| capture);
    hooks.on_event = capture.events.is_some().then_some(capture_event);
    hooks.on_checkpoint = capture.checkpoints.then_some(capture_checkpoint);
}

fn capture_event(index: u64, record: TraceRecord, attachment: &[u8]) {
    let Some(Capture { events: Some(window), payloads, .. }) = CAPTURE.get() else { return };
    let event = record.decode().expect("the core emits valid records");
    let attachment = match event.kind {
        EventKind::HostDefined {} | EventKind::AddressDefined { .. } | EventKind::SiteDefined { .. } => attachment,
        _ if !window.indices.contains(&index) || !window.times_ns.contains(&event.time_ns) => return,
        EventKind::Send { .. } if !payloads => &[],
        _ => attachment,
    };
    with_side_heap(|| output::write_frame(&Frame::Event(CapturedEvent { index, record, attachment })));
}

fn capture_checkpoint(checkpoint: Checkpoint) {
    with_side_heap(|| output::write_frame(&Frame::Checkpoint(checkpoint)));
}
