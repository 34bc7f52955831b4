//! The rows of seeds that are in progress.

use super::sql::{decode_seed, encode_seed, encode_text, format_seed_list};
use super::{LeasePolicy, WriteTransaction};
use crate::protocol::ProvisionalOutcome;
use crate::{FarmError, SubmissionId};
use itertools::Itertools;
use sqlx::any::AnyRow;
use sqlx::{AssertSqlSafe, Row};

const COLUMNS: &str = "submission_id, seed, fencing_token, worker, duplicate_token, duplicate_worker, leased_at_ms, \
                       available_at_ms, failed_workers, last_error, provisional_outcome";

pub(super) type JobKey = (SubmissionId, u64);

/// A row of `jobs`. The schema describes the columns.
pub(super) struct Job {
    pub submission_id: SubmissionId,
    pub seed: u64,
    pub fencing_token: Option<i64>,
    pub worker: String,
    /// The fencing token and the holder of a straggler's second lease.
    pub duplicate_lease: Option<(i64, String)>,
    pub leased_at_ms: i64,
    pub available_at_ms: Option<i64>,
    pub failed_workers: Vec<String>,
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
            duplicate_lease: None,
            leased_at_ms: 0,
            available_at_ms: Some(0),
            failed_workers: Vec::new(),
            last_error: None,
            provisional_outcome: None,
        }
    }

    pub fn from_row(row: &AnyRow) -> Result<Self, FarmError> {
        let provisional_outcome: Option<String> = row.try_get("provisional_outcome")?;
        Ok(Self {
            submission_id: SubmissionId(row.try_get("submission_id")?),
            seed: decode_seed(&row.try_get::<String, _>("seed")?)?,
            fencing_token: row.try_get("fencing_token")?,
            worker: row.try_get("worker")?,
            duplicate_lease: Option::zip(row.try_get("duplicate_token")?, row.try_get("duplicate_worker")?),
            leased_at_ms: row.try_get("leased_at_ms")?,
            available_at_ms: row.try_get("available_at_ms")?,
            failed_workers: serde_json::from_str(&row.try_get::<String, _>("failed_workers")?)?,
            last_error: row.try_get("last_error")?,
            provisional_outcome: provisional_outcome.as_deref().map(serde_json::from_str).transpose()?,
        })
    }

    /// An expired lease is current until it is replaced.
    pub fn has_current_lease(&self, fencing_token: i64) -> bool {
        self.fencing_token == Some(fencing_token)
            || self.duplicate_lease.as_ref().is_some_and(|(token, _)| *token == fencing_token)
    }

    /// Returns the token of the lease that `worker` holds.
    pub fn find_fencing_token(&self, worker: &str) -> Option<i64> {
        match &self.duplicate_lease {
            Some((token, holder)) if holder == worker => Some(*token),
            _ => self.fencing_token.filter(|_| self.worker == worker),
        }
    }

    /// Ends both leases, and makes the job available at once.
    pub fn release_leases(&mut self) {
        (self.fencing_token, self.duplicate_lease, self.available_at_ms) = (None, None, Some(0));
    }

    /// Ends the lease with `fencing_token`. A straggler's other lease continues.
    pub fn release_lease(&mut self, fencing_token: i64) {
        match self.duplicate_lease.take() {
            Some((token, _)) if token == fencing_token => {}
            Some((token, worker)) => (self.fencing_token, self.worker) = (Some(token), worker),
            None => self.release_leases(),
        }
    }

    /// Unless a lease continues, either schedules a retry or abandons the job.
    pub fn record_failed_attempt(&mut self, worker: &str, error: &str, failed_at_ms: i64, policy: &LeasePolicy) {
        let delay_ms = (policy.retry_delay.as_millis() as i64) << self.failed_workers.len().min(10);
        self.failed_workers.push(worker.to_owned());
        self.last_error = Some(encode_text(error));
        if self.fencing_token.is_none() {
            let can_retry = self.failed_workers.len() < policy.max_attempt_count as usize;
            self.available_at_ms = can_retry.then_some(failed_at_ms + delay_ms);
        }
    }

    /// Returns whether the seed failed so often that it may be what kills its workers.
    pub fn is_suspect(&self) -> bool {
        self.failed_workers.len() >= 2
    }

    /// The next lease goes to a live worker with the lowest penalty. A worker verifies its own outcome only after
    /// every other worker has failed twice.
    pub fn compute_penalty(&self, worker: &str) -> usize {
        let is_verified = self.provisional_outcome.as_ref().is_some_and(|earlier| earlier.outcome.worker == worker);
        2 * self.failed_workers.iter().filter(|name| *name == worker).count() + 3 * usize::from(is_verified)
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

    /// Returns the jobs of a submission that satisfy the SQL `condition`, in which `parameters` start at `$2`.
    pub(super) async fn find_jobs(
        &mut self,
        submission_id: SubmissionId,
        condition: &'static str,
        parameters: &[i64],
    ) -> Result<Vec<Job>, FarmError> {
        let sql = format!("SELECT {COLUMNS} FROM jobs WHERE submission_id = $1 AND {condition}");
        let query = sqlx::query(AssertSqlSafe(sql)).bind(submission_id.0);
        let query = parameters.iter().fold(query, |query, parameter| query.bind(*parameter));
        query.fetch_all(&mut *self.connection).await?.iter().map(Job::from_row).collect()
    }

    pub(super) async fn save_jobs(&mut self, jobs: &[Job]) -> Result<(), FarmError> {
        let conflict_clause = "(submission_id, seed) DO UPDATE SET fencing_token = excluded.fencing_token,
            worker = excluded.worker, duplicate_token = excluded.duplicate_token,
            duplicate_worker = excluded.duplicate_worker, leased_at_ms = excluded.leased_at_ms,
            available_at_ms = excluded.available_at_ms, failed_workers = excluded.failed_workers,
            last_error = excluded.last_error, provisional_outcome = excluded.provisional_outcome";
        self.insert_rows("jobs", COLUMNS, conflict_clause, jobs, |query, job| {
            let (duplicate_token, duplicate_worker) = job.duplicate_lease.clone().unzip();
            Ok(query
                .bind(job.submission_id.0)
                .bind(encode_seed(job.seed))
                .bind(job.fencing_token)
                .bind(job.worker.clone())
                .bind(duplicate_token)
                .bind(duplicate_worker)
                .bind(job.leased_at_ms)
                .bind(job.available_at_ms)
                .bind(serde_json::to_string(&job.failed_workers)?)
                .bind(job.last_error.clone())
                .bind(job.provisional_outcome.as_ref().map(serde_json::to_string).transpose()?))
        })
        .await
        .map(drop)
    }
}
