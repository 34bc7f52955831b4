//! A packet is one allocation, its header followed by its payload, so one address is enough to prefetch it.
#![allow(unsafe_code)]

use crate::host::IncarnationId;
use crate::prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use relaysim_format::{AddressId, Endpoint, HostId, Protocol};
use std::alloc::{self, Layout};
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::ptr::NonNull;

/// The hardware prefetcher continues from there.
const MAX_PREFETCH_LINE_COUNT: usize = 4;

/// How the IP layer treats a packet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PacketMode {
    Unicast,
    /// Unicast, and dropped if it exceeds the MTU.
    DontFragment,
    /// One host's copy of a broadcast or multicast datagram.
    Group,
}

/// 48 bytes, so that a short payload shares its cache line.
#[derive(Clone, Copy)]
pub(crate) struct PacketHeader {
    pub(super) send_index: u64,
    pub(super) scheduled_ns: u64,
    pub(super) source_address: AddressId,
    pub(super) destination_address: AddressId,
    pub(super) source_port: u16,
    pub(super) destination_port: u16,
    pub(super) source_host: HostId,
    pub(super) destination_host: HostId,
    /// The incarnation that sent the packet, or `NONE` for a kernel.
    pub(super) sender: IncarnationId,
    /// The incarnation to which it was sent, or `NONE` if the destination had no process.
    pub(super) addressee: IncarnationId,
    pub(super) length: u16,
    pub(super) protocol: Protocol,
    pub(super) mode: PacketMode,
}

const _: () = assert!(size_of::<PacketHeader>() == 48);

impl PacketHeader {
    #[inline]
    pub(super) fn source(&self) -> Endpoint {
        Endpoint { address: self.source_address, port: self.source_port }
    }

    #[inline]
    pub(super) fn destination(&self) -> Endpoint {
        Endpoint { address: self.destination_address, port: self.destination_port }
    }
}

/// Owns a header, which is immutable, and the `length` payload bytes that follow it.
pub(crate) struct Packet(NonNull<PacketHeader>);

#[inline]
fn get_layout(payload_length: u16) -> Layout {
    let size = (size_of::<PacketHeader>() + usize::from(payload_length)).next_multiple_of(CACHE_LINE_SIZE);
    Layout::from_size_align(size, CACHE_LINE_SIZE).expect("the size is below 128 KiB")
}

impl Packet {
    #[inline]
    pub(super) fn new(header: PacketHeader, payload: &[u8]) -> Self {
        assert!(usize::from(header.length) == payload.len(), "the header's length differs from the payload's");
        let layout = get_layout(header.length);
        // SAFETY: the layout is not empty, and has room for the header followed by the payload.
        unsafe {
            let Some(pointer) = NonNull::new(alloc::alloc(layout).cast::<PacketHeader>()) else {
                alloc::handle_alloc_error(layout)
            };
            pointer.write(header);
            pointer.add(1).cast::<u8>().as_ptr().copy_from_nonoverlapping(payload.as_ptr(), payload.len());
            Self(pointer)
        }
    }

    #[inline]
    pub(super) fn payload(&self) -> &[u8] {
        // SAFETY: `new` initialized `length` bytes after the header.
        unsafe { std::slice::from_raw_parts(self.0.add(1).cast().as_ptr(), self.length.into()) }
    }

    #[inline]
    pub(super) fn prefetch_payload(&self) {
        let line_count = (get_layout(self.length).size() / CACHE_LINE_SIZE - 1).min(MAX_PREFETCH_LINE_COUNT);
        prefetch_lines(self.0.as_ptr().wrapping_byte_add(CACHE_LINE_SIZE), line_count);
    }

    #[inline]
    pub(crate) fn into_address(self) -> usize {
        ManuallyDrop::new(self).0.as_ptr().expose_provenance()
    }

    /// # Safety
    /// `address` must come from `into_address`, and be used once.
    #[inline]
    pub(crate) unsafe fn from_address(address: usize) -> Self {
        // SAFETY: `into_address` returned the address of a live allocation.
        Self(unsafe { NonNull::new_unchecked(std::ptr::with_exposed_provenance_mut(address)) })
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
        // SAFETY: `new` allocated with this layout, and `length` has not changed.
        unsafe { alloc::dealloc(self.0.as_ptr().cast(), get_layout(self.length)) }
    }
}
