//! The error type of this crate.

use relaysim_format::BuildId;
use relaysim_runner::AttemptError;
use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;

/// Why an analysis has no result.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes its variant and fields")]
pub enum DebugError {
    #[error("the run differs from the bundle's record\n{0}")]
    Mismatch(String),
    #[error("the bundle records {0}, which cannot be shrunk")]
    NotShrinkable(&'static str),
    #[error("the bundle records {0}, which --causality cannot analyse")]
    NotBranchable(&'static str),
    #[error(
        "the build's version of relaysim has no task lists; upgrade the relaysim crate, and record the failure again \
         with `cargo relaysim recheck`"
    )]
    UnsupportedTaskList,
    #[error("event {index} has a type that this release does not know; upgrade relaysim")]
    UnknownEvent { index: u64 },
    #[error(transparent)]
    Attempt(#[from] AttemptError),
    #[error("the timeout passed before the branches had ended")]
    BranchTimeout,
    #[error(
        "two executions of seed {seed} of build {build_id:.12} differ; `cargo relaysim run --verify all` finds where"
    )]
    Nondeterminism { build_id: BuildId, seed: u64 },
    #[error(
        "build {build_id:.12} cannot run seed {seed}{}: {message}",
        if *has_schedule { " with the faults that the other build drew" } else { "" }
    )]
    RejectedInput { build_id: BuildId, seed: u64, has_schedule: bool, message: String },
    #[error("the farm did not run the trials: {0}")]
    Farm(String),
    #[error("cannot read the saved trace {path}: {error}; without that file, the trace is regenerated")]
    SavedTrace { path: PathBuf, error: io::Error },
    #[error("cannot write the output: {0}")]
    Output(io::Error),
    #[error("cannot use a temporary file: {0}")]
    TemporaryFile(io::Error),
    #[error("cannot start the debugger {program}: {error}; install it, or name another with --debugger")]
    DebuggerUnavailable { program: String, error: io::Error },
    #[error("the debugger {program} failed ({status}) before the end of the run")]
    DebuggerFailed { program: String, status: ExitStatus },
}

impl DebugError {
    pub(crate) const SHORT_HANG_DESCRIPTION: &str = "a hang in a poll that is too short to interrupt on this machine";
}
