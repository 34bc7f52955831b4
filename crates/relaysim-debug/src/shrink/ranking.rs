//! Orders the faults of a failure by how likely it is to need them.

use fixedbitset::FixedBitSet;
use itertools::Itertools;
use relaysim_format::{HostId, RunSummary};
use relaysim_runner::{Relevance, list_affected_hosts, rate_faults};
use std::cmp::Reverse;
use std::mem::discriminant;
use std::time::Duration;

/// The weight that all faults of a ranking share equally, since a cause can long precede its symptom.
const UNIFORM_WEIGHT: f64 = 8.0;

/// Orders of the started faults of a schedule. Each element is an index in that schedule.
pub(super) struct FaultOrders {
    pub schedule_length: usize,
    pub by_start: Vec<usize>,
    pub by_host: Vec<usize>,
    /// Groups of related faults, each with the likeliest cause first. None is empty.
    pub rankings: Vec<Vec<usize>>,
}

impl FaultOrders {
    /// `is_last_necessary` says that the failure is known to need the fault that started last.
    pub(super) fn new(summary: &RunSummary, path_hosts: &[HostId], is_last_necessary: bool) -> Self {
        let (faults, by_start) = (&summary.schedule.faults, list_started_faults(summary));
        let (relevances, hosts) = (rate_faults(summary, path_hosts), list_affected_hosts(summary));
        let start_times = list_start_times(summary);
        let last = by_start.last().copied().filter(|_| is_last_necessary);
        let reference_time = last.map_or(Duration::from_nanos(summary.end_time_ns), |last| start_times[last]);
        // The sum ranks a fault that is still active above a later one that has long ended.
        let by_recency = by_start.iter().rev().copied().sorted_by_key(|&index| {
            let end_time = start_times[index].saturating_add(faults[index].fault.duration);
            Reverse(start_times[index] + 3 * end_time.min(reference_time))
        });
        let shares_host =
            |index: usize| last.is_some_and(|last| hosts[index].iter().any(|host| hosts[last].contains(host)));
        let get_kind = |index: usize| discriminant(&faults[index].fault.kind);
        let ends_process = |index: usize| relaysim_runner::ends_process(&faults[index].fault.kind);
        let filters: [&dyn Fn(usize) -> bool; _] = [
            &shares_host,
            &|index| shares_host(index) || relevances[index] == Relevance::FailingHost,
            &|index| shares_host(index) || relevances[index] <= Relevance::Path,
            &|index| last.is_some_and(|last| get_kind(last) == get_kind(index)),
            &ends_process,
            &|_| true,
        ];
        let mut rankings =
            Vec::from(filters.map(|filter| Vec::from_iter(by_recency.clone().filter(|&index| filter(index)))));
        // More sessions depend on each host of a small tier, such as a controller.
        let get_tier = |name: &str| name.replace(|character: char| character.is_ascii_digit(), "");
        let tier_sizes = summary.names.hosts.iter().counts_by(|name| get_tier(name));
        rankings.push(Vec::from_iter(by_recency.sorted_by_cached_key(|&index| {
            let tier_size = tier_sizes.get(&get_tier(&faults[index].fault.host));
            tier_size.unwrap_or(&summary.names.hosts.len()) * if ends_process(index) { 1 } else { 4 }
        })));
        Self {
            schedule_length: faults.len(),
            by_host: by_start.iter().copied().sorted_by_key(|&index| &faults[index].fault.host).collect(),
            by_start,
            rankings: rankings.into_iter().filter(|ranking| !ranking.is_empty()).collect(),
        }
    }

    /// Returns `indices` as a set with one bit for each fault of the schedule.
    pub(super) fn create_set(&self, indices: &[usize]) -> FixedBitSet {
        let mut set = FixedBitSet::with_capacity(self.schedule_length);
        set.extend(indices.iter().copied());
        set
    }

    /// Returns a weight for each element of `by_start`, proportional to its chance to be the last necessary fault.
    pub(super) fn compute_weights(&self) -> Vec<f64> {
        let mut weights = vec![0.0; self.schedule_length];
        for ranking in &self.rankings {
            for (rank, &index) in (1..).zip(ranking) {
                weights[index] += 1.0 / f64::from(rank) + UNIFORM_WEIGHT / ranking.len() as f64;
            }
        }
        self.by_start.iter().map(|&index| weights[index]).collect()
    }
}

/// Returns the indices of the faults that can have started, in the order of their starts.
pub(super) fn list_started_faults(summary: &RunSummary) -> Vec<usize> {
    let start_times = list_start_times(summary);
    let indices = start_times.iter().positions(|&time| time <= Duration::from_nanos(summary.end_time_ns));
    indices.sorted_by_key(|&index| start_times[index]).collect()
}

fn list_start_times(summary: &RunSummary) -> Vec<Duration> {
    let mut start_times: Vec<_> = summary.schedule.faults.iter().map(|fault| fault.at).collect();
    // A triggered fault starts later than `at`.
    for interval in summary.list_fault_intervals() {
        start_times[interval.fault_index] = Duration::from_nanos(interval.start_ns);
    }
    start_times
}
