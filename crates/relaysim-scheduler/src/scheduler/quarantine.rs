//! The exclusion of a faulty machine from one result set, so that a build that runs nowhere affects no other.
//!
//! A mismatch does not show which of its two machines is wrong, so it counts against both. Only a machine that two
//! others contradict is quarantined. Under another name, a machine cannot be recognized, so the quarantined one can
//! be the healthy one. After such a quarantine, no machine therefore verifies itself.

use super::result_set::OpenSeed;
use super::status::describe_failure;
use super::workers::Worker;
use super::{Campaign, CampaignState, ResultSet, Scheduler, VerdictQuery};
use crate::seed_set::to_range;
use crate::{Batch, CampaignId, Execution, ResultSetId, SeedSet, get_machine_name};
use itertools::Itertools;
use relaysim_format::{AbandonmentReason, FailureKind, UnconfirmedFailure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The number of consecutive seeds on which a machine must fail, or be contradicted, to be quarantined.
const QUARANTINE_SEED_COUNT: u64 = 10;

/// A machine that gets no further seeds of a campaign, until that is requested again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuarantinedWorker {
    /// The machine's name.
    pub worker: String,
    /// The error that caused the quarantine.
    pub last_error: String,
    /// After a quarantine for mismatches: its failures that no other machine confirmed. Their seeds ran again instead.
    pub unconfirmed_failures: Vec<(u64, UnconfirmedFailure)>,
}

/// The evidence against a name. Mismatches count against a machine, and failed attempts against one worker, because
/// that can have its own `--runner` or limits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MachineHealth {
    /// The number of consecutive seeds on which its attempts failed.
    failed_seed_count: u64,
    /// By name, the number of seeds on which other machines contradicted it, since one last confirmed it.
    mismatch_counts: BTreeMap<String, u64>,
    pub quarantine: Option<QuarantinedWorker>,
    /// Whether the cause of `quarantine` is its results.
    is_distrusted: bool,
    /// The failures that its ended quarantines excluded. They keep their campaigns and bundles from a prune.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_failures: Vec<(u64, UnconfirmedFailure)>,
}

impl MachineHealth {
    fn end_quarantine(&mut self) {
        let Self { quarantine, mut earlier_failures, .. } = std::mem::take(self);
        earlier_failures.extend(quarantine.into_iter().flat_map(|quarantine| quarantine.unconfirmed_failures));
        self.earlier_failures = earlier_failures;
    }
}

/// Returns the seeds whose verdict in `batch` is an execution of `worker_name`. It decodes all passes.
fn list_own_seeds(batch: &Batch, worker_name: &str) -> SeedSet {
    let verdicts = batch.decode_verdicts().into_iter().flatten();
    verdicts.filter(|verdict| verdict.outcome.worker == worker_name).map(|verdict| verdict.seed).sorted().collect()
}

impl ResultSet {
    pub(super) fn is_quarantined(&self, worker_name: &str) -> bool {
        self.machines.get(worker_name).is_some_and(|health| health.quarantine.is_some())
            || self.machines.get(get_machine_name(worker_name)).is_some_and(|health| health.is_distrusted)
    }

    fn has_mismatch(&self, worker_name: &str) -> bool {
        self.machines.get(get_machine_name(worker_name)).is_some_and(|health| !health.mismatch_counts.is_empty())
    }

    pub(super) fn has_distrusted_machine(&self) -> bool {
        self.machines.values().any(|health| health.is_distrusted)
    }

    /// Adds a quarantine as it is, for the import of a ledger.
    pub fn insert_quarantine(&mut self, quarantine: QuarantinedWorker, is_distrusted: bool) {
        let health = self.machines.get_or_insert_default(quarantine.worker.clone());
        health.end_quarantine();
        (health.quarantine, health.is_distrusted) = (Some(quarantine), is_distrusted);
    }

