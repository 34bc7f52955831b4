//! Name lookup. Names are case-insensitive, as in DNS. A lookup sends no packet, and nothing is cached.

use super::faults::Effect;
use super::{Network, NetworkEvent};
use crate::duration::to_nanoseconds;
use crate::executor::Executor;
use crate::rng::Rng;
use crate::timeline::Timeline;
use relaysim_model::{EventKind, HostId, normalize_name};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::panic::Location;
use std::time::Duration;

const MAX_HOST_COUNT: usize = 1_000_000;

#[derive(Default)]
pub(crate) struct Resolver {
    hosts: FxHashMap<String, HostId>,
    /// A copy of `hosts`, for patterns with a literal prefix.
    pub(super) sorted_hosts: BTreeMap<String, HostId>,
    /// The subnet index of each host whose address the test has read before adding it, and the location of that call.
    reservations: BTreeMap<String, (u32, &'static Location<'static>)>,
    /// The versions of each record, by the virtual time from which they apply.
    records: FxHashMap<String, BTreeMap<u64, Vec<IpAddr>>>,
    /// Serves the lookups of code that runs on no host.
    set_up_rng: Option<Rng>,
    pub(crate) delay_range: Option<RangeInclusive<Duration>>,
    pub(crate) failure_probability: f64,
}

impl Resolver {
    pub(crate) fn add_host(&mut self, name: &str, host: HostId) -> Result<(), String> {
        let key = validate_name(name)?;
        if self.hosts.len() == MAX_HOST_COUNT {
            return Err(format!("a run can have at most {MAX_HOST_COUNT} hosts"));
        }
        self.sorted_hosts.insert(key.clone(), host);
        match self.hosts.insert(key, host) {
            Some(_) => Err(format!("host name {name:?} is already in use")),
            None => Ok(()),
        }
    }

    pub(crate) fn find_host(&self, name: &str) -> Option<HostId> {
        self.hosts.get(&normalize_name(name)).copied()
    }

    /// Returns the subnet index that the host `name` will get. The first call for a name calls `reserve_index`.
    pub(super) fn reserve_host(
        &mut self,
        name: &str,
        location: &'static Location<'static>,
        reserve_index: impl FnOnce() -> u32,
    ) -> Result<u32, String> {
        Ok(self.reservations.entry(validate_name(name)?).or_insert_with(|| (reserve_index(), location)).0)
    }

    pub(super) fn take_reservation(&mut self, name: &str) -> Option<u32> {
        self.reservations.remove(&normalize_name(name)).map(|(subnet_index, _)| subnet_index)
    }

    /// Returns a name whose address the test has read without adding the host, and the location of that call.
    pub(crate) fn find_unused_reservation(&self) -> Option<(String, &'static Location<'static>)> {
        self.reservations.first_key_value().map(|(name, &(_, location))| (name.clone(), location))
    }

    pub(crate) fn add_record(&mut self, at: Duration, name: &str, addresses: Vec<IpAddr>) -> Result<(), String> {
        self.records.entry(validate_name(name)?).or_default().insert(to_nanoseconds(at), addresses);
        Ok(())
    }
}

/// Returns the normalized form of a name that a test can define.
fn validate_name(name: &str) -> Result<String, String> {
    let key = normalize_name(name);
    if key.is_empty() || key == "localhost" || key.contains(['*', '?']) || key.parse::<IpAddr>().is_ok() {
        return Err(format!("host name {name:?} is empty, a pattern, an IP address or \"localhost\""));
    }
    Ok(key)
}

/// Parses an IP address as `getaddrinfo` does: IPv4 has one to four decimal, octal or hexadecimal parts, as in `127.1`.
pub(crate) fn parse_numeric_host(name: &str) -> Option<IpAddr> {
    if let address @ Some(_) = name.parse().ok() {
        return address;
    }
    name.bytes().next().filter(u8::is_ascii_digit)?;
    let parse_part = |part: &str| {
        let (digits, radix) = match part.as_bytes() {
            [b'0', b'x' | b'X', ..] => (&part[2..], 16),
            [b'0', ..] => (part, 8),
            _ => (part, 10),
        };
        u32::from_str_radix(digits, radix).ok().filter(|_| !digits.starts_with('+'))
    };
    let mut parts = name.split('.');
    let mut octets = parse_part(parts.next_back()?)?.to_be_bytes();
    for (index, part) in parts.enumerate() {
        *octets[..3].get_mut(index).filter(|octet| **octet == 0)? = parse_part(part)?.try_into().ok()?;
    }
    Some(octets.into())
}

