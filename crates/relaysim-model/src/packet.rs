//! The protocol of a packet, and the reasons for which one is dropped.

use serde::{Deserialize, Serialize};

/// The transport protocol of a packet.
///
/// ```
/// # use relaysim_model::Protocol;
/// # struct FilteredPacket { protocol: Protocol }
/// let is_datagram = |packet: &FilteredPacket| packet.protocol == Protocol::Udp;
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display, strum::FromRepr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum Protocol {
    /// A datagram.
    Udp = 0,
    /// A segment.
    Tcp = 1,
    /// A port-unreachable error. Its source is the endpoint that was unreachable.
    Icmp = 2,
}

/// Why a packet was not delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display, strum::FromRepr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum DropReason {
    /// The link's loss probability.
    LinkLoss = 0,
    /// A `loss` fault.
    FaultLoss = 1,
    /// An `isolate` fault on the source or the destination.
    Isolated = 2,
    /// The incarnation to which the packet was sent has died.
    StaleIncarnation = 3,
    /// No socket accepts the packet.
    PortClosed = 4,
    /// The socket's receive buffer is full.
    ReceiveBufferFull = 5,
    /// No host has the destination address, or it is private.
    NoRoute = 6,
    /// The accept queue of the TCP listener is full.
    BacklogFull = 7,
    /// The source or the destination has no power, or is suspended.
    HostDown = 20,
    /// A `partition` fault.
    Partitioned = 21,
    /// The link's burst loss.
    BurstLoss = 22,
    /// The queue of a link with limited bandwidth, or of a `hold` fault, is full.
    QueueFull = 23,
    /// The packet exceeds the link's MTU and cannot be fragmented.
    MtuExceeded = 24,
    /// The link corrupted the packet, and its checksum failed.
    BadChecksum = 25,
    /// A packet filter of the test.
    Filtered = 26,
    /// A NAT gateway has no mapping that admits the packet.
    NoNatMapping = 27,
    /// The UDP socket on the destination port is connected to another address or port than the packet's source.
    WrongSource = 28,
    /// The source or the destination host no longer has the packet's address.
    AddressMoved = 29,
    /// A `send_error` fault on the source.
    SendError = 30,
    /// A bandwidth queue of the source or the destination host is full.
    HostQueueFull = 31,
    /// The packet would open a flow, and its NAT gateway has its `max_flow_count`.
    NatTableFull = 32,
}
