//! The runs of a diagnosed schedule on another build, and what they prove.

use super::{Diagnosis, DiagnosisState, FailureRate, Findings};
use crate::{CampaignReference, CauseKey};
use relaysim_format::{FaultSchedule, Outcome};
use serde::{Deserialize, Serialize};
use std::fmt::{self, Display, Formatter};

/// A build lacks the cause if an unchanged rate would explain its passes with less than this probability.
const SIGNIFICANCE_LEVEL: f64 = 0.01;
const MIN_TRIAL_COUNT: u64 = 16;
/// A schedule that needs more passes than this is too unreliable to be run.
const MAX_REQUIRED_PASS_COUNT: u64 = 500;

/// The runs of a diagnosed schedule on the build of another campaign. `Display` gives their counts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recheck {
    /// The diagnosed cause.
    pub cause: CauseKey,
    /// The diagnosis whose schedule runs.
    #[serde(default)]
    pub diagnosis_id: i64,
    /// The campaign whose build runs.
    pub campaign: CampaignReference,
    /// The rate of the schedule on the diagnosed build.
    pub diagnosed_rate: FailureRate,
    /// Whether every run has ended.
    pub is_complete: bool,
    /// The number of runs that were submitted.
    #[serde(default)]
    pub trial_count: u64,
    /// The number of runs with a result.
    pub run_count: u64,
    /// The number of those that failed with the cause.
    pub failure_count: u64,
    /// The number of those that failed with another cause.
    #[serde(default)]
    pub other_failure_count: u64,
    /// The number of those that passed after every fault had fired.
    pub pass_count: u64,
}

/// What a [`Recheck`] says about its build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum RecheckResult {
    /// It has the cause.
    Present,
    /// It lacks the cause, beyond chance.
    Absent,
    /// Too few of its runs have passed with all faults.
    Inconclusive,
}

impl FailureRate {
    /// Returns whether the rate of `other` is lower beyond chance, by Fisher's exact test.
    fn exceeds_rate(self, other: Self) -> bool {
        let compute_log_binomial = |total: f64, count: u64| -> f64 {
            (0..count).map(|index| ((total - index as f64).max(0.0) / (count - index) as f64).ln()).sum()
        };
        let seed_count = self.seed_count as f64 + other.seed_count as f64;
        let failure_count = self.failure_count as f64 + other.failure_count as f64;
        let log_total = compute_log_binomial(seed_count, other.seed_count);
        let probabilities = (0..=other.failure_count).map(|count| {
            let log_passes = compute_log_binomial(seed_count - failure_count, other.seed_count - count);
            (compute_log_binomial(failure_count, count) + log_passes - log_total).exp()
        });
        probabilities.sum::<f64>() < SIGNIFICANCE_LEVEL
    }

    /// Returns the number of passes that exclude this rate, if no other run is among them.
    pub fn count_required_passes(self) -> Option<u64> {
        (1..=MAX_REQUIRED_PASS_COUNT).find(|&seed_count| self.exceeds_rate(Self { failure_count: 0, seed_count }))
    }
}

impl Findings {
    /// Returns the schedule that needs the fewest trials on another build, its rate and that number. Returns `None` if
    /// no passes would prove anything.
    pub fn plan_recheck(&self) -> Option<(&FaultSchedule, FailureRate, u64)> {
        let smallest = self.failure_rate.map(|rate| (&self.schedule, rate));
        let schedules =
            smallest.into_iter().chain(self.larger_schedule.as_ref().map(|(schedule, rate)| (schedule, *rate)));
        // In some runs a trigger does not fire, or another cause precedes this one.
        schedules
            .filter_map(|(schedule, rate)| {
                Some((schedule, rate, MIN_TRIAL_COUNT.max(2 * rate.count_required_passes()?)))
            })
            .min_by_key(|&(.., trial_count)| trial_count)
    }
}

impl Recheck {
    /// Creates a recheck without runs.
    pub fn new(cause: CauseKey, campaign: CampaignReference, diagnosed_rate: FailureRate) -> Self {
        let (is_complete, trial_count, run_count, failure_count, other_failure_count, pass_count) = Default::default();
        Self {
            cause,
            diagnosis_id: 0,
            campaign,
            diagnosed_rate,
            is_complete,
            trial_count,
            run_count,
            failure_count,
            other_failure_count,
            pass_count,
        }
    }

