//! The progress of submissions.

use super::job::Job;
use super::job_table::query_jobs;
use super::sql::get_json;
use super::{Ledger, QuarantinedWorker, VerdictConflict};
use crate::error::PRUNED_SUFFIX;
use crate::{CampaignError, CampaignId, Submission, SubmissionId};
use relaysim_format::{AbandonedSeed, AbandonmentReason, Expectations};
use serde::{Deserialize, Serialize};
use sqlx::any::AnyRow;
use sqlx::{AssertSqlSafe, Row};
use std::cmp::Reverse;
use std::time::{Duration, UNIX_EPOCH};

const MAX_RUNNING_SEED_COUNT: usize = 10;

/// Whether a submission runs, or why it does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum SubmissionState {
    /// Seeds remain to be run.
    Active,
    /// Each seed has a verdict or is abandoned.
    Finished,
    /// The test, a parameter or the schedule is invalid for all of its first seeds.
    Rejected,
    /// A user cancelled it.
    Cancelled,
    /// It reached its limit on failures.
    Stopped,
    /// The canary did not fail as expected, no worker can run the seeds, or nearly all of them time out.
    Aborted,
}

/// The state and totals of a submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionProgress {
    /// Its identity.
    #[serde(flatten)]
    pub submission: Submission,
    /// The digest of its spec.
    pub spec_digest: String,
    /// Equal for the submissions of one command.
    pub command_id: i64,
    /// The name of the test.
    pub test: String,
    /// Its state.
    pub state: SubmissionState,
    /// The cause of a state other than active and finished.
    pub stop_reason: Option<String>,
    /// The lowest verification rate of its verdicts, in parts per million.
    pub verification_ppm: u64,
    /// That of its last request.
    pub hang_timeout_ms: u64,
    /// The number of seeds that passed.
    pub passed_count: u64,
    /// The number of seeds that failed.
    pub failed_count: u64,
    /// The number of those seeds, passed or failed, that also had another result than their verdict.
    pub conflict_count: u64,
    /// The number of those seeds that still need another execution, to be compared with their verdict.
    pub audit_count: u64,
    /// Whether enough seeds have passed to show that no run meets an expectation of the test.
    pub is_vacuous: bool,
    /// Whether its passing verdicts were deleted. `passed_count` still includes them.
    pub has_pruned_passes: bool,
    /// The Unix time of its first submission, by the ledger's clock.
    pub submitted_at_ms: u64,
    /// The time from then until it stopped, or until now.
    pub elapsed_ms: u64,
    /// The canary's bundle, once that has failed as expected.
    pub canary_bundle_key: Option<String>,
}

/// A seed with a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningSeed {
    /// The seed.
    pub seed: u64,
    /// The holder of its oldest lease.
    pub worker: String,
    /// The age of that lease.
    pub elapsed_ms: u64,
}

impl RunningSeed {
    /// Returns `elapsed_ms` in whole seconds, such as `12m 5s`.
    pub fn format_elapsed_time(&self) -> String {
        format_whole_seconds(self.elapsed_ms)
    }
}

fn format_whole_seconds(duration_ms: u64) -> String {
    humantime::format_duration(Duration::from_secs(duration_ms / 1000)).to_string()
}

/// The state of a submission, apart from its verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionStatus {
    /// Its state and totals.
    #[serde(flatten)]
    pub progress: SubmissionProgress,
    /// The seeds that are no longer retried, in ascending order.
    pub abandoned_seeds: Vec<AbandonedSeed>,
    /// The ten seeds with the oldest leases, oldest first.
    pub running_seeds: Vec<RunningSeed>,
    /// The seeds that also had another result than their verdict.
    pub verdict_conflicts: Vec<VerdictConflict>,
    /// The workers that get none of its seeds.
    pub quarantined_workers: Vec<QuarantinedWorker>,
}

impl SubmissionProgress {
    /// Returns the percentages of the seeds that passed and failed.
    pub fn compute_percentages(&self) -> [f64; 2] {
        [self.passed_count, self.failed_count]
            .map(|count| 100.0 * count as f64 / self.submission.seeds.count_seeds() as f64)
    }

    /// Returns whether seeds remain to be run.
    pub fn is_active(&self) -> bool {
        self.state == SubmissionState::Active
    }

