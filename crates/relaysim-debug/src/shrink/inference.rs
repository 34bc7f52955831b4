//! Infers from the results of all trials which faults a failure needs, and how fragile it is.

use super::ranking::{CONTINUATION_PROBABILITIES, FaultGroups};
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use rustc_hash::FxHashMap;

/// The probabilities with which the necessary faults can fail as [`Variation::None`].
const EXACT_RATES: [f64; 4] = [0.9, 0.9, 0.4, 0.1];
/// The factors by which other times or another seed can lower that.
const VARIATION_FACTORS: [f64; 4] = [0.9, 0.6, 0.2, 0.04];
/// Further factors for [`Variation::Earlier`] and [`Variation::Earliest`]. A final check fails at a fixed time.
const SHIFT_FACTORS: [[f64; 2]; 4] = [[1.0, 1.0], [1.0, 1.0], [1.0, 0.1], [0.001, 0.001]];
const PREFIX_RATE: f64 = 0.95;
/// The probability that other faults than the necessary ones give the same cause.
const BACKGROUND_RATE: f64 = 0.004;
/// One in this many guesses is extended until it explains the passes, by at most [`MAX_ADDED_FAULT_COUNT`] faults.
const EXTENSION_PERIOD: usize = 4;
const MAX_ADDED_FAULT_COUNT: usize = 24;

/// How a trial differs from the smallest failure, apart from the faults that it omits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Variation {
    /// It omits only the last faults, so it repeats the run up to the first of those, however fragile that is.
    Prefix,
    /// It has the same seed and times.
    None,
    /// It has another seed, or slightly other times.
    Seed,
    /// Its faults start four times earlier.
    Earlier,
    /// Its faults start just after the hosts have.
    Earliest,
}

impl Variation {
    /// Returns whether each trial of a subset gives the same run.
    pub fn is_exact(self) -> bool {
        matches!(self, Self::Prefix | Self::None)
    }
}

const VARIATION_COUNT: usize = Variation::Earliest as usize + 1;

/// A subset of the started faults, by their positions, and how it runs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Selection {
    pub faults: FixedBitSet,
    pub variation: Variation,
}

impl Selection {
    /// Renumbers the faults for a schedule that has only those at `positions`.
    pub fn keep_positions(&mut self, positions: &[usize]) {
        let old_faults = std::mem::replace(&mut self.faults, FixedBitSet::with_capacity(positions.len()));
        self.faults.extend(positions.iter().positions(|&position| old_faults.contains(position)));
    }
}

/// A trial that has ended.
pub(super) struct Observation {
    pub selection: Selection,
    pub has_failure: bool,
}

#[derive(Clone)]
pub(super) struct Hypothesis {
    /// The necessary faults.
    pub faults: Vec<usize>,
    /// By [`Variation`]: the probability of the failure in a trial with these faults.
    pub rates: [f64; VARIATION_COUNT],
}

/// By [`Variation`]: the numbers of trials without and with the failure, among those with the faults of a hypothesis.
type Counts = [[u32; 2]; VARIATION_COUNT];

/// Returns the number of first faults that are known not to give the failure alone.
pub(super) fn find_longest_passing_prefix(history: &[Observation]) -> usize {
    let passes = history.iter().filter(|other| !other.has_failure && other.selection.variation == Variation::Prefix);
    passes.map(|pass| pass.selection.faults.count_ones(..)).max().unwrap_or_default()
}

