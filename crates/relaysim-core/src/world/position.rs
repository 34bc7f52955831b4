//! How far the current instant has progressed. Of two shards that fail in one tick, the earlier position wins.
//!
//! An instant is a nest of loops. Each step serves all hosts at once, and only when no inner loop has work. Other hosts
//! can therefore add iterations to a loop, but cannot move a host's work to another iteration. So the counts of the loops,
//! from the outermost, give the order that one shard would have.

use super::World;
use relaysim_model::HostId;

/// What follows the polls of an instant, in this order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckPhase {
    /// The invariants of a host, and the tasks that they wake.
    HostInvariant(HostId),
    Monitor,
    /// The checks of a run whose clients have returned.
    Pass,
    /// The last check of a host's memory limit.
    FinalMemoryLimit(HostId),
}

/// The steps of an instant that can wake tasks, from the outermost loop.
#[derive(Clone, Copy)]
pub(crate) enum InstantStep {
    /// The start or end of a fault on one host.
    Fault,
    Overflow,
    DeferredUpdate,
    PacketFilter,
    CpuWaiter,
}

#[derive(Default)]
pub(crate) struct InstantPosition {
    /// `None` until the polls have ended.
    pub(crate) check_phase: Option<CheckPhase>,
    /// By [`InstantStep`].
    step_counts: [u32; 5],
    /// The executor's count of empty run queues at the latest step.
    idle_count: u32,
    /// The sender of the packet that a filter has.
    pub(crate) filtered_host: Option<HostId>,
    /// Whether a trigger has interrupted the executor, for a fault in the current tick.
    pub(crate) is_triggered_fault_due: bool,
}

impl World {
    /// Precedes `step`, or follows it if it runs no code under test.
    #[inline]
    pub(crate) fn count_step(&mut self, step: InstantStep) {
        let InstantPosition { step_counts, idle_count, .. } = &mut self.position;
        step_counts[step as usize] += 1;
        step_counts[step as usize + 1..].fill(0);
        *idle_count = self.executor.get_turn_position()[0];
    }

    #[inline]
    pub(super) fn reset_position(&mut self) {
        self.position = InstantPosition { idle_count: self.executor.get_turn_position()[0], ..Default::default() };
    }

    /// Starts a check of `host`, so that the hash of a failure in it does not depend on the other hosts of the shard.
    pub(crate) fn enter_check(&mut self, phase: CheckPhase, host: HostId) {
        self.reset_position();
        (self.position.check_phase, self.executor.current_task) = (Some(phase), None);
        self.timeline.trace.select_chain(host);
    }

    /// Orders the senders of an instant's filtered packets at random, and independently of each other.
    pub(crate) fn rank_sender(&self, sender: HostId) -> u32 {
        let key = [self.timeline.clock.get_current_tick(), sender.0.into()];
        xxhash_rust::xxh3::xxh3_64_with_seed(bytemuck::bytes_of(&key), self.seed) as u32
    }

    pub(super) fn get_failure_order(&self) -> [u32; 9] {
        let InstantPosition { check_phase, step_counts, idle_count, filtered_host, .. } = self.position;
        let phase = check_phase.map_or(0, |phase| match phase {
            CheckPhase::HostInvariant(host) => 1 + host.0,
            CheckPhase::Monitor => u32::MAX / 2 - 1,
            CheckPhase::Pass => u32::MAX / 2,
            CheckPhase::FinalMemoryLimit(host) => u32::MAX / 2 + 1 + host.0,
        });
        let [total_idle_count, batch_count, rank] = self.executor.get_turn_position();
        let [fault, overflow, update, filter, cpu] = step_counts;
        let rank = filtered_host.map_or(rank, |host| self.rank_sender(host));
        [phase, fault, overflow, update, filter, cpu, total_idle_count.wrapping_sub(idle_count), batch_count, rank]
    }
}
