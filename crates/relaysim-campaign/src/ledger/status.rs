//! The progress of campaigns.

use super::Ledger;
use super::sql::get_json;
use crate::error::PRUNED_SUFFIX;
use crate::{CampaignError, CampaignId, CampaignKey, ResultSetId};
use relaysim_format::{AbandonedSeed, Expectations};
use relaysim_scheduler::{CampaignState, QuarantinedWorker, RunningSeed, VerdictMismatch, WorkerStatus};
use serde::{Deserialize, Serialize};
use sqlx::any::AnyRow;
use sqlx::{AssertSqlSafe, Row};

use std::time::{Duration, UNIX_EPOCH};

/// The state and totals of a campaign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignProgress {
    /// Its identity.
    #[serde(flatten)]
    pub campaign: CampaignKey,
    /// The digest of its spec.
    pub spec_digest: String,
    /// Equal for the campaigns of one command.
    pub command_id: i64,
    /// The name of the test.
    pub test: String,
    /// Its state.
    pub state: CampaignState,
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
    /// The Unix time of its first request, by the ledger's clock.
    pub submitted_at_ms: u64,
    /// The time from then until it stopped, or until now.
    pub elapsed_ms: u64,
    /// The canary's bundle, once that has failed as expected.
    pub canary_bundle_key: Option<String>,
}

/// The state of a campaign, apart from its verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignStatus {
    /// Its state and totals.
    #[serde(flatten)]
    pub progress: CampaignProgress,
    /// The seeds that are no longer retried, in ascending order.
    pub abandoned_seeds: Vec<AbandonedSeed>,
    /// The lowest seeds of the ten oldest leases, oldest first.
    pub running_seeds: Vec<RunningSeed>,
    /// The seeds that also had another result than their verdict.
    pub verdict_conflicts: Vec<VerdictMismatch>,
    /// The workers that get none of its seeds.
    pub quarantined_workers: Vec<QuarantinedWorker>,
}

impl CampaignProgress {
    /// Returns the percentages of the seeds that passed and failed.
    pub fn compute_percentages(&self) -> [f64; 2] {
        [self.passed_count, self.failed_count]
            .map(|count| 100.0 * count as f64 / self.campaign.seeds.count_seeds() as f64)
    }

    /// Returns whether seeds remain to be run.
    pub fn is_active(&self) -> bool {
        self.state == CampaignState::Active
    }

    /// Returns the number of seeds without a verdict.
    pub fn count_remaining_seeds(&self) -> u128 {
        self.campaign.seeds.count_seeds() - u128::from(self.passed_count + self.failed_count)
    }

    /// Returns the name of the state. A finished campaign can also be `incomplete`, `mismatch` or `vacuous`.
    pub fn format_state(&self) -> String {
        match self.state {
            CampaignState::Finished if self.count_remaining_seeds() > 0 || self.audit_count > 0 => {
                "incomplete".to_owned()
            }
            CampaignState::Finished if self.conflict_count > 0 => "mismatch".to_owned(),
            CampaignState::Finished if self.is_vacuous => "vacuous".to_owned(),
            state => state.to_string(),
        }
    }

    /// Returns the time of its first request in RFC 3339 format.
    pub fn format_submission_time(&self) -> String {
        let time = UNIX_EPOCH + Duration::from_millis(self.submitted_at_ms);
        humantime::format_rfc3339_seconds(time).to_string()
    }

    /// Returns `elapsed_ms` in whole seconds, such as `12m 5s`.
    pub fn format_elapsed_time(&self) -> String {
        humantime::format_duration(Duration::from_secs(self.elapsed_ms / 1000)).to_string()
    }

