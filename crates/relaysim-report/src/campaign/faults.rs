//! What the faults of a campaign affected, and what they did not.

use relaysim_format::{Compressed, Outcome};
use relaysim_runner::format_count;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// The length of the lists of the most and of the least faulted hosts.
const LISTED_HOST_COUNT: usize = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FaultSummary {
    virtual_ms: u128,
    faulted_ms: u128,
    kind_counts: BTreeMap<String, u64>,
    host_faulted_ms: BTreeMap<String, u128>,
}

/// The faults that started in the seeds of a campaign. A fraction is a share of their total virtual time.
#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    /// The fraction during which any fault was active.
    pub faulted_fraction: f64,
    /// The number of faults, by their `kind` in a schedule.
    pub kind_counts: BTreeMap<String, u64>,
    /// By name, the fraction during which each host had a fault.
    pub host_faulted_fractions: BTreeMap<String, f64>,
}

impl FaultSummary {
    pub(super) fn add_outcome(&mut self, outcome: &Outcome) {
        let statistics = outcome.fault_statistics.as_ref().and_then(Compressed::decode).unwrap_or_default();
        self.virtual_ms += u128::from(outcome.end_time_ns / 1_000_000);
        self.faulted_ms += u128::from(statistics.faulted_ms);
        for (kind, count) in statistics.kind_counts {
            *self.kind_counts.entry(kind).or_default() += count;
        }
        for (host, faulted_ms) in statistics.host_faulted_ms {
            *self.host_faulted_ms.entry(host).or_default() += u128::from(faulted_ms);
        }
    }

    /// Returns `None` if no fault started.
    pub(super) fn create_report(&self) -> Option<FaultReport> {
        let get_fraction = |time_ms: &u128| *time_ms as f64 / self.virtual_ms.max(1) as f64;
        let host_fractions = self.host_faulted_ms.iter().map(|(host, time_ms)| (host.clone(), get_fraction(time_ms)));
        (!self.kind_counts.is_empty()).then(|| FaultReport {
            faulted_fraction: get_fraction(&self.faulted_ms),
            kind_counts: self.kind_counts.clone(),
            host_faulted_fractions: host_fractions.collect(),
        })
    }
}

impl FaultReport {
    /// Returns each line of the text and HTML formats, as a label and a value.
    pub(crate) fn format_rows(&self) -> Vec<(&'static str, String)> {
        let mut kinds = Vec::from_iter(&self.kind_counts);
        kinds.sort_by_key(|&(_, count)| Reverse(count));
        let kinds = Vec::from_iter(kinds.into_iter().map(|(kind, &count)| format!("{kind} {}", format_count(count))));
        let format_fraction = |fraction: &f64| format!("{:.1}%", 100.0 * fraction);
        let mut hosts = Vec::from_iter(&self.host_faulted_fractions);
        hosts.sort_by(|(_, first), (_, second)| second.total_cmp(first));
        let count = LISTED_HOST_COUNT.min(hosts.len().div_ceil(2));
        let mut hosts = hosts.into_iter().map(|(host, fraction)| format!("{host} ({})", format_fraction(fraction)));
        let mut rows = vec![
            ("time with a fault", format_fraction(&self.faulted_fraction)),
            ("faults by kind", kinds.join(", ")),
            ("most faulted hosts", Vec::from_iter(hosts.by_ref().take(count)).join(", ")),
            ("least faulted hosts", Vec::from_iter(hosts.rev().take(count)).join(", ")),
        ];
        rows.retain(|(_, value)| !value.is_empty());
        rows
    }
}
