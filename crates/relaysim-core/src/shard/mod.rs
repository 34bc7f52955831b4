//! One run in several processes, each of which runs some of the hosts. docs/shards.md describes it for users.
//!
//! Invariant: what a shard computes, and what it imports between which ticks, depends only on the run's inputs. Real
//! time decides only how long it waits.

mod assignment;
mod end_tick;
mod epoch;
mod exchange;
mod history;
mod merged_summary;
mod merger;
mod probe;
mod runtime;
mod tick_log;

pub(crate) use assignment::{Assignment, HostGrouping};
pub(crate) use merged_summary::ShardStall;
pub use merger::ShardMerger;
pub use runtime::{ShardOptions, ShardRole, ShardRuntime, SharedMemory};

use crate::executor::Executor;
use crate::fault::FaultObservation;
use crate::hooks::Hooks;
use crate::network::Network;
use crate::timeline::Timeline;
use epoch::EpochSchedule;
use exchange::{Exchange, RoundHeader};
use history::History;
use probe::ProbeLimit;
use relaysim_model::{
    HostId, RunCounters, ShardDefinition, ShardEndReason, ShardEnding, ShardMessage, ShardObservation, ShardPhase,
    ShardTotals,
};

/// The supervisor holds the output of all shards until each has sent a message. Without a core of its own, it stops all
/// shards while it reads one. So they send one after this many events of the run, or else after this many rounds.
const EVENTS_PER_MESSAGE: u64 = 1 << 20;
const MAX_ROUNDS_PER_MESSAGE: u64 = 1 << 14;

/// What the headers of a round say about the run.
pub(crate) enum RoundOutcome {
    /// No shard has an event before this tick.
    Continue(u64),
    /// Every client has returned, and every shard has finished the round of that tick.
    Pass(u64),
    /// A shard has ended.
    Stop,
    /// No shard has a pending event.
    Deadlock,
}

/// The state of the shard that this process runs. It is on the side heap.
pub(crate) struct Shard {
    runtime: &'static dyn ShardRuntime,
    exchange: Exchange,
    pub(crate) epochs: EpochSchedule,
    lookahead: u64,
    probe_limit: Option<ProbeLimit>,
    history: History,
    /// What the shard is about to send to all shards. It is otherwise empty.
    pub(crate) fault_observations: Vec<FaultObservation>,
    set_up_event_count: u64,
    /// The events of all shards until the latest imported round, and their number at the latest message.
    run_event_count: u64,
    reported_event_count: u64,
    /// The numbers of sites and addresses that `history` or the supervisor has.
    definition_counts: [usize; 2],
    /// The latest tick that started while an event was pending.
    pub(crate) busy_tick: u64,
    /// Whether the shard has a running client.
    pub(crate) is_leading: bool,
    /// The client from whose timers the shard predicts the extent of the run.
    pub(crate) watched_client: Option<HostId>,
    predicted_tick: u64,
    /// The task of the last of `waiting_panics`.
    pub(crate) panicking_task: Option<crate::task_key::TaskKey>,
    pub(crate) waiting_panics: Vec<(u64, Option<relaysim_model::Failure>)>,
    /// `None` while the shard runs, and if it fails.
    pub(crate) end_reason: Option<ShardEndReason>,
}

/// The components whose identifiers and totals a shard records.
#[derive(Clone, Copy)]
pub(crate) struct ShardView<'a> {
    pub(crate) timeline: &'a Timeline,
    pub(crate) executor: &'a Executor,
    pub(crate) network: &'a Network,
}

impl ShardView<'_> {
    fn count_definitions(&self) -> [usize; 2] {
        [self.executor.sites.count_sites(), self.timeline.trace.count_addresses()]
    }
}

impl Shard {
    pub(crate) fn get_index(&self) -> usize {
        self.exchange.index
    }

    pub(crate) fn new(
        &ShardOptions { count, is_probe, runtime, .. }: &ShardOptions,
        (index, memory): (usize, SharedMemory),
        &Assignment { lookahead, is_sparse, .. }: &Assignment,
        timeout_tick: u64,
        view: ShardView<'_>,
    ) -> Self {
        let epochs = EpochSchedule::new(lookahead, is_sparse);
        Self {
            runtime,
            exchange: Exchange::new(runtime, memory, index, count.get(), epochs.get_delay()),
            epochs,
            lookahead,
            probe_limit: is_probe.then(|| ProbeLimit::new(timeout_tick)),
            history: History::default(),
            fault_observations: Vec::new(),
            set_up_event_count: view.timeline.trace.event_count(),
            run_event_count: 0,
            reported_event_count: 0,
            definition_counts: view.count_definitions(),
            busy_tick: 0,
            is_leading: true,
            watched_client: None,
            predicted_tick: 0,
            panicking_task: None,
            waiting_panics: Vec::new(),
            end_reason: None,
        }
    }

