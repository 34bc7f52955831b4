//! A packet is one allocation, its header followed by its payload, so one address is enough to prefetch it.
//!
//! The exception is a part of a long TCP write, which has a [`BlockSlice`] instead of its data. If that has several
//! segments, the packet is a burst, and its headers are those of the first. A burst is split before it is received.
#![allow(unsafe_code)]

use super::data_block::BlockSlice;
use super::moment::Moment;
use crate::trace::{concatenate_and_hash, copy_and_hash, hash_payload};
use relaysim_model::{AddressId, Endpoint, HostId, Protocol, SegmentHeader};
use relaysim_prefetch::{CACHE_LINE_SIZE, FlowKey, prefetch_lines};
use std::alloc;
use std::alloc::Layout;
use std::mem::MaybeUninit;
use std::ops::{Deref, Range};
use std::ptr::NonNull;

/// The hardware prefetcher continues from there.
const MAX_PREFETCH_OFFSET: usize = size_of::<PacketHeader>() + 1500;
/// A [`BlockSlice`] follows the segment header, at this offset in the packet.
const BLOCK_SLICE_OFFSET: usize =
    (size_of::<PacketHeader>() + SegmentHeader::LENGTH).next_multiple_of(align_of::<BlockSlice>());
const BLOCK_PACKET_LAYOUT: Layout =
    get_layout((BLOCK_SLICE_OFFSET + size_of::<BlockSlice>() - size_of::<PacketHeader>()) as u16);
/// The bits of a traffic class that hold the ECN codepoint. Both together mean "congestion experienced".
pub(super) const ECN_MASK: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PacketMode {
    Unicast,
    /// Unicast, and dropped if it exceeds the MTU.
    DontFragment,
    /// One host's copy of a broadcast or multicast datagram.
    Group,
    /// As `Group`, and dropped if it exceeds the MTU.
    DontFragmentGroup,
    /// Unicast, from a kernel to the incarnation whose packet has provoked it.
    Reply,
}

/// The index of a packet's `Send` event in its source's shard, and the low bits of an incarnation number.
///
/// That is the number of the sender or, for a `Reply`, of the addressee. It is 0 for a host without a process.
#[derive(Clone, Copy, Default)]
pub(super) struct Origin(u64);

impl Origin {
    /// That of the index in a trace record.
    const INDEX_WIDTH: u32 = 40;

    #[inline(always)]
    pub(super) fn new(send_index: u64, incarnation: u32) -> Self {
        Self(send_index << (64 - Self::INDEX_WIDTH) | u64::from(incarnation) & u64::MAX >> Self::INDEX_WIDTH)
    }

    #[inline(always)]
    pub(super) fn get_incarnation(self) -> u32 {
        (self.0 & u64::MAX >> Self::INDEX_WIDTH) as u32
    }

    /// Returns the incarnation number unless it is 0 or `live_incarnation`.
    pub(super) fn find_other_incarnation(self, live_incarnation: u32) -> Option<u32> {
        Some(self.get_incarnation())
            .filter(|number| ![0, Self::new(0, live_incarnation).get_incarnation()].contains(number))
    }

