//! Estimates which of a run's faults concern its failure. This orders hints and searches, and decides no verdict.

use relaysim_format::{EventKind, FaultInterval, FaultKind, HostId, RunSummary, match_host_pattern, normalize_name};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A profile draws a fault's peer from recent traffic, so a fault of at most this age shows a link that is in use.
const MAX_LINK_AGE: Duration = Duration::from_secs(120);

/// How close a fault is to the failure. Closer faults compare less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Relevance {
    /// It affects the host of the failing task or check, or one that the failure's message names.
    FailingHost,
    /// It affects a host of the path to the failure, or a recent peer of a failing host.
    Path,
    /// No connection with the failure is known.
    Unknown,
}

/// Returns the hosts of each fault of the schedule, and its peer if that is a single host.
pub fn list_affected_hosts(summary: &RunSummary) -> Vec<Vec<HostId>> {
    let index = index_hosts(summary);
    let match_hosts = |pattern| match_host_pattern(&index, pattern).unwrap_or_default();
    Vec::from_iter(summary.schedule.faults.iter().map(|scheduled| {
        let peers = scheduled.fault.kind.get_peer().map(match_hosts).filter(|peers| peers.len() == 1);
        [match_hosts(&scheduled.fault.host), peers.unwrap_or_default()].concat()
    }))
}

/// Returns the relevance of each fault of the schedule. `path_hosts` adds to the peers that `summary` itself shows.
pub fn rate_faults(summary: &RunSummary, path_hosts: &[HostId]) -> Vec<Relevance> {
    let (failing_hosts, affected_hosts) = (list_failing_hosts(summary), list_affected_hosts(summary));
    let packet_links = summary.trace.final_records.iter().filter_map(|record| {
        let event = record.decode()?;
        let (EventKind::Delivery { source_host, .. } | EventKind::Drop { source_host, .. }) = event.kind else {
            return None;
        };
        Some([source_host, event.host])
    });
    let end_time = Duration::from_nanos(summary.end_time_ns);
    let fault_links = (summary.schedule.faults.iter().zip(&affected_hosts))
        .filter(|(scheduled, _)| (end_time.saturating_sub(MAX_LINK_AGE)..=end_time).contains(&scheduled.at))
        .filter_map(|(scheduled, hosts)| scheduled.fault.kind.get_peer().and(hosts.as_slice().try_into().ok()));
    let links = packet_links.chain(fault_links).filter(|link| link.iter().any(|host| failing_hosts.contains(host)));
    let path_hosts = BTreeSet::from_iter(links.flatten().chain(path_hosts.iter().copied()));

    Vec::from_iter(affected_hosts.iter().map(|hosts| {
        if hosts.iter().any(|host| failing_hosts.contains(host)) {
            Relevance::FailingHost
        } else if hosts.iter().any(|host| path_hosts.contains(host)) {
            Relevance::Path
        } else {
            Relevance::Unknown
        }
    }))
}

/// Returns the last fault of each host that can have affected the failure through other hosts, likeliest cause first.
///
/// The end of a process loses state, so it comes before any later fault of its host and any other fault. More sessions
/// depend on each host of a small tier, such as an origin.
pub fn rank_last_faults(summary: &RunSummary) -> Vec<FaultInterval> {
    let (affected_hosts, separate_hosts) = (list_affected_hosts(summary), list_separate_hosts(summary));
    let tiers = Vec::from_iter(summary.names.hosts.iter().map(|name| name.replace(char::is_numeric, "")));
    let mut tier_sizes = BTreeMap::<_, usize>::new();
    tiers.iter().for_each(|tier| *tier_sizes.entry(tier).or_default() += 1);
    let mut intervals = summary.list_fault_intervals();
    intervals.sort_by_cached_key(|interval| {
        let sizes = affected_hosts[interval.fault_index].iter().map(|host| tier_sizes[&tiers[host.0 as usize]]);
        let kind = &summary.schedule.faults[interval.fault_index].fault.kind;
        (!ends_process(kind), sizes.min(), Reverse(interval.start_ns))
    });
    let mut covered_hosts = separate_hosts;
    intervals.retain(|interval| {
        let host_count = covered_hosts.len();
        covered_hosts.extend(&affected_hosts[interval.fault_index]);
        covered_hosts.len() > host_count
    });
    intervals
}

/// Returns whether a fault of this kind always ends the process of its host.
pub fn ends_process(kind: &FaultKind) -> bool {
    matches!(kind, FaultKind::Restart | FaultKind::Stop { .. } | FaultKind::PowerLoss)
}

/// Returns the hosts that have packets among the final events, but no chain of deliveries to a failing host that has some.
fn list_separate_hosts(summary: &RunSummary) -> BTreeSet<HostId> {
    let (mut active_hosts, mut peers) = (BTreeSet::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for event in summary.trace.final_records.iter().filter_map(|record| record.decode()) {
        match event.kind {
            EventKind::Send { .. } => _ = active_hosts.insert(event.host),
            EventKind::Delivery { source_host, .. } => {
                peers.entry(source_host).or_default().insert(event.host);
                peers.entry(event.host).or_default().insert(source_host);
            }
            _ => {}
        }
    }
    let mut pending_hosts =
        Vec::from_iter(list_failing_hosts(summary).into_iter().filter(|host| peers.contains_key(host)));
    if pending_hosts.is_empty() {
        return BTreeSet::new();
    }
    while let Some(host) = pending_hosts.pop() {
        active_hosts.remove(&host);
        pending_hosts.extend(peers.remove(&host).into_iter().flatten());
    }
    active_hosts
}

/// Returns the host of the failing task, and those that the failure's message names.
fn list_failing_hosts(summary: &RunSummary) -> BTreeSet<HostId> {
    let Some(failure) = summary.get_failure() else { return BTreeSet::new() };
    let words = failure.message.split(|character: char| !character.is_alphanumeric() && !"-_.".contains(character));
    let task_host = failure.task.as_ref().or(failure.waiting_tasks.first()).map(|task| task.host.as_str());
    let index = index_hosts(summary);
    let hosts = words.chain(task_host).filter_map(|name| index.get(&normalize_name(name)).copied());
    hosts.chain(failure.check_subject.map(|subject| subject.host)).collect()
}

fn index_hosts(summary: &RunSummary) -> BTreeMap<String, HostId> {
    summary.names.hosts.iter().zip(0..).map(|(name, index)| (normalize_name(name), HostId(index))).collect()
}
