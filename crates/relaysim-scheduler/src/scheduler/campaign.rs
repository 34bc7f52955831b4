//! The start of a campaign, its totals, and the conditions that end it.

use super::{QuarantinedWorker, ResultSet, Scheduler};
use crate::seed_set::{count_range, have_overlap, to_range};
use crate::{Batch, CampaignId, ResultSetId, ResultSetOptions};
use relaysim_format::{AbandonmentReason, FailureCause, FailureKind, SeedRange, Verdict};
use relaysim_report::{CauseKey, KnownFailures};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::num::NonZeroU32;

/// A campaign is rejected if this many seeds at the start of its range all have a usage error.
const REJECTION_SEED_COUNT: usize = 10;
/// A campaign is aborted if at least this many seeds have timed out, and at least 90% of those that have ended.
const MIN_TIMED_OUT_SEED_COUNT: u64 = 10;
/// See [`CampaignOptions::stops_if_most_fail`].
const MIN_VERDICT_COUNT_FOR_RATE: u64 = 100_000;

/// Whether a campaign runs, or why it does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum CampaignState {
    /// Seeds remain to be run.
    Active,
    /// Each seed has a verdict or is abandoned.
    Finished,
    /// The test, a parameter or the schedule is invalid for all of its first seeds.
    Rejected,
    /// A user cancelled it.
    Cancelled,
    /// It reached its limit on failures.
    Stopped,
    /// The canary did not fail as expected, no worker can run the seeds, or nearly all of them time out.
    Aborted,
}

/// The seeds, share and limits of a campaign.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CampaignOptions {
    /// The seeds that need a verdict.
    pub seeds: SeedRange,
    /// The campaigns that have it in common get one share of the workers together.
    pub command_id: i64,
    /// The weight of that share.
    pub priority: NonZeroU32,
    /// The number of failed seeds at which it stops.
    pub max_failure_count: Option<NonZeroU32>,
    /// Whether it stops once over half of at least 100,000 verdicts have failed.
    pub stops_if_most_fail: bool,
    /// The failures that count towards neither limit.
    pub known_failures: KnownFailures,
    /// If this is a canary, whose seed must panic: the campaign that cannot finish before it.
    pub canary_of: Option<(ResultSetId, CampaignId)>,
}

impl CampaignOptions {
    /// Returns the options of a campaign without limits, which is its own command.
    pub fn new(id: CampaignId, seeds: SeedRange) -> Self {
        let (max_failure_count, stops_if_most_fail, known_failures, canary_of) = Default::default();
        let (command_id, priority) = (id.0, NonZeroU32::MIN);
        Self { seeds, command_id, priority, max_failure_count, stops_if_most_fail, known_failures, canary_of }
    }
}

/// A request for the verdicts of a range of seeds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Campaign {
    /// Those of its last request.
    pub options: CampaignOptions,
    /// Its state.
    pub state: CampaignState,
    /// The cause of a state other than active and finished.
    pub stop_reason: Option<String>,
    /// The number of its seeds that passed, for this or for another campaign.
    pub passed_count: u64,
    /// The number of its seeds that failed.
    pub failed_count: u64,
    /// The bundle of its canary, once that has failed as expected.
    pub canary_bundle_key: Option<String>,
    /// The numbers of failed seeds, by index in [`KnownFailures::causes`].
    known_failure_counts: BTreeMap<usize, u64>,
    pub(super) timed_out_count: u64,
    /// The quarantines at its end.
    pub quarantined_workers: Vec<QuarantinedWorker>,
}

impl Campaign {
    /// Creates an active campaign without verdicts. The caller counts those that its result set has already.
    pub fn new(options: CampaignOptions) -> Self {
        Self {
            options,
            state: CampaignState::Active,
            stop_reason: None,
            passed_count: 0,
            failed_count: 0,
            canary_bundle_key: None,
            known_failure_counts: BTreeMap::new(),
            timed_out_count: 0,
            quarantined_workers: Vec::new(),
        }
    }

    /// Counts a failed verdict.
    pub fn add_failure(&mut self, failure: &FailureCause) {
        match self.options.known_failures.causes.is_empty() {
            true => self.failed_count += 1,
            false => self.add_failures(&CauseKey::new(failure), 1),
        }
    }

