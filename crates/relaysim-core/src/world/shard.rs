//! The world as one shard of a run.

use super::World;
use crate::shard::{Assignment, ShardView};
use relaysim_model::RunCounters;

impl World {
    /// Leaves the hosts of other shards to them. The supervisor has the totals of the set-up function.
    pub(crate) fn enter_shard(&mut self, Assignment { host_shards, lookahead }: &Assignment, shard: u8) {
        let (injector, mut context) = self.borrow_injector();
        injector.enter_shard(&mut context, *lookahead);
        self.timeline.trace.enter_shard(host_shards, shard);
        self.network.assign_shards(host_shards, shard);
        self.checked_hosts.retain(|host, _| host_shards[host.0 as usize] == shard);
        self.monitors.enter_shard();
        self.timeline.counters = RunCounters::default();
        self.markers.reach_counts.values_mut().for_each(|count| *count = 0);
        self.values.values_mut().for_each(|distribution| *distribution = Default::default());
        self.watch_shared_state(shard.into());
    }

    pub(crate) fn get_shard_view(&self) -> ShardView<'_> {
        ShardView { timeline: &self.timeline, executor: &self.executor, network: &self.network }
    }

    /// Returns the tick of the next fault or value for a monitor, or `u64::MAX`.
    #[inline]
    pub(crate) fn get_limit_tick(&self) -> u64 {
        self.faults.get_next_tick().unwrap_or(u64::MAX).min(self.monitors.get_next_tick(&self.timeline))
    }

    /// Returns a later tick before which no event or fault is pending, or `u64::MAX` if none is.
    #[inline]
    pub(crate) fn find_next_tick(&mut self) -> u64 {
        let limit_tick = self.get_limit_tick();
        if !self.has_pending_event() {
            return limit_tick;
        }
        let Self { timeline, executor, network, .. } = self;
        executor.reschedule_deadline_checks(timeline);
        let packet_tick = network.arrivals.find_next_tick(timeline.clock.get_current_tick());
        [packet_tick, timeline.events.find_next_tick()].into_iter().flatten().fold(limit_tick, u64::min)
    }

    /// Keeps a marker or a value until its tick is committed, and returns true, if this is one of several shards.
    pub(crate) fn defer_observation(&mut self, name: &str, value: Option<f64>) -> bool {
        let Self { shard: Some(shard), hooks, timeline, .. } = self else { return false };
        hooks.call_on_side_heap(|| shard.record_observation(timeline, name, value));
        true
    }
}
