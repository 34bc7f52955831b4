//! The state of a seed that is in progress, and its transitions.

use super::LeasePolicy;
use super::heartbeat::have_equal_base_names;
use super::sql::encode_text;
use crate::SubmissionId;
use crate::protocol::{LeaseId, ProvisionalOutcome};
use relaysim_format::AbandonmentReason;
use relaysim_runner::verdict_policy::is_hang;
use serde::{Deserialize, Serialize};

pub(super) type JobKey = (SubmissionId, u64);

/// A current lease. An expired lease is current until a grant removes it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct JobLease {
    pub fencing_token: i64,
    pub nonce: u32,
    pub worker: String,
    #[serde(default)]
    pub instance_id: u32,
    pub granted_at_ms: i64,
    pub expires_at_ms: i64,
    /// Whether it was granted with the job's provisional outcome.
    pub is_rerun: bool,
}

/// A row of `jobs`. The schema describes the columns.
#[derive(Default)]
pub(super) struct Job {
    pub submission_id: SubmissionId,
    pub seed: u64,
    pub is_sampled: bool,
    pub is_audit: bool,
    pub audited_worker: Option<String>,
    pub leases: Vec<JobLease>,
    /// The leases that were revoked since the job was loaded. Saving it adds them to `revoked_leases`.
    pub revoked_leases: Vec<JobLease>,
    pub expired_leases: Vec<JobLease>,
    pub changed_at_ms: i64,
    /// The end of the retry delay, or of the wait for an overlapping submission.
    pub retry_at_ms: i64,
    pub failed_workers: Vec<String>,
    pub unhealthy_workers: Vec<String>,
    pub last_error: Option<String>,
    pub abandonment_reason: Option<AbandonmentReason>,
    pub provisional_outcome: Option<ProvisionalOutcome>,
    pub concurrent_outcome: Option<ProvisionalOutcome>,
}

impl Job {
    /// Returns when the first lease expires or the retry delay ends, or `None` if the job is abandoned.
    pub fn get_available_at_ms(&self) -> Option<i64> {
        let expires_at_ms = self.leases.iter().map(|lease| lease.expires_at_ms).min();
        self.abandonment_reason.is_none().then(|| expires_at_ms.unwrap_or(self.retry_at_ms))
    }

    pub fn find_lease(&mut self, id: &LeaseId) -> Option<&mut JobLease> {
        self.leases.iter_mut().find(|lease| (lease.fencing_token, lease.nonce) == (id.fencing_token, id.nonce))
    }

    /// Removes and returns the leases that satisfy `predicate`.
    pub fn end_leases(&mut self, now_ms: i64, predicate: impl FnMut(&mut JobLease) -> bool) -> Vec<JobLease> {
        let leases = Vec::from_iter(self.leases.extract_if(.., predicate));
        if self.leases.is_empty() && !leases.is_empty() {
            (self.changed_at_ms, self.retry_at_ms) = (now_ms, 0);
        }
        leases
    }

    /// Ends all leases. The submission still waits for the answers of their holders.
    pub fn revoke_leases(&mut self, now_ms: i64) {
        let leases = self.end_leases(now_ms, |_| true);
        self.revoked_leases.extend(leases);
    }

    pub fn take_outcomes(&mut self) -> impl Iterator<Item = ProvisionalOutcome> + use<> {
        self.provisional_outcome.take().into_iter().chain(self.concurrent_outcome.take())
    }

    /// Unless a lease continues, either schedules a retry or abandons the job.
    pub fn record_failed_attempt(&mut self, worker: &str, error: &str, failed_at_ms: i64, policy: &LeasePolicy) {
        let delay_ms = (policy.retry_delay.as_millis() as i64) << self.failed_workers.len().min(10);
        self.failed_workers.push(worker.to_owned());
        (self.last_error, self.retry_at_ms) = (Some(encode_text(error)), failed_at_ms + delay_ms);
        if self.leases.is_empty() && self.count_remaining_attempts(policy) == 0 {
            self.abandonment_reason = Some(AbandonmentReason::FailedAttempts);
        }
    }

    /// Ends all leases, and prevents further attempts.
    pub fn abandon_seed(&mut self, reason: AbandonmentReason, error: &str) {
        self.revoked_leases.append(&mut self.leases);
        (self.abandonment_reason, self.last_error) = (Some(reason), Some(encode_text(error)));
    }

    pub fn count_remaining_attempts(&self, policy: &LeasePolicy) -> usize {
        (policy.max_attempt_count as usize).saturating_sub(self.failed_workers.len())
    }

    /// Returns whether the seed failed so often that it may be what kills its workers.
    pub fn has_repeated_failures(&self) -> bool {
        self.failed_workers.len() >= 2
    }

    /// Returns the worker of each failed attempt, whether or not that counts against the seed.
    pub fn list_failed_attempts(&self) -> impl Iterator<Item = &String> {
        self.failed_workers.iter().chain(&self.unhealthy_workers)
    }

    /// Returns whether a worker other than `worker` has had a failed attempt, so that the cause can be the seed.
    pub fn has_failed_elsewhere(&self, worker: &str) -> bool {
        self.list_failed_attempts().any(|name| name != worker)
    }

    /// Returns whether `worker` has neither failed on the seed, nor would verify its own outcome.
    pub fn is_untried_by(&self, worker: &str) -> bool {
        self.compute_penalty(worker) == 0
    }

    pub fn count_failed_attempts(&self, worker: &str) -> usize {
        self.list_failed_attempts().filter(|name| *name == worker).count()
    }

    /// Returns the worker whose outcome the next execution verifies.
    pub fn get_verified_worker(&self) -> Option<&str> {
        let needs_execution = self.concurrent_outcome.as_ref().is_none_or(|concurrent| is_hang(&concurrent.outcome));
        let earlier = self.provisional_outcome.as_ref().filter(|_| needs_execution)?;
        Some(&earlier.outcome.worker)
    }

    /// The next lease goes to a live worker with the lowest penalty. Verifying its own outcome, or auditing a pass
    /// with its base name, ranks between one and two failed attempts.
    pub fn compute_penalty(&self, worker: &str) -> usize {
        let is_audited = self.audited_worker.as_ref().is_some_and(|name| have_equal_base_names(name, worker));
        2 * self.count_failed_attempts(worker)
            + 3 * usize::from(is_audited || self.get_verified_worker() == Some(worker))
    }
}