    /// Whether the supervisor can take the schedule of the run from this shard, which has ended. All have the same one.
    pub(crate) fn reports_schedule(&self) -> bool {
        self.end_reason.is_none() || self.get_index() == 0
    }

    /// An import belongs to the first tick of its epoch, although the clock has not reached that.
    fn get_tick(&self, timeline: &Timeline) -> u64 {
        timeline.clock.get_current_tick().max(self.epochs.get_first_tick())
    }

    fn get_totals(&self, timeline: &Timeline, event_count: u64) -> ShardTotals {
        let counters = RunCounters { event_count: event_count - self.set_up_event_count, ..timeline.counters };
        ShardTotals { tick: self.get_tick(timeline), hash_sum: timeline.trace.get_hash_sum().0, counters }
    }

    #[cold]
    fn list_new_definitions(&self, view: ShardView<'_>) -> Vec<ShardDefinition> {
        let [site_count, address_count] = self.definition_counts;
        let mut definitions =
            Vec::from_iter(view.executor.sites.list_names().into_iter().skip(site_count).map(ShardDefinition::Site));
        if view.timeline.trace.count_addresses() > address_count {
            let addresses = view.network.addresses.list_addresses();
            definitions.extend(addresses[address_count..].iter().copied().map(ShardDefinition::Address));
        }
        definitions
    }

    /// Records the events since the previous call. Call it on the side heap, before the tick or the epoch changes.
    pub(crate) fn record_events(&mut self, view: ShardView<'_>) {
        let totals = self.get_totals(view.timeline, view.timeline.trace.event_count());
        self.history.record_totals(totals);
        if view.count_definitions() != self.definition_counts {
            for definition in self.list_new_definitions(view) {
                self.history.record_definition(totals.tick, definition);
            }
            self.definition_counts = view.count_definitions();
        }
    }

    /// Keeps a marker or a value until its tick is known to be part of the run. Call it on the side heap.
    pub(crate) fn record_observation(&mut self, timeline: &Timeline, name: &str, value: Option<f64>) {
        let (tick, name, value_bits) = (self.get_tick(timeline), name.to_owned(), value.map(f64::to_bits));
        self.history.record_observation(ShardObservation { tick, name, value_bits });
    }

    /// Exports the packets, `fault_observations` and the `values` for monitors, the first of which is due at `value_tick`.
    /// `next_tick` is that of the shard's own next event, or `u64::MAX`.
    ///
    /// Returns `None` if they do not fit, as [`Self::describe_overflow`] explains.
    pub(crate) fn finish_round(
        &mut self,
        timeline: &Timeline,
        network: &mut Network,
        (values, value_tick): (&[u8], u64),
        next_tick: u64,
    ) -> Option<()> {
        self.runtime.set_phase(ShardPhase::Exchanging);
        let first_cause = self.fault_observations.iter().find(|observation| observation.can_start_fault());
        let mut arrival_tick =
            first_cause.map_or(u64::MAX, |observation| observation.tick + self.lookahead).min(value_tick);
        self.exchange.write_batches(&self.fault_observations, values, |destination, space| {
            let (length, first_tick) = network.export_packets(timeline, destination as u8, space)?;
            arrival_tick = arrival_tick.min(first_tick);
            Some(length)
        })?;
        let next_tick = next_tick.min(self.epochs.record_exports(arrival_tick));
        let (observation_count, value_size) = (self.fault_observations.len() as u32, values.len() as u32);
        self.extend_run(self.epochs.get_last_tick() + 1);
        let event_count = timeline.trace.event_count() - self.set_up_event_count;
        self.exchange.publish_round(RoundHeader { next_tick, event_count, observation_count, value_size });
        self.fault_observations.clear();
        Some(())
    }

    pub(crate) fn describe_overflow(&self) -> String {
        let size_mib = self.exchange.get_arena_size() >> 20;
        format!("the hosts of one shard sent over {size_mib} MiB to other shards at once; run the test on one shard")
    }

    fn get_imported_round(&self) -> Option<u64> {
        self.exchange.get_published_count().checked_sub(self.epochs.get_delay())
    }

