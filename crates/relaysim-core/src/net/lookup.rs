//! Name lookup by the current host.

use crate::network::parse_numeric_host;
use crate::time::{Timer, get_monotonic_ns};
use crate::world::{try_with_world, with_world};
use relaysim_model::{Interface, normalize_name};
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};

/// As [`lookup_host`], with `port`. An IPv6 literal can have a zone, which is the name or index of an interface.
pub async fn lookup_socket_addresses(name: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    try_with_world(|world| {
        let group = world.executor.get_current_group();
        world.executor.record_omitted_yield(group);
    });
    match parse_zoned_address(name, port) {
        Some(address) => Ok(vec![address]),
        None => Ok(lookup_host(name).await?.into_iter().map(|ip| SocketAddr::new(ip, port)).collect()),
    }
}

/// Parses an IPv6 literal that has a zone. As in glibc, only a link-local address can name an interface.
pub fn parse_zoned_address(name: &str, port: u16) -> Option<SocketAddr> {
    let (ip, zone) = name.split_once('%')?;
    let ip: Ipv6Addr = ip.parse().ok()?;
    let is_link_local = ip.is_unicast_link_local() || matches!(ip.segments()[0] & 0xff0f, 0xff01 | 0xff02);
    let interface = Interface::ALL.into_iter().find(|interface| interface.get_name().to_bytes() == zone.as_bytes());
    let index = interface.filter(|_| is_link_local).map(|interface| interface.get_index()).or(zone.parse().ok())?;
    Some(SocketAddrV6::new(ip, port, 0, index).into())
}

/// Resolves a record, a simulated host's name, `localhost` or an IP address literal.
///
/// The answer is the record at the start of the lookup, so it can be out of date when it arrives.
///
/// [Example](../../relaysim/runtime/index.html#name-lookup-tcp-and-tasks).
pub async fn lookup_host(name: &str) -> io::Result<Vec<IpAddr>> {
    // A test may name a host "1", but not "10.0.0.1".
    let is_host_name = || try_with_world(|world| world.network.hosts.find_host(name)).flatten().is_some();
    if let Some(address) = parse_numeric_host(name).filter(|_| !is_host_name()) {
        return Ok(vec![address]);
    }
    let (delay_ns, answer) = match normalize_name(name).as_str() {
        "localhost" => return Ok(vec![Ipv4Addr::LOCALHOST.into()]),
        key => {
            with_world(|world| world.network.start_lookup(&mut world.timeline, world.executor.get_current_host(), key))
        }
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