    /// Discards all evidence against machines, but not their failures.
    pub(super) fn end_quarantines(&mut self) {
        for name in self.machines.find_keys(|_| true) {
            let health = self.machines.get_mut(&name).expect("the machine exists");
            health.end_quarantine();
            if health.earlier_failures.is_empty() {
                self.machines.remove(&name);
            }
        }
    }

    /// Returns the distrusted machine that ran `execution` or recorded its schedule.
    fn find_distrusted_machine<'a>(&self, execution: &'a Execution) -> Option<&'a str> {
        let names = [execution.get_machine_name(), execution.get_schedule_machine()];
        names.into_iter().find(|name| self.machines.get(*name).is_some_and(|health| health.is_distrusted))
    }

    /// Keeps the failure of `execution`, which does not count, with its current or ended quarantine.
    pub fn keep_excluded_failure(&mut self, seed: u64, execution: &Execution) {
        let Some(failure) = describe_failure(execution).map(|failure| (seed, failure)) else { return };
        let name = self.find_distrusted_machine(execution).unwrap_or(execution.get_machine_name());
        let health = self.machines.get_or_insert_default(name.to_owned());
        let failures = match &mut health.quarantine {
            Some(quarantine) => &mut quarantine.unconfirmed_failures,
            None => &mut health.earlier_failures,
        };
        if !failures.contains(&failure) {
            failures.push(failure);
        }
    }

    /// Returns the current quarantines, with the failures in the range of `campaign`.
    pub(super) fn list_quarantines(&self, campaign: &Campaign) -> Vec<QuarantinedWorker> {
        let mut quarantines = Vec::from_iter(self.machines.values().filter_map(|health| health.quarantine.clone()));
        for quarantine in &mut quarantines {
            quarantine.unconfirmed_failures.retain(|(seed, _)| to_range(campaign.options.seeds).contains(seed));
        }
        quarantines
    }

    /// Returns those of `executions` that count. The failures among the others are listed with their quarantine.
    pub(super) fn exclude_quarantined_executions(
        &mut self,
        mut executions: Vec<(u64, Execution)>,
    ) -> Vec<(u64, Execution)> {
        executions.retain(|(seed, execution)| {
            let is_excluded = !execution.is_verdict && self.find_distrusted_machine(execution).is_some();
            if is_excluded {
                self.keep_excluded_failure(*seed, execution);
            }
            !is_excluded
        });
        executions
    }
}

impl Scheduler {
    /// Iterates over the live workers with `scope` that can get seeds of the result set.
    /// With `includes_lost`, it adds those that can still return.
    pub(super) fn list_eligible_workers(
        &self,
        set_id: ResultSetId,
        scope: Option<CampaignId>,
        includes_lost: bool,
    ) -> impl Iterator<Item = &Worker> {
        let health_set = self.get_health_set(set_id);
        self.state.workers.values().filter(move |worker| {
            worker.description.scope == scope
                && (self.is_live(worker) || (includes_lost && self.is_recent(worker)))
                && !health_set.is_quarantined(&worker.description.name)
        })
    }

    /// Returns the result set whose quarantines apply to `set_id`. For a canary, it is that of its campaign.
    pub(super) fn get_health_set(&self, set_id: ResultSetId) -> &ResultSet {
        let result_set = self.get_set(set_id);
        let parent = result_set.campaigns.values().next().and_then(|campaign| campaign.options.canary_of);
        parent.and_then(|(parent_id, _)| self.get_result_set(parent_id)).unwrap_or(result_set)
    }

    pub(super) fn record_completed_executions(&mut self, set_id: ResultSetId, worker_name: &str, count: u64) {
        let worker = self.state.workers.get_mut(worker_name).expect("a holder exists");
        (worker.execution_count, worker.is_failing) = (worker.execution_count + count, false);
        if let Some(health) = self.get_set_mut(set_id).machines.get_mut(worker_name) {
            health.failed_seed_count = 0;
        }
    }

