//! The packet network and its sockets.
//!
//! A packet between two plain hosts over a plain link touches only `transit` and `link_table`. Every other feature
//! is a stage of `slow_path`.
//!
//! What a host observes depends only on its own history and on the packets that reach it. Of another host, it reads only
//! what the set-up function and the faults have decided. So the hosts can run in any order within a tick, and in any shard.

mod address;
mod announcements;
mod arrival_order;
mod arrivals;
mod bandwidth;
mod binding;
mod burst_loss;
mod calendar;
mod data_block;
mod descriptor;
mod descriptor_limit;
mod errno;
mod exchange;
mod faults;
mod filter;
mod flow;
mod hop_limit;
mod host;
mod host_groups;
mod host_pattern;
mod incarnations;
mod interface;
mod jitter;
mod link;
mod link_files;
mod link_table;
mod link_trace;
mod lookahead;
mod moment;
mod nat;
mod overflow;
mod packet;
mod packet_observer;
mod packet_streams;
mod path_rules;
mod port_search;
mod queues;
mod readiness;
mod resolver;
mod route;
mod service;
mod set_up;
mod slow_path;
mod sweep;
mod tcp;
mod transit;
mod translated_flows;
mod udp;

pub(crate) use address::is_in_subnet;
pub(crate) use binding::Device;
pub use descriptor::DescriptorSettings;
pub(crate) use descriptor::{DescriptionId, OwnedDescriptor, ReferenceKind, SocketKey};
pub use descriptor::{FIRST_DESCRIPTOR, LOCAL_DESCRIPTORS};
pub(crate) use errno::Errno;
pub use filter::{FilterAction, FilteredPacket};
pub(crate) use host_groups::{Coupling, CouplingCause};
pub(crate) use link_files::{MatrixCell, parse_latency_matrix, parse_link_trace};
pub use nat::{Nat, NatType};
pub(crate) use packet::Packet;
pub(crate) use packet_observer::{BurstKey, PacketObserver, PacketWatch, Path};
pub(crate) use resolver::parse_numeric_host;
pub use service::Routing;
pub(crate) use tcp::TcpSocketId;
pub use tcp::{SegmentCounts, TcpInfo, TcpOption, TcpReadiness};
pub use udp::{BpfInstruction, Datagram, MulticastInterface, ReceiveMode, SendOptions, SocketOption};
pub(crate) use udp::{MAX_IPV4_PAYLOAD_LENGTH, SocketId};

use crate::executor::Executor;
use crate::hooks::Hooks;
use crate::timeline::{Event, Timeline};
use slab::Slab;

/// What an `Event::Network` does, unless it is the departure of a packet from a queue.
enum NetworkEvent {
    /// A record, by its name and the time of its version, takes effect.
    RecordChange(Box<str>, u64),
    /// The name server sends its response to the query with this header.
    NameResponse(packet::PacketHeader, Box<[u8]>),
}

pub(crate) struct Network {
    seed: u64,
    /// 0 until a branch starts.
    branch_key: u64,
    pub(crate) hosts: host::HostTable,
    pub(crate) addresses: address::AddressTable,
    pub(crate) resolver: resolver::Resolver,

    links: link_table::LinkTable,
    path_faults: faults::PathFaults,
    pub(crate) filters: filter::FilterTable,
    nat: nat::NatTable,
    services: service::ServiceTable,
    translated_flows: translated_flows::TranslatedFlows,
    /// Whether the bandwidth queues of this seed signal congestion with ECN.
    marks_congestion: bool,
    /// Whether a socket has had a TTL that can expire.
    has_low_hop_limit: bool,

    packet_streams: packet_streams::PacketStreams,
    queues: queues::QueueTable,
    pub(crate) arrivals: arrivals::ArrivalQueue,
    announcements: announcements::PendingAnnouncements,
    exchange: exchange::Exchange,
    overflow: overflow::OverflowTable,
    pending_events: Slab<NetworkEvent>,
    pub(crate) packet_observer: PacketObserver,
    pub(crate) stale_deliveries: incarnations::StaleDeliveryLog,

