//! What a campaign's report shows besides its verdicts.

use super::result_set::OpenSeed;
use super::{CampaignState, QuarantinedWorker, ResultSet, Scheduler};
use crate::seed_set::to_range;
use crate::{CampaignId, Execution, Resolution, resolve_seed};
use itertools::Itertools;
use relaysim_format::{AbandonedSeed, AbandonmentReason, Outcome, UnconfirmedFailure};
use relaysim_runner::verdict_policy::describe_nondeterminism;
use serde::{Deserialize, Serialize};

const MAX_RUNNING_SEED_COUNT: usize = 10;

/// The lowest seed of a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningSeed {
    /// The seed.
    pub seed: u64,
    /// The holder of its oldest lease.
    pub worker: String,
    /// The age of that lease.
    pub elapsed_ms: u64,
}

impl RunningSeed {
    /// Returns `elapsed_ms` in whole seconds, such as `12m 5s`.
    pub fn format_elapsed_time(&self) -> String {
        humantime::format_duration(std::time::Duration::from_secs(self.elapsed_ms / 1000)).to_string()
    }
}

/// The seeds of a campaign that have no verdict, and its quarantines.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CampaignStatus {
    /// The seeds that are no longer retried, in ascending order.
    pub abandoned_seeds: Vec<AbandonedSeed>,
    /// The seeds of the ten oldest leases, oldest first.
    pub running_seeds: Vec<RunningSeed>,
    /// The machines that get none of its seeds.
    pub quarantined_workers: Vec<QuarantinedWorker>,
}

/// Returns `None` unless `execution` has failed and has a bundle.
pub(super) fn describe_failure(Execution { outcome, bundle_key, .. }: &Execution) -> Option<UnconfirmedFailure> {
    let Outcome { failure, trace_hash, worker, .. } = outcome;
    Some(UnconfirmedFailure {
        cause: failure.clone()?,
        trace_hash: *trace_hash,
        worker: worker.clone(),
        bundle: bundle_key.clone()?,
    })
}

impl ResultSet {
    /// Returns a saved failure of the open `seed`. A hang ranks last.
    fn find_unconfirmed_failure(&self, seed: u64, open_seed: &OpenSeed) -> Option<UnconfirmedFailure> {
        // A late report can repeat a hang that the verdict has overruled, and whose bundle was therefore deleted.
        let is_overruled = |execution: &Execution| execution.is_hang() && open_seed.has_verdict();
        let executions =
            open_seed.executions.iter().filter(|execution| !execution.is_verdict && !is_overruled(execution));
        executions.sorted_by_key(|execution| execution.is_hang()).find_map(describe_failure).or_else(|| {
            let Resolution::Mismatch(pair) = resolve_seed(&open_seed.executions, self.get_requirement(seed, open_seed))
            else {
                return None;
            };
            let mut execution = (*pair.iter().rfind(|execution| execution.bundle_key.is_some())?).clone();
            execution.outcome.failure = Some(describe_nondeterminism(&pair[0].outcome, &pair[1].outcome));
            describe_failure(&execution)
        })
    }

    /// Returns the keys of all bundles that it names.
    pub fn list_bundle_keys(&self) -> impl Iterator<Item = &str> {
        let executions =
            self.list_executions(0..=u64::MAX).filter_map(|(_, execution)| execution.bundle_key.as_deref());
        executions.chain(self.list_excluded_failures().map(|failure| &failure.bundle[..]))
    }

    fn list_excluded_failures(&self) -> impl Iterator<Item = &UnconfirmedFailure> {
        let quarantines = self.campaigns.values().flat_map(|campaign| &campaign.quarantined_workers);
        let quarantines = quarantines.chain(self.machines.values().filter_map(|health| health.quarantine.as_ref()));
        let earlier_failures = self.machines.values().flat_map(|health| &health.earlier_failures);
        quarantines
            .flat_map(|quarantine| &quarantine.unconfirmed_failures)
            .chain(earlier_failures)
            .map(|(_, failure)| failure)
    }

    /// Returns whether it has a failure or a mismatch that is no verdict.
    pub fn has_unconfirmed_failure(&self) -> bool {
        self.list_excluded_failures().next().is_some()
            || self.list_executions(0..=u64::MAX).any(|(_, execution)| execution.is_failure())
            || self.open_seeds.iter().any(|(seed, open_seed)| self.find_unconfirmed_failure(*seed, open_seed).is_some())
    }

