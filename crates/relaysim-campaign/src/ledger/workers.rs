//! The status of a farm's workers, and the selection of live ones.

use super::job::Job;
use super::quarantine::QUARANTINE_SEED_COUNT;
use super::sharing::ActiveSubmission;
use super::sql::implement_from_row;
use super::{Ledger, WriteTransaction};
use crate::protocol::ExchangeRequest;
use crate::{CampaignError, SubmissionId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use sqlx::{AssertSqlSafe, FromRow, Row};

/// The number of lease durations for which a submission waits for a lost worker that no live one can replace.
const LOST_WORKER_TIMEOUT_FACTOR: i64 = 20;

/// What the ledger knows about a worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// The worker's name.
    pub name: String,
    /// Whether it has not exited, and its last heartbeat is more recent than the lease duration.
    pub is_live: bool,
    /// The time since its last heartbeat.
    pub heartbeat_age_ms: i64,
    /// The number of leases that it held after that heartbeat.
    pub lease_count: i64,
    /// The number of completed executions that the ledger accepted from it.
    pub execution_count: i64,
    /// The number of failed attempts that it reported.
    pub failed_attempt_count: i64,
    /// The error of the last of those.
    pub last_error: Option<String>,
    /// The number of active submissions from which it is quarantined.
    pub quarantine_count: i64,
}

implement_from_row!(WorkerStatus {
    columns: [name, heartbeat_age_ms, lease_count, execution_count, failed_attempt_count, last_error, quarantine_count],
    defaults: [is_live],
});

/// The summary of a [`WorkerStatus`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum WorkerState {
    /// It holds a lease.
    Busy,
    /// It holds no lease.
    Idle,
    /// An active submission excludes it.
    Quarantined,
    /// It has exited, or its last heartbeat is older than the lease duration.
    Lost,
}

impl WorkerStatus {
    /// Returns the most severe state that applies.
    pub fn get_state(&self) -> WorkerState {
        match self {
            Self { is_live: false, .. } => WorkerState::Lost,
            Self { quarantine_count: 1.., .. } => WorkerState::Quarantined,
            Self { lease_count: 1.., .. } => WorkerState::Busy,
            _ => WorkerState::Idle,
        }
    }
}

impl Ledger {
    /// Returns the workers that sent a heartbeat in the last 24 hours, by name.
    pub async fn list_workers(&self) -> Result<Vec<WorkerStatus>, CampaignError> {
        let sql = format!(
            "SELECT name, {0} - heartbeat_at_ms AS heartbeat_age_ms, lease_count, execution_count, failed_attempt_count,
                    last_error, has_exited, COALESCE(quarantine_count, 0) AS quarantine_count
             FROM workers LEFT JOIN (
                 SELECT worker, COUNT(*) AS quarantine_count FROM worker_failures JOIN submissions ON id = submission_id
                 WHERE state = 'active' AND seed_count >= {QUARANTINE_SEED_COUNT} GROUP BY worker
             ) AS quarantines ON worker = name
             WHERE heartbeat_at_ms > {0} - 86400000 ORDER BY name",
            self.dialect.clock_ms_expression
        );
        let mut workers = Vec::new();
        for row in sqlx::query(AssertSqlSafe(sql)).fetch_all(&self.pool).await? {
            let worker = WorkerStatus::from_row(&row)?;
            let is_live =
                row.try_get::<i64, _>("has_exited")? == 0 && worker.heartbeat_age_ms < self.policy.get_lease_ms();
            workers.push(WorkerStatus { is_live, ..worker });
        }
        Ok(workers)
    }
}

impl WriteTransaction {
    pub(super) async fn count_live_workers(&mut self) -> Result<u32, CampaignError> {
        let query = sqlx::query_scalar("SELECT COUNT(*) FROM workers WHERE last_seen_at_ms > $1 AND has_exited = 0");
        let count: i64 = query.bind(self.now_ms - self.policy.get_lease_ms()).fetch_one(&mut *self.connection).await?;
        Ok(count as u32)
    }

