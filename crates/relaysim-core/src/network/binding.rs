//! Local addresses and ports, for UDP and TCP alike.

use super::address::{AddressTable, is_group_address};
use super::errno::Errno;
use super::service::ServiceTable;
use crate::timeline::Timeline;
use relaysim_model::{AddressId, Endpoint, HostId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::fmt::Debug;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// The value of `SO_BINDTODEVICE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Device {
    Loopback,
    Ethernet,
}

impl Device {
    /// Whether a packet to the unicast address `ip` belongs to this device.
    #[cold]
    pub(super) fn carries_address(self, ip: IpAddr) -> bool {
        ip.is_loopback() == (self == Self::Loopback)
    }
}

/// The addresses on which a socket receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LocalAddress {
    /// `None` for the wildcard address.
    pub(super) address: Option<AddressId>,
    /// The family of the socket. An IPv6 socket can use IPv4 addresses, in their mapped form.
    pub(super) is_ipv6: bool,
    pub(super) accepts_ipv4: bool,
    pub(super) accepts_ipv6: bool,
    pub(super) device: Option<Device>,
}

impl LocalAddress {
    pub(super) fn wildcard(is_ipv6: bool, only_v6: bool) -> Self {
        Self { address: None, is_ipv6, accepts_ipv4: !(is_ipv6 && only_v6), accepts_ipv6: is_ipv6, device: None }
    }

    pub(super) fn with_device_of(self, other: Self) -> Self {
        Self { device: other.device, ..self }
    }

    /// Whether the socket's device receives a packet. As in Linux, the source selects the device of a group's packet.
    #[inline]
    pub(super) fn accepts_device(self, source: AddressId, destination: AddressId, addresses: &AddressTable) -> bool {
        self.device.is_none_or(|device| {
            let ip = addresses.get_ip(destination);
            device.carries_address(if is_group_address(ip) { addresses.get_ip(source) } else { ip })
        })
    }

    /// Narrows a wildcard to `address`.
    pub(super) fn with_address(self, address: AddressId, addresses: &AddressTable) -> Self {
        let ip = addresses.get_ip(address);
        let (accepts_ipv4, accepts_ipv6) = (ip.is_ipv4(), ip.is_ipv6());
        Self { address: Some(address), accepts_ipv4, accepts_ipv6, ..self }
    }

    #[inline]
    pub(super) fn accepts(self, address: AddressId, addresses: &AddressTable) -> bool {
        match self.address {
            Some(local_address) => local_address == address,
            None if addresses.get_ipv4(address).is_some() => self.accepts_ipv4,
            None => self.accepts_ipv6,
        }
    }

    /// Whether some destination address reaches both.
    pub(super) fn overlaps(self, other: Self) -> bool {
        (self.accepts_ipv4 && other.accepts_ipv4 || self.accepts_ipv6 && other.accepts_ipv6)
            && self.address.zip(other.address).is_none_or(|(first, second)| first == second)
            && self.device.zip(other.device).is_none_or(|(first, second)| first == second)
    }

    /// Of the sockets that accept a packet, Linux prefers a specific address, then a device, then an IPv4 socket.
    pub(super) fn get_specificity(self) -> u8 {
        4 * u8::from(self.address.is_some()) + 2 * u8::from(self.device.is_some()) + u8::from(!self.is_ipv6)
    }
}

/// The sockets of one protocol that are bound to each port of one host, oldest first.
pub(super) struct PortTable<S>(FxHashMap<u16, SmallVec<[S; 4]>>);

impl<S> Default for PortTable<S> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<S: PartialEq> PortTable<S> {
    #[inline]
    pub(super) fn get_sockets(&self, port: u16) -> &[S] {
        self.0.get(&port).map_or(&[], |sockets| sockets)
    }

    pub(super) fn insert(&mut self, port: u16, socket: S) {
        self.0.entry(port).or_default().push(socket);
    }

    /// Removes `socket` if it is bound.
    pub(super) fn remove(&mut self, port: u16, socket: S) {
        let Some(sockets) = self.0.get_mut(&port) else { return };
        sockets.iter().position(|bound| *bound == socket).map(|index| sockets.remove(index));
        if sockets.is_empty() {
            self.0.remove(&port);
        }
    }
}

impl AddressTable {
    /// The result of `getsockname`.
    pub(super) fn get_bound_address(&self, local: LocalAddress, port: u16) -> SocketAddr {
        match local.address {
            Some(address) => self.to_socket_address(Endpoint { address, port }, local.is_ipv6),
            None if local.accepts_ipv6 => (Ipv6Addr::UNSPECIFIED, port).into(),
            None if local.is_ipv6 => (Ipv4Addr::UNSPECIFIED.to_ipv6_mapped(), port).into(),
            None => (Ipv4Addr::UNSPECIFIED, port).into(),
        }
    }

    /// Checks that a socket of `host`, of the family of `ip`, can bind to `ip`. `is_free_bind` is `IP_FREEBIND`.
    pub(super) fn resolve_local_address(
        &mut self,
        services: &ServiceTable,
        timeline: &mut Timeline,
        host: HostId,
        ip: IpAddr,
        only_v6: bool,
        is_free_bind: bool,
    ) -> Result<LocalAddress, Errno> {
        let wildcard = LocalAddress::wildcard(ip.is_ipv6(), only_v6);
        let ip = ip.to_canonical();
        if ip.is_ipv4() && !wildcard.accepts_ipv4 {
            return Err(Errno::InvalidArgument);
        }
        if ip.is_unspecified() {
            return Ok(LocalAddress { accepts_ipv6: ip.is_ipv6(), ..wildcard });
        }
        let interned = self.intern_address(timeline, ip);
        if !is_free_bind && !self.has_address(services, host, interned.id) {
            return Err(Errno::AddressNotAvailable);
        }
        Ok(wildcard.with_address(interned.id, self))
    }
}
