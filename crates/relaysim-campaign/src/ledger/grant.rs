//! The assignment of seeds to workers: reruns and expired leases first, then new seeds in ascending order. Cores that
//! are still idle then get work that shortens a submission's tail.

use super::demand::{Candidate, Demand, RERUN_WAIT_MARGIN_MS};
use super::heartbeat::WorkerRecords;
use super::job::Job;
use super::sharing::ActiveSubmission;
use super::sql::{decode_seed, encode_seed};
use super::{SubmissionState, WriteTransaction};
use crate::protocol::{ExchangeRequest, ExchangeResponse, PREFETCH_DURATION};
use crate::{CampaignError, CampaignId, SubmissionId};
use itertools::{Itertools, izip};

const PAGE_ROW_COUNT: usize = 512;
const MAX_LEASES_PER_JOB: i64 = 3;
/// After this many attempts that did not count, a seed waits for a worker whose last attempt completed.
const MAX_UNPROVEN_WORKER_COUNT: usize = 5;

impl WriteTransaction {
    /// Adds leases to `responses`. `failing_job_flags` has [`Candidate::holds_failing_job`] for each request.
    pub(super) async fn grant_leases(
        &mut self,
        requests: &[ExchangeRequest],
        workers: &WorkerRecords,
        failing_job_flags: &[bool],
        responses: &mut [ExchangeResponse],
        scope: Option<SubmissionId>,
    ) -> Result<(), CampaignError> {
        let mut demand = Demand {
            candidates: izip!(requests, &mut *responses, failing_job_flags)
                .filter(|(request, response, _)| request.requested_lease_count > 0 && !response.is_name_taken)
                .map(|(request, response, &holds_failing_job)| Candidate { request, response, holds_failing_job })
                .collect(),
            isolates_failing_jobs: scope.is_none(),
            fencing_token: self.revision,
            now_ms: self.now_ms,
            policy: self.policy,
        };
        let (mut submissions, mut allows_prefetch, mut has_waiting_seed) = (Vec::new(), true, false);
        for mut submission in self.load_active_submissions(scope).await? {
            if !submission.quarantined_workers.is_empty() && self.abort_without_workers(&submission, requests).await? {
                continue;
            }
            // Prefetching keeps every core occupied, which would starve an earlier submission that needs an idle one.
            allows_prefetch &= submission.mean_wall_us.is_some_and(|mean| mean <= PREFETCH_DURATION.as_micros() as i64);
            submission.allows_prefetch = allows_prefetch;
            has_waiting_seed |= self.grant_existing_jobs(&submission, requests, workers, &mut demand).await?;
            self.grant_new_seeds(&mut submission, &mut demand).await?;
            has_waiting_seed |= submission.next_seed.is_some();
            if submission.next_seed.is_some() || self.has_pending_work(&submission).await? {
                submissions.push(submission);
            } else {
                self.stop_submission(submission.id, SubmissionState::Finished, None).await?;
            }
        }
        for submission in &mut submissions {
            submission.allows_prefetch = false;
            self.grant_overdue_reruns(submission, &mut demand).await?;
        }
        for submission in &submissions {
            if has_waiting_seed && submission.duplicated_job_count > 0 {
                self.revoke_straggling_duplicates(submission).await?;
            }
            self.grant_duplicates(submission, requests, &mut demand).await?;
        }
        for (request, response) in requests.iter().zip(responses) {
            let lease_ids = request.held_leases.iter().chain(response.leases.iter().map(|lease| &lease.id));
            let ids = lease_ids.map(|id| id.submission_id).unique().collect_vec();
            let leased_submissions = submissions.iter().filter(|submission| ids.contains(&submission.id));
            response.default_run_timeouts = leased_submissions
                .map(|submission| (submission.id, submission.compute_default_run_timeout()))
                .collect();
            response.has_active_submission = !submissions.is_empty();
        }
        Ok(())
    }

