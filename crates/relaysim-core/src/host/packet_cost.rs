//! The CPU time of socket calls. A process whose work extends past the current tick is paused until it catches up.
//!
//! Its tasks then run in the order in which they were woken, one at a time, so that none starves and a pause costs the
//! same however many wait.

use super::Hosts;
use crate::duration::to_nanoseconds;
use crate::executor::Executor;
use crate::task_key::TaskKey;
use crate::timeline::{Event, Timeline};
use relaysim_model::HostId;
use rustc_hash::FxHashSet;
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct CpuTable {
    /// By host. Empty unless the test sets a packet cost.
    cpus: Vec<Cpu>,
    /// The hosts that may be able to run a queued task at this instant.
    ready_hosts: Vec<HostId>,
}

#[derive(Default)]
struct Cpu {
    packet_cost_ns: u64,
    /// When the work charged so far is complete. It is never rounded.
    idle_ns: u64,
    is_behind: bool,
    /// The tick of the latest `Event::CpuIdle`.
    event_tick: u64,
    /// The tasks that were woken while the process was behind, oldest first, and their set.
    task_queue: VecDeque<TaskKey>,
    queued_tasks: FxHashSet<TaskKey>,
}

impl CpuTable {
    pub(crate) fn is_behind(&self, host: HostId) -> bool {
        self.cpus.get(host.0 as usize).is_some_and(|cpu| cpu.is_behind)
    }

    /// Defers a task of `host`, which is behind.
    pub(crate) fn enqueue_task(&mut self, host: HostId, task: TaskKey) {
        let cpu = &mut self.cpus[host.0 as usize];
        if cpu.queued_tasks.insert(task) {
            cpu.task_queue.push_back(task);
        }
    }

    pub(super) fn list_queued_tasks(&self) -> impl Iterator<Item = TaskKey> {
        self.cpus.iter().flat_map(|cpu| cpu.task_queue.iter().copied())
    }

    /// Makes [`Hosts::wake_queued_tasks`] check whether `host` can continue.
    pub(crate) fn request_check(&mut self, host: HostId) {
        if !self.cpus.is_empty() {
            self.ready_hosts.push(host);
        }
    }

    /// Discards the work of an incarnation that has ended.
    pub(crate) fn discard_work(&mut self, host: HostId) {
        if let Some(cpu) = self.cpus.get_mut(host.0 as usize) {
            *cpu = Cpu { packet_cost_ns: cpu.packet_cost_ns, ..Cpu::default() };
        }
    }
}

impl Hosts {
    pub(crate) fn set_packet_cost(&mut self, hosts: &[HostId], cost: Duration) {
        self.cpus.cpus.resize_with(self.hosts.len(), Cpu::default);
        hosts.iter().for_each(|host| self.cpus.cpus[host.0 as usize].packet_cost_ns = to_nanoseconds(cost));
    }

    /// Wakes the oldest queued task of each host that has caught up. Returns whether a task may have been woken.
    #[inline]
    pub(crate) fn wake_queued_tasks(&mut self, timeline: &mut Timeline, executor: &mut Executor) -> bool {
        let has_ready_host = !self.cpus.ready_hosts.is_empty();
        if has_ready_host {
            std::mem::take(&mut self.cpus.ready_hosts)
                .into_iter()
                .for_each(|host| self.resume_if_idle(timeline, executor, host));
        }
        has_ready_host
    }

    /// Charges the current process for one successful socket call.
    #[inline(always)]
    pub(crate) fn charge_packet_cost(&mut self, timeline: &Timeline, executor: &mut Executor) {
        if !self.cpus.cpus.is_empty() {
            self.add_cpu_work(timeline, executor);
        }
    }

    #[cold]
    #[inline(never)]
    fn add_cpu_work(&mut self, timeline: &Timeline, executor: &mut Executor) {
        let (host, now_ns) = (executor.get_current_host(), timeline.clock.now_ns());
        let cpu = &mut self.cpus.cpus[host.0 as usize];
        cpu.idle_ns = to_nanoseconds(Duration::from_nanos(now_ns.max(cpu.idle_ns) + cpu.packet_cost_ns));
        if !cpu.is_behind && cpu.idle_ns >= now_ns + timeline.clock.resolution_ns {
            cpu.is_behind = true;
            self.update_pause(executor, host);
            // The rest of the poll may add work, so the event is scheduled afterwards.
            self.cpus.request_check(host);
        }
    }

    /// Continues the process of `host` if its work ends within the current tick, and otherwise schedules the next check.
    #[cold]
    fn resume_if_idle(&mut self, timeline: &mut Timeline, executor: &mut Executor, host: HostId) {
        let cpu = &mut self.cpus.cpus[host.0 as usize];
        let idle_tick = cpu.idle_ns / timeline.clock.resolution_ns;
        if idle_tick > timeline.clock.get_current_tick() {
            if std::mem::replace(&mut cpu.event_tick, idle_tick) != idle_tick {
                timeline.events.schedule(idle_tick, Event::CpuIdle(host));
            }
        } else if std::mem::take(&mut cpu.is_behind) {
            self.update_pause(executor, host);
        } else if !self.hosts[host.0 as usize].process.is_paused()
            && let Some(task) = cpu.task_queue.pop_front()
        {
            cpu.queued_tasks.remove(&task);
            executor.wake_task(task);
            self.cpus.request_check(host);
        }
    }
}
