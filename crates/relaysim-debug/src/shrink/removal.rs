//! Removes most faults of a schedule in few rounds of trials. journal/wide-search.md has the design.

use super::candidate::{self, Candidate};
use super::inference::{Observation, Selection, Variation};
use super::planner::{MAX_JOB_COUNT, PlanSettings, PlannedTrial, plan_round};
use super::ranking::{FaultGroups, list_started_faults};
use super::{MAX_FINE_FAULT_COUNT, MAX_LISTED_FAULT_COUNT, Shrinker};
use crate::DebugError;
use crate::cutoff::{estimate_cost, get_cutoff};
use itertools::Itertools;
use relaysim_format::{Bundle, Outcome};
use std::mem::{replace, take};
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

/// The cost in runs that can be spent without progress before prefixes are tried.
const PREFIX_COST: f64 = 2.0;
/// The range of [`PlanSettings::chunk_count`]. It grows with each stage that ends without progress.
const CHUNK_COUNTS: [usize; 4] = [16, 64, 256, 1024];
/// In runs of the smallest failure.
const STAGE_COST: f64 = 40.0;
/// A stage gets up to this many times the runs if those are shorter than the original.
const MAX_STAGE_FACTOR: f64 = 8.0;
/// After a failure, a round awaits the running trials that end within this fraction of that one's cost.
const GRACE_FRACTION: f64 = 0.25;
const MAX_SEARCH_COUNT: u64 = 3;

/// Shrinks the failure of `shrinker` until it has `min_fault_count` started faults, or no planned trial reproduces it.
///
/// A search can adopt a failure that needs an exact interleaving of many faults, although others need few. So one that
/// ends with many faults starts again from the original, with other random choices.
pub(super) fn remove_fault_groups(shrinker: &mut Shrinker<'_>, min_fault_count: usize) -> Result<(), DebugError> {
    let original = shrinker.smallest.clone();
    run_search(shrinker, min_fault_count, 0)?;
    for search_index in 1..MAX_SEARCH_COUNT {
        if list_started_faults(&original.summary).len() <= MAX_LISTED_FAULT_COUNT
            || list_started_faults(&shrinker.smallest.summary).len() <= MAX_FINE_FAULT_COUNT
        {
            break;
        }
        shrinker.max_reported_fault_count = shrinker.count_faults() - 1;
        let previous = (replace(&mut shrinker.smallest, original.clone()), take(&mut shrinker.earlier));
        run_search(shrinker, min_fault_count, search_index)?;
        if shrinker.count_faults() > replace(&mut shrinker.max_reported_fault_count, usize::MAX) {
            (shrinker.smallest, shrinker.earlier) = previous;
            // The search can have reported a failure with fewer faults and a longer run than its result.
            shrinker.report_failure(&shrinker.smallest)?;
        }
    }
    Ok(())
}

fn run_search(shrinker: &mut Shrinker<'_>, min_fault_count: usize, search_index: u64) -> Result<(), DebugError> {
    // Its faults are positions among the started ones of the smallest failure.
    let (mut history, mut recent_index) = (Vec::new(), 0);
    let (mut stage_index, mut stage_cost, mut stalled_fault_count) = (0, 0.0, 0);
    while let Some(&chunk_count) = CHUNK_COUNTS.get(stage_index) {
        let summary = &shrinker.smallest.summary;
        let (indices, groups) = (list_started_faults(summary), FaultGroups::from_summary(summary));
        if indices.len() <= min_fault_count || shrinker.trials.is_timed_out() {
            break;
        }
        let job_count = shrinker.trials.count_jobs().min(NonZeroUsize::new(MAX_JOB_COUNT).expect("it is positive"));
        let includes_prefixes = stage_index > 0 || stage_cost + (job_count.get() - 1) as f64 >= PREFIX_COST;
        let settings =
            PlanSettings { job_count: job_count.get(), chunk_count, includes_prefixes, search_index, recent_index };
        let get_cost = |selection: &Selection| candidate::estimate_relative_cost(summary, &indices, selection);
        let trials = plan_round(&groups, &history, settings, get_cost);

        let old_length = history.len();
        let best = run_round(shrinker, &indices, &trials, job_count, &mut history)?;
        stage_cost += history[old_length..].iter().filter_map(|other| get_cost(&other.selection)).sum::<f64>();
        if let Some((selection, bundle)) = best {
            recent_index = old_length;
            rebase_history(&mut history, selection, &indices, &bundle);
            stage_cost = if selection.variation == Variation::Prefix { stage_cost } else { 0.0 };
            // A much smaller failure gets all stages again.
            stage_index = if 2 * selection.faults.count_ones(..) <= stalled_fault_count { 0 } else { stage_index };
            shrinker.replace_smallest(bundle);
        } else if trials.is_empty() || stage_cost >= compute_stage_cost(shrinker, indices.len(), job_count) {
            if chunk_count >= indices.len() {
                break;
            }
            (stage_index, stage_cost, stalled_fault_count) = (stage_index + 1, 0.0, indices.len());
        }
    }
    Ok(())
}

