//! The life cycle of campaigns and submissions. Submitting a stopped submission again makes it active.

use super::sql::{encode_seed, encode_text};
use super::{Ledger, SubmissionState, WriteTransaction};
use crate::{CampaignId, CampaignSpec, FarmError, Submission, SubmissionId, SubmissionRequest};
use serde::{Deserialize, Serialize};

/// A farm's answer to a [`SubmissionRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The new or resumed submission.
    pub submission: Submission,
    /// The number of its seeds that already had a verdict.
    pub resumed_count: u64,
}

impl Ledger {
    /// Creates or resumes the submission that `request` describes. Abandoned seeds get new attempts.
    pub async fn submit_campaign(&self, request: &SubmissionRequest) -> Result<Submission, FarmError> {
        let mut transaction = self.begin_write().await?;
        let receipt = transaction.submit_campaign(request).await?;
        transaction.commit().await?;
        Ok(receipt.submission)
    }

    /// Like [`Self::submit_campaign`], for a registered build and with a canary. A repeated `idempotency_key` returns
    /// the first receipt and changes nothing.
    pub async fn submit_farm_campaign(
        &self,
        request: &SubmissionRequest,
        idempotency_key: &str,
    ) -> Result<Receipt, FarmError> {
        // With the request in the key, a key that is reused for another request cannot return the wrong campaign.
        let key = blake3::hash(&serde_json::to_vec(&(idempotency_key, request))?).to_string();
        let mut transaction = self.begin_write().await?;
        let query = sqlx::query_scalar::<_, String>("SELECT receipt FROM receipts WHERE idempotency_key = $1");
        let receipt = match query.bind(&key).fetch_optional(&mut *transaction.connection).await? {
            Some(receipt) => serde_json::from_str(&receipt)?,
            None => {
                super::retention::query_build_prefix(&mut transaction.connection, request.spec.build_id).await?;
                let receipt = transaction.submit_campaign(request).await?;
                let id = receipt.submission.id;
                let has_pending_canary = transaction.start_canary(id, request).await?;
                if !has_pending_canary && u128::from(receipt.resumed_count) == request.seeds.count_seeds() {
                    transaction.stop_submission(id, SubmissionState::Finished, None).await?;
                }
                let query = sqlx::query("INSERT INTO receipts VALUES ($1, $2, $3)").bind(&key).bind(id.0);
                query.bind(serde_json::to_string(&receipt)?).execute(&mut *transaction.connection).await?;
                receipt
            }
        };
        transaction.commit().await?;
        Ok(receipt)
    }

    /// Stops a submission if it is active. Its verdicts remain.
    pub async fn cancel_submission(&self, id: SubmissionId) -> Result<(), FarmError> {
        let mut transaction = self.begin_write().await?;
        transaction.stop_submission(id, SubmissionState::Cancelled, Some("the campaign was cancelled")).await?;
        transaction.commit().await
    }

    /// Ends every lease of a submission without waiting for its expiry, for a caller that knows the holders are dead.
    pub async fn revoke_leases(&self, submission_id: SubmissionId) -> Result<(), FarmError> {
        let mut transaction = self.begin_write().await?;
        transaction.revoke_leases(submission_id).await?;
        transaction.commit().await
    }

    /// Returns the spec of a campaign.
    pub async fn read_spec(&self, campaign_id: CampaignId) -> Result<CampaignSpec, FarmError> {
        let query = sqlx::query_scalar("SELECT spec FROM campaigns WHERE id = $1").bind(campaign_id.0);
        let spec: Option<String> = query.fetch_optional(&self.pool).await?;
        Ok(serde_json::from_str(&spec.ok_or_else(|| FarmError::NotFound(format!("spec {}", campaign_id.0)))?)?)
    }
}

impl WriteTransaction {
    async fn submit_campaign(&mut self, request: &SubmissionRequest) -> Result<Receipt, FarmError> {
        let campaign_id = self.find_or_create_campaign(request).await?;
        let receipt = self.activate_submission(SubmissionId(self.revision), campaign_id, request).await?;
        self.apply_failure_limits(campaign_id).await?;
        Ok(receipt)
    }

