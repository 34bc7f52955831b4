//! The state of a run. `World` only owns the components, and passes them to each other.

mod access;
mod branch;
mod check_state;
mod invariant;
mod marker;
mod memory_usage;
mod monitor;
mod position;
mod shard;
mod shared_state;
mod signal_masks;
mod summary;
mod task_list;
mod waker;

pub use access::is_world_borrowed;
#[cfg(relaysim)]
pub use access::locate_idle_flag;
pub(crate) use access::{
    apply_deferred_updates, enter_world, inspect_interrupted_world, is_run_active, try_with_world, update_world,
    with_idle_world, with_world,
};
pub(crate) use invariant::{HostInvariant, Invariant};
pub(crate) use memory_usage::format_memory_size;
pub(crate) use monitor::{MonitorEntry, Monitors, PendingValue};
pub(crate) use position::{CheckPhase, InstantStep};
pub(crate) use summary::{
    MAX_STACK_SAMPLE_COUNT, Stall, describe_stall, get_trace_end, merge_stalls, summarize_run, summarize_run_until,
    summarize_state,
};
pub(crate) use waker::create_waker;

use crate::executor::{Executor, IncarnationId, Interruption, StartedPoll};
use crate::fault::{FaultContext, FaultInjector, Topology};
use crate::hooks::Hooks;
use crate::host::{Hosts, ProcessChange};
use crate::marker::Markers;
use crate::network::{Network, TcpSocketId};
use crate::shard::Shard;
use crate::timeline::{Event, Timeline};
use relaysim_model::RunSummary;
use std::collections::BTreeMap;
use waker::TASK_WAKER_VTABLE;

pub(crate) struct World {
    pub(crate) seed: u64,
    pub(crate) hooks: Hooks,
    /// The last tick before a pending branch, or else the tick of the timeout.
    pub(crate) stop_tick: u64,
    pending_branch_key: Option<u64>,
    pub(crate) timeline: Timeline,
    pub(crate) executor: Executor,
    pub(crate) network: Network,
    pub(crate) hosts: Hosts,
    pub(crate) faults: FaultInjector,
    has_fired_trigger: bool,
    pub(crate) markers: Markers,
    pub(crate) invariants: Vec<Invariant>,
    /// Those of this shard.
    pub(crate) checked_hosts: invariant::CheckedHosts,
    check_states: check_state::CheckStates,
    pub(crate) monitors: Monitors,
    pub(crate) position: position::InstantPosition,
    /// The arguments of `record_value`, on the side heap.
    pub(crate) values: BTreeMap<String, relaysim_model::Distribution>,
    /// `None` in a run with one shard, and in the supervisor of several.
    pub(crate) shard: Option<Box<Shard>>,
    /// Set by the first result. The run does not continue after it.
    pub(crate) summary: Option<Box<RunSummary>>,
}

impl World {
    /// Returns the disk whose latency and faults apply to the caller. Those of the test's checks see none.
    pub(crate) fn find_current_disk(&mut self) -> Option<&crate::host::Disk> {
        let is_host_code = self.executor.is_in_poll() && self.executor.blocking.thread.inspected_host.is_none();
        let host = Some(self.executor.get_current_host())
            .filter(|&host| is_host_code && host != relaysim_model::HostId::NONE)?;
        self.hosts.get_host(host).disk.as_deref()
    }

    pub(crate) fn new(seed: u64, hooks: Hooks) -> Self {
        Self {
            seed,
            hooks,
            stop_tick: u64::MAX,
            pending_branch_key: None,
            timeline: Timeline::new(hooks).with_drawn_uptime(seed),
            executor: Executor::new(seed, hooks, &TASK_WAKER_VTABLE),
            network: Network::new(seed, hooks),
            hosts: Hosts::new(seed),
            faults: FaultInjector::default(),
            has_fired_trigger: false,
            markers: Markers::default(),
            invariants: Vec::new(),
            checked_hosts: Default::default(),
            check_states: check_state::CheckStates::new(seed),
            monitors: Monitors::default(),
            position: Default::default(),
            values: BTreeMap::new(),
            shard: None,
            summary: None,
        }
    }

