//! Moves packets between shards, as bytes.
//!
//! A batch is a sequence of records, each padded to a multiple of `RECORD_ALIGNMENT`. Only the shards of one run read it,
//! so it has the layout of this build.
#![allow(unsafe_code)]

use super::Network;
use super::announcements::Announcement;
use super::arrivals::Arrival;
use super::packet::{Packet, PacketHeader};
use crate::timeline::Timeline;
use relaysim_model::{HostId, SegmentHeader};
use relaysim_prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use std::mem::MaybeUninit;
use std::net::{IpAddr, Ipv6Addr};

const RECORD_ALIGNMENT: usize = CACHE_LINE_SIZE;
/// An export prefetches a packet this many packets early, and an import this many bytes.
const EXPORT_PREFETCH_DISTANCE: usize = 4;
const IMPORT_PREFETCH_DISTANCE: usize = 2048;
/// No arrival has these keys, which mark the other kinds of records.
const ANNOUNCEMENT_KEY: u64 = u64::MAX;
const ADDRESSES_KEY: u64 = u64::MAX - 1;
const BURST_KEY: u64 = u64::MAX - 2;

/// The start of a record. That of a packet is its `Arrival::order_key` and its header, and is followed by its payload.
#[derive(Clone, Copy)]
#[repr(C)]
struct Record<T> {
    key: u64,
    body: T,
}

const _: () = assert!(size_of::<Record<PacketHeader>>() == RECORD_ALIGNMENT);
const _: () = assert!(size_of::<Record<(u64, Announcement)>>() <= RECORD_ALIGNMENT);

/// The source and the destination of the next packet, if either was interned after set-up, and so differs between shards.
type AddressPair = [Ipv6Addr; 2];

/// Describes the data of the next packet, which follows this record. That of the packet then has only a segment header.
#[derive(Clone, Copy)]
struct BurstLayout {
    length: usize,
    segment_size: u32,
}

#[derive(Default)]
struct Outbox {
    arrivals: Vec<Arrival>,
    /// Each with the tick at which it takes effect.
    announcements: Vec<(u64, Announcement)>,
}

#[derive(Default)]
pub(super) struct Exchange {
    local_shard: u8,
    /// By shard. It is empty in a run without shards.
    outboxes: Vec<Outbox>,
    /// The addresses that had been interned when the shards were assigned.
    common_address_count: u32,
    /// The first use of a feature that hosts of different shards cannot share.
    conflict: Option<String>,
}

impl Exchange {
    pub(super) fn is_sharded(&self) -> bool {
        self.outboxes.len() > 1
    }

    pub(super) fn record_conflict(&mut self, describe: impl FnOnce() -> String) {
        if self.is_sharded() {
            self.conflict.get_or_insert_with(describe);
        }
    }

    #[inline]
    pub(super) fn add_arrival(&mut self, shard: u8, arrival: Arrival) {
        self.outboxes[usize::from(shard)].arrivals.push(arrival);
    }

    pub(super) fn broadcast_announcement(&mut self, tick: u64, announcement: Announcement) {
        let outboxes =
            self.outboxes.iter_mut().enumerate().filter(|&(shard, _)| shard != usize::from(self.local_shard));
        outboxes.for_each(|(_, outbox)| outbox.announcements.push((tick, announcement)));
    }
}

struct BatchWriter<'a> {
    buffer: &'a mut [MaybeUninit<u8>],
    length: usize,
}

