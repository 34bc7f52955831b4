//! The distributions of a fault's hosts, type and duration.

use super::availability::HostGroup;
use super::context::Topology;
use super::distribution::{choose_item, draw_magnitude};
use super::kinds::is_outage;
use crate::network::Path;
use crate::rng::Rng;
use relaysim_model::{FaultType, HostId, Traffic};
use std::ops::RangeInclusive;
use std::time::Duration;

/// The relative weight of a fault that its host probably cannot observe. It can still outlast that state.
const UNOBSERVABLE_WEIGHT: f64 = 0.125;
/// The relative weight of the other types before a burst's first outage, when no recovery is pending.
const INITIAL_NON_OUTAGE_WEIGHT: f64 = 1.0 / 3.0;

/// What all bursts of one profile and seed draw from.
#[derive(Clone)]
pub(super) struct FaultMix {
    /// The profile's host pattern.
    pub(super) pattern: String,
    /// Ascending. At least one of `fault_types` applies to each.
    pub(super) hosts: Vec<HostId>,
    /// The multiplicity of a type is its weight.
    pub(super) fault_types: Vec<FaultType>,
    /// Each fault that can select traffic gets one of these conditions.
    pub(super) traffic: Vec<Traffic>,
    pub(super) loss_probability: Option<RangeInclusive<f64>>,
    pub(super) min_duration_ms: u64,
    pub(super) max_duration_ms: u64,
    /// The virtual time by which every fault has ended.
    pub(super) end_time: Duration,
    pub(super) is_independent: bool,
}

impl FaultMix {
    /// Returns `host` and the peer of its latest packet.
    pub(super) fn draw_path(&self, topology: &Topology<'_>, host: HostId, rng: &mut Rng) -> Path {
        let peer = topology.network.packet_observer.get_latest_peer(host).unwrap_or_else(|| {
            let host_count = topology.hosts.len() as u64;
            HostId(((u64::from(host.0) + 1 + rng.draw_below(host_count - 1)) % host_count) as u32)
        });
        [host, peer]
    }

    /// Draws a type, and returns it with `path` ordered so that the fault's host is first.
    ///
    /// `eligible_hosts` has one or both ends of `path`.
    pub(super) fn draw_target(
        &self,
        topology: &Topology<'_>,
        path: Path,
        eligible_hosts: &[HostId],
        needs_outage: bool,
        rng: &mut Rng,
    ) -> (FaultType, Path) {
        let directions = [path, [path[1], path[0]]].into_iter().filter(|[host, _]| eligible_hosts.contains(host));
        let targets: Vec<_> = directions
            .flat_map(|path| self.fault_types.iter().map(move |&fault_type| (fault_type, path)))
            .filter(|&(fault_type, [host, _])| topology.is_applicable(fault_type, host))
            .collect();
        loop {
            let (fault_type, [host, peer]) = *choose_item(&targets, rng);
            // A type that applies to both ends is listed twice.
            let mut weight = if targets.contains(&(fault_type, [peer, host])) { 0.5 } else { 1.0 };
            if !topology.is_observable(fault_type, host) {
                weight *= UNOBSERVABLE_WEIGHT;
            }
            if needs_outage && !is_outage(fault_type) {
                weight *= INITIAL_NON_OUTAGE_WEIGHT;
            }
            if self.is_independent || rng.draw_bool(weight) {
                return (fault_type, [host, peer]);
            }
        }
    }

    pub(super) fn draw_traffic(&self, fault_type: FaultType, rng: &mut Rng) -> Vec<Traffic> {
        let is_restricted = fault_type.can_select_traffic() && !self.traffic.is_empty();
        Vec::from_iter(is_restricted.then(|| *choose_item(&self.traffic, rng)))
    }

    /// Draws a duration of at most `available_ms`. With `has_successor`, an outage leaves half of that to the next fault.
    pub(super) fn draw_duration_ms(
        &self,
        fault_type: FaultType,
        available_ms: u64,
        has_successor: bool,
        rng: &mut Rng,
    ) -> u64 {
        let [max_ms, available_ms] =
            [self.max_duration_ms, available_ms].map(|limit_ms| limit_ms - self.min_duration_ms);
        let mut duration_ms = draw_magnitude(max_ms, rng).min(available_ms);
        if !self.is_independent && !is_outage(fault_type) {
            // Such a fault must still be active when the recovery from another one runs.
            duration_ms = rng.draw_between(0, max_ms.min(available_ms));
        } else if has_successor && duration_ms > available_ms / 2 {
            duration_ms = draw_magnitude(available_ms / 2, rng);
        }
        self.min_duration_ms + duration_ms
    }

    /// Limits the time from `anchor_time` to a fault, so that the fault has half of the remaining window.
    pub(super) fn get_max_offset_ms(&self, anchor_time: Duration) -> u64 {
        let remaining_ms = self.end_time.saturating_sub(anchor_time).as_millis() as u64;
        self.max_duration_ms.min(remaining_ms.saturating_sub(self.min_duration_ms) / 2)
    }

    pub(super) fn contains_host(&self, host: HostId) -> bool {
        self.hosts.binary_search(&host).is_ok()
    }
}

impl Topology<'_> {
    /// Returns the group of `hosts`, which are ascending. It keeps `pattern` if that matches no other host.
    pub(super) fn create_host_group(&self, pattern: &str, hosts: Vec<HostId>) -> HostGroup {
        let is_exact = self.network.hosts.match_hosts(pattern).is_ok_and(|matches| matches == hosts);
        let names = Vec::from_iter(hosts.iter().map(|&host| self.create_host_term(host)));
        HostGroup { pattern: if is_exact { pattern.to_owned() } else { names.join(",") }, hosts }
    }

    /// Returns the name of `host`, with `?` for each character that a list of names would misread.
    pub(super) fn create_host_term(&self, host: HostId) -> String {
        let name = &self.hosts.get_host(host).name;
        let characters = name.char_indices().map(|(index, character)| {
            let is_outer = index == 0 || index + character.len_utf8() == name.len();
            let is_syntax = character == ',' || character == '!' && index == 0 || character.is_whitespace() && is_outer;
            if is_syntax { '?' } else { character }
        });
        characters.collect()
    }

    /// Returns a pattern for the hosts that match `pattern` and are not in `group`, or `None` if there is none.
    pub(super) fn exclude_host_group(&self, pattern: &str, group: &HostGroup) -> Option<String> {
        let terms = match group.pattern.contains('!') {
            true => Vec::from_iter(group.hosts.iter().map(|&host| self.create_host_term(host))),
            false => Vec::from_iter(group.pattern.split(',').map(|term| term.trim().to_owned())),
        };
        Some(format!("{pattern},!{}", terms.join(",!")))
            .filter(|pattern| self.network.hosts.match_hosts(pattern).is_ok())
    }
}
