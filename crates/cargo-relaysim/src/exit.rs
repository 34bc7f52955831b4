//! Exit codes, and errors that carry one.

use relaysim_build::BuildError;
use relaysim_campaign::CampaignError;
use relaysim_debug::DebugError;

pub(crate) const EXIT_CODE_HELP: &str = "Exit codes:
  0  every seed passed, apart from known failures, or the replay matched its record
  1  a seed failed
  2  invalid usage or input
  3  a trace hash mismatch
  4  the campaign is incomplete, or the infrastructure failed
  125  `recheck` cannot test the working tree, so `git bisect run` skips the commit";

/// The exit code of a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExitStatus {
    /// Every seed passed, or the replay matched its record.
    Success = 0,
    /// A seed failed.
    SeedFailed = 1,
    /// The usage or an input is invalid.
    Usage = 2,
    /// Two executions of one seed gave different trace hashes.
    HashMismatch = 3,
    /// The campaign is incomplete, or the infrastructure failed.
    Incomplete = 4,
    /// `recheck` cannot test the working tree. `git bisect run` skips such a commit.
    Untestable = 125,
}

/// An error that ends a command. It is printed with its chain of sources.
#[derive(Debug)]
pub struct CommandError {
    /// The exit code.
    pub status: ExitStatus,
    /// What happened.
    pub cause: anyhow::Error,
}

impl CommandError {
    /// Creates an error with exit code 2.
    pub fn from_usage(cause: impl Into<anyhow::Error>) -> Self {
        Self { status: ExitStatus::Usage, cause: cause.into() }
    }

    /// Creates an error with exit code 4.
    pub fn from_infrastructure(cause: impl Into<anyhow::Error>) -> Self {
        Self { status: ExitStatus::Incomplete, cause: cause.into() }
    }
}

impl From<BuildError> for CommandError {
    fn from(error: BuildError) -> Self {
        match &error {
            BuildError::Io { cause, .. } if cause.raw_os_error().is_some() => Self::from_infrastructure(error),
            _ => Self::from_usage(error),
        }
    }
}

impl From<DebugError> for CommandError {
    fn from(error: DebugError) -> Self {
        let status = match error {
            DebugError::Mismatch(_) | DebugError::Nondeterminism { .. } => ExitStatus::HashMismatch,
            DebugError::Attempt(_)
            | DebugError::Farm(_)
            | DebugError::Output(_)
            | DebugError::TemporaryFile(_)
            | DebugError::DebuggerFailed { .. } => ExitStatus::Incomplete,
            _ => ExitStatus::Usage,
        };
        Self { status, cause: error.into() }
    }
}

impl From<CampaignError> for CommandError {
    fn from(error: CampaignError) -> Self {
        if error.is_usage_error() { Self::from_usage(error) } else { Self::from_infrastructure(error) }
    }
}

/// The result of a subcommand.
pub type CommandResult<T = ExitStatus> = Result<T, CommandError>;