    /// Resumes the campaign's submission with the same seeds, or creates one with `new_id`.
    pub(super) async fn activate_submission(
        &mut self,
        new_id: SubmissionId,
        campaign_id: CampaignId,
        request: &SubmissionRequest,
    ) -> Result<Receipt, FarmError> {
        let [first_seed, last_seed] = [request.seeds.first(), request.seeds.last()].map(encode_seed);
        let query = sqlx::query_as(
            "SELECT COUNT(*), COUNT(failure_kind) FROM verdicts WHERE campaign_id = $1 AND seed BETWEEN $2 AND $3",
        );
        let (verdict_count, failed_count): (i64, i64) =
            query.bind(campaign_id.0).bind(&first_seed).bind(&last_seed).fetch_one(&mut *self.connection).await?;
        let id: i64 = sqlx::query_scalar(
            "INSERT INTO submissions (id, campaign_id, first_seed, last_seed, next_seed, state, test, submitted_at_ms,
                                      hang_timeout_ms, max_failure_count, passed_count, failed_count)
             VALUES ($1, $2, $3, $4, $3, 'active', $5, $6, $7, $8, $9, $10)
             ON CONFLICT (campaign_id, first_seed, last_seed) DO UPDATE SET state = 'active', stop_reason = NULL,
                 stopped_at_ms = NULL, hang_timeout_ms = $7, max_failure_count = $8, passed_count = $9, failed_count = $10
             RETURNING id",
        )
        .bind(new_id.0)
        .bind(campaign_id.0)
        .bind(first_seed)
        .bind(last_seed)
        .bind(encode_text(&request.spec.test))
        .bind(self.now_ms)
        .bind(request.hang_timeout.as_millis() as i64)
        .bind(request.max_failure_count.map(|count| i64::from(count.get())))
        .bind(verdict_count - failed_count)
        .bind(failed_count)
        .fetch_one(&mut *self.connection)
        .await?;
        for sql in [
            // A submission with an overlapping range can have decided some of the seeds.
            "DELETE FROM jobs WHERE submission_id = $1 AND EXISTS (SELECT 1 FROM verdicts WHERE verdicts.seed = jobs.seed
             AND campaign_id = (SELECT campaign_id FROM submissions WHERE id = $1))",
            "UPDATE jobs SET failed_workers = '[]', last_error = NULL, available_at_ms = COALESCE(available_at_ms, 0)
             WHERE submission_id = $1",
            "DELETE FROM worker_failures WHERE submission_id = $1",
            "DELETE FROM mismatches WHERE submission_id = $1",
        ] {
            sqlx::query(sql).bind(id).execute(&mut *self.connection).await?;
        }
        let submission = Submission { id: SubmissionId(id), campaign_id, seeds: request.seeds };
        Ok(Receipt { submission, resumed_count: verdict_count as u64 })
    }

    async fn find_or_create_campaign(&mut self, request: &SubmissionRequest) -> Result<CampaignId, FarmError> {
        if !request.is_fresh {
            // Verdicts that were verified at a lower rate do not answer this request, nor does a hang under a shorter
            // timeout. An active submission on a farm keeps its rate.
            let existing_id = sqlx::query_scalar(
                "UPDATE campaigns SET verification_ppm = CASE WHEN EXISTS (
                     SELECT 1 FROM submissions JOIN receipts ON submission_id = submissions.id
                     WHERE campaign_id = campaigns.id AND state = 'active'
                 ) THEN verification_ppm ELSE $1 END
                 WHERE verification_ppm >= $1 AND id = (SELECT MAX(id) FROM campaigns WHERE spec_digest = $2)
                 AND NOT EXISTS (
                     SELECT 1 FROM submissions JOIN verdicts ON verdicts.campaign_id = submissions.campaign_id
                     WHERE submissions.campaign_id = campaigns.id AND hang_timeout_ms < $3
                     AND seed BETWEEN first_seed AND last_seed AND failure_kind = 'hang'
                 )
                 RETURNING id",
            )
            .bind(i64::from(request.verification_rate.parts_per_million))
            .bind(request.spec.compute_digest())
            .bind(request.hang_timeout.as_millis() as i64)
            .fetch_optional(&mut *self.connection)
            .await?;
            if let Some(id) = existing_id {
                return Ok(CampaignId(id));
            }
        }
        self.insert_campaign(CampaignId(self.revision), request).await?;
        Ok(CampaignId(self.revision))
    }

    pub(super) async fn insert_campaign(
        &mut self,
        id: CampaignId,
        request: &SubmissionRequest,
    ) -> Result<(), FarmError> {
        sqlx::query(
            "INSERT INTO campaigns (id, spec_digest, spec, verification_ppm, created_at_ms, build_id)
             VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT (id) DO NOTHING",
        )
        .bind(id.0)
        .bind(request.spec.compute_digest())
        .bind(serde_json::to_string(&request.spec)?)
        .bind(i64::from(request.verification_rate.parts_per_million))
        .bind(self.now_ms)
        .bind(request.spec.build_id.to_string())
        .execute(&mut *self.connection)
        .await?;
        Ok(())
    }

    /// Stops the campaign's submissions that have reached their `max_failure_count`.
    pub(super) async fn apply_failure_limits(&mut self, campaign_id: CampaignId) -> Result<(), FarmError> {
        let query = sqlx::query_as::<_, (i64, i64)>(
            "SELECT id, max_failure_count FROM submissions
             WHERE campaign_id = $1 AND state = 'active' AND failed_count >= max_failure_count",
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
    ) -> Result<(), FarmError> {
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
    ) -> Result<(), FarmError> {
        sqlx::query(
            "UPDATE submissions SET state = $1, stop_reason = $2, stopped_at_ms = $3 WHERE id = $4 AND state = 'active'",
        )
        .bind(state.to_string())
        .bind(reason.map(encode_text))
        .bind(self.now_ms)
        .bind(id.0)
        .execute(&mut *self.connection)
        .await?;
        self.revoke_leases(id).await
    }

    async fn revoke_leases(&mut self, id: SubmissionId) -> Result<(), FarmError> {
        let query = sqlx::query(
            "UPDATE jobs SET fencing_token = NULL, duplicate_token = NULL, available_at_ms = 0
             WHERE submission_id = $1 AND fencing_token IS NOT NULL",
        );
        query.bind(id.0).execute(&mut *self.connection).await?;
        Ok(())
    }
}
