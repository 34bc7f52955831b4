//! IP addresses, interned so that packets and trace records hold small identifiers, and the hosts that own them.

use super::Network;
use super::host::HostTable;
use super::interface::Interface;
use super::service::ServiceTable;
use crate::executor::Executor;
use crate::timeline::Timeline;
use relaysim_model::{AddressId, EventKind, HostId};
use relaysim_prefetch::prefetch_lines;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;
use std::fmt::Debug;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

const FIRST_IPV4_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const FIRST_IPV6_ADDRESS: Ipv6Addr = Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 1);
const FIRST_GATEWAY_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const MAX_UNASSIGNED_DESTINATION_COUNT: usize = 1024;

/// Whether `ip` is the limited broadcast address, or that of the subnet 10.0.0.0/8 or of the loopback interface.
pub(super) fn is_broadcast(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V4(ip) if matches!(ip.octets(), [10 | 127 | 255, 255, 255, 255]))
}

pub(super) fn is_group_address(ip: IpAddr) -> bool {
    ip.is_multicast() || is_broadcast(ip)
}

/// Whether `ip` is in 10.0.0.0/8, as every primary address is, or in 198.18.0.0/15, as those of gateways are.
#[inline(always)]
pub(crate) fn is_in_subnet(ip: Ipv4Addr) -> bool {
    (ip.to_bits() >> 24 == 10) | (ip.to_bits() >> 17 == FIRST_GATEWAY_ADDRESS.to_bits() >> 17)
}

/// Returns the IPv4 and the IPv6 address at `subnet_index`.
pub(super) fn get_subnet_ips(subnet_index: u32) -> [IpAddr; 2] {
    let ipv6 = Ipv6Addr::from_bits(FIRST_IPV6_ADDRESS.to_bits() + u128::from(subnet_index));
    [Ipv4Addr::from_bits(FIRST_IPV4_ADDRESS.to_bits() + subnet_index).into(), ipv6.into()]
}

#[inline(always)]
fn get_subnet_index(ip: Ipv4Addr) -> usize {
    ip.to_bits().wrapping_sub(FIRST_IPV4_ADDRESS.to_bits()) as usize
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct InternedAddress {
    pub(super) id: AddressId,
    /// `NONE` for loopback and unassigned addresses, and for those of services and NAT gateways.
    pub(super) owner: HostId,
}

/// What receives the packets to an address.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AddressTarget {
    Host(HostId),
    /// A NAT gateway with this one host.
    Gateway(HostId),
    SharedGateway,
    /// A service, a group, the loopback interface, or nothing.
    None,
}

/// What a packet reads about an address.
#[derive(Clone, Copy)]
struct AddressEntry {
    /// 0 for an IPv6 address.
    ipv4_bits: u32,
    /// The flags below, and the owner or the only host of a gateway.
    host_and_flags: u32,
}

const HOST_MASK: u32 = HostId::NONE.0;
const IPV4_FLAG: u32 = 1 << 31;
const GATEWAY_FLAG: u32 = 1 << 30;
const LOOPBACK_FLAG: u32 = 1 << 29;
const GROUP_FLAG: u32 = 1 << 28;

#[derive(Default)]
pub(crate) struct AddressTable {
    addresses: Vec<IpAddr>,
    entries: Vec<AddressEntry>,
    ipv4_ids: FxHashMap<u32, AddressId>,
    /// The hash of an `Ipv6Addr` would have few distinct values in its low bits.
    ipv6_ids: FxHashMap<u128, AddressId>,
    /// The consecutive IPv4 addresses from which primary addresses are assigned. They need no hash lookup.
    subnet: Vec<InternedAddress>,
    /// The same for the public addresses of gateways.
    gateway_addresses: Vec<AddressId>,
    /// The secondary, service and gateway addresses.
    configured_ips: FxHashSet<IpAddr>,
    /// The secondary and service addresses, in the order of their definition.
    host_addresses: Vec<AddressId>,
    /// The primary addresses that no host has, with their last owners, oldest first.
    released_addresses: VecDeque<(HostId, [AddressId; 2])>,
}

