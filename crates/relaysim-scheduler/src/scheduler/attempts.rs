//! Failed attempts and lost leases. One counts against its seed only if the worker is an unlikely cause.

use super::Scheduler;
use super::result_set::OpenSeed;
use super::workers::Worker;
use crate::{AttemptError, ResultSetId};
use relaysim_format::AbandonmentReason;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Bounds the attempts of a seed that stalls or kills every worker.
const MAX_UNCOUNTED_ATTEMPT_COUNT: usize = 20;
/// A lost range is leased again in this many parts, so that a seed that kills workers is soon alone in a lease.
const SPLIT_FACTOR: u64 = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct FailedAttempt {
    pub worker: String,
    /// The memory per core of that worker.
    pub memory_bytes: u64,
    pub is_counted: bool,
    /// For a lost lease: the session of its worker, and the sequence of that one's last request.
    last_request: Option<(u32, u64)>,
}

/// The attempts of a seed since its campaign was last requested.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Attempts {
    pub failures: Vec<FailedAttempt>,
    pub last_error: String,
    pub retry_at_ms: i64,
    pub abandonment_reason: Option<AbandonmentReason>,
}

impl Attempts {
    pub fn count_failures(&self, is_counted: bool) -> usize {
        self.failures.iter().filter(|failure| failure.is_counted == is_counted).count()
    }

    pub fn count_worker_failures(&self, worker_name: &str) -> usize {
        self.failures.iter().filter(|failure| failure.worker == worker_name).count()
    }

    /// Returns whether the seed failed so often that it may be what kills its workers.
    pub fn has_repeated_failures(&self) -> bool {
        self.count_failures(true) >= 2
    }
}

/// Machines of one type report slightly different sizes, so a larger one has at least a quarter more.
pub(super) fn has_more_memory(worker: &Worker, memory_bytes: u64) -> bool {
    memory_bytes > 0 && worker.description.memory_bytes >= memory_bytes.saturating_add(memory_bytes / 4)
}

impl OpenSeed {
    pub fn get_attempts(&self) -> &Attempts {
        static NO_ATTEMPTS: Attempts =
            Attempts { failures: Vec::new(), last_error: String::new(), retry_at_ms: 0, abandonment_reason: None };
        self.attempts.as_deref().unwrap_or(&NO_ATTEMPTS)
    }

    pub fn is_abandoned(&self) -> bool {
        self.get_attempts().abandonment_reason.is_some()
    }
}

impl Scheduler {
    /// Records the `error` of `seed`, which the lease with `token` contains, and takes it from that lease.
    pub(super) fn record_attempt_error(&mut self, id: ResultSetId, token: u64, seed: u64, error: AttemptError) {
        let (now_ms, result_set) = (self.state.clock.now_ms, self.get_set_mut(id));
        let worker_name = result_set.leases[&token].worker.clone();
        let attempts = result_set.open_leased_seed(seed, token).attempts.get_or_insert_default();
        match error {
            AttemptError::Failed(error) => {
                let worker_failure_count = attempts.count_worker_failures(&worker_name);
                let has_failed_elsewhere = attempts.failures.len() > worker_failure_count;
                self.add_failed_attempt(id, token, seed, error.clone(), false);
                let worker = self.state.workers.get_mut(&worker_name).expect("a holder exists");
                worker.failed_attempt_count += 1;
                (worker.is_failing, worker.last_error) = (true, Some(error.clone()));
                let is_seed_suspect = has_failed_elsewhere && worker.execution_count > 0;
                if worker_failure_count == 0 && !is_seed_suspect && worker.description.scope.is_none() {
                    self.record_worker_failure(id, &worker_name, error);
                }
                return;
            }
            AttemptError::UsageError(error) => {
                (attempts.abandonment_reason, attempts.last_error) = (Some(AbandonmentReason::UsageError), error);
            }
            AttemptError::RunTimeout(run) => {
                let timeout = humantime::format_duration(Duration::from_millis(run.run_timeout_ms));
                attempts.last_error =
                    format!("the run exceeded --run-timeout, {timeout} of CPU time, on worker {worker_name}");
                attempts.abandonment_reason = Some(AbandonmentReason::RunTimeout(run));
                result_set.update_campaigns(seed, |campaign| campaign.timed_out_count += 1);
            }
        }
        result_set.revoke_seed(seed, now_ms);
        self.apply_abandonment_limits(id);
    }

