//! Chooses a schedule that fails at least half as often as the original on new seeds.

use super::ShrinkResult;
use super::trial::TrialRunner;
use crate::{DebugError, TrialExecutor};
use relaysim_format::{Bundle, Fault, FaultSchedule, FaultType};
pub use relaysim_report::FailureRate;

/// What the seeds that the search has not used say about its result.
#[derive(Clone, Debug)]
pub struct Reliability {
    /// How often the original schedule gives the same cause, unless no rate of it could change the recommendation.
    pub original_failure_rate: Option<FailureRate>,
    /// Absent if too few new seeds failed with any schedule.
    pub recommendation: Option<Recommendation>,
}

/// The schedule for a regression test.
#[derive(Clone, Debug)]
pub enum Recommendation {
    /// That of [`ScheduleRates::robust_failure`].
    Smallest,
    /// A larger part of the original schedule, or all of it.
    Larger(FaultSchedule, FailureRate),
}

/// How often the last schedules of a search give its cause with new seeds.
#[derive(Clone, Debug)]
pub struct ScheduleRates<'a> {
    /// The rate of the smallest schedule.
    pub smallest_rate: FailureRate,
    /// The smallest failure or, since the last steps can fit a schedule to one seed, an earlier one whose schedule
    /// fails most seeds or twice as many.
    pub robust_failure: &'a Bundle,
    /// The rate of that schedule.
    pub robust_rate: FailureRate,
    /// The number of trials that have ended.
    pub run_count: u64,
    /// The measured schedules that precede `robust_failure`, smallest first.
    earlier_rates: Vec<(FaultSchedule, FailureRate)>,
}

/// Measures the smallest schedule of `result`, and earlier ones unless it fails most seeds. It ends within the timeout
/// of the search.
pub fn measure_schedules<'a>(
    executor: &dyn TrialExecutor,
    result: &'a ShrinkResult,
) -> Result<ScheduleRates<'a>, DebugError> {
    let mut trials = TrialRunner::new(executor, &result.context);
    trials.start_measurements();
    let bundles = Vec::from_iter([&result.bundle].into_iter().chain(&result.earlier_failures));
    let (mut rates, mut best_index) = (Vec::new(), 0);
    for rate in trials.measure_failure_rates(bundles.iter().map(|bundle| (&bundle.summary.schedule, &bundle.summary))) {
        let rate: FailureRate = rate?;
        rates.push(rate);
        let is_doubled = rate.to_fraction() > 2.0 * rates[best_index].to_fraction() && rate.failure_count > 2;
        if is_doubled || rate.is_reliable(FailureRate::default()) {
            best_index = rates.len() - 1;
        }
        if rate.is_reliable(FailureRate::default()) {
            break;
        }
    }
    let others = bundles.iter().zip(&rates).skip(best_index + 1);
    Ok(ScheduleRates {
        smallest_rate: rates[0],
        robust_failure: bundles[best_index],
        robust_rate: rates[best_index],
        run_count: trials.count_runs(),
        earlier_rates: others.map(|(bundle, &rate)| (bundle.summary.schedule.clone(), rate)).collect(),
    })
}

/// Returns the last schedule of the search whose rate satisfies `is_sufficient`, among those that are too large for
/// [`measure_schedules`]. Unlike the original, they have no faults long after their failures, so their runs are short.
pub fn find_larger_schedule(
    executor: &dyn TrialExecutor,
    result: &ShrinkResult,
    is_sufficient: impl Fn(FailureRate) -> bool,
) -> Result<Option<(FaultSchedule, FailureRate)>, DebugError> {
    let mut trials = TrialRunner::new(executor, &result.context);
    trials.start_measurements();
    let schedules = result.larger_failures.iter().map(|bundle| (&bundle.summary.schedule, &bundle.summary));
    for ((schedule, _), rate) in schedules.clone().zip(trials.measure_failure_rates(schedules)) {
        let rate = rate?;
        if is_sufficient(rate) {
            return Ok(Some((schedule.clone(), rate)));
        }
    }
    Ok(None)
}