impl AddressTable {
    pub(super) fn len(&self) -> u32 {
        self.addresses.len() as u32
    }

    #[inline(always)]
    fn has_flag(&self, address: AddressId, flag: u32) -> bool {
        self.entries[address.0 as usize].host_and_flags & flag != 0
    }

    #[inline(always)]
    pub(super) fn get_ipv4(&self, address: AddressId) -> Option<Ipv4Addr> {
        self.is_ipv4(address).then_some(Ipv4Addr::from_bits(self.entries[address.0 as usize].ipv4_bits))
    }

    #[inline(always)]
    pub(super) fn is_ipv4(&self, address: AddressId) -> bool {
        self.has_flag(address, IPV4_FLAG)
    }

    #[inline(always)]
    pub(super) fn is_gateway(&self, address: AddressId) -> bool {
        self.has_flag(address, GATEWAY_FLAG)
    }

    #[inline(always)]
    pub(super) fn is_loopback(&self, address: AddressId) -> bool {
        self.has_flag(address, LOOPBACK_FLAG)
    }

    /// Whether `address` is a broadcast or multicast address.
    #[inline(always)]
    pub(super) fn is_group(&self, address: AddressId) -> bool {
        self.has_flag(address, GROUP_FLAG)
    }

    #[inline(always)]
    pub(super) fn prefetch_entry(&self, address: AddressId) {
        prefetch_lines(self.entries.as_ptr().wrapping_add(address.0 as usize), 1);
    }

    #[inline]
    pub(super) fn get_ip(&self, address: AddressId) -> IpAddr {
        self.addresses[address.0 as usize]
    }

    #[inline(always)]
    pub(super) fn get_target(&self, address: AddressId) -> AddressTarget {
        match (self.is_gateway(address), HostId(self.entries[address.0 as usize].host_and_flags & HOST_MASK)) {
            (false, HostId::NONE) => AddressTarget::None,
            (false, host) => AddressTarget::Host(host),
            (true, HostId::NONE) => AddressTarget::SharedGateway,
            (true, host) => AddressTarget::Gateway(host),
        }
    }

    #[inline(always)]
    pub(super) fn get_owner(&self, address: AddressId) -> HostId {
        if let AddressTarget::Host(host) = self.get_target(address) { host } else { HostId::NONE }
    }

    /// Finds the IPv4 address of a host or a gateway without a hash lookup.
    #[inline(always)]
    pub(super) fn find_consecutive_address(&self, ip: Ipv4Addr) -> Option<InternedAddress> {
        self.subnet.get(get_subnet_index(ip)).copied().or_else(|| {
            std::hint::cold_path();
            let id = self.gateway_addresses.get(ip.to_bits().wrapping_sub(FIRST_GATEWAY_ADDRESS.to_bits()) as usize);
            id.map(|&id| InternedAddress { id, owner: HostId::NONE })
        })
    }

    pub(crate) fn list_addresses(&self) -> Vec<IpAddr> {
        self.addresses.clone()
    }

    /// Returns the next subnet index. Its entry is a placeholder until its address has an owner.
    pub(super) fn reserve_subnet_index(&mut self) -> u32 {
        self.subnet.push(InternedAddress { id: AddressId(0), owner: HostId::NONE });
        self.subnet.len() as u32 - 1
    }

    fn find_id(&self, ip: IpAddr) -> Option<AddressId> {
        match ip {
            IpAddr::V4(ip) => self.ipv4_ids.get(&ip.to_bits()).copied(),
            IpAddr::V6(ip) => self.ipv6_ids.get(&ip.to_bits()).copied(),
        }
    }

    #[inline(always)]
    pub(super) fn intern_address(&mut self, timeline: &mut Timeline, ip: IpAddr) -> InternedAddress {
        if let IpAddr::V4(ip) = ip
            && let Some(entry) = self.find_consecutive_address(ip)
        {
            return entry;
        }
        self.intern_other_address(timeline, ip)
    }

    #[inline(never)]
    fn intern_other_address(&mut self, timeline: &mut Timeline, ip: IpAddr) -> InternedAddress {
        let id = self.find_id(ip).unwrap_or_else(|| self.define_address(timeline, ip, HostId::NONE));
        InternedAddress { id, owner: self.get_owner(id) }
    }

