//! Name lookup. Names are case-insensitive, as in DNS. A lookup sends no packet, and nothing is cached.

use super::faults::Effect;
use crate::Rng;
use crate::time::{Timer, get_monotonic_ns, to_nanoseconds};
use crate::world::{World, with_world};
use relaysim_model::{EventKind, HostId};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::ops::RangeInclusive;
use std::time::Duration;

const MAX_HOST_COUNT: usize = 1_000_000;

#[derive(Default)]
pub(crate) struct Resolver {
    hosts: FxHashMap<String, HostId>,
    /// The versions of each record, by the virtual time from which they apply.
    records: FxHashMap<String, BTreeMap<u64, Vec<IpAddr>>>,
    host_streams: FxHashMap<HostId, Rng>,
    pub(super) delay_range: Option<RangeInclusive<Duration>>,
    pub(super) failure_probability: f64,
}

impl Resolver {
    /// Whether `host` has looked up a name.
    pub(crate) fn has_served(&self, host: HostId) -> bool {
        self.host_streams.contains_key(&host)
    }

    pub(crate) fn add_host(&mut self, name: &str, host: HostId) -> Result<(), String> {
        let key = validate_name(name)?;
        if self.hosts.len() == MAX_HOST_COUNT {
            return Err(format!("a run can have at most {MAX_HOST_COUNT} hosts"));
        }
        match self.hosts.insert(key, host) {
            Some(_) => Err(format!("host name {name:?} is already in use")),
            None => Ok(()),
        }
    }

    pub(crate) fn find_host(&self, name: &str) -> Option<HostId> {
        self.hosts.get(&normalize_name(name)).copied()
    }

    pub(super) fn add_record(&mut self, at: Duration, name: &str, addresses: Vec<IpAddr>) -> Result<(), String> {
        self.records.entry(validate_name(name)?).or_default().insert(to_nanoseconds(at), addresses);
        Ok(())
    }
}

fn normalize_name(name: &str) -> String {
    name.strip_suffix('.').unwrap_or(name).to_ascii_lowercase()
}

/// Returns the normalized form of a name that a test can define.
fn validate_name(name: &str) -> Result<String, String> {
    let key = normalize_name(name);
    if key.is_empty() || key == "localhost" || key.contains(['*', '?']) || key.parse::<IpAddr>().is_ok() {
        return Err(format!("host name {name:?} is empty, a pattern, an IP address or \"localhost\""));
    }
    Ok(key)
}

impl World {
    fn find_addresses(&self, key: &str) -> Vec<IpAddr> {
        let resolver = &self.network.resolver;
        let record = resolver.records.get(key).and_then(|versions| versions.range(..=self.clock.now_ns()).next_back());
        match (record, resolver.hosts.get(key)) {
            (Some((_, addresses)), _) => addresses.clone(),
            (None, Some(&host)) => vec![self.network.addresses.get_ip(self.host(host).interface.ipv4)],
            (None, None) => Vec::new(),
        }
    }

    /// Returns the nanoseconds that a lookup by the current host takes, and its answer unless the server fails.
    fn start_lookup(&mut self, key: &str) -> (u64, Option<Vec<IpAddr>>) {
        let host = self.incarnation(self.current).host;
        let resolver = &mut self.network.resolver;
        let rng = resolver.host_streams.entry(host).or_insert_with(|| {
            let host_name = self.hosts.get(host.0 as usize).map_or("", |host| &host.name);
            Rng::from_name(self.seed, &format!("dns/{host_name}"))
        });
        let mut delay = resolver.delay_range.clone().map_or(Duration::ZERO, |range| rng.draw_duration(range));
        let mut is_failure = rng.draw_bool(resolver.failure_probability);
        for effect in self.list_effects(host) {
            match effect {
                Effect::DnsFailure => is_failure = true,
                Effect::DnsDelay(added_delay) => delay = delay.saturating_add(*added_delay),
                _ => {}
            }
        }
        let (delay_ns, answer) = (to_nanoseconds(delay), (!is_failure).then(|| self.find_addresses(key)));
        let address_count = answer.as_ref().map_or(0, Vec::len) as u32;
        self.record_event(host, EventKind::Lookup { address_count, delay_ns }, key.as_bytes());
        (delay_ns, answer)
    }
}

/// Resolves a record, a simulated host's name, `localhost` or an IP address literal.
///
/// The answer is the record at the start of the lookup, so it can be out of date when it arrives.
pub async fn lookup_host(name: &str) -> io::Result<Vec<IpAddr>> {
    if let Ok(address) = name.parse() {
        return Ok(vec![address]);
    }
    let (delay_ns, answer) = match normalize_name(name).as_str() {
        "localhost" => return Ok(vec![Ipv4Addr::LOCALHOST.into()]),
        key => with_world(|world| world.start_lookup(key)),
    };
    if delay_ns > 0 {
        let mut timer = Timer::new(get_monotonic_ns() + delay_ns);
        poll_fn(|context| timer.poll_elapsed(context)).await;
    }
    let cause = match answer {
        Some(addresses) if !addresses.is_empty() => return Ok(addresses),
        Some(_) => format!("Name or service not known (no simulated host or record is named {name:?})"),
        None => "Temporary failure in name resolution".to_owned(),
    };
    Err(io::Error::other(format!("failed to lookup address information: {cause}")))
}