    /// Returns whether `submission` has an active canary, a job that is not abandoned, an unanswered lease, or a verdict
    /// that a job of an overlapping submission can still contradict.
    async fn has_pending_work(&mut self, submission: &ActiveSubmission) -> Result<bool, CampaignError> {
        if submission.available_at_ms > Some(self.now_ms) {
            return Ok(true);
        }
        let query = sqlx::query(
            "SELECT 1 WHERE EXISTS (SELECT 1 FROM jobs WHERE submission_id = $1 AND available_at_ms IS NOT NULL)
             OR EXISTS (SELECT 1 FROM submissions WHERE id = 0 - $1 AND id < 0 AND state = 'active')
             OR EXISTS (SELECT 1 FROM revoked_leases WHERE submission_id = $1 AND expires_at_ms > $2)",
        );
        Ok(query.bind(submission.id.0).bind(self.now_ms).fetch_optional(&mut *self.connection).await?.is_some()
            // In a local campaign, another active submission belongs to a killed command, and is not counted.
|| (submission.sibling_count > 0 && self.has_overlapping_execution(submission.id, submission.campaign_id).await?)
            || self.adopt_audits(submission.id).await?)
    }

    /// Returns enough live workers that one of them, if any exists, has had no part in each of `jobs`.
    async fn sample_workers_for_jobs(
        &mut self,
        submission: &ActiveSubmission,
        requests: &[ExchangeRequest],
        jobs: &[Job],
    ) -> Result<Vec<String>, CampaignError> {
        match jobs.iter().map(|job| job.list_failed_attempts().count()).max() {
            Some(attempt_count) => self.sample_workers(submission, requests, attempt_count + 2).await,
            None => Ok(Vec::new()),
        }
    }

    /// Returns whether a job may still wait for a worker.
    async fn grant_existing_jobs(
        &mut self,
        submission: &ActiveSubmission,
        requests: &[ExchangeRequest],
        workers: &WorkerRecords,
        demand: &mut Demand<'_>,
    ) -> Result<bool, CampaignError> {
        let mut has_next_page = submission.available_at_ms.is_some_and(|time_ms| time_ms <= self.now_ms);
        let (mut changed_jobs, mut offset, mut has_waiting_job) = (Vec::new(), 0, false);
        while has_next_page && demand.has_candidate(submission) {
            let condition = "available_at_ms <= $2 ORDER BY available_at_ms, seed LIMIT $3 OFFSET $4";
            let jobs = self.find_jobs(submission.id, condition, &[self.now_ms, PAGE_ROW_COUNT as i64, offset]).await?;
            let live_workers = self.sample_workers_for_jobs(submission, requests, &jobs).await?;
            has_next_page = jobs.len() == PAGE_ROW_COUNT;
            offset += PAGE_ROW_COUNT as i64;
            for mut job in jobs {
                let has_expired_lease = self.end_expired_leases(&mut job, requests).await?;
                let is_available = job.leases.is_empty() && job.abandonment_reason.is_none();
                // A worker in a restart loop has a new name, and thus no penalty, each time.
                let needs_proven_worker = job.unhealthy_workers.len() >= MAX_UNPROVEN_WORKER_COUNT
                    && self.has_untried_proven_worker(&job).await?;
                let is_proven = |job: &Job, worker: &str| !workers.is_unhealthy(worker) && job.is_untried_by(worker);
                let is_assigned = match (is_available, needs_proven_worker) {
                    (false, _) => false,
                    (true, false) => demand.assign_job(&mut job, submission, &live_workers),
                    (true, true) => demand.assign_job_if(&mut job, submission, is_proven),
                };
                has_waiting_job |= is_available && !is_assigned;
                if is_assigned || has_expired_lease {
                    changed_jobs.push(job);
                }
            }
        }
        self.save_jobs(&changed_jobs).await?;
        Ok(has_next_page || has_waiting_job)
    }