    /// Interns `ip`, which must be new.
    #[cold]
    pub(super) fn define_address(&mut self, timeline: &mut Timeline, ip: IpAddr, owner: HostId) -> AddressId {
        let address = AddressId(self.len());
        let flags = [(ip.is_ipv4(), IPV4_FLAG), (ip.is_loopback(), LOOPBACK_FLAG), (is_group_address(ip), GROUP_FLAG)];
        let host_and_flags = flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag)).sum();
        let ipv4_bits = if let IpAddr::V4(ip) = ip { ip.to_bits() } else { 0 };
        self.addresses.push(ip);
        self.entries.push(AddressEntry { ipv4_bits, host_and_flags });
        match ip {
            IpAddr::V4(_) => self.ipv4_ids.insert(ipv4_bits, address),
            IpAddr::V6(ip) => self.ipv6_ids.insert(ip.to_bits(), address),
        };
        self.set_host(address, owner);
        timeline.record_event(owner, EventKind::AddressDefined { address }, ip.to_string().as_bytes());
        address
    }

    /// Sets the owner of an address or, for that of a gateway, its only host.
    pub(super) fn set_host(&mut self, id: AddressId, host: HostId) {
        let entry = &mut self.entries[id.0 as usize];
        entry.host_and_flags = entry.host_and_flags & !HOST_MASK | host.0;
        let owner = self.get_owner(id);
        if let Some(entry) = self.get_ipv4(id).and_then(|ip| self.subnet.get_mut(get_subnet_index(ip))) {
            *entry = InternedAddress { id, owner };
        }
    }

    fn configure_address(&mut self, timeline: &mut Timeline, ip: IpAddr, owner: HostId) -> Result<AddressId, String> {
        if ip.is_unspecified() || ip.is_loopback() || is_group_address(ip) {
            return Err(format!("{ip} is an unspecified, loopback, broadcast or multicast address"));
        }
        if self.find_id(ip).is_some() {
            return Err(format!("address {ip} already belongs to a host, a service or a NAT gateway"));
        }
        self.configured_ips.insert(ip);
        Ok(self.define_address(timeline, ip, owner))
    }

    /// Adds a secondary address of `owner` or, with `HostId::NONE`, the address of a service.
    pub(super) fn add_host_address(
        &mut self,
        timeline: &mut Timeline,
        ip: IpAddr,
        owner: HostId,
    ) -> Result<AddressId, String> {
        self.configure_address(timeline, ip, owner).inspect(|&id| self.host_addresses.push(id))
    }

    /// Adds the public address of the next gateway.
    pub(super) fn add_gateway_address(&mut self, timeline: &mut Timeline) -> Result<AddressId, String> {
        let ip = Ipv4Addr::from_bits(FIRST_GATEWAY_ADDRESS.to_bits() + self.gateway_addresses.len() as u32);
        let id = self.configure_address(timeline, ip.into(), HostId::NONE)?;
        self.entries[id.0 as usize].host_and_flags |= GATEWAY_FLAG;
        self.gateway_addresses.push(id);
        Ok(id)
    }

    /// Removes the oldest addresses that a host other than `host` has released.
    fn take_released_addresses(&mut self, host: HostId) -> Option<[AddressId; 2]> {
        let index = self.released_addresses.iter().position(|&(last_owner, _)| last_owner != host)?;
        self.released_addresses.remove(index).map(|(_, addresses)| addresses)
    }

    /// Extends the subnet, past any address that the test has configured.
    fn allocate_unused_addresses(&mut self, timeline: &mut Timeline) -> [AddressId; 2] {
        loop {
            let ips = get_subnet_ips(self.subnet.len() as u32);
            let entries = ips.map(|ip| self.intern_other_address(timeline, ip));
            self.subnet.push(entries[0]);
            if !ips.iter().any(|ip| self.configured_ips.contains(ip)) {
                return entries.map(|entry| entry.id);
            }
        }
    }

    /// Whether a socket of `host` can use `address` now.
    #[inline]
    pub(super) fn has_address(&self, services: &ServiceTable, host: HostId, address: AddressId) -> bool {
        self.is_assigned(services, host, address) || self.has_flag(address, LOOPBACK_FLAG | GROUP_FLAG)
    }

    /// Whether `address` is a primary, secondary or service address of the network interface of `host`.
    #[inline]
    pub(super) fn is_assigned(&self, services: &ServiceTable, host: HostId, address: AddressId) -> bool {
        self.get_owner(address) == host || services.has_address(host, address)
    }

    pub(super) fn release_primary_addresses(
        &mut self,
        hosts: &mut HostTable,
        timeline: &mut Timeline,
        executor: &mut Executor,
        host: HostId,
    ) {
        let &Interface { ipv4, ipv6, .. } = hosts.get_interface(host);
        hosts.update_settings(host, |settings| settings.has_changed_address = true);
        self.released_addresses.push_back((host, [ipv4, ipv6]));
        for address in [ipv4, ipv6] {
            self.set_host(address, HostId::NONE);
            hosts.report_address_change(timeline, executor, host, EventKind::AddressRelease { address });
        }
    }

    pub(super) fn acquire_primary_addresses(
        &mut self,
        hosts: &mut HostTable,
        timeline: &mut Timeline,
        executor: &mut Executor,
        host: HostId,
    ) {
        let released_addresses = self.take_released_addresses(host);
        let addresses = released_addresses.unwrap_or_else(|| self.allocate_unused_addresses(timeline));
        let interface = hosts.get_interface_mut(host);
        [interface.ipv4, interface.ipv6] = addresses;
        for address in addresses {
            self.set_host(address, host);
            hosts.report_address_change(timeline, executor, host, EventKind::AddressAcquire { address });
        }
    }

    /// Returns the address with which the trace shows a datagram that `host` sends to `ip`.
    ///
    /// An interned address is never freed. So after `MAX_UNASSIGNED_DESTINATION_COUNT` others, an address that can never
    /// have a receiver is replaced by the unspecified one.
    #[inline(always)]
    pub(super) fn intern_destination(
        &mut self,
        hosts: &mut HostTable,
        timeline: &mut Timeline,
        host: HostId,
        ip: IpAddr,
    ) -> InternedAddress {
        match ip {
            IpAddr::V4(ip) if let Some(entry) = self.find_consecutive_address(ip) => entry,
            _ => self.intern_other_destination(hosts, timeline, host, ip),
        }
    }

    #[inline(never)]
    fn intern_other_destination(
        &mut self,
        hosts: &mut HostTable,
        timeline: &mut Timeline,
        host: HostId,
        mut ip: IpAddr,
    ) -> InternedAddress {
        let (table, destinations) = (self, &mut hosts.states[host.0 as usize].unassigned_destinations);
        let can_be_primary = match ip {
            IpAddr::V4(ip) => ip.octets()[0] == FIRST_IPV4_ADDRESS.octets()[0],
            IpAddr::V6(ip) => ip.to_bits() >> 24 == FIRST_IPV6_ADDRESS.to_bits() >> 24,
        };
        if !(can_be_primary || is_group_address(ip) || table.configured_ips.contains(&ip) || destinations.contains(&ip))
        {
            if destinations.len() < MAX_UNASSIGNED_DESTINATION_COUNT {
                destinations.insert(ip);
            } else {
                ip = if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
            }
        }
        table.intern_other_address(timeline, ip)
    }
}

impl Network {
    /// Returns the addresses that `host` has now, without loopback. The primary ones are first.
    pub(crate) fn list_host_addresses(&self, host: HostId) -> Vec<IpAddr> {
        let Some(interface) = self.hosts.interfaces.get(host.0 as usize) else { return Vec::new() };
        let table = &self.addresses;
        let ids = [interface.ipv4, interface.ipv6].into_iter().chain(table.host_addresses.iter().copied());
        ids.filter(|&id| self.addresses.is_assigned(&self.services, host, id)).map(|id| table.get_ip(id)).collect()
    }
}
