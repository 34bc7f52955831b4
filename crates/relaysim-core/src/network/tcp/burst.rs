//! Consecutive segments that arrive together travel as one packet. Each still has its own events and random draws, so a
//! run is the same as with separate packets (journal/tcp-data-blocks.md).

use super::TcpSocketId;
use crate::executor::Executor;
use crate::network::Network;
use crate::network::data_block::BlockSlice;
use crate::network::link::Transit;
use crate::network::packet::{Packet, PacketHeader, combine_hashes, hash_segment_header};
use crate::network::route::Route;
use crate::network::transit::{Addressing, FastPath};
use crate::timeline::Timeline;
use relaysim_model::{Protocol, SegmentHeader};
use relaysim_prefetch::FlowKey;

/// Segments that have been sent with the same delay, and are not yet scheduled.
struct PendingBurst {
    header: PacketHeader,
    sequence: u64,
    delay_ns: u64,
    length: usize,
}

impl Network {
    /// Sends each segment of `burst`, which must have a block.
    #[inline(never)]
    pub(super) fn transmit_burst(
        &mut self,
        timeline: &mut Timeline,
        path: Option<&FastPath>,
        route: Route,
        peer_hint: TcpSocketId,
        addressing: Addressing,
        burst: &Packet,
    ) {
        let (first_header, data) = (burst.decode_segment_header(), burst.get_block().expect("the packet has a block"));
        let mut remaining_data = data.clone();
        let mut create_packet = |header: PacketHeader, sequence, length| {
            let header = PacketHeader { flow: FlowKey(peer_hint.0), ..header };
            Packet::with_block(header, &SegmentHeader { sequence, ..first_header }, remaining_data.split_prefix(length))
        };
        let (mut sequence, mut pending) = (first_header.sequence, None::<PendingBurst>);
        for (segment, data_hash) in data.list_segments() {
            let (segment_header, length) = (SegmentHeader { sequence, ..first_header }, segment.len());
            let hash = combine_hashes(hash_segment_header(&segment_header), data_hash);
            let parts = [&segment_header.encode(), segment];
            let header = self.record_hashed_send(timeline, Protocol::Tcp, route, addressing, parts, hash);
            let transit = path.map(|path| self.draw_fast_path_transit(path));
            let single_delay_ns = match transit {
                Some(Ok(Transit { delay_ns, duplicate_offset_ns: None })) => Some(delay_ns),
                _ => None,
            };
            if let Some(ended) = pending.take_if(|pending| Some(pending.delay_ns) != single_delay_ns) {
                self.schedule_arrival(
                    timeline,
                    create_packet(ended.header, ended.sequence, ended.length),
                    ended.delay_ns,
                );
            }
            match single_delay_ns {
                Some(delay_ns) => {
                    pending.get_or_insert(PendingBurst { header, sequence, delay_ns, length: 0 }).length += length
                }
                None => self.transmit_out_of_line(timeline, create_packet(header, sequence, length), transit),
            }
            sequence += length as u64;
        }
        if let Some(ended) = pending {
            self.schedule_arrival(timeline, create_packet(ended.header, ended.sequence, ended.length), ended.delay_ns);
        }
    }

    /// Returns the data of a burst that another shard has sent.
    #[inline]
    pub(in crate::network) fn import_burst_data(&mut self, segments: &[u8], segment_size: u32) -> BlockSlice {
        self.tcp.effects.block_pool.import_block(segments, segment_size)
    }

    /// Receives all segments of `burst` but the last, which remains in it.
    #[inline(never)]
    pub(in crate::network) fn receive_leading_segments(
        &mut self,
        timeline: &mut Timeline,
        executor: &mut Executor,
        burst: &mut Packet,
    ) {
        while let Some(segment) = burst.split_first_segment() {
            self.tcp.prefetch_burst_segment(burst);
            self.receive_packet(timeline, executor, segment);
        }
    }
}