    #[inline(always)]
    fn get_send_index(self) -> u64 {
        self.0 >> (64 - Self::INDEX_WIDTH)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PayloadStorage {
    /// The payload follows the header.
    Inline,
    /// As `Inline`, and both a [`Packet`] and a [`SharedPayload`] own the allocation.
    Shared,
    /// A segment header and a [`BlockSlice`] follow the header.
    Block,
}

#[derive(Clone, Copy)]
pub(crate) struct PacketHeader {
    pub(super) origin: Origin,
    /// In the queue of a UDP socket, it is replaced by [`Self::get_arrival_ns`].
    pub(super) send_moment: Moment,
    pub(super) scheduled_ns: u64,
    pub(super) source_address: AddressId,
    pub(super) destination_address: AddressId,
    pub(super) source_port: u16,
    pub(super) destination_port: u16,
    pub(super) source_host: HostId,
    pub(crate) destination_host: HostId,
    /// For TCP, the index of the socket that will probably receive the packet or, in a SYN, that of its sender.
    pub(crate) flow: FlowKey,
    pub(super) length: u16,
    pub(super) protocol: Protocol,
    pub(super) mode: PacketMode,
    /// The DSCP and the ECN codepoint of a datagram.
    pub(super) traffic_class: u8,
    /// The TTL, or `u8::MAX` if that cannot expire.
    pub(super) hop_limit: u8,
    /// Whether this is one host's copy of a packet without a NAT mapping. Only the host that gets the mapping receives it.
    pub(super) is_candidate_copy: bool,
    /// It is ignored in a copy of the header.
    pub(super) storage: PayloadStorage,
}

const _: () = assert!(size_of::<PacketHeader>() == 56);

impl PacketHeader {
    /// The header of a packet that has not been sent.
    #[inline(always)]
    pub(super) fn new(protocol: Protocol, length: u16) -> Self {
        Self {
            origin: Origin::default(),
            send_moment: Moment::default(),
            scheduled_ns: 0,
            source_address: AddressId(0),
            destination_address: AddressId(0),
            source_port: 0,
            destination_port: 0,
            source_host: HostId(0),
            destination_host: HostId(0),
            flow: FlowKey::default(),
            length,
            protocol,
            mode: PacketMode::Unicast,
            traffic_class: 0,
            hop_limit: u8::MAX,
            is_candidate_copy: false,
            storage: PayloadStorage::Inline,
        }
    }

    #[inline(always)]
    pub(super) fn get_send_index(&self) -> u64 {
        self.origin.get_send_index()
    }

    /// Returns the virtual time that [`Packet::set_arrival_time`] has stored.
    #[inline(always)]
    pub(super) fn get_arrival_ns(&self) -> u64 {
        self.send_moment.0
    }

    #[inline]
    pub(super) fn is_group(&self) -> bool {
        matches!(self.mode, PacketMode::Group | PacketMode::DontFragmentGroup)
    }

    #[inline]
    pub(super) fn is_ecn_capable(&self) -> bool {
        self.traffic_class & ECN_MASK != 0
    }

    #[inline]
    pub(super) fn source(&self) -> Endpoint {
        Endpoint { address: self.source_address, port: self.source_port }
    }

    #[inline]
    pub(super) fn destination(&self) -> Endpoint {
        Endpoint { address: self.destination_address, port: self.destination_port }
    }
}

/// Owns a header and the `length` payload bytes that belong to it, which are immutable.
pub(crate) struct Packet(NonNull<PacketHeader>);

/// A TCP packet whose addresses [`Packet::with_header`] sets when it is sent.
pub(super) struct OutgoingSegment {
    pub(super) packet: Packet,
    /// Unused if the packet has a block, which stores a hash per segment.
    pub(super) payload_hash: u64,
}

/// A reference to the payload of a TCP packet, which its sender keeps for retransmission.
///
/// Dropping it writes to the header, so it must not be dropped while its packet is borrowed.
pub(super) struct SharedPayload {
    allocation: NonNull<PacketHeader>,
    length: u16,
}

#[inline]
const fn get_layout(payload_length: u16) -> Layout {
    let last_offset = size_of::<PacketHeader>() - 1 + payload_length as usize;
    // `next_multiple_of` compiles to a branch.
    match Layout::from_size_align((last_offset | (CACHE_LINE_SIZE - 1)) + 1, CACHE_LINE_SIZE) {
        Ok(layout) => layout,
        Err(_) => panic!("the size is below 128 KiB"),
    }
}

/// # Safety
/// `allocation` must be a packet with at least `length` payload bytes after its header, and must outlive the result.
#[inline(always)]
unsafe fn get_payload<'a>(allocation: NonNull<PacketHeader>, length: u16) -> &'a [u8] {
    // SAFETY: the payload follows the header, and is initialized and immutable.
    unsafe { std::slice::from_raw_parts(allocation.add(1).cast().as_ptr(), length.into()) }
}

/// Returns the payload bytes that follow the header, and the slice that has the others.
///
/// # Safety
/// `allocation` must be a packet, and must outlive the result.
#[inline(always)]
unsafe fn get_storage<'a>(allocation: NonNull<PacketHeader>) -> (&'a [u8], Option<&'a BlockSlice>) {
    // SAFETY: `storage` tells what follows the header.
    unsafe {
        if allocation.as_ref().storage != PayloadStorage::Block {
            return (get_payload(allocation, allocation.as_ref().length), None);
        }
        let slice = allocation.byte_add(BLOCK_SLICE_OFFSET).cast().as_ref();
        (get_payload(allocation, SegmentHeader::LENGTH as u16), Some(slice))
    }
}

/// Returns an allocation with `layout`, of which only `header` is initialized.
#[inline(always)]
fn allocate_header(header: PacketHeader, layout: Layout) -> NonNull<PacketHeader> {
    assert!(layout.size() >= size_of::<PacketHeader>() && layout.align() == CACHE_LINE_SIZE);
    // SAFETY: the layout is not empty, and suits a header.
    unsafe {
        let Some(pointer) = NonNull::new(alloc::alloc(layout).cast::<PacketHeader>()) else {
            alloc::handle_alloc_error(layout)
        };
        pointer.write(header);
        pointer
    }
}

/// Gives up one reference to an allocation, and frees it with the last.
///
/// # Safety
/// The caller must own the reference, and the header must not be borrowed.
#[inline(always)]
unsafe fn release_allocation(mut allocation: NonNull<PacketHeader>) {
    // SAFETY: the header is initialized, and gives the layout of `alloc`.
    unsafe {
        match allocation.as_ref().storage {
            PayloadStorage::Inline => {
                alloc::dealloc(allocation.as_ptr().cast(), get_layout(allocation.as_ref().length))
            }
            PayloadStorage::Shared => allocation.as_mut().storage = PayloadStorage::Inline,
            PayloadStorage::Block => free_block_packet(allocation),
        }
    }
}

/// # Safety
/// The caller must own `allocation`, whose storage must be `Block`.
#[inline(never)]
unsafe fn free_block_packet(allocation: NonNull<PacketHeader>) {
    // SAFETY: `Packet::with_block` initialized the slice, and allocated with this layout.
    unsafe {
        allocation.byte_add(BLOCK_SLICE_OFFSET).cast::<BlockSlice>().drop_in_place();
        alloc::dealloc(allocation.as_ptr().cast(), BLOCK_PACKET_LAYOUT);
    }
}

/// Hashing the encoded bytes would load words that span two stores, and so wait for the previous packet's stores.
#[inline(always)]
pub(super) fn hash_segment_header(header: &SegmentHeader) -> u64 {
    hash_payload(header.to_words().map(u64::to_le_bytes).as_flattened())
}

#[inline(always)]
pub(super) fn combine_hashes(header_hash: u64, data_hash: u64) -> u64 {
    header_hash.rotate_left(21) ^ data_hash
}

impl Packet {
    #[inline]
    pub(super) fn new(header: PacketHeader, payload: &[u8]) -> Self {
        // SAFETY: the copy initializes the whole payload, or panics if the lengths differ.
        unsafe { Self::allocate(header, |target| _ = target.write_copy_of_slice(payload)) }
    }

