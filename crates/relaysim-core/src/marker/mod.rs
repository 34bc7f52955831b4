//! The coverage markers of a run, and the log texts that reach markers and triggers.

mod log_matcher;

use crate::hooks::Hooks;
use log_matcher::LogMatcher;
use std::collections::{BTreeMap, BTreeSet};

/// Every verdict lists the markers of its run, so their number and length are limited.
const MAX_MARKER_COUNT: usize = 1024;
const MAX_NAME_LENGTH: usize = 256;

/// Allocated on the side heap.
#[derive(Default)]
pub(crate) struct Markers {
    /// An invariant is running only for a comparison of its results.
    pub(crate) is_repeating_check: bool,
    pub(crate) reach_counts: BTreeMap<String, u64>,
    /// The CPU time of the markers that have a cost.
    pub(crate) costs_ns: BTreeMap<String, u64>,
    /// The `errno` and the marker of each name of `Sim::fail_call`.
    pub(crate) failed_calls: BTreeMap<String, (i32, &'static str)>,
    /// The marker of each level and name of `Sim::ignore_socket_option`.
    pub(crate) ignored_options: BTreeMap<(i32, i32), &'static str>,
    /// The markers that a log message reaches by containing their name.
    pub(crate) log_markers: BTreeSet<String>,
    /// The markers that the creation of a span with their name reaches.
    pub(crate) span_markers: BTreeSet<String>,
    /// The texts of log markers and log triggers.
    pub(crate) log_matcher: LogMatcher,
    /// Set by `Sim::set_log_watch_level`: 1 for errors, up to 5.
    pub(crate) watched_verbosity: Option<u8>,
}

impl Markers {
    pub(crate) fn register_marker(&mut self, hooks: &Hooks, name: &str) -> Result<(), String> {
        if self.reach_counts.contains_key(name) {
            return Ok(());
        }
        check_marker_name(name)?;
        if self.reach_counts.len() == MAX_MARKER_COUNT {
            return Err(format!("marker {name:?} exceeds the limit of {MAX_MARKER_COUNT} distinct markers"));
        }
        hooks.call_on_side_heap(|| self.reach_counts.insert(name.to_owned(), 0));
        Ok(())
    }
}

pub(crate) fn check_marker_name(name: &str) -> Result<(), String> {
    if !(1..=MAX_NAME_LENGTH).contains(&name.len()) {
        return Err(format!("a marker name has {} bytes, expected 1 to {MAX_NAME_LENGTH}", name.len()));
    }
    Ok(())
}
