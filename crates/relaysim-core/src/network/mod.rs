//! The packet network and its sockets.
//!
//! A packet between two plain hosts over a plain link touches only `transit` and `link_table`. Every other feature
//! is a stage of `slow_path`.

mod address;
mod arrivals;
mod bandwidth;
mod binding;
mod burst_loss;
mod calendar;
mod data_block;
mod descriptor;
mod descriptor_limit;
mod errno;
mod extensions;
mod faults;
mod filter;
mod flow;
mod hop_limit;
mod host_pattern;
mod interface;
mod jitter;
mod link;
mod link_table;
mod lookahead;
mod nat;
mod nat_flows;
mod overflow;
mod packet;
mod packet_observer;
mod path_rules;
mod queues;
mod readiness;
mod resolver;
mod route;
mod service;
mod set_up;
mod slow_path;
mod stale_delivery;
mod tcp;
mod transit;
mod translated_flows;
mod udp;

pub(crate) use address::is_in_subnet;
pub(crate) use binding::Device;
pub use descriptor::DescriptorSettings;
pub use descriptor::FIRST_DESCRIPTOR;
pub(crate) use descriptor::{OwnedDescriptor, SocketKey};
pub(crate) use errno::Errno;
pub use filter::{FilterAction, FilteredPacket};
pub use nat::{Nat, NatType};
pub(crate) use packet::Packet;
pub(crate) use packet_observer::{BurstKey, PacketObserver, PacketWatch, Path};
pub(crate) use resolver::parse_numeric_host;
pub use service::Routing;
pub(crate) use tcp::TcpSocketId;
pub use tcp::{SegmentCounts, TcpInfo, TcpOption, TcpReadiness};
pub use udp::{Datagram, MulticastInterface, ReceiveMode, SendOptions, SocketOption};
pub(crate) use udp::{MAX_IPV4_PAYLOAD_LENGTH, SocketId};

use crate::executor::Executor;
use crate::timeline::{EntryHandle, Event, Timeline};
use relaysim_model::HostId;
use rustc_hash::FxHashMap;
use slab::Slab;

/// The argument of an `Event::Network`.
enum NetworkEvent {
    /// A packet may have left this bandwidth queue.
    Departure(queues::QueueKey),
    /// A record, by its name and the time of its version, takes effect.
    RecordChange(Box<str>, u64),
    /// The name server sends its response to the query with this header.
    NameResponse(packet::PacketHeader, Box<[u8]>),
}

pub(crate) struct Network {
    seed: u64,
    /// 0 until a branch starts.
    branch_key: u64,
    /// By host.
    interfaces: Vec<interface::Interface>,
    pub(crate) arrivals: arrivals::ArrivalQueue,
    pub(crate) packet_observer: PacketObserver,
    pub(crate) addresses: address::AddressTable,
    pub(crate) resolver: resolver::Resolver,
    pub(crate) stale_deliveries: stale_delivery::StaleDeliveryLog,
    links: link_table::LinkTable,
    packet_streams: link_table::PacketStreams,
    queues: queues::QueueTable,
    overflow: overflow::OverflowTable,
    overflow_counts: overflow::OverflowCounts,
    /// By host.
    extensions: Vec<extensions::HostExtensions>,
    services: service::ServiceTable,
    translated_flows: translated_flows::TranslatedFlows,
    flows: flow::FlowTable,
    pending_events: Slab<NetworkEvent>,
    path_faults: faults::PathFaults,
    pub(crate) filters: filter::FilterTable,
    nat: nat::NatTable,
    pub(crate) descriptors: descriptor::DescriptorTable,
    descriptor_limits: descriptor_limit::DescriptorLimits,
    /// Whether the bandwidth queues of this seed signal congestion with ECN.
    marks_congestion: bool,
    /// Whether a socket has had a TTL that can expire.
    has_low_hop_limit: bool,
    /// The netlink sockets of each host that wait for a change of its addresses.
    address_watchers: FxHashMap<HostId, crate::executor::WaiterList>,
    udp: udp::UdpTable,
    tcp: tcp::TcpTable,
}

impl Network {
    pub(crate) fn collect_waits(&self, waits: &mut crate::executor::TaskWaits) {
        self.udp.collect_waits(waits);
        self.tcp.collect_waits(&self.addresses, waits);
        self.address_watchers.values().for_each(|waiters| waits.add_waiters(waiters, || "an address change".into()));
    }

    /// Returns the bytes in the send and receive buffers of the sockets of `host`.
    pub(crate) fn get_socket_buffer_size(&self, host: HostId) -> usize {
        self.udp.get_buffer_size(host) + self.tcp.get_buffer_size(host)
    }

    pub(crate) fn new(seed: u64) -> Self {
        Self {
            seed,
            branch_key: 0,
            has_low_hop_limit: false,
            overflow_counts: Default::default(),
            interfaces: Vec::new(),
            arrivals: arrivals::ArrivalQueue::new(),
            packet_observer: Default::default(),
            addresses: Default::default(),
            resolver: Default::default(),
            stale_deliveries: Default::default(),
            links: link_table::LinkTable::new(seed),
            packet_streams: link_table::PacketStreams::new(seed),
            queues: Default::default(),
            overflow: Default::default(),
            extensions: Vec::new(),
            services: service::ServiceTable::new(seed),
            translated_flows: Default::default(),
            flows: flow::FlowTable::new(seed),
            pending_events: Slab::new(),
            path_faults: Default::default(),
            filters: Default::default(),
            nat: Default::default(),
            descriptors: Default::default(),
            address_watchers: Default::default(),
            descriptor_limits: Default::default(),
            marks_congestion: crate::Rng::from_name(seed, "ecn").draw_bool(0.5),
            udp: Default::default(),
            tcp: Default::default(),
        }
    }

    /// Latencies, jitter and flow hashes stay: a step in them would reorder packets or move flows without a fault.
    pub(crate) fn apply_branch_key(&mut self, branch_key: u64) {
        self.branch_key = branch_key;
        let streams =
            self.nat.list_streams().chain(self.resolver.host_streams.values_mut()).chain(self.tcp.list_streams());
        streams.chain([&mut self.packet_streams.packet_rng]).for_each(|rng| rng.apply_branch_key(branch_key));
    }

    /// Returns the index in `pending_events`, and the entry in the event queue.
    fn schedule_network_event(
        &mut self,
        timeline: &mut Timeline,
        time_ns: u64,
        event: NetworkEvent,
    ) -> (usize, EntryHandle) {
        let index = self.pending_events.insert(event);
        (index, timeline.events.schedule(timeline.clock.round_up_to_tick(time_ns), Event::Network(index as u32)))
    }

    #[inline(never)]
    pub(crate) fn handle_network_event(&mut self, timeline: &mut Timeline, executor: &mut Executor, index: u32) {
        match self.pending_events.remove(index as usize) {
            NetworkEvent::Departure(key) => {
                self.arrivals.accepts_due_packets = true;
                self.forward_departures(timeline, executor, key);
                self.arrivals.accepts_due_packets = false;
            }
            NetworkEvent::NameResponse(query, response) => self.send_name_response(timeline, &query, &response),
            NetworkEvent::RecordChange(name, time_ns) => self.trace_record_change(timeline, executor, &name, time_ns),
        }
    }
}
