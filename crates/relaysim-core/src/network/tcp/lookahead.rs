//! Prefetches what a segment will touch, from its socket to the write that forwards its data. Nothing here affects a
//! result. See journal/tcp-proxy-speed.md.
//!
//! Each packet that arrives moves the next packets in flight through one stage each, whatever their ticks. A stage reads what the
//! previous one has loaded.

use super::hints::NO_INDEX;
use super::{HOT_LINE_COUNT, SocketState, TcpSocketId, TcpTable};
use crate::executor::Executor;
use crate::network::Network;
use crate::network::arrivals::Arrival;
use crate::network::packet::Packet;
use relaysim_model::Protocol;
use relaysim_prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use std::cmp::Ordering;

/// Fewer sockets stay in the cache.
const MIN_PREFETCHED_SOCKET_COUNT: usize = 1024;
/// The packets between two stages of one packet.
const STAGE_DISTANCE: usize = 3;
const PIPELINE_LENGTH: usize = 16;
/// The hardware prefetcher continues from there.
const MAX_PREFETCHED_LENGTH: usize = 2048;

/// A packet's tick, and its index among the packets of that tick.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    tick: u64,
    index: usize,
}

/// The packets of the current tick that have not been delivered, and the position of the first.
#[derive(Clone, Copy)]
struct DuePackets<'a> {
    start: Position,
    packets: &'a [Arrival],
}

/// What the later stages need to know about a segment.
#[derive(Clone, Copy, Default)]
struct ExpectedSegment {
    acknowledgment: u64,
    socket_index: u32,
    has_block: bool,
    /// Whether it has data, and the previous segment is for another socket.
    wakes_reader: bool,
}

pub(super) struct Lookahead {
    /// The address of socket 0. Indexing the table would wait for the line that tells whether the entry is vacant.
    table_address: usize,
    /// The next packet to enter the pipeline.
    cursor: Position,
    step_count: usize,
    /// By the step at which a packet entered the pipeline.
    positions: [Position; PIPELINE_LENGTH],
    segments: [ExpectedSegment; PIPELINE_LENGTH],
}

impl Default for Lookahead {
    fn default() -> Self {
        let cursor = Position::default();
        Self { table_address: 0, cursor, step_count: 0, positions: [cursor; _], segments: [Default::default(); _] }
    }
}

impl Lookahead {
    /// Returns the index of the packet that is at `stage`.
    #[inline(always)]
    fn get_pipeline_index(&self, stage: usize) -> usize {
        self.step_count.wrapping_sub(stage * STAGE_DISTANCE) % PIPELINE_LENGTH
    }
}

impl TcpTable {
    #[inline(always)]
    pub(super) fn is_prefetched(&self) -> bool {
        self.sockets.len() >= MIN_PREFETCHED_SOCKET_COUNT
    }

    /// Follows the insertion of `id`, which may have moved the table.
    pub(super) fn record_table_address(&mut self, id: TcpSocketId) {
        let address = std::ptr::from_ref(self.socket(id)).addr();
        self.lookahead.table_address = address.wrapping_sub(id.0 as usize * size_of::<SocketState>());
    }

    #[inline(always)]
    pub(super) fn prefetch_socket(&self, id: TcpSocketId) {
        let socket = (self.lookahead.table_address as *const SocketState).wrapping_add(id.0 as usize);
        prefetch_lines(socket, HOT_LINE_COUNT);
    }

    #[inline(always)]
    fn get_expected_segment(&self, stage: usize) -> Option<(&ExpectedSegment, &SocketState)> {
        let segment = &self.lookahead.segments[self.lookahead.get_pipeline_index(stage)];
        Some((segment, self.sockets.get(segment.socket_index as usize)?))
    }

    #[inline(always)]
    fn prefetch_socket_references(&self, executor: &Executor) {
        let Some((segment, socket)) = self.get_expected_segment(2) else { return };
        socket.connection.prefetch_send_queue(segment.acknowledgment, segment.has_block);
        if segment.wakes_reader {
            executor.prefetch_slot(socket.hints.reader_slot_index);
            socket.readers.prefetch_overflow();
            prefetch_lines(socket.hints.read_address as *const u8, 1);
            if socket.hints.output_socket.0 != NO_INDEX {
                self.prefetch_socket(socket.hints.output_socket);
            }
        }
    }

    /// Prefetches the data of the next segment of `burst`, and starts the page walk for its part of the read buffer.
    #[inline(always)]
    pub(super) fn prefetch_burst_segment(&self, burst: &Packet) {
        if self.is_prefetched()
            && let Some(SocketState { connection, hints, .. }) = self.sockets.get(burst.flow.0 as usize)
        {
            prefetch_bytes(burst.get_data().as_ptr().addr(), burst.get_data_length());
            let offset = connection.get_read_offset(burst.decode_segment_header().sequence);
            prefetch_bytes(hints.read_address.wrapping_add(offset), 0);
        }
    }

    /// Prefetches the data of the segment that is delivered now, the buffers that it will pass, and their writer.
    #[inline(always)]
    fn prefetch_data(&self, executor: &mut Executor, packet: &Packet) {
        let (header, data, sockets) =
            (packet.decode_segment_header(), &packet.get_data()[..packet.get_data_length()], &self.sockets);
        let Some(SocketState { connection, hints, .. }) = sockets.get(packet.flow.0 as usize) else { return };
        if data.is_empty() {
            return;
        }
        let offset = connection.get_read_offset(header.sequence).min(hints.read_capacity as usize);
        prefetch_bytes(data.as_ptr().addr(), data.len());
        // A long copy gains nothing from a prefetched target.
        let copied_length = if packet.is_burst() { 0 } else { data.len() };
        prefetch_bytes(
            hints.read_address.wrapping_add(offset),
            copied_length.min(hints.read_capacity as usize - offset),
        );
        if let Some(SocketState { hints: output, .. }) = sockets.get(hints.output_socket.0 as usize) {
            if output.writer_slot_index != hints.reader_slot_index && offset == 0 {
                executor.prefetch_task(output.writer_slot_index);
            }
            if output.write_address != hints.read_address && hints.output_socket.0 != packet.flow.0 {
                prefetch_bytes(output.write_address.wrapping_add(offset), copied_length);
            }
        }
    }
}

