//! Virtual time: the clocks, the queue of future events and the trace of past ones.

mod clock;
mod event_queue;
mod host_clock;
mod uptime;
mod wheel;

pub(crate) use clock::Clock;
pub(crate) use event_queue::{Event, TimerTarget};
pub(crate) use host_clock::MAX_DRIFT_PPM;
pub(crate) use wheel::EntryHandle;

use crate::hooks::Hooks;
use crate::trace::Trace;
use event_queue::EventQueue;
use host_clock::HostClock;
use relaysim_model::{EventKind, HostId, RunCounters, TraceEvent};

/// The state that every other component reads and appends to.
pub(crate) struct Timeline {
    pub(crate) clock: Clock,
    /// Indexed by host. Empty until the first clock fault.
    host_clocks: Vec<HostClock>,
    /// The monotonic clock of every host at virtual time 0.
    pub(crate) start_uptime_ns: u64,
    /// The wall clock of every host at virtual time 0.
    pub(crate) wall_start_ns: i64,
    pub(crate) has_virtual_std_clocks: bool,
    /// Whether the test has called `Sim::virtualize_std`.
    pub(crate) is_std_virtualized: bool,
    pub(crate) events: EventQueue,
    pub(crate) trace: Trace,
    pub(crate) counters: RunCounters,
    /// The run has a result, so no task is polled and the kernels send nothing.
    pub(crate) has_ended: bool,
}

impl Timeline {
    pub(crate) fn new(hooks: Hooks) -> Self {
        Self {
            clock: Clock::default(),
            host_clocks: Vec::new(),
            start_uptime_ns: 0,
            wall_start_ns: host_clock::DEFAULT_WALL_START_NS,
            has_virtual_std_clocks: false,
            is_std_virtualized: false,
            events: EventQueue::new(),
            trace: Trace::new(hooks),
            counters: RunCounters::default(),
            has_ended: false,
        }
    }

    /// Appends an event at the current time to the trace, and returns its index.
    #[inline(always)]
    pub(crate) fn record_event(&mut self, host: HostId, kind: EventKind, attachment: &[u8]) -> u64 {
        self.record_event_with_parts(host, kind, [attachment, &[]])
    }

    /// As [`Self::record_event`], for an attachment that is the concatenation of `parts`.
    #[inline(always)]
    pub(crate) fn record_event_with_parts(&mut self, host: HostId, kind: EventKind, parts: [&[u8]; 2]) -> u64 {
        self.trace.append(TraceEvent { time_ns: self.clock.now_ns(), host, kind }, parts)
    }
}
