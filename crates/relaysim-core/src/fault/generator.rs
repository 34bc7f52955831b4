//! Runs the bursts of every profile. A fault is drawn when it starts, from the hosts and traffic of that instant.
//!
//! Invariant: the first burst of the queue has an eligible host, so each tick that the generator requests starts a fault.
//! A run with the saved schedule therefore visits the same ticks.

use super::automatic_trigger::EdgeCounter;
use super::burst::{Burst, TriggerCause};
use super::context::{FaultContext, Topology};
use super::distribution::{choose_item, draw_log_uniform};
use super::edge_guard::{has_edge_hits, pop_edge_hit};
use super::injector::FaultInjector;
use super::observation::ObservationKind;
use super::plan::FaultPlan;
use super::trigger::TriggerAction;
use crate::duration::to_nanoseconds;
use crate::network::{BurstKey, PacketObserver, PacketWatch};
use relaysim_model::{HostId, ScheduledFault, Trigger};
use std::collections::BTreeMap;
use std::time::Duration;

/// The sizes of a triggered burst. Most are 1, because a second fault often masks the effect of the first.
const TRIGGERED_FAULT_COUNTS: [u64; 8] = [1, 1, 1, 1, 1, 1, 2, 3];

#[derive(Clone, Default)]
pub(super) struct Generator {
    plans: Vec<FaultPlan>,
    bursts: BTreeMap<BurstKey, Burst>,
    enqueued_count: u64,
    /// The watches that the packet observer does not have yet.
    new_watches: Vec<(BurstKey, PacketWatch)>,
    /// The profile, start time and definition of each trigger that the trigger table does not have yet.
    new_triggers: Vec<(usize, Duration, Trigger)>,
}

impl Generator {
    pub(super) fn has_plans(&self) -> bool {
        !self.plans.is_empty()
    }

    fn get_next_time(&self) -> Option<Duration> {
        self.bursts.first_key_value().map(|(&(time, _), _)| time)
    }

    fn insert_burst(&mut self, mut burst: Burst) {
        let key = (burst.next_time, self.enqueued_count);
        self.enqueued_count += 1;
        self.new_watches.extend(burst.packet_watch.take().map(|watch| (key, watch)));
        self.bursts.insert(key, burst);
    }

    fn add_plan(&mut self, mut plan: FaultPlan) {
        std::mem::take(&mut plan.bursts).into_iter().for_each(|burst| self.insert_burst(burst));
        let (profile_index, arm_time) = (self.plans.len(), plan.arm_time);
        self.plans.push(plan);
        if let Some(arm_time) = arm_time {
            self.arm_triggers(profile_index, arm_time);
        }
    }

    /// Each burst gets a new key, so the packet watches of the old ones have no effect.
    fn redraw_bursts(&mut self, branch_key: u64, min_ms: u64) {
        self.plans.iter_mut().for_each(|plan| plan.rng.apply_branch_key(branch_key));
        for mut burst in std::mem::take(&mut self.bursts).into_values() {
            burst.rng.apply_branch_key(branch_key);
            burst.redraw_next_fault(&self.plans[burst.profile_index], min_ms);
            self.insert_burst(burst);
        }
    }

    /// Restores the module's invariant.
    fn drop_ineligible_bursts(&mut self) {
        while let Some(entry) = self.bursts.first_entry()
            && entry.get().list_eligible_hosts(&self.plans[entry.get().profile_index]).is_empty()
        {
            let burst = entry.remove();
            if burst.is_timed() {
                self.plans[burst.profile_index].consume_timed_faults(burst.remaining_count);
            }
        }
    }

    /// Draws the next fault of the first burst. Returns it with the time of its trigger's event.
    fn draw_next_fault(&mut self, topology: &Topology<'_>) -> Option<(ScheduledFault, Duration)> {
        let (_, mut burst) = self.bursts.pop_first()?;
        let (profile_index, is_first) = (burst.profile_index, burst.path[1] == HostId::NONE);
        let scheduled = burst.draw_fault(topology, &mut self.plans);
        let event_time = burst.cause.as_ref().map(|cause| cause.event_time);
        if burst.is_timed() {
            self.plans[profile_index].consume_timed_faults(1);
            if is_first {
                self.arm_triggers(profile_index, scheduled.at);
            }
        }
        if burst.remaining_count > 0 {
            self.insert_burst(burst);
        }
        self.drop_ineligible_bursts();
        Some((scheduled, event_time.unwrap_or_default()))
    }

