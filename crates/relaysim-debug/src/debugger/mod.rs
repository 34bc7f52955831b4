//! Starts gdb or lldb on an archived build, stopped at one event.

mod script;
mod shards;

use crate::DebugError;
use crate::source::replay_frames;
use relaysim_format::protocol::{self, Frame};
use relaysim_format::{Bundle, Capture, EventKind, EventWindow, RunRequest, RunSummary, TraceRecord};
use relaysim_runner::{Cancellation, Executable, ResumedRun, RunnerCommand, read_summary};
use rustix::fs::{CWD, Mode, mkfifoat};
use script::Target;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::process::Command;
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// Runs `debugger` on this process's terminal, with the run stopped at the first event in `breakpoint`.
/// Returns the run's summary if the user continued it to its end.
///
/// `parse_position` converts the unit, `event` or `time`, and the argument of a `goto-` command to a breakpoint.
pub fn debug_run(
    debugger: &RunnerCommand,
    executable: &Executable,
    bundle: &Bundle,
    breakpoint: EventWindow,
    parse_position: impl Fn(&str, &str) -> Result<EventWindow, String> + Sync,
) -> Result<Option<RunSummary>, DebugError> {
    let directory = tempfile::tempdir().map_err(DebugError::TemporaryFile)?;
    let [request_path, reply_path, goto_path, locals_path] =
        ["request", "reply", "goto.gdb", "async_locals.py"].map(|name| directory.path().join(name));
    let mut run = DebuggedRun { executable, bundle, directory: directory.path(), fork: None, shard_id: None };
    let prepare_files = || {
        [&request_path, &reply_path].iter().try_for_each(|path| mkfifoat(CWD, *path, Mode::RUSR | Mode::WUSR))?;
        fs::write(&locals_path, include_str!("async_locals.py"))?;
        fs::write(&goto_path, script::define_goto_commands(&request_path, &reply_path) + script::PRINT_STATIC_COMMAND)?;
        // A FIFO that is also open for writing has no end between requests.
        Ok((File::options().read(true).write(true).open(&request_path)?, run.prepare_target(breakpoint)?))
    };
    let (requests, target) = prepare_files().map_err(DebugError::TemporaryFile)?;

    let status = thread::scope(|scope| {
        scope.spawn(|| {
            for line in BufReader::new(&requests).lines().map_while(Result::ok) {
                let Some((unit, argument)) = line.split_once(' ') else { return };
                let target = parse_position(unit, argument)
                    .and_then(|breakpoint| run.prepare_target(breakpoint).map_err(|error| error.to_string()));
                let reply = target.map_or_else(
                    |message| script::format_error_script(&message),
                    |target| script::format_goto_script(&target),
                );
                // The write waits for a reader, which Ctrl-C can have ended.
                let reply_path = reply_path.clone();
                thread::spawn(move || fs::write(reply_path, reply));
            }
        });
        let status = create_command(debugger, &target, [&goto_path, &locals_path]).arg(executable.path()).status();
        writeln!(&requests).and(status)
    });
    let status =
        status.map_err(|error| DebugError::DebuggerUnavailable { program: debugger.program.clone(), error })?;
    match run.into_summary() {
        Err(_) if !status.success() => Err(DebugError::DebuggerFailed { program: debugger.program.clone(), status }),
        result => Ok(result.ok()),
    }
}

fn create_command(debugger: &RunnerCommand, target: &Target, definition_paths: [&Path; 2]) -> Command {
    let mut command = Command::new(&debugger.program);
    relaysim_runner::remove_secret_variables(&mut command);
    let (option, lines) = if debugger.program.rsplit('/').next().is_some_and(|name| name.contains("lldb")) {
        ("--one-line", script::list_lldb_commands(target))
    } else {
        command.arg("--quiet");
        ("--eval-command", script::list_gdb_commands(target, definition_paths))
    };
    command.args(lines.iter().flat_map(|line| [option, line])).args(&debugger.arguments);
    command
}

