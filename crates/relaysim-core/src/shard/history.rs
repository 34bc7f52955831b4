//! What a shard keeps of its recent ticks. The run may turn out to have ended at any tick that is not committed.
//!
//! All of it is on the side heap.

use super::tick_log::{TickEntry, TickLog};
use relaysim_model::{ShardDefinition, ShardMessage, ShardObservation, ShardTotals};
use std::collections::VecDeque;

/// The base-2 logarithm of the number of checkpoints in the second half of a run.
const CHECKPOINT_COUNT_BITS: u32 = 8;

/// Returns the first checkpoint after `tick`. The interval doubles with the time, so a longer run keeps a subset.
pub(super) fn find_next_checkpoint(tick: u64) -> u64 {
    (tick + 1).next_multiple_of(get_checkpoint_interval(tick))
}

pub(super) fn get_checkpoint_interval(tick: u64) -> u64 {
    1 << tick.max(1).ilog2().saturating_sub(CHECKPOINT_COUNT_BITS)
}

#[derive(Clone, Default)]
pub(super) struct History {
    /// Of each tick with events, from the latest committed one.
    recent_totals: VecDeque<ShardTotals>,
    observations: VecDeque<ShardObservation>,
    tick_log: TickLog,
    /// The next message, without its `tick_blocks`.
    message: ShardMessage,
}

impl History {
    /// `totals` counts the events since the fork. One tick can be recorded repeatedly.
    pub(super) fn record_totals(&mut self, totals: ShardTotals) {
        let event_count = totals.counters.event_count;
        if event_count > self.recent_totals.back().map_or(0, |latest| latest.counters.event_count) {
            self.tick_log.push_entry(TickEntry { tick: totals.tick, event_count });
            self.recent_totals.push_back(totals);
        }
    }

    pub(super) fn record_definition(&mut self, tick: u64, definition: ShardDefinition) {
        self.message.definitions.push((tick, definition));
    }

    pub(super) fn record_observation(&mut self, observation: ShardObservation) {
        self.observations.push_back(observation);
    }

    /// Marks the ticks before `tick` as part of the run, and returns their observations.
    pub(super) fn commit_ticks(&mut self, tick: u64) -> impl Iterator<Item = ShardObservation> {
        self.message.committed_tick = tick;
        while let Some(next_tick) = self.recent_totals.get(1).map(|next| next.tick).filter(|&next| next < tick) {
            let totals = self.recent_totals.pop_front().expect("there are two entries");
            self.message.totals.extend((find_next_checkpoint(totals.tick) <= next_tick).then_some(totals));
        }
        std::iter::from_fn(move || self.observations.pop_front_if(|observation| observation.tick < tick))
    }

    pub(super) fn take_message(&mut self) -> ShardMessage {
        let committed_tick = self.message.committed_tick;
        self.message.totals.extend(self.recent_totals.front().filter(|totals| totals.tick < committed_tick));
        let message = std::mem::replace(&mut self.message, ShardMessage { committed_tick, ..Default::default() });
        ShardMessage { tick_blocks: self.tick_log.take_blocks(), ..message }
    }

    /// Returns the last message, without its ending, and the observations that are not committed.
    pub(super) fn into_last_message(mut self) -> (ShardMessage, Vec<ShardObservation>) {
        self.message.totals.extend(self.recent_totals.drain(..));
        (self.take_message(), self.observations.into())
    }
}
