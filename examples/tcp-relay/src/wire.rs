//! The messages of the protocol. Integers are big-endian.

use std::io;
use tokio::io::{AsyncRead, AsyncReadExt};

/// The only message from a viewer.
#[derive(Clone, Copy, Debug)]
pub struct Subscription {
    pub stream_id: u32,
    pub first_sequence: u32,
}

impl Subscription {
    pub fn encode(self) -> Vec<u8> {
        [self.stream_id.to_be_bytes(), self.first_sequence.to_be_bytes()].concat()
    }

    pub async fn read_from(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        Ok(Self { stream_id: reader.read_u32().await?, first_sequence: reader.read_u32().await? })
    }
}

/// Prefixes `payload` with its length.
///
/// An empty frame ends the stream. EOF cannot, because the kernel of a killed relay sends a FIN too.
pub fn encode_frame(payload: &[u8]) -> io::Result<Vec<u8>> {
    let length = u16::try_from(payload.len())
        .map_err(|_| io::Error::other(format!("payload length {} exceeds {}", payload.len(), u16::MAX)))?;
    Ok([&length.to_be_bytes(), payload].concat())
}

/// Reads one frame. It is not cancellation safe: a dropped call loses the part that it has read.
pub async fn read_frame(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut payload = vec![0; reader.read_u16().await?.into()];
    reader.read_exact(&mut payload).await?;
    Ok(payload)
}
