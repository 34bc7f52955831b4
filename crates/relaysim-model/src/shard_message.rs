//! What a shard tells the supervisor of its run. Both are processes of one build, so the types have no versions.

use crate::{Distribution, Failure, HostLoads, RunCounters};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::IpAddr;

/// The part of a shard's history that its earlier messages lack.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardMessage {
    /// All earlier ticks are part of the run, and the shard has written all their output.
    pub committed_tick: u64,
    /// The encoded event count of each tick.
    #[serde(skip)]
    pub tick_blocks: Vec<u8>,
    /// The totals before each checkpoint and before `committed_tick`. The last message also has those of later ticks.
    pub totals: Vec<ShardTotals>,
    /// The identifiers that the shard has defined, each with its tick.
    pub definitions: Vec<(u64, ShardDefinition)>,
    /// Only in the last message, which the shard's own summary follows.
    pub ending: Option<Box<ShardEnding>>,
}

/// What a shard has added to the trace until the end of a tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardTotals {
    /// The tick.
    pub tick: u64,
    /// The sum of the hash chains.
    pub hash_sum: [u64; 2],
    /// The event totals.
    pub counters: RunCounters,
}

/// The meaning of a shard's next identifier of one type.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ShardDefinition {
    /// A spawn location.
    Site(String),
    /// An IP address.
    Address(IpAddr),
}

/// A marker or a value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardObservation {
    /// When it was recorded.
    pub tick: u64,
    /// The name of the marker or of the distribution.
    pub name: String,
    /// The bits of the value, or `None` for a marker.
    pub value_bits: Option<u64>,
}

impl ShardObservation {
    /// Counts the marker, or adds the value to its distribution.
    pub fn add_to_totals(&self, markers: &mut BTreeMap<String, u64>, values: &mut BTreeMap<String, Distribution>) {
        match self.value_bits {
            None => *markers.entry(self.name.clone()).or_default() += 1,
            Some(bits) => values.entry(self.name.clone()).or_default().add_value(f64::from_bits(bits)),
        }
    }
}

/// The state of a shard when it has ended, which can be later than the end of the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardEnding {
    /// The shard's last tick.
    pub tick: u64,
    /// Why the shard has ended.
    pub reason: ShardEndReason,
    /// The work of its hosts.
    pub loads: HostLoads,
    /// The number of its clients that have not returned.
    pub running_client_count: usize,
    /// The markers and values that its summary omits, because they may be later than the end of the run.
    pub observations: Vec<ShardObservation>,
    /// The tick, the fault's index and whether it ended, for each transition. `None` if every shard applies the same ones.
    pub fault_transitions: Option<Vec<(u64, u32, bool)>>,
    /// The oldest fatal panic whose hook was waiting, from the end of each tick in which that changed.
    pub waiting_panics: Vec<(u64, Option<Failure>)>,
}

/// Why a shard has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardEndReason {
    /// Its summary has a failure or a usage error.
    Failure {
        /// Of two failures in one tick, one shard would meet that with the lower value first.
        order: [u32; 9],
        /// The hash chain of the host that failed, or `None` if every task of the tick had run.
        chain: Option<[u64; 2]>,
    },
    /// It has reached the timeout, or no shard has a pending event. Its summary lists its waiting tasks.
    Stall {
        /// In a deadlock: the tick since which nothing is pending in this shard.
        idle_tick: Option<u64>,
    },
    /// Every client has returned.
    Pass,
    /// Another shard has ended, or two shards have shared the test's state.
    Stop,
}
