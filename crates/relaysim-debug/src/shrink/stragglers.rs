//! Decides when a round of trials ends without the results of slow or lost workers.

use fixedbitset::FixedBitSet;
use std::time::{Duration, Instant};

/// One in this many concurrent trials is never awaited.
const STRAGGLER_DIVISOR: usize = 10;
/// A trial is among the longest if its estimated end is at least this fraction of the last one.
const LONG_TRIAL_FRACTION: f64 = 0.8;
/// A round lasts at most this multiple of the median time of its longest trials.
const MAX_MEDIAN_FACTOR: f64 = 1.15;

pub(super) struct RoundProgress {
    /// The estimated end of each trial, in units of cost.
    end_times: Vec<Duration>,
    job_count: usize,
    /// `None` if the order of the results does not depend on wall time.
    start_time: Option<Instant>,
    /// The time of each result since `start_time`, or 0 without that.
    result_times: Vec<Option<Duration>>,
    awaited: FixedBitSet,
}

impl RoundProgress {
    pub fn new(end_times: Vec<Duration>, job_count: usize, start_time: Option<Instant>) -> Self {
        let (result_times, awaited) = (vec![None; end_times.len()], (0..end_times.len()).collect());
        Self { end_times, job_count, start_time, result_times, awaited }
    }

    pub fn add_result(&mut self, index: usize, now: Instant) {
        self.result_times[index] = Some(self.start_time.map_or(Duration::ZERO, |start_time| now - start_time));
    }

    pub fn get_end_times(&self) -> &[Duration] {
        &self.end_times
    }

    pub fn has_result(&self, index: usize) -> bool {
        self.result_times[index].is_some()
    }

    /// Stops awaiting the trials for which `is_awaited` is false.
    pub fn retain_trials(&mut self, is_awaited: impl Fn(usize) -> bool) {
        self.awaited = self.awaited.ones().filter(|&index| is_awaited(index)).collect();
    }

    /// Returns whether each awaited trial has a result, or is a straggler at the time of the last result.
    pub fn is_complete(&self) -> bool {
        let pending_count = self.awaited.ones().filter(|&index| !self.has_result(index)).count();
        pending_count <= self.awaited.count_ones(..).min(self.job_count) / STRAGGLER_DIVISOR
            || self.compute_median_time().is_some_and(|median_time| {
                self.result_times.iter().flatten().any(|&time| time > median_time.mul_f64(MAX_MEDIAN_FACTOR))
            })
    }

    /// Returns the time by which more than half of the longest awaited trials had ended. The others would lower it
    /// until no long trial has a result.
    fn compute_median_time(&self) -> Option<Duration> {
        let min_end_time = self.awaited.ones().map(|index| self.end_times[index]).max()?.mul_f64(LONG_TRIAL_FRACTION);
        let long_trials = self.awaited.ones().filter(|&index| self.end_times[index] >= min_end_time);
        let mut times = Vec::from_iter(long_trials.map(|index| self.result_times[index].unwrap_or(Duration::MAX)));
        let median_index = times.len() / 2;
        Some(*times.select_nth_unstable(median_index).1).filter(|&time| time < Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of results of a round whose trials have these costs and end at these times, in order.
    fn count_results(trials: impl Iterator<Item = (u64, u64)>, has_clock: bool) -> usize {
        let (costs, times_ms): (Vec<_>, Vec<_>) = trials.map(|(cost, time)| (Duration::from_secs(cost), time)).unzip();
        let start_time = Instant::now();
        let mut progress = RoundProgress::new(costs, times_ms.len(), has_clock.then_some(start_time));
        let last_index = times_ms.iter().enumerate().position(|(index, &time_ms)| {
            progress.add_result(index, start_time + Duration::from_millis(time_ms));
            progress.is_complete()
        });
        last_index.unwrap() + 1
    }

    #[test]
    fn round_omits_slow_workers_but_not_long_trials() {
        let list_trials = |step_ms: u64| (0..100).map(move |index| (60, 1000 + step_ms * index));
        assert_eq!(count_results(list_trials(20), true), 67);
        assert_eq!(count_results(list_trials(20), false), 90);
        assert_eq!(count_results(list_trials(1), true), 90);
        let mixed_trials = (0..100).map(|index| if index < 70 { (10, 100 + index) } else { (60, 1000 + index) });
        assert_eq!(count_results(mixed_trials, true), 90);
    }
}
