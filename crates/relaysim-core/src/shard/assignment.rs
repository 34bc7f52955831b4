//! Divides the hosts among the shards. The result is a function of the run's inputs.
//!
//! journal/shard-assignment.md has the measurements.

use relaysim_model::{HostLoads, ShardAssignment};
use std::cmp::Reverse;

/// Hosts with a shorter link may be put into one shard, because shards wait for each other once per lookahead.
const PREFERRED_LOOKAHEAD_NS: u64 = 1_000_000;
/// A longer lookahead gains nothing, and each shard keeps the history of one.
const MAX_LOOKAHEAD_NS: u64 = 20_000_000;
/// The rounds of one lookahead take each shard about as long as this many events.
const LOOKAHEAD_EVENT_COUNT: u64 = 32;
/// A probe with fewer events has seen little but the start of the processes.
const MIN_PROBE_EVENT_COUNT: u64 = 20_000;
/// A run with fewer events per lookahead is sparse.
const MIN_DENSE_EVENT_COUNT: u64 = 160;

pub(crate) struct Assignment {
    /// By host.
    pub(crate) host_shards: Vec<u8>,
    /// No packet reaches another shard in fewer ticks.
    pub(crate) lookahead: u64,
    pub(crate) is_sparse: bool,
}

pub(crate) struct HostGrouping<F> {
    pub(crate) shard_count: usize,
    pub(crate) resolution_ns: u64,
    /// Returns a group number per host, from 0 in the order of the groups' first hosts, such that no packet between two
    /// groups takes fewer ticks than its argument.
    pub(crate) group_hosts: F,
}

/// Returns the last value up to `max_value` that meets `is_valid`, which `min_value` and a prefix of the rest do.
fn find_last_valid(mut min_value: u64, mut max_value: u64, mut is_valid: impl FnMut(u64) -> bool) -> u64 {
    while min_value < max_value {
        let middle = (min_value + max_value).div_ceil(2);
        (min_value, max_value) = if is_valid(middle) { (middle, max_value) } else { (min_value, middle - 1) };
    }
    min_value
}

/// Adds up `host_values` by group.
fn sum_by_group(host_groups: &[u32], host_values: &[u64]) -> Vec<u64> {
    let mut sums = vec![0; host_groups.iter().max().map_or(0, |&group| group as usize + 1)];
    host_groups.iter().zip(host_values).for_each(|(&group, value)| sums[group as usize] += value);
    sums
}

impl<F: Fn(u64) -> Vec<u32>> HostGrouping<F> {
    /// Follows `assignment` as far as the faults of the run allow. Without one, it assigns the hosts in order.
    pub(crate) fn apply_assignment(&self, assignment: Option<&ShardAssignment>) -> Assignment {
        let forced_groups = (self.group_hosts)(1);
        let is_applicable = |ShardAssignment { host_shards, .. }: &&ShardAssignment| {
            host_shards.len() == forced_groups.len()
                && host_shards.iter().all(|&shard| usize::from(shard) < self.shard_count)
        };
        // A set-up function can add other hosts for another seed.
        let Some(&ShardAssignment { ref host_shards, lookahead_ns, is_sparse }) = assignment.filter(is_applicable)
        else {
            return self.assign_in_order(forced_groups.len());
        };
        let move_to_first_hosts = |host_groups: &[u32], host_shards: &[u8]| {
            let mut group_shards = vec![None; host_groups.len()];
            let hosts = host_groups.iter().zip(host_shards);
            Vec::from_iter(hosts.map(|(&group, &shard)| *group_shards[group as usize].get_or_insert(shard)))
        };
        let host_shards = move_to_first_hosts(&forced_groups, host_shards);
        let is_valid = |lookahead| move_to_first_hosts(&(self.group_hosts)(lookahead), &host_shards) == host_shards;
        let max_lookahead = (lookahead_ns / self.resolution_ns).max(1);
        let lookahead =
            if is_valid(max_lookahead) { max_lookahead } else { find_last_valid(1, max_lookahead, is_valid) };
        Assignment { host_shards, lookahead, is_sparse }
    }

