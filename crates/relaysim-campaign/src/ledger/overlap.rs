//! Keeps active submissions with overlapping ranges from running the same seeds.
//!
//! The wait for another submission is bounded, because its timeouts can be longer and it can be cancelled. Only a seed
//! with a verdict waits for the end of the other's execution, which can contradict it.

use super::WriteTransaction;
use super::sharing::{ActiveSubmission, compute_straggler_age_ms};
use super::sql::{decode_seed, encode_seed, format_seed_list};
use crate::{CampaignError, SubmissionId};
use sqlx::AssertSqlSafe;
use std::collections::HashMap;
use std::ops::RangeInclusive;

impl WriteTransaction {
    /// Returns those of `seeds` that other submissions of the campaign have leased, each with the end of the wait for it.
    pub(super) async fn find_overlapping_leases(
        &mut self,
        submission: &ActiveSubmission,
        seeds: &RangeInclusive<u64>,
    ) -> Result<HashMap<u64, i64>, CampaignError> {
        if submission.sibling_count == 0 {
            return Ok(HashMap::new());
        }
        let query = sqlx::query_as(
            "SELECT seed, timed_wall_us / NULLIF(timed_count, 0) FROM submissions JOIN jobs ON submission_id = id
             WHERE campaign_id = $1 AND seed BETWEEN $2 AND $3 AND lease_count > 0",
        );
        let query =
            query.bind(submission.campaign_id).bind(encode_seed(*seeds.start())).bind(encode_seed(*seeds.end()));
        let rows: Vec<(String, Option<i64>)> = query.fetch_all(&mut *self.connection).await?;
        let compute_wait_ms =
            |mean_wall_us: Option<i64>| mean_wall_us.map_or(self.policy.get_lease_ms(), compute_straggler_age_ms);
        rows.into_iter()
            .map(|(seed, mean_wall_us)| Ok((decode_seed(&seed)?, self.now_ms + compute_wait_ms(mean_wall_us))))
            .collect()
    }

    /// Returns whether another active submission has a job or an unanswered lease for an uncontradicted verdict of
    /// submission `id`.
    pub(super) async fn has_overlapping_execution(
        &mut self,
        id: SubmissionId,
        campaign_id: i64,
    ) -> Result<bool, CampaignError> {
        let query = sqlx::query(
            "WITH other AS (SELECT id FROM submissions WHERE campaign_id = $2 AND state = 'active' AND id <> $1)
             SELECT 1 FROM submissions, (
                 SELECT seed FROM jobs WHERE submission_id IN (SELECT id FROM other) AND available_at_ms IS NOT NULL
                 UNION ALL SELECT seed FROM revoked_leases
                 WHERE submission_id IN (SELECT id FROM other) AND expires_at_ms > $3
             ) AS pending WHERE id = $1 AND pending.seed BETWEEN first_seed AND last_seed
             AND EXISTS (SELECT 1 FROM verdicts WHERE campaign_id = $2 AND seed = pending.seed)
             AND NOT EXISTS (SELECT 1 FROM verdict_conflicts WHERE campaign_id = $2 AND seed = pending.seed) LIMIT 1",
        );
        let query = query.bind(id.0).bind(campaign_id).bind(self.now_ms);
        Ok(query.fetch_optional(&mut *self.connection).await?.is_some())
    }

    /// Deletes the campaign's jobs for the decided `seeds`, unless they have an execution to compare with the verdict.
    pub(super) async fn delete_waiting_jobs(&mut self, campaign_id: i64, seeds: &[u64]) -> Result<(), CampaignError> {
        let sql = format!(
            "DELETE FROM jobs WHERE submission_id IN (SELECT id FROM submissions WHERE campaign_id = $1)
             AND seed IN ({}) AND lease_count = 0 AND provisional_outcome IS NULL AND is_audit = 0",
            format_seed_list(seeds)
        );
        sqlx::query(AssertSqlSafe(sql)).persistent(false).bind(campaign_id).execute(&mut *self.connection).await?;
        Ok(())
    }
}
