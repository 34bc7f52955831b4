//! The summary of a sharded run. It omits what each shard has done after the end of the run.

use super::history::get_checkpoint_interval;
use super::merger::{RunEnd, ShardMerger};
use crate::trace::{HashState, LifecycleLog, MAX_FINAL_RECORD_COUNT};
use relaysim_model::{
    Checkpoint, Failure, FailureKind, RunResult, RunSummary, ShardEndReason, TraceExcerpt, TraceHash, TraceRecord,
};
use std::collections::BTreeSet;

/// The failure of one shard at a deadlock or timeout, and its number of unfinished clients.
pub(crate) type ShardStall<'a> = (&'a Failure, usize);

impl ShardMerger {
    fn get_summary(&self, shard: usize) -> &RunSummary {
        self.shards[shard].summary.as_ref().expect("every shard has ended")
    }

    fn list_summaries(&self) -> impl Iterator<Item = &RunSummary> {
        (0..self.shards.len()).map(|shard| self.get_summary(shard))
    }

    /// Returns the starts and ends of faults up to the end of the run, unless every shard has applied the same ones.
    pub(crate) fn list_fault_transitions(&self) -> Option<BTreeSet<(u64, u32, bool)>> {
        let mut transitions = BTreeSet::new();
        for (shard, record) in self.shards.iter().enumerate() {
            let log = record.get_ending().fault_transitions.as_ref()?;
            transitions.extend(log.iter().filter(|&&(tick, ..)| tick < self.get_unmerged_tick(shard)));
        }
        Some(transitions)
    }

