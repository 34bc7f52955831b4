//! Faults of a host's process, clocks and disk. They may overlap in any way, so each effect is counted or summed.

use super::signal::SignalHandlers;
use super::{Host, Hosts, RunningProgram};
use crate::executor::{Executor, IncarnationId, WaiterList};
use crate::network::Network;
use crate::task_key::TaskKey;
use crate::timeline::{MAX_DRIFT_PPM, Timeline};
use relaysim_model::{ClockDirection, EventKind, FaultKind, HostId, Signal, TaskId, check_probability};
use std::collections::BTreeMap;
use std::time::Duration;

/// The state that process faults keep per host.
#[derive(Default)]
pub(crate) struct ProcessState {
    /// Active faults that end the process. The next incarnation starts when the last of them ends.
    pub(super) outage_count: u32,
    pub(super) power_loss_count: u32,
    pause_count: u32,
    suspend_count: u32,
    /// The delays of the active `preempt` faults.
    preemption_delays: Vec<Duration>,
    /// The factors of the active `slow_cpu` faults.
    slowdown_factors: Vec<u32>,
    /// Tasks that were woken while the process was paused or the host was suspended, and whether each was aborted.
    parked_tasks: BTreeMap<TaskId, (TaskKey, bool)>,
    /// A signal that found no handler. As on Linux, it ends a paused process only when that continues.
    fatal_signal: Option<Signal>,
    pub(crate) program: Option<RunningProgram>,
    /// The restart then covers the panics of all threads that are in the hook.
    pub(crate) has_exited_in_panic_hook: bool,
    /// When the program restarts after its latest exit.
    pub(super) restart_tick: Option<u64>,
    pub(crate) main_task: Option<TaskKey>,
    pub(crate) signal_handlers: SignalHandlers,
    pub(crate) signal_masks: super::SignalMasks,
    /// Woken when the wall clock or the boot clock moves against the monotonic one.
    pub(crate) clock_watchers: WaiterList,
    /// Woken when an operation of `tokio::fs` ends.
    pub(crate) file_operation_waiters: WaiterList,
    /// The arguments of `atexit`.
    pub(crate) exit_handlers: Vec<extern "C" fn()>,
}

impl ProcessState {
    pub(super) fn get_max_preemption_delay_ns(&self) -> u64 {
        self.preemption_delays.iter().copied().max().map_or(0, crate::duration::to_nanoseconds)
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.pause_count > 0 || self.suspend_count > 0
    }
}

/// Adds the `value` of a fault that starts to `values`, or removes that of one that ends.
fn update_list<T: PartialEq>(values: &mut Vec<T>, value: T, is_end: bool) {
    if is_end {
        values.remove(values.iter().position(|other| *other == value).expect("the fault has started"));
    } else {
        values.push(value);
    }
}

/// Counts the start or end of a fault. Returns whether it is the first to start or the last to end.
fn update_count(count: &mut u32, is_end: bool) -> bool {
    *count = if is_end { *count - 1 } else { *count + 1 };
    *count == u32::from(!is_end)
}

impl Host {
    pub(crate) fn describe_killed_client(&self) -> Option<String> {
        let (signal, name) = (self.process.fatal_signal.filter(|_| self.is_client)?, &self.name);
        Some(format!(
            "{signal} ended {name}, which has no handler for it and is a client, so it cannot restart; \
             listen for the signal before the fault, or add it with Sim::add_host"
        ))
    }
}

impl Hosts {
    /// Returns why a process or clock fault cannot be applied to `hosts`.
    pub(crate) fn check_host_fault(&self, kind: &FaultKind, hosts: &[HostId]) -> Result<(), String> {
        if kind.ends_process()
            && let Some(client) = hosts.iter().map(|&host| self.get_host(host)).find(|host| host.is_client)
        {
            return Err(format!("{} is a client, which cannot restart; add it with Sim::add_host", client.name));
        }
        match *kind {
            FaultKind::ClockDrift { ppm } if i64::from(ppm).abs() > MAX_DRIFT_PPM => {
                Err(format!("ppm {ppm} is not between -{MAX_DRIFT_PPM} and {MAX_DRIFT_PPM}"))
            }
            FaultKind::DiskError { probability } => check_probability("disk error", probability),
            FaultKind::SlowCpu { factor: 0 } => Err("factor is 0, expected at least 1".to_owned()),
            FaultKind::ClockSet { offset, .. } if i64::try_from(offset.as_nanos()).is_err() => {
                Err("the offset exceeds the limit of 292 years".to_owned())
            }
            _ => Ok(()),
        }
    }