    /// Creates jobs for the next seeds that have no verdict, and advances `submission.next_seed`.
    async fn grant_new_seeds(
        &mut self,
        submission: &mut ActiveSubmission,
        demand: &mut Demand<'_>,
    ) -> Result<(), CampaignError> {
        let Some(next_seed) = submission.next_seed.as_ref().filter(|_| demand.has_candidate(submission)) else {
            return Ok(());
        };
        let mut seeds = decode_seed(next_seed)?..=decode_seed(&submission.last_seed)?;
        let mut jobs = Vec::new();
        while demand.has_candidate(submission) && !seeds.is_empty() {
            let page = *seeds.start()..=seeds.start().saturating_add(PAGE_ROW_COUNT as u64 - 1);
            let overlapping_leases = self.find_overlapping_leases(submission, &page).await?;
            let decided_seeds = self.find_decided_seeds(CampaignId(submission.campaign_id), page).await?;
            for seed in seeds.by_ref().take(PAGE_ROW_COUNT).filter(|seed| !decided_seeds.contains(seed)) {
                let mut job = Job { submission_id: submission.id, seed, ..Job::default() };
                match overlapping_leases.get(&seed) {
                    Some(&wait_end_ms) => job.retry_at_ms = wait_end_ms,
                    None => _ = demand.assign_job_if(&mut job, submission, |_, _| true),
                }
                jobs.push(job);
                if !demand.has_candidate(submission) {
                    break;
                }
            }
        }
        self.save_jobs(&jobs).await?;
        submission.next_seed = seeds.next().map(encode_seed);
        sqlx::query("UPDATE submissions SET next_seed = $1 WHERE id = $2")
            .bind(submission.next_seed.clone())
            .bind(submission.id.0)
            .execute(&mut *self.connection)
            .await?;
        Ok(())
    }

    /// Lets an idle worker verify its own outcome if no other worker has taken the rerun in time.
    async fn grant_overdue_reruns(
        &mut self,
        submission: &ActiveSubmission,
        demand: &mut Demand<'_>,
    ) -> Result<(), CampaignError> {
        if !demand.has_candidate(submission) || submission.available_at_ms.is_none_or(|time_ms| time_ms > self.now_ms) {
            return Ok(());
        }
        let condition =
            "available_at_ms <= $2 AND lease_count = 0 AND changed_at_ms < $3 ORDER BY changed_at_ms LIMIT $4";
        let parameters = [self.now_ms, self.now_ms - RERUN_WAIT_MARGIN_MS, PAGE_ROW_COUNT as i64];
        let mut assigned_jobs = Vec::new();
        for mut job in self.find_jobs(submission.id, condition, &parameters).await? {
            if let Some(worker) = job.get_verified_worker()
                && job.count_failed_attempts(worker) == 0
                && demand.is_rerun_overdue(&job)
                && demand.candidates.iter().any(|candidate| candidate.request.worker == worker)
                && !self.is_suspect(worker).await?
                && demand.assign_job_if(&mut job, submission, |job, worker| job.get_verified_worker() == Some(worker))
            {
                assigned_jobs.push(job);
            }
        }
        self.save_jobs(&assigned_jobs).await
    }

    /// Adds a lease to each straggler, and to each sampled seed whose second execution has not started.
    async fn grant_duplicates(
        &mut self,
        submission: &ActiveSubmission,
        requests: &[ExchangeRequest],
        demand: &mut Demand<'_>,
    ) -> Result<(), CampaignError> {
        if !demand.has_candidate(submission) {
            return Ok(());
        }
        let condition = "lease_count > 0 AND lease_count < $2
            AND (changed_at_ms < $3 OR (is_sampled = 1 AND lease_count = 1 AND provisional_outcome IS NULL))
            ORDER BY changed_at_ms LIMIT $4";
        let parameters =
            [MAX_LEASES_PER_JOB, submission.compute_straggler_cutoff_ms(self.now_ms), PAGE_ROW_COUNT as i64];
        let mut jobs = self.find_jobs(submission.id, condition, &parameters).await?;
        // Two leases of a job need different fencing tokens.
        jobs.retain(|job| {
            !job.has_repeated_failures() && job.leases.iter().all(|lease| lease.fencing_token < self.revision)
        });
        let live_workers = self.sample_workers_for_jobs(submission, requests, &jobs).await?;
        jobs.retain_mut(|job| demand.assign_job(job, submission, &live_workers));
        self.save_jobs(&jobs).await
    }

    /// If a duplicate is a straggler too, the seed is slow and not its worker. Only its oldest lease continues.
    async fn revoke_straggling_duplicates(&mut self, submission: &ActiveSubmission) -> Result<(), CampaignError> {
        let cutoff_ms = submission.compute_straggler_cutoff_ms(self.now_ms);
        let mut jobs = self.find_jobs(submission.id, "lease_count > 1 AND changed_at_ms < $2", &[cutoff_ms]).await?;
        jobs.iter_mut().for_each(|job| job.revoked_leases = job.leases.split_off(1));
        self.save_jobs(&jobs).await
    }
}
