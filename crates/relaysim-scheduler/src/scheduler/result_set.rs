//! The seeds of one result set that have no verdict, and their moves between leases and the queue.
//!
//! Invariants:
//! - A seed in `issued_seeds` is decided, open, or in the range of exactly one lease.
//! - An open seed's `holders` are the leases that contain it. It is in `queue` if it has none, and is not abandoned.

use super::attempts::Attempts;
use super::quarantine::MachineHealth;
use super::{Campaign, CampaignState};
use crate::encoding::is_default;
use crate::seed_set::{have_overlap, to_range};
use crate::tracked_map::TrackedMap;
use crate::{CampaignId, Execution, LeaseId, Requirement, ResultSetOptions, SeedSet};
use rangemap::RangeInclusiveMap;
use relaysim_format::Distribution;
use relaysim_runner::verdict_policy::compute_default_run_timeout;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::time::Duration;

/// A current lease.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LeaseRecord {
    pub nonce: u32,
    pub campaign_id: CampaignId,
    pub worker: String,
    /// The seeds that it can still decide. If none is left, it remains until its holder has answered, because that
    /// can have a failure to report.
    pub seeds: SeedSet,
    /// The bounds of `seeds` at the grant.
    pub bounds: RangeInclusive<u64>,
    pub granted_at_ms: i64,
    /// The number of seeds that its core runs until the end of this lease.
    pub planned_count: u64,
    /// The cores that count towards its campaign's share.
    pub core_count: u32,
    /// Whether its seeds had other leases at the grant.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_duplicate: bool,
}

/// A seed that needs more than one execution in a range.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct OpenSeed {
    pub executions: Vec<Execution>,
    /// The last fencing token at the last change of `executions`. Only a later lease knows them all.
    pub changed_at_token: u64,
    /// The fencing tokens of its leases, oldest first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub holders: Vec<u64>,
    pub queued_at_ms: i64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub attempts: Option<Box<Attempts>>,
    /// Whether its verdict came from a faulty machine, and needs another execution.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_distrusted: bool,
}

impl OpenSeed {
    pub fn has_verdict(&self) -> bool {
        self.executions.iter().any(|execution| execution.is_verdict)
    }
}

/// The wall times of a result set's executions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RunTimes {
    pub passes: Distribution,
    pub count: u64,
    pub failure_count: u64,
    pub total_seconds: f64,
    /// Until an execution has ended: the longest time for which one has run.
    pub lower_bound: Duration,
}

impl RunTimes {
    pub fn add_executions(&mut self, count: u64, total_seconds: f64) {
        (self.count, self.total_seconds) = (self.count + count, self.total_seconds + total_seconds);
    }

    pub fn compute_mean(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.total_seconds / self.count as f64).ok()
    }

    pub fn compute_default_timeout(&self) -> Duration {
        let median = Duration::try_from_secs_f64(self.passes.compute_percentile(50)).ok();
        compute_default_run_timeout(median.filter(|_| self.passes.count > 0))
    }
}

/// The scheduler's state of one result set. The ledger stores an inactive one as a record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultSet {
    pub(super) options: ResultSetOptions,
    pub(super) issued_seeds: SeedSet,
    /// The limits on the length of the next leases of ranges whose workers were lost.
    pub(super) lost_ranges: RangeInclusiveMap<u64, u64>,
    pub(super) run_times: RunTimes,
    pub(super) campaigns: TrackedMap<CampaignId, Campaign>,
    /// By fencing token.
    pub(super) leases: TrackedMap<u64, LeaseRecord>,
    pub(super) open_seeds: TrackedMap<u64, OpenSeed>,
    /// The open seeds that wait for a lease, each with the end of its retry delay.
    pub(super) queue: TrackedMap<u64, i64>,
    /// By name, the machines with failed attempts or mismatches.
    pub(super) machines: TrackedMap<String, MachineHealth>,
}

