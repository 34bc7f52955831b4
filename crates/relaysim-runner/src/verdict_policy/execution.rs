//! What the verdict policy knows about one execution of a seed.

use super::is_hang;
use relaysim_format::{FailureKind, Outcome, TraceHash, Verdict};
use serde::{Deserialize, Serialize};

/// Precedes the suffix that distinguishes the processes of one machine.
pub const NAME_SEPARATOR: char = '~';
/// The unit of [`round_seconds`].
pub const MICROSECONDS_PER_SECOND: f64 = 1e6;

/// Returns the part of `worker_name` that a restart keeps. Workers with one machine name do not verify each other.
pub fn get_machine_name(worker_name: &str) -> &str {
    worker_name.split_once(NAME_SEPARATOR).map_or(worker_name, |(machine_name, _)| machine_name)
}

/// Rounds `seconds` to the precision that takes the least space in a ledger.
pub fn round_seconds(seconds: f64) -> f64 {
    (seconds * MICROSECONDS_PER_SECOND).round() / MICROSECONDS_PER_SECOND
}

/// One execution of a seed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Execution {
    /// Its result, without the statistics, which no comparison reads.
    pub outcome: Outcome,
    /// The number of the seed's executions that its worker knew at its start. Above 0, it had the long hang timeout.
    #[serde(default, skip_serializing_if = "is_default")]
    pub generation: u32,
    /// The key of its bundle, if that is durable.
    #[serde(default, skip_serializing_if = "is_default")]
    pub bundle_key: Option<String>,
    /// Its worker's comparisons with the traces of earlier executions.
    #[serde(default, skip_serializing_if = "is_default")]
    pub prefix_checks: Vec<PrefixCheck>,
    /// If it replayed a failure: the machine that recorded the schedule, which can differ from the seed's own.
    #[serde(default, skip_serializing_if = "is_default")]
    pub replayed_machine: Option<String>,
    /// Whether it stands for the seed's committed verdict.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_verdict: bool,
}

/// The comparison of two traces, of which the shorter one ends in a hang.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixCheck {
    /// The trace hash of the other execution.
    pub other_hash: TraceHash,
    /// Whether the hang is a prefix of the longer trace, as it is if only load caused it.
    pub is_prefix: bool,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Execution {
    /// Describes a first execution without a bundle.
    pub fn new(outcome: Outcome) -> Self {
        let (fault_statistics, coverage_counts, markers, values, missing_files, expectations) = Default::default();
        let outcome =
            Outcome { fault_statistics, coverage_counts, markers, values, missing_files, expectations, ..outcome };
        let outcome = Outcome { wall_seconds: round_seconds(outcome.wall_seconds), ..outcome };
        Self {
            outcome,
            generation: 0,
            bundle_key: None,
            prefix_checks: Vec::new(),
            replayed_machine: None,
            is_verdict: false,
        }
    }

    /// Describes the execution of a `verdict` that was not accepted.
    pub fn from_rejected_verdict(Verdict { outcome, bundle_key, compared_worker, .. }: Verdict) -> Self {
        Self { bundle_key, generation: compared_worker.is_some().into(), ..Self::new(outcome) }
    }

    /// Describes a committed `verdict`.
    pub fn from_verdict(verdict: Verdict) -> Self {
        Self { is_verdict: true, ..Self::from_rejected_verdict(verdict) }
    }

    /// Returns whether the watchdog ended it.
    pub fn is_hang(&self) -> bool {
        is_hang(&self.outcome)
    }

    /// Returns whether it failed.
    pub fn is_failure(&self) -> bool {
        self.outcome.failure.is_some()
    }

    /// Returns whether it stands for two executions that differ.
    pub fn is_nondeterminism(&self) -> bool {
        self.outcome.get_failure_kind() == Some(FailureKind::Nondeterminism)
    }

    /// Returns the machine that recorded the schedule of its replay.
    pub fn get_schedule_machine(&self) -> &str {
        self.replayed_machine.as_deref().unwrap_or(self.get_machine_name())
    }

    /// Returns the machine that ran it.
    pub fn get_machine_name(&self) -> &str {
        get_machine_name(&self.outcome.worker)
    }

    /// Two reports of one execution have equal identities. If two executions do, the seed only runs once more.
    pub fn get_identity(&self) -> impl Ord + use<'_> {
        let Outcome { worker, wall_seconds, trace_hash, failure, .. } = &self.outcome;
        (worker, wall_seconds.to_bits(), trace_hash.0, failure.as_ref().map(|failure| (failure.kind, &failure.message)))
    }

    /// Returns the result of a comparison of the two traces, if the worker of either has made one.
    pub(super) fn find_prefix_check(&self, other: &Self) -> Option<bool> {
        [(self, other), (other, self)].into_iter().filter_map(|(own, other)| own.find_own_prefix_check(other)).min()
    }

    pub(super) fn find_own_prefix_check(&self, other: &Self) -> Option<bool> {
        let checks = self.prefix_checks.iter().filter(|check| check.other_hash == other.outcome.trace_hash);
        checks.map(|check| check.is_prefix).min()
    }
}
