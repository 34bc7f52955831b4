//! Name lookup. Names are case-insensitive, as in DNS. A lookup sends no packet.

use super::address::AddressTable;
use super::faults::Effect;
use super::host::HostTable;
use super::host_pattern::validate_name;
use super::sweep::sweep_if_full;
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
use wildmatch::WildMatch;

const SECOND_NS: u64 = 1_000_000_000;

pub(super) struct CachedAnswer {
    /// Empty if the name does not exist.
    addresses: Vec<IpAddr>,
    arrival_ns: u64,
    expiry_ns: u64,
}

/// The answers that a host's caching resolver has received, by name.
pub(super) type NameCache = FxHashMap<String, CachedAnswer>;

#[derive(Default)]
pub(crate) struct Resolver {
    /// The subnet index of each host whose address the test has read before adding it, and the location of that call.
    reservations: BTreeMap<String, (u32, &'static Location<'static>)>,
    /// The versions of each record, by the virtual time from which they apply.
    records: FxHashMap<String, BTreeMap<u64, Vec<IpAddr>>>,
    /// The seconds for each pattern of names, in the order of the calls: for records, and for negative answers.
    ttl_rules: [Vec<(WildMatch, u32)>; 2],
    /// Serves the lookups of code that runs on no host.
    set_up_rng: Option<Rng>,
    pub(crate) delay_range: Option<RangeInclusive<Duration>>,
    pub(crate) failure_probability: f64,
}

impl Resolver {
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

    pub(crate) fn set_ttl(&mut self, pattern: &str, ttl: Duration, is_negative: bool) -> Result<(), String> {
        let seconds = i32::try_from(ttl.as_secs()).ok().filter(|_| ttl.subsec_nanos() == 0);
        let seconds = seconds.ok_or_else(|| format!("TTL {ttl:?} is not a whole number of seconds below 2^31"))?;
        self.ttl_rules[usize::from(is_negative)].push((WildMatch::new(&normalize_name(pattern)), seconds as u32));
        Ok(())
    }

    fn find_ttl(&self, key: &str, is_negative: bool) -> Option<u32> {
        let rule = self.ttl_rules[usize::from(is_negative)].iter().rfind(|(pattern, _)| pattern.matches(key));
        rule.map(|&(_, seconds)| seconds)
    }

    pub(super) fn trace_record_change(
        &self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        name: &str,
        time_ns: u64,
    ) {
        let addresses = &self.records[name][&time_ns];
        let event = EventKind::DnsChange { address_count: addresses.len() as u32 };
        executor.record_lifecycle_event(
            timeline,
            HostId::NONE,
            event,
            format!("{name} now resolves to {addresses:?}").as_bytes(),
        );
    }

    fn find_record(&self, timeline: &Timeline, key: &str) -> Option<&Vec<IpAddr>> {
        let version = self.records.get(key)?.range(..=timeline.clock.now_ns()).next_back();
        version.map(|(_, addresses)| addresses)
    }

    fn find_addresses(
        &self,
        hosts: &HostTable,
        addresses: &AddressTable,
        timeline: &Timeline,
        key: &str,
    ) -> Vec<IpAddr> {
        match (self.find_record(timeline, key), hosts.ids.get(key)) {
            (Some(addresses), _) => addresses.clone(),
            (None, Some(&host)) => vec![addresses.get_ip(hosts.get_interface(host).ipv4)],
            (None, None) => Vec::new(),
        }
    }

    /// Returns the TTL in seconds of a record and of a negative answer for `key`, as `host` gets them now, if they are set.
    pub(super) fn list_ttls(&self, hosts: &HostTable, now_ns: u64, host: HostId, key: &str) -> [Option<u32>; 2] {
        let cached_answer = hosts.find_cached_answer(now_ns, host, key);
        let max_seconds = cached_answer.map_or(u64::MAX, |answer| (answer.expiry_ns - now_ns) / SECOND_NS);
        [false, true].map(|is_negative| Some(max_seconds.min(self.find_ttl(key, is_negative)?.into()) as u32))
    }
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

impl HostTable {
    pub(crate) fn has_looked_up_name(&self, host: HostId) -> bool {
        self.get_host(host).lookup_rng.is_some()
    }

