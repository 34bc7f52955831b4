//! The identity of a failure across seeds.

use regex::Regex;
use relaysim_format::{Failure, FailureCause, FailureKind, SourceFingerprint};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::sync::LazyLock;

const MAX_PATTERN_BYTES: usize = 1024;
/// The rest of such a message names workers, in an order that load decides.
const NONDETERMINISM_PATTERN: &str = "two executions of the seed differ";
/// The pattern of a full heap in 0.1.1, whose causes have no site.
const EARLIER_MEMORY_PATTERN: &str = "an allocation of # bytes exceeded the memory limit of # MiB";

/// Matches a list of values. A value is a UUID or a word that contains a digit, so numbers, durations, hexadecimal
/// identifiers, socket addresses and byte arrays of any length each give one match.
static VALUE_LIST: LazyLock<Regex> = LazyLock::new(|| {
    let value = r"(?:[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|\[[[:xdigit:]:.]+\]:[0-9]+|[[:alnum:]]*[0-9][[:alnum:]µ]*)";
    Regex::new(&format!(r"(?:(?-u:\B)-)?{value}(?:[ ,.:-]{{1,3}}{value})*")).expect("the pattern is valid")
});

/// What failures with the same cause have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CauseKey {
    /// The class of the failure.
    pub kind: FailureKind,
    /// The source location, as `file:line`.
    pub location: Option<String>,
    /// For a failure inside a dependency: the line there. `location` is then the call in the user's code.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dependency_location: Option<String>,
    /// Identifies the code at `location`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<SourceFingerprint>,
    /// Identifies the cause instead of `location`, if the failure has no line of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task_digest: Option<u32>,
    /// Identifies where the task waits or loops, or whose memory exceeded a limit. A build of 0.1.1 reports neither.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site_digest: Option<u32>,
    /// The first line of the message and its root error, with `#` in place of each variable part.
    pub message_pattern: String,
}

impl CauseKey {
    /// Returns the key of a verdict's failure.
    pub fn new(cause: &FailureCause) -> Self {
        let FailureCause { kind, message, location, dependency_location, fingerprint, task_digest, site_digest } =
            cause.clone();
        Self {
            kind,
            location,
            dependency_location,
            fingerprint,
            task_digest,
            site_digest,
            message_pattern: String::new(),
        }
        .with_message(&message)
    }

    /// Returns the key of a run's failure.
    pub fn from_failure(failure: &Failure) -> Self {
        Self::new(&failure.into())
    }

    pub(crate) fn with_message(self, message: &str) -> Self {
        let message_pattern = match self.kind {
            FailureKind::Nondeterminism => NONDETERMINISM_PATTERN.into(),
            _ => mask_values(message),
        };
        Self { message_pattern, ..self }
    }

    /// Returns the location, preceded by the dependency's if there is one.
    pub fn format_location(&self) -> Option<String> {
        relaysim_runner::format_location(self.dependency_location.as_deref(), self.location.as_deref())
    }

    /// Returns 16 hexadecimal digits that identify the cause across campaigns and builds.
    pub fn compute_id(&self) -> String {
        self.compute_digest(self.is_ambiguous())
    }

    /// Returns the ID that the cause has while another line of the build has the same text.
    pub(crate) fn compute_qualified_id(&self) -> String {
        self.compute_digest(true)
    }

    /// Returns the IDs that 0.1.1, which knew no site, can have given this failure.
    pub(crate) fn list_predecessor_ids(&self) -> Vec<String> {
        let pattern =
            if self.kind == FailureKind::MemoryLimit { EARLIER_MEMORY_PATTERN } else { &self.message_pattern };
        let key = self.site_digest.map(|_| Self { site_digest: None, message_pattern: pattern.into(), ..self.clone() });
        key.iter().flat_map(|key| [key.compute_id(), key.compute_qualified_id()]).collect()
    }

    pub(crate) fn compute_nondeterminism_id() -> String {
        Self::from_failure(&Failure::new(FailureKind::Nondeterminism, "")).compute_id()
    }

    /// The location of an error or an invariant is its declaration in the test, which other tests can repeat.
    fn is_ambiguous(&self) -> bool {
        self.fingerprint.is_some_and(|fingerprint| !fingerprint.is_unique)
            && !matches!(self.kind, FailureKind::Error | FailureKind::Invariant)
    }

    fn compute_digest(&self, includes_context: bool) -> String {
        let site = self.fingerprint.map_or(json!(self.format_location()), |fingerprint| {
            json!([
                self.dependency_location,
                fingerprint.text_hash,
                includes_context.then_some(fingerprint.context_hash)
            ])
        });
        let site = match (self.task_digest.map_or(site, Into::into), self.site_digest) {
            (_, Some(digest)) if self.kind == FailureKind::MemoryLimit => json!([digest]),
            (site, Some(digest)) => json!([site, digest]),
            (site, None) => site,
        };
        compute_short_digest(&json!([self.kind, site, self.message_pattern]))
    }

    /// Returns whether `failure`, which is from the same build, has this cause.
    pub fn is_cause_of(&self, failure: &FailureCause) -> bool {
        let other = Self::new(failure);
        // The hang of an older build has no digest, and a random line.
        if self.kind == FailureKind::Hang && self.task_digest.is_none() && other.task_digest.is_none() {
            return other.kind == self.kind && other.message_pattern == self.message_pattern;
        }
        if other.task_digest.or(other.site_digest).is_some() { self.matches_cause(&other) } else { *self == other }
    }

    /// Returns whether `other`, which can be from another build, is the same cause.
    pub fn matches_cause(&self, other: &Self) -> bool {
        self.get_class() == other.get_class() && self.compute_distance(other).is_some()
    }

