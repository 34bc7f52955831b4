//! Finds the necessary faults from random subsets, without assumptions about their kinds or times.
//!
//! If only one set of faults gives the failure, large subsets fail, and those of one wide round together exclude nearly
//! all others. A dense schedule can have many such sets. Then their intersection says nothing, but small subsets fail.

use super::inference::{Observation, Selection, Variation};
use super::subsets::create_set;
use fixedbitset::FixedBitSet;
use itertools::Itertools;

/// The fractions of the faults that the large random subsets keep. The best grows with the number of necessary faults.
const KEPT_FRACTIONS: [f64; 4] = [0.5, 0.65, 0.8, 0.9];
/// The smallest random subsets have about this many faults.
const MIN_SUBSET_LENGTH: f64 = 6.0;
const EXPECTED_FAULT_COUNT: f64 = 4.0;
/// The probability of the failure without one of the necessary faults.
const BACKGROUND_RATE: f64 = 0.02;
const ITERATION_COUNT: usize = 6;
/// Bounds the time of the estimate.
const MAX_OBSERVATION_COUNT: usize = 1024;
/// Keeps each probability below 1.
const MAX_LOG_ODDS: f64 = 12.0;

/// Returns `count` selections that `history` lacks: the likeliest faults, and then random subsets. The estimate uses
/// `history[recent_index..]`, because an earlier failure can have had other necessary faults.
pub(super) fn list_group_tests(
    fault_count: usize,
    history: &[Observation],
    recent_index: usize,
    count: usize,
    rng: &mut fastrand::Rng,
) -> Vec<Selection> {
    let probabilities = estimate_probabilities(fault_count, &history[recent_index..]);
    let ranking = (0..fault_count).sorted_by(|&first, &second| probabilities[second].total_cmp(&probabilities[first]));
    let (ranking, has_failure) = (ranking.collect_vec(), history.iter().any(|other| other.has_failure));
    let lengths = itertools::iterate(2, |&length: &usize| length + (1 << (length.ilog2() - 1)));
    let likely_sets = lengths.take_while(|&length| has_failure && length < fault_count);
    let likely_sets = likely_sets.map(|length| create_set(fault_count, &ranking[..length]));
    let likely_selections = [Variation::None, Variation::Seed].into_iter().cartesian_product(likely_sets.collect_vec());
    let random_selections = (0..2 * count).map(|index| {
        let fraction = match index % 2 {
            0 => KEPT_FRACTIONS[index / 2 % KEPT_FRACTIONS.len()],
            _ => 0.5 * (2.0 * MIN_SUBSET_LENGTH / fault_count as f64).min(1.0).powf(rng.f64()),
        };
        let mut faults = FixedBitSet::with_capacity(fault_count);
        faults.extend(probabilities.iter().positions(|&probability| rng.f64() < fraction || rng.f64() < probability));
        (Variation::None, faults)
    });
    let selections = likely_selections.take(count / 3).chain(random_selections);
    let selections = selections.map(|(variation, faults)| Selection { faults, variation }).unique();
    let is_new = |selection: &Selection| history.iter().all(|other| other.selection != *selection);
    selections
        .filter(|selection| !selection.faults.is_full() && !selection.faults.is_clear() && is_new(selection))
        .take(count)
        .collect()
}

/// Returns the probability of the failure with all necessary faults.
fn get_failure_rate(variation: Variation) -> f64 {
    match variation {
        Variation::Prefix => 0.95,
        Variation::None => 0.6,
        Variation::Seed | Variation::Earlier | Variation::Earliest => 0.2,
    }
}

/// Returns the probability that each fault is necessary, by belief propagation between the faults and the trials.
fn estimate_probabilities(fault_count: usize, history: &[Observation]) -> Vec<f64> {
    let to_probability = |log_odds: f64| 1.0 / (1.0 + (-log_odds.min(MAX_LOG_ODDS)).exp());
    let mut log_odds = vec![(EXPECTED_FAULT_COUNT / fault_count as f64).ln(); fault_count];
    // A pass without most faults is expected whichever are necessary.
    let observations = history.iter().filter(|Observation { selection, has_failure }| {
        *has_failure || 4 * selection.faults.count_ones(..) >= fault_count
    });
    // For each trial: the faults that it omits, and what it adds to the log odds of each.
    let mut trials = Vec::from_iter(observations.rev().take(MAX_OBSERVATION_COUNT).map(|observation| {
        (observation, Vec::from_iter(observation.selection.faults.zeroes().map(|fault| (fault, 0.0))))
    }));
    for _ in 0..ITERATION_COUNT {
        for (Observation { selection, has_failure }, messages) in &mut trials {
            let get_likelihood = |rate: f64| if *has_failure { rate } else { 1.0 - rate };
            let complements = messages.iter().map(|&(fault, message)| 1.0 - to_probability(log_odds[fault] - message));
            let complements = complements.collect_vec();
            let excess_rate =
                (get_failure_rate(selection.variation) - BACKGROUND_RATE) * complements.iter().product::<f64>();
            for ((fault, message), complement) in messages.iter_mut().zip(complements) {
                let ratio =
                    get_likelihood(BACKGROUND_RATE) / get_likelihood(BACKGROUND_RATE + excess_rate / complement);
                log_odds[*fault] += ratio.ln() - std::mem::replace(message, ratio.ln());
            }
        }
    }
    log_odds.into_iter().map(to_probability).collect()
}
