//! The state machine that leases seeds and accepts verdicts.
//!
//! A ledger's transaction calls, in this order:
//!
//! 1. [`Scheduler::apply_changes`] for the transactions of other processes, and [`Scheduler::set_time`].
//! 2. [`Scheduler::insert_result_set`] for each inactive result set that a request names.
//! 3. [`Scheduler::record_requests`], or another operation such as [`Scheduler::start_campaign`].
//! 4. [`Scheduler::take_effects`], which it stores, and [`Scheduler::compare_verdicts`] for each of their queries.
//! 5. [`Scheduler::grant_leases`], and step 4 again.
//! 6. [`Scheduler::take_inactive_result_sets`] and [`Scheduler::take_changes`], which it stores too.
//!
//! If the transaction does not commit, the process must discard its scheduler.

mod attempts;
mod campaign;
mod comparison;
mod grant;
mod placement;
mod quarantine;
mod report;
mod result_set;
mod sharing;
mod status;
mod workers;

pub use campaign::{Campaign, CampaignOptions, CampaignState};
pub use quarantine::QuarantinedWorker;
pub use report::RecordedRequests;
pub use result_set::ResultSet;
pub use sharing::{BACKGROUND_COMMAND_ID, BACKGROUND_DIVISOR};
pub use status::{CampaignStatus, RunningSeed};
pub use workers::{WorkerActivity, WorkerStatus};

use crate::tracked_map::TrackedMap;
use crate::{Batch, DecodeError, Execution, ResultSetId, SeedSet, VerdictMismatch, decode_record, encode_record};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use workers::Worker;

/// The limits on leases and retries.
#[derive(Clone, Copy, Debug)]
pub struct LeasePolicy {
    /// The time after a worker's last heartbeat at which its leases go to others.
    pub lease_duration: Duration,
    /// The number of failed attempts and lost leases after which a seed is abandoned.
    pub max_attempt_count: u32,
    /// The delay after the first failed attempt. It doubles with each further one.
    pub retry_delay: Duration,
}

impl LeasePolicy {
    fn get_lease_ms(&self) -> i64 {
        self.lease_duration.as_millis() as i64
    }
}

impl Default for LeasePolicy {
    fn default() -> Self {
        Self { lease_duration: Duration::from_secs(30), max_attempt_count: 5, retry_delay: Duration::from_millis(100) }
    }
}

/// Verdicts that the ledger must store.
#[derive(Debug)]
pub struct AcceptedBatch {
    /// Their result set, in which none of their seeds has had a verdict.
    pub result_set_id: ResultSetId,
    /// The verdicts.
    pub batch: Batch,
}

/// Stored verdicts that the scheduler needs. The ledger passes it to [`Scheduler::compare_verdicts`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VerdictQuery {
    /// Those of some seeds.
    Seeds(ResultSetId, SeedSet),
    /// Those of the batches that have a machine among their [`Batch::unverified_machines`].
    UnverifiedPasses(ResultSetId, String),
}

/// What the ledger must do besides storing the scheduler's changes.
#[derive(Debug, Default)]
pub struct Effects {
    /// To store, before the queries are answered.
    pub batches: Vec<AcceptedBatch>,
    /// To store. A seed keeps its first one, unless only a later one has a bundle.
    pub mismatches: Vec<(ResultSetId, VerdictMismatch)>,
    /// To answer. Other verdicts in an answer are ignored.
    pub queries: Vec<VerdictQuery>,
    /// The newly reported failures that are no verdicts, and no hangs. Other result sets of the spec must agree.
    pub failures: Vec<(ResultSetId, u64, Execution)>,
    /// The executions whose bundles the scheduler no longer names.
    pub obsolete_executions: Vec<Execution>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Clock {
    /// The time of leases and heartbeats. It omits outages of the ledger and steps of its clock.
    now_ms: i64,
    /// The ledger's clock at that time.
    ledger_time_ms: i64,
    last_fencing_token: u64,
}

/// All that a ledger stores of a scheduler. It serializes as its changes.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct State {
    clock: Clock,
    /// By name.
    workers: TrackedMap<String, Worker>,
    result_sets: TrackedMap<ResultSetId, ResultSet>,
}

/// The active campaigns of a ledger, with their leases, their open seeds and the workers.
#[derive(Debug)]
pub struct Scheduler {
    state: State,
    /// The clock of the last stored changes.
    stored_clock: Clock,
    policy: LeasePolicy,
    random: fastrand::Rng,
    effects: Effects,
    /// The executions of decided seeds, which wait for a [`VerdictQuery`].
    late_executions: BTreeMap<ResultSetId, BTreeMap<u64, Vec<Execution>>>,
    /// Whether the live workers differ in their `host_id`. Each grant computes it.
    has_several_hosts: bool,
    /// The time of the last grant during which a list of trials was active.
    last_trial_time_ms: Option<i64>,
}

