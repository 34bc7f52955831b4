//! What the faults of a campaign affected, and what they did not.

use relaysim_format::FaultStatistics;
use relaysim_runner::format_count;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::AddAssign;

/// The length of the lists of the most and of the least faulted hosts.
const LISTED_HOST_COUNT: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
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

pub(super) fn add_counts<K: Ord, V: AddAssign + Default>(
    totals: &mut BTreeMap<K, V>,
    counts: impl IntoIterator<Item = (K, V)>,
) {
    counts.into_iter().for_each(|(key, count)| *totals.entry(key).or_default() += count);
}

impl FaultSummary {
    pub(super) fn add_seed(&mut self, statistics: FaultStatistics, end_time_ns: u64) {
        let FaultStatistics { faulted_ms, kind_counts, host_faulted_ms } = statistics;
        self.virtual_ms += u128::from(end_time_ns / 1_000_000);
        self.faulted_ms += u128::from(faulted_ms);
        add_counts(&mut self.kind_counts, kind_counts);
        add_counts(
            &mut self.host_faulted_ms,
            host_faulted_ms.into_iter().map(|(host, time_ms)| (host, time_ms.into())),
        );
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.virtual_ms += other.virtual_ms;
        self.faulted_ms += other.faulted_ms;
        add_counts(&mut self.kind_counts, other.kind_counts.clone());
        add_counts(&mut self.host_faulted_ms, other.host_faulted_ms.clone());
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
