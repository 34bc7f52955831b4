//! Address arguments and name lookup.

use crate::__relaysim::get_backend;
use std::io::{Error, ErrorKind, Result};
use std::net::{self as real, IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};
use std::vec::IntoIter;

/// As in std.
pub trait ToSocketAddrs {
    /// As in std.
    type Iter: Iterator<Item = SocketAddr>;

    /// As in std.
    fn to_socket_addrs(&self) -> Result<Self::Iter>;
}

macro_rules! implement_conversion {
    ($($source:ty),+ => |$value:ident| $addresses:expr) => {$(
        #[allow(clippy::extra_unused_lifetimes, reason = "some of the types have a lifetime")]
        impl<'a> ToSocketAddrs for $source {
            type Iter = <Self as real::ToSocketAddrs>::Iter;

            fn to_socket_addrs(&self) -> Result<Self::Iter> {
                let $value = self;
                $addresses
            }
        }
    )+};
}

implement_conversion!(
    SocketAddr, SocketAddrV4, SocketAddrV6, (IpAddr, u16), (Ipv4Addr, u16), (Ipv6Addr, u16), &'a [SocketAddr]
        => |addresses| real::ToSocketAddrs::to_socket_addrs(addresses)
);
implement_conversion!((&'a str, u16) => |pair| resolve_host(pair.0, pair.1));
implement_conversion!((String, u16) => |pair| resolve_host(&pair.0, pair.1));
implement_conversion!(str, String => |text| resolve_host_and_port(text));

impl<T: ToSocketAddrs + ?Sized> ToSocketAddrs for &T {
    type Iter = T::Iter;

    fn to_socket_addrs(&self) -> Result<Self::Iter> {
        T::to_socket_addrs(self)
    }
}

fn resolve_host(host: &str, port: u16) -> Result<IntoIter<SocketAddr>> {
    let Some(backend) = get_backend() else { return real::ToSocketAddrs::to_socket_addrs(&(host, port)) };
    Ok(backend.lookup_host(host, port)?.into_iter())
}

fn resolve_host_and_port(text: &str) -> Result<IntoIter<SocketAddr>> {
    match text.rsplit_once(':').map(|(host, port)| (host, port.parse())) {
        Some((host, Ok(port))) if text.parse::<SocketAddr>().is_err() => resolve_host(host, port),
        // A literal and an invalid address need no lookup.
        _ => real::ToSocketAddrs::to_socket_addrs(text),
    }
}

/// Calls `operation` with each of `addresses`, and returns the first success or the last error.
pub(super) fn try_each_address<T>(
    addresses: impl Iterator<Item = SocketAddr>,
    operation: impl Fn(SocketAddr) -> Result<T>,
) -> Result<T> {
    let mut last_error = None;
    let value = addresses.map(operation).find_map(|result| result.map_err(|error| last_error = Some(error)).ok());
    let create_error = || Error::new(ErrorKind::InvalidInput, "could not resolve to any addresses");
    value.ok_or_else(|| last_error.unwrap_or_else(create_error))
}
