//! IP addresses, interned so that packets and trace records hold small identifiers.

use super::SocketId;
use super::link_table::LinkClass;
use super::slow_path::InterfaceExtensions;
use crate::Rng;
use crate::world::World;
use relaysim_model::{AddressId, EventKind, HostId};
use rustc_hash::FxHashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZeroU16;

const FIRST_IPV4_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const FIRST_IPV6_ADDRESS: Ipv6Addr = Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 1);

/// A host's attachment to the network.
pub(crate) struct Interface {
    pub(super) ipv4: AddressId,
    pub(super) ipv6: AddressId,
    /// Derived from the seed and the host's name. It keys the random streams of the host's links.
    pub(super) link_key: u64,
    pub(super) link_class: LinkClass,
    /// One port to which exactly one UDP socket is bound. Its datagrams need no lookup in the port table.
    pub(super) primary_udp_binding: Option<(NonZeroU16, SocketId)>,
    /// `None` for a plain host.
    pub(super) extensions: Option<Box<InterfaceExtensions>>,
}

/// Whether `ip` is the limited broadcast address, or that of the subnet 10.0.0.0/8 or of the loopback interface.
pub(super) fn is_broadcast(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V4(ip) if matches!(ip.octets(), [10 | 127 | 255, 255, 255, 255]))
}

/// The host whose first IPv4 address is `ip`, if that host exists. Those addresses are consecutive.
#[inline(always)]
pub(super) fn get_primary_address_owner(ip: Ipv4Addr) -> HostId {
    HostId(ip.to_bits().wrapping_sub(FIRST_IPV4_ADDRESS.to_bits()))
}

pub(super) fn is_group_address(ip: IpAddr) -> bool {
    ip.is_multicast() || is_broadcast(ip)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct InternedAddress {
    pub(super) id: AddressId,
    /// `NONE` for loopback and unassigned addresses.
    pub(super) owner: HostId,
}

#[derive(Default)]
pub(crate) struct AddressTable {
    addresses: Vec<IpAddr>,
    /// A compact copy of `addresses`. It has `None` for an IPv6 address.
    ipv4_addresses: Vec<Option<u32>>,
    ipv4_entries: FxHashMap<u32, InternedAddress>,
    ipv6_entries: FxHashMap<Ipv6Addr, InternedAddress>,
}

impl AddressTable {
    #[inline]
    pub(super) fn get_ipv4(&self, address: AddressId) -> Option<Ipv4Addr> {
        self.ipv4_addresses[address.0 as usize].map(Ipv4Addr::from_bits)
    }

    #[inline]
    pub(super) fn get_ip(&self, address: AddressId) -> IpAddr {
        self.addresses[address.0 as usize]
    }

    #[inline(always)]
    fn find_entry(&self, ip: IpAddr) -> Option<InternedAddress> {
        match ip {
            IpAddr::V4(ip) => self.ipv4_entries.get(&ip.to_bits()).copied(),
            IpAddr::V6(ip) => self.ipv6_entries.get(&ip).copied(),
        }
    }

    pub(crate) fn list_host_addresses(&self, host: HostId) -> Vec<IpAddr> {
        let is_owned =
            |ip: &IpAddr| host != HostId::NONE && self.find_entry(*ip).is_some_and(|entry| entry.owner == host);
        self.addresses.iter().copied().filter(is_owned).collect()
    }

    pub(crate) fn list_addresses(&self) -> Vec<IpAddr> {
        self.addresses.clone()
    }
}

impl World {
    pub(crate) fn create_interface(&mut self, host: HostId, name: &str) -> Interface {
        let ipv4 = Ipv4Addr::from_bits(FIRST_IPV4_ADDRESS.to_bits() + host.0);
        let ipv6 = Ipv6Addr::from_bits(FIRST_IPV6_ADDRESS.to_bits() + u128::from(host.0));
        let ipv4 = self.define_address(ipv4.into(), host).id;
        Interface {
            ipv4,
            ipv6: self.define_address(ipv6.into(), host).id,
            link_key: Rng::from_name(self.seed, &format!("link/{name}")).next_u64(),
            link_class: LinkClass::default(),
            primary_udp_binding: None,
            extensions: None,
        }
    }

    pub(super) fn add_secondary_address(&mut self, host: HostId, ip: IpAddr) -> Result<(), String> {
        if ip.is_unspecified() || ip.is_loopback() || is_group_address(ip) {
            return Err(format!("{ip} is an unspecified, loopback, broadcast or multicast address"));
        }
        if self.network.addresses.find_entry(ip).is_some() {
            return Err(format!("address {ip} already belongs to a host or a NAT gateway"));
        }
        self.define_address(ip, host);
        Ok(())
    }

    #[inline(always)]
    pub(super) fn intern_address(&mut self, ip: IpAddr) -> InternedAddress {
        if let IpAddr::V4(ip) = ip
            && let owner = get_primary_address_owner(ip)
            && let Some(host) = self.hosts.get(owner.0 as usize)
        {
            return InternedAddress { id: host.interface.ipv4, owner };
        }
        self.intern_other_address(ip)
    }

    #[inline(never)]
    fn intern_other_address(&mut self, ip: IpAddr) -> InternedAddress {
        self.network.addresses.find_entry(ip).unwrap_or_else(|| self.define_address(ip, HostId::NONE))
    }

    #[cold]
    fn define_address(&mut self, ip: IpAddr, owner: HostId) -> InternedAddress {
        let table = &mut self.network.addresses;
        let entry = InternedAddress { id: AddressId(table.addresses.len() as u32), owner };
        table.addresses.push(ip);
        table.ipv4_addresses.push(if let IpAddr::V4(ip) = ip { Some(ip.to_bits()) } else { None });
        match ip {
            IpAddr::V4(ip) => table.ipv4_entries.insert(ip.to_bits(), entry),
            IpAddr::V6(ip) => table.ipv6_entries.insert(ip, entry),
        };
        self.record_event(owner, EventKind::AddressDefined { address: entry.id }, ip.to_string().as_bytes());
        entry
    }
}
