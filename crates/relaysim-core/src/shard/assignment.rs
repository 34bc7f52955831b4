//! Divides the hosts among the shards. The result is a function of the run's inputs.

use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Hosts with a shorter link share a shard if the balance allows, because shards wait for each other once per lookahead.
const PREFERRED_LOOKAHEAD_NS: u64 = 1_000_000;
/// A longer lookahead gains nothing, and each shard keeps the history of one.
const MAX_LOOKAHEAD_NS: u64 = 20_000_000;

pub(crate) struct Assignment {
    /// By host.
    pub(crate) host_shards: Vec<u8>,
    /// No packet reaches another shard in fewer ticks.
    pub(crate) lookahead: u64,
}

/// Returns the hosts of each group, largest group first, and otherwise in the order of their first hosts.
fn list_groups(host_groups: Vec<u32>) -> Vec<Vec<usize>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    host_groups.into_iter().enumerate().for_each(|(host, group)| groups.entry(group).or_default().push(host));
    let mut groups = Vec::from_iter(groups.into_values());
    groups.sort_by_key(|hosts| (Reverse(hosts.len()), hosts[0]));
    groups
}

/// Returns the last value up to `max_value` that meets `is_valid`, which `min_value` and a prefix of the rest do.
fn find_last_valid(mut min_value: u64, mut max_value: u64, mut is_valid: impl FnMut(u64) -> bool) -> u64 {
    while min_value < max_value {
        let middle = (min_value + max_value).div_ceil(2);
        (min_value, max_value) = if is_valid(middle) { (middle, max_value) } else { (min_value, middle - 1) };
    }
    min_value
}

/// `group_hosts` returns a group number per host, such that no packet between two groups takes fewer ticks than its argument.
pub(crate) fn assign_hosts(
    shard_count: usize,
    resolution_ns: u64,
    mut group_hosts: impl FnMut(u64) -> Vec<u32>,
) -> Assignment {
    let mut list_groups = |lookahead| list_groups(group_hosts(lookahead));
    let forced_groups = list_groups(1);
    let host_count: usize = forced_groups.iter().map(Vec::len).sum();
    let max_group_size = forced_groups[0].len().max(host_count.div_ceil(shard_count));
    let lookahead = find_last_valid(1, PREFERRED_LOOKAHEAD_NS / resolution_ns, |lookahead| {
        list_groups(lookahead)[0].len() <= max_group_size
    });
    let groups = list_groups(lookahead);
    let lookahead = find_last_valid(lookahead, MAX_LOOKAHEAD_NS / resolution_ns, |lookahead| {
        list_groups(lookahead).len() == groups.len()
    });

    // A test adds the hosts of one role together, so this spreads each role evenly.
    let (mut host_shards, mut shard_sizes) = (vec![0; host_count], vec![0; shard_count]);
    for hosts in groups {
        let shard = (0..shard_count).min_by_key(|&shard| shard_sizes[shard]).expect("shard_count is positive");
        shard_sizes[shard] += hosts.len();
        hosts.into_iter().for_each(|host| host_shards[host] = shard as u8);
    }
    Assignment { host_shards, lookahead }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight hosts in two sites, with ticks of 10 µs and 700 ticks between the sites.
    fn assign_sites(shard_count: usize, site_latency: u64) -> (Vec<u8>, u64) {
        let assignment = assign_hosts(shard_count, 10_000, |lookahead| {
            let group_size =
                [(site_latency, 1), (700, 4), (u64::MAX, 8)].iter().find(|&&(max, _)| lookahead <= max).unwrap().1;
            (0..8).map(|host| host / group_size).collect()
        });
        (assignment.host_shards, assignment.lookahead)
    }

    #[test]
    fn hosts_with_short_links_share_a_shard_unless_that_leaves_shards_idle() {
        assert_eq!(assign_sites(2, 5), (vec![0, 0, 0, 0, 1, 1, 1, 1], 700));
        assert_eq!(assign_sites(4, 5), (vec![0, 1, 2, 3, 0, 1, 2, 3], 5));
        assert_eq!(assign_sites(2, 200), (vec![0, 1, 0, 1, 0, 1, 0, 1], 200));
    }
}