    /// `loads` are those of a probe, in `tick_count` ticks.
    pub(crate) fn balance_loads(&self, loads: &HostLoads, tick_count: u64) -> ShardAssignment {
        let event_count = loads.event_counts.iter().sum::<u64>();
        let Assignment { host_shards, lookahead, is_sparse } = if event_count < MIN_PROBE_EVENT_COUNT {
            self.assign_in_order(loads.event_counts.len())
        } else {
            let (host_groups, lookahead) = self.select_groups(&loads.event_counts, tick_count);
            let is_sparse = event_count / MIN_DENSE_EVENT_COUNT < tick_count / lookahead;
            Assignment { host_shards: self.assign_groups(&host_groups, loads), lookahead, is_sparse }
        };
        ShardAssignment { host_shards, lookahead_ns: lookahead * self.resolution_ns, is_sparse }
    }

    fn assign_in_order(&self, host_count: usize) -> Assignment {
        let loads = HostLoads { event_counts: vec![1; host_count], ..HostLoads::default() };
        let (host_groups, lookahead) = self.select_groups(&loads.event_counts, 0);
        Assignment { host_shards: self.assign_groups(&host_groups, &loads), lookahead, is_sparse: false }
    }

    /// Returns the groups and the lookahead with which the busiest shard would end first. Larger groups allow fewer rounds.
    fn select_groups(&self, event_counts: &[u64], tick_count: u64) -> (Vec<u32>, u64) {
        let total_count: u64 = event_counts.iter().sum();
        let mut candidates = Vec::new();
        let mut min_lookahead = Some(1);
        while let Some(first_lookahead) = min_lookahead {
            let host_groups = (self.group_hosts)(first_lookahead);
            let lookahead = find_last_valid(first_lookahead, MAX_LOOKAHEAD_NS / self.resolution_ns, |lookahead| {
                (self.group_hosts)(lookahead) == host_groups
            });
            let group_counts = sum_by_group(&host_groups, event_counts).into_iter();
            let max_count = group_counts.fold(total_count.div_ceil(self.shard_count as u64), u64::max);
            let cost = max_count + (tick_count / lookahead).min(total_count) * LOOKAHEAD_EVENT_COUNT;
            candidates.push(((cost, Reverse(lookahead)), host_groups));
            let preferred_lookahead = PREFERRED_LOOKAHEAD_NS / self.resolution_ns;
            min_lookahead = (lookahead < preferred_lookahead).then(|| (2 * lookahead).min(preferred_lookahead));
        }
        let ((_, Reverse(lookahead)), host_groups) = candidates.into_iter().min().expect("the first has 1 tick");
        (host_groups, lookahead)
    }