    /// Returns the number of seeds without a verdict.
    pub fn count_remaining_seeds(&self) -> u128 {
        self.submission.seeds.count_seeds() - u128::from(self.passed_count + self.failed_count)
    }

    /// Returns the name of the state. A finished submission can also be `incomplete`, `mismatch` or `vacuous`.
    pub fn format_state(&self) -> String {
        match self.state {
            SubmissionState::Finished if self.count_remaining_seeds() > 0 || self.audit_count > 0 => {
                "incomplete".to_owned()
            }
            SubmissionState::Finished if self.conflict_count > 0 => "mismatch".to_owned(),
            SubmissionState::Finished if self.is_vacuous => "vacuous".to_owned(),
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
        format_whole_seconds(self.elapsed_ms)
    }

    fn from_row(row: &AnyRow) -> Result<Self, CampaignError> {
        let get_text = |column| row.try_get::<String, _>(column);
        let get_count = |column| row.try_get::<i64, _>(column).map(|value| value.max(0) as u64);
        let seeds = format!("{}..={}", get_text("first_seed")?, get_text("last_seed")?);
        Ok(Self {
            submission: Submission {
                id: SubmissionId(row.try_get("id")?),
                campaign_id: CampaignId(row.try_get("campaign_id")?),
                seeds: seeds.parse().map_err(|_| CampaignError::InvalidSeed(seeds))?,
            },
            spec_digest: get_text("spec_digest")?,
            command_id: row.try_get("command_id")?,
            test: get_text("test")?,
            state: get_text("state")?.parse().map_err(|error| sqlx::Error::Decode(Box::new(error)))?,
            stop_reason: row.try_get("stop_reason")?,
            verification_ppm: get_count("verification_ppm")?,
            hang_timeout_ms: get_count("hang_timeout_ms")?,
            passed_count: get_count("passed_count")?,
            failed_count: get_count("failed_count")?,
            conflict_count: get_count("conflict_count")?,
            audit_count: get_count("audit_count")?,
            // The expectations of an upgraded submission lack its earlier verdicts.
            is_vacuous: get_count("has_expectations")? == 1
                && get_count("failed_count")? == get_count("tolerated_count")?
                && get_json::<Expectations>(row, "expectations")?.is_vacuous(get_count("passed_count")?),
            has_pruned_passes: get_count("has_pruned_passes")? == 1,
            submitted_at_ms: get_count("submitted_at_ms")?,
            elapsed_ms: get_count("elapsed_ms")?,
            canary_bundle_key: row.try_get("canary_bundle_key")?,
        })
    }
}

impl Ledger {
    /// Returns at most `limit` submissions: the active ones, then the others, each newest first.
    pub async fn list_submissions(&self, limit: u32) -> Result<Vec<SubmissionProgress>, CampaignError> {
        self.list_submission_page(0, limit).await
    }

    /// Like [`Self::list_submissions`], without the first `offset` submissions.
    pub async fn list_submission_page(
        &self,
        offset: u64,
        limit: u32,
    ) -> Result<Vec<SubmissionProgress>, CampaignError> {
        let clause = format!("ORDER BY state = 'active' DESC, submissions.id DESC LIMIT $1 OFFSET {offset}");
        self.query_progress(&clause, limit.into()).await
    }

    /// Returns the submissions of a campaign, newest first.
    pub async fn list_campaign_submissions(&self, id: CampaignId) -> Result<Vec<SubmissionProgress>, CampaignError> {
        self.query_progress("AND campaign_id = $1 ORDER BY submissions.id DESC", id.0).await
    }

    /// Returns the state and totals of a submission.
    pub async fn read_progress(&self, id: SubmissionId) -> Result<SubmissionProgress, CampaignError> {
        if let Some(progress) = self.query_progress("AND submissions.id = $1", id.0).await?.pop() {
            return Ok(progress);
        }
        let entry =
            sqlx::query("SELECT 1 FROM history WHERE submission_id = $1").bind(id.0).fetch_optional(&self.pool).await?;
        Err(CampaignError::NotFound(format!("campaign {}{}", id.0, entry.map_or("", |_| PRUNED_SUFFIX))))
    }