/// Returns the cost without progress after which a stage ends. With few faults, one round of all jobs covers the options.
fn compute_stage_cost(shrinker: &Shrinker<'_>, fault_count: usize, job_count: NonZeroUsize) -> f64 {
    if fault_count <= MAX_FINE_FAULT_COUNT {
        return STAGE_COST.max(job_count.get() as f64 / 2.0);
    }
    let [original_cost, cost] =
        [shrinker.original, &shrinker.smallest].map(|bundle| estimate_run_cost(bundle.summary.end_time_ns));
    STAGE_COST.max(job_count.get() as f64) * (original_cost / cost).clamp(1.0, MAX_STAGE_FACTOR)
}

fn estimate_run_cost(failure_time_ns: u64) -> f64 {
    estimate_cost(get_cutoff(Duration::from_nanos(failure_time_ns))).as_secs_f64()
}

/// Returns and reports the best failure of `trials`, and adds their results to `history`. `indices` has the started faults.
fn run_round<'a>(
    shrinker: &Shrinker<'_>,
    indices: &[usize],
    trials: &'a [PlannedTrial],
    job_count: NonZeroUsize,
    history: &mut Vec<Observation>,
) -> Result<Option<(&'a Selection, Bundle)>, DebugError> {
    let Bundle { summary, spec, .. } = &shrinker.smallest;
    let attempts = Vec::from_iter(trials.iter().map(|trial| {
        let (candidate, offset) = candidate::create_attempt(summary, indices, &trial.selection, trial.attempt_index);
        (candidate, spec.seed.wrapping_add(offset.into()))
    }));
    let costs = Vec::from_iter(attempts.iter().map(|(Candidate { cutoff, .. }, _)| estimate_cost(*cutoff)));
    let mut progress = shrinker.trials.start_round(&attempts, job_count);
    let end_times = progress.get_end_times().to_vec();
    let (mut best, mut result) = (None::<((f64, usize), Bundle)>, Ok(()));
    shrinker.trials.run_trials(attempts, |index, failure| {
        history.push(Observation { selection: trials[index].selection.clone(), has_failure: failure.is_some() });
        progress.add_result(index, Instant::now());
        if let Some((outcome, load_bundle)) = failure {
            if best.is_none() {
                let end_time = end_times[index] + costs[index].mul_f64(GRACE_FRACTION);
                progress.retain_trials(|other| {
                    end_times[other] - costs[other] < end_times[index] && end_times[other] <= end_time
                });
            }
            let key = (measure_size(&outcome), index);
            if best.as_ref().is_none_or(|(best_key, _)| key < *best_key) {
                // The download and the report overlap the other trials.
                result = load_bundle().and_then(|bundle| shrinker.report_failure(&best.insert((key, bundle)).1));
            }
        }
        if result.is_err() || progress.is_complete() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    result.map(|()| best.map(|((_, index), bundle)| (&trials[index].selection, bundle)))
}

/// Returns the product of the started faults and the cost of a run, which the search minimizes.
fn measure_size(outcome: &Outcome) -> f64 {
    (outcome.fault_count - outcome.unfired_fault_count) as f64 * estimate_run_cost(outcome.end_time_ns)
}

/// Makes `history` relative to `bundle`, the failure of `selection`. `indices` has the faults that had started before.
fn rebase_history(history: &mut [Observation], selection: &Selection, indices: &[usize], bundle: &Bundle) {
    let by_new_index = Vec::from_iter(selection.faults.ones().sorted_by_key(|&position| indices[position]));
    let old_positions =
        Vec::from_iter(list_started_faults(&bundle.summary).into_iter().map(|index| by_new_index[index]));
    for Observation { selection: other, .. } in history {
        other.keep_positions(&old_positions);
        if other.variation.is_exact() && !selection.variation.is_exact() {
            other.variation = Variation::Seed;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shrink::trial::{SearchContext, TrialRunner, get_cause};
    use crate::shrink::{ShrinkOptions, ShrinkResult, find_larger_schedule};
    use crate::{ResultHandler, TrialExecutor, TrialList, TrialResult, TrialTarget};
    use relaysim_format::{Failure, FailureKind, Fault, FaultSchedule, RunSpec, RunSummary, ScheduledFault};
    use std::collections::BTreeSet;
    use std::sync::Mutex;

    /// The faults are named by their durations in milliseconds.
    const NECESSARY_FAULTS: [u128; 2] = [20, 150];

    fn create_failure(schedule: FaultSchedule) -> Bundle {
        let summary = RunSummary {
            result: Failure::new(FailureKind::Panic, "the session is lost").into(),
            end_time_ns: 1_000_000_000,
            schedule,
            ..RunSummary::from_usage_error(String::new())
        };
        let (build_id, spec) = ("0".repeat(64).parse().unwrap(), RunSpec::default());
        Bundle { build_id, description: None, spec, summary, log_tail: Vec::new(), divergent_summary: None }
    }

    /// Its first list has one failure, which lacks a necessary fault, so no subset of that fails.
    #[derive(Default)]
    struct FragileExecutor {
        first_faults: Mutex<Option<BTreeSet<u128>>>,
    }

    impl TrialExecutor for FragileExecutor {
        fn count_jobs(&self) -> NonZeroUsize {
            NonZeroUsize::new(64).unwrap()
        }

        fn streams_results(&self) -> bool {
            false
        }

        fn run_trials<'a>(
            &'a self,
            list: TrialList<'_>,
            handler: &mut ResultHandler<'a, '_>,
        ) -> Result<(), DebugError> {
            let mut first_faults = self.first_faults.lock().unwrap();
            let is_first_list = first_faults.is_none();
            for (index, schedule) in list.trials.iter().map(|trial| trial.schedule.clone().unwrap()).enumerate() {
                let faults = BTreeSet::from_iter(schedule.faults.iter().map(|other| other.fault.duration.as_millis()));
                let has_failure = if is_first_list {
                    faults.len() > 20 && !faults.contains(&20) && *first_faults.get_or_insert(faults.clone()) == faults
                } else {
                    NECESSARY_FAULTS.iter().all(|fault| faults.contains(fault))
                };
                let bundle = has_failure.then(|| create_failure(schedule));
                let outcome = bundle.as_ref().map(|bundle| Outcome::from_summary(&bundle.summary, Duration::ZERO, ""));
                let load_bundle = bundle.map(|bundle| Box::new(|| Ok(bundle)) as _);
                if handler(TrialResult { index, outcome: outcome.map(Result::unwrap), load_bundle })?.is_break() {
                    break;
                }
            }
            Ok(())
        }
    }

    fn create_original(fault_count: u64) -> Bundle {
        let times = (1..=fault_count).map(Duration::from_millis);
        let faults = times.map(|at| ScheduledFault { at, fault: Fault::isolate("host", at), trigger: None });
        create_failure(FaultSchedule { faults: faults.collect() })
    }

    fn create_context() -> SearchContext {
        let bundle = create_original(0);
        let (target, cause) = (TrialTarget::from_bundle(&bundle, Duration::MAX), get_cause(&bundle.summary).unwrap());
        SearchContext { target, cause, start_time: Instant::now(), timeout: Duration::from_hours(1) }
    }

    #[test]
    fn larger_schedule_is_the_smallest_of_the_search_with_a_sufficient_rate() {
        let executor = FragileExecutor { first_faults: Mutex::new(Some(BTreeSet::new())) };
        for (fault_counts, expected) in [([10, 160, 200], Some(160)), ([10, 20, 149], None)] {
            let result = ShrinkResult {
                bundle: create_original(1),
                run_count: 0,
                is_timed_out: false,
                phase_times: Default::default(),
                earlier_failures: Vec::new(),
                larger_failures: fault_counts.map(create_original).into(),
                context: create_context(),
            };
            let larger = find_larger_schedule(&executor, &result, |rate| rate.failure_count > 0).unwrap();
            assert_eq!(larger.map(|(schedule, _)| schedule.faults.len()), expected);
        }
    }

    #[test]
    fn search_starts_again_after_it_has_adopted_a_fragile_failure() {
        let (original, context) = (create_original(200), create_context());
        let (executor, fault_counts) = (FragileExecutor::default(), Mutex::new(Vec::new()));
        let mut shrinker = Shrinker {
            trials: TrialRunner::new(&executor, &context),
            original: &original,
            options: ShrinkOptions {
                seeds_per_candidate: std::num::NonZeroU32::MIN,
                weakens_faults: false,
                timeout: context.timeout,
            },
            on_progress: &|bundle| {
                fault_counts.lock().unwrap().push(bundle.summary.schedule.faults.len());
                Ok(())
            },
            max_reported_fault_count: usize::MAX,
            smallest: original.clone(),
            earlier: Vec::new(),
            rejected: Vec::new(),
        };
        remove_fault_groups(&mut shrinker, 2).unwrap();
        let fault_counts = fault_counts.lock().unwrap();
        assert_eq!((shrinker.count_faults(), fault_counts.last()), (2, Some(&2)));
        assert!(fault_counts[0] > 20 && fault_counts.iter().rev().is_sorted(), "{fault_counts:?}");
    }
}
