//! The identity of a campaign, and requests to run its seeds.

use crate::{SeedRange, VerificationRate};
use relaysim_format::{BuildId, FaultSchedule, RunSpec, ShardCount};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

/// A campaign's key in one ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CampaignId(pub i64);

/// A submission's key in one ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubmissionId(pub i64);

impl SubmissionId {
    /// Returns whether this is the canary of the submission with the negated key.
    pub fn is_canary(self) -> bool {
        self.0 < 0
    }

    /// Returns the submission that a canary belongs to. Any other is its own parent.
    pub(crate) fn get_parent_id(self) -> Self {
        Self(self.0.abs())
    }
}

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
    /// What the build was compiled from. It is not part of the campaign's identity, so the first commit is kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub description: Option<relaysim_format::BuildDescription>,
}

impl CampaignSpec {
    /// Returns the hexadecimal digest that identifies equal specs.
    pub fn compute_digest(&self) -> String {
        let identity = Self { description: None, ..self.clone() };
        blake3::hash(&serde_json::to_vec(&identity).expect("every map key is a string")).to_string()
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
        }
    }
}

/// A request for the verdicts of a range of seeds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SubmissionRequest {
    /// The campaign.
    pub spec: CampaignSpec,
    /// The seeds that need a verdict.
    pub seeds: SeedRange,
    /// The fraction of passes that run twice. A rate above that of the existing campaign starts a new campaign.
    pub verification_rate: VerificationRate,
    /// Whether to start a new campaign even if one has an equal spec.
    pub is_fresh: bool,
    /// The CPU time within one poll that ends a seed's first execution.
    pub hang_timeout: Duration,
    /// The number of failed seeds at which the submission stops.
    pub max_failure_count: Option<NonZeroU32>,
    /// The failures that do not count towards `max_failure_count`.
    #[serde(default)]
    pub known_failures: relaysim_report::KnownFailures,
    /// The CPU time that ends an execution without a verdict. The default depends on the median passing run.
    pub run_timeout: Option<Duration>,
    /// A random value. The submissions that have it in common get one share of a farm's workers together.
    pub command_id: Option<u32>,
}

impl SubmissionRequest {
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

/// An accepted [`SubmissionRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// Its key.
    pub id: SubmissionId,
    /// The campaign that receives the verdicts.
    pub campaign_id: CampaignId,
    /// The seeds that need a verdict.
    pub seeds: SeedRange,
}
