//! The subsets of a schedule among which the planner chooses.

use super::inference::Hypothesis;
use super::ranking::FaultGroups;
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use std::cmp::Reverse;

/// The number of intervals of time to which subsets are restricted. Only a subset without early faults can move much.
const WINDOW_COUNT: usize = 4;

/// Lists subsets that are likely to satisfy `hypotheses`, of which `random_count` are random. The others include the
/// complements of chunks, as in delta debugging, with at most `max_chunk_count` chunks.
pub(super) fn list_subsets(
    groups: &FaultGroups,
    hypotheses: &[Hypothesis],
    [random_count, max_chunk_count]: [usize; 2],
    rng: &mut fastrand::Rng,
) -> Vec<FixedBitSet> {
    let fault_count = groups.fault_count;
    let get_first_fault = |hypothesis: &Hypothesis| hypothesis.faults.iter().copied().min().unwrap_or_default();
    let by_first_fault = Vec::from_iter(hypotheses.iter().sorted_by_key(|hypothesis| get_first_fault(hypothesis)));
    let (mut subsets, mut rankings) = (Vec::new(), groups.rankings.clone());
    for window in (0..WINDOW_COUNT).map(|index| &by_first_fault[index * hypotheses.len() / WINDOW_COUNT..]) {
        let mut counts = vec![0; fault_count];
        window.iter().flat_map(|hypothesis| &hypothesis.faults).for_each(|&fault| counts[fault] += 1);
        let faults = get_first_fault(window[0])..fault_count;
        rankings.push(faults.rev().sorted_by_key(|&fault| Reverse(counts[fault])).collect());
    }
    for ranking in &rankings {
        let lengths = itertools::iterate(1, |length| length * 2).take_while(|&length| length < ranking.len());
        subsets.extend(lengths.chain([ranking.len()]).map(|length| create_set(fault_count, &ranking[..length])));
    }

    for _ in 0..random_count {
        let window = &by_first_fault[rng.usize(..hypotheses.len()) * usize::from(rng.usize(..4) > 0)..];
        let mut faults = FixedBitSet::with_capacity(fault_count);
        for _ in 0..(2.0 * fault_count.min(window.len()) as f64).powf(rng.f64()) as usize {
            faults.extend(window[rng.usize(..window.len())].faults.iter().copied());
        }
        subsets.push(faults);
    }

    let by_start = Vec::from_iter(0..fault_count);
    for (order, divisor) in [&by_start, &groups.by_host].into_iter().cartesian_product([8, 4, 2, 1]) {
        subsets.extend(order.chunks(fault_count.div_ceil(max_chunk_count / divisor)).map(|chunk| {
            let mut faults = create_set(fault_count, chunk);
            faults.toggle_range(..);
            faults
        }));
    }
    subsets.into_iter().filter(|faults| !faults.is_clear()).unique().collect()
}

pub(super) fn create_set(fault_count: usize, faults: &[usize]) -> FixedBitSet {
    let mut set = FixedBitSet::with_capacity(fault_count);
    set.extend(faults.iter().copied());
    set
}
