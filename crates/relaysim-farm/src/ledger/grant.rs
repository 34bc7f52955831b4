//! The assignment of seeds to workers: reruns and expired leases first, then new seeds in ascending order.

use super::WriteTransaction;
use super::job::Job;
use super::sql::{decode_seed, encode_seed};
use crate::protocol::{ExchangeRequest, ExchangeResponse, Lease, LeaseId};
use crate::{CampaignId, FarmError, SubmissionId, VerificationRate};
use std::collections::VecDeque;
use std::ops::RangeInclusive;

const MAX_LEASES_PER_REQUEST: usize = 4096;
const PAGE_ROW_COUNT: usize = 512;

struct ActiveSubmission {
    id: SubmissionId,
    campaign_id: CampaignId,
    verification_rate: VerificationRate,
}

/// The requests of a batch that can take more leases.
struct Demand<'a> {
    unsatisfied: VecDeque<(&'a ExchangeRequest, &'a mut ExchangeResponse)>,
    has_several_workers: bool,
    fencing_token: i64,
    lease_expiry_ms: i64,
}

fn count_missing_leases(request: &ExchangeRequest, response: &ExchangeResponse) -> usize {
    request.requested_lease_count.min(MAX_LEASES_PER_REQUEST) - response.leases.len()
}

impl Demand<'_> {
    /// Leases `job` to the first eligible worker. Returns whether there is one.
    fn assign_job(&mut self, job: &mut Job, submission: &ActiveSubmission) -> bool {
        let excluded_worker = job.get_excluded_worker().filter(|_| self.has_several_workers);
        let Some(index) = self.unsatisfied.iter().position(|(request, _)| Some(&*request.worker) != excluded_worker)
        else {
            return false;
        };
        let (request, response) = &mut self.unsatisfied[index];
        job.worker.clone_from(&request.worker);
        job.fencing_token = Some(self.fencing_token);
        job.available_at_ms = Some(self.lease_expiry_ms);
        response.leases.push(Lease {
            id: LeaseId { submission_id: submission.id, seed: job.seed, fencing_token: self.fencing_token },
            campaign_id: submission.campaign_id,
            is_sampled: submission.verification_rate.includes_seed(job.seed),
            provisional_outcome: job.provisional_outcome.clone(),
        });
        if count_missing_leases(request, response) == 0 {
            self.unsatisfied.remove(index);
        }
        true
    }
}

impl WriteTransaction {
    /// Adds leases to `responses`. The submission with the fewest leases goes first, so submissions share workers.
    pub(super) async fn grant_leases(
        &mut self,
        requests: &[ExchangeRequest],
        responses: &mut [ExchangeResponse],
        scope: Option<SubmissionId>,
        has_several_workers: bool,
    ) -> Result<(), FarmError> {
        let rows: Vec<(i64, i64, i64, Option<String>, String)> = sqlx::query_as(
            "SELECT submissions.id, campaign_id, verification_ppm, next_seed, last_seed
             FROM submissions JOIN campaigns ON campaigns.id = campaign_id
             WHERE state = 'active' AND submissions.id = COALESCE($1, submissions.id)
             ORDER BY (SELECT COUNT(fencing_token) FROM jobs WHERE submission_id = submissions.id
                       AND available_at_ms > $2), submissions.id",
        )
        .bind(scope.map(|id| id.0))
        .bind(self.now_ms)
        .fetch_all(&mut *self.connection)
        .await?;

        let mut unsatisfied: VecDeque<_> = requests.iter().zip(&mut *responses).collect();
        unsatisfied.retain(|(request, _)| request.requested_lease_count > 0);
        let lease_expiry_ms = self.get_lease_expiry_ms();
        let mut demand = Demand { unsatisfied, has_several_workers, fencing_token: self.revision, lease_expiry_ms };
        let mut has_active_submission = false;
        for (id, campaign_id, verification_ppm, next_seed, last_seed) in rows {
            let submission = ActiveSubmission {
                id: SubmissionId(id),
                campaign_id: CampaignId(campaign_id),
                verification_rate: VerificationRate { parts_per_million: verification_ppm as u32 },
            };
            self.grant_existing_jobs(&submission, &mut demand).await?;
            let has_new_seeds = match next_seed {
                Some(next_seed) => {
                    let seeds = decode_seed(&next_seed)?..=decode_seed(&last_seed)?;
                    self.grant_new_seeds(&submission, seeds, &mut demand).await?
                }
                None => false,
            };
            has_active_submission |= has_new_seeds || !self.try_finish_submission(submission.id).await?;
        }
        for response in responses {
            response.has_active_submission = has_active_submission;
        }
        Ok(())
    }

    async fn grant_existing_jobs(
        &mut self,
        submission: &ActiveSubmission,
        demand: &mut Demand<'_>,
    ) -> Result<(), FarmError> {
        let mut changed_jobs = Vec::new();
        let mut offset = 0;
        while !demand.unsatisfied.is_empty() {
            let jobs = self.load_available_jobs(submission.id, offset, PAGE_ROW_COUNT).await?;
            let is_last_page = jobs.len() < PAGE_ROW_COUNT;
            for mut job in jobs {
                let is_expired = job.fencing_token.is_some();
                if is_expired {
                    // The lease duration has passed, so the retry needs no further delay.
                    job.record_failed_attempt(&format!("the lease of worker {} expired", job.worker), 0, &self.policy);
                }
                let is_assigned = job.available_at_ms.is_some() && demand.assign_job(&mut job, submission);
                if is_assigned || is_expired {
                    changed_jobs.push(job);
                }
            }
            if is_last_page {
                break;
            }
            offset += PAGE_ROW_COUNT;
        }
        self.save_jobs(&changed_jobs).await
    }

    /// Creates jobs for the first of `seeds` that have no verdict. Returns whether any of `seeds` remain.
    async fn grant_new_seeds(
        &mut self,
        submission: &ActiveSubmission,
        mut seeds: RangeInclusive<u64>,
        demand: &mut Demand<'_>,
    ) -> Result<bool, FarmError> {
        if demand.unsatisfied.is_empty() {
            return Ok(true);
        }
        let mut jobs = Vec::new();
        while !demand.unsatisfied.is_empty() && !seeds.is_empty() {
            let page_end = seeds.start().saturating_add(PAGE_ROW_COUNT as u64 - 1);
            let decided_seeds = self.find_decided_seeds(submission.campaign_id, *seeds.start()..=page_end).await?;
            for seed in seeds.by_ref().take(PAGE_ROW_COUNT).filter(|seed| !decided_seeds.contains(seed)) {
                let mut job = Job::new(submission.id, seed);
                demand.assign_job(&mut job, submission);
                jobs.push(job);
                if demand.unsatisfied.is_empty() {
                    break;
                }
            }
        }
        self.save_jobs(&jobs).await?;
        let next_seed = seeds.next();
        sqlx::query("UPDATE submissions SET next_seed = $1 WHERE id = $2")
            .bind(next_seed.map(encode_seed))
            .bind(submission.id.0)
            .execute(&mut *self.connection)
            .await?;
        Ok(next_seed.is_some())
    }
}