/// The latest execution of a debugger's session.
struct DebuggedRun<'a> {
    executable: &'a Executable,
    bundle: &'a Bundle,
    directory: &'a Path,
    /// The fork of a snapshot, and the thread that reads its output.
    fork: Option<(ResumedRun, JoinHandle<io::Result<RunSummary>>)>,
    /// The process ID of the shard that stops, if `fork` is the supervisor of several.
    shard_id: Option<i32>,
}

impl DebuggedRun<'_> {
    fn prepare_target(&mut self, breakpoint: EventWindow) -> io::Result<Target> {
        // Conditional breakpoints and watchpoints slow a poll down without limit.
        let mut request = RunRequest {
            hang_timeout: Duration::from_hours(24),
            ..relaysim_runner::create_default_replay_request(self.bundle)
        };
        if !request.spec.shard_count.is_one() {
            self.fork = None;
            request.capture.shard_breakpoint =
                Some(shards::find_event_name(self.executable, self.bundle, &breakpoint)?);
            let (supervisor, reader, process_id) = shards::run_to_breakpoint(self.executable, &request)?;
            (self.fork, self.shard_id) = (Some((supervisor, reader)), Some(process_id));
            return Ok(Target::Attach { process_id });
        }
        request.capture.breakpoint = Some(breakpoint.clone());
        let client = self.executable.get_snapshot_client();
        let Some(fork) = client.and_then(|client| client.resume_run(&request, &breakpoint.into())) else {
            let [input_path, output_path] = ["input", "output"].map(|name| self.directory.join(name));
            protocol::write_request(&mut File::create(&input_path)?, &request)?;
            self.fork = None;
            return Ok(Target::Launch { input_path, output_path });
        };
        protocol::write_request(&mut &fork.socket, &request)?;
        let (output, process_id) = (fork.socket.try_clone()?, fork.process_id);
        self.fork = Some((fork, thread::spawn(|| read_summary(output, |_| {}))));
        Ok(Target::Attach { process_id })
    }

    fn into_summary(self) -> io::Result<RunSummary> {
        let Some((fork, reader)) = self.fork else {
            return read_summary(File::open(self.directory.join("output"))?, |_| {});
        };
        self.shard_id.inspect(|&process_id| shards::wait_for_supervisor(process_id, &reader));
        drop(fork);
        reader.join().expect("read_summary does not panic")
    }
}

/// Returns the event index of the run's last poll, in which a task's failure occurred, or 0 if there is no poll.
/// For a failed check, it is the last poll of its subject.
pub fn find_failing_poll(executable: &Executable, bundle: &Bundle) -> Result<u64, DebugError> {
    let subject = bundle.summary.get_failure().and_then(|failure| failure.check_subject);
    let is_poll = |record: &TraceRecord| {
        record.decode().is_some_and(|event| {
            subject.map_or(matches!(event.kind, EventKind::Poll { .. }), |subject| subject.includes_poll(&event))
        })
    };
    let RunSummary { trace, end_time_ns, .. } = &bundle.summary;
    if let Some(offset) = trace.final_records.iter().rposition(is_poll) {
        return Ok(trace.final_start_index + offset as u64);
    }
    // More events have followed the poll than the bundle retains.
    let start_ns = subject.map_or(*end_time_ns, |subject| subject.time_ns);
    let window = EventWindow { indices: 0..trace.final_start_index, times_ns: start_ns..u64::MAX };
    let mut poll_index = 0;
    let capture = Capture { events: Some(window.clone()), ..Capture::default() };
    replay_frames(executable, bundle, capture, &window.into(), &Cancellation::new(), &mut |frame| {
        if let Frame::Event(event) = frame
            && is_poll(&event.record)
        {
            poll_index = event.index;
        }
        Ok(())
    })?;
    Ok(poll_index)
}