impl BatchWriter<'_> {
    /// Returns `None` if the record does not fit.
    #[inline(always)]
    fn write_record<T: Copy>(&mut self, key: u64, body: T, parts: [&[u8]; 2]) -> Option<()> {
        let size = (size_of::<Record<T>>() + parts[0].len() + parts[1].len()).next_multiple_of(RECORD_ALIGNMENT);
        let (start, payload) =
            self.buffer.get_mut(self.length..self.length + size)?.split_at_mut(size_of::<Record<T>>());
        // SAFETY: `start` has the size of the value.
        unsafe { start.as_mut_ptr().cast::<Record<T>>().write_unaligned(Record { key, body }) };
        let (first, second) = payload.split_at_mut(parts[0].len());
        first.write_copy_of_slice(parts[0]);
        if !parts[1].is_empty() {
            second[..parts[1].len()].write_copy_of_slice(parts[1]);
        }
        self.length += size;
        Some(())
    }
}

/// # Safety
/// `bytes` must start with a `Record<T>` that [`BatchWriter`] has written.
#[inline(always)]
unsafe fn read_record<T: Copy>(bytes: &[u8]) -> Record<T> {
    // SAFETY: the slice has the size of the value, and the caller guarantees its type.
    unsafe { bytes[..size_of::<Record<T>>()].as_ptr().cast::<Record<T>>().read_unaligned() }
}

impl Network {
    #[inline(always)]
    pub(super) fn is_remote(&self, host: HostId) -> bool {
        self.hosts.get_interface(host).shard != self.exchange.local_shard
    }

    /// Makes this the network of `local_shard`. `host_shards` must keep the groups of [`Self::group_hosts`] together.
    pub(crate) fn assign_shards(&mut self, host_shards: &[u8], local_shard: u8) {
        self.hosts.interfaces.iter_mut().zip(host_shards).for_each(|(interface, &shard)| interface.shard = shard);
        let last_shard = host_shards.iter().copied().fold(local_shard, u8::max);
        let outboxes = (0..=last_shard).map(|_| Outbox::default()).collect();
        self.exchange = Exchange { local_shard, outboxes, common_address_count: self.addresses.len(), conflict: None };
    }

    /// Describes a use, since the previous call, of a feature that needs all hosts in one shard.
    #[inline]
    pub(crate) fn take_shard_conflict(&mut self) -> Option<String> {
        self.exchange.conflict.take()
    }

    /// Moves everything that waits for `shard` to `buffer`. Returns the length of the batch, and the first tick at which
    /// it has an effect or `u64::MAX`. If it does not fit, returns `None` and keeps it.
    pub(crate) fn export_packets(
        &mut self,
        timeline: &Timeline,
        shard: u8,
        buffer: &mut [MaybeUninit<u8>],
    ) -> Option<(usize, u64)> {
        let Some(outbox) = self.exchange.outboxes.get_mut(usize::from(shard)) else { return Some((0, u64::MAX)) };
        if outbox.arrivals.is_empty() && outbox.announcements.is_empty() {
            return Some((0, u64::MAX));
        }
        let (mut writer, mut first_ns) = (BatchWriter { buffer, length: 0 }, None::<u64>);
        for &announcement in &outbox.announcements {
            writer.write_record(ANNOUNCEMENT_KEY, announcement, [&[]; 2])?;
        }
        for (index, Arrival { order_key, packet }) in outbox.arrivals.iter().enumerate() {
            outbox.arrivals.get(index + 2 * EXPORT_PREFETCH_DISTANCE).inspect(|next| next.packet.prefetch_header());
            outbox.arrivals.get(index + EXPORT_PREFETCH_DISTANCE).inspect(|next| next.packet.prefetch_payload());
            first_ns = Some(first_ns.map_or(packet.scheduled_ns, |first_ns| first_ns.min(packet.scheduled_ns)));
            let addresses = [packet.source_address, packet.destination_address];
            if addresses.iter().any(|address| address.0 >= self.exchange.common_address_count) {
                let ips: AddressPair = addresses.map(|address| match self.addresses.get_ip(address) {
                    IpAddr::V4(ip) => ip.to_ipv6_mapped(),
                    IpAddr::V6(ip) => ip,
                });
                writer.write_record(ADDRESSES_KEY, ips, [&[]; 2])?;
            }
            let mut data = packet.get_block().map_or(&[][..], |data| data);
            if packet.is_burst() {
                let layout = BurstLayout { length: data.len(), segment_size: packet.get_data_length() as u32 };
                writer.write_record(BURST_KEY, layout, [std::mem::take(&mut data), &[]])?;
            }
            writer.write_record(*order_key, **packet, [packet.payload(), data])?;
        }
        let ticks = outbox.announcements.drain(..).map(|(tick, _)| tick);
        let first_tick = ticks.chain(first_ns.map(|time_ns| timeline.clock.round_up_to_tick(time_ns))).min();
        outbox.arrivals.clear();
        Some((writer.length, first_tick.unwrap_or(u64::MAX)))
    }

