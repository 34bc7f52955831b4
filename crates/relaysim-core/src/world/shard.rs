//! The world as one shard of a run.

use super::{Monitors, World};
use crate::executor::IncarnationId;
use crate::network::{Coupling, CouplingCause};
use crate::shard::{Assignment, HostGrouping, ShardMerger, ShardOptions, ShardView};
use crate::trace::LoadCounter;
use relaysim_model::{BusyHost, HostId, RunCounters, ShardProfile, ShardStatistics};
use std::cmp::Reverse;
use std::collections::BTreeMap;

const BUSY_HOST_COUNT: usize = 5;

impl World {
    fn create_grouping(&self, options: &ShardOptions) -> HostGrouping<impl Fn(u64) -> Vec<u32>> {
        let (Self { timeline, network, .. }, faults) = (self, self.faults.list_faults());
        HostGrouping {
            shard_count: options.count.get(),
            resolution_ns: timeline.clock.resolution_ns,
            group_hosts: move |lookahead| network.group_hosts(timeline, &faults, lookahead),
        }
    }

    /// The error describes a trigger whose delay is shorter than the lookahead.
    pub(crate) fn assign_shards(&self, options: &ShardOptions) -> Result<Assignment, String> {
        let assignment = self.create_grouping(options).apply_assignment(options.assignment.as_ref());
        let lookahead = self.faults.limit_lookahead(
            &self.get_topology(),
            assignment.lookahead.min(Monitors::get_delay(&self.timeline)),
            self.timeline.clock.resolution_ns,
        )?;
        Ok(Assignment { lookahead, ..assignment })
    }

    /// In the supervisor, after the shards have ended: reports the result of a probe, or the profile of another run.
    pub(crate) fn report_loads(&self, options: &ShardOptions, assignment: &Assignment, merger: &ShardMerger) {
        let (loads, tick_count) = merger.sum_loads();
        if options.is_probe {
            // When a conflict stops the shards depends on their speed.
            if self.hooks.shared_state.and_then(|detector| detector.get_conflict_tick()).is_none() {
                options.runtime.propose_assignment(self.create_grouping(options).balance_loads(&loads, tick_count));
            }
            return;
        }
        let (mut shards, mut busiest_hosts) = (vec![ShardStatistics::default(); options.count.get()], Vec::new());
        for ((host, &shard), event_count) in self.hosts.iter().zip(&assignment.host_shards).zip(loads.event_counts) {
            shards[usize::from(shard)].host_count += 1;
            shards[usize::from(shard)].event_count += event_count;
            busiest_hosts.extend((event_count > 0).then(|| BusyHost { name: host.name.clone(), shard, event_count }));
        }
        busiest_hosts.sort_by_key(|host| Reverse(host.event_count));
        busiest_hosts.truncate(BUSY_HOST_COUNT);
        let lookahead_ns = assignment.lookahead * self.timeline.clock.resolution_ns;
        let lookahead_limit = self.describe_lookahead_limit(assignment);
        options.runtime.report_profile(ShardProfile { shards, busiest_hosts, lookahead_ns, lookahead_limit });
    }

    fn describe_lookahead_limit(&self, Assignment { host_shards, lookahead, .. }: &Assignment) -> String {
        let couplings = self.network.list_couplings(&self.timeline, &self.faults.list_faults(), lookahead + 1);
        let get_shard = |host: HostId| host_shards[host.0 as usize];
        let crosses_shards = |coupling: &Coupling| get_shard(coupling.hosts[0]) != get_shard(coupling.hosts[1]);
        let Some(Coupling { hosts, cause }) = couplings.into_iter().find(crosses_shards) else {
            let has_trigger =
                self.faults.limit_lookahead(&self.get_topology(), lookahead + 1, self.timeline.clock.resolution_ns);
            return if has_trigger == Ok(lookahead + 1) { "the maximum" } else { "the delay of a trigger" }.into();
        };
        let [source, destination] = hosts.map(|host| &self.hosts.get_host(host).name);
        match cause {
            CouplingCause::Link => format!("the link from {source} to {destination}"),
            CouplingCause::LinkFault => format!("a link fault that includes {source} and {destination}"),
            CouplingCause::Gateway => "the links of a NAT gateway".into(),
            CouplingCause::Service => "the links between the members of a service address".into(),
        }
    }

    /// Leaves the hosts of other shards to them. The supervisor has the totals of the set-up function.
    pub(crate) fn enter_shard(
        &mut self,
        Assignment { host_shards, lookahead, .. }: &Assignment,
        shard: u8,
        is_probe: bool,
    ) {
        let (injector, mut context) = self.borrow_injector();
        injector.enter_shard(&mut context, *lookahead);
        self.timeline.trace.enter_shard(host_shards, shard);
        self.timeline.trace.load_counter = Some(Box::new(LoadCounter::new(host_shards.len(), is_probe)));
        self.executor.prefetcher.align_scans();
        self.network.assign_shards(host_shards, shard);
        self.checked_hosts.retain_hosts(|host| host_shards[host.0 as usize] == shard);
        self.monitors.enter_shard();
        self.timeline.counters = RunCounters::default();
        self.markers.reach_counts.values_mut().for_each(|count| *count = 0);
        self.values.values_mut().for_each(|distribution| *distribution = Default::default());
        self.watch_shared_state(shard.into());
    }

    /// Returns the last client of `shard`, if another shard has none and so follows.
    pub(crate) fn select_watched_client(
        &self,
        options: &ShardOptions,
        assignment: &Assignment,
        shard: u8,
    ) -> Option<HostId> {
        let clients = self.hosts.list_ids().filter(|&host| self.hosts.get_host(host).is_client);
        let shard_clients = BTreeMap::from_iter(clients.map(|host| (assignment.host_shards[host.0 as usize], host)));
        shard_clients.get(&shard).copied().filter(|_| shard_clients.len() < options.count.get())
    }

    /// Returns the tick of the timer for which `client` waits, if it has neither a socket nor a second task.
    pub(crate) fn predict_wake_tick(&self, client: HostId) -> Option<u64> {
        let owner = Some(self.hosts.get_host(client).incarnation).filter(|&owner| owner != IncarnationId::NONE)?;
        let tick = self.executor.find_only_task_deadline(owner, self.timeline.clock.get_current_tick())?;
        (!self.network.hosts.has_socket(self.executor.get_incarnation(owner))).then_some(tick)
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
