//! The progress of submissions.

use super::job::Job;
use super::{Ledger, QuarantinedWorker};
use crate::{CampaignId, FarmError, Submission, SubmissionId};
use serde::{Deserialize, Serialize};
use sqlx::any::AnyRow;
use sqlx::{AssertSqlSafe, Row};
use std::time::{Duration, UNIX_EPOCH};

/// Whether a submission runs, or why it does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum SubmissionState {
    /// Seeds remain to be run.
    Active,
    /// Each seed has a verdict or is abandoned.
    Finished,
    /// The test, a parameter or the schedule is invalid.
    Rejected,
    /// A user cancelled it.
    Cancelled,
    /// It reached its limit on failures.
    Stopped,
    /// The canary did not fail as expected, or no worker can run the seeds.
    Aborted,
}

/// The state and totals of a submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionProgress {
    /// Its identity.
    #[serde(flatten)]
    pub submission: Submission,
    /// The name of the test.
    pub test: String,
    /// Its state.
    pub state: SubmissionState,
    /// The cause of a state other than active and finished.
    pub stop_reason: Option<String>,
    /// The number of seeds that passed.
    pub passed_count: u64,
    /// The number of seeds that failed.
    pub failed_count: u64,
    /// The Unix time of its first submission, by the ledger's clock.
    pub submitted_at_ms: u64,
    /// The time from then until it stopped, or until now.
    pub elapsed_ms: u64,
    /// The canary's bundle, once that has failed as expected.
    pub canary_bundle_key: Option<String>,
}

/// A seed that is no longer retried. It has no verdict, and runs again when its submission is repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbandonedSeed {
    /// The seed.
    pub seed: u64,
    /// The number of failed attempts and expired leases, except those of quarantined workers.
    pub attempt_count: u64,
    /// The error of the last attempt.
    pub last_error: String,
}

/// The state of a submission, apart from its verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionStatus {
    /// Its state and totals.
    #[serde(flatten)]
    pub progress: SubmissionProgress,
    /// The seeds that are no longer retried, in ascending order.
    pub abandoned_seeds: Vec<AbandonedSeed>,
    /// The workers that get none of its seeds.
    pub quarantined_workers: Vec<QuarantinedWorker>,
}

impl SubmissionProgress {
    /// Returns whether seeds remain to be run.
    pub fn is_active(&self) -> bool {
        self.state == SubmissionState::Active
    }

    /// Returns the number of seeds without a verdict.
    pub fn count_remaining_seeds(&self) -> u128 {
        self.submission.seeds.count_seeds() - u128::from(self.passed_count + self.failed_count)
    }

    /// Returns the name of the state, which is `incomplete` for a finished submission with abandoned seeds.
    pub fn format_state(&self) -> String {
        match self.state {
            SubmissionState::Finished if self.count_remaining_seeds() > 0 => "incomplete".to_owned(),
            state => state.to_string(),
        }
    }

    /// Returns the time of its first submission in RFC 3339 format.
    pub fn format_submission_time(&self) -> String {
        let time = UNIX_EPOCH + Duration::from_millis(self.submitted_at_ms);
        humantime::format_rfc3339_seconds(time).to_string()
    }

    /// Returns `elapsed_ms` in whole seconds, such as `12m 5s`.
    pub fn format_elapsed_time(&self) -> String {
        humantime::format_duration(Duration::from_secs(self.elapsed_ms / 1000)).to_string()
    }

    fn from_row(row: &AnyRow) -> Result<Self, FarmError> {
        let get_text = |column| row.try_get::<String, _>(column);
        let get_count = |column| row.try_get::<i64, _>(column).map(|value| value.max(0) as u64);
        let seeds = format!("{}..={}", get_text("first_seed")?, get_text("last_seed")?);
        Ok(Self {
            submission: Submission {
                id: SubmissionId(row.try_get("id")?),
                campaign_id: CampaignId(row.try_get("campaign_id")?),
                seeds: seeds.parse().map_err(|_| FarmError::InvalidSeed(seeds))?,
            },
            test: get_text("test")?,
            state: get_text("state")?.parse().map_err(|error| sqlx::Error::Decode(Box::new(error)))?,
            stop_reason: row.try_get("stop_reason")?,
            passed_count: get_count("passed_count")?,
            failed_count: get_count("failed_count")?,
            submitted_at_ms: get_count("submitted_at_ms")?,
            elapsed_ms: get_count("elapsed_ms")?,
            canary_bundle_key: row.try_get("canary_bundle_key")?,
        })
    }
}

impl Ledger {
    /// Returns at most `limit` submissions: the active ones, then the others, each newest first.
    pub async fn list_submissions(&self, limit: u32) -> Result<Vec<SubmissionProgress>, FarmError> {
        self.query_progress("ORDER BY state = 'active' DESC, id DESC LIMIT $1", limit.into()).await
    }

    /// Returns the state and totals of a submission.
    pub async fn read_progress(&self, id: SubmissionId) -> Result<SubmissionProgress, FarmError> {
        let progress = self.query_progress("AND id = $1", id.0).await?.pop();
        progress.ok_or_else(|| FarmError::NotFound(format!("campaign {}", id.0)))
    }

    async fn query_progress(&self, clause: &str, parameter: i64) -> Result<Vec<SubmissionProgress>, FarmError> {
        let elapsed_ms = format!("COALESCE(stopped_at_ms, {}) - submitted_at_ms", self.clock_ms_expression);
        let sql = format!("SELECT *, {elapsed_ms} AS elapsed_ms FROM submissions WHERE id > 0 {clause}");
        let rows = sqlx::query(AssertSqlSafe(sql)).bind(parameter).fetch_all(&self.pool).await?;
        rows.iter().map(SubmissionProgress::from_row).collect()
    }

    /// Returns the status of a submission.
    pub async fn read_status(&self, id: SubmissionId) -> Result<SubmissionStatus, FarmError> {
        let progress = self.read_progress(id).await?;
        let query = sqlx::query(
            "SELECT * FROM jobs WHERE submission_id = $1 AND last_error IS NOT NULL AND (available_at_ms IS NULL OR $2 = 1)
             AND NOT EXISTS (SELECT 1 FROM verdicts WHERE campaign_id = $3 AND verdicts.seed = jobs.seed) ORDER BY seed",
        );
        let query = query.bind(id.0).bind(i64::from(progress.state == SubmissionState::Aborted));
        let mut abandoned_seeds = Vec::new();
        for row in query.bind(progress.submission.campaign_id.0).fetch_all(&self.pool).await? {
            let Job { seed, failed_workers, last_error, .. } = Job::from_row(&row)?;
            let attempt_count = failed_workers.len() as u64;
            abandoned_seeds.push(AbandonedSeed { seed, attempt_count, last_error: last_error.unwrap_or_default() });
        }
        Ok(SubmissionStatus {
            progress,
            abandoned_seeds,
            quarantined_workers: self.read_quarantined_workers(id).await?,
        })
    }
}
