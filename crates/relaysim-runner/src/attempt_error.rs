//! Why an attempt has no result.

use crate::escape_control_characters;
use relaysim_format::{TimedOutRun, protocol};
use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

/// An attempt that produced no usable summary. It is no verdict on the seed.
#[derive(Debug, thiserror::Error)]
pub enum AttemptError {
    /// The [`Cancellation`](crate::Cancellation) was set.
    #[error("the execution was cancelled")]
    Cancelled,
    /// The execution exceeded its [`RunTimeout`](crate::RunTimeout).
    #[error("the run exceeded its timeout of {:?} of CPU time", Duration::from_millis(.0.run_timeout_ms))]
    RunTimeout(TimedOutRun),
    /// Another process sent the signal with which the runner enforces a [`RunTimeout`](crate::RunTimeout).
    #[error("{}", protocol::INTERRUPTION_MESSAGE)]
    Interrupted,
    /// The process could not be started.
    #[error("cannot execute {program}: {error}")]
    Spawn {
        /// The build or the runner command.
        program: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// The run failed, and the build's line tables could not be read.
    #[error("cannot read {path} to locate the run's failure: {error}")]
    UnreadableBuild {
        /// The build.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// The build is for another architecture or operating system.
    #[error(
        "the build is for {architecture} Linux, and qemu-{architecture} is not installed. On Linux, install the package \
         qemu-user. On another system, run relaysim in a Linux container or virtual machine, or start the build in one \
         with --runner"
    )]
    MissingEmulator {
        /// The build's architecture.
        architecture: &'static str,
    },
    /// The run lacked the guard layer that detected the recorded failure.
    #[error(
        "the recorded failure cannot recur here: only the guard's {} layer detects it, and this emulator or kernel \
         lacks that layer; replay it natively on Linux",
        escape_control_characters(.0)
    )]
    MissingLayer(String),
    /// The machine refuses these layers of the guard, and no runner command explains that.
    #[error("this machine refuses layers of the guard, so an escape could pass: {}; `--runner env` accepts that", .0.join(", "))]
    RefusedLayers(Vec<String>),
    /// The request has a branch, and the build is older than that feature.
    #[error(
        "the build's version of relaysim has no branches; upgrade the relaysim crate, and record the failure again with `cargo relaysim recheck`"
    )]
    UnsupportedBranch,
    /// The run cannot pause, for the given reason.
    #[error("{0}")]
    UnsupportedSnapshot(&'static str),
    /// A snapshot or its fork ended early, or its output is invalid.
    #[error("the process of a snapshot failed, as it does when `relaysim open` exits or memory runs out: {0}")]
    Snapshot(io::Error),
    /// The process ended early, for example by `SIGKILL`.
    #[error("the process ended without a result ({status}){}", format_stderr(.stderr))]
    NoSummary {
        /// How it ended.
        status: ExitStatus,
        /// The end of its standard error.
        stderr: String,
    },
    /// The output is invalid, or a pipe failed.
    #[error("cannot read the output of the run: {0}")]
    Protocol(io::Error),
}

fn format_stderr(stderr: &str) -> String {
    if stderr.is_empty() { String::new() } else { format!(": {}", escape_control_characters(stderr)) }
}