    pub(super) fn record_worker_failure(&mut self, set_id: ResultSetId, worker_name: &str, error: String) {
        let health = self.get_set_mut(set_id).machines.get_or_insert_default(worker_name.to_owned());
        health.failed_seed_count += 1;
        if health.failed_seed_count >= QUARANTINE_SEED_COUNT && health.quarantine.is_none() {
            self.quarantine_machine(set_id, worker_name, error, false);
        }
    }

    /// Counts the mismatches and confirmations in the `batch` of `worker_name`, which has decided `closed_seeds`.
    pub(super) fn attribute_verdicts(
        &mut self,
        set_id: ResultSetId,
        worker_name: &str,
        batch: &Batch,
        closed_seeds: &[(u64, OpenSeed)],
    ) {
        let mut own_seeds = None;
        for (seed, OpenSeed { executions, .. }) in closed_seeds {
            let verdict = batch.failures.iter().find(|verdict| verdict.seed == *seed);
            match verdict.and_then(|verdict| Some((verdict, verdict.outcome.failure.as_ref()?))) {
                Some((verdict, failure)) if failure.kind == FailureKind::Nondeterminism => {
                    let (first, second) =
                        (&verdict.outcome.worker, verdict.compared_worker.as_deref().unwrap_or(worker_name));
                    self.record_mismatch(set_id, first, second, &failure.message);
                    self.record_mismatch(set_id, second, first, &failure.message);
                }
                _ => {
                    let completed_executions = executions.iter().filter(|execution| !execution.is_hang());
                    let mut names = Vec::from_iter(completed_executions.map(|execution| &execution.outcome.worker[..]));
                    // With two executions, only the verdict shows whether the holder has run the seed too.
                    let has_run = names.len() == 1
                        || (self.get_set(set_id).has_mismatch(worker_name)
                            && own_seeds.get_or_insert_with(|| list_own_seeds(batch, worker_name)).contains(*seed));
                    names.extend(has_run.then_some(worker_name));
                    if !names.iter().map(|name| get_machine_name(name)).all_equal() {
                        names.into_iter().for_each(|name| self.record_confirmation(set_id, name));
                    }
                }
            }
        }
    }

    fn record_confirmation(&mut self, set_id: ResultSetId, worker_name: &str) {
        let machines = &mut self.get_set_mut(set_id).machines;
        if machines.get(get_machine_name(worker_name)).is_some_and(|health| health.quarantine.is_none()) {
            machines.get_mut(get_machine_name(worker_name)).expect("the machine exists").mismatch_counts.clear();
        }
        if self.state.workers.get(worker_name).is_some_and(|worker| worker.has_recorded_mismatch) {
            self.state.workers.get_mut(worker_name).expect("the worker exists").has_recorded_mismatch = false;
        }
    }

    fn record_mismatch(&mut self, set_id: ResultSetId, worker_name: &str, other_name: &str, message: &str) {
        let [machine_name, other_machine_name] = [worker_name, other_name].map(get_machine_name);
        let result_set = self.get_set(set_id);
        if machine_name == other_machine_name
            || [worker_name, other_name].iter().any(|name| result_set.is_quarantined(name))
        {
            return;
        }
        if let Some(worker) = self.state.workers.get_mut(worker_name) {
            worker.has_recorded_mismatch = true;
        }
        let counts = &mut self.get_set_mut(set_id).machines.get_or_insert_default(machine_name.into()).mismatch_counts;
        *counts.entry(other_machine_name.into()).or_default() += 1;
        if counts.len() < 2 || counts.values().sum::<u64>() < QUARANTINE_SEED_COUNT {
            return;
        }
        // A nondeterministic test makes all machines contradict each other, and must keep half of them.
        let live_workers = self.state.workers.values().filter(|worker| self.is_live(worker));
        let machines = &self.get_set(set_id).machines;
        let counts = live_workers
            .counts_by(|worker| machines.get(worker.get_machine_name()).is_some_and(|health| health.is_distrusted));
        if counts.get(&true).copied().unwrap_or(0) < (counts.values().sum::<usize>() / 2).max(1) {
            self.quarantine_machine(set_id, machine_name, message.to_owned(), true);
        }
    }