    async fn query_progress(&self, clause: &str, parameter: i64) -> Result<Vec<SubmissionProgress>, CampaignError> {
        let elapsed_ms = format!("COALESCE(stopped_at_ms, {}) - submitted_at_ms", self.dialect.clock_ms_expression);
        let sql = format!(
            "SELECT submissions.*, spec_digest, has_pruned_passes, {elapsed_ms} AS elapsed_ms,
                 (SELECT COUNT(*) FROM verdict_conflicts
                  WHERE campaign_id = campaigns.id AND seed BETWEEN first_seed AND last_seed) AS conflict_count,
                 COALESCE(completed_ppm, verification_ppm) AS verification_ppm,
                 (SELECT COUNT(*) FROM jobs WHERE submission_id = submissions.id AND is_audit = 1) AS audit_count
             FROM submissions JOIN campaigns ON campaigns.id = campaign_id WHERE submissions.id > 0 {clause}"
        );
        let rows = sqlx::query(AssertSqlSafe(sql)).bind(parameter).fetch_all(&self.pool).await?;
        rows.iter().map(SubmissionProgress::from_row).collect()
    }

    /// Returns the status of a submission.
    pub async fn read_status(&self, id: SubmissionId) -> Result<SubmissionStatus, CampaignError> {
        let progress = self.read_progress(id).await?;
        Ok(SubmissionStatus {
            abandoned_seeds: self.read_abandoned_seeds(&progress).await?,
            running_seeds: self.read_running_seeds(&progress).await?,
            verdict_conflicts: self.read_verdict_conflicts(&progress.submission).await?,
            quarantined_workers: self.read_quarantined_workers(&progress.submission).await?,
            progress,
        })
    }

    /// An aborted submission also abandons the seeds with a failed attempt. Any that ends early abandons those
    /// with an unconfirmed failure.
    async fn read_abandoned_seeds(&self, progress: &SubmissionProgress) -> Result<Vec<AbandonedSeed>, CampaignError> {
        let Submission { id, campaign_id, .. } = progress.submission;
        let mut failures = self.read_unconfirmed_failures(&progress.submission, "counted").await?;
        let condition = "lease_count = 0 AND (is_audit = 1
            OR NOT EXISTS (SELECT 1 FROM verdicts WHERE campaign_id = $2 AND verdicts.seed = jobs.seed)) ORDER BY seed";
        let jobs = query_jobs(&mut *self.pool.acquire().await?, id, condition, &[campaign_id.0]).await?;
        let describe_job = |job: Job| {
            let attempt_count = match job.abandonment_reason {
                Some(AbandonmentReason::FailedAttempts) => job.failed_workers.len(),
                _ => job.list_failed_attempts().count(),
            } as u64;
            let unconfirmed_failure = failures.remove(&job.seed);
            let is_abandoned = match progress.state {
                _ if job.abandonment_reason.is_some() => true,
                SubmissionState::Aborted => job.last_error.is_some() || unconfirmed_failure.is_some(),
                SubmissionState::Cancelled | SubmissionState::Stopped => unconfirmed_failure.is_some(),
                _ => false,
            };
            let last_error = job.last_error.or_else(|| progress.stop_reason.clone()).unwrap_or_default();
            let limit_reason = (progress.state == SubmissionState::Stopped).then_some(AbandonmentReason::FailureLimit);
            let reason = job.abandonment_reason.or(limit_reason).unwrap_or_default();
            is_abandoned.then_some(AbandonedSeed {
                seed: job.seed,
                attempt_count,
                last_error,
                reason,
                unconfirmed_failure,
            })
        };
        Ok(jobs.into_iter().filter_map(describe_job).collect())
    }

    async fn read_running_seeds(&self, progress: &SubmissionProgress) -> Result<Vec<RunningSeed>, CampaignError> {
        // Only an active submission has leases, and its elapsed time ends now.
        let now_ms = progress.submitted_at_ms + progress.elapsed_ms;
        let jobs = query_jobs(&mut *self.pool.acquire().await?, progress.submission.id, "lease_count > 0", &[]).await?;
        let mut seeds = Vec::from_iter(jobs.into_iter().filter_map(|Job { seed, leases, .. }| {
            let lease = leases.into_iter().next()?;
            Some(RunningSeed {
                seed,
                worker: lease.worker,
                elapsed_ms: now_ms.saturating_sub(lease.granted_at_ms as u64),
            })
        }));
        seeds.sort_by_key(|running| (Reverse(running.elapsed_ms), running.seed));
        seeds.truncate(MAX_RUNNING_SEED_COUNT);
        Ok(seeds)
    }
}
