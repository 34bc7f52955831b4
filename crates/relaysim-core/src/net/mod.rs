//! The packet network and its sockets.
//!
//! A packet between two plain hosts over a plain link touches only `transit` and `link_table`. Every other feature
//! is a stage of `slow_path`.

mod address;
mod binding;
mod burst_loss;
mod descriptor;
mod errno;
mod faults;
mod filter;
pub(crate) mod hashing_copy;
mod impairment;
mod link;
mod link_table;
mod nat;
mod packet;
mod resolver;
mod route;
mod set_up;
mod slow_path;
mod stale_delivery;
mod tcp;
mod transit;
mod udp;

pub(crate) use address::Interface;
pub use descriptor::{DescriptorSettings, Socket};
pub(crate) use filter::apply_packet_filters;
pub use filter::{FilterAction, FilteredPacket};
pub use link::Link;
pub use nat::{Nat, NatType};
pub(crate) use packet::Packet;
pub use resolver::lookup_host;
pub(crate) use set_up::finish_network_set_up;
pub(crate) use tcp::TcpSocketId;
pub use tcp::{TcpOption, TcpReadiness, TcpSocket};
pub(crate) use udp::SocketId;
pub use udp::{Datagram, MulticastInterface, ReceiveMode, SocketOption, UdpSocket};

pub(crate) struct Network {
    pub(crate) addresses: address::AddressTable,
    pub(crate) resolver: resolver::Resolver,
    stale_deliveries: stale_delivery::StaleDeliveryLog,
    links: link_table::LinkTable,
    packet_streams: link_table::PacketStreams,
    link_queues: impairment::LinkQueues,
    path_faults: faults::PathFaults,
    filters: filter::FilterTable,
    nat: nat::NatTable,
    set_up_steps: Vec<set_up::SetUpStep>,
    descriptors: descriptor::DescriptorTable,
    udp: udp::UdpTable,
    tcp: tcp::TcpTable,
}

impl Network {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            addresses: Default::default(),
            resolver: Default::default(),
            stale_deliveries: Default::default(),
            links: link_table::LinkTable::new(seed),
            packet_streams: link_table::PacketStreams::new(seed),
            link_queues: Default::default(),
            path_faults: Default::default(),
            filters: Default::default(),
            nat: Default::default(),
            set_up_steps: Vec::new(),
            descriptors: Default::default(),
            udp: Default::default(),
            tcp: Default::default(),
        }
    }
}
