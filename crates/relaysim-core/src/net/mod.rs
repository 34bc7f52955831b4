//! The packet network and its sockets.

mod address;
mod errno;
mod link;
mod packet;
mod resolver;
mod transit;
mod udp;
mod udp_socket;

pub(crate) use address::Interface;
pub use link::Link;
pub(crate) use link::check_probability;
pub(crate) use packet::Packet;
pub use resolver::lookup_host;
pub(crate) use udp::SocketId;
pub use udp_socket::{ReceiveMode, UdpSocket};

pub(crate) struct Network {
    pub(crate) addresses: address::AddressTable,
    pub(crate) resolver: resolver::Resolver,
    links: link::LinkTable,
    udp: udp::UdpTable,
}

impl Network {
    pub(crate) fn new(seed: u64) -> Self {
        let links = link::LinkTable::new(seed);
        Self { addresses: Default::default(), resolver: Default::default(), links, udp: Default::default() }
    }
}