    /// The storage of all hosts' sockets.
    pub(crate) udp: udp::UdpTable,
    pub(crate) tcp: tcp::TcpTable,
    pub(crate) descriptors: descriptor::DescriptorTable,
}

impl Network {
    pub(crate) fn new(seed: u64, hooks: Hooks) -> Self {
        Self {
            seed,
            branch_key: 0,
            hosts: host::HostTable::new(hooks),
            addresses: Default::default(),
            resolver: Default::default(),
            links: link_table::LinkTable::new(seed),
            path_faults: Default::default(),
            filters: Default::default(),
            nat: Default::default(),
            services: service::ServiceTable::new(seed),
            translated_flows: Default::default(),
            marks_congestion: crate::Rng::from_name(seed, "ecn").draw_bool(0.5),
            has_low_hop_limit: false,
            packet_streams: packet_streams::PacketStreams::new(seed),
            queues: Default::default(),
            arrivals: arrivals::ArrivalQueue::new(seed),
            announcements: Default::default(),
            exchange: Default::default(),
            overflow: Default::default(),
            pending_events: Slab::new(),
            packet_observer: Default::default(),
            stale_deliveries: Default::default(),
            udp: Default::default(),
            tcp: Default::default(),
            descriptors: Default::default(),
        }
    }

    pub(crate) fn collect_waits(&self, waits: &mut crate::executor::TaskWaits) {
        for host in &self.hosts.states {
            self.udp.collect_waits(&host.udp, waits);
            self.tcp.collect_waits(&host.tcp, &self.addresses, waits);
            waits.add_waiters(&host.address_watchers, || "an address change".into());
        }
        self.descriptors.collect_waits(waits);
    }

    /// Latencies, jitter and flow hashes stay: a step in them would reorder packets or move flows without a fault.
    pub(crate) fn apply_branch_key(&mut self, branch_key: u64) {
        self.branch_key = branch_key;
        self.arrivals.apply_branch_key(branch_key);
        let lookup_streams = self.hosts.states.iter_mut().filter_map(|host| host.lookup_rng.as_mut());
        let streams = self.nat.list_streams().chain(lookup_streams).chain(self.tcp.list_streams());
        streams.chain([&mut self.packet_streams.packet_rng]).for_each(|rng| rng.apply_branch_key(branch_key));
    }

    /// Follows each advance of `timeline`, and precedes the events of the new tick.
    #[inline]
    pub(crate) fn start_tick(&mut self, timeline: &mut Timeline) {
        self.arrivals.start_tick(timeline);
        self.packet_streams.start_tick(timeline.clock.now_ns());
        self.apply_due_announcements(timeline.clock.get_current_tick());
    }

    /// Follows the faults that are due at the start of a tick, and precedes its polls.
    #[inline]
    pub(crate) fn start_poll_phase(&mut self) {
        self.arrivals.start_phase(moment::Phase::Polls);
    }

    fn schedule_network_event(&mut self, timeline: &mut Timeline, time_ns: u64, event: NetworkEvent) {
        let index = self.pending_events.insert(event);
        timeline.events.schedule(timeline.clock.round_up_to_tick(time_ns), Event::Network(index as u32));
    }

    #[inline(never)]
    pub(crate) fn handle_network_event(&mut self, timeline: &mut Timeline, executor: &mut Executor, index: u32) {
        if index & queues::DEPARTURE_EVENT_BIT != 0 {
            return self.handle_departure_event(
                timeline,
                executor,
                queues::QueueId(index ^ queues::DEPARTURE_EVENT_BIT),
            );
        }
        match self.pending_events.remove(index as usize) {
            NetworkEvent::NameResponse(query, response) => self.send_name_response(timeline, &query, &response),
            NetworkEvent::RecordChange(name, time_ns) => {
                self.resolver.trace_record_change(timeline, executor, &name, time_ns)
            }
        }
    }
}
