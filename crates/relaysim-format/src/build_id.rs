//! The identity of a build.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// The BLAKE3 digest of a build's executable file. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BuildId(#[serde(with = "hex")] pub [u8; 32]);

#[cfg(feature = "storage")]
impl BuildId {
    /// Computes the digest of the contents of an executable file.
    pub fn compute(contents: &[u8]) -> Self {
        Self(blake3::hash(contents).into())
    }

    /// Computes the digest in constant memory.
    pub fn from_reader(contents: impl std::io::Read) -> std::io::Result<Self> {
        Ok(Self(blake3::Hasher::new().update_reader(contents)?.finalize().into()))
    }
}

impl fmt::Display for BuildId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl FromStr for BuildId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}
