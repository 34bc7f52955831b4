//! Which faults a failure is likely to need, before any trial has run.

use itertools::Itertools;
use relaysim_format::RunSummary;
use relaysim_runner::{Relevance, ends_process, list_affected_hosts, rate_faults};
use std::cmp::Reverse;
use std::mem::discriminant;
use std::time::Duration;

/// The probability that a fault is drawn regardless of its age, since a cause can long precede its symptom.
const UNIFORM_PROBABILITY: f64 = 0.15;
/// The probability that a hypothesis has a further fault: after its first one, and after each other.
pub(super) const CONTINUATION_PROBABILITIES: [f64; 2] = [0.75, 0.55];

/// Groups of the started faults of a schedule. A fault is named by its position in the order of starts.
pub(super) struct FaultGroups {
    pub fault_count: usize,
    /// Groups that are related to the failure, each with the likeliest last cause first. None is empty.
    pub rankings: Vec<Vec<usize>>,
    /// All faults, ordered by their hosts.
    pub by_host: Vec<usize>,
    /// In ascending order. The first ones have the faults of `rankings`, and the others those of a host or a kind.
    groups: Vec<Vec<usize>>,
    /// By fault: the indexes in `groups` of its hosts, and of its kind.
    own_groups: Vec<(Vec<usize>, usize)>,
    end_times: Vec<Duration>,
}

impl FaultGroups {
    pub(super) fn from_summary(summary: &RunSummary) -> Self {
        let (indices, start_times) = (list_started_faults(summary), list_start_times(summary));
        let (relevances, hosts) = (rate_faults(summary, &[]), list_affected_hosts(summary));
        let get_fault = |position: usize| &summary.schedule.faults[indices[position]].fault;
        let positions = 0..indices.len();
        let end_times = Vec::from_iter(
            positions
                .clone()
                .map(|position| start_times[indices[position]].saturating_add(get_fault(position).duration)),
        );
        // The sum ranks a fault that is still active above a later one that has long ended.
        let by_recency = positions.clone().rev().sorted_by_key(|&position| {
            Reverse(
                start_times[indices[position]] + 3 * end_times[position].min(Duration::from_nanos(summary.end_time_ns)),
            )
        });
        // More sessions depend on each host of a small tier, such as a controller.
        let get_tier = |name: &str| name.replace(|character: char| character.is_ascii_digit(), "");
        let tier_sizes = summary.names.hosts.iter().counts_by(|name| get_tier(name));
        let tier_ranks = Vec::from_iter(positions.clone().map(get_fault).map(|fault| {
            let tier_size = tier_sizes.get(&get_tier(&fault.host)).copied().unwrap_or(summary.names.hosts.len());
            tier_size * if ends_process(&fault.kind) { 1 } else { 4 }
        }));
        let max_tier_rank = tier_ranks.iter().copied().k_smallest(indices.len().div_ceil(16)).last();
        let filters: [&dyn Fn(usize) -> bool; _] = [
            &|position| relevances[indices[position]] == Relevance::FailingHost,
            &|position| relevances[indices[position]] <= Relevance::Path,
            &|position| ends_process(&get_fault(position).kind),
            &|position| Some(tier_ranks[position]) <= max_tier_rank,
            &|_| true,
        ];
        let rankings = filters.map(|filter| Vec::from_iter(by_recency.clone().filter(|&position| filter(position))));
        let rankings = Vec::from_iter(rankings.into_iter().filter(|ranking| !ranking.is_empty()));

        let mut groups = Vec::from_iter(rankings.iter().map(|ranking| ranking.iter().copied().sorted().collect_vec()));
        let kinds = Vec::from_iter(positions.clone().map(|position| discriminant(&get_fault(position).kind)).unique());
        let (first_kind_group, first_host_group) = (groups.len(), groups.len() + kinds.len());
        groups.resize(first_host_group + summary.names.hosts.len(), Vec::new());
        let own_groups = Vec::from_iter(positions.clone().map(|position| {
            let kind_index = kinds.iter().position(|&kind| kind == discriminant(&get_fault(position).kind));
            let kind_group = first_kind_group + kind_index.unwrap_or_default();
            let host_groups =
                hosts[indices[position]].iter().map(|host| first_host_group + host.0 as usize).collect_vec();
            host_groups.iter().chain([&kind_group]).for_each(|&group| groups[group].push(position));
            (host_groups, kind_group)
        }));
        let by_host = positions.sorted_by_key(|&position| &get_fault(position).host).collect();
        Self { fault_count: indices.len(), rankings, by_host, groups, own_groups, end_times }
    }

    /// Returns the rankings without the faults before `first_fault`.
    pub(super) fn restrict_rankings(&self, first_fault: usize) -> Vec<Vec<usize>> {
        let restrict_ranking =
            |ranking: &Vec<usize>| ranking.iter().copied().filter(|&fault| fault >= first_fault).collect_vec();
        self.rankings.iter().map(restrict_ranking).filter(|ranking| !ranking.is_empty()).collect()
    }

    /// Guesses the necessary faults. The one that starts last is from one of `rankings`.
    pub(super) fn draw_faults(&self, rankings: &[Vec<usize>], rng: &mut fastrand::Rng) -> Vec<usize> {
        let ranking = &rankings[rng.usize(..rankings.len())];
        let mut faults = vec![ranking[draw_rank(rng, ranking.len())]];
        while rng.f64() < CONTINUATION_PROBABILITIES[usize::from(faults.len() > 1)] {
            let other_fault = faults[rng.usize(..faults.len())];
            faults.extend(self.draw_earlier_fault(rng, faults[0], other_fault));
        }
        faults
    }

    /// Draws a fault before `last_fault` that is related to `other_fault` or to the failure.
    fn draw_earlier_fault(&self, rng: &mut fastrand::Rng, last_fault: usize, other_fault: usize) -> Option<usize> {
        let (host_groups, kind_group) = &self.own_groups[other_fault];
        let group = &self.groups[match rng.usize(..10) {
            0..4 => *rng.choice(host_groups).unwrap_or(kind_group),
            4 => *kind_group,
            _ => rng.usize(..self.rankings.len()),
        }];
        let earlier_faults = &group[..group.partition_point(|&fault| fault < last_fault)];
        let draw_count = if earlier_faults.is_empty() { 0 } else { rng.usize(1..=2) };
        let faults =
            (0..draw_count).map(|_| earlier_faults[earlier_faults.len() - 1 - draw_rank(rng, earlier_faults.len())]);
        faults.max_by_key(|&fault| self.end_times[fault])
    }
}

/// Draws from `0..count`, mostly with a probability inversely proportional to the rank.
fn draw_rank(rng: &mut fastrand::Rng, count: usize) -> usize {
    if rng.f64() < UNIFORM_PROBABILITY {
        return rng.usize(..count);
    }
    ((count as f64 + 1.0).powf(rng.f64()) as usize).clamp(1, count) - 1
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
