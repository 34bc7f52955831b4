//! The hosts as the network knows them, and what the start and end of a process do to it.

use super::Network;
use super::address::get_subnet_ips;
use super::packet::PacketHeader;
use super::path_rules::HostClass;
use super::udp::SocketId;
use crate::executor::{Executor, Incarnation, IncarnationId};
use crate::rng::Rng;
use crate::timeline::Timeline;
use relaysim_model::{AddressId, EventKind, HostId};
use std::num::NonZeroU16;

/// A host's attachment to the network.
#[repr(align(64))]
pub(super) struct Interface {
    pub(super) name: Box<str>,
    /// The live incarnation of the host, or `NONE`.
    pub(super) incarnation: IncarnationId,
    /// The number of the latest incarnation.
    pub(super) incarnation_count: u32,
    /// The primary addresses. During an address change, these are the ones that the host has released.
    pub(super) ipv4: AddressId,
    pub(super) ipv6: AddressId,
    /// Derived from the seed and the host's name. It keys the random streams of the host's links.
    pub(super) link_key: u64,
    pub(super) link_class: HostClass,
    /// One port to which exactly one UDP socket is bound. Its datagrams need no lookup in the port table.
    pub(super) primary_udp_binding: Option<(NonZeroU16, SocketId)>,
    /// Whether the host's `HostExtensions` are in use, so that its packets take the slow path.
    pub(super) has_extensions: bool,
    /// Whether a fault can fail a send from a primary address.
    pub(super) fails_sends: bool,
}

const _: () = assert!(size_of::<Interface>() == 64, "a packet reads one cache line per host");

impl Network {
    #[inline]
    pub(super) fn get_interface(&self, host: HostId) -> &Interface {
        &self.interfaces[host.0 as usize]
    }

    #[inline]
    pub(super) fn get_interface_mut(&mut self, host: HostId) -> &mut Interface {
        &mut self.interfaces[host.0 as usize]
    }

    /// Adds the host with the next identifier, or returns why `name` is invalid.
    pub(crate) fn add_interface(&mut self, timeline: &mut Timeline, name: &str) -> Result<HostId, String> {
        let host = HostId(self.interfaces.len() as u32);
        self.resolver.add_host(name, host)?;
        timeline.record_event(host, EventKind::HostDefined {}, name.as_bytes());
        let reserved_index = self.resolver.take_reservation(name);
        let subnet_index = reserved_index.unwrap_or_else(|| self.addresses.reserve_subnet_index());
        let [ipv4, ipv6] = get_subnet_ips(subnet_index).map(|ip| self.assign_address(timeline, ip, host));
        self.extensions.push(Default::default());
        self.interfaces.push(Interface {
            name: name.into(),
            incarnation: IncarnationId::NONE,
            incarnation_count: 0,
            ipv4,
            ipv6,
            link_key: Rng::from_name(self.seed, &format!("link/{name}")).next_u64(),
            link_class: HostClass::default(),
            primary_udp_binding: None,
            has_extensions: false,
            fails_sends: false,
        });
        Ok(host)
    }

    /// Addresses the packets for its host to `incarnation`, which has started.
    pub(crate) fn attach_process(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        incarnation: IncarnationId,
    ) {
        let &Incarnation { host, number, .. } = executor.get_incarnation(incarnation);
        self.get_interface_mut(host).incarnation_count = number;
        self.set_incarnation(timeline, host, incarnation);
        self.update_service_membership(timeline, executor, host, true);
    }

    /// Closes the sockets of the process of `host`, which has ended.
    pub(crate) fn detach_process(&mut self, timeline: &mut Timeline, executor: &mut Executor, host: HostId) {
        self.set_incarnation(timeline, host, IncarnationId::NONE);
        self.close_udp_sockets(executor, host);
        self.close_tcp_sockets(timeline, executor, host);
        self.update_service_membership(timeline, executor, host, false);
    }

    fn set_incarnation(&mut self, timeline: &Timeline, host: HostId, incarnation: IncarnationId) {
        self.get_interface_mut(host).incarnation = incarnation;
        self.extensions[host.0 as usize].incarnation_changes.push((timeline.trace.event_count(), incarnation));
    }

    /// Addresses a packet to the incarnation that `host` had when the packet was sent, unless it already goes to `host`.
    #[inline]
    pub(super) fn redirect_packet(&mut self, header: &mut PacketHeader, host: HostId) {
        if std::mem::replace(&mut header.destination_host, host) != host {
            let mut changes = self.get_extensions(host).incarnation_changes.iter();
            let change = changes.rfind(|&&(event_count, _)| event_count <= header.send_index);
            header.destination_incarnation = change.map_or(IncarnationId::NONE, |&(_, incarnation)| incarnation);
            self.packet_observer.record_path(header.source_host, host);
        }
    }

    /// Moves the service addresses of `host`, whose incarnation has started or ended.
    fn update_service_membership(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        host: HostId,
        is_running: bool,
    ) {
        for address in self.get_extensions(host).services.clone() {
            for (host, event) in self.services.set_running(address, host, is_running) {
                self.report_address_change(timeline, executor, host, event);
            }
        }
    }
}
