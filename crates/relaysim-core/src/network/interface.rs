//! The part of a host that each of its packets reads.

use super::Network;
use super::address::get_subnet_ips;
use super::host::{Host, HostTable};
use super::link_table::RecentPeer;
use super::moment::Moment;
use super::nat::{GatewayId, MappingId};
use super::path_rules::HostClass;
use super::udp::SocketId;
use crate::rng::Rng;
use crate::timeline::Timeline;
use relaysim_model::{AddressId, EventKind, HostId};
use std::cell::Cell;
use std::num::NonZeroU16;

/// Which stages of the slow path the packets of a host need.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PathKind {
    Plain,
    /// Only those of its gateway.
    Translated,
    /// Also those that read its `HostSettings`.
    Extended,
}

/// A host's attachment to the network.
#[repr(align(64))]
pub(super) struct Interface {
    /// Derived from the seed and the host's name. It keys the random streams of the host's links.
    pub(super) link_key: u64,
    pub(super) link_class: HostClass,
    pub(super) recent_peer: Cell<RecentPeer>,
    /// The primary addresses. During an address change, these are the ones that the host has released.
    pub(super) ipv4: AddressId,
    pub(super) ipv6: AddressId,
    pub(super) gateway: Option<GatewayId>,
    pub(super) path_kind: PathKind,
    /// Whether a fault can fail a send from a primary address.
    pub(super) fails_sends: bool,
    pub(super) shard: u8,
    /// Whether the latest incarnation is alive. This field and the following ones are valid only in the host's shard.
    pub(super) is_running: bool,
    /// The number of the latest incarnation.
    pub(super) incarnation_count: u32,
    /// When an incarnation last ended.
    pub(super) exit_moment: Moment,
    /// One port to which exactly one UDP socket is bound. Its datagrams need no lookup in the port table.
    pub(super) primary_udp_binding: Option<(NonZeroU16, SocketId)>,
    /// A guess of the NAT mapping of the host's next packet.
    pub(super) recent_mapping: MappingId,
}

const _: () = assert!(size_of::<Interface>() == 64, "a packet reads one cache line per host");

impl Interface {
    #[inline(always)]
    pub(super) fn is_plain(&self) -> bool {
        self.path_kind == PathKind::Plain
    }

    #[inline(always)]
    pub(super) fn is_extended(&self) -> bool {
        self.path_kind == PathKind::Extended
    }

    /// Returns the number of the live incarnation, or 0.
    #[inline(always)]
    pub(super) fn get_live_incarnation(&self) -> u32 {
        self.incarnation_count * u32::from(self.is_running)
    }
}

impl HostTable {
    #[inline(always)]
    pub(super) fn get_interface(&self, host: HostId) -> &Interface {
        &self.interfaces[host.0 as usize]
    }

    #[inline(always)]
    pub(super) fn get_interface_mut(&mut self, host: HostId) -> &mut Interface {
        &mut self.interfaces[host.0 as usize]
    }

    pub(super) fn list_hosts(&self) -> impl Iterator<Item = HostId> + use<> {
        (0..self.interfaces.len() as u32).map(HostId)
    }
}

impl Network {
    /// Adds the host with the next identifier, or returns why `name` is invalid.
    pub(crate) fn add_interface(&mut self, timeline: &mut Timeline, name: &str) -> Result<HostId, String> {
        let host = HostId(self.hosts.interfaces.len() as u32);
        self.hosts.add_name(name, host)?;
        timeline.record_event(host, EventKind::HostDefined {}, name.as_bytes());
        let reserved_index = self.resolver.take_reservation(name);
        let subnet_index = reserved_index.unwrap_or_else(|| self.addresses.reserve_subnet_index());
        let [ipv4, ipv6] = get_subnet_ips(subnet_index).map(|ip| self.addresses.define_address(timeline, ip, host));
        self.hosts.states.push(Host { name: name.into(), ..Host::default() });
        self.hosts.interfaces.push(Interface {
            link_key: Rng::from_name(self.seed, &format!("link/{name}")).next_u64(),
            link_class: HostClass::default(),
            recent_peer: Cell::new(RecentPeer::NONE),
            ipv4,
            ipv6,
            gateway: None,
            path_kind: PathKind::Plain,
            fails_sends: false,
            shard: 0,
            is_running: false,
            incarnation_count: 0,
            exit_moment: Moment::default(),
            primary_udp_binding: None,
            recent_mapping: MappingId::NONE,
        });
        Ok(host)
    }
}