    /// Waits for the batches that the next round imports or, after the last round, for those of that one. Call it on the
    /// side heap.
    pub(crate) fn wait_for_outcome(&mut self, is_timeout: bool) -> RoundOutcome {
        let end_tick = self.find_end_tick();
        let last_round = (end_tick.is_some() || is_timeout).then(|| self.exchange.get_published_count() - 1);
        let Some(round) = last_round.or(self.get_imported_round()) else { return RoundOutcome::Continue(0) };
        if !self.exchange.wait_for_round(round) {
            return RoundOutcome::Stop;
        }
        if let Some(tick) = end_tick {
            return RoundOutcome::Pass(tick);
        }
        let headers = (0..self.exchange.get_shard_count()).map(|source| self.exchange.read_header(source, round));
        let (next_tick, event_count) = headers
            .fold((u64::MAX, 0), |(tick, count), header| (header.next_tick.min(tick), count + header.event_count));
        self.run_event_count = event_count;
        match next_tick {
            _ if self.probe_limit.is_some_and(|limit| limit.is_reached(next_tick, event_count)) => RoundOutcome::Stop,
            u64::MAX => RoundOutcome::Deadlock,
            next_tick => RoundOutcome::Continue(next_tick),
        }
    }

    /// Starts a round whose epoch is not later than that of `next_tick`, unless that has passed. Call it on the side heap.
    ///
    /// `commit_observation` receives the markers and values that are now known to be part of the run.
    pub(crate) fn start_round(&mut self, next_tick: u64, commit_observation: impl FnMut(ShardObservation)) {
        self.history.commit_ticks(self.epochs.start_round(next_tick)).for_each(commit_observation);
        self.extend_run(self.epochs.get_first_tick());
    }

    /// Lets the supervisor write the output of the committed ticks, in every few rounds. Call it on the side heap.
    pub(crate) fn send_message_if_due(&mut self) {
        if self.run_event_count >= self.reported_event_count + EVENTS_PER_MESSAGE
            || self.exchange.get_published_count().is_multiple_of(MAX_ROUNDS_PER_MESSAGE)
        {
            self.reported_event_count = self.run_event_count;
            self.runtime.send_message(self.history.take_message());
        }
    }

    /// Imports the batches of the round that has started. Call it on the side stack.
    pub(crate) fn import_batches(&self, timeline: &mut Timeline, network: &mut Network) {
        self.get_imported_round().inspect(|&round| self.exchange.import_packets(round, timeline, network));
        self.runtime.set_phase(ShardPhase::Computing);
    }

    /// In shard 0, passes the values for monitors to `import_values`: those that the started round imports or, with a
    /// `round_count` of `u64::MAX` after [`RoundOutcome::Pass`], all that are left.
    pub(crate) fn import_values(&self, round_count: u64, mut import_values: impl FnMut(&[u8])) {
        let published_count = self.exchange.get_published_count();
        let first_round = published_count.saturating_sub(self.epochs.get_delay());
        let end_round = published_count.saturating_add(round_count).saturating_sub(self.epochs.get_delay());
        for round in (first_round..end_round.min(published_count)).filter(|_| self.get_index() == 0) {
            (0..self.exchange.get_shard_count())
                .for_each(|source| import_values(self.exchange.read_values(source, round)));
        }
    }

    /// Moves the observations of all shards that the started round imports to `observations`. Call it on the side heap.
    pub(crate) fn import_observations(&self, observations: &mut Vec<FaultObservation>) {
        let Some(round) = self.get_imported_round() else { return };
        for source in 0..self.exchange.get_shard_count() {
            observations.extend_from_slice(self.exchange.read_observations(source, round));
        }
        observations.sort_by_key(|observation| observation.tick);
    }

    /// Releases the other shards, and sends the last message. Without an `end_reason`, it reports `failure`.
    pub(crate) fn report_end(
        &self,
        hooks: &Hooks,
        view: ShardView<'_>,
        event_count: u64,
        failure: ShardEndReason,
        client_count: usize,
        transitions: Option<&Vec<(u64, u32, bool)>>,
    ) {
        hooks.call_on_side_heap(|| {
            self.stop_leading(self.get_tick(view.timeline));
            self.exchange.publish_end();
            let (mut history, totals) = (self.history.clone(), self.get_totals(view.timeline, event_count));
            history.record_totals(totals);
            for definition in self.list_new_definitions(view) {
                history.record_definition(totals.tick, definition);
            }
            let (message, observations) = history.into_last_message();
            let ending = ShardEnding {
                tick: totals.tick,
                reason: self.end_reason.clone().unwrap_or(failure),
                loads: view.timeline.trace.load_counter.as_ref().expect("a shard counts its load").summarize_loads(),
                running_client_count: client_count,
                observations,
                fault_transitions: transitions.cloned(),
                waiting_panics: self.waiting_panics.clone(),
            };
            self.runtime.send_message(ShardMessage { ending: Some(Box::new(ending)), ..message });
        });
    }
}
