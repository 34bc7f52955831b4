//! Which worker an open seed waits for: a live one with the lowest penalty.

use super::Scheduler;
use super::attempts::has_more_memory;
use super::result_set::{OpenSeed, ResultSet};
use super::workers::Worker;
use crate::{Execution, Requirement, Resolution, ResultSetId, get_machine_name, resolve_seed};

/// A seed waits for a preferred worker for this time plus 1.5 times the wall time of its last execution.
const WAIT_MARGIN_MS: i64 = 5000;
/// After this many attempts that did not count, a seed prefers a worker whose last attempt completed.
const MAX_UNHEALTHY_WORKER_COUNT: usize = 5;

const SMALL_OR_UNHEALTHY_PENALTY: usize = 1;
const FAILED_ATTEMPT_PENALTY: usize = 2;
/// Verifying its own execution ranks between one and two failed attempts.
const SELF_VERIFICATION_PENALTY: usize = 3;

/// The executions of `open_seed` that another machine should verify.
fn list_unverified_executions(open_seed: &OpenSeed) -> impl Iterator<Item = &Execution> {
    let has_verdict = open_seed.has_verdict();
    open_seed
        .executions
        .iter()
        .filter(move |execution| !has_verdict || (execution.is_verdict && open_seed.is_distrusted))
}

/// Returns whether `machine_name` has executed `open_seed`, but another machine has got at least as far. Its further
/// execution then confirms the other one's.
fn is_matched_by_other_machine(open_seed: &OpenSeed, machine_name: &str) -> bool {
    let (own_executions, others): (Vec<&Execution>, _) =
        list_unverified_executions(open_seed).partition(|execution| execution.get_machine_name() == machine_name);
    let [own_extent, other_extent] = [own_executions, others].map(|executions| {
        executions.iter().map(|execution| (!execution.is_hang(), execution.outcome.counters.event_count)).max()
    });
    own_extent.is_some() && own_extent <= other_extent
}

impl Scheduler {
    /// Returns whether the queued `open_seed` has waited so long that a less suitable idle worker can take it.
    pub(super) fn is_overdue(&self, open_seed: &OpenSeed) -> bool {
        let wall_seconds = open_seed.executions.last().map_or(0.0, |execution| execution.outcome.wall_seconds);
        self.state.clock.now_ms - open_seed.queued_at_ms - WAIT_MARGIN_MS > (wall_seconds * 1500.0) as i64
    }

    /// Returns the number of cores that a worker needs for the seeds of the result set: one for each shard, or as many
    /// as the largest workers have that can decide them. One whose last attempt failed does not count.
    pub(super) fn find_min_core_count(&self, set_id: ResultSetId) -> u32 {
        let result_set = self.get_set(set_id);
        if result_set.options.shard_count <= 1 {
            return 0;
        }
        let workers = self.list_eligible_workers(set_id, None, false).filter(|worker| !worker.is_failing);
        let get_core_count = |worker: &Worker| worker.description.core_count.min(result_set.options.shard_count);
        let mut workers = Vec::from_iter(workers);
        // After a quarantine for mismatches, no machine verifies itself, so the second largest one is needed too.
        if result_set.has_distrusted_machine()
            && let Some(largest) = workers.iter().copied().max_by_key(|worker| get_core_count(worker))
        {
            workers.retain(|worker| worker.get_machine_name() != largest.get_machine_name());
        }
        workers.into_iter().map(get_core_count).max().unwrap_or(0)
    }

    /// Returns whether `worker` would verify the open `seed` on the host of its first execution, although another
    /// host can still take it. Two workers with different names can share a processor and a kernel.
    fn waits_for_other_host(&self, result_set: &ResultSet, seed: u64, worker: &Worker) -> bool {
        let (open_seed, host_id) = (&result_set.open_seeds[&seed], worker.description.host_id);
        let is_on_host = |name| self.state.workers.get(name).is_some_and(|other| other.description.host_id == host_id);
        self.has_several_hosts
            && host_id != 0
            && match (&open_seed.executions[..], &open_seed.holders[..]) {
                ([first], []) => is_on_host(&first.outcome.worker) && !self.is_overdue(open_seed),
                ([], [token]) => {
                    result_set.options.get_requirement(seed) == Requirement::ConfirmAll
                        && is_on_host(&result_set.leases[token].worker)
                }
                _ => false,
            }
    }

