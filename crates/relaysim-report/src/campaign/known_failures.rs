//! The causes that a campaign tolerates up to a rate.

use crate::{CauseKey, FailureGroup};
use relaysim_format::FailureKind;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::HashSet;
use std::str::FromStr;

/// The contents of a `--known-failures` file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KnownFailures {
    /// Its `[[cause]]` tables.
    #[serde(rename = "cause", default)]
    pub causes: Vec<KnownFailure>,
}

/// A tolerated cause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KnownFailure {
    /// See [`CauseKey::compute_id`].
    #[serde(deserialize_with = "deserialize_id")]
    pub id: String,
    /// Why it is tolerated.
    pub note: String,
    /// The tolerated fraction of a campaign's seeds.
    #[serde(deserialize_with = "deserialize_rate")]
    pub max_rate: f64,
}

impl KnownFailures {
    /// Returns the index of the entry for `cause`.
    pub fn find_index(&self, cause: &CauseKey) -> Option<usize> {
        if self.causes.is_empty() || cause.kind == FailureKind::Nondeterminism {
            return None;
        }
        let ids = [cause.compute_id(), cause.compute_qualified_id()];
        self.causes.iter().position(|entry| ids.contains(&entry.id))
    }

    /// Returns an error message for each entry whose ID is a predecessor of some of `groups`.
    pub(crate) fn list_replaced_entries(&self, groups: &[FailureGroup]) -> Vec<String> {
        let describe_entry = |KnownFailure { id, .. }: &KnownFailure| {
            let successors = groups.iter().filter(|group| group.predecessor_ids.contains(id)).map(|group| {
                let location =
                    group.cause.format_location().map(|location| format!(", {location}")).unwrap_or_default();
                format!("{} ({}{location})", group.id, crate::format_seed_count(group.seed_count))
            });
            let successors = successors.reduce(|list, successor| format!("{list}; {successor}"))?;
            Some(format!(
                "cause {id} of --known-failures is an ID of relaysim 0.1.1, and tolerates no seed of this build. \
                 Replace it with those of its successors that are known: {successors}"
            ))
        };
        self.causes.iter().filter_map(describe_entry).collect()
    }
}

impl KnownFailure {
    /// Returns how many of its `failed_count` seeds a campaign of `seed_count` seeds tolerates.
    pub fn count_tolerated_seeds(&self, failed_count: u64, seed_count: u128) -> u64 {
        // Without the factor, 0.29 * 100 would be rounded down to 28.
        failed_count.min((self.max_rate * seed_count as f64 * (1.0 + 4.0 * f64::EPSILON)) as u64)
    }
}

impl FromStr for KnownFailures {
    type Err = toml::de::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (this, mut ids) = (toml::from_str::<Self>(text)?, HashSet::new());
        match this.causes.iter().find(|cause| !ids.insert(&cause.id)) {
            Some(cause) => Err(Self::Err::custom(format!("cause {} is listed twice", cause.id))),
            None => Ok(this),
        }
    }
}

fn deserialize_id<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let id = String::deserialize(deserializer)?.trim().to_ascii_lowercase();
    if id.len() != 16 || !id.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        Err(D::Error::custom("expected the 16 hexadecimal digits of a cause's ID, as a campaign's report shows it"))
    } else if id == CauseKey::compute_nondeterminism_id() {
        Err(D::Error::custom("`nondeterminism` cannot be a known failure, because its seeds do not replay"))
    } else {
        Ok(id)
    }
}

fn deserialize_rate<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    let value = serde_json::Value::deserialize(deserializer)?;
    let parse_percentage = || Some(value.as_str()?.trim().strip_suffix('%')?.trim().parse::<f64>().ok()? / 100.0);
    let rate = value.as_f64().or_else(parse_percentage).filter(|rate| (0.0..=1.0).contains(rate));
    rate.ok_or_else(|| D::Error::custom("expected a percentage from \"0%\" to \"100%\", or a fraction from 0 to 1"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY: &str = "[[cause]]\nid = \"0123456789abcdef\"\nnote = \"race\"\nmax_rate = 0.29\n";

    #[test]
    fn file_as_an_editor_saves_it_gives_the_exact_limit() {
        let text = format!("\u{feff}{}", ENTRY.replace('\n', "\r\n").replace("abc", "ABC").replace("0.29", "'29 %'"));
        let known_failures: KnownFailures = text.parse().unwrap();
        assert_eq!(known_failures, ENTRY.parse().unwrap());
        assert_eq!([5, 29, 30].map(|count| known_failures.causes[0].count_tolerated_seeds(count, 100)), [5, 29, 29]);
    }

    #[test]
    fn invalid_entry_is_named() {
        for (text, expected) in [
            (ENTRY.replace("0.29", "2"), "line 4"),
            (ENTRY.replace("0.29", "nan"), "expected a percentage"),
            (ENTRY.replace("note", "comment"), "unknown field `comment`"),
            (ENTRY.replace("0123", ""), "16 hexadecimal digits"),
            (ENTRY.replace("0123456789abcdef", &CauseKey::compute_nondeterminism_id()), "`nondeterminism` cannot"),
            (ENTRY.repeat(2), "listed twice"),
        ] {
            let message = text.parse::<KnownFailures>().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