    /// Counts one run.
    pub fn add_outcome(&mut self, outcome: &Outcome) {
        self.run_count += 1;
        match &outcome.failure {
            Some(failure) if self.cause.matches_cause(&CauseKey::new(failure)) => self.failure_count += 1,
            Some(_) => self.other_failure_count += 1,
            // A trial whose schedule the test rejects is a pass without events.
            None => self.pass_count += u64::from(outcome.counters.event_count > 0 && outcome.unfired_fault_count == 0),
        }
    }

    /// Returns the highest rate that its runs allow. Another failure, a fault that did not fire or a missing result can
    /// be a consequence of the very seeds that would have had the cause, so each counts as a failure.
    fn compute_highest_rate(&self) -> FailureRate {
        let seed_count = self.trial_count.max(self.run_count).min(2 * MAX_REQUIRED_PASS_COUNT);
        FailureRate { failure_count: seed_count.saturating_sub(self.pass_count), seed_count }
    }

    /// Returns what its runs prove.
    pub fn compute_result(&self) -> RecheckResult {
        if self.failure_count > 0 {
            RecheckResult::Present
        } else if self.is_complete && self.diagnosed_rate.exceeds_rate(self.compute_highest_rate()) {
            RecheckResult::Absent
        } else {
            RecheckResult::Inconclusive
        }
    }
}

impl Display for Recheck {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { campaign, diagnosed_rate, failure_count, .. } = self;
        if !self.is_complete {
            return write!(formatter, "the diagnosed schedule is running in {campaign}");
        }
        let highest_rate = self.compute_highest_rate();
        write!(formatter, "the diagnosed schedule, which failed {diagnosed_rate} seeds, ")?;
        write!(formatter, "fails {failure_count} of {} in {campaign}", highest_rate.seed_count)?;
        if let count @ 1.. = highest_rate.failure_count.saturating_sub(*failure_count) {
            write!(formatter, ", and {count} others have another failure, an unfired fault or no result")?;
        }
        Ok(())
    }
}

impl Diagnosis {
    /// Names the builds between which the cause appeared, or says why they are unknown.
    pub fn describe_regression_range(&self) -> String {
        let describe_unknown = |reason: &str| format!("the build that introduced the cause is unknown: {reason}");
        let (Some(campaign), Some(findings)) = (&self.subject.campaign, &self.findings) else {
            return describe_unknown("only the failure of a campaign runs on earlier builds");
        };
        if self.state != DiagnosisState::Complete || self.earlier_builds.iter().any(|recheck| !recheck.is_complete) {
            return "the runs on earlier builds have not ended".into();
        }
        let mut oldest_failing_campaign = campaign;
        for recheck in &self.earlier_builds {
            match recheck.compute_result() {
                RecheckResult::Present => oldest_failing_campaign = &recheck.campaign,
                RecheckResult::Absent => {
                    let start = self.subject.unresolved_since.as_ref();
                    if let Some(start) = start.filter(|start| start.campaign_id <= recheck.campaign.campaign_id) {
                        return describe_unknown(&format!(
                            "the cause is unresolved since {start}, but this schedule passes in {}",
                            recheck.campaign
                        ));
                    }
                    return format!("the cause appeared between {} and {oldest_failing_campaign}", recheck.campaign);
                }
                RecheckResult::Inconclusive => {}
            }
        }
        describe_unknown(&match self.earlier_builds.last() {
            _ if findings.plan_recheck().is_none() => {
                "no schedule fails often enough for passes to prove anything".into()
            }
            None => "the farm has no earlier build of the test with these parameters".into(),
            Some(oldest) if oldest.campaign == *oldest_failing_campaign => {
                format!("the oldest that was tried, {oldest_failing_campaign}, already has it")
            }
            Some(_) => format!("before {oldest_failing_campaign}, too few runs pass with every fault fired"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rare_failure_needs_more_passes_and_a_single_one_proves_nothing() {
        for (failure_count, seed_count, expected) in [
            (100, 100, Some(1)),
            (4, 4, Some(5)),
            (50, 100, Some(8)),
            (3, 100, Some(361)),
            (1, 100, None),
            (0, 9, None),
        ] {
            let actual = FailureRate { failure_count, seed_count }.count_required_passes();
            assert_eq!(actual, expected, "{failure_count} of {seed_count}");
        }
    }
}
