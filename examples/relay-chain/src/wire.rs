//! The datagram format: a 64-bit connection ID, a type byte and the fields of the message, in big-endian order.

use crate::media::{Frame, SessionId};
use bytes::{Buf, BufMut, Bytes, TryGetError};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU8;

pub const MAX_DATAGRAM_SIZE: usize = 1500;
/// The size of the connection ID, the type byte and a sequence number.
const HEADER_SIZE: usize = 17;

const SUBSCRIBE: u8 = 1;
const ACK: u8 = 2;
const KEEPALIVE: u8 = 3;
const UNSUBSCRIBE: u8 = 4;
const ACCEPT: u8 = 5;
const FRAME: u8 = 6;
const RESET: u8 = 7;

/// Chosen by the subscriber, which must never use one ID for two connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subscription {
    pub session_id: SessionId,
    pub start_sequence: u64,
    /// Frames per second.
    pub frame_rate: NonZeroU8,
    /// The hops after the receiver of the message. The last is the server.
    pub route: Vec<SocketAddr>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    // From the subscriber.
    Subscribe(Subscription),
    Ack { sequence: u64 },
    Keepalive,
    Unsubscribe,
    // From the publisher.
    Accept,
    Frame(Frame),
    Reset,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("truncated datagram: {0}")]
    Truncated(#[from] TryGetError),
    #[error("unknown message type {0}")]
    UnknownType(u8),
    #[error("unknown IP version {0}")]
    UnknownIpVersion(u8),
    #[error("frame_rate is 0")]
    ZeroFrameRate,
}

pub fn encode_message(connection_id: ConnectionId, message: &Message) -> Vec<u8> {
    let payload_size = match message {
        Message::Frame(frame) => frame.payload.len(),
        _ => 0,
    };
    let mut datagram = Vec::with_capacity(HEADER_SIZE + payload_size);
    datagram.put_u64(connection_id.0);
    match message {
        Message::Subscribe(subscription) => {
            datagram.put_u8(SUBSCRIBE);
            encode_subscription(&mut datagram, subscription);
        }
        Message::Ack { sequence } => {
            datagram.put_u8(ACK);
            datagram.put_u64(*sequence);
        }
        Message::Keepalive => datagram.put_u8(KEEPALIVE),
        Message::Unsubscribe => datagram.put_u8(UNSUBSCRIBE),
        Message::Accept => datagram.put_u8(ACCEPT),
        Message::Frame(frame) => {
            datagram.put_u8(FRAME);
            datagram.put_u64(frame.sequence);
            datagram.put_slice(&frame.payload);
        }
        Message::Reset => datagram.put_u8(RESET),
    }
    datagram
}

pub fn decode_message(mut datagram: &[u8]) -> Result<(ConnectionId, Message), DecodeError> {
    let connection_id = ConnectionId(datagram.try_get_u64()?);
    let message = match datagram.try_get_u8()? {
        SUBSCRIBE => Message::Subscribe(decode_subscription(datagram)?),
        ACK => Message::Ack { sequence: datagram.try_get_u64()? },
        KEEPALIVE => Message::Keepalive,
        UNSUBSCRIBE => Message::Unsubscribe,
        ACCEPT => Message::Accept,
        FRAME => {
            let sequence = datagram.try_get_u64()?;
            Message::Frame(Frame { sequence, payload: Bytes::copy_from_slice(datagram) })
        }
        RESET => Message::Reset,
        message_type => return Err(DecodeError::UnknownType(message_type)),
    };
    Ok((connection_id, message))
}

fn encode_subscription(datagram: &mut Vec<u8>, subscription: &Subscription) {
    datagram.put_u64(subscription.session_id.0);
    datagram.put_u64(subscription.start_sequence);
    datagram.put_u8(subscription.frame_rate.get());
    for address in &subscription.route {
        match address.ip() {
            IpAddr::V4(ip) => {
                datagram.put_u8(4);
                datagram.put_u32(ip.into());
            }
            IpAddr::V6(ip) => {
                datagram.put_u8(6);
                datagram.put_u128(ip.into());
            }
        }
        datagram.put_u16(address.port());
    }
}

fn decode_subscription(mut fields: &[u8]) -> Result<Subscription, DecodeError> {
    let session_id = SessionId(fields.try_get_u64()?);
    let start_sequence = fields.try_get_u64()?;
    let frame_rate = NonZeroU8::new(fields.try_get_u8()?).ok_or(DecodeError::ZeroFrameRate)?;
    let mut route = Vec::new();
    while fields.has_remaining() {
        let ip = match fields.try_get_u8()? {
            4 => IpAddr::V4(fields.try_get_u32()?.into()),
            6 => IpAddr::V6(fields.try_get_u128()?.into()),
            version => return Err(DecodeError::UnknownIpVersion(version)),
        };
        route.push(SocketAddr::new(ip, fields.try_get_u16()?));
    }
    Ok(Subscription { session_id, start_sequence, frame_rate, route })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_message_round_trips() {
        let route = vec!["127.0.0.1:7000".parse().unwrap(), "[::1]:7001".parse().unwrap()];
        let subscription =
            Subscription { session_id: SessionId(3), start_sequence: 9, frame_rate: NonZeroU8::MAX, route };
        for message in [
            Message::Subscribe(subscription),
            Message::Ack { sequence: 5 },
            Message::Keepalive,
            Message::Unsubscribe,
            Message::Accept,
            Message::Frame(Frame { sequence: 5, payload: Bytes::from_static(b"media") }),
            Message::Reset,
        ] {
            assert_eq!(decode_message(&encode_message(ConnectionId(7), &message)), Ok((ConnectionId(7), message)));
        }
    }

    #[test]
    fn malformed_datagrams_are_rejected() {
        let ack = encode_message(ConnectionId(7), &Message::Ack { sequence: 5 });
        for length in 0..ack.len() {
            assert!(matches!(decode_message(&ack[..length]), Err(DecodeError::Truncated(_))), "length {length}");
        }
        assert_eq!(decode_message(&[99; 9]), Err(DecodeError::UnknownType(99)));
    }
}