    /// Counts `count` failed verdicts with one `cause`.
    pub fn add_failures(&mut self, cause: &CauseKey, count: u64) {
        self.failed_count += count;
        if let Some(index) = self.options.known_failures.find_index(cause) {
            *self.known_failure_counts.entry(index).or_default() += count;
        }
    }

    /// Returns the number of its failed seeds that its known failures tolerate.
    pub fn count_tolerated_failures(&self) -> u64 {
        let CampaignOptions { known_failures, seeds, .. } = &self.options;
        let counts = self.known_failure_counts.iter();
        counts
            .map(|(index, count)| known_failures.causes[*index].count_tolerated_seeds(*count, seeds.count_seeds()))
            .sum()
    }

    fn find_reached_failure_limit(&self) -> Option<String> {
        let failed_count = self.failed_count - self.count_tolerated_failures();
        let verdict_count = self.passed_count + self.failed_count;
        let has_remaining_seeds = u128::from(verdict_count) < self.options.seeds.count_seeds();
        let have_most_failed = verdict_count >= MIN_VERDICT_COUNT_FOR_RATE && failed_count > verdict_count / 2;
        match self.options.max_failure_count {
            Some(limit) => (failed_count >= limit.get().into())
                .then(|| format!("the number of failures reached --max-failures {limit}")),
            None => (self.options.stops_if_most_fail && have_most_failed && has_remaining_seeds)
                .then(|| format!("{failed_count} of {verdict_count} seeds failed; --max-failures sets another limit")),
        }
    }
}

impl ResultSet {
    /// Adds a campaign as it is, for the import of a ledger.
    pub fn insert_campaign(&mut self, id: CampaignId, campaign: Campaign) {
        self.campaigns.insert(id, campaign);
    }

    /// Calls `update` for each campaign whose range contains `seed`.
    pub(super) fn update_campaigns(&mut self, seed: u64, mut update: impl FnMut(&mut Campaign)) {
        for id in self.campaigns.find_keys(|campaign| to_range(campaign.options.seeds).contains(&seed)) {
            update(self.campaigns.get_mut(&id).expect("the campaign exists"));
        }
    }

    fn has_pending_work(&self, campaign: &Campaign) -> bool {
        let seeds = to_range(campaign.options.seeds);
        self.has_unissued_seed(campaign)
            || self.queue.range(seeds.clone()).next().is_some()
            || self.leases.values().any(|lease| have_overlap(&lease.bounds, &seeds))
    }
}

impl Scheduler {
    /// Starts or resumes a campaign of the result set `set_id`, which gets `options`. Abandoned seeds get new attempts.
    pub fn start_campaign(
        &mut self,
        set_id: ResultSetId,
        options: ResultSetOptions,
        id: CampaignId,
        campaign: Campaign,
    ) {
        let now_ms = self.state.clock.now_ms;
        if let Some(old) = self.get_set(set_id).campaigns.get(&id).filter(|old| old.state == CampaignState::Active) {
            self.replace_command(old.options.command_id, &campaign.options);
        }
        let result_set = self.get_set_mut(set_id);
        if !result_set.is_active() || result_set.campaigns.contains_key(&id) {
            result_set.end_quarantines();
        }
        let open_seeds = result_set.open_seeds.range(to_range(campaign.options.seeds));
        for seed in Vec::from_iter(open_seeds.filter(|(_, open)| open.attempts.is_some()).map(|(seed, _)| *seed)) {
            result_set.open_seeds.get_mut(&seed).expect("the seed is open").attempts = None;
            result_set.update_queue(seed, now_ms);
        }
        let is_complete =
            u128::from(campaign.passed_count + campaign.failed_count) == campaign.options.seeds.count_seeds();
        result_set.options = options;
        result_set.campaigns.insert(id, campaign);
        if !is_complete {
            self.apply_failure_limits(set_id);
        }
    }

    /// A command that attaches to an active campaign takes over the others of that one's command.
    fn replace_command(&mut self, old_command_id: i64, options: &CampaignOptions) {
        for (set_id, id) in self.find_active_campaigns(|_, campaign| campaign.options.command_id == old_command_id) {
            let old_options = &mut self.get_campaign_mut(set_id, id).options;
            (old_options.command_id, old_options.priority) = (options.command_id, options.priority);
        }
    }

