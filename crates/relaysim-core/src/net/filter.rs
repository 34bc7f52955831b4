//! Packet filters: functions of the test that decide what happens to individual packets.
//!
//! A filter cannot run while the world is borrowed. So a sent packet waits in a queue until every task is idle, and
//! is filtered then, at the same virtual time.

use super::packet::{Packet, PacketHeader};
use crate::host::IncarnationId;
use crate::time::to_nanoseconds;
use crate::world::{World, with_world};
use relaysim_model::{DropReason, HostId, Protocol};
use smallvec::SmallVec;
use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// A packet that is about to enter a link, as a filter sees it.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct FilteredPacket<'a> {
    /// Virtual time since the start of the run.
    pub time: Duration,
    /// The transport protocol.
    pub protocol: Protocol,
    /// The sender. Behind a NAT gateway, this is its public endpoint.
    pub source: SocketAddr,
    /// The endpoint to which it was sent.
    pub destination: SocketAddr,
    /// The application's bytes in the packet.
    pub payload: &'a [u8],
}

/// The decision of a packet filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FilterAction {
    /// Leaves the packet to the next filter, or to the link.
    Pass,
    /// Drops the packet.
    Drop,
    /// Adds to the link's delay. Later packets overtake the packet.
    Delay(Duration),
    /// Sends the packet, and a copy with this added delay.
    Duplicate(Duration),
}

pub(super) type FilterFunction = Rc<RefCell<dyn FnMut(&FilteredPacket<'_>) -> FilterAction>>;

struct Filter {
    /// Ascending.
    destinations: Vec<HostId>,
    function: FilterFunction,
}

#[derive(Default)]
pub(super) struct FilterTable {
    filters: Vec<Filter>,
    queue: Vec<Packet>,
}

impl FilterTable {
    pub(super) fn enqueue_packet(&mut self, packet: Packet) {
        self.queue.push(packet);
    }
}

impl World {
    pub(super) fn add_filter(
        &mut self,
        sources: &str,
        destinations: &str,
        function: FilterFunction,
    ) -> Result<(), String> {
        let (sources, destinations) = (self.match_hosts(sources)?, self.match_hosts(destinations)?);
        let filter_index = self.network.filters.filters.len();
        self.network.filters.filters.push(Filter { destinations, function });
        for host in sources {
            self.update_extensions(host, |extensions| extensions.filter_indices.push(filter_index));
        }
        Ok(())
    }

    fn list_filters(&self, header: &PacketHeader) -> impl Iterator<Item = &FilterFunction> {
        let indices =
            self.get_extensions(header.source_host).into_iter().flat_map(|extensions| &extensions.filter_indices);
        indices
            .map(|&index| &self.network.filters.filters[index])
            .filter(|filter| filter.destinations.binary_search(&header.destination_host).is_ok())
            .map(|filter| &filter.function)
    }

    pub(super) fn has_matching_filter(&self, header: &PacketHeader) -> bool {
        self.list_filters(header).next().is_some()
    }
}

/// Filters the queued packets. Returns whether there were any, in which case a filter may have woken a task.
#[inline]
pub(crate) fn apply_packet_filters() -> bool {
    let has_packets = with_world(|world| !world.network.filters.queue.is_empty());
    if has_packets {
        with_world(|world| std::mem::take(&mut world.network.filters.queue)).iter().for_each(filter_packet);
    }
    has_packets
}

#[cold]
fn filter_packet(packet: &Packet) {
    let (filters, view) = with_world(|world| {
        // A filter belongs to the test, not to a host or a task.
        (world.current, world.executor.current_task) = (IncarnationId::NONE, None);
        world.load_statics();
        world.trace.start_step();
        let view = FilteredPacket {
            time: Duration::from_nanos(world.clock.now_ns()),
            protocol: packet.protocol,
            source: world.to_socket_address(packet.source(), false),
            destination: world.to_socket_address(packet.destination(), false),
            payload: if packet.protocol == Protocol::Tcp { packet.decode_segment().1 } else { packet.payload() },
        };
        (world.list_filters(packet).cloned().collect::<SmallVec<[_; 4]>>(), view)
    });
    let action = filters.iter().map(|filter| filter.borrow_mut()(&view)).find(|&action| action != FilterAction::Pass);
    with_world(|world| {
        let mut transmit =
            |delay| world.transmit_over_link(Packet::new(**packet, packet.payload()), to_nanoseconds(delay));
        match action.unwrap_or(FilterAction::Pass) {
            FilterAction::Pass => transmit(Duration::ZERO),
            FilterAction::Delay(delay) => transmit(delay),
            FilterAction::Duplicate(delay) => [Duration::ZERO, delay].into_iter().for_each(transmit),
            FilterAction::Drop => world.record_drop(packet, DropReason::Filtered),
        }
    });
}
