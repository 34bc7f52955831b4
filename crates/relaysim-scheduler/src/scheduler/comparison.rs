//! Adds executions to their seeds' sets, whether or not those seeds have verdicts, or the executions current leases.

use super::result_set::OpenSeed;
use super::{CampaignState, ResultSet, Scheduler, VerdictQuery};
use crate::batch::find_unverified_machine;
use crate::{Execution, Resolution, ResultSetId, VerdictMismatch, find_mismatch, resolve_seed};
use relaysim_format::Verdict;

impl ResultSet {
    /// Returns whether the next step for the open `seed` is an execution.
    pub(super) fn needs_execution(&self, seed: u64, open_seed: &OpenSeed) -> bool {
        matches!(resolve_seed(&open_seed.executions, self.get_requirement(seed, open_seed)), Resolution::Execute(_))
    }
}

/// Returns whether `execution` is new.
fn insert_execution(executions: &mut Vec<Execution>, execution: Execution) -> bool {
    let is_equal = |other: &Execution| other.get_identity() == execution.get_identity();
    let is_new = !executions.iter().any(is_equal);
    if is_new {
        // Nearly every open seed has one.
        executions.reserve_exact(1);
        executions.push(execution);
    }
    is_new
}

impl Scheduler {
    /// Records `executions`, each of its seed. A repetition changes nothing.
    pub fn add_executions(&mut self, set_id: ResultSetId, executions: Vec<(u64, Execution)>) {
        if executions.is_empty() || self.get_set(set_id).options.has_trials() {
            return;
        }
        let (clock, result_set) = (self.state.clock, self.get_set_mut(set_id));
        let executions = result_set.exclude_quarantined_executions(executions);
        let has_distrusted_machine = result_set.has_distrusted_machine();
        result_set.open_undecided_seeds(&executions.iter().map(|(seed, _)| *seed).collect(), clock.now_ms);
        for (seed, execution) in executions {
            let execution = Execution { is_verdict: false, ..execution };
            if execution.is_failure() && !execution.is_hang() {
                self.effects.failures.push((set_id, seed, execution.clone()));
            }
            let Some(open_seed) = self.get_set_mut(set_id).open_seeds.get_mut(&seed) else {
                insert_execution(self.late_executions.entry(set_id).or_default().entry(seed).or_default(), execution);
                continue;
            };
            // The verdict `nondeterminism` adds nothing to its two executions, of which a quarantine can have excluded one.
            // The execution on one shard is recorded nowhere else.
            let is_redundant = execution.is_nondeterminism()
                && execution.outcome.one_shard_hash.is_none()
                && !open_seed.has_verdict()
                && (open_seed.executions.len() > 1 || has_distrusted_machine);
            if !is_redundant && insert_execution(&mut open_seed.executions, execution) {
                open_seed.changed_at_token = clock.last_fencing_token;
                self.close_compared_seed(set_id, seed);
            }
        }
    }

    /// Takes the stored `verdicts` that `query` selects.
    pub fn compare_verdicts(&mut self, query: &VerdictQuery, verdicts: impl IntoIterator<Item = Verdict>) {
        match query {
            VerdictQuery::Seeds(set_id, _) => {
                let mut late_executions = self.late_executions.remove(set_id).unwrap_or_default();
                for verdict in verdicts {
                    if let Some(executions) = late_executions.remove(&verdict.seed) {
                        self.reopen_seed(*set_id, verdict, executions, false);
                    }
                }
                for (seed, executions) in late_executions {
                    self.compare_with_deleted_pass(*set_id, seed, executions);
                }
            }
            VerdictQuery::UnverifiedPasses(set_id, machine_name) => {
                for verdict in verdicts {
                    if verdict.outcome.failure.is_none() && find_unverified_machine(&verdict) == Some(machine_name) {
                        self.reopen_seed(*set_id, verdict, Vec::new(), true);
                    }
                }
            }
        }
    }

    /// Compares `verdict` with `executions`. If it `is_distrusted`, it needs at least one.
    pub fn reopen_seed(
        &mut self,
        set_id: ResultSetId,
        verdict: Verdict,
        executions: Vec<Execution>,
        is_distrusted: bool,
    ) {
        let (seed, now_ms, result_set) = (verdict.seed, self.state.clock.now_ms, self.get_set_mut(set_id));
        let open_seed = result_set.open_seeds.get_or_insert_default(seed);
        open_seed.is_distrusted |= is_distrusted;
        for execution in std::iter::once(Execution::from_verdict(verdict)).chain(executions) {
            insert_execution(&mut open_seed.executions, execution);
        }
        result_set.update_queue(seed, now_ms);
        if !self.close_compared_seed(set_id, seed) {
            self.get_set_mut(set_id).update_campaigns(seed, |campaign| {
                if campaign.state == CampaignState::Finished {
                    campaign.state = CampaignState::Active;
                }
            });
        }
    }

    /// Closes the open `seed` if it has a verdict, and its executions agree with that or contradict it.
    fn close_compared_seed(&mut self, set_id: ResultSetId, seed: u64) -> bool {
        let result_set = self.get_set_mut(set_id);
        let open_seed = &result_set.open_seeds[&seed];
        if !open_seed.has_verdict() || result_set.needs_execution(seed, open_seed) {
            return false;
        }
        let executions = result_set.close_seed(seed).executions;
        match find_mismatch(seed, &executions) {
            Some(mismatch) => self.effects.mismatches.push((set_id, mismatch)),
            None => {
                let is_obsolete = |execution: &Execution| !execution.is_verdict && execution.bundle_key.is_some();
                self.effects.obsolete_executions.extend(executions.into_iter().filter(is_obsolete));
            }
        }
        true
    }

    /// Only passes are ever deleted, so a completed failure contradicts a verdict that the ledger lacks.
    fn compare_with_deleted_pass(&mut self, set_id: ResultSetId, seed: u64, executions: Vec<Execution>) {
        for Execution { outcome, bundle_key, .. } in executions.into_iter().filter(|execution| !execution.is_hang()) {
            if let Some(failure) = outcome.failure {
                let (worker, kind, message) = (outcome.worker, failure.kind, failure.message);
                let message = format!("the seed passed, but also failed on worker {worker} ({kind}: {message:.200})");
                self.effects.mismatches.push((set_id, VerdictMismatch { seed, message, bundle_key }));
            }
        }
    }
}
