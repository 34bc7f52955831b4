//! What the farm and its clients say about one seed, in a form of which 10^7 fit in memory.

use crate::batch::decompress_text;
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Deref;
use std::sync::{LazyLock, Mutex};

/// A worker rounds the wall time of a verdict to microseconds.
const WALL_SECONDS_TOLERANCE: f64 = 1e-6;

/// An interned string, such as a worker's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(&'static str);

impl From<&str> for Name {
    fn from(text: &str) -> Self {
        static NAMES: LazyLock<Mutex<HashSet<&'static str>>> = LazyLock::new(Mutex::default);
        let mut names = NAMES.lock().expect("no holder of the lock panics");
        Self(names.get(text).copied().unwrap_or_else(|| {
            let name: &str = String::from(text).leak();
            names.insert(name);
            name
        }))
    }
}

impl Name {
    /// Returns the part of a worker's name that a restart keeps.
    pub(crate) fn get_machine(self) -> &'static str {
        self.0.split('~').next().unwrap_or_default()
    }
}

impl Deref for Name {
    type Target = str;

    fn deref(&self) -> &str {
        self.0
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(self.0)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(String::deserialize(deserializer)?.as_str().into())
    }
}

/// Why an execution failed.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[expect(missing_docs, reason = "docs/formats.md describes the fields")]
pub struct Failure {
    pub kind: Name,
    pub message: String,
    #[serde(default)]
    pub location: Value,
}

/// The part of an outcome that no machine may change.
#[derive(Clone, Debug, Default, PartialEq)]
#[expect(missing_docs, reason = "docs/formats.md describes the fields")]
pub struct Summary {
    pub failure: Option<Box<Failure>>,
    pub trace_hash: u128,
    pub end_time_ns: u64,
    pub event_count: u64,
}

impl Summary {
    pub(crate) fn has_kind(&self, kind: &str) -> bool {
        self.failure.as_ref().is_some_and(|failure| *failure.kind == *kind)
    }

    pub(crate) fn is_hang(&self) -> bool {
        self.has_kind("hang")
    }

    pub(crate) fn is_nondeterminism(&self) -> bool {
        self.has_kind("nondeterminism")
    }

    /// Returns the two trace hashes in the message of a `nondeterminism` failure.
    pub(crate) fn parse_divergent_hashes(&self) -> Option<(&str, &str)> {
        let failure = self.failure.as_ref().filter(|_| self.is_nondeterminism())?;
        let mut hashes = failure.message.split("with hash ").skip(1).filter_map(|text| text.get(..32));
        hashes.next().zip(hashes.next())
    }
}

/// The result of one execution.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "Value")]
pub struct Outcome {
    /// Its deterministic part.
    pub summary: Summary,
    /// The worker that executed it.
    pub worker: Name,
    /// Its duration.
    pub wall_seconds: f64,
    /// The JSON object that says which expectations of the test it met, or `null`.
    pub expectations: Name,
    /// Covers the other fields.
    pub digest: u64,
}

impl TryFrom<Value> for Outcome {
    type Error = anyhow::Error;

    fn try_from(value: Value) -> anyhow::Result<Self> {
        let mut outcome = Self::parse_fields(&value, &value["failure"], &value["counters"]["event_count"])?;
        let mut hasher = DefaultHasher::new();
        let is_covered = |name: &str| !["trace_hash", "wall_seconds", "fault_statistics"].contains(&name);
        let fields = value.as_object().into_iter().flatten();
        fields.filter(|(name, _)| is_covered(name)).for_each(|field| field.hash(&mut hasher));
        outcome.digest = hasher.finish();
        if let Some(text) = value["fault_statistics"].as_str() {
            outcome.add_fault_statistics(&decompress_text(text)?);
        }
        outcome.expectations = value["expectations"].to_string().as_str().into();
        Ok(outcome)
    }
}

impl Outcome {
    /// Parses the fields that an outcome and a client's line have in common.
    fn parse_fields(value: &Value, failure: &Value, event_count: &Value) -> anyhow::Result<Self> {
        let summary = Summary {
            failure: Option::deserialize(failure)?,
            trace_hash: u128::from_str_radix(<&str>::deserialize(&value["trace_hash"])?, 16)?,
            end_time_ns: u64::deserialize(&value["end_time_ns"])?,
            event_count: u64::deserialize(event_count)?,
        };
        let (worker, wall_seconds) = (Name::deserialize(&value["worker"])?, f64::deserialize(&value["wall_seconds"])?);
        Ok(Self { summary, worker, wall_seconds, ..Self::default() })
    }

