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
    /// Opens a connection.
    Subscribe(Subscription),
    FromSubscriber(SubscriberMessage),
    FromPublisher(PublisherMessage),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubscriberMessage {
    Ack { sequence: u64 },
    Keepalive,
    Unsubscribe,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PublisherMessage {
    Accept,
    Frame(Frame),
    Reset,
}

impl From<SubscriberMessage> for Message {
    fn from(message: SubscriberMessage) -> Self {
        Self::FromSubscriber(message)
    }
}

impl From<PublisherMessage> for Message {
    fn from(message: PublisherMessage) -> Self {
        Self::FromPublisher(message)
    }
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
        Message::FromPublisher(PublisherMessage::Frame(frame)) => frame.payload.len(),
        _ => 0,
    };
    let mut datagram = Vec::with_capacity(HEADER_SIZE + payload_size);
    datagram.put_u64(connection_id.0);
    match message {
        Message::Subscribe(subscription) => {
            datagram.put_u8(SUBSCRIBE);
            encode_subscription(&mut datagram, subscription);
        }
        Message::FromSubscriber(SubscriberMessage::Ack { sequence }) => {
            datagram.put_u8(ACK);
            datagram.put_u64(*sequence);
        }
        Message::FromSubscriber(SubscriberMessage::Keepalive) => datagram.put_u8(KEEPALIVE),
        Message::FromSubscriber(SubscriberMessage::Unsubscribe) => datagram.put_u8(UNSUBSCRIBE),
        Message::FromPublisher(PublisherMessage::Accept) => datagram.put_u8(ACCEPT),
        Message::FromPublisher(PublisherMessage::Frame(frame)) => {
            datagram.put_u8(FRAME);
            datagram.put_u64(frame.sequence);
            datagram.put_slice(&frame.payload);
        }
        Message::FromPublisher(PublisherMessage::Reset) => datagram.put_u8(RESET),
    }
    datagram
}

pub fn decode_message(mut datagram: &[u8]) -> Result<(ConnectionId, Message), DecodeError> {
    let connection_id = ConnectionId(datagram.try_get_u64()?);
    let message = match datagram.try_get_u8()? {
        SUBSCRIBE => Message::Subscribe(decode_subscription(datagram)?),
        ACK => SubscriberMessage::Ack { sequence: datagram.try_get_u64()? }.into(),
        KEEPALIVE => SubscriberMessage::Keepalive.into(),
        UNSUBSCRIBE => SubscriberMessage::Unsubscribe.into(),
        ACCEPT => PublisherMessage::Accept.into(),
        FRAME => {
            let sequence = datagram.try_get_u64()?;
            PublisherMessage::Frame(Frame { sequence, payload: Bytes::copy_from_slice(datagram) }).into()
        }
        RESET => PublisherMessage::Reset.into(),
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
            SubscriberMessage::Ack { sequence: 5 }.into(),
            SubscriberMessage::Keepalive.into(),
            SubscriberMessage::Unsubscribe.into(),
            PublisherMessage::Accept.into(),
            PublisherMessage::Frame(Frame { sequence: 5, payload: Bytes::from_static(b"media") }).into(),
            PublisherMessage::Reset.into(),
        ] {
            assert_eq!(decode_message(&encode_message(ConnectionId(7), &message)), Ok((ConnectionId(7), message)));
        }
    }

    #[test]
    fn malformed_datagrams_are_rejected() {
        let ack = encode_message(ConnectionId(7), &SubscriberMessage::Ack { sequence: 5 }.into());
        for length in 0..ack.len() {
            assert!(matches!(decode_message(&ack[..length]), Err(DecodeError::Truncated(_))), "length {length}");
        }
        assert_eq!(decode_message(&[99; 9]), Err(DecodeError::UnknownType(99)));
    }
}
