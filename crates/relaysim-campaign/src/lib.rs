//! The ledger, store and worker of relaysim campaigns.
//!
//! A [`Ledger`] leases seeds to workers and keeps one verdict per seed. A [`Worker`] reaches it, and the [`Store`]
//! of bundles, through a [`Coordinator`]. A [`LocalCampaign`] connects the three in one process.
//!
//! This crate links only SQLite and the local file system. `relaysim-farm` adds HTTP, and the drivers of PostgreSQL and S3.
#![forbid(unsafe_code)]

mod campaign;
mod error;
mod ledger;
mod limits;
mod local;
pub mod protocol;
mod status_report;
pub mod store;
mod verdict_audit;
mod verified_build;
mod worker;

pub use campaign::{CampaignId, CampaignSpec, Submission, SubmissionId, SubmissionRequest};
pub use error::CampaignError;
pub use error::format_error;
pub use ledger::HighWaterMark;
pub use ledger::{
    ExchangeCommit, LeasePolicy, Ledger, QuarantinedWorker, Removal, RetentionPolicy, RunningSeed, SubmissionHistory,
    SubmissionProgress, SubmissionResponse, SubmissionState, SubmissionStatus, VerdictConflict, VerdictCursor,
    WorkerState, WorkerStatus,
};
pub use local::{LocalCampaign, OutputDirectory};
pub use protocol::Coordinator;
pub use relaysim_format::{SeedRange, SeedRangeError};
pub use relaysim_runner::{VerificationRate, VerificationRateError};
pub use status_report::CampaignFiles;
pub use store::Store;
pub use verdict_audit::VerdictAudit;
pub use verified_build::VerifiedBuild;
pub use worker::{Worker, WorkerOptions};