    pub(crate) fn with_side_heap<T>(&mut self, operation: impl FnOnce(&mut Self) -> T) -> T {
        let hooks = self.hooks;
        hooks.call_on_side_heap(|| operation(self))
    }

    pub(crate) fn get_topology(&self) -> Topology<'_> {
        Topology { seed: self.seed, timeline: &self.timeline, hosts: &self.hosts, network: &self.network }
    }

    #[inline]
    pub(crate) fn borrow_injector(&mut self) -> (&mut FaultInjector, FaultContext<'_>) {
        let Self { seed, hooks, timeline, hosts, network, markers, faults, .. } = self;
        (
            faults,
            FaultContext { seed: *seed, time_ns: timeline.clock.now_ns(), hooks, timeline, hosts, network, markers },
        )
    }

    #[inline(always)]
    pub(crate) fn start_next_poll(&mut self) -> Result<StartedPoll, Interruption> {
        if crate::fault::has_edge_hits() {
            self.handle_edge_hits();
        }
        if self.has_fired_trigger {
            self.run_trigger_actions();
        }
        self.executor.start_next_poll(&mut self.timeline, |host, runnable, id| {
            self.hosts.park_task(host, runnable.get_task(), id, runnable.is_aborted());
        })
    }

    #[cold]
    #[inline(never)]
    fn handle_edge_hits(&mut self) {
        let host = self.executor.current_task.map(|_| self.executor.get_current_host());
        let (faults, mut context) = self.borrow_injector();
        faults.handle_edge_hits(&mut context, host.unwrap_or(relaysim_model::HostId::NONE));
    }

    /// Charges the current process for one successful socket call that has transferred `byte_count` bytes.
    #[inline(always)]
    pub(crate) fn charge_packet_cost(&mut self, byte_count: usize) {
        self.executor.charge_packet_cost(byte_count);
    }

    /// Whether a timer, a packet or another event is pending. Faults do not count.
    #[inline]
    pub(crate) fn has_pending_event(&self) -> bool {
        self.executor.deadline_count > 0
            || self.timeline.events.has_non_deadline_event()
            || self.network.arrivals.has_near_packet()
    }

    /// Advances to the next event, or to `limit_tick`, and handles all events of that tick before any task runs.
    #[inline(never)]
    pub(crate) fn dispatch_next_tick(&mut self, limit_tick: u64) {
        let Self { timeline, executor, network, .. } = self;
        executor.reschedule_deadline_checks(timeline);
        let packet_tick = network.arrivals.find_next_tick(timeline.clock.get_current_tick()).unwrap_or(u64::MAX);
        timeline.clock.advance_to_tick(timeline.events.advance_tick(limit_tick.min(packet_tick)));
        timeline.trace.start_instant();
        self.report_tasks_before(self.timeline.clock.now_ns());
        let Self { timeline, executor, network, hosts, .. } = self;
        network.start_tick(timeline);
        executor.start_instant(timeline);
        while let Some(event) = timeline.events.pop_due() {
            match event {
                Event::DeadlineCheck(slot_index) => executor.record_due_deadline_check(slot_index),
                Event::TcpTimer(index) => network.expire_tcp_timer(timeline, executor, TcpSocketId(index)),
                Event::Network(index) => network.handle_network_event(timeline, executor, index),
                Event::CpuCheck(index) => executor.request_cpu_check(IncarnationId(index)),
                Event::ProgramRestart(host) => hosts.request_change(executor, ProcessChange::Restart(host)),
                Event::Timer(target) => executor.expire_timer(timeline, target),
            }
        }
        network.receive_due_packets(timeline, executor);
        executor.expire_deadlines(timeline, |host| network.prefetch_interface(host));
        executor.update_working_sets(timeline.clock.now_ns());
        self.reset_position();
    }
}
