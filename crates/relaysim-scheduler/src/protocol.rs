//! The messages between a worker and the scheduler, independent of the transport.

use crate::encoding::is_default;
use crate::{Batch, Execution, Requirement, SeedSet};
use relaysim_format::{BuildId, TimedOutRun};
use relaysim_runner::VerificationRate;
use relaysim_runner::verdict_policy::{NAME_SEPARATOR, get_machine_name};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A result set's key in one ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ResultSetId(pub i64);

/// A campaign's key in one ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CampaignId(pub i64);

/// Returns a name with the machine name of `worker_name`, for the process with `session_id`.
pub fn format_unique_name(worker_name: &str, session_id: u32) -> String {
    format!("{}{NAME_SEPARATOR}{session_id:08x}", get_machine_name(worker_name))
}

/// How the seeds of a result set run. Its active campaigns agree on all of this.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultSetOptions {
    /// The digest of the spec. A ledger that was emptied or restored can reuse a [`ResultSetId`] for another spec.
    pub spec_digest: String,
    /// The build of the spec.
    pub build_id: BuildId,
    /// The expected time that a worker needs to get the build.
    pub download_time: Duration,
    /// The number of cores that an execution uses. It is 0 for a task that mostly waits for other campaigns.
    pub shard_count: u32,
    /// The passes that run twice. `None` if the seeds are indexes of trials, of which each runs once.
    pub verification_rate: Option<VerificationRate>,
    /// The CPU time within one poll that ends a seed's first execution.
    pub hang_timeout: Duration,
    /// The CPU time that ends an execution without a verdict. The default depends on the median passing run.
    pub run_timeout: Option<Duration>,
}

impl Default for ResultSetOptions {
    fn default() -> Self {
        Self {
            spec_digest: String::new(),
            build_id: BuildId([0; 32]),
            download_time: Duration::ZERO,
            shard_count: 1,
            verification_rate: Some(VerificationRate::DEFAULT),
            hang_timeout: relaysim_format::RunRequest::DEFAULT_HANG_TIMEOUT,
            run_timeout: None,
        }
    }
}

impl ResultSetOptions {
    /// Returns the [`LeaseId::spec_checksum`] of its leases.
    pub fn compute_spec_checksum(&self) -> u32 {
        xxhash_rust::xxh3::xxh3_64(self.spec_digest.as_bytes()) as u32
    }

    /// Returns whether the seeds are indexes of trials. The first result of each stands, and none is compared.
    pub fn has_trials(&self) -> bool {
        self.verification_rate.is_none()
    }

    /// Returns what the verdict of `seed` needs.
    pub fn get_requirement(&self, seed: u64) -> Requirement {
        match self.verification_rate {
            None => Requirement::SingleExecution,
            Some(rate) if rate.includes_seed(seed) => Requirement::ConfirmAll,
            Some(_) => Requirement::ConfirmFailure,
        }
    }
}

/// Identifies one lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId {
    /// Greater than the token of every earlier lease.
    pub fencing_token: u64,
    /// A random value. A ledger that was emptied or rolled back can repeat the other fields.
    pub nonce: u32,
    /// The result set of its seeds.
    pub result_set_id: ResultSetId,
    /// Identifies the spec once the lease has ended, so that a late result is compared only with runs of that spec.
    pub spec_checksum: u32,
}

/// The right to decide some seeds. It lasts while its worker sends heartbeats.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    /// The identifier to hold and report it with.
    pub id: LeaseId,
    /// The campaign whose share it uses.
    pub campaign_id: CampaignId,
    /// How its seeds run.
    pub options: ResultSetOptions,
    /// Its seeds.
    pub seeds: SeedSet,
    /// Those of its seeds with which a campaign's range starts.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub first_seeds: BTreeSet<u64>,
    /// The earlier executions of those seeds that have any. If one is a verdict, the holder reports only executions.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub executions: BTreeMap<u64, Vec<Execution>>,
    /// Whether other leases had its seeds at the grant, and continue.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_duplicate: bool,
    /// The mean wall time of the result set's executions. `None` until one has ended.
    pub mean_run_time: Option<Duration>,
}

