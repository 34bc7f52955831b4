//! Removes most faults of a schedule in few rounds of trials. journal/wide-search.md has the design.

use super::candidate::{self, Candidate};
use super::inference::{Observation, Selection, Variation};
use super::planner::{MAX_JOB_COUNT, PlanSettings, PlannedTrial, plan_round};
use super::ranking::{FaultGroups, list_started_faults};
use super::trial::count_stragglers;
use super::{MAX_FINE_FAULT_COUNT, Shrinker};
use crate::cutoff::{estimate_cost, estimate_end_times, get_cutoff};
use crate::{BundleLoader, DebugError};
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use relaysim_format::{Bundle, Outcome};
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::time::Duration;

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

/// Shrinks the failure of `shrinker` until it has two started faults, or no planned trial reproduces it.
pub(super) fn remove_fault_groups(shrinker: &mut Shrinker<'_>) -> Result<(), DebugError> {
    // Its faults are positions among the started ones of the smallest failure.
    let mut history = Vec::new();
    let (mut stage_index, mut stage_cost) = (0, 0.0);
    while let Some(&chunk_count) = CHUNK_COUNTS.get(stage_index) {
        let summary = &shrinker.smallest.summary;
        let (indices, groups) = (list_started_faults(summary), FaultGroups::from_summary(summary));
        if indices.len() <= 2 || shrinker.trials.is_timed_out() {
            break;
        }
        let job_count = shrinker.trials.count_jobs().min(NonZeroUsize::new(MAX_JOB_COUNT).expect("it is positive"));
        let includes_prefixes = stage_index > 0 || stage_cost + (job_count.get() - 1) as f64 >= PREFIX_COST;
        let settings = PlanSettings { job_count: job_count.get(), chunk_count, includes_prefixes };
        let get_cost = |selection: &Selection| candidate::estimate_relative_cost(summary, &indices, selection);
        let trials = plan_round(&groups, &history, settings, get_cost);

        let old_length = history.len();
        let best = run_round(shrinker, &indices, &trials, job_count, &mut history)?;
        stage_cost += history[old_length..].iter().filter_map(|other| get_cost(&other.selection)).sum::<f64>();
        if let Some((selection, bundle)) = best {
            rebase_history(&mut history, selection, &indices, &bundle);
            stage_cost = if selection.variation == Variation::Prefix { stage_cost } else { 0.0 };
            shrinker.adopt_failure(bundle)?;
        } else if trials.is_empty() || stage_cost >= compute_stage_cost(shrinker, indices.len(), job_count) {
            if chunk_count >= indices.len() {
                break;
            }
            (stage_index, stage_cost) = (stage_index + 1, 0.0);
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

/// Returns the best failure of `trials`, and adds their results to `history`. `indices` has the started faults.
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
    let end_times = estimate_end_times(attempts.iter().map(|(candidate, _)| candidate.cutoff), job_count);
    let (mut awaited, mut ended) = (FixedBitSet::with_capacity(trials.len()), FixedBitSet::with_capacity(trials.len()));
    awaited.insert_range(..);
    let mut best: Option<((f64, usize), BundleLoader<'_>)> = None;
    shrinker.trials.run_trials(attempts, |index, failure| {
        history.push(Observation { selection: trials[index].selection.clone(), has_failure: failure.is_some() });
        ended.insert(index);
        if let Some((outcome, load_bundle)) = failure {
            if best.is_none() {
                let end_time = end_times[index] + costs[index].mul_f64(GRACE_FRACTION);
                let is_awaited =
                    |other: usize| end_times[other] - costs[other] < end_times[index] && end_times[other] <= end_time;
                (0..trials.len()).for_each(|other| awaited.set(other, is_awaited(other)));
            }
            let key = (measure_size(&outcome), index);
            if best.as_ref().is_none_or(|(best_key, _)| key < *best_key) {
                best = Some((key, load_bundle));
            }
        }
        let straggler_count = count_stragglers(awaited.count_ones(..).min(job_count.get()));
        if awaited.difference_count(&ended) <= straggler_count {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    })?;
    best.map(|((_, index), load_bundle)| Ok((&trials[index].selection, load_bundle()?))).transpose()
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
