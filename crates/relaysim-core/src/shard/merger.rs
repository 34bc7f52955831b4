//! Merges the traces of all shards into one, in the order of (tick, shard), and decides where it ends.

use super::history::find_next_checkpoint;
use super::tick_log::TickIndex;
use crate::trace::HashState;
use relaysim_model::{
    AddressId, Checkpoint, EventKind, RunCounters, RunSummary, ShardDefinition, ShardEndReason, ShardEnding,
    ShardMessage, ShardTotals, SiteId, TraceNames, TraceRecord,
};
use std::collections::{BTreeMap, VecDeque};

/// What the supervisor knows of one shard.
#[derive(Default)]
pub(super) struct ShardRecord {
    committed_tick: u64,
    tick_log: TickIndex,
    totals: Vec<ShardTotals>,
    /// The definitions that have no merged identifier yet.
    definitions: VecDeque<(u64, ShardDefinition)>,
    /// The merged identifiers, by the shard's own.
    site_ids: Vec<SiteId>,
    address_ids: Vec<AddressId>,
    /// The merged `send_index` of the latest `Delivery`.
    delivered_index: u64,
    pub(super) ending: Option<Box<ShardEnding>>,
    pub(super) summary: Option<RunSummary>,
}

impl ShardRecord {
    pub(super) fn get_ending(&self) -> &ShardEnding {
        self.ending.as_ref().expect("every shard has ended")
    }
}

/// Why the run has ended, and the shard whose summary describes that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RunEnd {
    /// Of the last tick, only the events of this shard count.
    Failure(usize),
    /// A check in this shard has failed after all polls of the last tick.
    FailedCheck(usize),
    Pass,
    Deadlock,
    Timeout,
    /// Two shards have shared the test's state.
    Conflict,
}

/// Gives the output of shards its position in the trace of the run.
pub struct ShardMerger {
    /// The summary of the set-up function, with which every shard's trace starts. Its names are the merged ones.
    pub(super) set_up: RunSummary,
    set_up_sum: HashState,
    pub(super) resolution_ns: u64,
    /// By host.
    host_shards: Vec<u8>,
    pub(super) shards: Vec<ShardRecord>,
    definition_ids: BTreeMap<ShardDefinition, u32>,
    /// All earlier ticks are merged.
    merged_tick: u64,
    /// Each with the first tick that it does not cover.
    pub(super) checkpoints: Vec<(u64, Checkpoint)>,
    streamed_checkpoint_count: usize,
    pub(super) end: Option<(u64, RunEnd)>,
    /// The arguments and the result of the latest `count_foreign_events`.
    latest_count: Option<(usize, u64, u64)>,
}

impl ShardMerger {
    pub(crate) fn new(
        shard_count: usize,
        host_shards: Vec<u8>,
        resolution_ns: u64,
        set_up: RunSummary,
        set_up_sum: HashState,
    ) -> Self {
        let create_record = |_| ShardRecord {
            site_ids: (0..set_up.names.sites.len() as u32).map(SiteId).collect(),
            address_ids: (0..set_up.names.addresses.len() as u32).map(AddressId).collect(),
            ..ShardRecord::default()
        };
        Self {
            shards: (0..shard_count).map(create_record).collect(),
            set_up,
            set_up_sum,
            resolution_ns,
            host_shards,
            definition_ids: BTreeMap::new(),
            merged_tick: 0,
            checkpoints: Vec::new(),
            streamed_checkpoint_count: 0,
            end: None,
            latest_count: None,
        }
    }

    /// Returns the number of shards.
    pub fn get_shard_count(&self) -> usize {
        self.shards.len()
    }

    /// Whether [`Self::find_end`] has been called.
    pub fn has_ended(&self) -> bool {
        self.end.is_some()
    }

    /// Adds the next message of `shard`.
    pub fn add_message(&mut self, shard: usize, message: ShardMessage) {
        let record = &mut self.shards[shard];
        // A shard that fails while it writes its summary repeats its last message.
        if std::mem::replace(&mut record.ending, message.ending).is_some() {
            return;
        }
        record.committed_tick = message.committed_tick;
        record.tick_log.append_blocks(message.tick_blocks);
        record.totals.extend(message.totals);
        record.definitions.extend(message.definitions);
        self.merge_ticks(self.shards.iter().map(|record| record.committed_tick).min().unwrap_or(0));
    }

    /// Adds the summary with which `shard` has ended. Returns false if its last message is missing.
    #[must_use]
    pub fn add_summary(&mut self, shard: usize, summary: RunSummary) -> bool {
        self.shards[shard].summary = Some(summary);
        self.shards[shard].ending.is_some()
    }