impl Network {
    /// Precedes the delivery of the first of `packets`, which are the due packets of `tick` from `index` on.
    #[inline(always)]
    pub(in crate::network) fn advance_tcp_lookahead(
        &mut self,
        executor: &mut Executor,
        tick: u64,
        index: usize,
        packets: &[Arrival],
    ) {
        if self.tcp.is_prefetched() {
            self.run_stages(executor, DuePackets { start: Position { tick, index }, packets });
        }
    }

    #[inline(never)]
    fn run_stages(&mut self, executor: &mut Executor, due: DuePackets<'_>) {
        let Some(packet) =
            due.packets.first().map(|arrival| &arrival.packet).filter(|packet| packet.protocol == Protocol::Tcp)
        else {
            return;
        };
        // Keeps the delivery one stage behind the last, also if packets are scheduled before the cursor.
        let step_count = match self.tcp.lookahead.positions[self.tcp.lookahead.get_pipeline_index(4)].cmp(&due.start) {
            Ordering::Less => 2,
            Ordering::Equal => 1,
            Ordering::Greater => 0,
        };
        for _ in 0..step_count {
            self.tcp.lookahead.step_count += 1;
            self.prefetch_next_header(due);
            self.prefetch_receiving_socket(due);
            self.tcp.prefetch_socket_references(executor);
            self.prefetch_reader(executor);
        }
        self.tcp.prefetch_data(executor, packet);
    }

    #[inline(always)]
    fn find_packet<'a>(&'a self, due: DuePackets<'a>, position: Position) -> Option<&'a Packet> {
        let arrival = if position.tick > due.start.tick {
            self.arrivals.near_packets.get_entries(position.tick).get(position.index)
        } else {
            due.packets.get(position.index.wrapping_sub(due.start.index)).filter(|_| position.tick == due.start.tick)
        };
        arrival.map(|arrival| &arrival.packet)
    }

    #[inline(always)]
    fn prefetch_next_header(&mut self, due: DuePackets<'_>) {
        let (mut position, calendar) = (self.tcp.lookahead.cursor.max(due.start), &self.arrivals.near_packets);
        let mut packet = self.find_packet(due, position);
        if packet.is_none()
            && let Some(tick) = calendar.find_tick_after(position.tick, due.start.tick)
        {
            (position, packet) =
                (Position { tick, index: 0 }, calendar.get_entries(tick).first().map(|arrival| &arrival.packet));
            prefetch_lines(calendar.get_entries(tick + 2), 2);
        }
        let index = position.index + usize::from(packet.inspect(|&packet| prefetch_lines(&**packet, 2)).is_some());
        let lookahead = &mut self.tcp.lookahead;
        lookahead.positions[lookahead.get_pipeline_index(0)] = position;
        lookahead.cursor = Position { index, ..position };
    }

    #[inline(always)]
    fn prefetch_receiving_socket(&mut self, due: DuePackets<'_>) {
        let (lookahead, index) = (&self.tcp.lookahead, self.tcp.lookahead.get_pipeline_index(1));
        let mut segment = ExpectedSegment { socket_index: NO_INDEX, ..Default::default() };
        if let Some(packet) = self.find_packet(due, lookahead.positions[index])
            && packet.protocol == Protocol::Tcp
        {
            let (header, socket_index) = (packet.decode_segment_header(), packet.flow.0);
            let starts_burst = lookahead.segments[index.wrapping_sub(1) % PIPELINE_LENGTH].socket_index != socket_index;
            self.tcp.prefetch_socket(TcpSocketId(socket_index));
            for host in [packet.source_host, packet.destination_host] {
                prefetch_lines(self.hosts.interfaces.as_ptr().wrapping_add(host.0 as usize), 1);
            }
            packet.get_block().inspect(|data| data.prefetch_reference_count());
            segment = ExpectedSegment {
                acknowledgment: header.acknowledgment,
                socket_index,
                has_block: header.sack_offsets != [0; 2],
                wakes_reader: starts_burst & (packet.get_data_length() > 0),
            };
        }
        self.tcp.lookahead.segments[index] = segment;
    }

    #[inline(always)]
    fn prefetch_reader(&self, executor: &mut Executor) {
        let Some((segment, socket)) = self.tcp.get_expected_segment(3) else { return };
        socket.connection.prefetch_acknowledged_packets(segment.acknowledgment);
        if segment.wakes_reader {
            executor.prefetch_whole_task(socket.hints.reader_slot_index);
            socket.readers.prefetch_waker();
            if let Some(output) = self.tcp.sockets.get(socket.hints.output_socket.0 as usize) {
                executor.prefetch_slot(output.hints.writer_slot_index);
                prefetch_lines(
                    self.hosts.interfaces.as_ptr().wrapping_add(output.route.destination_host.0 as usize),
                    1,
                );
            }
        }
    }
}

#[inline(always)]
fn prefetch_bytes(address: usize, length: usize) {
    prefetch_lines(address as *const u8, length.min(MAX_PREFETCHED_LENGTH).div_ceil(CACHE_LINE_SIZE) + 1);
}