    /// Counts a fault that [`Self::apply_fault`] has applied. Returns whether the next incarnation must now start.
    pub(crate) fn update_outage(&mut self, kind: &FaultKind, host: HostId, is_end: bool, is_killed: bool) -> bool {
        let outage_count = &mut self.get_host_mut(host).process.outage_count;
        if kind.ends_process() {
            update_count(outage_count, is_end);
        }
        (kind.ends_process() || is_killed) && *outage_count == 0
    }

    /// Starts or ends a fault on `host`, unless it is a network fault. Returns whether the process must now be killed.
    pub(crate) fn apply_fault(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        network: &mut Network,
        kind: &FaultKind,
        host: HostId,
        is_end: bool,
    ) -> bool {
        let process = &mut self.get_host_mut(host).process;
        if matches!(kind, FaultKind::ClockSet { .. }) || matches!(kind, FaultKind::Suspend) && is_end {
            process.clock_watchers.wake_all(executor);
        }
        match *kind {
            FaultKind::Restart => return !is_end,
            FaultKind::PowerLoss => {
                if update_count(&mut process.power_loss_count, is_end) {
                    if is_end {
                        self.power_on(timeline, executor, network, host)
                    } else {
                        self.power_off(timeline, executor, network, host)
                    }
                }
                return !is_end;
            }
            FaultKind::Stop { .. } if is_end => return true,
            FaultKind::Stop { signal } | FaultKind::Signal { signal, is_fatal: true } if !is_end => {
                let is_fatal = self.get_host(host).incarnation != IncarnationId::NONE
                    && !self.deliver_signal(timeline, executor, host, signal, true);
                let fatal_signal = &mut self.get_host_mut(host).process.fatal_signal;
                *fatal_signal = fatal_signal.or(is_fatal.then_some(signal));
            }
            FaultKind::Signal { signal, .. } if !is_end => {
                _ = self.deliver_signal(timeline, executor, host, signal, false)
            }
            FaultKind::Pause if update_count(&mut process.pause_count, is_end) => {
                let event = if is_end { EventKind::ProcessResume {} } else { EventKind::ProcessPause {} };
                executor.record_lifecycle_event(timeline, host, event, &[]);
                self.update_pause(executor, host);
            }
            FaultKind::Suspend if update_count(&mut process.suspend_count, is_end) => {
                let event = if is_end { EventKind::HostResume {} } else { EventKind::HostSuspend {} };
                executor.record_lifecycle_event(timeline, host, event, &[]);
                timeline.adjust_clock(host).is_suspended = !is_end;
                network.hosts.set_interface_down(host, !is_end);
                network.discard_host_queues(timeline, executor, host);
                network.tcp.reschedule_timers(&network.hosts, timeline, host);
                self.update_pause(executor, host);
            }
            FaultKind::ClockSet { offset, direction } => {
                let sign = if (direction == ClockDirection::Backward) == is_end { 1 } else { -1 };
                let step_ns = sign * i64::try_from(offset.as_nanos()).expect("the fault was checked");
                executor.record_lifecycle_event(timeline, host, EventKind::ClockSet { step_ns }, &[]);
                timeline.adjust_clock(host).wall_offset_ns += i128::from(step_ns);
            }
            FaultKind::ClockDrift { ppm } => {
                self.change_clock_rate(timeline, executor, host, (if is_end { -ppm } else { ppm }).into());
                network.tcp.reschedule_timers(&network.hosts, timeline, host);
            }
            FaultKind::DiskStall | FaultKind::DiskFull | FaultKind::DiskError { .. } => {
                self.get_host_mut(host).disk.get_or_insert_default().apply_fault(executor, kind, is_end)
            }
            FaultKind::SlowCpu { factor } => {
                update_list(&mut process.slowdown_factors, factor, is_end);
                let slowdown = process.slowdown_factors.iter().copied().max().map(u64::from);
                let host = self.get_host_mut(host);
                host.cpu.slowdown = slowdown;
                if host.incarnation != IncarnationId::NONE {
                    executor.set_cpu(timeline, host.incarnation, host.cpu);
                }
            }
            FaultKind::Preempt { delay } => {
                update_list(&mut process.preemption_delays, delay, is_end);
                let (delay_ns, count) = (process.get_max_preemption_delay_ns(), &mut executor.preemption.fault_count);
                *count = if is_end { *count - 1 } else { *count + 1 };
                if let Some(owner) = Some(self.get_host(host).incarnation).filter(|&owner| owner != IncarnationId::NONE)
                {
                    executor.set_max_preemption_delay(owner, delay_ns);
                }
            }
            _ => {}
        }
        let process = &self.get_host(host).process;
        process.fatal_signal.is_some() && !process.is_paused()
    }