    /// `merge_stalls` describes a deadlock or a timeout. After a conflict, the caller must replace the result.
    pub(crate) fn create_summary(
        mut self,
        merge_stalls: impl FnOnce(FailureKind, Vec<ShardStall<'_>>) -> Failure,
    ) -> RunSummary {
        let (end_tick, end) = self.end.expect("the runtime has called find_end");
        // Every shard draws every fault, so one summary has the schedule of the run: that of `Shard::reports_schedule`.
        let mut summary = match end {
            RunEnd::Failure(shard) | RunEnd::FailedCheck(shard) => self.get_summary(shard).clone(),
            RunEnd::Pass | RunEnd::Deadlock | RunEnd::Timeout | RunEnd::Conflict => self.get_summary(0).clone(),
        };
        if let RunEnd::Deadlock | RunEnd::Timeout = end {
            let kind = if end == RunEnd::Deadlock { FailureKind::Deadlock } else { FailureKind::Timeout };
            let client_counts = self.shards.iter().map(|record| record.get_ending().running_client_count);
            let failures = self.list_summaries().map(|summary| summary.get_failure().expect("the shard has stalled"));
            summary.result = merge_stalls(kind, failures.zip(client_counts).collect()).into();
        }
        if let Some(panic) =
            self.find_waiting_panic(end).filter(|_| !matches!(summary.result, RunResult::UsageError(_)))
        {
            summary.result = panic.clone().into();
        }
        summary.end_time_ns = end_tick * self.resolution_ns;
        summary.counters = self.sum_totals(|shard| self.get_unmerged_tick(shard)).counters;
        summary.trace_hash = self.compute_trace_hash(end_tick, end);
        summary.trace = self.merge_excerpts(end_tick, summary.counters.event_count);
        summary.trace.partial_tick_index =
            matches!(end, RunEnd::Failure(_)).then(|| self.sum_totals(|_| end_tick).counters.event_count);
        if let RunEnd::Failure(shard) = end {
            let RunSummary { counters, trace, .. } = self.get_summary(shard);
            summary.trace.shard_end = Some((shard as u8, counters.event_count));
            let (event_count, time_ns, hash) = (summary.counters.event_count, summary.end_time_ns, summary.trace_hash);
            summary.trace.requested_checkpoint =
                trace.requested_checkpoint.map(|_| Checkpoint { event_count, time_ns, hash });
        }
        self.merge_observations(&mut summary);
        self.merge_process_outputs(&mut summary);
        RunSummary { names: self.set_up.names, ..summary }
    }

    /// Returns the oldest fatal panic whose hook was waiting at the end of the run. A failed shard has reported its own.
    fn find_waiting_panic(&self, end: RunEnd) -> Option<&Failure> {
        let records = self.shards.iter().zip(0..).filter(|&(_, shard)| end != RunEnd::Failure(shard));
        let panics = records.filter_map(|(record, shard)| {
            let (tick, panic) =
                record.get_ending().waiting_panics.iter().rfind(|&&(tick, _)| tick < self.get_unmerged_tick(shard))?;
            Some((tick, panic.as_ref()?))
        });
        panics.min_by_key(|&(tick, _)| tick).map(|(_, panic)| panic)
    }

    fn compute_trace_hash(&self, end_tick: u64, end: RunEnd) -> TraceHash {
        let sum_before = |tick| HashState(self.sum_totals(|_| tick).hash_sum);
        if let RunEnd::Failure(shard) = end
            && let ShardEndReason::Failure { chain: Some(chain), .. } = self.shards[shard].get_ending().reason
        {
            return sum_before(end_tick).hash_with_chain(HashState(chain));
        }
        sum_before(end_tick + 1).hash_sum()
    }

    /// Translates those of the records that `select_records` returns for each shard that are part of the run, and sorts them.
    /// It can omit all but the last `min_count`.
    fn merge_records(
        &mut self,
        min_count: usize,
        select_records: impl Fn(&TraceExcerpt) -> Vec<(u64, TraceRecord)>,
    ) -> Vec<(u64, TraceRecord)> {
        let mut candidates = Vec::new();
        for shard in 0..self.shards.len() {
            for (index, record) in select_records(&self.get_summary(shard).trace) {
                let tick = self.find_event_tick(shard, index).filter(|&tick| tick < self.get_unmerged_tick(shard));
                candidates.extend(tick.map(|tick| (tick, shard, index, record)));
            }
        }
        candidates.sort_unstable_by_key(|&(tick, shard, index, _)| (tick, shard, index));
        let first_tick = candidates.len().checked_sub(min_count).map_or(0, |position| candidates[position].0);
        let mut records = select_records(&self.set_up.trace);
        for (tick, shard, index, record) in candidates.into_iter().filter(|&(tick, ..)| tick >= first_tick) {
            records.push((index + self.count_foreign_events(shard, tick), self.translate_record(shard, record)));
        }
        records.sort_unstable_by_key(|&(index, _)| index);
        records
    }

    fn merge_excerpts(&mut self, end_tick: u64, event_count: u64) -> TraceExcerpt {
        let mut lifecycle_log = LifecycleLog::default();
        for (index, record) in
            self.merge_records(usize::MAX, |trace| [&trace.earlier_fault_starts[..], &trace.lifecycle_records].concat())
        {
            lifecycle_log.push_record(index, record);
        }
        let records = self.merge_records(MAX_FINAL_RECORD_COUNT, |trace| {
            (trace.final_start_index..).zip(trace.final_records.iter().copied()).collect()
        });
        let consecutive_records =
            records.iter().rev().zip((0..event_count).rev()).take_while(|&(&(index, _), expected)| index == expected);
        let final_records = &records[records.len() - consecutive_records.count().min(MAX_FINAL_RECORD_COUNT)..];

        let checkpoints =
            self.checkpoints.iter().filter(|(tick, _)| tick.is_multiple_of(get_checkpoint_interval(end_tick)));
        let mut checkpoints = Vec::from_iter(checkpoints.map(|&(_, checkpoint)| checkpoint));
        checkpoints.dedup();
        TraceExcerpt {
            checkpoints,
            lifecycle_records: lifecycle_log.list_records(event_count),
            earlier_fault_starts: lifecycle_log.list_earlier_fault_starts(),
            final_start_index: event_count - final_records.len() as u64,
            final_records: final_records.iter().map(|&(_, record)| record).collect(),
            ..TraceExcerpt::default()
        }
    }

    fn merge_observations(&self, summary: &mut RunSummary) {
        let (mut markers, mut values) = (self.set_up.markers.clone(), self.set_up.values.clone());
        for (shard, (committed, record)) in self.list_summaries().zip(&self.shards).enumerate() {
            for (name, count) in committed.markers.iter().filter(|&(_, &count)| count > 0) {
                *markers.entry(name.clone()).or_default() += count;
            }
            for (name, distribution) in committed.values.iter().filter(|(_, values)| **values != Default::default()) {
                values.entry(name.clone()).or_default().add_distribution(distribution);
            }
            let observations = record.get_ending().observations.iter();
            for observation in observations.filter(|observation| observation.tick < self.get_unmerged_tick(shard)) {
                observation.add_to_totals(&mut markers, &mut values);
            }
        }
        (summary.markers, summary.values) = (markers, values);
    }

    /// These have no ticks, so after a failure they include what other shards have done within one lookahead.
    fn merge_process_outputs(&self, summary: &mut RunSummary) {
        for (message, is_met) in &mut summary.expectations.0 {
            *is_met = self.list_summaries().any(|summary| summary.expectations.0[message]);
        }
        summary.missing_files = self.list_summaries().flat_map(|summary| summary.missing_files.clone()).collect();
        summary.missing_files.sort_unstable();
        summary.missing_files.dedup();
        summary.coverage_counts = vec![0; self.get_summary(0).coverage_counts.len()];
        for counts in self.list_summaries().map(|summary| &summary.coverage_counts) {
            summary.coverage_counts.iter_mut().zip(counts).for_each(|(sum, count)| *sum = sum.saturating_add(*count));
        }
    }
}
