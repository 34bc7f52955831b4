//! Brings one shard of a run to a breakpoint, at which a debugger attaches to it.

use crate::event_names::EventNamer;
use crate::source::replay_frames;
use relaysim_format::protocol::{self, Frame};
use relaysim_format::{Bundle, Capture, EventName, EventWindow, RunRequest, RunSummary};
use relaysim_runner::{Cancellation, Executable, ResumedRun, read_summary};
use rustix::process::{Pid, Signal, kill_process};
use std::io;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// Limits the wait for the summary, because another shard can be in an endless poll.
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

type SummaryReader = JoinHandle<io::Result<RunSummary>>;

/// Replays `bundle` up to the first event of a host in `breakpoint` that has a name. A shard does not know its index.
pub(super) fn find_event_name(
    executable: &Executable,
    bundle: &Bundle,
    breakpoint: &EventWindow,
) -> io::Result<EventName> {
    let mut window = breakpoint.clone();
    window.narrow_times(&bundle.summary.trace.checkpoints);
    let window = EventWindow::from_time(window.times_ns.start);
    let (capture, cancellation) = (Capture { events: Some(window.clone()), ..Capture::default() }, Cancellation::new());
    let (mut namer, mut result) = (EventNamer::default(), None);
    let replay = replay_frames(executable, bundle, capture, &window.into(), &cancellation, &mut |frame| {
        if let Frame::Event(captured) = frame
            && let Some(name) = captured.record.decode().and_then(|event| namer.name_event(event))
            && breakpoint.contains_event(captured)
        {
            result.get_or_insert(name);
            cancellation.cancel();
        }
        Ok(())
    });
    result.ok_or_else(|| {
        replay.map_or_else(io::Error::other, |()| io::Error::other("no event of a host follows that position"))
    })
}

/// Returns the supervisor, the thread that reads its output, and the ID of the process that waits for a debugger.
pub(super) fn run_to_breakpoint(
    executable: &Executable,
    request: &RunRequest,
) -> io::Result<(ResumedRun, SummaryReader, i32)> {
    let supervisor = executable.spawn_unsupervised_run()?;
    protocol::write_request(&mut &supervisor.socket, request)?;
    let (output, (sender, receiver)) = (supervisor.socket.try_clone()?, mpsc::channel());
    let reader = thread::spawn(move || {
        read_summary(output, |frame| {
            if let &Frame::Breakpoint(process_id) = frame {
                let _ = sender.send(process_id as i32);
            }
        })
    });
    let process_id = receiver.recv().map_err(|_| io::Error::other("the run ended before the breakpoint"))?;
    Ok((supervisor, reader, process_id))
}

/// Ends the shard that the debugger has left. The supervisor then writes a summary only if that shard had finished.
pub(super) fn wait_for_supervisor(shard_id: i32, reader: &SummaryReader) {
    // The ID is not reused while the supervisor runs.
    if let Some(shard) = Pid::from_raw(shard_id).filter(|_| !reader.is_finished()) {
        let _ = kill_process(shard, Signal::KILL);
    }
    let deadline = Instant::now() + SUMMARY_TIMEOUT;
    while !reader.is_finished() && Instant::now() < deadline {
        thread::sleep(POLL_INTERVAL);
    }
}
