//! The messages between a worker and its coordinator, independent of the transport.

use crate::{CampaignError, CampaignId, CampaignSpec, SubmissionId, VerifiedBuild};
use relaysim_format::{BuildId, Outcome, RunRequest, RunSummary, TimedOutRun, Verdict};
use relaysim_runner::Execution;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// The limit on the leases that one request can name or acquire.
pub const MAX_LEASES_PER_WORKER: usize = 4096;

/// The limit on the length of a worker's name.
pub const MAX_WORKER_NAME_BYTES: usize = 200;

/// The expected run time of the leases that wait for each core. Longer runs are not prefetched.
pub const PREFETCH_DURATION: Duration = Duration::from_millis(100);

/// Identifies one lease of one seed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseId {
    /// The submission that requested the seed.
    pub submission_id: SubmissionId,
    /// The seed.
    pub seed: u64,
    /// Greater than the token of every earlier lease of the seed.
    pub fencing_token: i64,
    /// A random value. A ledger that was emptied or rolled back can repeat the other fields.
    pub nonce: u32,
    /// Identifies the spec once the lease has ended, so that a late result is compared only with runs of that spec.
    #[serde(default)]
    pub spec_checksum: u32,
}

/// Returns the [`LeaseId::spec_checksum`] of the spec with `spec_digest`.
pub(crate) fn compute_spec_checksum(spec_digest: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(spec_digest.as_bytes()) as u32
}

/// The expiring right to report one attempt of a seed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    /// The identifier to renew and report with.
    pub id: LeaseId,
    /// The campaign of the seed.
    pub campaign_id: CampaignId,
    /// The digest of its spec. A ledger that was emptied or restored can reuse `campaign_id` for another spec.
    pub spec_digest: String,
    /// Whether the seed runs twice even if it passes.
    pub is_sampled: bool,
    /// Whether the seed already has a verdict, with which the result is only compared.
    #[serde(default)]
    pub is_audit: bool,
    /// Whether the seed also runs on one shard, if its campaign has several.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub compares_one_shard: bool,
    /// The CPU time within one poll that ends the seed's first execution.
    pub hang_timeout: Duration,
    /// The submission's run timeout, if it sets one.
    pub run_timeout: Option<Duration>,
    /// The fencing tokens of the seed's earlier leases that are still current.
    pub concurrent_tokens: Vec<i64>,
    /// The earlier execution to compare with.
    pub provisional_outcome: Option<ProvisionalOutcome>,
    /// An execution that ran concurrently with `provisional_outcome`, or differed from it. The holder compares the two,
    /// and executes the seed only if they do not decide it.
    pub concurrent_outcome: Option<ProvisionalOutcome>,
}

/// An execution that another must confirm before the verdict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProvisionalOutcome {
    /// Its result.
    pub outcome: Outcome,
    /// Its bundle, which cannot be regenerated if the other execution differs. Empty if an audit has none.
    pub bundle_key: String,
    /// The wall time of the provisional executions that this one replaced.
    #[serde(default)]
    pub replaced_wall_seconds: f64,
    /// If it differs from the provisional outcome of its lease: the worker of that one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contradicted_worker: Option<String>,
}

impl ProvisionalOutcome {
    /// Describes an execution that neither replaced nor contradicted another.
    pub fn new(outcome: Outcome, bundle_key: String) -> Self {
        Self { outcome, bundle_key, replaced_wall_seconds: 0.0, contradicted_worker: None }
    }

    /// Returns whether it has failed, or differs from the execution before it.
    pub(crate) fn is_failure(&self) -> bool {
        self.outcome.failure.is_some() || self.contradicted_worker.is_some()
    }
}

/// What the provisional bundle of a failure lacks to describe its execution.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailureOrigin {
    /// The lease of the execution.
    pub lease_id: LeaseId,
    worker: String,
    wall_seconds: f64,
    missing_guard_layers: Vec<String>,
    contradicted_worker: Option<String>,
}

impl FailureOrigin {
    /// Returns `None` unless `provisional` is a failure.
    pub(crate) fn new(lease_id: LeaseId, provisional: &ProvisionalOutcome) -> Option<Self> {
        let ProvisionalOutcome { outcome, contradicted_worker, .. } = provisional;
        provisional.is_failure().then(|| Self {
            lease_id,
            worker: outcome.worker.clone(),
            wall_seconds: outcome.wall_seconds,
            missing_guard_layers: outcome.missing_guard_layers.clone(),
            contradicted_worker: contradicted_worker.clone(),
        })
    }

    /// Returns the report of the execution whose bundle has `summary`.
    pub fn into_report(self, summary: &RunSummary) -> Result<(LeaseId, AttemptResult), CampaignError> {
        let Self { lease_id, worker, wall_seconds, missing_guard_layers, contradicted_worker } = self;
        let outcome = Outcome::from_summary(summary, Duration::ZERO, &worker).map_err(CampaignError::InvalidInput)?;
        let outcome = Outcome { wall_seconds, missing_guard_layers, ..outcome };
        let provisional = ProvisionalOutcome::new(outcome, crate::store::format_provisional_key(lease_id));
        Ok((lease_id, AttemptResult::Provisional(ProvisionalOutcome { contradicted_worker, ..provisional })))
    }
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
    /// Like `Failed`, after an execution had ended.
    Unsaved {
        /// That execution, which has no bundle. The seed's verdict is still compared with it.
        outcome: Outcome,
        /// Why the attempt failed.
        error: String,
    },
    /// The test, a parameter or the schedule is invalid for this seed, which is not retried.
    UsageError(String),
    /// The execution exceeded the run timeout. The seed is not retried.
    RunTimeout(TimedOutRun),
    /// The worker returns the lease without a result.
    Released,
}

