//! Keeps every shard from running past the return of the last client.
//!
//! A shard with a running client is a leader: each tick that it starts is part of the run, unless that fails earlier.
//! Leaders publish how far they are. Any other shard is a follower, and runs only the ticks that a leader has reached. So
//! every shard of a pass ends at the same tick, and the checks of a pass see the state that one shard would have.

use super::Shard;

impl Shard {
    #[inline]
    pub(crate) fn is_leading(&self) -> bool {
        self.follower_tick.is_none()
    }

    /// Returns the last tick that the shard may run in this round.
    #[inline]
    pub(crate) fn get_last_tick(&self) -> u64 {
        self.follower_tick.unwrap_or_else(|| self.epochs.get_last_tick())
    }

    /// Call it on the side heap, at the end of `tick`, in which the shard's last client has returned.
    pub(crate) fn start_following(&mut self, tick: u64) {
        self.stop_leading(tick);
        self.follower_tick = Some(tick);
        self.update_follower_tick();
    }

    /// If the shard is a leader, its clients are running at the start of `tick`.
    pub(super) fn extend_run(&self, tick: u64) {
        if self.is_leading() {
            self.exchange.publish_run_extent(tick, false);
        }
    }

    /// As [`Self::extend_run`], for the last time.
    pub(super) fn stop_leading(&self, tick: u64) {
        if self.is_leading() {
            self.exchange.publish_run_extent(tick, true);
        }
    }

    pub(super) fn update_follower_tick(&mut self) {
        self.follower_tick = self.follower_tick.map(|_| self.exchange.wait_for_tick(self.epochs.get_last_tick()));
    }

    /// Whether no leader goes beyond the round that has finished.
    pub(super) fn is_last_round(&self) -> bool {
        let next_tick = self.epochs.get_last_tick() + 1;
        !self.is_leading() && self.exchange.wait_for_tick(next_tick) < next_tick
    }
}