/// A worker's process and resources.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerDescription {
    /// A name that no other live process has. See [`get_machine_name`].
    pub name: String,
    /// A random value that distinguishes processes with one name.
    pub session_id: u32,
    /// The number of cores for executions.
    pub core_count: u32,
    /// The memory per core, or 0 if that is unknown.
    pub memory_bytes: u64,
    /// Equal for the workers that share a kernel, or 0 if that is unknown.
    #[serde(default, skip_serializing_if = "is_default")]
    pub host_id: u32,
    /// For the worker of a local campaign: that campaign. Such a worker gets no other seeds, and no quarantine.
    #[serde(default, skip_serializing_if = "is_default")]
    pub scope: Option<CampaignId>,
}

/// Why an attempt of a seed gave no verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptError {
    /// The infrastructure failed with this error. The seed is retried.
    Failed(String),
    /// The test, a parameter or the schedule is invalid for this seed, which is not retried.
    UsageError(String),
    /// The execution exceeded the run timeout. The seed is not retried.
    RunTimeout(TimedOutRun),
}

/// The results of one lease since the previous request. Any bundle that they name is already durable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The lease, which need not be current.
    pub lease_id: LeaseId,
    /// The seeds that the worker has decided.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<Batch>,
    /// The executions of other seeds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub executions: Vec<(u64, Execution)>,
    /// The errors of other seeds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub errors: Vec<(u64, AttemptError)>,
}

/// What a worker still holds of a lease.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldLease {
    /// The lease.
    pub id: LeaseId,
    /// The seeds that run or wait for a core.
    pub seeds: SeedSet,
    /// The wall time so far of the oldest running one.
    pub longest_run_time: Duration,
}

/// A worker's results, heartbeat and demand for work.
///
/// A worker has one request in progress, and repeats it unchanged until it gets a response.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExchangeRequest {
    /// The sender.
    pub worker: WorkerDescription,
    /// Greater than that of the process's previous request. A repeated request changes nothing.
    pub sequence: u64,
    /// Whether this is the last request of the process.
    pub is_exiting: bool,
    /// Its new results.
    pub reports: Vec<Report>,
    /// Its leases. A seed that is neither here nor in `reports` is released.
    pub held_leases: Vec<HeldLease>,
    /// The number of cores that have nothing to run.
    pub idle_core_count: u32,
    /// The number of further cores whose seeds will soon have ended. They get only seeds with short runs.
    pub prefetch_core_count: u32,
    /// The builds that it need not download.
    pub cached_builds: BTreeSet<BuildId>,
    /// The builds of which it takes no further lease, because their download has stalled.
    pub stalled_builds: BTreeSet<BuildId>,
}

impl ExchangeRequest {
    /// Returns whether it only polls for work.
    pub fn is_idle(&self) -> bool {
        self.reports.is_empty() && self.held_leases.is_empty() && !self.is_exiting
    }
}

/// The answer to an [`ExchangeRequest`], sent after the commit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExchangeResponse {
    /// New leases.
    pub leases: Vec<Lease>,
    /// The seeds of the request that their leases no longer have. They decide no verdict, and their runs should stop.
    pub revoked_seeds: Vec<(LeaseId, SeedSet)>,
    /// Whether another live process has the worker's name. Then it has no lease, and must rename itself.
    pub is_name_taken: bool,
    /// The current default of the run timeout, for the result set of each held or new lease.
    pub default_run_timeouts: Vec<(ResultSetId, Duration)>,
    /// The time after this request at which the worker counts as lost.
    pub lease_duration: Duration,
    /// The time until the next request of a worker with an idle core.
    pub poll_interval: Duration,
    /// The time for which a worker with enough work collects passes into one batch.
    pub batch_interval: Duration,
    /// Whether a campaign in the worker's scope is active.
    pub has_active_campaign: bool,
}