    /// Revokes the machine's leases and restores the attempts that it used up. If it `is_distrusted`, its executions no
    /// longer count, and the seeds that it alone has passed run again.
    fn quarantine_machine(&mut self, set_id: ResultSetId, machine_name: &str, last_error: String, is_distrusted: bool) {
        let (clock, result_set) = (self.state.clock, self.get_set_mut(set_id));
        for name in result_set.machines.find_keys(|health| health.mismatch_counts.contains_key(machine_name)) {
            result_set.machines.get_mut(&name).expect("the machine exists").mismatch_counts.remove(machine_name);
        }
        let quarantine =
            QuarantinedWorker { worker: machine_name.into(), last_error, unconfirmed_failures: Vec::new() };
        result_set.insert_quarantine(quarantine, is_distrusted);
        if is_distrusted {
            let is_affected = |open: &OpenSeed| {
                open.executions.iter().any(|execution| {
                    [execution.get_machine_name(), execution.get_schedule_machine()].contains(&machine_name)
                })
            };
            for seed in result_set.open_seeds.find_keys(is_affected) {
                let executions =
                    result_set.open_seeds[&seed].executions.iter().map(|execution| (seed, execution.clone()));
                let executions = result_set.exclude_quarantined_executions(executions.collect());
                let open_seed = result_set.open_seeds.get_mut(&seed).expect("the seed is open");
                open_seed.executions = executions.into_iter().map(|(_, execution)| execution).collect();
                open_seed.changed_at_token = clock.last_fencing_token;
                result_set.revoke_seed(seed, clock.now_ms);
            }
            self.effects.queries.push(VerdictQuery::UnverifiedPasses(set_id, machine_name.into()));
        }
        let canaries =
            self.find_active_campaigns(|_, campaign| campaign.options.canary_of.is_some_and(|(id, _)| id == set_id));
        for id in canaries.into_iter().map(|(id, _)| id).chain([set_id]) {
            self.discard_attempts(id, |name| machine_name == if is_distrusted { get_machine_name(name) } else { name });
        }
    }

    fn discard_attempts(&mut self, set_id: ResultSetId, is_quarantined: impl Fn(&str) -> bool) {
        let (now_ms, result_set) = (self.state.clock.now_ms, self.get_set_mut(set_id));
        for token in result_set.leases.find_keys(|lease| is_quarantined(&lease.worker)) {
            result_set.revoke_lease(token, now_ms);
        }
        let has_failed =
            |open: &OpenSeed| open.get_attempts().failures.iter().any(|failure| is_quarantined(&failure.worker));
        for seed in result_set.open_seeds.find_keys(has_failed) {
            let attempts =
                result_set.open_seeds.get_mut(&seed).expect("the seed is open").attempts.get_or_insert_default();
            for failure in &mut attempts.failures {
                if is_quarantined(&failure.worker) && std::mem::take(&mut failure.is_counted) {
                    attempts.abandonment_reason.take_if(|reason| *reason == AbandonmentReason::FailedAttempts);
                }
            }
            result_set.update_queue(seed, now_ms);
        }
    }

    /// Aborts the campaigns whose quarantines leave no machine that can verify a seed.
    pub(super) fn abort_campaigns_without_workers(&mut self) {
        let has_quarantine =
            |result_set: &ResultSet| result_set.machines.values().any(|health| health.quarantine.is_some());
        for set_id in self.state.result_sets.find_keys(has_quarantine) {
            let reason =
                match self.list_eligible_workers(set_id, None, true).map(Worker::get_machine_name).all_equal_value() {
                    Err(None) => format!("every live worker failed on {QUARANTINE_SEED_COUNT} consecutive seeds"),
                    Ok(name) if self.get_set(set_id).has_distrusted_machine() => {
                        format!(
                            "after a quarantine for mismatches, no other worker can verify the results of worker {name}"
                        )
                    }
                    _ => continue,
                };
            self.stop_campaigns_if(set_id, |_, _| Some((CampaignState::Aborted, reason.clone())));
        }
    }
}