    /// Gives each group, busiest first, to the shard with the fewest events. Returns the shard of each host.
    fn assign_groups(&self, host_groups: &[u32], loads: &HostLoads) -> Vec<u8> {
        let event_counts = sum_by_group(host_groups, &loads.event_counts);
        let host_counts = sum_by_group(host_groups, &vec![1; host_groups.len()]);
        let mut has_traffic = vec![false; event_counts.len()];
        for host in loads.flows.iter().flat_map(|&(source, destination, _)| [source, destination]) {
            has_traffic[host_groups[host as usize] as usize] = true;
        }
        let mut group_shards = vec![0; event_counts.len()];
        // The load of a host without traffic may be still to come. A test adds the hosts of one role together, so their
        // order spreads each role evenly.
        for (is_active, weights) in [(true, &event_counts), (false, &host_counts)] {
            let mut groups = Vec::from_iter((0..weights.len()).filter(|&group| has_traffic[group] == is_active));
            groups.sort_by_key(|&group| Reverse(weights[group]));
            let mut shard_weights = vec![0; self.shard_count];
            shard_weights[0] = if is_active { loads.value_count } else { 0 };
            for group in groups {
                let shard = (0..self.shard_count).min_by_key(|&shard| shard_weights[shard]).expect("a shard exists");
                shard_weights[shard] += weights[group];
                group_shards[group] = shard as u8;
            }
        }
        host_groups.iter().map(|&group| group_shards[group as usize]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight hosts in two sites, with ticks of 10 µs and 700 ticks between the sites.
    fn create_sites(shard_count: usize, site_latency: u64) -> HostGrouping<impl Fn(u64) -> Vec<u32>> {
        let group_hosts = move |lookahead| {
            let group_size =
                [(site_latency, 1), (700, 4), (u64::MAX, 8)].iter().find(|&&(max, _)| lookahead <= max).unwrap().1;
            (0..8).map(|host| host / group_size).collect()
        };
        HostGrouping { shard_count, resolution_ns: 10_000, group_hosts }
    }

    fn create_loads(event_counts: [u64; 8], flows: &[(u32, u32)]) -> HostLoads {
        let flows = flows.iter().map(|&(source, destination)| (source, destination, 1)).collect();
        HostLoads { event_counts: event_counts.map(|count| count * 10_000).into(), value_count: 0, flows }
    }

    #[test]
    fn hosts_with_short_links_share_a_shard_unless_that_leaves_shards_idle() {
        let assign_sites = |shard_count, site_latency| {
            let assignment = create_sites(shard_count, site_latency).apply_assignment(None);
            (assignment.host_shards, assignment.lookahead)
        };
        assert_eq!(assign_sites(2, 5), (vec![0, 0, 0, 0, 1, 1, 1, 1], 700));
        assert_eq!(assign_sites(4, 5), (vec![0, 1, 2, 3, 0, 1, 2, 3], 5));
        assert_eq!(assign_sites(2, 200), (vec![0, 1, 0, 1, 0, 1, 0, 1], 200));
    }

    #[test]
    fn short_lookahead_needs_enough_events_per_round() {
        let loads = create_loads([1; 8], &[(0, 1), (2, 3), (4, 5), (6, 7)]);
        let lookaheads =
            [1_000, 100_000].map(|tick_count| create_sites(4, 5).balance_loads(&loads, tick_count).lookahead_ns);
        assert_eq!(lookaheads, [50_000, 7_000_000]);
    }

    #[test]
    fn run_with_few_events_per_lookahead_is_sparse() {
        let loads = create_loads([1; 8], &[(0, 1), (2, 3), (4, 5), (6, 7)]);
        let is_sparse = |tick_count| create_sites(2, 200).balance_loads(&loads, tick_count).is_sparse;
        assert_eq!([is_sparse(80_000), is_sparse(120_000)], [false, true]);
    }

    #[test]
    fn shard_of_the_monitors_gets_fewer_hosts() {
        let loads = HostLoads { value_count: 40_000, ..create_loads([1; 8], &[(0, 1), (2, 3), (4, 5), (6, 7)]) };
        assert_eq!(create_sites(2, 200).balance_loads(&loads, 1000).host_shards, [1, 1, 1, 1, 0, 1, 0, 1]);
    }

    #[test]
    fn hosts_without_traffic_are_spread_evenly() {
        let loads = create_loads([9, 1, 0, 0, 0, 0, 0, 0], &[(0, 1)]);
        assert_eq!(create_sites(2, 200).balance_loads(&loads, 1000).host_shards, [0, 1, 0, 1, 0, 1, 0, 1]);
    }

    #[test]
    fn assignment_of_other_hosts_or_more_shards_is_ignored() {
        for host_shards in [vec![1; 7], vec![2; 8]] {
            let assignment = ShardAssignment { host_shards, lookahead_ns: 1, is_sparse: false };
            assert_eq!(create_sites(2, 200).apply_assignment(Some(&assignment)).host_shards, [0, 1, 0, 1, 0, 1, 0, 1]);
        }
    }
}