    /// # Safety
    /// `initialize_payload` must initialize all of its argument.
    #[inline(always)]
    unsafe fn allocate(header: PacketHeader, initialize_payload: impl FnOnce(&mut [MaybeUninit<u8>])) -> Self {
        let pointer =
            allocate_header(PacketHeader { storage: PayloadStorage::Inline, ..header }, get_layout(header.length));
        // SAFETY: the allocation has room for the payload.
        initialize_payload(unsafe {
            std::slice::from_raw_parts_mut(pointer.add(1).cast().as_ptr(), header.length.into())
        });
        Self(pointer)
    }

    /// Returns the segments of `data`, of which the first has `header` and `segment_header`.
    #[inline(always)]
    pub(super) fn with_block(header: PacketHeader, segment_header: &SegmentHeader, data: BlockSlice) -> Self {
        let length = (SegmentHeader::LENGTH + data.get_first_segment_length()) as u16;
        let pointer =
            allocate_header(PacketHeader { storage: PayloadStorage::Block, length, ..header }, BLOCK_PACKET_LAYOUT);
        // SAFETY: the layout has room for both values, at aligned offsets.
        unsafe {
            pointer.add(1).cast().write(segment_header.encode());
            pointer.byte_add(BLOCK_SLICE_OFFSET).cast().write(data);
        }
        Self(pointer)
    }

