//! The requests of a batch that can take more leases, and the choice among them for one job.

use super::LeasePolicy;
use super::job::{Job, JobLease};
use super::sharing::ActiveSubmission;
use super::sql::encode_seed;
use crate::protocol::{
    ExchangeRequest, ExchangeResponse, Lease, LeaseId, MAX_LEASES_PER_WORKER, compute_spec_checksum,
};
use crate::{CampaignId, VerificationRate};
use relaysim_runner::is_compared_with_one_shard;
use std::collections::VecDeque;
use std::time::Duration;

/// A rerun waits for a preferred worker for this time plus 1.5 times the wall time of the first execution.
pub(super) const RERUN_WAIT_MARGIN_MS: i64 = 5000;

pub(super) struct Candidate<'a> {
    pub request: &'a ExchangeRequest,
    pub response: &'a mut ExchangeResponse,
    /// Whether the worker holds a job with repeated failures.
    pub holds_failing_job: bool,
}

impl Candidate<'_> {
    fn accepts_submission(&self, submission: &ActiveSubmission) -> bool {
        let idle_core_count = self.request.requested_lease_count.saturating_sub(self.request.prefetch_count);
        (submission.allows_prefetch || self.response.leases.len() < idle_core_count)
            && !submission.quarantined_workers.contains(&self.request.worker)
            && !self.request.excluded_submissions.contains(&submission.id)
    }
}

pub(super) struct Demand<'a> {
    pub candidates: VecDeque<Candidate<'a>>,
    /// One job with repeated failures per worker keeps a seed that kills workers from using up others' attempts.
    pub isolates_failing_jobs: bool,
    pub fencing_token: i64,
    pub now_ms: i64,
    pub policy: LeasePolicy,
}

impl Demand<'_> {
    pub fn has_candidate(&self, submission: &ActiveSubmission) -> bool {
        self.candidates.iter().any(|candidate| candidate.accepts_submission(submission))
    }

    /// Returns whether `job` has a provisional outcome, and no longer waits for a preferred worker to verify it.
    pub fn is_rerun_overdue(&self, job: &Job) -> bool {
        job.provisional_outcome.as_ref().is_some_and(|earlier| {
            self.now_ms - job.changed_at_ms - RERUN_WAIT_MARGIN_MS > (earlier.outcome.wall_seconds * 1500.0) as i64
        })
    }

    /// Leases `job` to a worker that is as suitable as any of `live_workers`. Returns whether there is one.
    pub fn assign_job(&mut self, job: &mut Job, submission: &ActiveSubmission, live_workers: &[String]) -> bool {
        // Only the worker of the first execution is known to complete the seed, so the last attempt waits for it.
        if job.count_remaining_attempts(&self.policy) == 1
            && !submission.forbids_self_verification
            && job.get_verified_worker().is_some_and(|worker| job.count_failed_attempts(worker) == 0)
        {
            let is_overdue = self.is_rerun_overdue(job);
            return self
                .assign_job_if(job, submission, |job, worker| is_overdue || job.get_verified_worker() == Some(worker));
        }
        let permitted_workers = live_workers.iter().filter(|worker| !submission.forbids_lease(job, worker));
        let min_penalty = permitted_workers.map(|worker| job.compute_penalty(worker)).min();
        let needs_second_execution = job.is_sampled && job.leases.len() == 1 && job.provisional_outcome.is_none();
        self.assign_job_if(job, submission, |job, worker| {
            let is_holder = job.leases.iter().any(|lease| lease.worker == worker);
            (!is_holder || (needs_second_execution && live_workers.iter().all(|name| name == worker)))
                && min_penalty.is_none_or(|penalty| job.compute_penalty(worker) <= penalty)
        })
    }

    /// Adds a lease of `job` for the first worker that satisfies `is_eligible`. Returns whether there is one.
    pub fn assign_job_if(
        &mut self,
        job: &mut Job,
        submission: &ActiveSubmission,
        is_eligible: impl Fn(&Job, &str) -> bool,
    ) -> bool {
        let is_isolated = self.isolates_failing_jobs && job.has_repeated_failures();
        let Some(index) = self.candidates.iter().position(|candidate| {
            candidate.accepts_submission(submission)
                && !(is_isolated && candidate.holds_failing_job)
                && !submission.forbids_lease(job, &candidate.request.worker)
                && is_eligible(job, &candidate.request.worker)
        }) else {
            return false;
        };
        let Candidate { request, response, holds_failing_job } = &mut self.candidates[index];
        *holds_failing_job |= is_isolated;
        let (fencing_token, nonce) = (self.fencing_token, fastrand::u32(..));
        let spec_checksum = compute_spec_checksum(&submission.spec_digest);
        let verification_rate = VerificationRate { parts_per_million: submission.verification_ppm as u32 };
        job.is_sampled = !job.is_audit && verification_rate.includes_seed(job.seed);
        let is_first_seed = submission.first_seed == encode_seed(job.seed);
        response.leases.push(Lease {
            id: LeaseId { submission_id: job.submission_id, seed: job.seed, fencing_token, nonce, spec_checksum },
            campaign_id: CampaignId(submission.campaign_id),
            spec_digest: submission.spec_digest.clone(),
            is_sampled: job.is_sampled,
            is_audit: job.is_audit,
            compares_one_shard: is_compared_with_one_shard(verification_rate, job.seed, is_first_seed),
            hang_timeout: Duration::from_millis(submission.hang_timeout_ms as u64),
            run_timeout: submission.run_timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms as u64)),
            concurrent_tokens: job.leases.iter().map(|lease| lease.fencing_token).collect(),
            provisional_outcome: job.provisional_outcome.clone(),
            concurrent_outcome: job.concurrent_outcome.clone(),
        });
        job.changed_at_ms = self.now_ms;
        job.leases.push(JobLease {
            fencing_token,
            nonce,
            worker: request.worker.clone(),
            instance_id: request.instance_id,
            granted_at_ms: self.now_ms,
            expires_at_ms: self.now_ms + self.policy.get_lease_ms(),
            is_rerun: job.provisional_outcome.is_some(),
        });
        if response.leases.len() == request.requested_lease_count.min(MAX_LEASES_PER_WORKER) {
            self.candidates.remove(index);
        }
        true
    }
}