    /// Discards the kernel's state. The process is killed afterwards.
    fn power_off(&mut self, timeline: &mut Timeline, executor: &mut Executor, network: &mut Network, host: HostId) {
        executor.record_lifecycle_event(timeline, host, EventKind::PowerOff {}, &[]);
        network.hosts.set_interface_down(host, true);
        network.discard_host_queues(timeline, executor, host);
        // A process keeps its sockets until the kill, because its cancelled polls can still use them.
        if self.get_host(host).incarnation == IncarnationId::NONE {
            network.discard_tcp_sockets(timeline, executor, host);
        }
        network.hosts.discard_learned_mtus(host);
        network.hosts.clear_name_cache(host);
        self.drop_unsynced_files(timeline, executor, host);
    }

    fn power_on(&mut self, timeline: &mut Timeline, executor: &mut Executor, network: &mut Network, host: HostId) {
        executor.record_lifecycle_event(timeline, host, EventKind::PowerOn {}, &[]);
        network.hosts.set_interface_down(host, false);
    }

    fn change_clock_rate(&mut self, timeline: &mut Timeline, executor: &mut Executor, host: HostId, change_ppm: i64) {
        let clock = timeline.adjust_clock(host);
        clock.drift_ppm += change_ppm;
        let event = EventKind::ClockDrift { ppm: clock.drift_ppm };
        executor.record_lifecycle_event(timeline, host, event, &[]);
        if change_ppm > 0 {
            executor.wake_timer_waiters(self.get_host(host).incarnation);
        }
    }

    pub(super) fn update_pause(&mut self, executor: &mut Executor, host: HostId) {
        let is_paused = self.get_host(host).process.is_paused();
        let host = &mut self.hosts[host.0 as usize];
        if host.incarnation != IncarnationId::NONE {
            executor.incarnations[host.incarnation.index()].is_paused = is_paused;
            if is_paused {
                executor.finish_descheduled_threads(host.incarnation);
            }
        }
        if !is_paused {
            for (task, is_aborted) in std::mem::take(&mut host.process.parked_tasks).into_values() {
                if is_aborted { executor.abort_task(task) } else { executor.wake_task(task) }
            }
        }
    }

    /// Defers the poll of `task` until the process of `host` continues.
    #[cold]
    #[inline(never)]
    pub(crate) fn park_task(&mut self, host: HostId, task: TaskKey, id: TaskId, is_aborted: bool) {
        self.get_host_mut(host).process.parked_tasks.entry(id).or_insert((task, false)).1 |= is_aborted;
    }

    /// Adds the tasks that wait for a signal, or that were woken and cannot run yet.
    pub(crate) fn collect_waits(&self, waits: &mut crate::executor::TaskWaits) {
        self.collect_signal_waits(waits);
        self.iter().filter_map(|host| host.disk.as_ref()).for_each(|disk| disk.collect_waits(waits));
        let parked_tasks = self.iter().flat_map(|host| host.process.parked_tasks.values().map(|&(task, _)| task));
        waits.add_woken_tasks(parked_tasks, "the end of its host's pause");
    }

    /// Discards the state that belongs to the incarnation of `host` that has ended.
    pub(super) fn reset_process_state(&mut self, executor: &mut Executor, host: HostId) {
        self.remove_signal_handlers(executor, host);
        let process = &mut self.get_host_mut(host).process;
        (process.signal_masks, process.exit_handlers) = Default::default();
        process.parked_tasks.clear();
        (process.fatal_signal, process.program, process.has_exited_in_panic_hook) = (None, None, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::executor::tests::create_executor;
    use std::panic::Location;
    use std::rc::Rc;

    #[test]
    fn fatal_signal_ends_a_paused_process_when_its_last_pause_ends() {
        let ((timeline, executor), network, mut hosts) =
            (&mut create_executor(), &mut Network::new(0, Default::default()), Hosts::new(0));
        let host = network.add_interface(timeline, "relay").unwrap();
        hosts.add_host(host, Host::new("relay".into(), false, Rc::new(|| unreachable!()), Location::caller()));
        hosts.start_incarnation(timeline, executor, network, host, Box::pin(async {}));
        let incarnation = hosts.get_host(host).incarnation;

        let (pause, stop) = (&FaultKind::Pause, &FaultKind::Stop { signal: Signal::Sigterm });
        let kills = [(pause, false), (pause, false), (stop, false), (pause, true), (pause, true)]
            .map(|(kind, is_end)| hosts.apply_fault(timeline, executor, network, kind, host, is_end));
        assert_eq!(kills, [false, false, false, false, true]);
        assert_eq!(hosts.end_incarnation(timeline, executor, network, host).map(|futures| futures.len()), Some(1));
        assert_eq!(hosts.describe_incarnation(executor, incarnation), "relay (incarnation 1, which has ended)");
        assert!(hosts.end_incarnation(timeline, executor, network, host).is_none());
    }
}
