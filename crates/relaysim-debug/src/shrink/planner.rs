//! Chooses the trials of one round, so that its best failure is expected to be as small and short as possible.
//!
//! Trials are added greedily, by what they add to the expected best gain per unit of cost. A failure of a trial that
//! has ended would have stopped the round, so later trials count only on its pass. Concurrent ones also count on
//! beating it. So one job gets safe steps in sequence, and hundreds get bold and safe ones together.

use super::group_testing::list_group_tests;
use super::inference::{Hypothesis, Observation, Selection, Variation, draw_hypotheses, find_longest_passing_prefix};
use super::ranking::FaultGroups;
use super::subsets::{create_set, list_subsets};
use super::{MAX_FINE_FAULT_COUNT, MIN_WIDE_JOB_COUNT};
use itertools::Itertools;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

const HYPOTHESIS_COUNT: usize = 1024;
/// Gains are divided into this many levels of [`LEVEL_GAIN`].
const LEVEL_COUNT: usize = 16;
const LEVEL_GAIN: f64 = 0.6;
/// Until this time, in runs of the smallest failure, any trial can start. Later ones must not lengthen the round.
const START_PERIOD: f64 = 0.3;
/// More jobs than this gain too little for the time that their planning takes.
pub(super) const MAX_JOB_COUNT: usize = 1024;
const MAX_TRIALS_PER_JOB: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct PlanSettings {
    pub job_count: usize,
    /// The largest number of chunks into which the faults are divided, to remove one.
    pub chunk_count: usize,
    /// Whether to search for the last necessary fault too.
    pub includes_prefixes: bool,
    /// The number of earlier searches from the same failure, whose random choices this one must not repeat.
    pub search_index: u64,
    /// The index in the history at which the last round with a failure starts.
    pub recent_index: usize,
}

pub(super) struct PlannedTrial {
    pub selection: Selection,
    /// The number of earlier trials of `selection`.
    pub attempt_index: u32,
    /// In runs of the smallest failure.
    pub cost: f64,
}

struct Alternative {
    trial: PlannedTrial,
    /// The index of each hypothesis that the trial satisfies.
    hypotheses: Vec<usize>,
    /// The logarithm of the factor by which a failure would reduce the fault count times the cost, in levels.
    gain: f64,
}

/// What the planned trials leave to gain, under each hypothesis.
struct Prospects<'a> {
    hypotheses: &'a [Hypothesis],
    /// By hypothesis and level: the sum, over the lower levels, of the probability that no trial reaches that level.
    sums: Vec<[f64; LEVEL_COUNT + 1]>,
}

impl Prospects<'_> {
    fn compute_score(&self, Alternative { trial, hypotheses, gain }: &Alternative) -> f64 {
        let (level, fraction) = (*gain as usize, gain.fract());
        let gains = hypotheses.iter().map(|&index| {
            let (sums, rate) = (&self.sums[index], self.hypotheses[index].rates[trial.selection.variation as usize]);
            rate * (sums[level] + fraction * (sums[level + 1] - sums[level]))
        });
        gains.sum::<f64>() / trial.cost
    }

    /// Accounts for a trial of `alternative` with `variation`, at the levels for which `is_affected` holds.
    fn add_trial(&mut self, alternative: &Alternative, variation: Variation, is_affected: impl Fn(usize) -> bool) {
        for &index in &alternative.hypotheses {
            let (rate, old_sums) = (self.hypotheses[index].rates[variation as usize], self.sums[index]);
            for level in 0..LEVEL_COUNT {
                let factor = if is_affected(level) { 1.0 - rate } else { 1.0 };
                self.sums[index][level + 1] =
                    self.sums[index][level] + factor * (old_sums[level + 1] - old_sums[level]);
            }
        }
    }
}

