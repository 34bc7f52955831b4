//! The probability of a failure over the virtual time of its run.

use crate::TraceEntry;
use relaysim_format::TraceNames;
use relaysim_runner::{format_count, format_virtual_time};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const BAR_WIDTH: f64 = 32.0;

/// When a failure became likely.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Causality {
    /// In order of time. The last is the recorded run itself, just after its failure.
    pub points: Vec<BranchPoint>,
    /// Whether the branches have new random draws. Those of a build of the first release only omit faults.
    pub redraws: bool,
    /// Whether the branches have no fault after their start, because the failure recurred with redrawn faults.
    pub omits_later_faults: bool,
    /// `None` if the probability never rose.
    pub decisive_window: Option<DecisiveWindow>,
    /// The window of the last necessary event. `None` if every branch from after `decisive_window` fails.
    pub last_window: Option<DecisiveWindow>,
}

/// The outcomes of the branches that start at one virtual time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchPoint {
    /// The start of the branches.
    pub time_ns: u64,
    /// The number of branches.
    pub branch_count: u32,
    /// The number that failed with the recorded cause.
    pub failure_count: u32,
    /// The number that failed with another cause.
    pub other_failure_count: u32,
}

/// The virtual times between which the probability rose most, or last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecisiveWindow {
    /// Inclusive.
    pub start_ns: u64,
    /// Exclusive.
    pub end_ns: u64,
    /// A selection of the window's faults, packets and log lines, in trace order.
    pub entries: Vec<TraceEntry>,
    /// The number of those that `entries` lacks.
    pub omitted_entry_count: u64,
}

impl BranchPoint {
    /// Returns the fraction of the branches that failed with the recorded cause.
    pub fn compute_probability(&self) -> f64 {
        f64::from(self.failure_count) / f64::from(self.branch_count)
    }

    pub(crate) fn format_counts(&self) -> String {
        let suffix =
            (self.other_failure_count > 0).then(|| format!(" ({} with another cause)", self.other_failure_count));
        format!("{} of {}{}", self.failure_count, self.branch_count, suffix.unwrap_or_default())
    }
}

impl DecisiveWindow {
    pub(crate) fn format_times(&self) -> String {
        format!("{} to {}", format_virtual_time(self.start_ns), format_virtual_time(self.end_ns))
    }

    pub(crate) fn format_entries(&self, names: &TraceNames) -> String {
        let mut lines = Vec::from_iter(self.entries.iter().map(|entry| entry.format_line(names)));
        if self.omitted_entry_count > 0 {
            lines.push(format!(
                "... {} more: relaysim trace BUNDLE --since {}ms --until {}ms",
                format_count(self.omitted_entry_count),
                self.start_ns / 1_000_000,
                self.end_ns.div_ceil(1_000_000)
            ));
        }
        lines.join("\n")
    }
}

impl Causality {
    pub(crate) fn describe_branches(&self) -> String {
        if !self.redraws {
            return "Runs that fail with the same cause, by the time from which they have no later faults (this build cannot redraw)".into();
        }
        let faults = if self.omits_later_faults { "no later faults" } else { "new generated faults" };
        format!(
            "Branches that fail with the same cause, by the time from which they have new random draws and {faults}"
        )
    }

    pub(crate) fn describe_window(&self) -> String {
        let Some(window) = &self.decisive_window else {
            if !self.redraws {
                return "No decisive window: the run also fails without faults. To redraw its random choices, record it again with `cargo relaysim recheck`".into();
            }
            return "No decisive window: every branch from the start fails, so the code or the set-up decides the failure".into();
        };
        let suffix = if self.last_window.is_some() { ". A later event is necessary too" } else { "" };
        format!("Decisive window: {}{suffix}", window.format_times())
    }

    /// Returns the position of `time_ns` on the page's axis, in percent.
    pub(crate) fn compute_position(&self, time_ns: &u64) -> f64 {
        100.0 * *time_ns as f64 / self.get_end_ns() as f64
    }

    pub(crate) fn get_end_ns(&self) -> u64 {
        self.points.last().map_or(1, |point| point.time_ns)
    }

    pub(super) fn format_text(&self, names: &TraceNames) -> String {
        let mut lines = vec![format!("\n{}:", self.describe_branches())];
        lines.extend(self.points.iter().map(|point| {
            let bar = "#".repeat((point.compute_probability() * BAR_WIDTH).ceil() as usize);
            format!(
                "{:>9} |{bar:width$}| {}",
                format_virtual_time(point.time_ns),
                point.format_counts(),
                width = BAR_WIDTH as usize
            )
        }));
        lines.push(format!("\n{}", self.describe_window()));
        lines.extend(self.decisive_window.iter().map(|window| window.format_entries(names)));
        if let Some(window) = &self.last_window {
            lines.push(format!("\nLast necessary event: {}\n{}", window.format_times(), window.format_entries(names)));
        }
        lines.join("\n")
    }

    pub(super) fn add_json_fields(&self, object: &mut Value, names: &TraceNames) {
        let convert_point = |point: &BranchPoint| {
            let mut object = json!(point);
            object["probability"] = json!(point.compute_probability());
            object
        };
        object["probability_curve"] = self.points.iter().map(convert_point).collect();
        object["redraws"] = json!(self.redraws);
        object["omits_later_faults"] = json!(self.omits_later_faults);
        for (window, [window_key, entries_key, count_key]) in [
            (&self.decisive_window, ["decisive_window", "decisive_entries", "omitted_entry_count"]),
            (&self.last_window, ["last_window", "last_entries", "omitted_last_entry_count"]),
        ] {
            object[window_key] = Value::Null;
            if let Some(window) = window {
                object[window_key] = json!({ "start_ns": window.start_ns, "end_ns": window.end_ns });
                object[entries_key] = window.entries.iter().map(|entry| json!(entry.to_json(names))).collect();
                object[count_key] = json!(window.omitted_entry_count);
            }
        }
    }
}