    /// Returns whether an unconfirmed failure of a seed without a lease has the bundle `key`.
    pub fn has_unconfirmed_bundle(&self, key: &str) -> bool {
        let has_key = |execution: &Execution| execution.bundle_key.as_deref() == Some(key);
        let open_seeds =
            self.open_seeds.iter().filter(|(_, open)| open.holders.is_empty() && open.executions.iter().any(has_key));
        let mut failures = open_seeds.filter_map(|(seed, open_seed)| self.find_unconfirmed_failure(*seed, open_seed));
        failures.any(|failure| failure.bundle == key)
            || self.list_excluded_failures().any(|failure| failure.bundle == key)
    }

    /// Returns the number of the campaign's decided seeds that still need an execution, for a comparison.
    pub fn count_reopened_seeds(&self, id: CampaignId) -> u64 {
        let open_seeds = self.open_seeds.range(to_range(self.campaigns[&id].options.seeds));
        open_seeds.filter(|(_, open_seed)| open_seed.has_verdict()).count() as u64
    }

    /// An aborted campaign also abandons the seeds with a failed attempt. Any that ends early abandons those with an
    /// unconfirmed failure.
    fn list_abandoned_seeds(&self, id: CampaignId) -> Vec<AbandonedSeed> {
        let campaign = &self.campaigns[&id];
        let describe_seed = |(&seed, open_seed): (&u64, &OpenSeed)| {
            let attempts = open_seed.get_attempts();
            let ends_early =
                matches!(campaign.state, CampaignState::Aborted | CampaignState::Cancelled | CampaignState::Stopped);
            if !open_seed.is_abandoned() && !ends_early {
                return None;
            }
            let unconfirmed_failure = self.find_unconfirmed_failure(seed, open_seed);
            let is_abandoned = open_seed.is_abandoned()
                || unconfirmed_failure.is_some()
                || (campaign.state == CampaignState::Aborted && !attempts.failures.is_empty());
            let attempt_count = match attempts.abandonment_reason {
                Some(AbandonmentReason::FailedAttempts) => attempts.count_failures(true),
                _ => attempts.failures.len(),
            };
            let last_error =
                open_seed.attempts.as_ref().map(|attempts| &attempts.last_error).or(campaign.stop_reason.as_ref());
            let limit_reason = (campaign.state == CampaignState::Stopped).then_some(AbandonmentReason::FailureLimit);
            is_abandoned.then(|| AbandonedSeed {
                seed,
                attempt_count: attempt_count as u64,
                last_error: last_error.cloned().unwrap_or_default(),
                reason: attempts.abandonment_reason.clone().or(limit_reason).unwrap_or_default(),
                unconfirmed_failure,
            })
        };
        self.open_seeds.range(to_range(campaign.options.seeds)).filter_map(describe_seed).collect()
    }
}

impl Scheduler {
    /// Returns the status of the campaign `id` of `result_set`, which can be an inactive one.
    pub fn compute_status(&self, result_set: &ResultSet, id: CampaignId) -> CampaignStatus {
        let Some(campaign) = result_set.campaigns.get(&id) else { return CampaignStatus::default() };
        let leases = result_set.leases.values().filter(|lease| lease.campaign_id == id);
        let running_seeds = leases.filter_map(|lease| {
            let elapsed_ms = (self.state.clock.now_ms - lease.granted_at_ms).max(0) as u64;
            Some(RunningSeed { seed: lease.seeds.iter().next()?, worker: lease.worker.clone(), elapsed_ms })
        });
        let quarantined_workers = match campaign.state {
            CampaignState::Active => result_set.list_quarantines(campaign),
            // A quarantined machine can report failures after the end.
            _ => (campaign.quarantined_workers.iter())
                .map(|old| {
                    let current =
                        result_set.list_quarantines(campaign).into_iter().find(|new| new.worker == old.worker);
                    current
                        .filter(|new| new.unconfirmed_failures.starts_with(&old.unconfirmed_failures))
                        .unwrap_or(old.clone())
                })
                .collect(),
        };
        CampaignStatus {
            abandoned_seeds: result_set.list_abandoned_seeds(id),
            running_seeds: running_seeds.unique_by(|running| running.seed).take(MAX_RUNNING_SEED_COUNT).collect(),
            quarantined_workers,
        }
    }
}
