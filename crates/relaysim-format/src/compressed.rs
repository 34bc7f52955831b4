//! The large parts of a verdict, which only reports read.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::marker::PhantomData;
use zstd::bulk::{Compressor, Decompressor};

thread_local! {
    // Creating a context takes longer than processing the statistics of one verdict.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

fn compress_json(json: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(json)).expect("the output has the maximum size")
}

/// A value as JSON, compressed with Zstandard and encoded in Base64.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Compressed<T>(String, PhantomData<T>);

impl<T: Serialize + DeserializeOwned + Default + PartialEq> Compressed<T> {
    /// Returns `None` for the default value.
    pub fn encode(value: &T) -> Option<Self> {
        (*value != T::default()).then(|| {
            let json = serde_json::to_vec(value).expect("every key is a string");
            Self(BASE64_STANDARD.encode(compress_json(&json)), PhantomData)
        })
    }

    /// Returns `None` unless `self` is a result of [`Self::encode`].
    pub fn decode(&self) -> Option<T> {
        let bytes = BASE64_STANDARD.decode(&self.0).ok()?;
        let size = zstd::zstd_safe::get_frame_content_size(&bytes).ok()??;
        let capacity = usize::try_from(size).ok().filter(|size| *size <= crate::protocol::MAX_FRAME_BYTES)?;
        let json = DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&bytes, capacity));
        serde_json::from_slice(&json.ok()?).ok()
    }
}