    /// No task has run at or after `arm_time`, so a saved trigger counts the same events.
    fn arm_triggers(&mut self, profile_index: usize, arm_time: Duration) {
        let plan = &mut self.plans[profile_index];
        if plan.movable_count > 0 {
            let deadline = Some(plan.mix.end_time);
            let triggers = plan.idle_triggers.drain(..).map(|trigger| Trigger { deadline, ..trigger });
            self.new_triggers.extend(triggers.map(|trigger| (profile_index, arm_time, trigger)));
        }
    }

    /// Moves faults that have not started to a new burst on the path of `source`, so that their total is unchanged.
    pub(super) fn start_triggered_burst(
        &mut self,
        topology: &Topology<'_>,
        profile_index: usize,
        cause: TriggerCause,
        source: HostId,
        min_delay: Duration,
    ) {
        let plan = &mut self.plans[profile_index];
        let (mix, rng) = (&plan.mix, &mut plan.rng);
        let fault_count = plan.movable_count.min(*choose_item(&TRIGGERED_FAULT_COUNTS, rng));
        if fault_count == 0 {
            return;
        }
        let delay_ms =
            if rng.draw_bool(0.5) { 0 } else { draw_log_uniform(mix.get_max_offset_ms(cause.event_time), rng) };
        let latest_peer = topology.network.packet_observer.get_latest_peer(source);
        let is_source_eligible = mix.contains_host(source) || latest_peer.is_some_and(|peer| mix.contains_host(peer));
        let host = if is_source_eligible { source } else { *choose_item(&mix.hosts, rng) };
        let (start_time, path) =
            (cause.event_time + Duration::from_millis(delay_ms).max(min_delay), mix.draw_path(topology, host, rng));
        let mut burst = Burst::new(profile_index, start_time, path, fault_count, rng.derive_stream(1));
        plan.idle_triggers.push(cause.trigger.clone());
        burst.cause = Some(cause);
        plan.movable_count -= fault_count;
        plan.consume_timed_faults(fault_count);
        (0..fault_count).for_each(|_| self.remove_timed_fault(profile_index));
        self.insert_burst(burst);
    }

    /// Removes a fault from the next burst without a trigger.
    fn remove_timed_fault(&mut self, profile_index: usize) {
        let (&key, burst) = (self.bursts.iter_mut())
            .find(|(_, burst)| burst.profile_index == profile_index && burst.is_timed())
            .expect("a fault is movable");
        burst.remaining_count -= 1;
        if burst.remaining_count == 0 {
            self.bursts.remove(&key);
        }
    }
}