    /// Returns live workers that can run `submission`: all of them, or at least `min_count`.
    ///
    /// Recently lost workers count too if the submission would otherwise abort, or a suspect verify itself.
    pub(super) async fn sample_workers(
        &mut self,
        submission: &ActiveSubmission,
        requests: &[ExchangeRequest],
        min_count: usize,
    ) -> Result<Vec<String>, CampaignError> {
        let mut names = self.find_workers(submission.id, "has_exited = 0", 1, min_count).await?;
        let requesters = requests.iter().map(|request| &request.worker);
        let requesters = requesters.filter(|name| !submission.quarantined_workers.contains(*name));
        names.extend(requesters.unique().take(min_count).cloned());
        if names.is_empty()
            || (names.iter().all_equal()
                && (submission.forbids_self_verification || self.is_suspect(&names[0]).await?))
        {
            names.extend(self.find_workers(submission.id, "TRUE", LOST_WORKER_TIMEOUT_FACTOR, min_count).await?);
        }
        Ok(names)
    }

    /// Returns whether a live worker other than `worker` has failed neither on `job` nor in its last attempt.
    pub(super) async fn has_other_healthy_worker(&mut self, job: &Job, worker: &str) -> Result<bool, CampaignError> {
        let limit = job.list_failed_attempts().count() + 2;
        let names = self.find_workers(job.submission_id, "has_exited = 0 AND is_failing = 0", 1, limit).await?;
        Ok(names.iter().any(|name| name != worker && job.count_failed_attempts(name) == 0))
    }

    /// Returns whether a live worker whose last attempt completed an execution has yet to try `job`.
    pub(super) async fn has_untried_proven_worker(&mut self, job: &Job) -> Result<bool, CampaignError> {
        let (condition, limit) =
            ("has_exited = 0 AND is_failing = 0 AND execution_count > 0", job.list_failed_attempts().count() + 2);
        Ok(self.find_workers(job.submission_id, condition, 1, limit).await?.iter().any(|name| job.is_untried_by(name)))
    }

    /// Returns up to `limit` workers that satisfy the SQL `condition`, that submission `id` has not quarantined, and
    /// whose last heartbeat is less than `lease_duration_count` lease durations old.
    async fn find_workers(
        &mut self,
        id: SubmissionId,
        condition: &'static str,
        lease_duration_count: i64,
        limit: usize,
    ) -> Result<Vec<String>, CampaignError> {
        let query = sqlx::query_scalar(AssertSqlSafe(format!(
            "SELECT name FROM workers WHERE last_seen_at_ms > $1 AND {condition} AND name NOT IN
             (SELECT worker FROM worker_failures WHERE submission_id = $2 AND seed_count >= {QUARANTINE_SEED_COUNT})
             ORDER BY last_seen_at_ms DESC LIMIT $3",
        )));
        let query = query.bind(self.now_ms - lease_duration_count * self.policy.get_lease_ms());
        Ok(query.bind(id.get_parent_id().0).bind(limit as i64).fetch_all(&mut *self.connection).await?)
    }

    /// Keeps an outage of the ledger or a step of its clock from expiring all leases at once, or none for hours.
    pub(super) async fn compensate_clock_gap(&mut self) -> Result<(), CampaignError> {
        let query = sqlx::query_scalar("SELECT last_seen_at_ms FROM workers ORDER BY last_seen_at_ms DESC LIMIT 1");
        let last_exchange_ms = query.fetch_optional(&mut *self.connection).await?.unwrap_or(self.now_ms);
        let (gap_ms, lease_ms) = (self.now_ms - last_exchange_ms, self.policy.get_lease_ms());
        // A live worker sends a heartbeat every third of the lease duration, so at most half of it counts as elapsed.
        let shift_ms = gap_ms - gap_ms.clamp(0, lease_ms / 2);
        if shift_ms != 0 {
            let query = sqlx::query(
                "UPDATE jobs SET changed_at_ms = changed_at_ms + $1,
                     available_at_ms = CASE WHEN available_at_ms > 0 THEN available_at_ms + $1 ELSE 0 END
                 WHERE available_at_ms IS NOT NULL",
            );
            query.bind(shift_ms).execute(&mut *self.connection).await?;
            let query = sqlx::query("UPDATE revoked_leases SET expires_at_ms = expires_at_ms + $1");
            query.bind(shift_ms).execute(&mut *self.connection).await?;
            let query =
                sqlx::query("UPDATE workers SET last_seen_at_ms = last_seen_at_ms + $1 WHERE last_seen_at_ms > $2");
            let seen_after_ms = last_exchange_ms.min(self.now_ms) - LOST_WORKER_TIMEOUT_FACTOR * lease_ms;
            query.bind(shift_ms).bind(seen_after_ms).execute(&mut *self.connection).await?;
        }
        Ok(())
    }
}