    fn from_row(row: &AnyRow) -> Result<Self, CampaignError> {
        let get_text = |column| row.try_get::<String, _>(column);
        let get_count = |column| row.try_get::<i64, _>(column).map(|value| value.max(0) as u64);
        let seeds = format!("{}..={}", get_text("first_seed")?, get_text("last_seed")?);
        Ok(Self {
            campaign: CampaignKey {
                id: CampaignId(row.try_get("id")?),
                result_set_id: ResultSetId(row.try_get("result_set_id")?),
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
            audit_count: get_count("reopened_count")?,
            is_vacuous: get_count("failed_count")? == get_count("tolerated_count")?
                && get_json::<Expectations>(row, "expectations")?.is_vacuous(get_count("passed_count")?),
            has_pruned_passes: get_count("has_pruned_passes")? == 1,
            submitted_at_ms: get_count("submitted_at_ms")?,
            elapsed_ms: get_count("elapsed_ms")?,
            canary_bundle_key: row.try_get("canary_bundle_key")?,
        })
    }
}

impl Ledger {
    /// Returns at most `limit` campaigns: the active ones, then the others, each newest first. It omits lists of trials.
    pub async fn list_campaigns(&self, limit: u32) -> Result<Vec<CampaignProgress>, CampaignError> {
        self.list_campaign_page(0, limit).await
    }

    /// Like [`Self::list_campaigns`], without the first `offset` campaigns.
    pub async fn list_campaign_page(&self, offset: u64, limit: u32) -> Result<Vec<CampaignProgress>, CampaignError> {
        let clause =
            format!("WHERE has_trials = 0 ORDER BY state = 'active' DESC, campaigns.id DESC LIMIT $1 OFFSET {offset}");
        self.query_progress(&clause, limit.into()).await
    }

    /// Returns the campaigns of a result set, newest first.
    pub async fn list_result_set_campaigns(&self, id: ResultSetId) -> Result<Vec<CampaignProgress>, CampaignError> {
        self.query_progress("WHERE result_set_id = $1 ORDER BY campaigns.id DESC", id.0).await
    }

    /// Returns the state and totals of a campaign.
    pub async fn read_progress(&self, id: CampaignId) -> Result<CampaignProgress, CampaignError> {
        if let Some(progress) = self.query_progress("WHERE campaigns.id = $1", id.0).await?.pop() {
            return Ok(progress);
        }
        let entry =
            sqlx::query("SELECT 1 FROM history WHERE campaign_id = $1").bind(id.0).fetch_optional(&self.pool).await?;
        Err(CampaignError::NotFound(format!("campaign {}{}", id.0, entry.map_or("", |_| PRUNED_SUFFIX))))
    }

    async fn query_progress(&self, clause: &str, parameter: i64) -> Result<Vec<CampaignProgress>, CampaignError> {
        let elapsed_ms = format!("COALESCE(stopped_at_ms, {}) - submitted_at_ms", self.dialect.clock_ms_expression);
        let sql = format!(
            "SELECT campaigns.*, spec_digest, has_pruned_passes, {elapsed_ms} AS elapsed_ms, expectations,
                 (SELECT COUNT(*) FROM verdict_mismatches AS mismatches
                  WHERE mismatches.result_set_id = result_sets.id AND seed BETWEEN first_seed AND last_seed) AS conflict_count,
                 COALESCE(completed_ppm, verification_ppm) AS verification_ppm
             FROM campaigns JOIN result_sets ON result_sets.id = result_set_id
             JOIN campaign_totals ON campaign_id = campaigns.id {clause}"
        );
        let rows = sqlx::query(AssertSqlSafe(sql)).bind(parameter).fetch_all(&self.pool).await?;
        rows.iter().map(CampaignProgress::from_row).collect()
    }

    /// Returns the status of a campaign.
    pub async fn read_status(&self, id: CampaignId) -> Result<CampaignStatus, CampaignError> {
        let mut progress = self.read_progress(id).await?;
        let (status, reopened_count) = self
            .read_scheduler(Some(progress.campaign.result_set_id), |scheduler, _, result_set| {
                let result_set = result_set.filter(|result_set| result_set.get_campaign(id).is_some())?;
                Some((scheduler.compute_status(result_set, id), result_set.count_reopened_seeds(id)))
            })
            .await?
            .unwrap_or_default();
        progress.audit_count = reopened_count;
        Ok(CampaignStatus {
            abandoned_seeds: status.abandoned_seeds,
            running_seeds: status.running_seeds,
            verdict_conflicts: self.read_mismatches(&progress.campaign).await?,
            quarantined_workers: status.quarantined_workers,
            progress,
        })
    }

    /// Returns the workers that sent a heartbeat in the last 24 hours, by name.
    pub async fn list_workers(&self) -> Result<Vec<WorkerStatus>, CampaignError> {
        self.read_scheduler(None, |scheduler, now_ms, _| scheduler.list_workers(now_ms)).await
    }
}
