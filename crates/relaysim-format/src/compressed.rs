//! The large parts of a verdict, which only reports read.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::Arc;
use zstd::bulk::{Compressor, Decompressor};

thread_local! {
    // Creating a context takes longer than processing the statistics of one verdict.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

fn compress_json(json: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(json)).expect("the output has the maximum size")
}

/// A value that serializes as JSON, compressed with Zstandard and encoded in Base64.
#[derive(Clone, Debug)]
pub struct Compressed<T>(Representation<T>);

#[derive(Clone, Debug)]
enum Representation<T> {
    Text(String),
    Value(Arc<T>),
}

fn encode_text(value: &impl Serialize) -> String {
    BASE64_STANDARD.encode(compress_json(&serde_json::to_vec(value).expect("every key is a string")))
}

impl<T: Clone + Serialize + DeserializeOwned + Default + PartialEq> Compressed<T> {
    /// Returns `None` for the default value.
    pub fn encode(value: &T) -> Option<Self> {
        (*value != T::default()).then(|| Self(Representation::Text(encode_text(value))))
    }

    /// Like [`Self::encode`], but compresses `value` only when it is serialized. A batch of passes never does that.
    pub fn defer(value: T) -> Option<Self> {
        (value != T::default()).then(|| Self(Representation::Value(value.into())))
    }

    /// Returns `None` if the text is damaged.
    pub fn decode(&self) -> Option<T> {
        self.get_value().map(Cow::into_owned)
    }

    /// Like [`Self::decode`], without a copy of a deferred value.
    pub fn get_value(&self) -> Option<Cow<'_, T>> {
        let bytes = match &self.0 {
            Representation::Text(text) => BASE64_STANDARD.decode(text).ok()?,
            Representation::Value(value) => return Some(Cow::Borrowed(value)),
        };
        let size = zstd::zstd_safe::get_frame_content_size(&bytes).ok()??;
        let capacity = usize::try_from(size).ok().filter(|size| *size <= crate::protocol::MAX_FRAME_BYTES)?;
        let json = DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&bytes, capacity));
        serde_json::from_slice(&json.ok()?).ok().map(Cow::Owned)
    }
}

impl<T: Serialize> Compressed<T> {
    fn get_text(&self) -> Cow<'_, str> {
        match &self.0 {
            Representation::Text(text) => text.into(),
            Representation::Value(value) => encode_text(&**value).into(),
        }
    }
}

impl<T: Serialize> PartialEq for Compressed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.get_text() == other.get_text()
    }
}

impl<T: Serialize> Serialize for Compressed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.get_text())
    }
}

impl<'de, T> Deserialize<'de> for Compressed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer).map(|text| Self(Representation::Text(text)))
    }
}