/// Returns the trials of the next round, in the order in which they should start. `get_cost` returns the cost of a
/// selection, or `None` if another variation gives the same times. `groups` must have a fault.
pub(super) fn plan_round(
    groups: &FaultGroups,
    history: &[Observation],
    settings @ PlanSettings { job_count, .. }: PlanSettings,
    get_cost: impl Fn(&Selection) -> Option<f64>,
) -> Vec<PlannedTrial> {
    let mut rng = fastrand::Rng::with_seed(settings.search_index << 32 | history.len() as u64);
    let draw_count = 4 * HYPOTHESIS_COUNT + 64 * history.len().min(1024);
    let hypotheses = draw_hypotheses(groups, history, [2 * HYPOTHESIS_COUNT, draw_count], &mut rng);
    // A subset would seem too likely to the hypotheses from which it was built.
    let (hypotheses, other_hypotheses) = hypotheses.split_at(HYPOTHESIS_COUNT);
    let subsets = list_subsets(groups, other_hypotheses, [64 + 3 * job_count, settings.chunk_count], &mut rng);
    let attempt_counts = history.iter().map(|observation| &observation.selection).counts();
    let mut alternatives = Vec::new();
    for faults in subsets {
        let is_satisfied = |hypothesis: &Hypothesis| hypothesis.faults.iter().all(|&fault| faults.contains(fault));
        let satisfied_hypotheses = Vec::from_iter(hypotheses.iter().positions(is_satisfied));
        let fault_share = faults.count_ones(..) as f64 / groups.fault_count as f64;
        let is_prefix = faults.maximum() == Some(faults.count_ones(..) - 1);
        let exact_variation = if is_prefix { Variation::Prefix } else { Variation::None };
        for variation in [Variation::Earliest, Variation::Earlier, exact_variation, Variation::Seed] {
            let selection = Selection { faults: faults.clone(), variation };
            let Some(cost) = get_cost(&selection).filter(|&cost| fault_share < 1.0 || cost < 0.5) else { continue };
            let attempt_index = attempt_counts.get(&selection).map_or(0, |&count| count as u32);
            let gain = (-(fault_share * cost).ln() / LEVEL_GAIN).clamp(0.0, LEVEL_COUNT as f64 - 0.01);
            let trial = PlannedTrial { selection, attempt_index, cost };
            alternatives.push(Alternative { trial, hypotheses: satisfied_hypotheses.clone(), gain });
        }
    }
    let mut trials = Vec::new();
    if settings.includes_prefixes {
        trials = list_prefixes(groups.fault_count, history, hypotheses, job_count);
    }
    if job_count >= MIN_WIDE_JOB_COUNT && groups.fault_count > MAX_FINE_FAULT_COUNT {
        let selections = list_group_tests(groups.fault_count, history, settings.recent_index, job_count / 2, &mut rng);
        let is_planned = |trial: &PlannedTrial| trial.attempt_index == 0 && selections.contains(&trial.selection);
        alternatives
            .iter_mut()
            .filter(|other| is_planned(&other.trial))
            .for_each(|other| other.trial.attempt_index = 1);
        trials.extend(selections.into_iter().map(|selection| PlannedTrial { selection, attempt_index: 0, cost: 1.0 }));
    }
    add_best_trials(&mut trials, alternatives, hypotheses, job_count);
    trials
}

/// Returns prefixes that divide the possible last faults into equally likely parts. Their results tell much, although a
/// failure of one removes little.
fn list_prefixes(
    fault_count: usize,
    history: &[Observation],
    hypotheses: &[Hypothesis],
    job_count: usize,
) -> Vec<PlannedTrial> {
    let lengths = find_longest_passing_prefix(history) + 1..fault_count;
    // Equal parts of the lengths bound the number of rounds if the hypotheses are wrong.
    let even_lengths = (0..HYPOTHESIS_COUNT).map(|index| lengths.start + index * lengths.len() / HYPOTHESIS_COUNT);
    let likely_lengths = hypotheses.iter().filter_map(|hypothesis| hypothesis.faults.iter().copied().max());
    let samples = Vec::from_iter(even_lengths.chain(likely_lengths).filter(|length| lengths.contains(length)).sorted());
    let part_count = 1 + (job_count / if job_count < MIN_WIDE_JOB_COUNT { 5 } else { 8 }).max(2);
    let lengths = (1..part_count).filter_map(|index| samples.get(index * samples.len() / part_count)).dedup();
    Vec::from_iter(lengths.map(|&length| {
        let faults = create_set(fault_count, &Vec::from_iter(0..length));
        PlannedTrial { selection: Selection { faults, variation: Variation::Prefix }, attempt_index: 0, cost: 1.0 }
    }))
}

