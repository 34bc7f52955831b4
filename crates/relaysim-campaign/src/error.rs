//! Infrastructure errors. None of them is a verdict.

use sqlx::migrate::MigrateError;
use std::path::PathBuf;

/// Follows the name of a campaign in [`CampaignError::NotFound`], and thus in a coordinator's response.
pub(crate) const PRUNED_SUFFIX: &str = ", which was pruned,";

/// A failure of the ledger, the store or a worker.
#[derive(Debug, thiserror::Error)]
pub enum CampaignError {
    /// A database operation failed.
    #[error("ledger operation failed: {0}")]
    Database(sqlx::Error),
    /// The schema cannot be brought to this release's version.
    #[error("cannot migrate the ledger's schema: {0}")]
    Migration(MigrateError),
    /// A newer release has migrated the schema to this version.
    #[error("a newer relaysim wrote version {0} of the ledger's schema; upgrade, or use another directory or database")]
    NewerSchema(i64),
    /// A JSON column cannot be decoded.
    #[error("the ledger contains an invalid record")]
    InvalidRecord(#[from] serde_json::Error),
    /// The ledger contradicts itself, or an earlier answer.
    #[error("the ledger was damaged, rolled back or replaced: {0}")]
    InconsistentLedger(String),
    /// A seed column cannot be decoded.
    #[error("the ledger contains the invalid seed {0:?}")]
    InvalidSeed(String),
    /// An object cannot be saved, loaded or deleted.
    #[error("store operation failed: {0}")]
    Store(object_store::Error),
    /// A local file or directory cannot be used.
    #[error("cannot access {}", path.display())]
    File {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        source: std::io::Error,
    },
    /// The body of a response cannot be written locally.
    #[error("cannot save the download")]
    Download(#[source] std::io::Error),
    /// A build cannot be written to or verified in a local directory.
    #[error(transparent)]
    Storage(#[from] relaysim_runner::StorageError),
    /// A blocking task panicked or was cancelled.
    #[error(transparent)]
    Task(#[from] tokio::task::JoinError),
    /// The named campaign, build or bundle does not exist.
    #[error("{0} does not exist on this farm")]
    NotFound(String),
    /// The store lacks the named build or bundle, although it was saved. A retry can succeed.
    #[error("{0} is in the ledger, but missing from the store; after a change of stores, run `farm copy-store`")]
    MissingObject(String),
    /// A stored build or bundle does not match its digest.
    #[error("{0}")]
    DamagedObject(String),
    /// A request or a setting is invalid.
    #[error("{0}")]
    InvalidInput(String),
    /// A service cannot be reached. A retry can succeed.
    #[error("{0}")]
    Unavailable(String),
    /// A coordinator answered with an error that no retry changes.
    #[error("the coordinator answered {status}: {message}")]
    Refused {
        /// The HTTP status.
        status: u16,
        /// The body of the response.
        message: String,
    },
    /// The worker stopped, because it completes no attempt.
    #[error("worker {worker} stopped after {attempt_count} consecutive failed attempts; the last error: {last_error}")]
    WorkerUnhealthy {
        /// The worker's name.
        worker: String,
        /// The number of consecutive failed attempts.
        attempt_count: usize,
        /// The error of the last attempt.
        last_error: String,
    },
}

impl CampaignError {
    /// Returns whether the cause is the caller's input and not the infrastructure.
    pub fn is_usage_error(&self) -> bool {
        matches!(self, Self::NotFound(_) | Self::InvalidInput(_) | Self::Refused { .. })
    }

    /// Returns whether the requested campaign, build or bundle does not exist.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::NotFound(_) | Self::Refused { status: 404, .. })
    }

    /// Returns whether a prune has deleted the requested campaign.
    pub fn is_pruned(&self) -> bool {
        self.is_not_found() && self.to_string().contains(PRUNED_SUFFIX)
    }
}

/// Formats `error` with its chain of sources.
pub fn format_error(error: &(dyn std::error::Error + 'static)) -> String {
    itertools::join(std::iter::successors(Some(error), |error| error.source()), ": ")
}

// The messages of these errors include their sources, so `#[from]` would print each source twice.
impl From<sqlx::Error> for CampaignError {
    fn from(error: sqlx::Error) -> Self {
        Self::Database(error)
    }
}

impl From<object_store::Error> for CampaignError {
    fn from(error: object_store::Error) -> Self {
        Self::Store(error)
    }
}

impl From<relaysim_scheduler::DecodeError> for CampaignError {
    fn from(error: relaysim_scheduler::DecodeError) -> Self {
        Self::InconsistentLedger(error.to_string())
    }
}

impl From<MigrateError> for CampaignError {
    fn from(error: MigrateError) -> Self {
        match error {
            MigrateError::VersionMissing(version) => Self::NewerSchema(version),
            error => Self::Migration(error),
        }
    }
}