/// Returns `count` hypotheses from the posterior distribution, which it selects among `draw_count` from the prior one.
pub(super) fn draw_hypotheses(
    groups: &FaultGroups,
    history: &[Observation],
    [count, draw_count]: [usize; 2],
    rng: &mut fastrand::Rng,
) -> Vec<Hypothesis> {
    let mut trials_by_fault = vec![FixedBitSet::with_capacity(history.len()); groups.fault_count];
    for (index, observation) in history.iter().enumerate() {
        observation.selection.faults.ones().for_each(|fault| trials_by_fault[fault].insert(index));
    }
    let mut trials_by_result: [[_; 2]; VARIATION_COUNT] =
        std::array::from_fn(|_| std::array::from_fn(|_| FixedBitSet::with_capacity(history.len())));
    for (index, Observation { selection, has_failure }) in history.iter().enumerate() {
        trials_by_result[selection.variation as usize][usize::from(*has_failure)].insert(index);
    }

    let exact_passes =
        &trials_by_result[Variation::Prefix as usize][0] | &trials_by_result[Variation::None as usize][0];
    let mut common_faults = FixedBitSet::with_capacity(groups.fault_count);
    common_faults.insert_range(..);
    history.iter().filter(|other| other.has_failure).for_each(|failure| common_faults &= &failure.selection.faults);
    let missing_faults = Vec::from_iter(history.iter().enumerate().map(|(index, pass)| {
        let faults = exact_passes.contains(index).then(|| common_faults.difference(&pass.selection.faults));
        faults.into_iter().flatten().collect_vec()
    }));
    let explicable_passes = FixedBitSet::from_iter(missing_faults.iter().positions(|faults| !faults.is_empty()));

    // Few unrestricted guesses would end with a fault that the prefixes allow.
    let rankings = groups.restrict_rankings(find_longest_passing_prefix(history).min(groups.fault_count - 1));
    let (mut log_likelihoods, mut trials) = (FxHashMap::default(), FixedBitSet::new());
    let draws = Vec::from_iter((0..draw_count).map(|draw_index| {
        let (mut faults, mut log_weight) = (groups.draw_faults(&rankings, rng), 0.0);
        trials.clone_from(&trials_by_fault[faults[0]]);
        faults[1..].iter().for_each(|&fault| trials.intersect_with(&trials_by_fault[fault]));
        // No guess would hit all faults of a failure that needs many.
        for added_count in 1..=if draw_index % EXTENSION_PERIOD == 0 { MAX_ADDED_FAULT_COUNT } else { 0 } {
            let passes = trials.intersection(&explicable_passes);
            let Some(choices) = passes.map(|pass| &missing_faults[pass]).min_by_key(|faults| faults.len()) else {
                break;
            };
            let fault = choices[rng.usize(..choices.len())];
            faults.push(fault);
            trials.intersect_with(&trials_by_fault[fault]);
            let share = (added_count * choices.len()) as f64 / groups.fault_count as f64;
            log_weight += (CONTINUATION_PROBABILITIES[1] * share.min(1.0)).ln();
        }
        let counts =
            trials_by_result.each_ref().map(|sets| sets.each_ref().map(|set| set.intersection_count(&trials) as u32));
        let log_likelihood = *log_likelihoods.entry(counts).or_insert_with(|| draw_rates(&counts, rng).1);
        ((faults, counts), log_weight + log_likelihood)
    }));
    let (draws, _) = resample_items(&draws, count, rng);
    Vec::from_iter(draws.into_iter().map(|(faults, counts)| Hypothesis { faults, rates: draw_rates(&counts, rng).0 }))
}

/// Draws the rates of a hypothesis from their posterior distribution. Also returns the logarithm of the factor by which
/// its faults make the results likelier than [`BACKGROUND_RATE`] does.
fn draw_rates(counts: &Counts, rng: &mut fastrand::Rng) -> ([f64; VARIATION_COUNT], f64) {
    let models =
        itertools::iproduct!(EXACT_RATES, VARIATION_FACTORS, SHIFT_FACTORS).map(|(rate, factor, shift_factors)| {
            let [earlier_rate, earliest_rate] = shift_factors.map(|shift_factor| rate * factor * shift_factor);
            let rates = [PREFIX_RATE, rate, rate * factor, earlier_rate, earliest_rate];
            let terms =
                counts.iter().zip(rates).filter(|(counts, _)| **counts != [0; 2]).map(|(&[passes, failures], rate)| {
                    f64::from(passes) * (1.0 - rate).ln() + f64::from(failures) * (1.0 + rate / BACKGROUND_RATE).ln()
                });
            (rates, terms.sum())
        });
    let (rates, log_ratio) = resample_items(&Vec::from_iter(models), 1, rng);
    (rates[0], log_ratio)
}

/// Selects `count` of `items`, which come with the logarithms of their weights. Also returns that of the mean weight.
fn resample_items<Item: Clone>(items: &[(Item, f64)], count: usize, rng: &mut fastrand::Rng) -> (Vec<Item>, f64) {
    let max_log_weight = items.iter().map(|item| item.1).fold(f64::MIN, f64::max);
    let mut total = 0.0;
    let sums = Vec::from_iter(items.iter().map(|(_, log_weight)| {
        total += (log_weight - max_log_weight).exp();
        total
    }));
    let select_item = |position: f64| items[sums.partition_point(|&sum| sum < position)].0.clone();
    ((0..count).map(|_| select_item(rng.f64() * total)).collect(), max_log_weight + (total / items.len() as f64).ln())
}