    /// Schedules the packets of a batch, each of which must arrive after the current tick.
    ///
    /// # Safety
    /// `batch` must be one that [`Self::export_packets`] has written for this shard, in the same run.
    pub(crate) unsafe fn import_packets(&mut self, timeline: &mut Timeline, batch: &[u8]) {
        let (mut offset, mut prefetch_offset, mut addresses, mut burst_data) = (0, 0, None, None);
        let check_tick = |timeline: &Timeline, tick| {
            let current_tick = timeline.clock.get_current_tick();
            assert!(tick > current_tick, "a record for tick {tick} reached a shard at tick {current_tick}");
        };
        while offset < batch.len() {
            while prefetch_offset < batch.len().min(offset + IMPORT_PREFETCH_DISTANCE) {
                prefetch_lines(&batch[prefetch_offset], 1);
                prefetch_offset += CACHE_LINE_SIZE;
            }
            let bytes = &batch[offset..];
            offset += RECORD_ALIGNMENT;
            // SAFETY: every record starts with a key, which determines the type of its body.
            match unsafe { read_record::<()>(bytes) }.key {
                ANNOUNCEMENT_KEY => {
                    // SAFETY: as above.
                    let (tick, announcement) = unsafe { read_record::<(u64, Announcement)>(bytes) }.body;
                    check_tick(timeline, tick);
                    self.announcements.entry(tick).or_default().push(announcement);
                }
                ADDRESSES_KEY => {
                    // SAFETY: as above.
                    let ips = unsafe { read_record::<AddressPair>(bytes) }.body;
                    addresses = Some(ips.map(|ip| self.addresses.intern_address(timeline, ip.to_canonical()).id));
                }
                BURST_KEY => {
                    // SAFETY: as above.
                    let BurstLayout { length, segment_size } = unsafe { read_record(bytes) }.body;
                    let record = &bytes[..size_of::<Record<BurstLayout>>() + length];
                    burst_data = Some(self.import_burst_data(&record[record.len() - length..], segment_size));
                    offset += record.len().next_multiple_of(RECORD_ALIGNMENT) - RECORD_ALIGNMENT;
                    prefetch_offset = prefetch_offset.max(offset);
                }
                order_key => {
                    // SAFETY: as above.
                    let mut header = unsafe { read_record::<PacketHeader>(bytes) }.body;
                    if let Some(addresses) = addresses.take() {
                        [header.source_address, header.destination_address] = addresses;
                    }
                    let tick = timeline.clock.round_up_to_tick(header.scheduled_ns);
                    check_tick(timeline, tick);
                    let length = if burst_data.is_some() { SegmentHeader::LENGTH } else { header.length.into() };
                    let payload = &bytes[RECORD_ALIGNMENT..][..length];
                    let packet = match burst_data.take() {
                        Some(data) => {
                            let (segment_header, _) = SegmentHeader::decode(payload).expect("a shard has encoded it");
                            Packet::with_block(header, &segment_header, data)
                        }
                        None => Packet::new(header, payload),
                    };
                    self.arrivals.schedule_arrival(timeline, tick, Arrival { order_key, packet });
                    offset += length.next_multiple_of(RECORD_ALIGNMENT);
                }
            }
        }
    }
}