    /// Returns a UDP packet, whose addresses [`Self::with_header`] sets, and the hash of `payload`.
    #[inline(always)]
    pub(crate) fn create_datagram(payload: &[u8]) -> (Self, u64) {
        let (header, mut payload_hash) = (PacketHeader::new(Protocol::Udp, payload.len() as u16), 0);
        // SAFETY: the copy initializes the whole payload, or panics if the lengths differ.
        let packet = unsafe {
            Self::allocate(
                header,
                #[inline(always)]
                |target| payload_hash = copy_and_hash(payload, target),
            )
        };
        (packet, payload_hash)
    }

    /// Creates a TCP packet whose data is the concatenation of `parts`.
    #[inline(always)]
    pub(super) fn create_segment(segment_header: &SegmentHeader, parts: [&[u8]; 2]) -> OutgoingSegment {
        let header = PacketHeader::new(Protocol::Tcp, (SegmentHeader::LENGTH + parts[0].len() + parts[1].len()) as u16);
        let mut payload_hash = 0;
        let initialize_payload = |target: &mut [MaybeUninit<u8>]| {
            let (header_target, data_target) = target.split_at_mut(SegmentHeader::LENGTH);
            header_target.write_copy_of_slice(&segment_header.encode());
            payload_hash = hash_segment_header(segment_header);
            if !parts[1].is_empty() {
                payload_hash = combine_hashes(payload_hash, concatenate_and_hash(parts, data_target));
            } else if !parts[0].is_empty() {
                payload_hash = combine_hashes(payload_hash, copy_and_hash(parts[0], data_target));
            }
        };
        // SAFETY: the two targets cover the payload, and each copy initializes all of its target.
        let packet = unsafe { Self::allocate(header, initialize_payload) };
        OutgoingSegment { packet, payload_hash }
    }

    /// As [`Self::create_segment`], for one or more segments that are not copied.
    #[inline(always)]
    pub(super) fn create_burst(segment_header: &SegmentHeader, data: BlockSlice) -> OutgoingSegment {
        let packet = Self::with_block(PacketHeader::new(Protocol::Tcp, 0), segment_header, data);
        OutgoingSegment { packet, payload_hash: 0 }
    }

    #[inline(always)]
    pub(super) fn is_burst(&self) -> bool {
        self.get_block().is_some_and(|data| data.len() > self.get_data_length())
    }

    /// Removes the first segment of a burst, and returns it.
    #[inline(always)]
    pub(super) fn split_first_segment(&mut self) -> Option<Self> {
        if !self.is_burst() {
            return None;
        }
        let (mut segment_header, length) = (self.decode_segment_header(), self.get_data_length());
        // SAFETY: a burst has a slice, and `self` is the only owner of its allocation.
        let data = unsafe { self.0.byte_add(BLOCK_SLICE_OFFSET).cast::<BlockSlice>().as_mut() };
        let first = Self::with_block(**self, &segment_header, data.split_prefix(length));
        segment_header.sequence += length as u64;
        // SAFETY: as above. The layout of a packet with a block does not depend on its length.
        unsafe {
            self.0.as_mut().length = (SegmentHeader::LENGTH + data.get_first_segment_length()) as u16;
            self.0.as_mut().origin = Origin::new(first.get_send_index() + 1, first.origin.get_incarnation());
            self.0.add(1).cast().write(segment_header.encode());
        }
        Some(first)
    }

    #[inline(always)]
    pub(super) fn decode_segment_header(&self) -> SegmentHeader {
        SegmentHeader::decode(self.payload()).expect("a TCP packet has a segment header").0
    }

    /// The control bits of a TCP packet, or 0 for another protocol.
    #[inline]
    pub(super) fn get_tcp_flags(&self) -> u8 {
        if self.protocol == Protocol::Tcp { self.decode_segment_header().flags } else { 0 }
    }

    /// The length of the data of a TCP packet, or of the first segment of a burst.
    #[inline(always)]
    pub(super) fn get_data_length(&self) -> usize {
        usize::from(self.length) - SegmentHeader::LENGTH
    }

    /// The data of a TCP packet, or of all segments of a burst.
    #[inline(always)]
    pub(super) fn get_data(&self) -> &[u8] {
        self.get_block().map_or_else(|| &self.payload()[SegmentHeader::LENGTH..], Deref::deref)
    }

    #[inline(always)]
    pub(super) fn get_block(&self) -> Option<&BlockSlice> {
        // SAFETY: `self` owns the packet.
        unsafe { get_storage(self.0) }.1
    }

