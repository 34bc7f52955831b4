//! The ledger, store and worker of relaysim campaigns.
//!
//! A [`Ledger`] stores the verdicts and the state of `relaysim-scheduler`. A [`Worker`] reaches it, and the [`Store`]
//! of bundles, through a [`Coordinator`]. A [`LocalCampaign`] connects the three in one process.
//!
//! This crate links only SQLite and the local file system. `relaysim-farm` adds HTTP, and the drivers of PostgreSQL and S3.
#![forbid(unsafe_code)]

mod campaign;
mod diagnosis;
mod error;
mod ledger;

mod local;
pub mod protocol;
mod status_report;
pub mod store;
mod trials;
mod verdict_audit;
mod verified_build;
mod worker;

pub use campaign::{CampaignKey, CampaignRequest, CampaignSpec};
pub use diagnosis::{DiagnosisHandler, DiagnosisId, DiagnosisUpdate};
pub use error::{CampaignError, format_error};
pub use ledger::{
    CampaignHistory, CampaignProgress, CampaignStatus, ExchangeCommit, HighWaterMark, Ledger, ObsoleteBundle, Removal,
    RetentionPolicy, SchedulerHandover, SubmissionResponse, VerdictCursor, VerdictSelection,
};
pub use local::{LocalCampaign, OutputDirectory};
pub use protocol::Coordinator;
pub use relaysim_format::{SeedRange, SeedRangeError};
pub use relaysim_runner::{VerificationRate, VerificationRateError};
pub use relaysim_scheduler::{
    BACKGROUND_COMMAND_ID, BACKGROUND_DIVISOR, CampaignId, CampaignState, LeasePolicy, QuarantinedWorker, ResultSetId,
    RunningSeed, VerdictMismatch, WorkerActivity, WorkerStatus,
};
pub use status_report::{CampaignFiles, format_mismatch};
pub use store::Store;
pub use trials::{EncodedTrial, TrialRequest};
pub use verdict_audit::VerdictAudit;
pub use verified_build::VerifiedBuild;
pub use worker::{Worker, WorkerOptions};