    fn get_campaign_mut(&mut self, set_id: ResultSetId, id: CampaignId) -> &mut Campaign {
        self.get_set_mut(set_id).campaigns.get_mut(&id).expect("the caller has found the campaign")
    }

    /// Returns the active campaigns that satisfy `predicate`.
    pub fn find_active_campaigns(
        &self,
        predicate: impl Fn(&ResultSet, &Campaign) -> bool,
    ) -> Vec<(ResultSetId, CampaignId)> {
        let mut ids = Vec::new();
        for (set_id, result_set) in self.state.result_sets.iter() {
            let campaigns = result_set.list_active_campaigns().filter(|(_, campaign)| predicate(result_set, campaign));
            ids.extend(campaigns.map(|(id, _)| (*set_id, id)));
        }
        ids
    }

    /// Discards the result of a campaign's canary. A finished campaign is then active again.
    pub fn forget_canary(&mut self, set_id: ResultSetId, id: CampaignId) {
        if let Some(campaign) = self.get_set_mut(set_id).campaigns.get_mut(&id) {
            campaign.canary_bundle_key = None;
            if campaign.state == CampaignState::Finished {
                campaign.state = CampaignState::Active;
            }
        }
    }

    /// Ends the leases of a campaign without waiting for their holders, which are dead or no longer needed.
    pub fn end_leases(&mut self, set_id: ResultSetId, id: CampaignId) {
        let (now_ms, result_set) = (self.state.clock.now_ms, self.get_set_mut(set_id));
        for token in result_set.leases.find_keys(|lease| lease.campaign_id == id) {
            result_set.end_lease(token, now_ms);
        }
    }

    /// Ends a campaign and its canary, if it is active. A canary that ends with a `reason` aborts its campaign.
    pub fn stop_campaign(&mut self, set_id: ResultSetId, id: CampaignId, state: CampaignState, reason: Option<String>) {
        let campaign = self.get_result_set(set_id).and_then(|result_set| result_set.campaigns.get(&id));
        let Some(campaign) = campaign.filter(|campaign| campaign.state == CampaignState::Active) else { return };
        let (parent, quarantined_workers) =
            (campaign.options.canary_of, self.get_set(set_id).list_quarantines(campaign));
        self.end_leases(set_id, id);
        let campaign = self.get_campaign_mut(set_id, id);
        (campaign.state, campaign.stop_reason) = (state, reason.clone());
        campaign.quarantined_workers = quarantined_workers;
        if let (Some((set_id, id)), Some(cause)) = (parent, reason) {
            let reason = format!("the canary seed was not reported as a panic: {cause}");
            self.stop_campaign(set_id, id, CampaignState::Aborted, Some(reason));
        }
        for (set_id, id) in self.find_active_campaigns(|_, canary| canary.options.canary_of == Some((set_id, id))) {
            self.stop_campaign(set_id, id, CampaignState::Cancelled, None);
        }
    }

    /// Finishes the campaigns that have nothing left to run or to wait for.
    pub fn finish_campaigns(&mut self) {
        let mut complete_ids =
            self.find_active_campaigns(|result_set, campaign| !result_set.has_pending_work(campaign));
        complete_ids.sort_by_key(|(set_id, id)| self.get_set(*set_id).campaigns[id].options.canary_of.is_none());
        for (set_id, id) in complete_ids {
            let result_set = self.get_set(set_id);
            if self.find_active_campaigns(|_, canary| canary.options.canary_of == Some((set_id, id))).is_empty() {
                let is_canary = result_set.campaigns[&id].options.canary_of.is_some();
                let abandoned_seed = result_set.open_seeds.values().next().filter(|_| is_canary);
                let reason = abandoned_seed.map(|open_seed| open_seed.get_attempts().last_error.clone());
                self.stop_campaign(set_id, id, CampaignState::Finished, reason);
            }
        }
    }