    pub(crate) fn add_name_cache(&mut self, pattern: &str) -> Result<(), String> {
        for host in self.match_hosts(pattern)? {
            self.get_host_mut(host).name_cache = Some(Box::default());
        }
        Ok(())
    }

    /// Follows a power loss of `host`.
    pub(crate) fn clear_name_cache(&mut self, host: HostId) {
        self.get_host_mut(host).name_cache.iter_mut().for_each(|cache| cache.clear());
    }

    fn find_cached_answer(&self, now_ns: u64, host: HostId, key: &str) -> Option<&CachedAnswer> {
        self.states.get(host.0 as usize)?.name_cache.as_ref()?.get(key).filter(|answer| answer.expiry_ns > now_ns)
    }
}

impl Network {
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

    /// Returns a line of `/etc/hosts` for each host whose name has no record.
    pub(crate) fn format_hosts_file(&self) -> String {
        let hosts = self.hosts.sorted_ids.iter().filter(|(name, _)| !self.resolver.records.contains_key(*name));
        hosts
            .map(|(name, &host)| format!("{} {name}\n", self.addresses.get_ip(self.hosts.get_interface(host).ipv4)))
            .collect()
    }

    /// Returns the nanoseconds that a lookup by `host` takes, and its answer unless the server fails.
    pub(crate) fn start_lookup(
        &mut self,
        timeline: &mut Timeline,
        host: HostId,
        key: &str,
    ) -> (u64, Option<Vec<IpAddr>>) {
        let now_ns = timeline.clock.now_ns();
        let (delay_ns, answer) = match self.hosts.find_cached_answer(now_ns, host, key) {
            Some(answer) => (answer.arrival_ns.saturating_sub(now_ns), Some(answer.addresses.clone())),
            None => {
                let (delay_ns, answer) = self.query_server(timeline, host, key);
                if let Some(cache) =
                    self.hosts.states.get_mut(host.0 as usize).and_then(|host| host.name_cache.as_mut())
                    && let Some(addresses) = &answer
                    && let Some(seconds @ 1..) = self.resolver.find_ttl(key, addresses.is_empty())
                {
                    let arrival_ns = now_ns + delay_ns;
                    let expiry_ns = arrival_ns + u64::from(seconds) * SECOND_NS;
                    sweep_if_full(cache, |_, answer| answer.expiry_ns > now_ns);
                    cache.insert(key.to_owned(), CachedAnswer { addresses: addresses.clone(), arrival_ns, expiry_ns });
                }
                (delay_ns, answer)
            }
        };
        let address_count = answer.as_ref().map_or(0, Vec::len) as u32;
        timeline.record_event(host, EventKind::Lookup { address_count, delay_ns }, key.as_bytes());
        (delay_ns, answer)
    }

    /// As [`Self::start_lookup`], without the cache and the trace event.
    fn query_server(&mut self, timeline: &Timeline, host: HostId, key: &str) -> (u64, Option<Vec<IpAddr>>) {
        let resolver = &mut self.resolver;
        let (host_name, stream) = match self.hosts.states.get_mut(host.0 as usize) {
            Some(host) => (&*host.name, &mut host.lookup_rng),
            None => ("", &mut resolver.set_up_rng),
        };
        let rng =
            stream.get_or_insert_with(|| Rng::from_name(self.seed ^ self.branch_key, &format!("dns/{host_name}")));
        let mut delay = resolver.delay_range.clone().map_or(Duration::ZERO, |range| rng.draw_duration(range));
        let mut is_failure = rng.draw_bool(resolver.failure_probability);
        for effect in self.hosts.list_host_effects(host) {
            match effect {
                Effect::DnsFailure => is_failure = true,
                // A host's name is like an entry of the hosts file. Any other name needs the name server.
                Effect::Drop(_) | Effect::NoAddress => {
                    is_failure |=
                        self.resolver.find_record(timeline, key).is_some() || !self.hosts.ids.contains_key(key);
                }
                Effect::DnsDelay(added_delay) => delay = delay.saturating_add(*added_delay),
                _ => {}
            }
        }
        (
            to_nanoseconds(delay),
            (!is_failure).then(|| self.resolver.find_addresses(&self.hosts, &self.addresses, timeline, key)),
        )
    }
}
