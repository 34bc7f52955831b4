//! The assignment of seeds to workers: reruns and expired leases first, then new seeds in ascending order, and
//! duplicates of stragglers only if no submission has other work.

use super::job::Job;
use super::sql::{decode_seed, encode_seed};
use super::{SubmissionState, WriteTransaction};
use crate::protocol::{ExchangeRequest, ExchangeResponse, Lease, LeaseId, MAX_LEASES_PER_WORKER, PREFETCH_DURATION};
use crate::{CampaignId, FarmError, SubmissionId, VerificationRate};
use itertools::izip;
use std::collections::{HashSet, VecDeque};
use std::time::Duration;

const PAGE_ROW_COUNT: usize = 512;
/// A straggler's lease is older than this plus 1.5 times the mean wall time.
const STRAGGLER_MARGIN_MS: i64 = 2000;

#[derive(sqlx::FromRow)]
struct ActiveSubmission {
    id: i64,
    campaign_id: i64,
    spec_digest: String,
    verification_ppm: i64,
    next_seed: Option<String>,
    last_seed: String,
    hang_timeout_ms: i64,
    mean_wall_us: Option<i64>,
    #[sqlx(skip)]
    lease_count: i64,
    #[sqlx(skip)]
    allows_prefetch: bool,
    #[sqlx(skip)]
    quarantined_workers: HashSet<String>,
    /// The result of [`WriteTransaction::sample_workers`].
    #[sqlx(skip)]
    sampled_workers: Vec<String>,
}

/// A request that can take more leases.
struct Candidate<'a> {
    request: &'a ExchangeRequest,
    response: &'a mut ExchangeResponse,
    holds_suspect: bool,
}

impl Candidate<'_> {
    fn accepts_submission(&self, submission: &ActiveSubmission) -> bool {
        let idle_core_count = self.request.requested_lease_count.saturating_sub(self.request.prefetch_count);
        (submission.allows_prefetch || self.response.leases.len() < idle_core_count)
            && !submission.quarantined_workers.contains(&self.request.worker)
    }
}

struct Demand<'a> {
    candidates: VecDeque<Candidate<'a>>,
    /// One suspect per worker keeps a seed that kills workers from using up the attempts of other seeds.
    isolates_suspects: bool,
    fencing_token: i64,
    now_ms: i64,
    lease_expiry_ms: i64,
}

impl Demand<'_> {
    fn has_candidate(&self, submission: &ActiveSubmission) -> bool {
        self.candidates.iter().any(|candidate| candidate.accepts_submission(submission))
    }

    /// Leases `job` to the first eligible worker, as a duplicate if it has a lease. Returns whether there is one.
    fn assign_job(&mut self, job: &mut Job, submission: &ActiveSubmission) -> bool {
        let min_penalty = submission.sampled_workers.iter().map(|worker| job.compute_penalty(worker)).min();
        let is_suspect = self.isolates_suspects && job.is_suspect();
        let is_eligible = |candidate: &Candidate| {
            let worker = &candidate.request.worker;
            let is_excluded = !candidate.accepts_submission(submission)
                || (is_suspect && candidate.holds_suspect)
                || (job.fencing_token.is_some() && job.worker == *worker);
            !is_excluded && min_penalty.is_none_or(|penalty| job.compute_penalty(worker) <= penalty)
        };
        let Some(index) = self.candidates.iter().position(is_eligible) else { return false };
        let Candidate { request, response, holds_suspect } = &mut self.candidates[index];
        *holds_suspect |= is_suspect;
        if job.fencing_token.is_some() {
            job.duplicate_lease = Some((self.fencing_token, request.worker.clone()));
        } else {
            job.worker.clone_from(&request.worker);
            (job.fencing_token, job.leased_at_ms) = (Some(self.fencing_token), self.now_ms);
        }
        job.available_at_ms = Some(self.lease_expiry_ms);
        let verification_rate = VerificationRate { parts_per_million: submission.verification_ppm as u32 };
        response.leases.push(Lease {
            id: LeaseId { submission_id: job.submission_id, seed: job.seed, fencing_token: self.fencing_token },
            campaign_id: CampaignId(submission.campaign_id),
            spec_digest: submission.spec_digest.clone(),
            is_sampled: verification_rate.includes_seed(job.seed),
            hang_timeout: Duration::from_millis(submission.hang_timeout_ms as u64),
            provisional_outcome: job.provisional_outcome.clone(),
        });
        if response.leases.len() == request.requested_lease_count.min(MAX_LEASES_PER_WORKER) {
            self.candidates.remove(index);
        }
        true
    }
}

