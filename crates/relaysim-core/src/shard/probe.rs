//! A probe is the start of a run without faults, from whose event counts the hosts are assigned.
//!
//! journal/shard-assignment.md has the alternatives, and the times for other limits.

use super::merger::ShardMerger;
use relaysim_model::HostLoads;

/// The probe ends once it has covered the timeout divided by a first element, with the events of the second. The timeout
/// is the only known bound on the length of the run, and the first events are often those of start-up alone.
const LIMITS: [(u64, u64); 3] = [(u64::MAX, 1_000_000), (64, 400_000), (16, 0)];

#[derive(Clone, Copy)]
pub(super) struct ProbeLimit {
    timeout_tick: u64,
}

impl ProbeLimit {
    pub(super) fn new(timeout_tick: u64) -> Self {
        Self { timeout_tick }
    }

    /// The arguments cover all shards in one round, so all stop after the same round.
    pub(super) fn is_reached(self, next_tick: u64, event_count: u64) -> bool {
        LIMITS.iter().any(|&(divisor, min_count)| next_tick > self.timeout_tick / divisor && event_count >= min_count)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probe_with_few_events_continues_longer() {
        let find_end_tick =
            |events_per_tick| (0..).find(|&tick| ProbeLimit::new(6400).is_reached(tick, tick * events_per_tick));
        assert_eq!([50_000, 5_000, 2_000, 0].map(find_end_tick), [20, 101, 200, 401].map(Some));
    }
}