    /// Sets the failed attempts of `seed`, for the import of a ledger. With a `reason`, the seed is abandoned.
    pub fn import_attempts(
        &mut self,
        id: ResultSetId,
        seed: u64,
        workers: Vec<String>,
        last_error: String,
        reason: Option<AbandonmentReason>,
    ) {
        let (now_ms, result_set) = (self.state.clock.now_ms, self.get_set_mut(id));
        result_set.open_undecided_seeds(&(seed..=seed).into(), now_ms);
        let Some(open_seed) = result_set.open_seeds.get_mut(&seed) else { return };
        let create_failure = |worker| FailedAttempt { worker, memory_bytes: 0, is_counted: true, last_request: None };
        let failures = workers.into_iter().map(create_failure).collect();
        open_seed.attempts = Some(Attempts { failures, last_error, retry_at_ms: 0, abandonment_reason: reason }.into());
        result_set.update_queue(seed, now_ms);
    }

    /// Ends the lease with `token`, whose worker is lost. Returns the number of its open seeds.
    pub(super) fn record_lost_lease(&mut self, id: ResultSetId, token: u64) -> usize {
        let (now_ms, result_set) = (self.state.clock.now_ms, self.get_set_mut(id));
        let (seeds, worker_name) = (result_set.leases[&token].seeds.clone(), result_set.leases[&token].worker.clone());
        let seed_count = seeds.count_seeds();
        if seed_count == 1 {
            seeds.iter().for_each(|seed| _ = result_set.open_leased_seed(seed, token));
        }
        let open_seeds = result_set.list_open_seeds(&seeds);
        for range in seeds.difference(&open_seeds.iter().copied().collect()).list_ranges() {
            result_set.lost_ranges.insert(range, seed_count.div_ceil(SPLIT_FACTOR));
        }
        for &seed in &open_seeds {
            self.add_failed_attempt(id, token, seed, format!("the lease of worker {worker_name} expired"), true);
        }
        self.get_set_mut(id).end_lease(token, now_ms);
        open_seeds.len()
    }

    /// Takes the open `seed` from the lease with `token`, and either schedules a retry or abandons it.
    pub(super) fn add_failed_attempt(&mut self, id: ResultSetId, token: u64, seed: u64, error: String, is_lost: bool) {
        let (now_ms, result_set) = (self.state.clock.now_ms, self.get_set(id));
        let (open_seed, worker) =
            (&result_set.open_seeds[&seed], &self.state.workers[&result_set.leases[&token].worker]);
        let (mut attempts, description) = (open_seed.get_attempts().clone(), &worker.description);
        // A worker that has returned was only paused or cut off.
        let returned_failures = attempts.failures.iter_mut().filter(|failure| {
            let requests = self.state.workers.get(&failure.worker).zip(failure.last_request);
            failure.is_counted
                && requests.is_some_and(|(worker, (session_id, sequence))| {
                    worker.description.session_id == session_id && worker.sequence > sequence
                })
        });
        let available_count =
            MAX_UNCOUNTED_ATTEMPT_COUNT.saturating_sub(open_seed.get_attempts().count_failures(false));
        returned_failures.take(available_count).for_each(|failure| failure.is_counted = false);

        let is_better = |other: &Worker| {
            let is_healthier = !worker.is_healthy() && if is_lost { other.is_healthy() } else { !other.is_failing };
            (is_healthier || (has_more_memory(other, description.memory_bytes) && !other.is_failing))
                && other.description.name != description.name
                && attempts.count_worker_failures(&other.description.name) == 0
        };
        let is_counted = attempts.count_failures(false) >= MAX_UNCOUNTED_ATTEMPT_COUNT
            || (!is_lost && attempts.count_worker_failures(&worker.description.name) > 0)
            || !self.list_eligible_workers(id, description.scope, false).any(is_better);
        // After a lost lease, the lease duration has passed already.
        if is_counted && !is_lost {
            let delay_ms = (self.policy.retry_delay.as_millis() as i64) << attempts.count_failures(true).min(10);
            attempts.retry_at_ms = now_ms + delay_ms;
        }
        attempts.failures.push(FailedAttempt {
            worker: description.name.clone(),
            memory_bytes: description.memory_bytes,
            is_counted,
            last_request: is_lost.then_some((description.session_id, worker.sequence)),
        });
        attempts.last_error = error;
        if open_seed.holders == [token] && attempts.count_failures(true) >= self.policy.max_attempt_count as usize {
            attempts.abandonment_reason = Some(AbandonmentReason::FailedAttempts);
        }
        let result_set = self.get_set_mut(id);
        result_set.open_seeds.get_mut(&seed).expect("the seed is open").attempts = Some(attempts.into());
        result_set.release_seeds(token, &(seed..=seed).into(), now_ms);
    }
}
