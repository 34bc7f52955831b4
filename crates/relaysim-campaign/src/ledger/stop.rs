//! The conditions that end a submission.

use super::sql::{decode_seed, encode_seed, encode_text};
use super::{SubmissionState, WriteTransaction};
use crate::limits::{REJECTION_SEED_COUNT, is_run_timeout_limit_reached};
use crate::{CampaignError, CampaignId, SubmissionId};

impl WriteTransaction {
    /// Stops submission `id` if its first seeds all have a usage error, or nearly all of its seeds time out.
    pub(super) async fn apply_abandonment_limits(&mut self, id: SubmissionId) -> Result<(), CampaignError> {
        let query = sqlx::query_as(
            "SELECT first_seed, last_seed, passed_count + failed_count,
                 (SELECT COUNT(*) FROM jobs WHERE submission_id = $1 AND timed_out_run IS NOT NULL)
             FROM submissions WHERE id = $1",
        );
        let (first_seed, last_seed, verdict_count, timed_out_count): (String, String, i64, i64) =
            query.bind(id.0).fetch_one(&mut *self.connection).await?;
        let first_seed = decode_seed(&first_seed)?;
        let last_seed = decode_seed(&last_seed)?.min(first_seed.saturating_add(REJECTION_SEED_COUNT - 1));
        let query = sqlx::query_scalar(
            "SELECT last_error FROM jobs WHERE submission_id = $1 AND seed <= $2 AND has_usage_error = 1 ORDER BY seed",
        );
        let errors: Vec<String> =
            query.bind(id.0).bind(encode_seed(last_seed)).fetch_all(&mut *self.connection).await?;
        if errors.len() as u64 > last_seed - first_seed {
            self.stop_submission(id, SubmissionState::Rejected, Some(&errors[0])).await?;
        } else if is_run_timeout_limit_reached(timed_out_count, verdict_count) {
            let reason =
                format!("{timed_out_count} of {} seeds exceeded --run-timeout", timed_out_count + verdict_count);
            self.stop_submission(id, SubmissionState::Aborted, Some(&reason)).await?;
        }
        Ok(())
    }

    /// Stops the campaign's submissions that have reached their `max_failure_count`.
    pub(super) async fn apply_failure_limits(&mut self, campaign_id: CampaignId) -> Result<(), CampaignError> {
        let query = sqlx::query_as::<_, (i64, i64)>(
            "SELECT id, max_failure_count FROM submissions
             WHERE campaign_id = $1 AND state = 'active' AND failed_count - tolerated_count >= max_failure_count",
        );
        for (id, limit) in query.bind(campaign_id.0).fetch_all(&mut *self.connection).await? {
            let reason = format!("the number of failures reached --max-failures {limit}");
            self.stop_submission(SubmissionId(id), SubmissionState::Stopped, Some(&reason)).await?;
        }
        Ok(())
    }

    /// Ends an active submission and its canary. A canary that ends unconfirmed aborts its submission.
    pub(super) async fn stop_submission(
        &mut self,
        id: SubmissionId,
        state: SubmissionState,
        reason: Option<&str>,
    ) -> Result<(), CampaignError> {
        self.set_final_state(id, state, reason).await?;
        if id.is_canary() {
            self.abort_unconfirmed_submission(id, reason).await
        } else {
            self.set_final_state(SubmissionId(-id.0), SubmissionState::Cancelled, None).await
        }
    }

    pub(super) async fn set_final_state(
        &mut self,
        id: SubmissionId,
        state: SubmissionState,
        reason: Option<&str>,
    ) -> Result<(), CampaignError> {
        sqlx::query(
            "UPDATE submissions SET state = $1, stop_reason = $2, stopped_at_ms = COALESCE(stopped_at_ms, $3)
             WHERE id = $4 AND state = 'active'",
        )
        .bind(state.to_string())
        .bind(reason.map(encode_text))
        .bind(self.now_ms)
        .bind(id.0)
        .execute(&mut *self.connection)
        .await?;
        self.revoke_leases(id).await
    }

    pub(super) async fn revoke_leases(&mut self, id: SubmissionId) -> Result<(), CampaignError> {
        let query = sqlx::query(
            "UPDATE jobs SET leases = '[]', lease_count = 0, available_at_ms = 0
             WHERE submission_id = $1 AND lease_count > 0",
        );
        query.bind(id.0).execute(&mut *self.connection).await?;
        let query = sqlx::query("DELETE FROM revoked_leases WHERE submission_id = $1");
        query.bind(id.0).execute(&mut *self.connection).await?;
        Ok(())
    }
}
