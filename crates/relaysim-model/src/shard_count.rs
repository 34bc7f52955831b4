//! The number of processes among which a run divides its hosts.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// From 1, the default, to [`ShardCount::MAX`]. It is an input of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "usize", try_from = "usize")]
pub struct ShardCount(u8);

impl ShardCount {
    /// One process runs every host.
    pub const ONE: Self = Self(1);
    /// The largest count.
    pub const MAX: Self = Self(64);

    /// Returns the count.
    pub const fn get(self) -> usize {
        self.0 as usize
    }

    /// Whether the count is [`Self::ONE`].
    pub fn is_one(&self) -> bool {
        *self == Self::ONE
    }

    fn describe_invalid_value(value: impl fmt::Display) -> String {
        format!("the shard count is {value}, expected an integer from 1 to {}", Self::MAX)
    }
}

impl Default for ShardCount {
    fn default() -> Self {
        Self::ONE
    }
}

impl From<ShardCount> for usize {
    fn from(count: ShardCount) -> Self {
        count.get()
    }
}

impl TryFrom<usize> for ShardCount {
    type Error = String;

    fn try_from(count: usize) -> Result<Self, String> {
        let is_valid = (1..=Self::MAX.get()).contains(&count);
        is_valid.then_some(Self(count as u8)).ok_or_else(|| Self::describe_invalid_value(count))
    }
}

impl FromStr for ShardCount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse::<usize>().map_err(|_| Self::describe_invalid_value(format_args!("{text:?}")))?.try_into()
    }
}

impl fmt::Display for ShardCount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_counts_from_1_to_64_parse() {
        assert_eq!(["1", "64"].map(|text| text.parse::<ShardCount>()), [Ok(ShardCount::ONE), Ok(ShardCount::MAX)]);
        for text in ["0", "65", "257", "-1", "two"] {
            assert!(text.parse::<ShardCount>().unwrap_err().contains(text));
        }
    }
}
