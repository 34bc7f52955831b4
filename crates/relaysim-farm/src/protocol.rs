//! The messages between a worker and its coordinator, independent of the transport.

use crate::{CampaignId, CampaignSpec, FarmError, SubmissionId};
use relaysim_format::{BuildId, Outcome, Verdict};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;

/// The limit on the leases that one request can name or acquire.
pub const MAX_LEASES_PER_WORKER: usize = 4096;

/// The expected run time of the leases that wait for each core. Longer runs are not prefetched.
pub const PREFETCH_DURATION: Duration = Duration::from_millis(100);

/// Identifies one lease of one seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseId {
    /// The submission that requested the seed.
    pub submission_id: SubmissionId,
    /// The seed.
    pub seed: u64,
    /// Greater than the token of every earlier lease of the seed. The ledger accepts only the latest,
    /// or for a straggler the first result of the latest two.
    pub fencing_token: i64,
}

/// The expiring right to report one attempt of a seed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    /// The identifier to renew and report with.
    pub id: LeaseId,
    /// The campaign of the seed.
    pub campaign_id: CampaignId,
    /// The digest of its spec. A ledger that was emptied or restored can reuse `campaign_id` for another spec.
    pub spec_digest: String,
    /// Whether the seed runs twice even if it passes.
    pub is_sampled: bool,
    /// The CPU time within one poll that ends the seed's first execution.
    pub hang_timeout: Duration,
    /// The earlier execution to compare with.
    pub provisional_outcome: Option<ProvisionalOutcome>,
}

/// An execution that another must confirm before the verdict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProvisionalOutcome {
    /// Its result.
    pub outcome: Outcome,
    /// Its bundle, which cannot be regenerated if the other execution differs.
    pub bundle_key: String,
    /// The wall time of the provisional executions that this one replaced.
    #[serde(default)]
    pub replaced_wall_seconds: f64,
}

/// How an attempt ended. Any bundle that it names is already durable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptResult {
    /// The seed is decided.
    Verdict(Verdict),
    /// The seed must run again.
    Provisional(ProvisionalOutcome),
    /// The infrastructure failed with this error. The seed is retried.
    Failed(String),
    /// The test, a parameter or the schedule is invalid. The submission stops.
    UsageError(String),
    /// The worker returns the lease without a result.
    Released,
}

/// A worker's results, heartbeat and demand for work. Sending it twice never records a result twice.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExchangeRequest {
    /// The worker's unique name.
    pub worker: String,
    /// Ended attempts.
    pub results: Vec<(LeaseId, AttemptResult)>,
    /// The leases to renew.
    pub held_leases: Vec<LeaseId>,
    /// The maximum number of new leases.
    pub requested_lease_count: usize,
    /// How many of those would wait for a core. The ledger grants them only for submissions with short runs.
    pub prefetch_count: usize,
}

/// The answer to an [`ExchangeRequest`], sent after the commit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExchangeResponse {
    /// New leases.
    pub leases: Vec<Lease>,
    /// The leases of the request that are not current. Their results were ignored, and their attempts should stop.
    pub stale_leases: Vec<LeaseId>,
    /// The time after which a new or renewed lease expires.
    pub lease_duration: Duration,
    /// The time until the next request of a worker that got fewer leases than it requested.
    pub poll_interval: Duration,
    /// Whether any submission has a seed left to run, now or after a lease expires.
    pub has_active_submission: bool,
}

/// A worker's access to the ledger and the store. An implementation retries transient errors itself.
pub trait Coordinator: Send + Sync + 'static {
    /// Commits the results of `request`, renews its leases and grants new ones. An error stops the worker.
    fn exchange_leases(
        &self,
        request: ExchangeRequest,
    ) -> impl Future<Output = Result<ExchangeResponse, FarmError>> + Send;

    /// Returns the spec of a campaign, which never changes.
    fn fetch_spec(&self, campaign_id: CampaignId) -> impl Future<Output = Result<CampaignSpec, FarmError>> + Send;

    /// Returns the path of a local executable file whose digest is `build_id`.
    fn fetch_build(&self, build_id: BuildId) -> impl Future<Output = Result<PathBuf, FarmError>> + Send;

    /// Returns the directory in the store for the bundles of a campaign's verdicts.
    fn format_failure_prefix(&self, campaign_id: CampaignId) -> String;

    /// Returns after `bytes` is durable under `key`.
    fn save_bundle(&self, key: &str, bytes: Vec<u8>) -> impl Future<Output = Result<(), FarmError>> + Send;

    /// Returns the bundle saved under `key`, or `None` if it does not exist.
    fn load_bundle(&self, key: &str) -> impl Future<Output = Result<Option<Vec<u8>>, FarmError>> + Send;
}
