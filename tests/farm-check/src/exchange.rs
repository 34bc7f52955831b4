//! The bodies of `POST /api/exchange`.
#![expect(missing_docs, reason = "relaysim-scheduler documents the fields")]

use crate::{Batch, Name, Outcome};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::time::Duration;

/// Ascending pairs of a first and a last seed.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct SeedSet(pub Vec<(u64, u64)>);

impl SeedSet {
    pub(crate) fn iter(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|&(first, last)| first..=last)
    }

    pub(crate) fn contains(&self, seed: u64) -> bool {
        self.0.get(self.0.partition_point(|(_, last)| *last < seed)).is_some_and(|(first, _)| *first <= seed)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct LeaseId {
    pub fencing_token: u64,
    pub nonce: u32,
    /// The canary of campaign N has the result set -N, and is the campaign -N.
    pub result_set_id: i64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct VerificationRate {
    pub parts_per_million: u64,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct LeaseOptions {
    pub build_id: Name,
    pub download_time: Duration,
    pub shard_count: u32,
    pub verification_rate: Option<VerificationRate>,
    pub hang_timeout: Duration,
    pub run_timeout: Option<Duration>,
}

impl LeaseOptions {
    /// Returns whether the seeds are the indexes of a list of trials.
    pub(crate) fn has_trials(&self) -> bool {
        self.verification_rate.is_none()
    }

    /// Returns whether `seed` must run twice even if it passes.
    pub(crate) fn is_sampled(&self, seed: u64) -> bool {
        let rank = xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()) % 1_000_000;
        self.verification_rate.is_some_and(|rate| rank < rate.parts_per_million)
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct PrefixCheck {
    pub is_prefix: bool,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Execution {
    pub outcome: Outcome,
    #[serde(default)]
    pub generation: usize,
    pub bundle_key: Option<Name>,
    pub replayed_machine: Option<Name>,
    #[serde(default)]
    pub prefix_checks: Vec<PrefixCheck>,
    #[serde(default)]
    pub is_verdict: bool,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Lease {
    pub id: LeaseId,
    pub campaign_id: i64,
    pub options: LeaseOptions,
    pub seeds: SeedSet,
    #[serde(default)]
    pub executions: BTreeMap<u64, Vec<Execution>>,
    #[serde(default)]
    pub is_duplicate: bool,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Worker {
    pub name: Name,
    pub session_id: u32,
    pub core_count: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptError {
    Failed(String),
    UsageError(String),
    RunTimeout { run_timeout_ms: u64 },
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Report {
    pub lease_id: LeaseId,
    #[serde(default)]
    pub batch: Batch,
    #[serde(default)]
    pub executions: Vec<(u64, Execution)>,
    #[serde(default)]
    pub errors: Vec<(u64, AttemptError)>,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct HeldLease {
    pub id: LeaseId,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct ExchangeRequest {
    pub worker: Worker,
    pub sequence: u64,
    pub is_exiting: bool,
    pub reports: Vec<Report>,
    pub held_leases: Vec<HeldLease>,
    pub idle_core_count: u32,
    pub prefetch_core_count: u32,
    pub cached_builds: Vec<Name>,
    pub stalled_builds: Vec<Name>,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct ExchangeResponse {
    pub leases: Vec<Lease>,
    pub revoked_seeds: Vec<(LeaseId, SeedSet)>,
    pub is_name_taken: bool,
    pub lease_duration: Duration,
}
