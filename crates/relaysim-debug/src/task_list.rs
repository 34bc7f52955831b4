//! Lists the tasks of a recorded run at a virtual time.

use crate::DebugError;
use crate::source::replay_frames;
use relaysim_format::protocol::{Frame, ListedTask};
use relaysim_format::{Bundle, Capture, EventWindow};
use relaysim_runner::{Cancellation, Executable};

/// Returns the tasks that are alive after the events at `time_ns`, those of clients first.
pub fn list_tasks(executable: &Executable, bundle: &Bundle, time_ns: u64) -> Result<Vec<ListedTask>, DebugError> {
    // A shard can continue beyond the end of the run.
    let time_ns = time_ns.min(bundle.summary.end_time_ns);
    // The first checkpoint reveals an older build long before its run ends.
    let capture = Capture { task_list_time_ns: Some(time_ns), checkpoints: true, ..Capture::default() };
    let output = EventWindow::from_time(time_ns.saturating_add(1)).into();
    let mut tasks: Option<Vec<_>> = None;
    replay_frames(executable, bundle, capture, &output, &Cancellation::new(), &mut |frame| {
        match frame {
            Frame::Tasks(chunk) => tasks.get_or_insert_default().extend_from_slice(chunk),
            Frame::Checkpoint(_) if tasks.is_none() => return Err(DebugError::UnsupportedTaskList),
            _ => {}
        }
        Ok(())
    })?;
    tasks.ok_or(DebugError::UnsupportedTaskList)
}
