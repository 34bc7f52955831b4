//! The timeouts of an execution, and the limits at which seeds without a verdict stop a submission.

use crate::protocol::Lease;
use relaysim_runner::verdict_policy;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// A submission is rejected if this many seeds at the start of its range all have a usage error.
pub(crate) const REJECTION_SEED_COUNT: u64 = 10;

const MIN_TIMED_OUT_SEED_COUNT: i64 = 10;
const BUCKETS_PER_DOUBLING: f64 = 16.0;

/// Returns the run timeout of `lease`, whose submission currently has `default_run_timeout`.
pub(crate) fn compute_run_timeout(lease: &Lease, default_run_timeout: Duration) -> Duration {
    let earlier = lease.provisional_outcome.as_ref().map(|earlier| &earlier.outcome);
    lease.run_timeout.unwrap_or(verdict_policy::extend_run_timeout(default_run_timeout, lease.hang_timeout, earlier))
}

/// Returns whether at least 10 seeds have timed out, and at least 90% of those that have ended.
pub(crate) fn is_run_timeout_limit_reached(timed_out_count: i64, verdict_count: i64) -> bool {
    timed_out_count >= MIN_TIMED_OUT_SEED_COUNT.max(9 * verdict_count)
}

/// Counts durations in logarithmic buckets, each 4.4% wide.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DurationHistogram(BTreeMap<u16, u64>);

impl DurationHistogram {
    pub fn add_duration(&mut self, seconds: f64) {
        *self.0.entry(((seconds * 1e3).log2() * BUCKETS_PER_DOUBLING).ceil() as u16).or_default() += 1;
    }

    /// Returns the upper bound of the median's bucket.
    pub fn compute_median_ms(&self) -> Option<i64> {
        let (total_count, mut count) = (self.0.values().sum::<u64>(), 0);
        let (bucket, _) = self.0.iter().find(|(_, bucket_count)| {
            count += **bucket_count;
            2 * count >= total_count
        })?;
        Some((f64::from(*bucket) / BUCKETS_PER_DOUBLING).exp2().ceil() as i64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::ProvisionalOutcome;
    use relaysim_format::{Failure, FailureKind, Outcome, RunSummary};

    #[test]
    fn only_an_explicit_run_timeout_can_preempt_the_second_execution_of_a_hang() {
        let summary = RunSummary {
            result: Failure::new(FailureKind::Hang, "").into(),
            ..RunSummary::from_usage_error(String::new())
        };
        let outcome = Outcome::from_summary(&summary, Duration::ZERO, "").unwrap();
        let hang = ProvisionalOutcome::new(outcome, String::new());
        let mut lease = Lease { hang_timeout: Duration::from_mins(5), ..Lease::default() };
        assert_eq!(compute_run_timeout(&lease, Duration::from_mins(10)), Duration::from_mins(10));
        lease.provisional_outcome = Some(hang);
        assert_eq!(verdict_policy::compute_hang_timeout(lease.hang_timeout, true), Duration::from_mins(30));
        assert_eq!(compute_run_timeout(&lease, Duration::from_mins(10)), Duration::from_mins(70));
        lease.run_timeout = Some(Duration::from_secs(1));
        assert_eq!(compute_run_timeout(&lease, Duration::from_mins(10)), Duration::from_secs(1));
    }
}
