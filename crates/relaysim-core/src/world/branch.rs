//! Starts the branch of a run. The main loop stops for it as for the timeout, so it needs no check of its own.

use super::World;
use crate::rng::Rng;
use relaysim_model::Branch;

impl World {
    /// Sets `stop_tick`. Call it after the faults are installed, and before any process starts.
    pub(crate) fn schedule_stop(&mut self, timeout_tick: u64, branch: Option<Branch>) {
        self.stop_tick = timeout_tick;
        let Some(Branch { time_ns, seed }) = branch else { return };
        let branch_key = Rng::from_name(self.seed, "branch").derive_stream(seed).next_u64();
        match self.timeline.clock.round_up_to_tick(time_ns).checked_sub(1) {
            None => self.redraw_streams(branch_key, 0),
            Some(tick) if tick < timeout_tick => (self.stop_tick, self.pending_branch_key) = (tick, Some(branch_key)),
            Some(_) => {}
        }
    }

    /// As `schedule_stop`, at the end of any instant.
    pub(crate) fn replace_pending_branch(&mut self, timeout_tick: u64, branch: Option<Branch>) {
        self.pending_branch_key = None;
        self.schedule_stop(timeout_tick, branch.filter(|branch| branch.time_ns > self.timeline.clock.now_ns()));
    }

    /// Call it at the end of the instant of `stop_tick`. Returns false if no branch is pending, so that is the timeout.
    #[cold]
    pub(crate) fn start_pending_branch(&mut self, timeout_tick: u64) -> bool {
        let Some(branch_key) = self.pending_branch_key.take() else { return false };
        self.stop_tick = timeout_tick;
        self.redraw_streams(branch_key, self.timeline.clock.now_ns() + 1);
        true
    }

    /// No redrawn fault starts before `start_ns`.
    fn redraw_streams(&mut self, branch_key: u64, start_ns: u64) {
        self.executor.apply_branch_key(branch_key);
        self.network.apply_branch_key(branch_key);
        self.hosts.apply_branch_key(branch_key);
        self.check_states.apply_branch_key(branch_key);
        let (injector, mut context) = self.borrow_injector();
        injector.redraw_faults(&mut context, branch_key, start_ns);
    }
}
