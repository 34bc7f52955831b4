//! The header that starts every datagram and frame.

pub const HEADER_LENGTH: usize = 16;
pub const MAX_PACKET_LENGTH: usize = 1500;
pub const KIND_DATA: u32 = 0;
pub const KIND_ACK: u32 = 1;
pub const KIND_KEEPALIVE: u32 = 2;
pub const KIND_CONNECT: u32 = 3;

/// `id` identifies a chain node, stream or session, depending on the workload.
#[inline]
pub fn encode_header(kind: u32, id: u32, sequence: u32) -> [u8; HEADER_LENGTH] {
    (kind as u128 | (id as u128) << 32 | (sequence as u128) << 64).to_le_bytes()
}

/// Returns `(kind, id, sequence)`.
#[inline]
pub fn decode_header(packet: &[u8]) -> (u32, u32, u32) {
    let value = u128::from_le_bytes(packet[..HEADER_LENGTH].try_into().unwrap());
    (value as u32, (value >> 32) as u32, (value >> 64) as u32)
}

/// Returns a data packet of `length` bytes whose body depends on `id` and `sequence`.
#[inline]
pub fn build_data_packet(id: u32, sequence: u32, length: usize) -> Vec<u8> {
    let mut packet = vec![(id ^ sequence) as u8; length];
    packet[..HEADER_LENGTH].copy_from_slice(&encode_header(KIND_DATA, id, sequence));
    packet
}

/// Checks the header, length and last byte of a packet from [`build_data_packet`], and returns its sequence number.
#[inline]
#[track_caller]
pub fn verify_data_packet(packet: &[u8], expected_id: u32, expected_length: usize) -> u32 {
    let (kind, id, sequence) = decode_header(packet);
    assert_eq!(
        (kind, id, packet.len(), packet[packet.len() - 1]),
        (KIND_DATA, expected_id, expected_length, (id ^ sequence) as u8),
        "unexpected (kind, id, length, last byte)"
    );
    sequence
}
