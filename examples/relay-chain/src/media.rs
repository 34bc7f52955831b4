//! Frames, and the synthetic content that the server streams.

use bytes::{BufMut, Bytes};
use std::fmt;
use std::ops::RangeInclusive;

/// Valid payload sizes in bytes. A frame of the largest size fits in one Ethernet packet.
pub const FRAME_SIZES: RangeInclusive<usize> = 16..=1400;

/// Identifies a session across its reconnects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SessionId(pub u64);

impl fmt::Display for SessionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// One packet of media.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// The index of the frame in its session.
    pub sequence: u64,
    /// The content, which relays do not inspect.
    pub payload: Bytes,
}

/// Generates `frame_size` bytes: `session_id` and `sequence` in big-endian order, then filler derived from both.
pub fn generate_payload(session_id: SessionId, sequence: u64, frame_size: usize) -> Bytes {
    let mut payload = Vec::with_capacity(frame_size.next_multiple_of(8));
    payload.put_u64(session_id.0);
    payload.put_u64(sequence);
    let mut filler = session_id.0.rotate_left(32) ^ sequence;
    while payload.len() < frame_size {
        filler = filler.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        payload.put_u64(filler);
    }
    payload.truncate(frame_size);
    payload.into()
}