impl AttemptResult {
    pub(crate) fn get_outcome(&self) -> Option<&Outcome> {
        match self {
            Self::Verdict(Verdict { outcome, .. })
            | Self::Provisional(ProvisionalOutcome { outcome, .. })
            | Self::Unsaved { outcome, .. } => Some(outcome),
            _ => None,
        }
    }
}

/// The version of a relaysim program. The default is that of this program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseVersion(pub String);

impl Default for ReleaseVersion {
    fn default() -> Self {
        Self(env!("CARGO_PKG_VERSION").into())
    }
}

impl ReleaseVersion {
    /// Returns the version of the workers and clients that send none.
    pub fn create_initial() -> Self {
        Self("0.1.0".into())
    }

    /// Fails unless the process that `peer` describes has the version of this program.
    pub fn check_peer(&self, peer: &str) -> Result<(), CampaignError> {
        let (Self(actual), Self(expected)) = (self, Self::default());
        let format_message =
            || format!("{peer} has relaysim {actual:?} instead of {expected:?}; a farm needs one release everywhere");
        if *actual == expected { Ok(()) } else { Err(CampaignError::InvalidInput(format_message())) }
    }
}

/// A worker's results, heartbeat and demand for work. Sending it twice never records a result twice.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExchangeRequest {
    /// The worker's version.
    #[serde(default = "ReleaseVersion::create_initial")]
    pub version: ReleaseVersion,
    /// The worker's unique name.
    pub worker: String,
    /// A random value that distinguishes processes with one name.
    #[serde(default)]
    pub instance_id: u32,
    /// Whether this is the last request of the process.
    #[serde(default)]
    pub is_exiting: bool,
    /// Ended attempts.
    pub results: Vec<(LeaseId, AttemptResult)>,
    /// The leases to renew.
    pub held_leases: Vec<LeaseId>,
    /// The maximum number of new leases.
    pub requested_lease_count: usize,
    /// How many of those would wait for a core. The ledger grants them only for submissions with short runs.
    pub prefetch_count: usize,
    /// The submissions of which the worker takes no further lease, because it still waits for their build.
    #[serde(default)]
    pub excluded_submissions: Vec<SubmissionId>,
}

/// The answer to an [`ExchangeRequest`], sent after the commit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExchangeResponse {
    /// New leases.
    pub leases: Vec<Lease>,
    /// The leases of the request that are not current. Their results decide no verdict, and their runs should stop.
    pub stale_leases: Vec<LeaseId>,
    /// Whether another live process has the worker's name. Then all leases are stale, and the worker must rename itself.
    pub is_name_taken: bool,
    /// The current default of the run timeout, for the submission of each held or new lease.
    pub default_run_timeouts: Vec<(SubmissionId, Duration)>,
    /// The time after which a new or renewed lease expires.
    pub lease_duration: Duration,
    /// The time until the next request of a worker that got fewer leases than it requested.
    pub poll_interval: Duration,
    /// Whether any submission has a seed left to run, now or after a lease expires.
    pub has_active_submission: bool,
}

/// A worker's access to the ledger and the store. An implementation retries transient errors itself.
pub trait Coordinator: Send + Sync + 'static {
    /// Returns whether the bundles of passing seeds are saved too.
    fn saves_passes(&self) -> bool {
        false
    }

    /// Wraps the `execution` of `request`, which starts when it is polled. A load generator returns a recording instead.
    fn intercept_execution<E: Send>(
        &self,
        _request: &RunRequest,
        execution: impl Future<Output = Result<Execution, E>> + Send,
    ) -> impl Future<Output = Result<Execution, E>> + Send {
        execution
    }

    /// Commits the results of `request`, renews its leases and grants new ones. An error stops the worker.
    fn exchange_leases(
        &self,
        request: ExchangeRequest,
    ) -> impl Future<Output = Result<ExchangeResponse, CampaignError>> + Send;

    /// Returns the spec of a campaign, which never changes.
    fn fetch_spec(&self, campaign_id: CampaignId) -> impl Future<Output = Result<CampaignSpec, CampaignError>> + Send;

    /// Returns the local copy of a build, which remains while the result is held.
    fn fetch_build(&self, build_id: BuildId) -> impl Future<Output = Result<Arc<VerifiedBuild>, CampaignError>> + Send;

    /// Returns the directory in the store for the bundles of a campaign's verdicts.
    fn format_failure_prefix(&self, campaign_id: CampaignId) -> String;

    /// Returns after `bytes` is durable under `key`. With an `origin`, a farm also records the execution, whose
    /// result may never arrive.
    fn save_bundle(
        &self,
        key: &str,
        bytes: Vec<u8>,
        origin: Option<FailureOrigin>,
    ) -> impl Future<Output = Result<(), CampaignError>> + Send;

    /// Returns the bundle saved under `key`, or `None` if it does not exist.
    fn load_bundle(&self, key: &str) -> impl Future<Output = Result<Option<Vec<u8>>, CampaignError>> + Send;
}
