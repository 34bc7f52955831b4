//! The active submissions, in the order in which they get workers.

use super::WriteTransaction;
use super::job::Job;
use super::quarantine::QUARANTINE_SEED_COUNT;
use super::sql::implement_from_row;
use crate::{CampaignError, SubmissionId};
use itertools::Itertools;
use relaysim_runner::verdict_policy::compute_default_run_timeout;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

/// A straggler's newest lease is older than this plus 1.5 times the mean wall time.
const STRAGGLER_MARGIN_MS: i64 = 2000;

pub(super) fn compute_straggler_age_ms(mean_wall_us: i64) -> i64 {
    mean_wall_us / 1000 * 3 / 2 + STRAGGLER_MARGIN_MS
}

pub(super) struct ActiveSubmission {
    pub id: SubmissionId,
    pub campaign_id: i64,
    command_id: i64,
    pub spec_digest: String,
    pub verification_ppm: i64,
    pub first_seed: String,
    pub next_seed: Option<String>,
    pub last_seed: String,
    pub hang_timeout_ms: i64,
    pub run_timeout_ms: Option<i64>,
    median_pass_ms: Option<i64>,
    pub mean_wall_us: Option<i64>,
    /// The lowest `available_at_ms` of its jobs.
    pub available_at_ms: Option<i64>,
    /// The number of its jobs with more than one lease.
    pub duplicated_job_count: i64,
    /// The number of other active submissions of its campaign.
    pub sibling_count: usize,
    pub allows_prefetch: bool,
    pub quarantined_workers: HashSet<String>,
    /// Whether an active submission of its campaign, with which it shares verdicts, has a quarantine for mismatches.
    pub forbids_self_verification: bool,
}

implement_from_row!(ActiveSubmission {
    columns: [
        id as SubmissionId,
        campaign_id,
        command_id,
        spec_digest,
        verification_ppm,
        first_seed,
        next_seed,
        last_seed,
        hang_timeout_ms,
        run_timeout_ms,
        median_pass_ms,
        mean_wall_us,
        available_at_ms,
        duplicated_job_count
    ],
    defaults: [sibling_count, allows_prefetch, quarantined_workers, forbids_self_verification],
});

impl ActiveSubmission {
    /// Returns whether `worker` must not get `job`, because it would then have both executions of the seed.
    pub fn forbids_lease(&self, job: &Job, worker: &str) -> bool {
        self.forbids_self_verification
            && (job.get_verified_worker() == Some(worker) || job.leases.iter().any(|lease| lease.worker == worker))
    }

    pub fn compute_default_run_timeout(&self) -> Duration {
        compute_default_run_timeout(self.median_pass_ms.map(|median_ms| Duration::from_millis(median_ms as u64)))
    }

    /// Returns the time before which a straggler got its newest lease. Without a verdict, no job is a straggler.
    pub fn compute_straggler_cutoff_ms(&self, now_ms: i64) -> i64 {
        let mean_wall_us = self.mean_wall_us.or(self.id.is_canary().then_some(0));
        mean_wall_us.map_or(i64::MIN, |mean_wall_us| now_ms - compute_straggler_age_ms(mean_wall_us))
    }
}

impl WriteTransaction {
    /// The command with the fewest leased seeds is first, and within it the submission with the fewest. Commands
    /// therefore converge to equal shares of the workers, whatever their number of tests.
    pub(super) async fn load_active_submissions(
        &mut self,
        scope: Option<SubmissionId>,
    ) -> Result<Vec<ActiveSubmission>, CampaignError> {
        let mut submissions: Vec<ActiveSubmission> = sqlx::query_as(
            "SELECT submissions.id, campaign_id, command_id, spec_digest, verification_ppm, first_seed, next_seed,
                 last_seed, hang_timeout_ms, run_timeout_ms, median_pass_ms,
                 timed_wall_us / NULLIF(timed_count, 0) AS mean_wall_us,
                 (SELECT MIN(available_at_ms) FROM jobs WHERE submission_id = submissions.id) AS available_at_ms,
                 (SELECT COUNT(*) FROM jobs WHERE submission_id = submissions.id AND lease_count > 1) AS duplicated_job_count
             FROM submissions JOIN campaigns ON campaigns.id = campaign_id
             WHERE state = 'active' AND submissions.id = COALESCE($1, submissions.id)",
        )
        .bind(scope.map(|id| id.0))
        .fetch_all(&mut *self.connection)
        .await?;
        if scope.is_none() && !submissions.is_empty() {
            self.load_quarantines(&mut submissions).await?;
        }
        if submissions.len() > 1 {
            self.sort_submissions(&mut submissions).await?;
            let counts = submissions.iter().counts_by(|submission| submission.campaign_id);
            submissions
                .iter_mut()
                .for_each(|submission| submission.sibling_count = counts[&submission.campaign_id] - 1);
        }
        Ok(submissions)
    }

    async fn load_quarantines(&mut self, submissions: &mut [ActiveSubmission]) -> Result<(), CampaignError> {
        let query = sqlx::query_as::<_, (i64, String, i64, i64)>(
            "SELECT id, worker, campaign_id, is_mismatch FROM submissions JOIN worker_failures ON submission_id = id
             WHERE state = 'active' AND seed_count >= $1",
        );
        let rows = query.bind(QUARANTINE_SEED_COUNT).fetch_all(&mut *self.connection).await?;
        let contradicted_campaign_ids: HashSet<i64> = rows
            .iter()
            .filter_map(|&(.., campaign_id, is_mismatch)| (is_mismatch == 1).then_some(campaign_id))
            .collect();
        let workers = rows.into_iter().map(|(id, worker, ..)| (id, worker)).into_group_map();
        for submission in submissions {
            let names = workers.get(&submission.id.get_parent_id().0).into_iter().flatten();
            submission.quarantined_workers = names.cloned().collect();
            submission.forbids_self_verification = contradicted_campaign_ids.contains(&submission.campaign_id);
        }
        Ok(())
    }

    async fn sort_submissions(&mut self, submissions: &mut [ActiveSubmission]) -> Result<(), CampaignError> {
        let query = sqlx::query_as(
            "SELECT id, (SELECT COUNT(*) FROM jobs WHERE submission_id = id AND available_at_ms > $1 AND lease_count > 0)
             FROM submissions WHERE state = 'active'",
        );
        let lease_counts: HashMap<i64, i64> =
            query.bind(self.now_ms).fetch_all(&mut *self.connection).await?.into_iter().collect();
        // Breaking ties at random serves every command and submission even if there are fewer workers.
        let mut commands = HashMap::new();
        for submission in &*submissions {
            commands.entry(submission.command_id).or_insert((0, fastrand::u64(..))).0 += lease_counts[&submission.id.0];
        }
        fastrand::shuffle(submissions);
        submissions.sort_by_key(|submission| {
            let (command_lease_count, tie_breaker) = commands[&submission.command_id];
            (command_lease_count, !submission.id.is_canary(), tie_breaker, lease_counts[&submission.id.0])
        });
        Ok(())
    }
}
