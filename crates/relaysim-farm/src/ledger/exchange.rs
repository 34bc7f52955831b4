//! The transaction that records workers' results and renews their leases.

use super::job::{Job, JobKey};
use super::quarantine::{HealthEvent, HealthEvents};
use super::{Ledger, SubmissionState, WriteTransaction};
use crate::protocol::{AttemptResult, ExchangeRequest, ExchangeResponse, LeaseId, ProvisionalOutcome};
use crate::{FarmError, SubmissionId};
use itertools::Itertools;
use relaysim_format::Verdict;
use std::collections::BTreeMap;
use std::time::Duration;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Limits the polls of all idle workers together to 1,000 per second.
const POLL_INTERVAL_PER_WORKER: Duration = Duration::from_millis(1);

/// The effects of a committed batch of requests.
#[derive(Debug)]
pub struct ExchangeCommit {
    /// One response per request, in order.
    pub responses: Vec<ExchangeResponse>,
    /// The provisional bundles that the ledger no longer refers to. The caller deletes them.
    pub obsolete_bundle_keys: Vec<String>,
}

/// The jobs that a batch of requests names, and the changes that its results cause.
#[derive(Default)]
struct Changes<'a> {
    jobs: BTreeMap<JobKey, Job>,
    verdicts: Vec<(SubmissionId, &'a Verdict)>,
    usage_errors: BTreeMap<SubmissionId, &'a str>,
    obsolete_outcomes: Vec<ProvisionalOutcome>,
    health_events: HealthEvents,
}

impl Ledger {
    /// Serves `requests` in one transaction.
    ///
    /// With a `scope`, the workers get seeds of that submission only, and are neither registered nor quarantined.
    pub async fn exchange_leases(
        &self,
        requests: &[ExchangeRequest],
        scope: Option<SubmissionId>,
    ) -> Result<ExchangeCommit, FarmError> {
        let mut transaction = self.begin_write().await?;
        if scope.is_none() {
            transaction.compensate_clock_gap().await?;
        }
        let mut changes = Changes { jobs: transaction.load_named_jobs(requests).await?, ..Changes::default() };
        let mut responses =
            requests.iter().map(|request| transaction.apply_request(request, &mut changes)).collect_vec();
        let is_suspect = |id| changes.jobs.get(&get_job_key(id)).is_some_and(Job::is_suspect);
        let suspect_flags = requests.iter().map(|request| request.held_leases.iter().any(is_suspect)).collect_vec();
        let obsolete_bundle_keys = changes.obsolete_outcomes.drain(..).map(|outcome| outcome.bundle_key).collect();
        let health_events = std::mem::take(&mut changes.health_events);
        transaction.save_changes(changes).await?;
        if scope.is_none() {
            transaction.record_health_events(health_events).await?;
        }
        transaction.grant_leases(requests, &suspect_flags, &mut responses, scope).await?;
        if scope.is_none() {
            let live_worker_count = transaction.register_workers(requests, &responses).await?;
            for response in &mut responses {
                response.poll_interval = MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_WORKER * live_worker_count);
            }
        }
        transaction.commit().await?;
        Ok(ExchangeCommit { responses, obsolete_bundle_keys })
    }
}

fn get_job_key(lease_id: &LeaseId) -> JobKey {
    (lease_id.submission_id, lease_id.seed)
}

fn find_leased_job<'a>(jobs: &'a mut BTreeMap<JobKey, Job>, lease_id: &LeaseId) -> Option<&'a mut Job> {
    jobs.get_mut(&get_job_key(lease_id)).filter(|job| job.has_current_lease(lease_id.fencing_token))
}

impl WriteTransaction {
    async fn load_named_jobs(&mut self, requests: &[ExchangeRequest]) -> Result<BTreeMap<JobKey, Job>, FarmError> {
        let mut keys = Vec::new();
        for request in requests {
            keys.extend(request.held_leases.iter().map(get_job_key));
            keys.extend(request.results.iter().map(|(lease_id, _)| get_job_key(lease_id)));
        }
        Ok(self.load_jobs(keys).await?.into_iter().map(|job| ((job.submission_id, job.seed), job)).collect())
    }

    fn apply_request<'a>(&self, request: &'a ExchangeRequest, changes: &mut Changes<'a>) -> ExchangeResponse {
        let mut stale_leases = Vec::new();
        for lease_id in &request.held_leases {
            match find_leased_job(&mut changes.jobs, lease_id) {
                Some(job) => job.available_at_ms = Some(self.get_lease_expiry_ms()),
                None => stale_leases.push(*lease_id),
            }
        }
        for (lease_id, result) in &request.results {
            if !self.apply_result(&request.worker, lease_id, result, changes) {
                stale_leases.push(*lease_id);
            }
        }
        let lease_duration = self.policy.lease_duration;
        ExchangeResponse { stale_leases, lease_duration, poll_interval: MIN_POLL_INTERVAL, ..Default::default() }
    }

    /// Returns whether the lease is current. Otherwise the result has no effect.
    fn apply_result<'a>(
        &self,
        worker: &str,
        id: &LeaseId,
        result: &'a AttemptResult,
        changes: &mut Changes<'a>,
    ) -> bool {
        let Some(job) = find_leased_job(&mut changes.jobs, id) else { return false };
        let health_events = changes.health_events.entry(id.submission_id).or_default();
        job.release_lease(id.fencing_token);
        match result {
            AttemptResult::Verdict(verdict) if verdict.seed != job.seed => {
                let error = format!("worker {worker} sent the verdict of seed {}", verdict.seed);
                job.record_failed_attempt(worker, &error, self.now_ms, &self.policy);
            }
            AttemptResult::Verdict(verdict) => {
                health_events.extend(HealthEvent::from_verdict(verdict, job.provisional_outcome.as_ref()));
                changes.obsolete_outcomes.extend(job.provisional_outcome.take());
                changes.jobs.remove(&get_job_key(id));
                changes.verdicts.push((id.submission_id, verdict));
            }
            AttemptResult::Provisional(outcome) => {
                job.release_leases();
                // Counting replacements bounds the reruns of a seed that hangs in a different poll each time.
                if let Some(replaced_outcome) = job.provisional_outcome.replace(outcome.clone()) {
                    changes.obsolete_outcomes.push(replaced_outcome);
                    job.record_failed_attempt(worker, "a hang did not recur in the same poll", 0, &self.policy);
                }
            }
            AttemptResult::Failed(error) => {
                if !job.failed_workers.iter().any(|name| name == worker) {
                    health_events.push((worker.to_owned(), HealthEvent::FailedAttempt(error.clone())));
                }
                job.record_failed_attempt(worker, error, self.now_ms, &self.policy);
            }
            AttemptResult::UsageError(error) => _ = changes.usage_errors.insert(id.submission_id, error),
            AttemptResult::Released => {}
        }
        true
    }

    async fn save_changes(&mut self, changes: Changes<'_>) -> Result<(), FarmError> {
        self.save_jobs(&Vec::from_iter(changes.jobs.into_values())).await?;
        let decided_keys = changes.verdicts.iter().map(|(id, verdict)| (*id, verdict.seed)).collect();
        self.delete_jobs(decided_keys).await?;
        for (submission_id, verdicts) in changes.verdicts.into_iter().into_group_map() {
            self.insert_verdicts(submission_id, &verdicts).await?;
        }
        for (submission_id, error) in changes.usage_errors {
            self.stop_submission(submission_id, SubmissionState::Rejected, Some(error)).await?;
        }
        Ok(())
    }
}