    /// Adds the accepted `batch` to the totals of each campaign whose range contains some of its seeds.
    pub(super) fn count_verdicts(&mut self, set_id: ResultSetId, batch: &Batch, worker_name: &str) {
        let result_set = self.get_set_mut(set_id);
        let bounds = batch.list_seeds().get_bounds().expect("an accepted batch has a verdict");
        let mut canary = None;
        for id in result_set.campaigns.find_keys(|campaign| have_overlap(&to_range(campaign.options.seeds), &bounds)) {
            let campaign = result_set.campaigns.get_mut(&id).expect("the campaign exists");
            let seeds = to_range(campaign.options.seeds);
            let passed_seeds = batch.passed_seeds.intersection(&seeds.clone().into());
            campaign.passed_count += passed_seeds.list_ranges().map(|range| count_range(&range)).sum::<u64>();
            let failures = batch.failures.iter().filter(|verdict| seeds.contains(&verdict.seed));
            failures.flat_map(|verdict| &verdict.outcome.failure).for_each(|failure| campaign.add_failure(failure));
            canary = campaign.options.canary_of.map(|parent| (id, parent));
        }
        if let Some((id, parent)) = canary {
            let reason = self.check_canary_verdict(parent, batch.failures.first(), worker_name);
            self.stop_campaign(set_id, id, CampaignState::Finished, reason);
        } else if !batch.failures.is_empty() {
            self.apply_failure_limits(set_id);
        }
    }

    /// Returns the unexpected result of a canary with `failure`.
    fn check_canary_verdict(
        &mut self,
        (set_id, id): (ResultSetId, CampaignId),
        failure: Option<&Verdict>,
        worker_name: &str,
    ) -> Option<String> {
        let Some(Verdict { outcome, bundle_key, .. }) = failure else {
            return Some(format!("worker {worker_name} reported a pass"));
        };
        let kind = outcome.get_failure_kind()?;
        if kind != FailureKind::Panic || bundle_key.is_none() {
            return Some(format!("worker {} reported {kind}", outcome.worker));
        }
        self.get_campaign_mut(set_id, id).canary_bundle_key.clone_from(bundle_key);
        None
    }

    /// Stops each active campaign of the result set for which `find_cause` returns a state and its reason.
    pub(super) fn stop_campaigns_if(
        &mut self,
        set_id: ResultSetId,
        find_cause: impl Fn(&ResultSet, &Campaign) -> Option<(CampaignState, String)>,
    ) {
        let result_set = self.get_set(set_id);
        let campaigns = result_set.list_active_campaigns();
        let causes =
            Vec::from_iter(campaigns.filter_map(|(id, campaign)| Some((id, find_cause(result_set, campaign)?))));
        causes.into_iter().for_each(|(id, (state, reason))| self.stop_campaign(set_id, id, state, Some(reason)));
    }

    fn apply_failure_limits(&mut self, set_id: ResultSetId) {
        self.stop_campaigns_if(set_id, |_, campaign| {
            Some((CampaignState::Stopped, campaign.find_reached_failure_limit()?))
        });
    }

    /// Stops the campaigns whose first seeds all have a usage error, or nearly all of whose seeds time out.
    pub(super) fn apply_abandonment_limits(&mut self, set_id: ResultSetId) {
        self.stop_campaigns_if(set_id, |result_set, campaign| {
            let find_usage_error = |seed| {
                let attempts = result_set.open_seeds.get(&seed)?.get_attempts();
                (attempts.abandonment_reason == Some(AbandonmentReason::UsageError)).then_some(&attempts.last_error)
            };
            let first_seeds = to_range(campaign.options.seeds).take(REJECTION_SEED_COUNT);
            if let Some(errors) = first_seeds.map(find_usage_error).collect::<Option<Vec<_>>>() {
                return Some((CampaignState::Rejected, errors[0].clone()));
            }
            let (timed_out_count, verdict_count) =
                (campaign.timed_out_count, campaign.passed_count + campaign.failed_count);
            (timed_out_count >= MIN_TIMED_OUT_SEED_COUNT.max(9 * verdict_count)).then(|| {
                let reason =
                    format!("{timed_out_count} of {} seeds exceeded --run-timeout", timed_out_count + verdict_count);
                (CampaignState::Aborted, reason)
            })
        });
    }
}
