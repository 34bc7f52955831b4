//! Exits of a program, and its restarts by a service manager.
//!
//! Neither can happen inside a poll or among the events of a tick, so each interrupts the executor and is applied next.

use super::Hosts;
use crate::executor::{Executor, IncarnationId};
use crate::timeline::{Event, Timeline};
use relaysim_model::HostId;

/// The program of a live incarnation.
#[derive(Clone, Copy)]
pub(crate) struct RunningProgram {
    pub(crate) name: &'static str,
    pub(crate) restart_delay_ns: Option<u64>,
}

#[derive(Clone, Copy)]
pub(crate) enum ProcessChange {
    Exit(HostId),
    /// A signal has ended the process. The next one starts at once, or at the end of the outage.
    Terminate(HostId),
    /// The process has exceeded its memory limit. The next one starts after these nanoseconds.
    Kill(HostId, u64),
    Restart(HostId),
}

impl Hosts {
    pub(crate) fn request_change(&mut self, executor: &mut Executor, change: ProcessChange) {
        self.pending_changes.push_back(change);
        executor.is_interrupted = true;
    }

    /// Schedules the next start of `host`, if its program restarts.
    pub(crate) fn schedule_restart(&mut self, timeline: &mut Timeline, host: HostId) {
        if let Some(delay_ns) = self.get_host(host).process.program.and_then(|program| program.restart_delay_ns) {
            self.schedule_start(timeline, host, delay_ns);
        }
    }

    /// A crash loop advances time even without a delay.
    pub(crate) fn schedule_start(&mut self, timeline: &mut Timeline, host: HostId, delay_ns: u64) {
        let process = &mut self.get_host_mut(host).process;
        let tick = timeline.clock.round_up_to_tick(timeline.clock.now_ns().saturating_add(delay_ns.max(1)));
        process.restart_tick = Some(tick);
        timeline.events.schedule(tick, Event::ProgramRestart(host));
    }

    /// Whether `host` has no process, and no fault will start one when it ends.
    pub(crate) fn is_idle(&self, host: HostId) -> bool {
        let host = self.get_host(host);
        host.incarnation == IncarnationId::NONE && host.process.outage_count == 0
    }

    /// Returns false if a fault has started another incarnation since the exit, or will start one when it ends.
    pub(crate) fn is_restart_due(&self, timeline: &Timeline, host: HostId) -> bool {
        self.is_idle(host) && self.get_host(host).process.restart_tick == Some(timeline.clock.get_current_tick())
    }
}
