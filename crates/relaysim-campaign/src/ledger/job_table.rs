//! Loads and saves jobs.

use super::WriteTransaction;
use super::job::{Job, JobKey, JobLease};
use super::sql::{decode_seed, encode_json, encode_seed, format_seed_list, get_json};
use crate::{CampaignError, SubmissionId};
use itertools::Itertools;
use relaysim_format::AbandonmentReason;
use sqlx::any::AnyRow;
use sqlx::{AnyConnection, AssertSqlSafe, Row};

const COLUMNS: &str = "submission_id, seed, is_sampled, leases, lease_count, changed_at_ms, available_at_ms, \
                       failed_workers, unhealthy_workers, last_error, has_usage_error, timed_out_run, \
                       provisional_outcome, concurrent_outcome, is_audit, expired_leases, audited_worker";

fn shift_leases(leases: Vec<JobLease>, shift_ms: i64) -> Vec<JobLease> {
    let shift_lease = |lease: JobLease| JobLease {
        granted_at_ms: lease.granted_at_ms + shift_ms,
        expires_at_ms: lease.expires_at_ms + shift_ms,
        ..lease
    };
    leases.into_iter().map(shift_lease).collect()
}

fn decode_job(row: &AnyRow) -> Result<Job, CampaignError> {
    let (changed_at_ms, available_at_ms): (i64, Option<i64>) =
        (row.try_get("changed_at_ms")?, row.try_get("available_at_ms")?);
    let abandonment_reason = match get_json(row, "timed_out_run")? {
        Some(run) => AbandonmentReason::RunTimeout(run),
        None if row.try_get::<i64, _>("has_usage_error")? == 1 => AbandonmentReason::UsageError,
        None => AbandonmentReason::FailedAttempts,
    };
    Ok(Job {
        submission_id: SubmissionId(row.try_get("submission_id")?),
        seed: decode_seed(&row.try_get::<String, _>("seed")?)?,
        is_sampled: row.try_get::<i64, _>("is_sampled")? == 1,
        is_audit: row.try_get::<i64, _>("is_audit")? == 1,
        audited_worker: row.try_get("audited_worker")?,
        revoked_leases: Vec::new(),
        leases: shift_leases(get_json(row, "leases")?, changed_at_ms),
        expired_leases: shift_leases(get_json(row, "expired_leases")?, changed_at_ms),
        changed_at_ms,
        retry_at_ms: available_at_ms.unwrap_or(0),
        failed_workers: get_json(row, "failed_workers")?,
        unhealthy_workers: get_json(row, "unhealthy_workers")?,
        last_error: row.try_get("last_error")?,
        abandonment_reason: available_at_ms.is_none().then_some(abandonment_reason),
        provisional_outcome: get_json(row, "provisional_outcome")?,
        concurrent_outcome: get_json(row, "concurrent_outcome")?,
    })
}

/// Returns the jobs of a submission that satisfy the SQL `condition`, in which `parameters` start at `$2`.
pub(super) async fn query_jobs(
    connection: &mut AnyConnection,
    submission_id: SubmissionId,
    condition: &'static str,
    parameters: &[i64],
) -> Result<Vec<Job>, CampaignError> {
    let sql = format!("SELECT {COLUMNS} FROM jobs WHERE submission_id = $1 AND {condition}");
    let query = sqlx::query(AssertSqlSafe(sql)).bind(submission_id.0);
    let query = parameters.iter().fold(query, |query, parameter| query.bind(*parameter));
    query.fetch_all(connection).await?.iter().map(decode_job).collect()
}

impl WriteTransaction {
    pub(super) async fn load_jobs(&mut self, keys: Vec<JobKey>) -> Result<Vec<Job>, CampaignError> {
        let rows = self.execute_for_jobs(&format!("SELECT {COLUMNS} FROM jobs"), keys).await?;
        rows.iter().map(decode_job).collect()
    }

    pub(super) async fn delete_jobs(&mut self, keys: Vec<JobKey>) -> Result<(), CampaignError> {
        self.execute_for_jobs("DELETE FROM jobs", keys).await.map(drop)
    }

    async fn execute_for_jobs(&mut self, statement: &str, keys: Vec<JobKey>) -> Result<Vec<AnyRow>, CampaignError> {
        let mut rows = Vec::new();
        for (submission_id, seeds) in keys.into_iter().into_group_map() {
            let sql = format!("{statement} WHERE submission_id = $1 AND seed IN ({})", format_seed_list(&seeds));
            let query = sqlx::query(AssertSqlSafe(sql)).persistent(false).bind(submission_id.0);
            rows.extend(query.fetch_all(&mut *self.connection).await?);
        }
        Ok(rows)
    }

    /// See [`query_jobs`].
    pub(super) async fn find_jobs(
        &mut self,
        submission_id: SubmissionId,
        condition: &'static str,
        parameters: &[i64],
    ) -> Result<Vec<Job>, CampaignError> {
        query_jobs(&mut self.connection, submission_id, condition, parameters).await
    }

    pub(super) async fn save_jobs(&mut self, jobs: &[Job]) -> Result<(), CampaignError> {
        self.save_revoked_leases(jobs).await?;
        self.upsert_rows("jobs", COLUMNS, 2, jobs, |query, job| {
            let timed_out_run = match &job.abandonment_reason {
                Some(AbandonmentReason::RunTimeout(run)) => Some(run),
                _ => None,
            };
            Ok(query
                .bind(job.submission_id.0)
                .bind(encode_seed(job.seed))
                .bind(i64::from(job.is_sampled))
                .bind(encode_json(&shift_leases(job.leases.clone(), -job.changed_at_ms))?)
                .bind(job.leases.len() as i64)
                .bind(job.changed_at_ms)
                .bind(job.get_available_at_ms())
                .bind(encode_json(&job.failed_workers)?)
                .bind(encode_json(&job.unhealthy_workers)?)
                .bind(job.last_error.clone())
                .bind(i64::from(job.abandonment_reason == Some(AbandonmentReason::UsageError)))
                .bind(encode_json(&timed_out_run)?)
                .bind(encode_json(&job.provisional_outcome)?)
                .bind(encode_json(&job.concurrent_outcome)?)
                .bind(i64::from(job.is_audit))
                .bind(encode_json(&shift_leases(job.expired_leases.clone(), -job.changed_at_ms))?)
                .bind(job.audited_worker.clone()))
        })
        .await
    }
}