    /// Decides the end of the run, and merges the remaining ticks. Every shard's summary must have been added.
    pub fn find_end(&mut self) {
        let endings = || self.shards.iter().map(ShardRecord::get_ending).enumerate();
        let failures = endings().filter_map(|(shard, ending)| match ending.reason {
            ShardEndReason::Failure { order, chain } => Some((ending.tick, order, shard, chain)),
            _ => None,
        });
        let failure = failures.min().map(|(tick, _, shard, chain)| {
            (tick, if chain.is_some() { RunEnd::Failure(shard) } else { RunEnd::FailedCheck(shard) })
        });
        let idle_ticks = endings().map(|(_, ending)| match ending.reason {
            ShardEndReason::Stall { idle_tick } => Some(idle_tick),
            _ => None,
        });
        let first_end_tick = endings().map(|(_, ending)| ending.tick).min().unwrap_or(0);
        let end =
            failure.unwrap_or_else(|| match idle_ticks.collect::<Option<Vec<_>>>().map(Option::<Vec<_>>::from_iter) {
                Some(Some(idle_ticks)) => (idle_ticks.into_iter().max().unwrap_or(0), RunEnd::Deadlock),
                Some(None) => (first_end_tick, RunEnd::Timeout),
                None if endings().all(|(_, ending)| ending.reason == ShardEndReason::Pass) => {
                    (first_end_tick, RunEnd::Pass)
                }
                None => (first_end_tick, RunEnd::Conflict),
            });
        assert!(
            end.1 != RunEnd::Pass || endings().all(|(_, ending)| ending.tick == end.0),
            "the shards passed at different ticks"
        );
        (self.end, self.latest_count) = (Some(end), None);
        self.merge_ticks(end.0 + 1);
    }

    /// Returns the last tick in which an access to the test's state can be a conflict.
    pub(crate) fn get_conflict_limit(&self) -> u64 {
        self.end.filter(|&(_, end)| end != RunEnd::Conflict).map_or(u64::MAX, |(tick, _)| tick)
    }

    /// Defines the identifiers and checkpoints of the ticks before `end_tick`.
    fn merge_ticks(&mut self, end_tick: u64) {
        let get_next_tick = |record: &ShardRecord| Some(record.definitions.front()?.0).filter(|&tick| tick < end_tick);
        while let Some((_, shard)) =
            self.shards.iter().zip(0..).filter_map(|(record, shard)| Some((get_next_tick(record)?, shard))).min()
        {
            self.merge_definition(shard);
        }
        // The last tick of a failure is incomplete.
        let last_checkpoint_tick = end_tick - u64::from(self.end.is_some());
        let mut tick = find_next_checkpoint(self.checkpoints.last().map_or(0, |&(tick, _)| tick));
        while tick <= last_checkpoint_tick {
            let ShardTotals { tick: last_tick, hash_sum, counters } = self.sum_totals(|_| tick);
            let (time_ns, hash) = (last_tick * self.resolution_ns, HashState(hash_sum).hash_sum());
            self.checkpoints.push((tick, Checkpoint { event_count: counters.event_count, time_ns, hash }));
            tick = find_next_checkpoint(tick);
        }
        self.merged_tick = end_tick;
    }

    fn merge_definition(&mut self, shard: usize) {
        let (record, TraceNames { sites, addresses, .. }) = (&mut self.shards[shard], &mut self.set_up.names);
        let (_, definition) = record.definitions.pop_front().expect("the caller found it");
        let id = *self.definition_ids.entry(definition.clone()).or_insert_with(|| match &definition {
            ShardDefinition::Site(name) => push_name(sites, name.clone()),
            ShardDefinition::Address(ip) => push_name(addresses, *ip),
        });
        match definition {
            ShardDefinition::Site(_) => record.site_ids.push(SiteId(id)),
            ShardDefinition::Address(_) => record.address_ids.push(AddressId(id)),
        }
    }

    /// Adds to the set-up's totals those of each shard before the tick that `get_end_tick` returns for it.
    ///
    /// That must be the tick of a checkpoint, or one that no shard has committed.
    pub(super) fn sum_totals(&self, get_end_tick: impl Fn(usize) -> u64) -> ShardTotals {
        let totals = self.shards.iter().enumerate().filter_map(|(shard, record)| {
            record.totals[..record.totals.partition_point(|totals| totals.tick < get_end_tick(shard))].last()
        });
        let set_up = ShardTotals { tick: 0, hash_sum: self.set_up_sum.0, counters: self.set_up.counters };
        totals.fold(set_up, |sum, totals| ShardTotals {
            tick: sum.tick.max(totals.tick),
            hash_sum: HashState(sum.hash_sum).add_state(HashState(totals.hash_sum)).0,
            counters: add_counters(sum.counters, totals.counters),
        })
    }

