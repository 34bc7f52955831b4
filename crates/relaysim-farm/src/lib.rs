//! The ledger, store and worker of relaysim campaigns.
//!
//! A [`Ledger`] leases seeds to workers and keeps one verdict per seed. A [`Worker`] reaches it, and the [`Store`]
//! of bundles, through a [`Coordinator`]. A [`LocalCampaign`] connects the three in one process.
#![forbid(unsafe_code)]

mod campaign;
mod error;
mod ledger;
mod local;
pub mod protocol;
mod seed_range;
mod store;
mod verification;
mod worker;

pub use campaign::{CampaignId, CampaignSpec, Submission, SubmissionId, SubmissionRequest};
pub use error::FarmError;
pub use ledger::{AbandonedSeed, ExchangeCommit, LeasePolicy, Ledger, SubmissionStatus, VerdictCursor};
pub use local::{LocalCampaign, OutputDirectory};
pub use protocol::Coordinator;
pub use seed_range::{SeedRange, SeedRangeError};
pub use store::Store;
pub use verification::{VerificationRate, VerificationRateError};
pub use worker::{Worker, WorkerOptions};
