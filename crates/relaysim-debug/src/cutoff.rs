//! The virtual time after which a run can no longer repeat a failure, and what a run until then costs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::num::NonZeroUsize;
use std::time::Duration;

const MIN_MARGIN: Duration = Duration::from_secs(5);
/// The start of a process and of its connections costs about as much as this virtual time.
const START_UP_COST: Duration = Duration::from_secs(5);

pub(crate) fn get_cutoff(expected_failure_time: Duration) -> Duration {
    expected_failure_time + MIN_MARGIN.max(expected_failure_time / 10)
}

/// Returns the cost of a run until `cutoff`, as virtual time.
pub(crate) fn estimate_cost(cutoff: Duration) -> Duration {
    cutoff.saturating_add(START_UP_COST)
}

/// Returns when the runs until `cutoffs` end, in units of cost, if each starts as soon as a job is idle.
pub(crate) fn estimate_end_times(cutoffs: impl Iterator<Item = Duration>, job_count: NonZeroUsize) -> Vec<Duration> {
    let mut idle_times = BinaryHeap::from(vec![Reverse(Duration::ZERO); job_count.get()]);
    Vec::from_iter(cutoffs.map(|cutoff| {
        let mut idle_time = idle_times.peek_mut().expect("job_count is positive");
        idle_time.0 = idle_time.0.saturating_add(estimate_cost(cutoff));
        idle_time.0
    }))
}