    /// Returns whether `worker` should get the open `seed`. If it `is_idle`, it has nothing else to run.
    pub(super) fn is_suitable(&self, set_id: ResultSetId, seed: u64, worker: &Worker, is_idle: bool) -> bool {
        let (result_set, scope) = (self.get_set(set_id), worker.description.scope);
        let open_seed = &result_set.open_seeds[&seed];
        let (attempts, resolution) = (
            open_seed.get_attempts(),
            resolve_seed(&open_seed.executions, result_set.get_requirement(seed, open_seed)),
        );
        let is_verifier = |other: &Worker| {
            let holders = open_seed.holders.iter().map(|token| get_machine_name(&result_set.leases[token].worker));
            let mut machine_names =
                list_unverified_executions(open_seed).map(Execution::get_machine_name).chain(holders);
            matches!(resolution, Resolution::Execute(_)) && machine_names.any(|name| name == other.get_machine_name())
        };
        let forbids_self_verification = || self.get_health_set(set_id).has_distrusted_machine();
        let is_forbidden = |other: &Worker| {
            is_verifier(other)
                && forbids_self_verification()
                && !is_matched_by_other_machine(open_seed, other.get_machine_name())
        };
        if is_forbidden(worker) {
            return false;
        }

        // Only its own worker has the bundle of a short pass. Only the worker of an execution is known to complete
        // the seed, so the last attempt waits for it.
        let preferred_execution = match resolution {
            Resolution::Mismatch(pair) => pair.into_iter().find(|execution| execution.bundle_key.is_none()),
            Resolution::Verdict { execution, confirmation } => Some(execution)
                .filter(|_| confirmation.iter().chain([&execution]).all(|other| other.bundle_key.is_none())),
            Resolution::Execute(_) => list_unverified_executions(open_seed).next().filter(|_| {
                attempts.count_failures(true) + 1 == self.policy.max_attempt_count as usize
                    && !attempts.failures.is_empty()
                    && !open_seed.is_distrusted
                    && !forbids_self_verification()
            }),
        };
        if let Some(preferred) =
            preferred_execution.and_then(|execution| self.state.workers.get(&execution.outcome.worker))
            && attempts.count_worker_failures(&preferred.description.name) == 0
            && self.is_live(preferred)
            && !self.get_health_set(set_id).is_quarantined(&preferred.description.name)
        {
            return preferred.description == worker.description || self.is_overdue(open_seed);
        }

        if matches!(resolution, Resolution::Execute(_)) && self.waits_for_other_host(result_set, seed, worker) {
            return false;
        }

        let failed_memory_bytes = attempts.failures.iter().map(|failure| failure.memory_bytes).max().unwrap_or(0);
        let compute_penalty = |other: &Worker| {
            let is_small = failed_memory_bytes > 0 && !has_more_memory(other, failed_memory_bytes);
            let is_unhealthy = !other.is_healthy() && attempts.count_failures(false) >= MAX_UNHEALTHY_WORKER_COUNT;
            SMALL_OR_UNHEALTHY_PENALTY * usize::from(is_small || is_unhealthy)
                + FAILED_ATTEMPT_PENALTY * attempts.count_worker_failures(&other.description.name)
                + SELF_VERIFICATION_PENALTY * usize::from(is_verifier(other))
        };
        let penalty = compute_penalty(worker);
        let is_suspect_verifier = is_verifier(worker) && (worker.has_recorded_mismatch || open_seed.is_distrusted);
        let is_fallback = is_idle
            && penalty == SELF_VERIFICATION_PENALTY
            && attempts.count_worker_failures(&worker.description.name) == 0
            && open_seed.holders.is_empty()
            && !is_suspect_verifier;
        if penalty == 0 || (is_fallback && self.is_overdue(open_seed)) {
            return true;
        }
        // A machine with a mismatch verifies itself only once the others have been lost for long.
        let includes_lost = is_suspect_verifier && self.list_eligible_workers(set_id, scope, false).all(is_verifier);
        let min_core_count = self.find_min_core_count(set_id);
        !self.list_eligible_workers(set_id, scope, includes_lost).any(|other| {
            compute_penalty(other) < penalty && other.description.core_count >= min_core_count && !is_forbidden(other)
        })
    }
}
