//! Delivers a tick's packets, and prefetches what they and their readers will use.
//!
//! Each step of prefetching reads what the previous one has loaded. It is applied to a batch of packets, so that their
//! cache misses overlap. If a tick has few packets, the batch includes the next ticks (journal/fine-resolution.md).
//! Segments have more steps, and a pipeline of their own.

use super::Network;
use super::arrivals::Arrival;
use super::moment::Phase;
use super::packet::Packet;
use crate::executor::Executor;
use crate::timeline::Timeline;
use relaysim_prefetch::{PREDICTION_BATCH_LENGTH, prefetch_lines};
use smallvec::SmallVec;

/// A longer batch would overlook more of the packets that are sent into its ticks.
const MIN_LOOKAHEAD_LENGTH: usize = 24;
const MAX_LOOKAHEAD_LENGTH: usize = 128;
/// In such a batch, a task is prefetched this many packets early, because it runs right after its packet has arrived.
const TASK_PREFETCH_DISTANCE: usize = 2;
/// The processor drops a part of a batch's prefetches, so each header is prefetched again this many packets early.
const HEADER_PREFETCH_DISTANCE: usize = 16;
/// The addresses and interfaces of fewer hosts stay in the cache.
const MIN_PREFETCHED_HOST_COUNT: usize = 1024;

impl Network {
    #[inline]
    pub(crate) fn receive_due_packets(&mut self, timeline: &mut Timeline, executor: &mut Executor) {
        if !self.arrivals.due_packets.is_empty() {
            self.receive_packet_batches(timeline, executor);
        }
        self.arrivals.start_phase(Phase::Faults);
    }

    #[inline(never)]
    fn receive_packet_batches(&mut self, timeline: &mut Timeline, executor: &mut Executor) {
        self.arrivals.sort_due_packets();
        let mut packets = std::mem::take(&mut self.arrivals.due_packets);
        let (tick, packet_count) = (timeline.clock.get_current_tick(), packets.len());
        if tick > self.arrivals.prefetched_tick
            && packet_count < MIN_LOOKAHEAD_LENGTH
            && (executor.prefetcher.start_batch() || self.udp.is_prefetched() || executor.prefetcher.history.has_flows)
        {
            self.arrivals.prefetched_tick = self.prefetch_next_ticks(timeline, executor, &packets, tick);
        }
        let is_prefetched = tick <= self.arrivals.prefetched_tick;
        let mut remaining = packets.drain(..);
        while remaining.len() > 0 {
            if !is_prefetched {
                let batch = remaining.as_slice().iter().take(PREDICTION_BATCH_LENGTH);
                self.prefetch_packet_batch(timeline, executor, batch.map(|arrival| &arrival.packet));
            }
            for _ in 0..PREDICTION_BATCH_LENGTH {
                self.advance_tcp_lookahead(executor, tick, packet_count - remaining.len(), remaining.as_slice());
                let Some(Arrival { mut packet, .. }) = remaining.next() else { break };
                remaining.as_slice().get(HEADER_PREFETCH_DISTANCE).inspect(|arrival| arrival.packet.prefetch_header());
                executor.prefetch_predicted_task();
                if executor.prefetcher.history.has_flows {
                    executor.prefetcher.history.prefetch_accesses(packet.flow.0);
                }
                if packet.is_burst() {
                    self.receive_leading_segments(timeline, executor, &mut packet);
                }
                self.receive_packet(timeline, executor, packet);
            }
        }
        drop(remaining);
        self.arrivals.due_packets = packets;
        if !self.queues.ingress_packets.is_empty() {
            self.enqueue_ingress_packets(timeline, executor);
        }
    }

    #[inline(always)]
    pub(crate) fn prefetch_interface(&self, host: relaysim_model::HostId) {
        prefetch_lines(self.hosts.interfaces.as_ptr().wrapping_add(host.0 as usize), 1);
    }

    /// Prefetches for `due_packets` and for the packets of the following ticks. Returns the last of those ticks.
    #[inline(never)]
    fn prefetch_next_ticks(
        &self,
        timeline: &Timeline,
        executor: &mut Executor,
        due_packets: &[Arrival],
        current_tick: u64,
    ) -> u64 {
        let (calendar, mut tick) = (&self.arrivals.near_packets, current_tick);
        let mut batch =
            SmallVec::<[_; MAX_LOOKAHEAD_LENGTH]>::from_iter(due_packets.iter().map(|arrival| &arrival.packet));
        while batch.len() < MIN_LOOKAHEAD_LENGTH
            && let Some(next_tick) = calendar.find_tick_after(tick, current_tick)
            && let packets = calendar.get_entries(next_tick)
            && batch.len() + packets.len() <= MAX_LOOKAHEAD_LENGTH
        {
            packets.iter().for_each(|arrival| batch.push(&arrival.packet));
            tick = next_tick;
        }
        self.prefetch_packet_batch(timeline, executor, batch.iter().copied());
        (0..TASK_PREFETCH_DISTANCE).for_each(|_| executor.prefetch_predicted_task());
        tick
    }

    #[inline(always)]
    fn prefetch_packet_batch<'a>(
        &self,
        timeline: &Timeline,
        executor: &mut Executor,
        packets: impl Iterator<Item = &'a Packet> + Clone,
    ) {
        packets.clone().for_each(Packet::prefetch_header);
        if executor.prefetcher.history.has_flows {
            packets.clone().for_each(|packet| executor.prefetcher.history.prefetch_record(packet.flow.0));
        }
        let predicts_tasks = executor.prefetcher.start_batch();
        if predicts_tasks {
            for packet in packets.clone() {
                executor.prefetcher.prefetch_flow(packet.flow);
                prefetch_lines(self.hosts.interfaces.as_ptr().wrapping_add(packet.destination_host.0 as usize), 1);
            }
        }
        if self.hosts.interfaces.len() >= MIN_PREFETCHED_HOST_COUNT {
            for packet in packets.clone() {
                self.addresses.prefetch_entry(packet.source_address);
                self.addresses.prefetch_entry(packet.destination_address);
                timeline.trace.prefetch_chain(packet.destination_host);
                prefetch_lines(self.hosts.interfaces.as_ptr().wrapping_add(packet.destination_host.0 as usize), 1);
            }
        }
        self.prefetch_udp_sockets(executor, packets.clone());
        if predicts_tasks {
            executor.predict_woken_tasks(packets.map(|packet| {
                let interface = self.hosts.get_interface(packet.destination_host);
                self.udp.prefetch_primary_socket(interface);
                self.nat.prefetch_mapping(interface.recent_mapping);
                packet.flow
            }));
        }
    }
}