impl Scheduler {
    /// Creates a scheduler without campaigns. `random_seed` gives the nonces of its leases, so it must be new.
    pub fn new(policy: LeasePolicy, random_seed: u64) -> Self {
        let (state, stored_clock, effects, late_executions, has_several_hosts) = Default::default();
        let random = fastrand::Rng::with_seed(random_seed);
        Self {
            state,
            stored_clock,
            policy,
            random,
            effects,
            late_executions,
            has_several_hosts,
            last_trial_time_ms: None,
        }
    }

    /// Replaces the policy.
    pub fn set_policy(&mut self, policy: LeasePolicy) {
        self.policy = policy;
    }

    /// Sets the time of the following operations. Neither an outage of the ledger nor a step of its clock expires all
    /// leases at once, or none for hours.
    pub fn set_time(&mut self, ledger_time_ms: i64) {
        // A live worker sends a heartbeat every third of the lease duration, so at most half of it counts as elapsed.
        let elapsed_ms = (ledger_time_ms - self.stored_clock.ledger_time_ms).clamp(0, self.policy.get_lease_ms() / 2);
        (self.state.clock.now_ms, self.state.clock.ledger_time_ms) =
            (self.stored_clock.now_ms + elapsed_ms, ledger_time_ms);
    }

    /// Returns the effects since the previous call.
    pub fn take_effects(&mut self) -> Effects {
        let seed_queries =
            self.late_executions.iter().map(|(id, seeds)| VerdictQuery::Seeds(*id, seeds.keys().copied().collect()));
        self.effects.queries.extend(seed_queries);
        std::mem::take(&mut self.effects)
    }

    /// Returns the result set `id`, unless it is inactive.
    pub fn get_result_set(&self, id: ResultSetId) -> Option<&ResultSet> {
        self.state.result_sets.get(&id)
    }

    /// Iterates over the result sets with an active campaign.
    pub fn list_result_sets(&self) -> impl Iterator<Item = &ResultSet> {
        self.state.result_sets.values()
    }

    /// Iterates over the result sets that have changed since [`Self::take_changes`].
    pub fn list_changed_result_sets(&self) -> impl Iterator<Item = (ResultSetId, &ResultSet)> {
        self.state.result_sets.list_changes().map(|(id, result_set)| (*id, result_set))
    }

    /// Adds a new result set, or one that [`Self::take_inactive_result_sets`] has returned.
    pub fn insert_result_set(&mut self, id: ResultSetId, result_set: ResultSet) {
        self.state.result_sets.insert(id, result_set);
    }

    /// Removes and returns the result sets without an active campaign.
    pub fn take_inactive_result_sets(&mut self) -> Vec<(ResultSetId, ResultSet)> {
        let ids = self.state.result_sets.find_keys(|result_set| !result_set.is_active());
        let mut result_sets =
            Vec::from_iter(ids.into_iter().filter_map(|id| Some((id, self.state.result_sets.remove(&id)?))));
        result_sets.iter_mut().for_each(|(_, result_set)| result_set.mark_all());
        result_sets
    }

    /// Returns the changes since the previous call, if there are any.
    pub fn take_changes(&mut self) -> Option<Vec<u8>> {
        // Until a backward step is stored, no time elapses.
        let has_stepped_back = self.state.clock.ledger_time_ms < self.stored_clock.ledger_time_ms;
        (has_stepped_back || self.state.workers.has_changes() || self.state.result_sets.has_changes())
            .then(|| self.encode_changes())
    }

    /// Like [`Self::take_changes`], but returns the changes from a new scheduler. They replace all earlier ones.
    pub fn take_snapshot(&mut self) -> Vec<u8> {
        self.state.workers.mark_all(|_| {});
        self.state.result_sets.mark_all(ResultSet::mark_all);
        self.encode_changes()
    }

    fn encode_changes(&mut self) -> Vec<u8> {
        let bytes = encode_record(&self.state);
        self.state.workers.clear_changes(|_| {});
        self.state.result_sets.clear_changes(ResultSet::clear_changes);
        self.stored_clock = self.state.clock;
        bytes
    }

    /// Applies the next result of [`Self::take_changes`] of any process. A snapshot needs a new scheduler.
    pub fn apply_changes(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        let State { clock, workers, result_sets } = decode_record(bytes)?;
        (self.state.clock, self.stored_clock) = (clock, clock);
        self.state.workers.apply_changes(workers, |_, worker| worker);
        self.state.result_sets.apply_changes(result_sets, ResultSet::apply_changes);
        Ok(())
    }

    /// Returns whether `other` has the same campaigns, leases, open seeds and workers.
    pub fn has_equal_state(&self, other: &Self) -> bool {
        (self.stored_clock, &self.state.workers, &self.state.result_sets)
            == (other.stored_clock, &other.state.workers, &other.state.result_sets)
    }

    fn get_set(&self, id: ResultSetId) -> &ResultSet {
        &self.state.result_sets[&id]
    }

    /// Marks the result set as changed.
    fn get_set_mut(&mut self, id: ResultSetId) -> &mut ResultSet {
        self.state.result_sets.get_mut(&id).expect("the caller has found the result set")
    }
}
