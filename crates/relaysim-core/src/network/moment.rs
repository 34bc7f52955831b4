//! The order of events on different hosts.
//!
//! Events of two hosts with one [`Moment`] are concurrent. No result may depend on which of them the executor ran first.

/// The parts of a tick, in order.
#[derive(Clone, Copy)]
pub(super) enum Phase {
    /// Timers expire, and packets leave queues and arrive.
    Arrivals,
    /// The faults that are due start and end.
    Faults,
    /// Tasks run.
    Polls,
}

/// A tick, and a [`Phase`] of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment(pub(super) u64);

impl Moment {
    #[inline(always)]
    pub(super) fn new(tick: u64, phase: Phase) -> Self {
        Self(tick << 2 | phase as u64)
    }

    #[inline(always)]
    pub(super) fn get_tick(self) -> u64 {
        self.0 >> 2
    }
}
