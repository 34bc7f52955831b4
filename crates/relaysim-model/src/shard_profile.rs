//! How a run divides its hosts among shards, and where the time of each shard goes.

use serde::{Deserialize, Serialize};

/// The division of the hosts that a probe run proposes. It is an input of the run that follows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAssignment {
    /// The shard of each host, by [`HostId`](crate::HostId).
    pub host_shards: Vec<u8>,
    /// The least latency between two shards without faults.
    pub lookahead_ns: u64,
    /// Whether a lookahead has so few events that the shards exchange their packets less often.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_sparse: bool,
}

/// What a shard is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardPhase {
    /// It runs its hosts.
    Computing,
    /// It exports or imports a batch.
    Exchanging,
    /// It waits for the batch of another shard.
    Waiting,
}

impl ShardPhase {
    /// The number of phases.
    pub const COUNT: usize = 3;
}

/// The measurements of one execution with several shards. They affect nothing in the run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardProfile {
    /// By shard.
    pub shards: Vec<ShardStatistics>,
    /// The hosts with the most events, busiest first.
    pub busiest_hosts: Vec<BusyHost>,
    /// No shard runs further ahead of another.
    pub lookahead_ns: u64,
    /// What prevents a longer lookahead, such as "the link from edge-0 to origin-1".
    pub lookahead_limit: String,
}

/// The measurements of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatistics {
    /// The number of its hosts.
    pub host_count: u32,
    /// The number of its events, estimated from a sample.
    pub event_count: u64,
    /// By [`ShardPhase`], the wall time of a sample of its rounds.
    pub sampled_phase_ns: [u64; ShardPhase::COUNT],
}

/// A host with many events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BusyHost {
    /// The name of the host.
    pub name: String,
    /// The index of its shard.
    pub shard: u8,
    /// The number of its events, estimated from a sample.
    pub event_count: u64,
}

/// The work of one shard, or the sum of all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostLoads {
    /// By host.
    pub event_counts: Vec<u64>,
    /// The values that monitors have received. Shard 0 runs those.
    pub value_count: u64,
    /// Only in a probe: a source host, a destination host, and the number of deliveries between them.
    pub flows: Vec<(u32, u32, u64)>,
}