/// Extends `trials` until the round is full.
fn add_best_trials(
    trials: &mut Vec<PlannedTrial>,
    mut alternatives: Vec<Alternative>,
    hypotheses: &[Hypothesis],
    job_count: usize,
) {
    let mut prospects =
        Prospects { hypotheses, sums: vec![std::array::from_fn(|level| level as f64); hypotheses.len()] };
    // The bits of numbers that are not negative have the order of the numbers.
    let first_times = trials.iter().map(|trial| trial.cost).chain(std::iter::repeat(0.0)).take(job_count);
    let mut jobs = BinaryHeap::from_iter(first_times.map(|time| Reverse((time.to_bits(), None::<usize>))));
    let mut round_end_time = trials.iter().map(|trial| trial.cost).fold(0.0, f64::max);
    let mut scores = BinaryHeap::from_iter((0..alternatives.len()).map(|index| (f64::MAX.to_bits(), Reverse(index))));
    while trials.len() < MAX_TRIALS_PER_JOB * job_count
        && let Some(Reverse((time, ended_index))) = jobs.pop()
    {
        if let Some(ended @ Alternative { trial, gain, .. }) = ended_index.map(|index| &alternatives[index]) {
            prospects.add_trial(ended, trial.selection.variation, |level| level > *gain as usize);
        }
        let time = f64::from_bits(time);
        let max_cost = if time < START_PERIOD { f64::MAX } else { round_end_time - time };
        // A score only falls, so one that still leads after its update is the highest.
        let index = loop {
            let Some((_, Reverse(index))) = scores.pop() else { return };
            let PlannedTrial { selection, attempt_index, cost } = &alternatives[index].trial;
            let is_repetition = *attempt_index > 0 && selection.variation.is_exact();
            if *cost <= max_cost && !is_repetition {
                let entry = (prospects.compute_score(&alternatives[index]).abs().to_bits(), Reverse(index));
                let is_highest = scores.peek().is_none_or(|other| *other <= entry);
                scores.push(entry);
                if is_highest {
                    break index;
                }
            }
        };
        let alternative = &mut alternatives[index];
        prospects
            .add_trial(alternative, alternative.trial.selection.variation, |level| level <= alternative.gain as usize);
        let PlannedTrial { selection, attempt_index, cost } = &mut alternative.trial;
        trials.push(PlannedTrial { selection: selection.clone(), attempt_index: *attempt_index, cost: *cost });
        *attempt_index += 1;
        round_end_time = round_end_time.max(time + *cost);
        jobs.push(Reverse(((time + *cost).to_bits(), Some(index))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_format::{Fault, RunSummary, ScheduledFault};
    use std::time::Duration;

    /// Returns the number of rounds until a failure has at most twice the `necessary_faults`, out of 1,000. That failure
    /// needs its own times, and its faults have nothing in common.
    fn count_rounds(job_count: usize, necessary_faults: &[u64]) -> usize {
        let mut summary = RunSummary { end_time_ns: 1_000_000_000_000, ..RunSummary::from_usage_error(String::new()) };
        let create_fault = |seconds| {
            let fault = Fault::isolate("host", Duration::from_millis(1));
            ScheduledFault { at: Duration::from_secs(seconds), fault, trigger: None }
        };
        let (mut faults, mut history, mut recent_index) = (Vec::from_iter(0..1000), Vec::new(), 0);
        for round_count in 0..100 {
            if faults.len() <= 2 * necessary_faults.len() {
                return round_count;
            }
            summary.schedule.faults = faults.iter().copied().map(create_fault).collect();
            let settings = PlanSettings {
                job_count,
                chunk_count: 16,
                includes_prefixes: job_count > 1,
                search_index: 0,
                recent_index,
            };
            let get_cost = |selection: &Selection| (selection.variation.is_exact()).then_some(1.0);
            let old_length = history.len();
            for PlannedTrial { selection, .. } in
                plan_round(&FaultGroups::from_summary(&summary), &history, settings, get_cost)
            {
                let kept_count =
                    selection.faults.ones().filter(|&index| necessary_faults.contains(&faults[index])).count();
                history.push(Observation { selection, has_failure: kept_count == necessary_faults.len() });
            }
            let failures = history[old_length..].iter().filter(|other| other.has_failure);
            if let Some(positions) =
                failures.map(|other| other.selection.faults.ones().collect_vec()).min_by_key(Vec::len)
            {
                recent_index = old_length;
                faults = positions.iter().map(|&position| faults[position]).collect();
                history.iter_mut().for_each(|other| other.selection.keep_positions(&positions));
            }
        }
        usize::MAX
    }

    #[test]
    fn more_jobs_need_fewer_rounds() {
        let round_counts = [1, 8, 200].map(|job_count| count_rounds(job_count, &[700, 960]));
        assert!(round_counts[0] <= 60 && round_counts[1] <= 12 && round_counts[2] <= 3, "{round_counts:?}");
    }

    #[test]
    fn failure_with_many_scattered_faults_shrinks_too() {
        let round_count = count_rounds(200, &[20, 150, 290, 400, 530, 660, 810, 930]);
        assert!(round_count <= 5, "{round_count}");
    }
}