    /// Returns a value that is equal for matching causes.
    pub(crate) fn get_class(&self) -> (FailureKind, &str) {
        (self.kind, if self.kind == FailureKind::MemoryLimit { "" } else { &self.message_pattern })
    }

    /// Returns whether `earlier` is a cause of 0.1.1 that contained this one, and possibly others.
    pub(crate) fn is_successor_of(&self, earlier: &Self) -> bool {
        self.site_digest.is_some() && earlier.site_digest.is_none() && self.matches_cause(earlier)
    }

    /// Returns `None` if `other`, which has the same class in another build, is a different cause. Of several
    /// candidates, the one with the lowest distance is the same cause.
    pub(crate) fn compute_distance(&self, other: &Self) -> Option<u64> {
        let is_memory_limit = self.kind == FailureKind::MemoryLimit;
        match (self.site_digest, other.site_digest) {
            (Some(first), Some(second)) if first != second => None,
            (Some(_), Some(_)) if is_memory_limit => Some(0),
            (Some(_), None) if is_memory_limit => (other.message_pattern == EARLIER_MEMORY_PATTERN).then_some(1),
            // A stall without a site has no location either.
            (Some(_), None) if other.task_digest.is_none() && other.location.is_none() => Some(1),
            (None, Some(_)) => other.compute_distance(self),
            (Some(_), None) => self.compute_task_distance(other).map(|distance| distance + 1),
            _ => self.compute_task_distance(other).filter(|_| self.message_pattern == other.message_pattern),
        }
    }

    fn compute_task_distance(&self, other: &Self) -> Option<u64> {
        match (self.task_digest, other.task_digest) {
            (Some(first), Some(second)) => (first == second).then_some(0),
            // An earlier release stored no digest, and the line of its hang is random.
            (Some(_), None) | (None, Some(_)) if self.kind == FailureKind::Hang => Some(1),
            _ => self.compute_line_distance(other),
        }
    }

    fn compute_line_distance(&self, other: &Self) -> Option<u64> {
        if let (Some(first), Some(second)) = (self.fingerprint, other.fingerprint) {
            let has_same_context =
                first.context_hash == second.context_hash || !(self.is_ambiguous() || other.is_ambiguous());
            let is_equal = first.text_hash == second.text_hash && self.dependency_location == other.dependency_location;
            return (is_equal && has_same_context).then_some(0);
        }
        match [self, other].map(|cause| cause.location.as_deref()?.rsplit_once(':')) {
            [Some((path, line)), Some((other_path, other_line))] if path == other_path => {
                Some(line.parse::<u64>().ok()?.abs_diff(other_line.parse().ok()?))
            }
            _ => (self.location == other.location).then_some(0),
        }
    }
}

pub(crate) fn compute_short_digest(value: &serde_json::Value) -> String {
    blake3::hash(value.to_string().as_bytes()).to_hex()[..16].to_owned()
}

/// Other lines than the first and the root error hold operands, as in the message of `assert_eq!`.
fn mask_values(message: &str) -> String {
    let lines = message.trim_start().lines().next().into_iter().chain(find_root_error(message));
    let mask_line = |line| {
        let pattern = VALUE_LIST.replace_all(line, "#");
        pattern[..pattern.floor_char_boundary(MAX_PATTERN_BYTES)].to_owned()
    };
    Vec::from_iter(lines.map(mask_line)).join(": ")
}

/// Returns the first line of the last error of a chain. anyhow and eyre print it after `Caused by:`, numbered if it has
/// several errors. color-eyre prints only a numbered list.
fn find_root_error(message: &str) -> Option<&str> {
    let chain = message.split_once("\nCaused by:\n").or(message.split_once("\n   0: "))?.1;
    let chain = chain.split("\n\nStack backtrace:").next()?.split("\n\nLocation:").next()?;
    let mut lines = chain.lines().map(str::trim);
    let numbered_lines = lines.clone().filter_map(|line| line.split_once(": "));
    numbered_lines.rev().find(|(number, _)| number.parse::<u8>().is_ok()).map(|(_, error)| error).or(lines.next())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mismatches_of_different_workers_have_one_cause() {
        let [first, second] = ["a", "b"].map(|worker| {
            let message = format!("two executions of the seed differ: the first passed on worker {worker}");
            CauseKey::new(&FailureCause {
                kind: FailureKind::Nondeterminism,
                message,
                location: None,
                dependency_location: None,
                fingerprint: None,
                task_digest: None,
                site_digest: None,
            })
        });
        assert_eq!(first, second);
    }

    #[test]
    fn masks_variable_parts_and_keeps_words() {
        for (message, expected) in [
            ("session 17 received frame 4,096 of session 3", "session # received frame # of session #"),
            ("edge-12 was silent for 1m 30s, then 1.5µs", "edge-# was silent for #, then #"),
            ("offset -5 at 0x7f3a", "offset # at #"),
            ("no reply from 10.0.0.7:7000 or [fd00::a]:7000", "no reply from # or #"),
            ("stream 67e55044-abcd-426f-face-bb680e5fe0c8 closed", "stream # closed"),
            ("invalid header [1, 22, -3]", "invalid header [#]"),
            ("assertion `left == right` failed\n  left: Open\n right: Closed", "assertion `left == right` failed"),
            ("Os { code: 111, message: \"Connection refused\" }", "Os { code: #, message: \"Connection refused\" }"),
            ("playback failed\n\nCaused by:\n    ticket 7 rejected\n    by edge", "playback failed: ticket # rejected"),
            ("a\n\nCaused by:\n    0: b\n    1: c\n       d\n\nStack backtrace:\n   0: main", "a: c"),
            ("\n   0: a\n   1: b\n\nLocation:\n   src/main.rs:3", "#: a: b"),
            ("", ""),
        ] {
            assert_eq!(mask_values(message), expected);
        }
    }
}