    /// A verdict has its statistics compressed, and a batch has them in columns, so the digest covers their `json`.
    pub(crate) fn add_fault_statistics(&mut self, json: &[u8]) {
        self.digest ^= xxhash_rust::xxh3::xxh3_64(json);
    }

    /// Returns whether `other` can be another report of this execution, whatever failure it states.
    pub(crate) fn has_same_run(&self, other: &Self) -> bool {
        (self.worker, self.summary.trace_hash) == (other.worker, other.summary.trace_hash)
            && (self.wall_seconds - other.wall_seconds).abs() <= WALL_SECONDS_TOLERANCE
    }

    /// Returns whether `other` can be another report of this execution.
    pub(crate) fn is_same_execution(&self, other: &Self) -> bool {
        self.has_same_run(other) && self.summary == other.summary
    }
}

/// The decision of a seed.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[expect(missing_docs, reason = "docs/formats.md describes the fields")]
pub struct Verdict {
    pub seed: u64,
    pub outcome: Outcome,
    pub compared_worker: Option<Name>,
    pub total_wall_seconds: f64,
    pub bundle_key: Option<Name>,
}

impl Verdict {
    pub(crate) fn is_failure(&self) -> bool {
        self.outcome.summary.failure.is_some()
    }

    /// Returns the machines of its one or two executions.
    pub(crate) fn list_machines(&self) -> impl Iterator<Item = &'static str> + Clone + use<> {
        [self.outcome.worker].into_iter().chain(self.compared_worker).map(Name::get_machine)
    }
}

/// A line of `--message-format json`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Value")]
pub struct Line {
    /// The build of its campaign.
    pub build_id: Name,
    /// The test of its campaign.
    pub test: Name,
    /// Its seed.
    pub seed: u64,
    /// What it says about the seed.
    pub content: LineContent,
}

/// The part of a line that depends on its type.
#[derive(Clone, Debug)]
pub enum LineContent {
    /// A verdict, without the fields that a line lacks.
    Verdict(Verdict),
    /// The reason, and the trace hash of an unconfirmed failure.
    NotRun(Option<Name>, Option<Name>),
}

impl LineContent {
    /// Parses a `not_run` line, or an abandoned seed of a status.
    pub(crate) fn parse_reason(entry: &Value) -> (Option<Name>, Option<Name>) {
        let [reason, hash] = [&entry["reason"], &entry["unconfirmed_failure"]["trace_hash"]];
        (reason.as_str().map(Name::from), hash.as_str().map(Name::from))
    }
}

impl TryFrom<Value> for Line {
    type Error = anyhow::Error;

    fn try_from(line: Value) -> anyhow::Result<Self> {
        let [build_id, test] = ["build_id", "test"].map(|field| line[field].as_str().unwrap_or_default().into());
        let seed = u64::deserialize(&line["seed"])?;
        let content = if line["type"] == "not_run" {
            let (reason, hash) = LineContent::parse_reason(&line);
            LineContent::NotRun(reason, hash)
        } else {
            let failure = if line["status"] == "passed" { &Value::Null } else { &line };
            LineContent::Verdict(Verdict {
                seed,
                outcome: Outcome::parse_fields(&line, failure, &line["event_count"])?,
                compared_worker: Option::deserialize(&line["compared_worker"])?,
                total_wall_seconds: 0.0,
                bundle_key: line["bundle"].as_str().and_then(|url| Some(url.split_once("/bundles/")?.1.into())),
            })
        };
        Ok(Self { build_id, test, seed, content })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use base64::prelude::{BASE64_STANDARD, Engine};
    use itertools::Itertools;

    #[test]
    fn outcomes_with_other_fault_statistics_differ() {
        let outcomes = [None, Some("[1]"), Some("[2]")].map(|json| {
            let statistics = json.map(|json| BASE64_STANDARD.encode(zstd::encode_all(json.as_bytes(), 1).unwrap()));
            let value = serde_json::json!({
                "trace_hash": "0", "end_time_ns": 0, "counters": { "event_count": 0 }, "worker": "a", "wall_seconds": 0,
                "fault_statistics": statistics,
            });
            Outcome::try_from(value).unwrap()
        });
        assert!(outcomes.iter().tuple_combinations().all(|(first, second)| first != second));
    }
}