    /// Returns the checkpoints that no earlier call has returned. They cover only merged ticks.
    pub fn take_checkpoints(&mut self) -> impl Iterator<Item = Checkpoint> {
        let start = std::mem::replace(&mut self.streamed_checkpoint_count, self.checkpoints.len());
        self.checkpoints[start..].iter().map(|&(_, checkpoint)| checkpoint)
    }

    /// Returns the first tick of `shard` that is not merged. After [`Self::find_end`], no later one is part of the run.
    pub fn get_unmerged_tick(&self, shard: usize) -> u64 {
        match self.end {
            Some((tick, RunEnd::Failure(failed_shard))) if shard != failed_shard => tick,
            _ => self.merged_tick,
        }
    }

    /// Returns the tick of a virtual time.
    pub fn convert_to_tick(&self, time_ns: u64) -> u64 {
        time_ns / self.resolution_ns
    }

    /// Returns the tick of the event of `shard` with `index`, which set-up must not have recorded, if a message has it.
    pub fn find_event_tick(&self, shard: usize, index: u64) -> Option<u64> {
        self.shards[shard].tick_log.find_tick(index.checked_sub(self.set_up.counters.event_count)?)
    }

    /// Returns the number of other shards' events that precede those of `shard` in the merged `tick`.
    pub fn count_foreign_events(&mut self, shard: usize, tick: u64) -> u64 {
        if let Some((.., count)) = self.latest_count.filter(|latest| (latest.0, latest.1) == (shard, tick)) {
            return count;
        }
        let counts = (0..self.shards.len()).filter(|&other| other != shard).filter_map(|other| {
            let end_tick = (tick + u64::from(other < shard)).min(self.get_unmerged_tick(other));
            self.shards[other].tick_log.count_events_before(end_tick)
        });
        let count = counts.sum();
        self.latest_count.insert((shard, tick, count)).2
    }

    /// Returns the merged index of the event of `shard` with `index`, whose tick must be merged.
    pub fn translate_index(&mut self, shard: usize, index: u64) -> u64 {
        index + self.find_event_tick(shard, index).map_or(0, |tick| self.count_foreign_events(shard, tick))
    }

    /// Replaces the indices and identifiers in the next record of `shard`, whose tick must be merged.
    pub fn translate_record(&mut self, shard: usize, record: TraceRecord) -> TraceRecord {
        let mut event = record.decode().expect("the shard has encoded the record");
        let translate_site = |record: &ShardRecord, site: &mut SiteId| *site = record.site_ids[site.0 as usize];
        match &mut event.kind {
            EventKind::Poll { site, cause_index, .. } => {
                translate_site(&self.shards[shard], site);
                *cause_index = self.translate_index(shard, *cause_index);
            }
            EventKind::Spawn { site, .. }
            | EventKind::Preemption { site, .. }
            | EventKind::SiteDefined { site, .. } => translate_site(&self.shards[shard], site),
            EventKind::Delivery { send_index, source_host, .. } | EventKind::Drop { send_index, source_host, .. } => {
                let source = self.host_shards.get(source_host.0 as usize).map_or(shard, |&source| source.into());
                *send_index = self.translate_index(source, *send_index);
            }
            EventKind::StaleDelivery { send_index, .. } => *send_index = self.shards[shard].delivered_index,
            EventKind::Corruption { send_index, .. } => *send_index = self.translate_index(shard, *send_index),
            _ => {}
        }
        if let EventKind::Delivery { send_index, .. } = event.kind {
            self.shards[shard].delivered_index = send_index;
        }
        event.kind.replace_addresses(|address| self.shards[shard].address_ids[address.0 as usize]);
        event.encode()
    }
}

fn push_name<T>(names: &mut Vec<T>, name: T) -> u32 {
    names.push(name);
    names.len() as u32 - 1
}

fn add_counters(first: RunCounters, second: RunCounters) -> RunCounters {
    RunCounters {
        event_count: first.event_count + second.event_count,
        poll_count: first.poll_count + second.poll_count,
        timer_count: first.timer_count + second.timer_count,
        delivery_count: first.delivery_count + second.delivery_count,
        drop_count: first.drop_count + second.drop_count,
    }
}