impl Network {
    pub(crate) fn has_looked_up_name(&self, host: HostId) -> bool {
        self.get_host(host).lookup_rng.is_some()
    }

    /// Schedules a trace event for each change of a record after the start of the run.
    pub(crate) fn schedule_record_changes(&mut self, timeline: &mut Timeline) {
        let mut changes = Vec::new();
        for (name, versions) in &self.resolver.records {
            changes.extend(versions.range(1..).map(|(&time_ns, _)| (time_ns, name.clone())));
        }
        changes.sort_unstable();
        for (time_ns, name) in changes {
            self.schedule_network_event(timeline, time_ns, NetworkEvent::RecordChange(name.into(), time_ns));
        }
    }

    pub(super) fn trace_record_change(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        name: &str,
        time_ns: u64,
    ) {
        let addresses = &self.resolver.records[name][&time_ns];
        let event = EventKind::DnsChange { address_count: addresses.len() as u32 };
        executor.record_lifecycle_event(
            timeline,
            HostId::NONE,
            event,
            format!("{name} now resolves to {addresses:?}").as_bytes(),
        );
    }

    /// Returns a line of `/etc/hosts` for each host whose name has no record.
    pub(crate) fn format_hosts_file(&self) -> String {
        let hosts = self.resolver.sorted_hosts.iter().filter(|(name, _)| !self.resolver.records.contains_key(*name));
        hosts
            .map(|(name, &host)| format!("{} {name}\n", self.addresses.get_ip(self.get_interface(host).ipv4)))
            .collect()
    }

    fn find_record(&self, timeline: &Timeline, key: &str) -> Option<&Vec<IpAddr>> {
        let version = self.resolver.records.get(key)?.range(..=timeline.clock.now_ns()).next_back();
        version.map(|(_, addresses)| addresses)
    }

    fn find_addresses(&self, timeline: &Timeline, key: &str) -> Vec<IpAddr> {
        match (self.find_record(timeline, key), self.resolver.hosts.get(key)) {
            (Some(addresses), _) => addresses.clone(),
            (None, Some(&host)) => vec![self.addresses.get_ip(self.get_interface(host).ipv4)],
            (None, None) => Vec::new(),
        }
    }

    /// Returns the nanoseconds that a lookup by `host` takes, and its answer unless the server fails.
    pub(crate) fn start_lookup(
        &mut self,
        timeline: &mut Timeline,
        host: HostId,
        key: &str,
    ) -> (u64, Option<Vec<IpAddr>>) {
        let resolver = &mut self.resolver;
        let (host_name, stream) = match self.hosts.get_mut(host.0 as usize) {
            Some(host) => (&*host.name, &mut host.lookup_rng),
            None => ("", &mut resolver.set_up_rng),
        };
        let rng =
            stream.get_or_insert_with(|| Rng::from_name(self.seed ^ self.branch_key, &format!("dns/{host_name}")));
        let mut delay = resolver.delay_range.clone().map_or(Duration::ZERO, |range| rng.draw_duration(range));
        let mut is_failure = rng.draw_bool(resolver.failure_probability);
        for effect in self.list_host_effects(host) {
            match effect {
                Effect::DnsFailure => is_failure = true,
                // A host's name is like an entry of the hosts file. Any other name needs the name server.
                Effect::Drop(_) | Effect::NoAddress => {
                    is_failure |= self.find_record(timeline, key).is_some() || !self.resolver.hosts.contains_key(key);
                }
                Effect::DnsDelay(added_delay) => delay = delay.saturating_add(*added_delay),
                _ => {}
            }
        }
        let (delay_ns, answer) = (to_nanoseconds(delay), (!is_failure).then(|| self.find_addresses(timeline, key)));
        let address_count = answer.as_ref().map_or(0, Vec::len) as u32;
        timeline.record_event(host, EventKind::Lookup { address_count, delay_ns }, key.as_bytes());
        (delay_ns, answer)
    }
}
