//! The virtual time after which a run can no longer repeat a failure.

use std::time::Duration;

const MIN_MARGIN: Duration = Duration::from_secs(5);

pub(crate) fn get_cutoff(expected_failure_time: Duration) -> Duration {
    expected_failure_time + MIN_MARGIN.max(expected_failure_time / 10)
}
