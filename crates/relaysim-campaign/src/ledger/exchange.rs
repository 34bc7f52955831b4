//! The transaction that records workers' results and renews their leases.

use super::executions::ReportedExecution;
use super::heartbeat::WorkerRecords;
use super::job::{Job, JobKey, JobLease};
use super::quarantine::{HealthEvent, HealthEvents};
use super::sql::encode_text;
use super::{Ledger, WriteTransaction};
use crate::protocol::{AttemptResult, ExchangeRequest, ExchangeResponse, LeaseId, ProvisionalOutcome};
use crate::{CampaignError, SubmissionId};
use itertools::Itertools;
use relaysim_format::{AbandonmentReason, Outcome, Verdict};
use relaysim_runner::verdict_policy::is_hang;
use std::collections::{BTreeMap, BTreeSet, HashSet};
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
    /// Contains each of those keys whose execution failed or differed from another.
    pub failure_bundle_keys: HashSet<String>,
}

/// The jobs that a batch of requests names, and the changes that its results cause.
#[derive(Default)]
struct Changes<'a> {
    jobs: BTreeMap<JobKey, Job>,
    verdicts: Vec<(&'a (LeaseId, AttemptResult), &'a Verdict)>,
    decided_jobs: Vec<Job>,
    /// The results that are not in `verdicts`, of current and stale leases alike.
    other_results: Vec<&'a (LeaseId, AttemptResult)>,
    /// Each with whether its worker still holds it.
    stale_leases: Vec<(LeaseId, bool)>,
    /// The submissions with a new usage error or run timeout.
    limited_submissions: BTreeSet<SubmissionId>,
    obsolete_bundle_keys: Vec<String>,
    failure_bundle_keys: HashSet<String>,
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
    ) -> Result<ExchangeCommit, CampaignError> {
        let (mut responses, mut obsolete_bundle_keys) = (vec![ExchangeResponse::default(); requests.len()], Vec::new());
        let mut failure_bundle_keys = HashSet::new();
        if scope.is_some() || !self.defer_idle_requests(requests).await? {
            (obsolete_bundle_keys, failure_bundle_keys) = self.commit_requests(requests, &mut responses, scope).await?;
        }
        let poll_interval = MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_WORKER * self.lock_heartbeats().live_worker_count);
        for response in &mut responses {
            (response.lease_duration, response.poll_interval) = (self.policy.lease_duration, poll_interval);
        }
        Ok(ExchangeCommit { responses, obsolete_bundle_keys, failure_bundle_keys })
    }

    /// Records the executions in `reports`, and compares them with their verdicts. It changes no lease.
    pub async fn record_executions(&self, reports: &[(LeaseId, AttemptResult)]) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        transaction.save_changes(Changes { other_results: reports.iter().collect(), ..Changes::default() }).await?;
        transaction.commit().await
    }

    /// Returns the bundle keys of an [`ExchangeCommit`].
    async fn commit_requests(
        &self,
        requests: &[ExchangeRequest],
        responses: &mut [ExchangeResponse],
        scope: Option<SubmissionId>,
    ) -> Result<(Vec<String>, HashSet<String>), CampaignError> {
        let is_farm = scope.is_none();
        let mut transaction = self.begin_write().await?;
        let mut workers = WorkerRecords::default();
        if is_farm {
            workers = transaction.claim_worker_names(requests, responses).await?;
            transaction.compensate_clock_gap().await?;
        }
        let mut changes = Changes { jobs: transaction.load_named_jobs(requests).await?, ..Changes::default() };
        for (request, response) in requests.iter().zip(&mut *responses) {
            transaction.apply_request(request, response, &mut workers, &mut changes).await?;
        }
        let has_repeated_failures = |id| changes.jobs.get(&get_job_key(id)).is_some_and(Job::has_repeated_failures);
        let failing_job_flags =
            requests.iter().map(|request| request.held_leases.iter().any(has_repeated_failures)).collect_vec();
        let health_events = std::mem::take(&mut changes.health_events);
        let failure_bundle_keys = std::mem::take(&mut changes.failure_bundle_keys);
        let obsolete_bundle_keys = transaction.save_changes(changes).await?;
        if is_farm {
            transaction.record_health_events(health_events).await?;
        }
        transaction.grant_leases(requests, &workers, &failing_job_flags, responses, scope).await?;
        if is_farm {
            let deferred_names = self.lock_heartbeats().take_deferred_names();
            transaction.save_heartbeats(workers, requests, responses, deferred_names).await?;
            let live_worker_count = transaction.count_live_workers().await?;
            self.lock_heartbeats().live_worker_count = live_worker_count;
        }
        transaction.commit().await?;
        Ok((obsolete_bundle_keys, failure_bundle_keys))
    }
}

