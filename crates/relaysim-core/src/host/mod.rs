//! Hosts, and the start, pause and end of their processes.

mod disk;
mod faults;
mod inspection_order;
mod memory_limit;
mod restart;
mod signal;
mod signal_masks;

pub(crate) use disk::Disk;
pub use disk::DiskLatency;
pub use memory_limit::MemoryLimit;
pub(crate) use restart::{ProcessChange, RunningProgram};
pub(crate) use signal::{SignalDeliveries, SignalHandler};
pub(crate) use signal_masks::{SignalMasks, ThreadKey, get_signal_bit};

use crate::executor::{Affinity, BoxedFuture, CpuSettings, Executor, Incarnation, IncarnationId};
use crate::network::Network;
use crate::rng::Rng;
use crate::task_key::TaskKey;
use crate::timeline::Timeline;
use faults::ProcessState;
use relaysim_model::{EventKind, HostId, TaskDescription};
use std::collections::VecDeque;
use std::panic::Location;
use std::rc::Rc;

/// Creates the main future of an incarnation. An error is its text form.
pub(crate) type MainFactory = Rc<dyn Fn() -> BoxedFuture<Result<(), String>>>;

/// `with_host` reads only the first cache line.
#[repr(C, align(64))]
pub(crate) struct Host {
    /// The live incarnation, or `NONE`.
    pub(crate) incarnation: IncarnationId,
    pub(crate) incarnation_count: u32,
    /// The number of tasks of the incarnations that have ended.
    spawn_count: u32,
    /// When the latest incarnation ended.
    pub(crate) exit_ns: Option<u64>,
    pub(crate) name: String,
    /// A client runs once, and the run passes when every client has returned.
    pub(crate) is_client: bool,
    pub(crate) allows_task_panics: bool,
    pub(crate) memory_limit: Option<Box<MemoryLimit>>,
    pub(crate) disk: Option<Box<Disk>>,
    pub(crate) cpu: CpuSettings,
    /// Its main function runs the constructors, which depend on the program of the incarnation.
    pub(crate) runs_program: bool,
    pub(crate) create_main: MainFactory,
    /// Where the set-up function added the host.
    pub(crate) location: &'static Location<'static>,
    pub(crate) process: ProcessState,
}

impl Host {
    pub(crate) fn new(
        name: String,
        is_client: bool,
        create_main: MainFactory,
        location: &'static Location<'static>,
    ) -> Self {
        let (incarnation, process) = (IncarnationId::NONE, ProcessState::default());
        Self {
            incarnation,
            incarnation_count: 0,
            spawn_count: 0,
            exit_ns: None,
            name,
            is_client,
            allows_task_panics: false,
            memory_limit: None,
            disk: None,
            cpu: CpuSettings::default(),
            runs_program: false,
            create_main,
            location,
            process,
        }
    }
}

pub(crate) struct Hosts {
    seed: u64,
    hosts: Vec<Host>,
    inspection_order: inspection_order::InspectionOrder,
    pub(crate) running_client_count: usize,
    pub(crate) pending_changes: VecDeque<ProcessChange>,
    /// The latest loss, stall and error of each file, latest first. It is on the side heap.
    pub(crate) disk_notes: Vec<String>,
}

impl Hosts {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            seed,
            hosts: Vec::new(),
            inspection_order: Default::default(),
            running_client_count: 0,
            pending_changes: VecDeque::new(),
            disk_notes: Vec::new(),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.hosts.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Host> {
        self.hosts.iter()
    }

    pub(crate) fn list_ids(&self) -> impl Iterator<Item = HostId> + use<> {
        (0..self.hosts.len() as u32).map(HostId)
    }

    #[inline]
    pub(crate) fn get_host(&self, host: HostId) -> &Host {
        &self.hosts[host.0 as usize]
    }

    pub(crate) fn get_host_mut(&mut self, host: HostId) -> &mut Host {
        &mut self.hosts[host.0 as usize]
    }

