//! Identifiers that appear in a trace.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Index of a host in [`TraceNames::hosts`](crate::TraceNames::hosts).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(pub u32);

impl HostId {
    /// The host of an event that belongs to no host. It is the largest value that a record holds.
    pub const NONE: Self = Self((1 << 24) - 1);
}

/// Index of an IP address in [`TraceNames::addresses`](crate::TraceNames::addresses).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AddressId(pub u32);

/// Index of a spawn location in [`TraceNames::sites`](crate::TraceNames::sites).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u32);

/// An interned IP address and a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    /// The IP address.
    pub address: AddressId,
    /// The UDP or TCP port.
    pub port: u16,
}

/// The index of a task's host (low 32 bits) and the number of earlier tasks of that host. Unique within a run.
///
/// Builds of version 0.1.1 and earlier have a slot index and a slot generation instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId(pub u64);

impl TaskId {
    /// Combines the two parts of the text form.
    #[inline]
    pub const fn new(host_index: u32, number: u32) -> Self {
        Self((number as u64) << 32 | host_index as u64)
    }
}

impl fmt::Display for TaskId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.0 as u32, self.0 >> 32)
    }
}

/// The 128-bit hash of a trace prefix. Its text form is 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct TraceHash(pub u128);

impl fmt::Display for TraceHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl From<TraceHash> for String {
    fn from(hash: TraceHash) -> Self {
        hash.to_string()
    }
}

impl TryFrom<String> for TraceHash {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&text, 16).map(Self)
    }
}
