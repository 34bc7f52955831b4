//! The transaction that records workers' results and renews their leases.

use super::job::{Job, JobKey};
use super::{Ledger, WriteTransaction};
use crate::protocol::{AttemptResult, ExchangeRequest, ExchangeResponse, LeaseId};
use crate::{FarmError, SubmissionId};
use itertools::Itertools;
use std::collections::BTreeMap;

/// The effects of a committed batch of requests.
#[derive(Debug)]
pub struct ExchangeCommit {
    /// One response per request, in order.
    pub responses: Vec<ExchangeResponse>,
    /// The provisional bundles that the ledger no longer refers to. The caller deletes them.
    pub obsolete_bundle_keys: Vec<String>,
}

impl Ledger {
    /// Serves `requests` in one transaction.
    ///
    /// With a `scope`, the workers get seeds of that submission only, and are not registered as available to others.
    pub async fn exchange_leases(
        &self,
        requests: &[ExchangeRequest],
        scope: Option<SubmissionId>,
    ) -> Result<ExchangeCommit, FarmError> {
        let mut transaction = self.begin_write().await?;
        let mut commit = transaction.record_results(requests).await?;
        let has_several_workers = scope.is_none() && transaction.register_workers(requests).await?;
        transaction.grant_leases(requests, &mut commit.responses, scope, has_several_workers).await?;
        transaction.connection.commit().await?;
        Ok(commit)
    }
}

fn get_job_key(lease_id: &LeaseId) -> JobKey {
    (lease_id.submission_id, lease_id.seed)
}

/// Returns the job of `lease_id` if that is its current lease. An expired lease is current until it is replaced.
fn find_leased_job<'a>(jobs: &'a mut BTreeMap<JobKey, Job>, lease_id: &LeaseId) -> Option<&'a mut Job> {
    jobs.get_mut(&get_job_key(lease_id)).filter(|job| job.fencing_token == Some(lease_id.fencing_token))
}

impl WriteTransaction {
    async fn record_results(&mut self, requests: &[ExchangeRequest]) -> Result<ExchangeCommit, FarmError> {
        let mut keys = Vec::new();
        for request in requests {
            keys.extend(request.held_leases.iter().map(get_job_key));
            keys.extend(request.results.iter().map(|(lease_id, _)| get_job_key(lease_id)));
        }
        let mut jobs: BTreeMap<JobKey, Job> =
            self.load_jobs(keys).await?.into_iter().map(|job| ((job.submission_id, job.seed), job)).collect();

        let mut responses = Vec::new();
        let mut obsolete_outcomes = Vec::new();
        let mut verdicts = Vec::new();
        for request in requests {
            let mut stale_leases = Vec::new();
            for lease_id in &request.held_leases {
                match find_leased_job(&mut jobs, lease_id) {
                    Some(job) => job.available_at_ms = Some(self.get_lease_expiry_ms()),
                    None => stale_leases.push(*lease_id),
                }
            }
            for (lease_id, result) in &request.results {
                let Some(job) = find_leased_job(&mut jobs, lease_id) else {
                    stale_leases.push(*lease_id);
                    continue;
                };
                job.release_lease();
                match result {
                    AttemptResult::Verdict(verdict) if verdict.seed != job.seed => {
                        let error = format!("worker {} sent the verdict of seed {}", request.worker, verdict.seed);
                        job.record_failed_attempt(&error, self.now_ms, &self.policy);
                    }
                    AttemptResult::Verdict(verdict) => {
                        obsolete_outcomes.extend(job.provisional_outcome.take());
                        jobs.remove(&get_job_key(lease_id));
                        verdicts.push((lease_id.submission_id, verdict));
                    }
                    AttemptResult::Provisional(outcome) => {
                        // Counting replacements bounds the reruns of a seed that hangs in a different poll each time.
                        if let Some(replaced_outcome) = job.provisional_outcome.replace(outcome.clone()) {
                            obsolete_outcomes.push(replaced_outcome);
                            job.record_failed_attempt("a hang did not recur in the same poll", 0, &self.policy);
                        }
                    }
                    AttemptResult::Failed(error) => job.record_failed_attempt(error, self.now_ms, &self.policy),
                    AttemptResult::UsageError(error) => self.reject_submission(lease_id.submission_id, error).await?,
                    AttemptResult::Released => {}
                }
            }
            let lease_duration = self.policy.lease_duration;
            responses.push(ExchangeResponse { stale_leases, lease_duration, ..ExchangeResponse::default() });
        }

        self.save_jobs(&Vec::from_iter(jobs.into_values())).await?;
        let decided_keys = verdicts.iter().map(|(submission_id, verdict)| (*submission_id, verdict.seed)).collect();
        self.delete_jobs(decided_keys).await?;
        for (submission_id, verdicts) in verdicts.into_iter().into_group_map() {
            self.insert_verdicts(submission_id, &verdicts).await?;
        }
        let obsolete_bundle_keys = obsolete_outcomes.into_iter().map(|outcome| outcome.bundle_key).collect();
        Ok(ExchangeCommit { responses, obsolete_bundle_keys })
    }

    /// Records the workers' heartbeats. Returns whether two or more workers sent one within the lease duration.
    async fn register_workers(&mut self, requests: &[ExchangeRequest]) -> Result<bool, FarmError> {
        let names: Vec<String> = requests.iter().map(|request| request.worker.clone()).unique().collect();
        let now_ms = self.now_ms;
        let conflict_clause = "(name) DO UPDATE SET last_seen_at_ms = excluded.last_seen_at_ms";
        self.insert_rows("workers", "name, last_seen_at_ms", conflict_clause, &names, |query, name| {
            Ok(query.bind(name.clone()).bind(now_ms))
        })
        .await?;
        let live_workers = sqlx::query("SELECT name FROM workers WHERE last_seen_at_ms > $1 LIMIT 2")
            .bind(now_ms - self.policy.lease_duration.as_millis() as i64)
            .fetch_all(&mut *self.connection)
            .await?;
        Ok(live_workers.len() == 2)
    }
}
