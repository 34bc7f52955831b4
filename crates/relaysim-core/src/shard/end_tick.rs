//! Keeps every shard from running past the return of the last client.
//!
//! A shard with a running client is a leader: each tick that it starts is part of the run, unless that fails earlier.
//! Leaders publish how far they are. Any other shard is a follower, and runs only the ticks that a leader has reached. So
//! every shard of a pass ends at the same tick, and the checks of a pass see the state that one shard would have.
//!
//! Following costs about an eighth of a sparse run (journal/shard-pauses.md). So a leader whose client only waits for a
//! timer can publish the tick of that. If something else then makes the client return earlier, the execution is void.

use super::Shard;
use relaysim_model::ShardPhase;

impl Shard {
    /// In a follower: returns the lesser of `tick` and the end of the run. Call it on the side heap.
    pub(crate) fn follow_to_tick(&self, tick: u64) -> u64 {
        self.exchange.wait_for_tick(tick, ShardPhase::Computing)
    }

    /// Call it on the side heap, at the end of `tick`, in which the shard's last client has returned. Returns false if
    /// that is earlier than predicted.
    pub(crate) fn start_following(&mut self, tick: u64) -> bool {
        self.stop_leading(tick);
        self.is_leading = false;
        tick >= self.predicted_tick
    }

    /// Lets the followers run up to `tick`, until which a client of this shard is expected to wait.
    pub(crate) fn predict_extent(&mut self, tick: u64) {
        self.predicted_tick = self.predicted_tick.max(tick);
        self.extend_run(tick);
    }

    /// If the shard is a leader, its clients are running at the start of `tick`.
    pub(crate) fn extend_run(&self, tick: u64) {
        if self.is_leading {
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
