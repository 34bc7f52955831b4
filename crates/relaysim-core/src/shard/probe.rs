//! A probe is the start of a run without faults, from whose event counts the hosts are assigned.
//!
//! journal/shard-assignment.md has the alternatives, and the times for other limits.

use super::merger::ShardMerger;
use relaysim_model::HostLoads;

/// The timeout is the only known bound on the length of the run, and the probe covers at most this fraction of it.
const TIMEOUT_DIVISOR: u64 = 64;
const MAX_EVENT_COUNT: u64 = 1_000_000;

#[derive(Clone, Copy)]
pub(super) struct ProbeLimit {
    last_tick: u64,
}

impl ProbeLimit {
    pub(super) fn new(timeout_tick: u64) -> Self {
        Self { last_tick: timeout_tick / TIMEOUT_DIVISOR }
    }

    /// The arguments cover all shards in one round, so all stop after the same round.
    pub(super) fn is_reached(self, next_tick: u64, event_count: u64) -> bool {
        next_tick > self.last_tick || event_count >= MAX_EVENT_COUNT
    }
}

impl ShardMerger {
    /// Returns the sum of the loads of all shards, which must have ended, and the ticks that they cover.
    pub(crate) fn sum_loads(&self) -> (HostLoads, u64) {
        let (mut sum, mut tick_count) = (HostLoads::default(), 0);
        for ending in self.shards.iter().map(|record| record.get_ending()) {
            sum.event_counts.resize(ending.loads.event_counts.len(), 0);
            sum.event_counts.iter_mut().zip(&ending.loads.event_counts).for_each(|(sum, count)| *sum += count);
            sum.value_count += ending.loads.value_count;
            sum.flows.extend(&ending.loads.flows);
            tick_count = tick_count.max(ending.tick);
        }
        (sum, tick_count)
    }
}