/// Chooses the schedule for a regression test. That can need runs as long as the test, so callers can do other work
/// meanwhile. It ends within the timeout of the search that gave `result`.
pub fn recommend_schedule(
    executor: &dyn TrialExecutor,
    original: &Bundle,
    result: &ShrinkResult,
    &ScheduleRates { robust_failure, robust_rate, ref earlier_rates, .. }: &ScheduleRates<'_>,
) -> Result<Reliability, DebugError> {
    if robust_rate.is_reliable(FailureRate::default()) {
        return Ok(Reliability { original_failure_rate: None, recommendation: Some(Recommendation::Smallest) });
    }
    let mut trials = TrialRunner::new(executor, &result.context);
    trials.start_measurements();
    let original = &original.summary;
    let similar_schedules = list_similar_schedules(&original.schedule, &robust_failure.summary.schedule);
    let schedules = [&original.schedule].into_iter().chain(&similar_schedules);
    let mut rates = trials.measure_failure_rates(schedules.map(|schedule| (schedule, original)));
    let original_rate = rates.next().expect("each schedule has a rate")?;
    let is_no_worse = original_rate.failure_count > 0 && robust_rate.to_fraction() >= original_rate.to_fraction();
    let recommendation = if is_no_worse || robust_rate.is_reliable(original_rate) {
        Some(Recommendation::Smallest)
    } else {
        let similar_rates = similar_schedules.iter().zip(rates).map(|(schedule, rate)| Ok((schedule.clone(), rate?)));
        let mut candidates = earlier_rates.iter().cloned().map(Ok::<_, DebugError>).chain(similar_rates);
        let larger = candidates.find(|result| !result.as_ref().is_ok_and(|(_, rate)| !rate.is_reliable(original_rate)));
        let whole = (original_rate.failure_count > 0).then(|| (original.schedule.clone(), original_rate));
        larger.transpose()?.or(whole).map(|(schedule, rate)| Recommendation::Larger(schedule, rate))
    };
    Ok(Reliability { original_failure_rate: Some(original_rate), recommendation })
}

/// The original can have many chances to fail, and the smallest schedule has one. This lists the original's faults that
/// resemble the necessary ones. Unlike repetitions of those, they cannot exceed what the test tolerates.
fn list_similar_schedules(original: &FaultSchedule, smallest: &FaultSchedule) -> Vec<FaultSchedule> {
    let mut schedules = Vec::from([true, false].map(|requires_same_host| {
        let is_similar = |fault: &Fault, necessary: &Fault| {
            FaultType::from(&fault.kind) == FaultType::from(&necessary.kind)
                && (!requires_same_host || fault.host == necessary.host)
        };
        let mut schedule = original.clone();
        schedule
            .faults
            .retain(|other| smallest.faults.iter().any(|necessary| is_similar(&other.fault, &necessary.fault)));
        schedule
    }));
    schedules.dedup();
    schedules.retain(|schedule| schedule.faults.len() > smallest.faults.len() && schedule != original);
    schedules
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_seeds_need_a_larger_margin() {
        let to_rate = |[failure_count, seed_count]: [u64; 2]| FailureRate { failure_count, seed_count };
        for (rate, original_rate, expected) in [
            ([60, 100], [0, 0], true),
            ([20, 100], [0, 0], false),
            ([4, 4], [4, 4], true),
            ([2, 4], [4, 4], false),
            ([3, 100], [0, 100], true),
            ([3, 100], [0, 4], false),
            ([0, 100], [0, 100], false),
            ([0, 0], [0, 0], false),
        ] {
            assert_eq!(to_rate(rate).is_reliable(to_rate(original_rate)), expected, "{rate:?} {original_rate:?}");
        }
    }
}
