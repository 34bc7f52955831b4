//! The events and log lines of a recorded run, verified against its bundle.

use crate::DebugError;
use relaysim_format::protocol::{self, Frame};
use relaysim_format::{Bundle, Capture, EventSelector, EventWindow, RequiredOutput, RunRequest, RunSummary};
use relaysim_runner::{
    Cancellation, Executable, Execution, create_replay_request, describe_divergence, format_count, has_completed_hang,
};
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

/// Where the events of a run come from.
pub enum TraceSource {
    /// An execution of the archived build.
    Replay(Executable),
    /// An execution that can be cancelled.
    CancellableReplay(Executable, Cancellation),
    /// A file that [`save_full_trace`] wrote.
    File(PathBuf),
}

type FrameCallback<'a> = &'a mut dyn FnMut(&Frame<'_>) -> Result<(), DebugError>;

impl TraceSource {
    /// Passes the log lines, and at least the events that `capture` selects, to `on_frame`. Those that precede
    /// `output` can be missing.
    pub(crate) fn stream_frames(
        &self,
        bundle: &Bundle,
        capture: Capture,
        output: &RequiredOutput,
        on_frame: FrameCallback<'_>,
    ) -> Result<(), DebugError> {
        match self {
            Self::Replay(executable) => {
                replay_frames(executable, bundle, capture, output, &Cancellation::new(), on_frame)
            }
            Self::CancellableReplay(executable, cancellation) => {
                replay_frames(executable, bundle, capture, output, cancellation, on_frame)
            }
            Self::File(path) => read_frames(path, bundle, capture, on_frame),
        }
    }
}

/// Sets `cancellation` at the first recorded checkpoint after the window or the task list, whose hash verifies everything before it.
pub(crate) fn replay_frames(
    executable: &Executable,
    bundle: &Bundle,
    capture: Capture,
    output: &RequiredOutput,
    cancellation: &Cancellation,
    on_frame: FrameCallback<'_>,
) -> Result<(), DebugError> {
    let window_end_ns = capture.events.as_ref().map(|window| window.times_ns.end);
    let end_time_ns = window_end_ns.max(capture.task_list_time_ns.map(|time_ns| time_ns.saturating_add(1)));
    let end_time_ns = end_time_ns.unwrap_or(u64::MAX);
    let last_checkpoint = bundle.summary.trace.checkpoints.iter().find(|checkpoint| checkpoint.time_ns >= end_time_ns);
    let mut request = create_replay_request(executable, bundle, cancellation)?;
    let Capture { checkpoint_event_count, ends_after_checkpoint, shard_end, .. } = request.capture;
    let checkpoints = capture.checkpoints || last_checkpoint.is_some();
    request.capture = Capture { checkpoints, checkpoint_event_count, ends_after_checkpoint, shard_end, ..capture };
    if let Some(window) = request.capture.events.as_mut().filter(|_| !bundle.spec.shard_count.is_one()) {
        window.narrow_times(&bundle.summary.trace.checkpoints);
    }

    let mut early_result = None;
    let execution = executable.execute_suffix(&request, output, cancellation, |frame| {
        early_result = match (frame, last_checkpoint) {
            _ if early_result.is_some() => return,
            // The events of a hang's unfinished poll are no part of its trace.
            (Frame::Event(event), _) if checkpoint_event_count.is_some_and(|count| event.index >= count) => return,
            (Frame::Checkpoint(actual), Some(expected)) if actual == expected => Some(Ok(())),
            (Frame::Checkpoint(actual), Some(expected)) if actual.event_count == expected.event_count => {
                let (event_count, actual, expected) = (format_count(actual.event_count), actual.hash, expected.hash);
                let message = format!("the hash after {event_count} events is {actual}, expected {expected}");
                Some(Err(DebugError::Mismatch(message)))
            }
            _ => on_frame(frame).err().map(Err),
        };
        if early_result.is_some() {
            cancellation.cancel();
        }
    });
    match early_result.unwrap_or_else(|| verify_execution(&bundle.summary, &execution?)) {
        Err(DebugError::Mismatch(divergence)) if matches_without_capture(executable, bundle, request) => {
            Err(DebugError::Mismatch(format!(
                "{divergence}\nnote: a replay without events and logs matches, so the run probably depends on uninitialized \
                 stack bytes, or on a side effect of a log statement's arguments\nhelp: initialize the buffer or padding \
                 that the differing event sends, or let `relaysim replay --log` name the statement"
            )))
        }
        result => result,
    }
}

fn matches_without_capture(executable: &Executable, bundle: &Bundle, request: RunRequest) -> bool {
    let request = RunRequest { capture: Capture::default(), ..request };
    bundle.divergent_summary.is_none()
        && (executable.execute(&request, &Cancellation::new()))
            .is_ok_and(|execution| verify_execution(&bundle.summary, &execution).is_ok())
}

fn read_frames(path: &Path, bundle: &Bundle, capture: Capture, on_frame: FrameCallback<'_>) -> Result<(), DebugError> {
    let convert_error = |error| DebugError::SavedTrace { path: path.into(), error };
    let mut reader = BufReader::new(File::open(path).and_then(zstd::Decoder::new).map_err(convert_error)?);
    protocol::read_preamble(&mut reader).map_err(convert_error)?;
    let (mut selector, mut buffer) = (EventSelector::new(capture.filter), Vec::new());
    loop {
        match Frame::read_from(&mut reader, &mut buffer).map_err(convert_error)? {
            Frame::Summary(summary) => {
                // The decoder verifies its checksum at the end of the stream.
                io::copy(&mut reader, &mut io::sink()).map_err(convert_error)?;
                return verify_summary(&bundle.summary, &summary)
                    .map_err(|_| convert_error(io::Error::other("it belongs to another run")));
            }
            // The events of a hang's unfinished poll are no part of its trace.
            Frame::Event(event)
                if !selector.select_event(&event) || event.index >= bundle.summary.counters.event_count => {}
            frame => on_frame(&frame)?,
        }
    }
}

pub(crate) fn verify_execution(expected: &RunSummary, execution: &Execution) -> Result<(), DebugError> {
    execution.check_required_layer(expected)?;
    let divergence =
        execution.describe_divergence(expected).filter(|_| !has_completed_hang(expected, &execution.summary));
    divergence.map_or(Ok(()), |divergence| Err(DebugError::Mismatch(divergence)))
}

fn verify_summary(expected: &RunSummary, actual: &RunSummary) -> Result<(), DebugError> {
    describe_divergence(expected, actual).map_or(Ok(()), |divergence| Err(DebugError::Mismatch(divergence)))
}

/// Returns the path of the full trace that belongs to the bundle at `bundle_path`.
pub fn get_trace_path(bundle_path: &Path) -> PathBuf {
    bundle_path.with_added_extension("trace")
}

/// Replays `bundle`, and atomically writes every event, payload, TLS secret and log line to `path` as compressed
/// protocol frames. A write error sets `cancellation`.
pub fn save_full_trace(
    executable: &Executable,
    bundle: &Bundle,
    path: &Path,
    cancellation: &Cancellation,
) -> Result<(), DebugError> {
    let create_encoder = || {
        let file = tempfile::Builder::new().make_in(path.with_file_name(""), |path| File::create_new(path))?;
        let mut encoder = zstd::Encoder::new(file, 1)?;
        encoder.include_checksum(true)?;
        encoder.write_all(protocol::PREAMBLE.as_bytes())?;
        Ok(BufWriter::new(encoder))
    };
    let mut writer = create_encoder().map_err(DebugError::Output)?;
    let capture =
        Capture { events: Some(EventWindow::default()), payloads: true, tls_secrets: true, ..Capture::default() };
    replay_frames(executable, bundle, capture, &RequiredOutput::default(), cancellation, &mut |frame| {
        frame.write_to(&mut writer).map_err(DebugError::Output)
    })?;
    let result = protocol::write_summary(&mut writer, &bundle.summary).and_then(|()| {
        let file = writer.into_inner()?.finish()?;
        file.as_file().sync_all()?;
        Ok(file.into_temp_path().persist(path)?)
    });
    result.map_err(DebugError::Output)
}