    #[inline]
    pub(super) fn with_header(self, header: PacketHeader) -> Self {
        assert!(header.length == self.length, "the header changes the layout");
        // SAFETY: only `self` can read the header, and it is not borrowed.
        unsafe { self.0.write(PacketHeader { storage: self.storage, ..header }) };
        self
    }

    /// # Safety
    /// The caller must change neither `length` nor `storage`.
    #[inline(always)]
    unsafe fn get_header_mut(&mut self) -> &mut PacketHeader {
        // SAFETY: only `self` can read the header.
        unsafe { self.0.as_mut() }
    }

    #[inline(always)]
    pub(super) fn set_arrival_time(&mut self, arrival_ns: u64) {
        // SAFETY: the field does not describe the allocation.
        unsafe { self.get_header_mut() }.send_moment = Moment(arrival_ns);
    }

    #[inline(always)]
    pub(super) fn set_scheduled_time(&mut self, scheduled_ns: u64) {
        // SAFETY: the field does not describe the allocation.
        unsafe { self.get_header_mut() }.scheduled_ns = scheduled_ns;
    }

    #[inline(always)]
    pub(super) fn set_source(&mut self, source: Endpoint) {
        // SAFETY: the fields do not describe the allocation.
        let header = unsafe { self.get_header_mut() };
        (header.source_address, header.source_port) = (source.address, source.port);
    }

    #[inline(always)]
    pub(super) fn set_destination(&mut self, destination: Endpoint) {
        // SAFETY: the fields do not describe the allocation.
        let header = unsafe { self.get_header_mut() };
        (header.destination_address, header.destination_port) = (destination.address, destination.port);
    }

    /// A reply that goes to another host is no longer addressed to a particular incarnation.
    #[inline(always)]
    pub(super) fn set_destination_host(&mut self, host: HostId) {
        // SAFETY: the fields do not describe the allocation.
        let header = unsafe { self.get_header_mut() };
        header.destination_host = host;
        if header.mode == PacketMode::Reply {
            (header.mode, header.origin) = (PacketMode::Unicast, Origin::new(header.get_send_index(), 0));
        }
    }

    #[inline(always)]
    pub(super) fn set_hop_limit(&mut self, hop_limit: u8) {
        // SAFETY: the field does not describe the allocation.
        unsafe { self.get_header_mut() }.hop_limit = hop_limit;
    }

    pub(super) fn mark_congestion(&mut self) {
        // SAFETY: the field does not describe the allocation.
        unsafe { self.get_header_mut() }.traffic_class |= ECN_MASK;
    }

    #[inline]
    pub(super) fn share_payload(&mut self) -> SharedPayload {
        assert!(self.storage == PayloadStorage::Inline, "the payload is already shared");
        // SAFETY: the header is not borrowed.
        unsafe { self.0.as_mut() }.storage = PayloadStorage::Shared;
        SharedPayload { allocation: self.0, length: self.length }
    }

    /// The payload, without any data that is in a block.
    #[inline]
    pub(super) fn payload(&self) -> &[u8] {
        // SAFETY: `self` owns the packet.
        unsafe { get_storage(self.0) }.0
    }

    /// Whether prefetching many such payloads together would exceed what the processor keeps in flight.
    #[inline]
    pub(super) fn is_long(&self) -> bool {
        usize::from(self.length) > 8 * CACHE_LINE_SIZE
    }

    #[inline]
    pub(super) fn get_addresses(&self) -> Range<usize> {
        self.0.addr().get()..self.payload().as_ptr_range().end.addr()
    }

    #[inline]
    pub(crate) fn prefetch_header(&self) {
        prefetch_lines(self.0.as_ptr(), 1);
    }

    #[inline]
    pub(crate) fn prefetch_payload(&self) {
        // The header's line has been read. Four lines cover most datagrams without a loop, whose exit is mispredicted.
        let last_offset = size_of::<PacketHeader>() + usize::from(self.length) - 1;
        let prefetch_offset = |offset: usize| prefetch_lines(self.0.as_ptr().wrapping_byte_add(offset), 1);
        if last_offset < 5 * CACHE_LINE_SIZE {
            return (1..=4).for_each(|quarter| prefetch_offset(quarter * (last_offset / 4)));
        }
        (1..=last_offset.min(MAX_PREFETCH_OFFSET) / CACHE_LINE_SIZE)
            .for_each(|line| prefetch_offset(line * CACHE_LINE_SIZE));
    }
}

impl Clone for Packet {
    fn clone(&self) -> Self {
        match self.get_block() {
            Some(data) => Self::with_block(**self, &self.decode_segment_header(), data.clone()),
            None => Self::new(**self, self.payload()),
        }
    }
}

impl Deref for Packet {
    type Target = PacketHeader;

