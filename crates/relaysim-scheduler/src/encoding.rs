//! The compressed form of everything that a ledger stores as bytes.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::RefCell;
use std::io::Read;
use zstd::bulk::Compressor;
use zstd::zstd_safe::{DCtx, ResetDirective};

/// The limit on the decompressed size of a record.
const MAX_RECORD_BYTES: u64 = 4 << 30;

/// Stored or received bytes are damaged.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// They are incomplete, or do not have their checksum.
    #[error("a compressed record is damaged: {0}")]
    Bytes(#[from] std::io::Error),
    /// Their contents have another structure.
    #[error("a compressed record is invalid: {0}")]
    Json(#[from] serde_json::Error),
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn create_compressor() -> Compressor<'static> {
    let mut compressor = Compressor::new(1).expect("the level is valid");
    compressor.include_checksum(true).expect("the parameter is valid");
    compressor
}

pub(crate) fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    thread_local!(static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(create_compressor()));
    COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(bytes)).expect("the output has the maximum size")
}

pub(crate) fn decompress_bytes(compressed: &[u8]) -> Result<Vec<u8>, DecodeError> {
    // A new context executes `cpuid`, which in a virtual machine takes longer than decoding a verdict.
    thread_local!(static CONTEXT: RefCell<DCtx<'static>> = RefCell::default());
    let mut bytes = Vec::new();
    CONTEXT.with_borrow_mut(|context| {
        // The previous record can have ended within a frame.
        context.reset(ResetDirective::SessionOnly).expect("a session can always be reset");
        zstd::Decoder::with_context(compressed, context).take(MAX_RECORD_BYTES).read_to_end(&mut bytes)
    })?;
    Ok(bytes)
}

/// Encodes `value` as JSON, compressed with Zstandard and with a checksum.
pub fn encode_record(value: &impl Serialize) -> Vec<u8> {
    compress_bytes(&serde_json::to_vec(value).expect("every map key is a string or a number"))
}

/// Decodes a result of [`encode_record`].
pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(serde_json::from_slice(&decompress_bytes(bytes)?)?)
}

/// Returns the size of `value` as JSON.
pub fn count_json_bytes(value: &impl Serialize) -> u64 {
    struct ByteCounter(u64);
    impl std::io::Write for ByteCounter {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.0 += bytes.len() as u64;
            Ok(bytes.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }
    let mut counter = ByteCounter(0);
    serde_json::to_writer(&mut counter, value).expect("every map key is a string or a number");
    counter.0
}

/// Serializes bytes as a Base64 string.
pub mod base64_text {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use serde::{Deserialize, Deserializer, Serializer};

    /// For `#[serde(with)]`.
    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
    }

    /// For `#[serde(with)]`.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_record_does_not_affect_the_next_one() {
        let bytes = encode_record(&"text".repeat(100));
        for length in 1..bytes.len() {
            decode_record::<String>(&bytes[..length]).unwrap_err();
            assert_eq!(decode_record::<String>(&bytes).unwrap(), "text".repeat(100));
        }
    }
}