impl ResultSet {
    /// Creates a result set in which exactly `decided_seeds` have verdicts.
    pub fn new(options: ResultSetOptions, decided_seeds: SeedSet) -> Self {
        let (lost_ranges, run_times, campaigns, leases, open_seeds, queue, machines) = Default::default();
        let issued_seeds = decided_seeds;
        Self { options, issued_seeds, lost_ranges, run_times, campaigns, leases, open_seeds, queue, machines }
    }

    /// How its seeds run.
    pub fn options(&self) -> &ResultSetOptions {
        &self.options
    }

    /// Returns its campaign `id`.
    pub fn get_campaign(&self, id: CampaignId) -> Option<&Campaign> {
        self.campaigns.get(&id)
    }

    /// Returns whether its campaign is a canary.
    pub fn is_canary(&self) -> bool {
        self.campaigns.values().any(|campaign| campaign.options.canary_of.is_some())
    }

    /// Iterates over its campaigns that have changed in this transaction.
    pub fn list_changed_campaigns(&self) -> impl Iterator<Item = (CampaignId, &Campaign)> {
        self.campaigns.list_changes().map(|(id, campaign)| (*id, campaign))
    }

    /// Iterates over its campaigns.
    pub fn list_campaigns(&self) -> impl Iterator<Item = (CampaignId, &Campaign)> {
        self.campaigns.iter().map(|(id, campaign)| (*id, campaign))
    }

    /// Iterates over the recorded executions of `seeds` that no verdict has yet been found to agree with.
    pub fn list_executions(&self, seeds: RangeInclusive<u64>) -> impl Iterator<Item = (u64, &Execution)> {
        let open_seeds = self.open_seeds.range(seeds);
        let executions = open_seeds.flat_map(|(seed, open)| open.executions.iter().map(|execution| (*seed, execution)));
        executions.filter(|(_, execution)| !execution.is_verdict)
    }

    pub(super) fn list_active_campaigns(&self) -> impl Iterator<Item = (CampaignId, &Campaign)> {
        self.list_campaigns().filter(|(_, campaign)| campaign.state == CampaignState::Active)
    }

    pub(super) fn is_active(&self) -> bool {
        self.list_active_campaigns().next().is_some()
    }

    pub(super) fn mark_all(&mut self) {
        self.campaigns.mark_all(|_| {});
        self.leases.mark_all(|_| {});
        self.open_seeds.mark_all(|_| {});
        self.queue.mark_all(|_| {});
        self.machines.mark_all(|_| {});
    }

    pub(super) fn clear_changes(&mut self) {
        self.campaigns.clear_changes(|_| {});
        self.leases.clear_changes(|_| {});
        self.open_seeds.clear_changes(|_| {});
        self.queue.clear_changes(|_| {});
        self.machines.clear_changes(|_| {});
    }

    pub(super) fn apply_changes(old: Option<Self>, changes: Self) -> Self {
        let Self { options, issued_seeds, lost_ranges, run_times, campaigns, leases, open_seeds, queue, machines } =
            changes;
        let mut old = old.unwrap_or_else(|| Self::new(options.clone(), SeedSet::default()));
        old.campaigns.apply_changes(campaigns, |_, value| value);
        old.leases.apply_changes(leases, |_, value| value);
        old.open_seeds.apply_changes(open_seeds, |_, value| value);
        old.queue.apply_changes(queue, |_, value| value);
        old.machines.apply_changes(machines, |_, value| value);
        Self { options, issued_seeds, lost_ranges, run_times, ..old }
    }

    pub(super) fn get_requirement(&self, seed: u64, open_seed: &OpenSeed) -> Requirement {
        match open_seed {
            OpenSeed { is_distrusted: true, .. } => Requirement::ConfirmAll,
            _ if open_seed.has_verdict() => Requirement::ConfirmFailure,
            _ => self.options.get_requirement(seed),
        }
    }

    /// The fence: returns the lease `id` if it is current, and `worker` holds it.
    pub(super) fn find_lease(&self, id: LeaseId, worker: &str) -> Option<&LeaseRecord> {
        self.leases.get(&id.fencing_token).filter(|lease| lease.nonce == id.nonce && lease.worker == worker)
    }