    #[inline]
    fn deref(&self) -> &PacketHeader {
        // SAFETY: `new` initialized the header, and `self` owns the allocation.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for Packet {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: `self` owns one reference, and is not borrowed.
        unsafe { release_allocation(self.0) }
    }
}

impl SharedPayload {
    /// Prefetches what dropping `self` reads.
    #[inline]
    pub(super) fn prefetch_header(&self) {
        prefetch_lines(self.allocation.as_ptr(), 1);
    }
}

impl Deref for SharedPayload {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: `self` keeps the allocation alive, and its `length` payload bytes are initialized and immutable.
        unsafe { get_payload(self.allocation, self.length) }
    }
}

impl Drop for SharedPayload {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: `share_payload` counted this reference and the packet is not borrowed.
        unsafe { release_allocation(self.allocation) }
    }
}

/// Delivered packets in order of arrival. The `scheduled_ns` of each is replaced by the address of the next, or by 0.
#[derive(Default)]
pub(super) struct PacketQueue {
    first: Option<Packet>,
    /// Meaningful only if `first` is set.
    last: Option<NonNull<PacketHeader>>,
}

impl PacketQueue {
    #[inline(always)]
    pub(super) fn front(&self) -> Option<&Packet> {
        self.first.as_ref()
    }

    #[inline(always)]
    pub(super) fn back(&self) -> Option<&PacketHeader> {
        // SAFETY: the queue is not empty, so it owns `last`.
        self.first.as_ref().and(self.last).map(|last| unsafe { last.as_ref() })
    }

    #[inline(always)]
    fn list_allocations(&self) -> impl Iterator<Item = NonNull<PacketHeader>> {
        std::iter::successors(self.first.as_ref().map(|packet| packet.0), |allocation| {
            // SAFETY: the queue owns the packet, and is borrowed for as long as the iterator exists.
            NonNull::new(std::ptr::with_exposed_provenance_mut(unsafe { allocation.as_ref() }.scheduled_ns as usize))
        })
    }

    /// Lists the header and the payload of each datagram.
    #[inline]
    pub(super) fn iter(&self) -> impl Iterator<Item = (&PacketHeader, &[u8])> {
        // SAFETY: the queue owns the packet, and is borrowed for as long as the references exist.
        self.list_allocations().map(|allocation| unsafe { (allocation.as_ref(), get_storage(allocation).0) })
    }

    /// Lists the sequence number of each segment, the memory that contains its data, and the range of the data in that.
    #[inline(always)]
    pub(super) fn list_segments(&self) -> impl Iterator<Item = (u64, &[u8], Range<usize>)> {
        self.list_allocations().map_while(|allocation| {
            // SAFETY: the queue owns the packet, and is borrowed for as long as the references exist.
            let (payload, slice) = unsafe { get_storage(allocation) };
            let (header, data) = SegmentHeader::decode(payload)?;
            let (memory, range) = slice.map_or((data, 0..data.len()), BlockSlice::get_location);
            Some((header.sequence, memory, range))
        })
    }

    #[inline(always)]
    pub(super) fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    #[inline(always)]
    pub(super) fn push_back(&mut self, mut packet: Packet) {
        packet.set_scheduled_time(0);
        match (self.last.replace(packet.0), &mut self.first) {
            (Some(mut last), Some(_)) => {
                let address = std::mem::ManuallyDrop::new(packet).0.as_ptr().expose_provenance();
                // SAFETY: the queue is not empty, so it owns `last`.
                unsafe { last.as_mut() }.scheduled_ns = address as u64;
            }
            (_, first) => *first = Some(packet),
        }
    }

    #[inline(always)]
    pub(super) fn pop_front(&mut self) -> Option<Packet> {
        let next = std::ptr::with_exposed_provenance_mut(self.front()?.scheduled_ns as usize);
        std::mem::replace(&mut self.first, NonNull::new(next).map(Packet))
    }
}

impl Drop for PacketQueue {
    fn drop(&mut self) {
        while self.pop_front().is_some() {}
    }
}