impl FaultInjector {
    /// Calls `operation`, and then passes its new watches and triggers on.
    pub(super) fn update_generator<T>(
        &mut self,
        context: &mut FaultContext<'_>,
        operation: impl FnOnce(&mut Generator, &Topology<'_>) -> T,
    ) -> T {
        context.hooks.call_on_side_heap(|| {
            let result = operation(&mut self.generator, &context.get_topology());
            self.generator.drop_ineligible_bursts();
            let now = context.get_current_time();
            for (key, watch) in self.generator.new_watches.drain(..) {
                context.network.packet_observer.add_watch(key, watch, now);
            }
            for (profile_index, arm_time, trigger) in std::mem::take(&mut self.generator.new_triggers) {
                let action = TriggerAction::StartBurst { profile_index, trigger: trigger.clone(), arm_time };
                self.add_trigger(context, arm_time, &trigger, action);
            }
            self.generator_tick = self
                .generator
                .get_next_time()
                .map(|time| context.timeline.clock.round_up_to_tick(to_nanoseconds(time)));
            result
        })
    }

    pub(super) fn install_plans(&mut self, context: &mut FaultContext<'_>, plans: Vec<FaultPlan>) {
        if !plans.is_empty() {
            context.network.packet_observer = PacketObserver::new(context.hosts.len());
            let burst_counts = plans.iter().filter_map(|plan| Some(plan.automatic_trigger.as_ref()?.burst_count));
            self.edge_counter = burst_counts.max().map(EdgeCounter::new);
            self.update_generator(context, |generator, _| plans.into_iter().for_each(|plan| generator.add_plan(plan)));
        }
    }

    /// Redraws the generated faults that have not started. None starts before `start_ns`.
    pub(crate) fn redraw_faults(&mut self, context: &mut FaultContext<'_>, branch_key: u64, start_ns: u64) {
        self.update_generator(context, |generator, _| {
            generator.redraw_bursts(branch_key, start_ns.div_ceil(1_000_000))
        });
    }

    /// Counts the edges that were hit since the previous call. If a poll of `host` hit them, they can start a burst.
    pub(crate) fn handle_edge_hits(&mut self, context: &mut FaultContext<'_>, host: HostId) {
        context.hooks.call_on_side_heap(|| {
            let (counter, mut min_hit_count) =
                (self.edge_counter.as_mut().expect("the counter enabled the edges"), u32::MAX);
            while let Some(edge_index) = pop_edge_hit() {
                if let Some(shard) = &mut self.shard {
                    let kind = ObservationKind::EdgeHit { edge_index: edge_index as u32, is_last: !has_edge_hits() };
                    shard.add_observation(context.timeline, host, kind);
                } else {
                    min_hit_count = min_hit_count.min(counter.count_hit(edge_index));
                }
                counter.enable_rare_edge(edge_index);
            }
            if self.shard.is_none() {
                self.draw_automatic_burst(context, host, min_hit_count);
            }
        });
    }

    /// The rarest edge of a poll of `host` has `hit_count` hits.
    pub(super) fn draw_automatic_burst(&mut self, context: &mut FaultContext<'_>, host: HostId, hit_count: u32) {
        if host == HostId::NONE {
            return;
        }
        let reaction_time = self.get_reaction_time(context);
        self.update_generator(context, |generator, topology| {
            let burst = (generator.plans.iter_mut().enumerate())
                .find_map(|(index, plan)| plan.draw_automatic_burst(topology, index, host, hit_count, reaction_time));
            burst.into_iter().for_each(|burst| generator.insert_burst(burst));
        });
    }

    #[cold]
    pub(super) fn complete_packet_watches(&mut self, context: &mut FaultContext<'_>) {
        context.hooks.call_on_side_heap(|| match &mut self.shard {
            Some(shard) => {
                context.network.packet_observer.take_watched_packets().for_each(|(host, sequence_number)| {
                    shard.add_observation(context.timeline, host, ObservationKind::WatchedPacket(sequence_number))
                })
            }
            None => self.move_watching_bursts(context),
        });
    }

    /// Starts the next fault of each burst whose packet has been sent as soon as possible. Call it on the side heap.
    pub(super) fn move_watching_bursts(&mut self, context: &mut FaultContext<'_>) {
        let (reaction_time, now) = (self.get_reaction_time(context), context.get_current_time());
        let keys = context.network.packet_observer.take_completed_watches(now);
        self.update_generator(context, |generator, _| {
            for key in keys {
                if let Some(mut burst) = generator.bursts.remove(&key) {
                    burst.next_time = burst.next_time.min(reaction_time);
                    generator.insert_burst(burst);
                }
            }
        });
    }

    /// Adds the next fault of the first burst to the schedule.
    #[cold]
    pub(super) fn generate_fault(&mut self, context: &mut FaultContext<'_>) {
        let (scheduled, event_time) =
            self.update_generator(context, Generator::draw_next_fault).expect("a burst is due");
        context.hooks.call_on_side_heap(|| self.add_generated_fault(context, scheduled, event_time));
    }

    /// Draws the faults that have not started, as if no further packet or trigger occurred.
    pub(super) fn list_pending_faults(&self, topology: &Topology<'_>) -> impl Iterator<Item = ScheduledFault> {
        let mut generator = self.generator.clone();
        std::iter::from_fn(move || generator.draw_next_fault(topology)).map(|(scheduled, _)| scheduled)
    }
}