    /// Adds `host`, for which `Network::add_interface` has returned `id`.
    pub(crate) fn add_host(&mut self, id: HostId, host: Host) {
        assert_eq!(id.0 as usize, self.hosts.len(), "each interface must have a host");
        self.hosts.push(host);
    }

    /// Starts the next incarnation of `host_id`, whose main task polls `main`.
    pub(crate) fn start_incarnation(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        network: &mut Network,
        host_id: HostId,
        main: BoxedFuture,
    ) {
        executor.set_host_count(self.hosts.len());
        let host = &mut self.hosts[host_id.0 as usize];
        host.incarnation_count += 1;
        self.running_client_count += usize::from(host.is_client);
        let number = host.incarnation_count;
        let create_rng = |purpose| Rng::from_name(self.seed, &format!("{purpose}/{}/{number}", host.name));
        let mut incarnation = Incarnation::new(host_id, number, host.spawn_count, create_rng("entropy"));
        incarnation.is_paused = host.process.is_paused();
        host.incarnation = executor.add_incarnation(incarnation, create_rng("scheduler"));
        executor.set_cpu(timeline, host.incarnation, host.cpu);
        executor.set_max_preemption_delay(host.incarnation, host.process.get_max_preemption_delay_ns());
        if host.is_client {
            executor.disable_preemption_points(host.incarnation);
        }
        network.attach_process(timeline, executor, host.incarnation);
        executor.record_lifecycle_event(timeline, host_id, EventKind::ProcessStart { incarnation: number }, &[]);
        host.process.main_task =
            Some(executor.spawn_task(timeline, host.incarnation, main, host.location, Affinity::Main).0);
    }

    /// Redraws the streams of later incarnations, disk operations and power losses.
    pub(crate) fn apply_branch_key(&mut self, branch_key: u64) {
        self.seed ^= branch_key;
        self.hosts.iter_mut().filter_map(|host| host.disk.as_mut()).for_each(|disk| disk.rng = None);
    }

    /// Ends the live incarnation of `host`, if there is one, and enters it. Returns its futures for the caller to drop.
    pub(crate) fn end_incarnation(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        network: &mut Network,
        host: HostId,
    ) -> Option<Vec<BoxedFuture>> {
        let id = std::mem::replace(&mut self.get_host_mut(host).incarnation, IncarnationId::NONE);
        if id == IncarnationId::NONE {
            return None;
        }
        if self.get_host(host).process.power_loss_count > 0 {
            network.discard_tcp_sockets(timeline, executor, host);
        }
        executor.enter_code_under_test(timeline, id);
        executor.mark_current_dead();
        self.get_host_mut(host).spawn_count = executor.get_incarnation(id).spawn_count;
        self.get_host_mut(host).exit_ns = Some(timeline.clock.now_ns());
        self.running_client_count -= usize::from(self.get_host(host).is_client);
        let event = EventKind::ProcessExit { incarnation: self.get_host(host).incarnation_count };
        executor.record_lifecycle_event(timeline, host, event, &[]);
        self.reset_process_state(executor, host);
        network.detach_process(timeline, executor, host);
        Some(executor.list_tasks(id).into_iter().filter_map(|task| executor.remove_task(task)).collect())
    }

    pub(crate) fn describe_incarnation(&self, executor: &Executor, incarnation: IncarnationId) -> String {
        let incarnation = executor.get_incarnation(incarnation);
        let state = if incarnation.is_alive { "" } else { ", which has ended" };
        format!("{} (incarnation {}{state})", self.get_host(incarnation.host).name, incarnation.number)
    }

    /// Describes a live task, or the current one.
    pub(crate) fn describe_task(&self, executor: &Executor, task: TaskKey) -> TaskDescription {
        let owner = executor.get_task_owner(task);
        let host = self.get_host(owner.host).name.clone();
        TaskDescription {
            id: executor.get_task_id(task),
            host,
            incarnation: owner.number,
            spawn_location: executor.get_spawn_location(task).to_owned(),
            waits: Vec::new(),
        }
    }
}
