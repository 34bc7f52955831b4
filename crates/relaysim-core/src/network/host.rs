//! The network state of one host.
//!
//! Sockets and queues are stored in tables of the whole run, where they can be prefetched by index. Those indices depend
//! on other hosts, so they never order anything: a host lists its sockets by their slots in its own tables.

use super::Network;
use super::bandwidth::Bandwidth;
use super::descriptor_limit::DescriptorUsage;
use super::faults::ActiveFault;
use super::flow::FlowTable;
use super::host_pattern::PatternCache;
use super::incarnations::IncarnationHistory;
use super::interface::{Interface, PathKind};
use super::port_search::PortSearch;
use super::queues::HostQueues;
use super::resolver::NameCache;
use super::tcp::HostTcp;
use super::udp::HostUdp;
use crate::executor::WaiterList;
use crate::hooks::Hooks;
use crate::rng::Rng;
use relaysim_model::{AddressId, HostId};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::net::IpAddr;

/// What the set-up function and the faults have done to a host. Every shard has an equal copy, so senders may read it.
#[derive(Default)]
pub(super) struct HostSettings {
    /// In the order in which they started.
    pub(super) faults: Vec<ActiveFault>,
    /// The number of power losses and suspensions in effect.
    pub(super) down_count: u32,
    pub(super) bandwidth: Option<Bandwidth>,
    /// The service addresses of which the host is a member.
    pub(super) services: Vec<AddressId>,
    /// Whether the source pattern of a filter matches the host.
    pub(super) has_filters: bool,
    /// Whether a fault on the host can select `Traffic::ExistingFlows`.
    pub(super) tracks_flows: bool,
    /// Whether the host has ever released an address. Sockets may still hold routes with that address.
    pub(super) has_changed_address: bool,
}

impl HostSettings {
    /// Whether the host treats all packets alike that one flow sends at one instant, and routes to it stay valid.
    pub(super) fn is_transparent(&self) -> bool {
        let has_faults = !self.faults.is_empty() || self.down_count > 0;
        !(has_faults || self.bandwidth.is_some() || self.has_filters || self.has_changed_address)
    }

    /// Whether a socket of the host can have an address that the host no longer has.
    pub(super) fn can_lose_address(&self) -> bool {
        self.has_changed_address || !self.services.is_empty()
    }

    fn is_default(&self) -> bool {
        self.is_transparent() && self.services.is_empty() && !self.tracks_flows
    }
}

/// Only the events of a host, and of the hosts behind its gateway, use the fields after `settings`.
#[derive(Default)]
pub(super) struct Host {
    pub(super) name: Box<str>,
    pub(super) settings: HostSettings,
    pub(super) incarnations: IncarnationHistory,
    pub(super) udp: HostUdp,
    pub(super) tcp: HostTcp,
    pub(super) port_search: PortSearch,
    pub(super) queues: HostQueues,
    pub(super) flows: FlowTable,
    pub(super) descriptors: DescriptorUsage,
    /// The netlink sockets that wait for a change of the host's addresses.
    pub(super) address_watchers: WaiterList,
    /// `rmem_max` and `wmem_max`, if the test has set them.
    pub(super) buffer_size_limits: Option<[u32; 2]>,
    pub(super) name_cache: Option<Box<NameCache>>,
    /// Created by the first name lookup.
    pub(super) lookup_rng: Option<Rng>,
    /// The first addresses without a receiver to which the host has sent datagrams.
    pub(super) unassigned_destinations: FxHashSet<IpAddr>,
}

/// Each host's name, interface, ports and queues, and the indices of its sockets.
pub(crate) struct HostTable {
    /// Both by host. A packet between plain hosts reads only their interfaces.
    pub(super) interfaces: Vec<Interface>,
    pub(super) states: Vec<Host>,
    /// By normalized name.
    pub(super) ids: FxHashMap<String, HostId>,
    /// A copy of `ids`, for patterns with a literal prefix.
    pub(super) sorted_ids: BTreeMap<String, HostId>,
    pub(super) pattern_cache: PatternCache,
    pub(super) hooks: Hooks,
}

impl HostTable {
    pub(super) fn new(hooks: Hooks) -> Self {
        let (interfaces, states, ids, sorted_ids, pattern_cache) = Default::default();
        Self { interfaces, states, ids, sorted_ids, pattern_cache, hooks }
    }

    #[inline(always)]
    pub(super) fn get_host(&self, host: HostId) -> &Host {
        &self.states[host.0 as usize]
    }

    #[inline(always)]
    pub(super) fn get_host_mut(&mut self, host: HostId) -> &mut Host {
        &mut self.states[host.0 as usize]
    }

    #[inline(always)]
    pub(super) fn get_settings(&self, host: HostId) -> &HostSettings {
        &self.get_host(host).settings
    }

    /// Changes the settings of `host`, and their summary in its interface.
    pub(super) fn update_settings<T>(&mut self, host: HostId, update: impl FnOnce(&mut HostSettings) -> T) -> T {
        let settings = &mut self.states[host.0 as usize].settings;
        let output = update(settings);
        let interface = &mut self.interfaces[host.0 as usize];
        interface.path_kind = match interface.gateway {
            _ if !settings.is_default() => PathKind::Extended,
            Some(_) => PathKind::Translated,
            None => PathKind::Plain,
        };
        interface.fails_sends = settings.faults.iter().any(ActiveFault::fails_sends);
        output
    }
}

impl Network {
    /// Returns the bytes in the send and receive buffers of the sockets of `host`. It does not allocate.
    pub(crate) fn get_socket_buffer_size(&self, host: HostId) -> usize {
        let Host { udp, tcp, .. } = self.hosts.get_host(host);
        self.udp.get_buffered_size(udp) + self.tcp.get_buffered_size(tcp)
    }
}
