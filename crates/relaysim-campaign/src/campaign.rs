//! The identity of a campaign, and requests to run its seeds.

use crate::{CampaignId, ResultSetId, SeedRange, VerificationRate};
use relaysim_format::{BuildId, FaultSchedule, RunSpec, ShardCount};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

/// Everything except the seed that determines a run. Verdicts are shared only between equal specs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CampaignSpec {
    /// The digest of the executable.
    pub build_id: BuildId,
    /// The name of the test.
    pub test: String,
    /// The values of `Sim::get_parameter`.
    pub parameters: BTreeMap<String, String>,
    /// The faults that replace those of the set-up function.
    pub schedule: Option<FaultSchedule>,
    /// The number of processes among which each run divides its hosts.
    #[serde(default, skip_serializing_if = "ShardCount::is_one")]
    pub shard_count: ShardCount,
    /// If set, the seeds are the indexes in the [list of trials](crate::TrialRequest) with this digest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trials_digest: Option<String>,
    /// What the build was compiled from. It is not part of the spec's identity, so the first commit is kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub description: Option<relaysim_format::BuildDescription>,
}

impl CampaignSpec {
    /// Creates the spec of `test` without parameters, with the faults of its set-up function.
    pub fn new(build_id: BuildId, test: String) -> Self {
        Self {
            build_id,
            test,
            parameters: BTreeMap::new(),
            schedule: None,
            shard_count: ShardCount::ONE,
            trials_digest: None,
            description: None,
        }
    }

    /// Returns the hexadecimal digest that identifies equal specs.
    pub fn compute_digest(&self) -> String {
        let identity = Self { description: None, ..self.clone() };
        blake3::hash(&serde_json::to_vec(&identity).expect("every map key is a string")).to_string()
    }

    /// Whether `spec` is the input of `seed` rather than that of a replay. A probe can have added an assignment to it.
    pub(crate) fn is_original_input(&self, seed: u64, spec: &RunSpec) -> bool {
        *spec == RunSpec { shard_assignment: spec.shard_assignment.clone(), ..self.to_run_spec(seed) }
    }

    /// Returns the spec of the run with `seed`.
    pub fn to_run_spec(&self, seed: u64) -> RunSpec {
        RunSpec {
            test: self.test.clone(),
            seed,
            parameters: self.parameters.clone(),
            schedule: self.schedule.clone(),
            branch: None,
            shard_count: self.shard_count,
            ..RunSpec::default()
        }
    }
}

/// A request for the verdicts of a range of seeds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CampaignRequest {
    /// What to run.
    pub spec: CampaignSpec,
    /// The seeds that need a verdict.
    pub seeds: SeedRange,
    /// The fraction of passes that run twice. A rate above that of the existing result set starts a new one.
    pub verification_rate: VerificationRate,
    /// Whether to start a new result set even if one has an equal spec.
    pub is_fresh: bool,
    /// The CPU time within one poll that ends a seed's first execution.
    pub hang_timeout: Duration,
    /// The number of failed seeds at which the campaign stops.
    pub max_failure_count: Option<NonZeroU32>,
    /// The failures that do not count towards `max_failure_count`.
    #[serde(default)]
    pub known_failures: relaysim_report::KnownFailures,
    /// The CPU time that ends an execution without a verdict. The default depends on the median passing run.
    pub run_timeout: Option<Duration>,
    /// A random value. The campaigns that have it in common get one share of a farm's workers together.
    pub command_id: Option<u32>,
    /// The weight of that share.
    #[serde(default = "get_default_priority")]
    pub priority: NonZeroU32,
}

fn get_default_priority() -> NonZeroU32 {
    NonZeroU32::MIN
}

impl CampaignRequest {
    /// The highest valid `priority`.
    pub const MAX_PRIORITY: u32 = 1_000_000;
    /// The valid values of `hang_timeout`.
    pub const HANG_TIMEOUT_RANGE: RangeInclusive<Duration> = Duration::from_millis(10)..=Duration::from_hours(24);
    /// The valid values of `run_timeout`.
    pub const RUN_TIMEOUT_RANGE: RangeInclusive<Duration> = Duration::from_millis(10)..=Duration::from_hours(30 * 24);

    /// Without `command_id`, the requests for one build and seed range count as one command.
    pub(crate) fn get_command_id(&self) -> u32 {
        let key = format!("{} {}", self.spec.build_id, self.seeds);
        self.command_id.unwrap_or(xxhash_rust::xxh3::xxh3_64(key.as_bytes()) as u32)
    }
}

/// An accepted [`CampaignRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignKey {
    /// Its key.
    pub id: CampaignId,
    /// The result set that receives the verdicts.
    #[serde(rename = "campaign_id")]
    pub result_set_id: ResultSetId,
    /// The seeds that need a verdict.
    pub seeds: SeedRange,
}
