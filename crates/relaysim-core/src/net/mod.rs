//! Sockets and name lookup, and the types that describe a network.

mod descriptor;
mod lookup;
mod read_queue;
mod receive_callbacks;
mod tcp;
mod udp;
mod udp_io;

pub use crate::network::{
    BpfInstruction, Datagram, DescriptorSettings, FIRST_DESCRIPTOR, FilterAction, FilteredPacket, LOCAL_DESCRIPTORS,
    MulticastInterface, Nat, NatType, ReceiveMode, Routing, SegmentCounts, SendOptions, SocketOption, TcpInfo,
    TcpOption, TcpReadiness,
};
pub use descriptor::{Socket, SocketHandle, allocate_local_descriptor};
pub use lookup::{lookup_host, lookup_socket_addresses, parse_zoned_address};
pub use read_queue::QueuedReader;
pub use relaysim_model::Link;
#[doc(hidden)]
pub use relaysim_prefetch::record_receive_buffer;
pub use tcp::TcpSocket;
pub use udp::UdpSocket;
