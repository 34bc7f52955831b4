//! Which expired leases count against their seed: only those whose process the seed can have killed.

use super::WriteTransaction;
use super::heartbeat::WorkerRecords;
use super::job::{Job, JobLease};
use crate::CampaignError;
use crate::protocol::ExchangeRequest;

/// Bounds the attempts of a seed that stalls or kills every worker.
const MAX_UNCOUNTED_ATTEMPT_COUNT: usize = 20;

impl WriteTransaction {
    /// Ends the expired leases of `job`. Returns whether it had one.
    pub(super) async fn end_expired_leases(
        &mut self,
        job: &mut Job,
        requests: &[ExchangeRequest],
    ) -> Result<bool, CampaignError> {
        let leases = job.end_leases(self.now_ms, |lease| lease.expires_at_ms <= self.now_ms);
        if leases.is_empty() {
            return Ok(false);
        }
        let names = leases.iter().chain(&job.expired_leases).map(|lease| &lease.worker).collect();
        let workers = WorkerRecords::load_rows(&mut self.connection, self.dialect, names).await?;
        let lease_ms = self.policy.get_lease_ms();
        let has_survived = |lease: &JobLease| {
            requests.iter().any(|request| (&request.worker, request.instance_id) == (&lease.worker, lease.instance_id))
                || workers.get_last_seen_ms(&lease.worker, lease.instance_id) > Some(lease.expires_at_ms - lease_ms)
        };
        // These processes were only paused or cut off.
        for lease in job.expired_leases.extract_if(.., |lease| has_survived(lease)) {
            if job.unhealthy_workers.len() < MAX_UNCOUNTED_ATTEMPT_COUNT
                && let Some(index) = job.failed_workers.iter().position(|worker| *worker == lease.worker)
            {
                job.unhealthy_workers.push(job.failed_workers.remove(index));
            }
        }
        // A process that sends requests without naming its lease has never received that.
        for lease in leases.into_iter().filter(|lease| !has_survived(lease)) {
            if workers.is_unhealthy(&lease.worker)
                && job.unhealthy_workers.len() < MAX_UNCOUNTED_ATTEMPT_COUNT
                && self.has_untried_proven_worker(job).await?
            {
                job.unhealthy_workers.push(lease.worker);
            } else {
                // The lease duration has passed, so the retry needs no further delay.
                let error = format!("the lease of worker {} expired", lease.worker);
                job.record_failed_attempt(&lease.worker, &error, 0, &self.policy);
                job.expired_leases.push(lease);
            }
        }
        Ok(true)
    }
}
