//! Streams the list of tasks. Their last polls come from the events, so that other runs do not pay for them.

use super::output;
use relaysim_format::protocol::{CapturedEvent, EventPosition, Frame, ListedTask};
use relaysim_format::{EventKind, TaskDescription, TaskId};
use std::collections::BTreeMap;
use std::sync::Mutex;

const CHUNK_TASK_COUNT: usize = 1024;

/// By the index of the task's slot.
static LAST_POLLS: Mutex<Vec<Option<(TaskId, EventPosition)>>> = Mutex::new(Vec::new());

pub(super) fn record_poll(event: &CapturedEvent<'_>) {
    if let Some(EventKind::Poll { task, .. }) = event.record.decode().map(|event| event.kind)
        && let Ok(mut polls) = LAST_POLLS.try_lock()
    {
        let slot_index = relaysim_core::process::get_polled_slot_index();
        let length = polls.len().max(slot_index + 1);
        polls.resize(length, None);
        polls[slot_index] = Some((task, EventPosition { index: event.index, time_ns: event.record.get_time_ns() }));
    }
}

/// Confirms that this build knows the request, and returns the receiver of the list.
pub(super) fn accept_request() -> fn(Vec<TaskDescription>) {
    output::write_frame(&Frame::Tasks(Vec::new()));
    write_tasks
}

fn write_tasks(tasks: Vec<TaskDescription>) {
    let Ok(polls) = LAST_POLLS.try_lock() else { return };
    let polls = BTreeMap::from_iter(polls.iter().flatten().copied());
    for chunk in tasks.chunks(CHUNK_TASK_COUNT) {
        let listed_tasks =
            chunk.iter().map(|task| ListedTask { task: task.clone(), last_poll: polls.get(&task.id).copied() });
        output::write_frame(&Frame::Tasks(listed_tasks.collect()));
    }
}