    pub(super) fn list_open_seeds(&self, seeds: &SeedSet) -> Vec<u64> {
        seeds.list_ranges().flat_map(|range| self.open_seeds.range(range).map(|(seed, _)| *seed)).collect()
    }

    pub(super) fn has_unissued_seed(&self, campaign: &Campaign) -> bool {
        self.issued_seeds.list_gaps(&to_range(campaign.options.seeds)).next().is_some()
    }

    /// Gives a record to each of `seeds` that has neither one nor a verdict.
    pub(super) fn open_undecided_seeds(&mut self, seeds: &SeedSet, now_ms: i64) {
        let mut seeds = seeds.difference(&self.list_open_seeds(seeds).into_iter().collect());
        let Some(bounds) = seeds.get_bounds() else { return };
        let unissued_seeds = seeds.difference(&self.issued_seeds);
        self.issued_seeds.insert_set(&unissued_seeds);
        for seed in unissued_seeds.iter() {
            self.open_seeds.insert(seed, OpenSeed::default());
            self.update_queue(seed, now_ms);
        }
        seeds.remove_set(&unissued_seeds);
        for token in self.leases.find_keys(|lease| have_overlap(&lease.bounds, &bounds)) {
            let leased_seeds = seeds.intersection(&self.leases[&token].seeds);
            leased_seeds.iter().for_each(|seed| _ = self.open_leased_seed(seed, token));
        }
    }

    /// Returns the record of `seed`, which the lease with `token` contains.
    pub(super) fn open_leased_seed(&mut self, seed: u64, token: u64) -> &mut OpenSeed {
        let open_seed = self.open_seeds.get_or_insert_default(seed);
        if open_seed.holders.is_empty() {
            open_seed.holders.push(token);
        }
        open_seed
    }

    /// Restores the invariant of `queue` for the open `seed`.
    pub(super) fn update_queue(&mut self, seed: u64, now_ms: i64) {
        let open_seed = self.open_seeds.get_mut(&seed).expect("the seed is open");
        if open_seed.holders.is_empty() && !open_seed.is_abandoned() {
            open_seed.queued_at_ms = now_ms;
            self.queue.insert(seed, open_seed.get_attempts().retry_at_ms);
        } else {
            self.queue.remove(&seed);
        }
    }

    /// Takes `seeds`, which it contains, from the lease with `token`. They wait for another one.
    pub(super) fn release_seeds(&mut self, token: u64, seeds: &SeedSet, now_ms: i64) {
        self.leases.get_mut(&token).expect("the lease is current").seeds.remove_set(seeds);
        let open_seeds = self.list_open_seeds(seeds);
        self.issued_seeds.remove_set(&seeds.difference(&open_seeds.iter().copied().collect()));
        for seed in open_seeds {
            self.open_seeds.get_mut(&seed).expect("the seed is open").holders.retain(|holder| *holder != token);
            self.update_queue(seed, now_ms);
        }
    }

    /// Takes all seeds from the lease with `token`. It remains until its holder has answered.
    pub(super) fn revoke_lease(&mut self, token: u64, now_ms: i64) {
        self.release_seeds(token, &self.leases[&token].seeds.clone(), now_ms);
    }

    /// Releases the seeds of the lease with `token`, and deletes it.
    pub(super) fn end_lease(&mut self, token: u64, now_ms: i64) {
        self.revoke_lease(token, now_ms);
        self.leases.remove(&token);
    }

    /// Takes the open `seed` from all its leases.
    pub(super) fn revoke_seed(&mut self, seed: u64, now_ms: i64) {
        for token in self.open_seeds[&seed].holders.clone() {
            self.release_seeds(token, &(seed..=seed).into(), now_ms);
        }
    }

    /// Deletes the record of `seed`, which has a verdict.
    pub(super) fn close_seed(&mut self, seed: u64) -> OpenSeed {
        self.queue.remove(&seed);
        let open_seed = self.open_seeds.remove(&seed).expect("the seed is open");
        for token in &open_seed.holders {
            self.leases.get_mut(token).expect("a holder is current").seeds.remove(seed);
        }
        open_seed
    }
}
