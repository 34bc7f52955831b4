//! A completed execution, and how it is read from the output of a run's process.

use crate::log_tail::LogTail;
use crate::{AttemptError, describe_divergence};
use relaysim_format::protocol::{self, Frame, LogLine};
use relaysim_format::{RunResult, RunSummary, ShardAssignment, ShardProfile, SnapshotState};
use std::io::{self, BufReader};
use std::time::Duration;

pub(crate) const READ_BUFFER_BYTES: usize = 64 << 10;

/// Explains a mismatch in which one execution lacked the guard's kernel layers, as every user-mode emulator does.
pub const EMULATOR_HINT: &str = "probable cause: one execution ran under an emulator, whose arithmetic can differ from \
    the hardware's, as QEMU's does in the sign of a NaN; replay it natively";

/// A completed execution.
#[derive(Clone, Debug)]
pub struct Execution {
    /// The deterministic outcome.
    pub summary: RunSummary,
    /// The last 128 KiB of output.
    pub log_tail: Vec<LogLine>,
    /// The guard's kernel layers that were unavailable. Without them, an escape that bypasses libc goes undetected.
    pub missing_layers: Vec<String>,
    /// The time from the start of the process, or of its probe, to its exit.
    pub wall_time: Duration,
    /// What a probe has added to the spec of the request.
    pub shard_assignment: Option<ShardAssignment>,
    /// With several shards: where the time went.
    pub shard_profile: Option<Box<ShardProfile>>,
}

impl Execution {
    /// Creates an execution that has nothing but `summary`.
    pub fn new(summary: RunSummary) -> Self {
        let (log_tail, missing_layers, wall_time, shard_assignment, shard_profile) = Default::default();
        Self { summary, log_tail, missing_layers, wall_time, shard_assignment, shard_profile }
    }

    /// As [`describe_divergence`], with the probable cause if this execution was emulated.
    pub fn describe_divergence(&self, expected: &RunSummary) -> Option<String> {
        let divergence = describe_divergence(expected, &self.summary)?;
        Some(if self.missing_layers.is_empty() { divergence } else { format!("{divergence}\n{EMULATOR_HINT}") })
    }

    /// Returns an error if a missing guard layer explains why this execution differs from `expected`.
    pub fn check_required_layer(&self, expected: &RunSummary) -> Result<(), AttemptError> {
        // An emulator without a vDSO does not list that layer, but it lists the others.
        if let Some(layer) = expected.get_failure().and_then(|failure| failure.required_layer.clone())
            && !self.missing_layers.is_empty()
            && describe_divergence(expected, &self.summary).is_some()
        {
            return Err(AttemptError::MissingLayer(layer));
        }
        Ok(())
    }
}

/// What the last frame of a process reports.
pub(crate) enum Ending {
    Summary(Box<Execution>),
    Snapshot(SnapshotState),
}

impl Ending {
    pub(crate) fn into_execution(self) -> io::Result<Execution> {
        match self {
            Self::Summary(execution) => Ok(*execution),
            Self::Snapshot(_) => Err(io::Error::other("unexpected Snapshot frame")),
        }
    }
}

/// Reads the `output` of a run that another program, such as a debugger, supervises.
pub fn read_summary(output: impl io::Read, mut on_frame: impl FnMut(&Frame<'_>)) -> io::Result<RunSummary> {
    Ok(read_frames(output, &mut on_frame)?.into_execution()?.summary)
}

pub(crate) fn read_frames(output: impl io::Read, on_frame: &mut dyn FnMut(&Frame<'_>)) -> io::Result<Ending> {
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, output);
    protocol::read_preamble(&mut reader)?;
    read_buffered_frames(reader, on_frame, None)
}

/// Reads the frames after the preamble. With `encoded_pass`, that gets the summary of a pass, and the result an empty one.
pub(crate) fn read_buffered_frames(
    mut reader: impl io::BufRead,
    on_frame: &mut dyn FnMut(&Frame<'_>),
    encoded_pass: Option<&mut Vec<u8>>,
) -> io::Result<Ending> {
    let (mut buffer, mut log_tail, mut missing_layers) = (Vec::new(), LogTail::default(), Vec::new());
    let (mut shard_assignment, mut shard_profile) = (None, None);
    let summary = loop {
        let frame = match (Frame::read_unless_pass(&mut reader, &mut buffer)?, &encoded_pass) {
            (None, None) => break protocol::decode_summary(&buffer)?,
            (None, Some(_)) => {
                *encoded_pass.expect("the pattern has matched") = buffer;
                break RunSummary { result: RunResult::Passed, ..RunSummary::from_usage_error(String::new()) };
            }
            (Some(Frame::Summary(summary)), _) => break *summary,
            (Some(Frame::Snapshot(state)), _) => return Ok(Ending::Snapshot(state)),
            (Some(frame), _) => frame,
        };
        on_frame(&frame);
        match frame {
            Frame::Log(line) => log_tail.push(line),
            Frame::MissingLayers(names) => missing_layers = names,
            Frame::ShardAssignment(assignment) => shard_assignment = Some(assignment),
            Frame::ShardProfile(profile) => shard_profile = Some(Box::new(profile)),
            _ => {}
        }
    };
    let log_tail = log_tail.into_lines();
    let execution = Execution { log_tail, missing_layers, shard_assignment, shard_profile, ..Execution::new(summary) };
    Ok(Ending::Summary(Box::new(execution)))
}
