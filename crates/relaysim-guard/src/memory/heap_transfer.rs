//! Moves the heaps of a paused run to the runner, and back into a fork.
//!
//! The stream is a sequence of chunks: a 64-bit address, a 64-bit length and the bytes. An empty chunk ends it.

use super::address_space::is_zero;
use super::swap_file::discard_pages;
use super::{heaps, owners};
use std::io::{self, Read, Write};
use std::ops::Range;

/// Chunks start at multiples of this, so that those of different snapshots correspond.
const CHUNK_SIZE: usize = 1 << 20;

/// Writes the chunks that are not zero to `output`, and releases the memory of both heaps.
///
/// # Safety
/// Nothing may use a heap during this call, or afterwards until [`import_heaps`] has read the same chunks.
pub unsafe fn export_heaps(mut output: impl Write) -> io::Result<()> {
    let ranges = heaps::list_mapped_ranges().into_iter().flat_map(|heap| [owners::locate_table(heap.clone()), heap]);
    for range in ranges.filter(|range| !range.is_empty()) {
        for index in range.start / CHUNK_SIZE..range.end.div_ceil(CHUNK_SIZE) {
            let chunk = range.start.max(index * CHUNK_SIZE)..range.end.min((index + 1) * CHUNK_SIZE);
            // SAFETY: `range` is mapped, and the caller guarantees that it does not change.
            let bytes = unsafe { std::slice::from_raw_parts(chunk.start as *const u8, chunk.len()) };
            if !is_zero(bytes) {
                write_header(&mut output, chunk)?;
                output.write_all(bytes)?;
            }
        }
        // SAFETY: heaps are private and writable, and the caller guarantees that they are unused.
        unsafe { discard_pages(range) };
    }
    write_header(&mut output, 0..0)
}

fn write_header(output: &mut impl Write, chunk: Range<usize>) -> io::Result<()> {
    output.write_all([chunk.start, chunk.len()].map(usize::to_le_bytes).as_flattened())
}

/// # Safety
/// `input` must repeat what [`export_heaps`] wrote in this process or its snapshot.
pub unsafe fn import_heaps(mut input: impl Read) -> io::Result<()> {
    loop {
        let mut header = [[0; 8]; 2];
        input.read_exact(header.as_flattened_mut())?;
        let [address, length] = header.map(usize::from_le_bytes);
        if length == 0 {
            return Ok(());
        }
        // SAFETY: the caller guarantees that the chunk is part of a heap, which nothing uses yet.
        input.read_exact(unsafe { std::slice::from_raw_parts_mut(address as *mut u8, length) })?;
    }
}