impl WriteTransaction {
    /// Adds leases to `responses`. `suspect_flags` tells for each request whether its worker holds a suspect job.
    pub(super) async fn grant_leases(
        &mut self,
        requests: &[ExchangeRequest],
        suspect_flags: &[bool],
        responses: &mut [ExchangeResponse],
        scope: Option<SubmissionId>,
    ) -> Result<(), FarmError> {
        let mut demand = Demand {
            candidates: izip!(requests, &mut *responses, suspect_flags)
                .filter(|(request, ..)| request.requested_lease_count > 0)
                .map(|(request, response, &holds_suspect)| Candidate { request, response, holds_suspect })
                .collect(),
            isolates_suspects: scope.is_none(),
            fencing_token: self.revision,
            now_ms: self.now_ms,
            lease_expiry_ms: self.get_lease_expiry_ms(),
        };
        let (mut unfinished_submissions, mut allows_prefetch) = (Vec::new(), true);
        for mut submission in self.load_active_submissions(scope).await? {
            let id = SubmissionId(submission.id);
            if scope.is_none() {
                // A canary shares the quarantines of its submission.
                let id = SubmissionId(id.0.abs());
                submission.quarantined_workers = self.load_quarantined_workers(id).await?;
                submission.sampled_workers = self.sample_workers(id, requests, &submission.quarantined_workers).await?;
                if submission.sampled_workers.is_empty() && !submission.quarantined_workers.is_empty() {
                    self.abort_without_workers(id).await?;
                    continue;
                }
            }
            // Prefetching keeps every core occupied, which would starve an earlier submission that needs an idle one.
            allows_prefetch &= submission.mean_wall_us.is_some_and(|mean| mean <= PREFETCH_DURATION.as_micros() as i64);
            submission.allows_prefetch = allows_prefetch;
            self.grant_existing_jobs(&submission, &mut demand).await?;
            self.grant_new_seeds(&mut submission, &mut demand).await?;
            if submission.next_seed.is_some() || self.has_pending_work(id).await? {
                unfinished_submissions.push(submission);
            } else {
                self.stop_submission(id, SubmissionState::Finished, None).await?;
            }
        }
        for submission in &unfinished_submissions {
            self.duplicate_stragglers(submission, &mut demand).await?;
        }
        for response in responses {
            response.has_active_submission = !unfinished_submissions.is_empty();
        }
        Ok(())
    }

    /// The submission with the fewest leases is first, so submissions converge to equal shares of the workers.
    async fn load_active_submissions(
        &mut self,
        scope: Option<SubmissionId>,
    ) -> Result<Vec<ActiveSubmission>, FarmError> {
        let mut submissions: Vec<ActiveSubmission> = sqlx::query_as(
            "SELECT submissions.id, campaign_id, spec_digest, verification_ppm, next_seed, last_seed, hang_timeout_ms,
                    timed_wall_us / NULLIF(timed_count, 0) AS mean_wall_us
             FROM submissions JOIN campaigns ON campaigns.id = campaign_id
             WHERE state = 'active' AND submissions.id = COALESCE($1, submissions.id)",
        )
        .bind(scope.map(|id| id.0))
        .fetch_all(&mut *self.connection)
        .await?;
        if submissions.len() > 1 {
            for submission in &mut submissions {
                let sql = "SELECT COUNT(fencing_token) FROM jobs WHERE submission_id = $1 AND available_at_ms > $2";
                let query = sqlx::query_scalar(sql).bind(submission.id).bind(self.now_ms);
                submission.lease_count = query.fetch_one(&mut *self.connection).await?;
            }
            // Breaking ties at random serves every submission even if there are fewer workers than submissions.
            fastrand::shuffle(&mut submissions);
            submissions.sort_by_key(|submission| (submission.lease_count, !SubmissionId(submission.id).is_canary()));
        }
        Ok(submissions)
    }