fn get_job_key(lease_id: &LeaseId) -> JobKey {
    (lease_id.submission_id, lease_id.seed)
}

fn list_lease_ids(request: &ExchangeRequest) -> impl Iterator<Item = &LeaseId> {
    request.held_leases.iter().chain(request.results.iter().map(|(lease_id, _)| lease_id))
}

impl Changes<'_> {
    /// Ends the lease `id`, and returns it if it was current.
    fn end_lease(&mut self, id: &LeaseId, now_ms: i64) -> Option<JobLease> {
        let job = self.jobs.get_mut(&get_job_key(id))?;
        job.find_lease(id)?;
        job.end_leases(now_ms, |lease| lease.fencing_token == id.fencing_token).pop()
    }
}

impl WriteTransaction {
    async fn load_named_jobs(&mut self, requests: &[ExchangeRequest]) -> Result<BTreeMap<JobKey, Job>, CampaignError> {
        let keys = requests.iter().flat_map(list_lease_ids).map(get_job_key).collect();
        Ok(self.load_jobs(keys).await?.into_iter().map(|job| ((job.submission_id, job.seed), job)).collect())
    }

    async fn apply_request<'a>(
        &mut self,
        request: &'a ExchangeRequest,
        response: &mut ExchangeResponse,
        workers: &mut WorkerRecords,
        changes: &mut Changes<'a>,
    ) -> Result<(), CampaignError> {
        if response.is_name_taken {
            // The results would be attributed to the process that has the name.
            list_lease_ids(request).for_each(|id| _ = changes.end_lease(id, self.now_ms));
        }
        for id in &request.held_leases {
            match changes.jobs.get_mut(&get_job_key(id)).and_then(|job| job.find_lease(id)) {
                Some(lease) => lease.expires_at_ms = self.get_lease_expiry_ms(),
                None => response.stale_leases.push(*id),
            }
        }
        changes.stale_leases.extend(response.stale_leases.iter().map(|id| (*id, true)));
        for report @ (id, result) in &request.results {
            // A concurrent lease has not seen the provisional outcome, so its pass would discard a saved failure.
            let needs_comparison = matches!(result, AttemptResult::Verdict(_))
                && changes.jobs.get(&get_job_key(id)).is_some_and(|job| job.provisional_outcome.is_some());
            let mut lease = changes.end_lease(id, self.now_ms).filter(|lease| lease.is_rerun || !needs_comparison);
            if let (Some(_), AttemptResult::Verdict(verdict), Some(job)) =
                (&lease, result, changes.jobs.get_mut(&get_job_key(id)))
                && is_hang(&verdict.outcome)
                && self.has_completed_execution(job).await?
            {
                let error =
                    format!("the seed hung on worker {}, although another execution completed it", request.worker);
                job.record_failed_attempt(&request.worker, &error, self.now_ms, &self.policy);
                lease = None;
            }
            match lease {
                // The shutdown has cancelled the upload, which is evidence against neither the worker nor the seed.
                Some(_) if request.is_exiting && matches!(result, AttemptResult::Unsaved { .. }) => {
                    changes.other_results.push(report)
                }
                Some(lease) => self.apply_result(lease, report, workers, changes).await?,
                None => {
                    response.stale_leases.push(*id);
                    changes.stale_leases.push((*id, false));
                    changes.other_results.push(report);
                }
            }
        }
        Ok(())
    }

    /// Applies the `result` that ended `lease`.
    async fn apply_result<'a>(
        &mut self,
        lease: JobLease,
        report @ (id, result): &'a (LeaseId, AttemptResult),
        workers: &mut WorkerRecords,
        changes: &mut Changes<'a>,
    ) -> Result<(), CampaignError> {
        let key @ (submission_id, seed) = get_job_key(id);
        let job = changes.jobs.get_mut(&key).expect("the lease was in this job");
        let health_events = changes.health_events.entry(submission_id).or_default();
        let worker = &lease.worker;
        let is_unhealthy = workers.is_unhealthy(worker);
        // The verdict of a comparison needs no execution.
        if job.concurrent_outcome.is_none()
            || matches!(result, AttemptResult::Failed(_) | AttemptResult::Unsaved { .. })
        {
            workers.record_result(worker, result);
        }
        match result {
            AttemptResult::Verdict(verdict) if verdict.seed != seed => {
                let error = format!("worker {worker} sent the verdict of seed {}", verdict.seed);
                job.record_failed_attempt(worker, &error, self.now_ms, &self.policy);
            }
            AttemptResult::Verdict(verdict) => {
                health_events.extend(HealthEvent::from_verdict(verdict, job.provisional_outcome.as_ref()));
                job.revoke_leases(self.now_ms);
                let outcomes = job.take_outcomes().collect();
                changes.decided_jobs.extend(changes.jobs.remove(&key));
                changes.verdicts.push((report, verdict));
                self.release_outcomes(id, outcomes, &verdict.outcome, changes).await?;
            }
            AttemptResult::Provisional(provisional) => {
                let outcomes = self.add_provisional_outcome(job, &lease, provisional.clone());
                changes.other_results.push(report);
                self.release_outcomes(id, outcomes, &provisional.outcome, changes).await?;
            }
            AttemptResult::Failed(error) | AttemptResult::Unsaved { error, .. } => {
                changes.other_results.push(report);
                let is_first_failure = job.count_failed_attempts(worker) == 0;
                if is_first_failure && !(job.has_failed_elsewhere(worker) && workers.has_completed_execution(worker)) {
                    health_events.push((worker.clone(), HealthEvent::FailedAttempt(error.clone())));
                }
                if is_first_failure && is_unhealthy && self.has_other_healthy_worker(job, worker).await? {
                    job.unhealthy_workers.push(worker.clone());
                    job.last_error = Some(encode_text(error));
                } else {
                    job.record_failed_attempt(worker, error, self.now_ms, &self.policy);
                }
            }
            AttemptResult::UsageError(error) => {
                job.abandon_seed(AbandonmentReason::UsageError, error);
                changes.limited_submissions.insert(submission_id);
            }
            AttemptResult::RunTimeout(run) => {
                let timeout = humantime::format_duration(Duration::from_millis(run.run_timeout_ms));
                let error = format!("the run exceeded --run-timeout, {timeout} of CPU time, on worker {worker}");
                job.abandon_seed(AbandonmentReason::RunTimeout(run.clone()), &error);
                changes.limited_submissions.insert(submission_id);
            }
            AttemptResult::Released => {}
        }
        Ok(())
    }

    /// Returns whether an execution of the seed in the job's campaign ended without a hang.
    async fn has_completed_execution(&mut self, job: &Job) -> Result<bool, CampaignError> {
        let campaign_id = self.find_campaign_id(job.submission_id).await?;
        let rows = self.load_executions(job.submission_id, &[job.seed]).await?;
        let is_hang_audit = job.is_audit && job.provisional_outcome.iter().any(|earlier| is_hang(&earlier.outcome));
        Ok(is_hang_audit || rows.iter().any(|row| row.campaign_id == campaign_id && !is_hang(&row.execution.outcome)))
    }

    /// Disposes of a job's `outcomes`, which the holder of lease `id` has compared with `successor`.
    async fn release_outcomes(
        &mut self,
        id: &LeaseId,
        outcomes: Vec<ProvisionalOutcome>,
        successor: &Outcome,
        changes: &mut Changes<'_>,
    ) -> Result<(), CampaignError> {
        // Only the provisional outcome has determined the checkpoint of a new execution. If it is itself the verdict, its
        // saved trace was compared with the concurrent one.
        let is_saved = outcomes.first().is_some_and(|first| first.outcome == *successor);
        for ProvisionalOutcome { outcome, .. } in outcomes.iter().take(1 + usize::from(is_saved)) {
            if is_hang(outcome) && outcome.counters.event_count <= successor.counters.event_count {
                self.mark_hang_truncated(id, outcome).await?;
            }
        }
        let failures = outcomes.iter().filter(|outcome| outcome.is_failure());
        changes.failure_bundle_keys.extend(failures.map(|failure| failure.bundle_key.clone()));
        // An audit can have no bundle, or that of a late verdict, which equal verdicts share.
        let keys = outcomes.into_iter().map(|outcome| outcome.bundle_key);
        changes.obsolete_bundle_keys.extend(keys.filter(|key| !key.is_empty() && !key.starts_with("failures/")));
        Ok(())
    }

    /// Returns the outcomes that `job` no longer needs.
    fn add_provisional_outcome(
        &self,
        job: &mut Job,
        lease: &JobLease,
        provisional: ProvisionalOutcome,
    ) -> Vec<ProvisionalOutcome> {
        let mut obsolete_outcomes = Vec::new();
        match &job.provisional_outcome {
            None => {
                job.provisional_outcome = Some(provisional);
                return obsolete_outcomes;
            }
            // A completed execution takes precedence over a concurrent hang, whichever ended first.
            Some(earlier) if !lease.is_rerun && is_hang(&earlier.outcome) && !is_hang(&provisional.outcome) => {
                job.concurrent_outcome = job.provisional_outcome.replace(provisional);
            }
            Some(_) if !lease.is_rerun || provisional.contradicted_worker.is_some() => {
                job.concurrent_outcome = Some(provisional)
            }
            Some(_) => {
                obsolete_outcomes.extend(job.provisional_outcome.replace(provisional));
                obsolete_outcomes.extend(job.concurrent_outcome.take());
            }
        }
        job.revoke_leases(self.now_ms);
        // Counting replacements bounds the reruns of a seed that hangs in a different poll each time.
        if !obsolete_outcomes.is_empty() {
            job.record_failed_attempt(&lease.worker, "a hang did not recur in the same poll", 0, &self.policy);
        }
        obsolete_outcomes
    }

    /// Returns the keys of the bundles that the ledger no longer names.
    async fn save_changes(&mut self, mut changes: Changes<'_>) -> Result<Vec<String>, CampaignError> {
        self.save_jobs(&Vec::from_iter(changes.jobs.into_values())).await?;
        self.save_revoked_leases(&changes.decided_jobs).await?;
        for (id, is_held) in changes.stale_leases {
            self.update_revoked_lease(&id, is_held).await?;
        }
        let reports = changes.verdicts.iter().map(|(report, _)| report).chain(&changes.other_results);
        let failed_keys = (reports.filter(|(id, _)| !id.submission_id.is_canary()))
            .filter(|(_, result)| result.get_outcome().is_some_and(|outcome| outcome.failure.is_some()))
            .map(|(id, _)| get_job_key(id))
            .into_group_map();
        let mut compared_keys = Vec::from_iter(changes.decided_jobs.iter().map(|job| (job.submission_id, job.seed)));
        self.delete_jobs(compared_keys.clone()).await?;
        for (submission_id, reports) in changes.verdicts.into_iter().into_group_map_by(|((id, _), _)| id.submission_id)
        {
            let verdicts = Vec::from_iter(reports.iter().map(|(_, verdict)| *verdict));
            let inserted_seeds = self.insert_verdicts(submission_id, &verdicts).await?;
            let superseded = reports.into_iter().filter(|(_, verdict)| !inserted_seeds.contains(&verdict.seed));
            changes.other_results.extend(superseded.map(|(report, _)| report));
        }
        let executions = (changes.other_results.into_iter())
            .filter(|(id, _)| !id.submission_id.is_canary())
            .filter_map(|(id, result)| Some((*id, ReportedExecution::from_result(result)?)))
            .into_group_map_by(|(id, _)| id.submission_id);
        for (submission_id, executions) in executions {
            compared_keys.extend(executions.iter().map(|(id, _)| get_job_key(id)));
            self.record_executions(submission_id, executions).await?;
        }
        compared_keys.retain(|(submission_id, _)| !submission_id.is_canary());
        let mut named_keys = HashSet::new();
        for (submission_id, seeds) in compared_keys.into_iter().into_group_map() {
            named_keys.extend(self.compare_verdicts(submission_id, &seeds).await?);
        }
        for (submission_id, seeds) in failed_keys {
            self.compare_other_campaigns(submission_id, &seeds).await?;
        }
        named_keys.extend(self.find_conflict_bundles(&changes.obsolete_bundle_keys).await?);
        changes.obsolete_bundle_keys.retain(|key| !named_keys.contains(key));
        for submission_id in changes.limited_submissions {
            self.apply_abandonment_limits(submission_id).await?;
        }
        Ok(changes.obsolete_bundle_keys)
    }
}
