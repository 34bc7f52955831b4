//! Automatic triggers: a poll that runs code which is rare so far in this run can start a burst on its host's path.
//!
//! Such a burst starts at a later tick and is saved with absolute times, so its schedule needs no instrumentation.
//! journal/fault-search.md has the measurements.

use super::budget::Cycle;
use super::distribution::{choose_item, draw_log_uniform};
use super::edge_guard::{count_edges, enable_all_edges, enable_edge};
use super::mix::FaultMix;
use crate::rng::Rng;
use relaysim_model::HostId;
use std::ops::Range;
use std::time::Duration;

const FAULT_COUNTS: [u64; 8] = [1, 1, 1, 1, 2, 2, 2, 3];
/// The share of the bursts that is due at the start of the window.
const INITIAL_DUE_FRACTION: f64 = 0.05;
/// A lower value keeps more due bursts for the rarest edges, and leaves more unused.
const PROBABILITY_PER_DUE_BURST: f64 = 0.1;
/// Lets some executions of rare code complete, so that the code after it is reached.
const MAX_PROBABILITY: f64 = 0.75;

/// Counts the polls that have hit each edge.
pub(super) struct EdgeCounter {
    hit_counts: Vec<u32>,
    /// An edge with this many hits is common, and stays disabled.
    max_hit_count: u32,
}

impl EdgeCounter {
    /// Enables every edge. `burst_count` is the most that the triggers of one profile start.
    pub(super) fn new(burst_count: u64) -> Self {
        enable_all_edges();
        Self { hit_counts: vec![0; count_edges()], max_hit_count: 64 + burst_count as u32 / 4 }
    }

    /// Returns the total of the edge.
    pub(super) fn count_hit(&mut self, edge_index: usize) -> u32 {
        self.hit_counts[edge_index] += 1;
        self.hit_counts[edge_index]
    }

    /// Records the next hit of an edge that was hit, unless it is common.
    pub(super) fn enable_rare_edge(&self, edge_index: usize) {
        if self.hit_counts[edge_index] < self.max_hit_count {
            enable_edge(edge_index);
        }
    }
}

/// Spreads the automatic bursts of a profile over its window, whatever the number of edges.
///
/// Bursts become due at a constant rate. A poll starts one with a probability that is proportional to the due bursts,
/// and inversely proportional to the hits of its rarest edge.
#[derive(Clone)]
pub(super) struct AutomaticTrigger {
    pub(super) burst_count: u64,
    started_count: u64,
    window: Range<Duration>,
    cycle: Cycle,
    /// By host, the start of its latest burst. A host has at most one that has not started.
    latest_starts: Vec<Duration>,
}

impl AutomaticTrigger {
    pub(super) fn new(burst_count: u64, window: Range<Duration>, cycle: Cycle, host_count: usize) -> Self {
        Self { burst_count, started_count: 0, window, cycle, latest_starts: vec![Duration::ZERO; host_count] }
    }

    /// Draws whether a poll of `host`, whose rarest edge has `hit_count` hits, starts a burst at or after `time`. Returns
    /// the burst's start and its number of faults.
    pub(super) fn draw_burst(
        &self,
        host: HostId,
        hit_count: u32,
        time: Duration,
        mix: &FaultMix,
        rng: &mut Rng,
    ) -> Option<(Duration, u64)> {
        if !self.window.contains(&time) || time <= self.latest_starts[host.0 as usize] {
            return None;
        }
        let [start, now, end] =
            [self.window.start, time, self.window.end].map(|time| self.cycle.sum_active_time(time).as_secs_f64());
        let due_fraction = INITIAL_DUE_FRACTION + (1.0 - INITIAL_DUE_FRACTION) * (now - start) / (end - start);
        let due_count = due_fraction * self.burst_count as f64 - self.started_count as f64;
        let probability = PROBABILITY_PER_DUE_BURST * due_count / f64::from(hit_count);
        (probability > 0.0 && rng.draw_bool(probability.min(MAX_PROBABILITY))).then(|| {
            let delay_ms = if rng.draw_bool(0.5) { 0 } else { draw_log_uniform(mix.get_max_offset_ms(time) / 4, rng) };
            (time + Duration::from_millis(delay_ms), *choose_item(&FAULT_COUNTS, rng))
        })
    }

    pub(super) fn record_burst(&mut self, host: HostId, start_time: Duration) {
        self.started_count += 1;
        self.latest_starts[host.0 as usize] = start_time;
    }
}