    /// Returns whether the submission has an active canary, or a job that is not abandoned.
    async fn has_pending_work(&mut self, id: SubmissionId) -> Result<bool, FarmError> {
        let query = sqlx::query(
            "SELECT 1 WHERE EXISTS (SELECT 1 FROM jobs WHERE submission_id = $1 AND available_at_ms IS NOT NULL)
             OR EXISTS (SELECT 1 FROM submissions WHERE id = 0 - $1 AND id < 0 AND state = 'active')",
        );
        Ok(query.bind(id.0).fetch_optional(&mut *self.connection).await?.is_some())
    }

    async fn grant_existing_jobs(
        &mut self,
        submission: &ActiveSubmission,
        demand: &mut Demand<'_>,
    ) -> Result<(), FarmError> {
        let mut changed_jobs = Vec::new();
        let mut offset = 0;
        while demand.has_candidate(submission) {
            let condition = "available_at_ms <= $2 ORDER BY available_at_ms, seed LIMIT $3 OFFSET $4";
            let parameters = [self.now_ms, PAGE_ROW_COUNT as i64, offset];
            let jobs = self.find_jobs(SubmissionId(submission.id), condition, &parameters).await?;
            let is_last_page = jobs.len() < PAGE_ROW_COUNT;
            for mut job in jobs {
                let is_expired = job.fencing_token.is_some();
                if is_expired {
                    let worker = job.worker.clone();
                    job.release_leases();
                    // The lease duration has passed, so the retry needs no further delay.
                    job.record_failed_attempt(
                        &worker,
                        &format!("the lease of worker {worker} expired"),
                        0,
                        &self.policy,
                    );
                }
                let is_assigned = job.available_at_ms.is_some() && demand.assign_job(&mut job, submission);
                if is_assigned || is_expired {
                    changed_jobs.push(job);
                }
            }
            if is_last_page {
                break;
            }
            offset += PAGE_ROW_COUNT as i64;
        }
        self.save_jobs(&changed_jobs).await
    }

    /// Creates jobs for the next seeds that have no verdict, and advances `submission.next_seed`.
    async fn grant_new_seeds(
        &mut self,
        submission: &mut ActiveSubmission,
        demand: &mut Demand<'_>,
    ) -> Result<(), FarmError> {
        let Some(next_seed) = submission.next_seed.as_ref().filter(|_| demand.has_candidate(submission)) else {
            return Ok(());
        };
        let mut seeds = decode_seed(next_seed)?..=decode_seed(&submission.last_seed)?;
        let mut jobs = Vec::new();
        while demand.has_candidate(submission) && !seeds.is_empty() {
            let page = *seeds.start()..=seeds.start().saturating_add(PAGE_ROW_COUNT as u64 - 1);
            let decided_seeds = self.find_decided_seeds(CampaignId(submission.campaign_id), page).await?;
            for seed in seeds.by_ref().take(PAGE_ROW_COUNT).filter(|seed| !decided_seeds.contains(seed)) {
                let mut job = Job::new(SubmissionId(submission.id), seed);
                demand.assign_job(&mut job, submission);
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
            .bind(submission.id)
            .execute(&mut *self.connection)
            .await?;
        Ok(())
    }

    async fn duplicate_stragglers(
        &mut self,
        submission: &ActiveSubmission,
        demand: &mut Demand<'_>,
    ) -> Result<(), FarmError> {
        let id = SubmissionId(submission.id);
        let mean_wall_us = submission.mean_wall_us.or(id.is_canary().then_some(0));
        let Some(mean_wall_us) = mean_wall_us.filter(|_| demand.has_candidate(submission)) else { return Ok(()) };
        let condition = "fencing_token < $2 AND duplicate_token IS NULL AND leased_at_ms < $3
                         ORDER BY leased_at_ms LIMIT $4";
        let leased_before_ms = self.now_ms - mean_wall_us / 1000 * 3 / 2 - STRAGGLER_MARGIN_MS;
        let mut jobs = self.find_jobs(id, condition, &[self.revision, leased_before_ms, PAGE_ROW_COUNT as i64]).await?;
        jobs.retain_mut(|job| !job.is_suspect() && demand.assign_job(job, submission));
        self.save_jobs(&jobs).await
    }
}
