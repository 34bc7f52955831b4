//! Which ticks a shard runs in each round.
//!
//! The ticks form a fixed grid of epochs. A round runs one epoch, after importing the batches of the round `delay`
//! earlier. A packet takes at least `delay` epochs to another shard, so it is imported in time. Every shard computes the
//! same epochs, from the same headers. Only epochs without an event are skipped, so the position of each import among
//! a shard's ticks is the same as without skipping.

use std::collections::VecDeque;

/// A shard can be this many rounds, less one, ahead of another without waiting. journal/shard-synchronization.md has
/// the times for other values.
const MIN_DELAY: u64 = 4;
/// With few events, further rounds cost more than the waiting that they save (journal/shard-rounds.md).
const MIN_SPARSE_DELAY: u64 = 2;

#[derive(Clone, Copy)]
struct Round {
    epoch: u64,
    /// The earliest arrival of a packet that the round has exported.
    arrival_tick: u64,
}

pub(crate) struct EpochSchedule {
    epoch_length: u64,
    delay: u64,
    /// The rounds whose batches have not been imported. The last is the current one.
    rounds: VecDeque<Round>,
}

impl EpochSchedule {
    /// No packet reaches another shard in fewer than `lookahead` ticks, which must be positive.
    pub(super) fn new(lookahead: u64, is_sparse: bool) -> Self {
        let epoch_length = (lookahead / if is_sparse { MIN_SPARSE_DELAY } else { MIN_DELAY }).max(1);
        let delay = lookahead / epoch_length;
        let mut rounds = VecDeque::with_capacity(delay as usize);
        rounds.push_back(Round { epoch: 0, arrival_tick: u64::MAX });
        Self { epoch_length, delay, rounds }
    }

    pub(super) fn get_delay(&self) -> u64 {
        self.delay
    }

    fn get_epoch(&self) -> u64 {
        self.rounds.back().expect("a round is in progress").epoch
    }

    pub(crate) fn get_first_tick(&self) -> u64 {
        self.get_epoch() * self.epoch_length
    }

    #[inline]
    pub(crate) fn get_last_tick(&self) -> u64 {
        self.get_first_tick() + self.epoch_length - 1
    }

    /// Records the earliest arrival of the current round's exports. Returns the earliest that no shard has imported.
    pub(super) fn record_exports(&mut self, arrival_tick: u64) -> u64 {
        self.rounds.back_mut().expect("a round is in progress").arrival_tick = arrival_tick;
        self.rounds.iter().fold(arrival_tick, |tick, round| tick.min(round.arrival_tick))
    }

    /// Starts the next round. `next_tick` is the minimum of the headers that it imports, or 0 if it imports none.
    ///
    /// Returns the first tick that some shard may not have completed.
    pub(super) fn start_round(&mut self, next_tick: u64) -> u64 {
        let epoch = (self.get_epoch() + 1).max(next_tick / self.epoch_length);
        let imported_round = (self.rounds.len() as u64 == self.delay).then(|| self.rounds.pop_front()).flatten();
        self.rounds.push_back(Round { epoch, arrival_tick: u64::MAX });
        imported_round.map_or(0, |round| (round.epoch + 1) * self.epoch_length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]
        /// One packet travels between shards, and each arrival sends it again.
        #[test]
        fn packet_is_imported_in_time_and_idle_epochs_are_skipped(
            lookahead in 1..70_u64,
            is_sparse: bool,
            extra_delays in prop::collection::vec(prop_oneof![0..3_u64, 0..100_u64, 0..1_000_000_u64], 1..30),
        ) {
            let mut schedule = EpochSchedule::new(lookahead, is_sparse);
            let (mut delays, mut headers) = (extra_delays.iter().map(|delay| lookahead + delay), Vec::new());
            let (mut local_tick, mut round_count) = (0, 0);
            loop {
                let mut arrival_tick = u64::MAX;
                if local_tick <= schedule.get_last_tick() {
                    prop_assert!(local_tick >= schedule.get_first_tick());
                    let Some(delay) = delays.next() else { break };
                    (arrival_tick, local_tick) = (local_tick + delay, u64::MAX);
                }
                headers.push((arrival_tick, local_tick.min(schedule.record_exports(arrival_tick))));
                let imported_round = headers.len().checked_sub(schedule.get_delay() as usize);
                let (arrival_tick, next_tick) = imported_round.map_or((u64::MAX, 0), |round| headers[round]);
                prop_assert!(schedule.start_round(next_tick) <= schedule.get_first_tick());
                (local_tick, round_count) = (local_tick.min(arrival_tick), round_count + 1);
            }
            prop_assert!(round_count <= 3 * schedule.get_delay() * extra_delays.len() as u64);
        }
    }
}
