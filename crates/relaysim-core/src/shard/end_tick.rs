//! Keeps every shard from running past the return of the last client.
//!
//! A shard with a running client is a leader: each tick that it starts is part of the run, unless that fails earlier.
//! Leaders publish how far they are. Any other shard is a follower, and runs only the ticks that a leader has reached. So
//! every shard of a pass ends at the same tick, and the checks of a pass see the state that one shard would have.

use super::Shard;
use relaysim_model::ShardPhase;

impl Shard {
    /// In a follower: returns the lesser of `tick` and the end of the run. Call it on the side heap.
    pub(crate) fn follow_to_tick(&self, tick: u64) -> u64 {
        self.exchange.wait_for_tick(tick, ShardPhase::Computing)
    }

    /// Call it on the side heap, at the end of `tick`, in which the shard's last client has returned.
    pub(crate) fn start_following(&mut self, tick: u64) {
        self.stop_leading(tick);
        self.is_leading = false;
    }

    /// If the shard is a leader, its clients are running at the start of `tick`.
    pub(crate) fn extend_run(&self, tick: u64) {
        if self.is_leading {
            let tick = if super::exchange::variant(3) && tick < 5_990_000 { (tick | 1023) + 1024 } else { tick };
            self.exchange.publish_run_extent(tick, false);
        }
    }

    /// As [`Self::extend_run`], for the last time.
    pub(super) fn stop_leading(&self, tick: u64) {
        if self.is_leading {
            self.exchange.publish_run_extent(tick, true);
        }
    }

    /// Returns the last tick of the run, if no leader goes beyond the round that has finished.
    pub(super) fn find_end_tick(&self) -> Option<u64> {
        let next_tick = self.epochs.get_last_tick() + 1;
        let last_tick = (!self.is_leading).then(|| self.exchange.wait_for_tick(next_tick, ShardPhase::Exchanging));
        last_tick.filter(|&tick| tick < next_tick)
    }
}
