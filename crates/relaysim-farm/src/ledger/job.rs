//! The rows of seeds that are in progress.

use super::sql::{decode_seed, encode_seed, encode_text, format_seed_list};
use super::{LeasePolicy, WriteTransaction};
use crate::protocol::ProvisionalOutcome;
use crate::{FarmError, SubmissionId};
use itertools::Itertools;
use sqlx::any::AnyRow;
use sqlx::{AssertSqlSafe, Row};

const COLUMNS: &str = "submission_id, seed, fencing_token, worker, available_at_ms, failed_attempt_count, last_error, \
                       provisional_outcome";

pub(super) type JobKey = (SubmissionId, u64);

/// A row of `jobs`. The schema describes the columns.
pub(super) struct Job {
    pub submission_id: SubmissionId,
    pub seed: u64,
    pub fencing_token: Option<i64>,
    pub worker: String,
    pub available_at_ms: Option<i64>,
    pub failed_attempt_count: i64,
    pub last_error: Option<String>,
    pub provisional_outcome: Option<ProvisionalOutcome>,
}

impl Job {
    pub fn new(submission_id: SubmissionId, seed: u64) -> Self {
        Self {
            submission_id,
            seed,
            fencing_token: None,
            worker: String::new(),
            available_at_ms: Some(0),
            failed_attempt_count: 0,
            last_error: None,
            provisional_outcome: None,
        }
    }

    fn from_row(row: &AnyRow) -> Result<Self, FarmError> {
        let provisional_outcome: Option<String> = row.try_get("provisional_outcome")?;
        Ok(Self {
            submission_id: SubmissionId(row.try_get("submission_id")?),
            seed: decode_seed(&row.try_get::<String, _>("seed")?)?,
            fencing_token: row.try_get("fencing_token")?,
            worker: row.try_get("worker")?,
            available_at_ms: row.try_get("available_at_ms")?,
            failed_attempt_count: row.try_get("failed_attempt_count")?,
            last_error: row.try_get("last_error")?,
            provisional_outcome: provisional_outcome.as_deref().map(serde_json::from_str).transpose()?,
        })
    }

    /// Ends the lease, and makes the job available at once.
    pub fn release_lease(&mut self) {
        self.fencing_token = None;
        self.available_at_ms = Some(0);
    }

    /// Ends the lease, and either schedules a retry or abandons the job.
    pub fn record_failed_attempt(&mut self, error: &str, failed_at_ms: i64, policy: &LeasePolicy) {
        let delay_ms = (policy.retry_delay.as_millis() as i64) << self.failed_attempt_count.min(10);
        self.fencing_token = None;
        self.failed_attempt_count += 1;
        self.last_error = Some(encode_text(error));
        self.available_at_ms =
            (self.failed_attempt_count < policy.max_attempt_count.into()).then_some(failed_at_ms + delay_ms);
    }

    /// Returns the worker that should not get the next lease: the one to be verified, or else the last that failed.
    pub fn get_excluded_worker(&self) -> Option<&str> {
        match &self.provisional_outcome {
            Some(provisional) => Some(&provisional.outcome.worker),
            None => (self.failed_attempt_count > 0).then_some(&self.worker),
        }
    }
}

impl WriteTransaction {
    pub(super) async fn load_jobs(&mut self, keys: Vec<JobKey>) -> Result<Vec<Job>, FarmError> {
        let rows = self.execute_for_jobs(&format!("SELECT {COLUMNS} FROM jobs"), keys).await?;
        rows.iter().map(Job::from_row).collect()
    }

    pub(super) async fn delete_jobs(&mut self, keys: Vec<JobKey>) -> Result<(), FarmError> {
        self.execute_for_jobs("DELETE FROM jobs", keys).await.map(drop)
    }

    async fn execute_for_jobs(&mut self, statement: &str, keys: Vec<JobKey>) -> Result<Vec<AnyRow>, FarmError> {
        let mut rows = Vec::new();
        for (submission_id, seeds) in keys.into_iter().into_group_map() {
            let sql = format!("{statement} WHERE submission_id = $1 AND seed IN ({})", format_seed_list(&seeds));
            let query = sqlx::query(AssertSqlSafe(sql)).persistent(false).bind(submission_id.0);
            rows.extend(query.fetch_all(&mut *self.connection).await?);
        }
        Ok(rows)
    }

    /// Returns at most `limit` jobs that have no lease or an expired one, after skipping `offset` of them.
    pub(super) async fn load_available_jobs(
        &mut self,
        submission_id: SubmissionId,
        offset: usize,
        limit: usize,
    ) -> Result<Vec<Job>, FarmError> {
        let sql = format!(
            "SELECT {COLUMNS} FROM jobs WHERE submission_id = $1 AND available_at_ms <= $2
             ORDER BY available_at_ms, seed LIMIT $3 OFFSET $4"
        );
        let query = sqlx::query(AssertSqlSafe(sql)).bind(submission_id.0).bind(self.now_ms);
        let rows = query.bind(limit as i64).bind(offset as i64).fetch_all(&mut *self.connection).await?;
        rows.iter().map(Job::from_row).collect()
    }

    pub(super) async fn save_jobs(&mut self, jobs: &[Job]) -> Result<(), FarmError> {
        let conflict_clause = "(submission_id, seed) DO UPDATE SET fencing_token = excluded.fencing_token,
            worker = excluded.worker, available_at_ms = excluded.available_at_ms,
            failed_attempt_count = excluded.failed_attempt_count, last_error = excluded.last_error,
            provisional_outcome = excluded.provisional_outcome";
        self.insert_rows("jobs", COLUMNS, conflict_clause, jobs, |query, job| {
            Ok(query
                .bind(job.submission_id.0)
                .bind(encode_seed(job.seed))
                .bind(job.fencing_token)
                .bind(job.worker.clone())
                .bind(job.available_at_ms)
                .bind(job.failed_attempt_count)
                .bind(job.last_error.clone())
                .bind(job.provisional_outcome.as_ref().map(serde_json::to_string).transpose()?))
        })
        .await
    }
}
