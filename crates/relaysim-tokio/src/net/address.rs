//! Conversion of address arguments to socket addresses, through the simulated resolver.

use crate::runtime::wait_for_blocking_thread;
use relaysim_core::task::TaskGroup;
use sealed::{Target, ToTarget};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};

/// A socket address, a list of them, or a host name with a port.
pub trait ToSocketAddrs: ToTarget {}

pub(super) mod sealed {
    use std::net::SocketAddr;

    /// A parsed address argument.
    pub enum Target<'a> {
        Address(SocketAddr),
        List(&'a [SocketAddr]),
        Name(&'a str, u16),
    }

    pub trait ToTarget {
        fn to_target(&self) -> std::io::Result<Target<'_>>;
    }
}

/// Returns the socket addresses of `host`. Only a host name causes a lookup.
pub async fn lookup_host<T: ToSocketAddrs>(host: T) -> io::Result<impl Iterator<Item = SocketAddr>> {
    Ok(resolve_target(host.to_target()?).await?.into_iter())
}

pub(super) async fn resolve_target(target: Target<'_>) -> io::Result<Vec<SocketAddr>> {
    Ok(match target {
        Target::Address(address) => vec![address],
        Target::List(addresses) => addresses.to_vec(),
        Target::Name(name, port) => {
            if let Some(call) = TaskGroup::get_current().and_then(wait_for_blocking_thread) {
                _ = call.await;
            }
            relaysim_core::net::lookup_socket_addresses(name, port).await?
        }
    })
}

/// Calls `operation` with each address of `target`, and returns the first success or the last error.
pub(super) async fn try_each_address<T>(
    target: Target<'_>,
    operation: impl Fn(SocketAddr) -> io::Result<T>,
) -> io::Result<T> {
    let mut last_error = None;
    for address in resolve_target(target).await? {
        match operation(address) {
            Ok(value) => return Ok(value),
            Err(error) => last_error = Some(error),
        }
    }
    Err(last_error.unwrap_or_else(|| create_input_error("could not resolve to any address")))
}

#[cold]
pub(super) fn create_input_error(message: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message)
}

fn parse_host(host: &str, port: u16) -> Target<'_> {
    host.parse().map_or(Target::Name(host, port), |ip| Target::Address(SocketAddr::new(ip, port)))
}

fn parse_host_and_port(text: &str) -> io::Result<Target<'_>> {
    if let Ok(address) = text.parse() {
        return Ok(Target::Address(address));
    }
    let (host, port) = text.rsplit_once(':').ok_or_else(|| create_input_error("invalid socket address"))?;
    Ok(parse_host(host, port.parse().map_err(|_| create_input_error("invalid port value"))?))
}

macro_rules! implement_conversion {
    ($($source:ty),+ => |$value:ident| $target:expr) => {$(
        impl ToSocketAddrs for $source {}

        impl ToTarget for $source {
            #[inline]
            fn to_target(&self) -> io::Result<Target<'_>> {
                let $value = self;
                $target
            }
        }
    )+};
}

implement_conversion!(SocketAddr => |address| Ok(Target::Address(*address)));
implement_conversion!(SocketAddrV4, SocketAddrV6, (IpAddr, u16), (Ipv4Addr, u16), (Ipv6Addr, u16)
    => |address| Ok(Target::Address(SocketAddr::from(*address))));
implement_conversion!(&[SocketAddr] => |addresses| Ok(Target::List(addresses)));
implement_conversion!(str, String => |text| parse_host_and_port(text));
implement_conversion!((&str, u16) => |pair| Ok(parse_host(pair.0, pair.1)));
implement_conversion!((String, u16) => |pair| Ok(parse_host(&pair.0, pair.1)));

impl<T: ToSocketAddrs + ?Sized> ToSocketAddrs for &T {}

impl<T: ToTarget + ?Sized> ToTarget for &T {
    #[inline]
    fn to_target(&self) -> io::Result<Target<'_>> {
        T::to_target(self)
    }
}
