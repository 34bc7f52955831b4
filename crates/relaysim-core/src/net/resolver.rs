//! Host name lookup. Names are case-insensitive, as in DNS.

use crate::world::{World, with_world};
use relaysim_format::HostId;
use rustc_hash::FxHashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr};

const MAX_HOST_COUNT: usize = 1_000_000;

#[derive(Default)]
pub(crate) struct Resolver {
    hosts: FxHashMap<String, HostId>,
}

impl Resolver {
    pub(crate) fn add_host(&mut self, name: &str, host: HostId) -> Result<(), String> {
        let key = normalize_name(name);
        if key.is_empty() || key == "localhost" || key.contains(['*', '?']) || key.parse::<IpAddr>().is_ok() {
            return Err(format!("host name {name:?} is empty, a pattern, an IP address or \"localhost\""));
        }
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
}

fn normalize_name(name: &str) -> String {
    name.strip_suffix('.').unwrap_or(name).to_ascii_lowercase()
}

impl World {
    pub(crate) fn resolve_host_name(&self, name: &str) -> Option<IpAddr> {
        let host = self.network.resolver.find_host(name)?;
        Some(self.network.addresses.get_ip(self.host(host).interface.ipv4))
    }
}

/// Resolves a simulated host's name, `localhost` or an IP address literal.
pub async fn lookup_host(name: &str) -> io::Result<Vec<IpAddr>> {
    let address = (name.parse().ok())
        .or_else(|| with_world(|world| world.resolve_host_name(name)))
        .or_else(|| (normalize_name(name) == "localhost").then_some(Ipv4Addr::LOCALHOST.into()));
    address.map(|address| vec![address]).ok_or_else(|| {
        io::Error::other(format!("failed to lookup address information: no simulated host is named {name:?}"))
    })
}
