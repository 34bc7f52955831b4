//! The life cycle of campaigns and submissions.
//!
//! A submission is `active`, `finished` (each seed has a verdict or is abandoned) or `rejected` (a usage error).
//! Submitting it again makes it `active`.

use super::sql::{decode_seed, encode_seed, encode_text};
use super::{Ledger, WriteTransaction};
use crate::{CampaignId, CampaignSpec, FarmError, Submission, SubmissionId, SubmissionRequest};
use serde::{Deserialize, Serialize};

/// A seed that is no longer retried. It has no verdict, and runs again when its submission is repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbandonedSeed {
    /// The seed.
    pub seed: u64,
    /// The number of failed attempts and expired leases.
    pub attempt_count: u64,
    /// The error of the last attempt.
    pub last_error: String,
}

/// The state of a submission, apart from its verdicts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionStatus {
    /// Whether seeds remain to be run.
    pub is_active: bool,
    /// The usage error that stopped the submission.
    pub usage_error: Option<String>,
    /// The seeds that are no longer retried, in ascending order.
    pub abandoned_seeds: Vec<AbandonedSeed>,
}

impl Ledger {
    /// Creates or resumes the submission that `request` describes. Abandoned seeds get new attempts.
    pub async fn submit_campaign(&self, request: &SubmissionRequest) -> Result<Submission, FarmError> {
        let mut transaction = self.begin_write().await?;
        let campaign_id = transaction.find_or_create_campaign(request).await?;
        let id: i64 = sqlx::query_scalar(
            "INSERT INTO submissions (id, campaign_id, first_seed, last_seed, next_seed, state)
             VALUES ($1, $2, $3, $4, $3, 'active')
             ON CONFLICT (campaign_id, first_seed, last_seed) DO UPDATE SET state = 'active', usage_error = NULL
             RETURNING id",
        )
        .bind(transaction.revision)
        .bind(campaign_id.0)
        .bind(encode_seed(request.seeds.first()))
        .bind(encode_seed(request.seeds.last()))
        .fetch_one(&mut *transaction.connection)
        .await?;
        // A submission with an overlapping range can have decided some of the seeds.
        sqlx::query(
            "DELETE FROM jobs WHERE submission_id = $1
             AND EXISTS (SELECT 1 FROM verdicts WHERE campaign_id = $2 AND verdicts.seed = jobs.seed)",
        )
        .bind(id)
        .bind(campaign_id.0)
        .execute(&mut *transaction.connection)
        .await?;
        sqlx::query(
            "UPDATE jobs SET failed_attempt_count = 0, available_at_ms = COALESCE(available_at_ms, 0)
             WHERE submission_id = $1",
        )
        .bind(id)
        .execute(&mut *transaction.connection)
        .await?;
        transaction.connection.commit().await?;
        Ok(Submission { id: SubmissionId(id), campaign_id, seeds: request.seeds })
    }

    /// Ends every lease of a submission without waiting for its expiry, for a caller that knows the holders are dead.
    pub async fn revoke_leases(&self, submission_id: SubmissionId) -> Result<(), FarmError> {
        let mut transaction = self.begin_write().await?;
        sqlx::query(
            "UPDATE jobs SET fencing_token = NULL, available_at_ms = 0
             WHERE submission_id = $1 AND fencing_token IS NOT NULL",
        )
        .bind(submission_id.0)
        .execute(&mut *transaction.connection)
        .await?;
        Ok(transaction.connection.commit().await?)
    }

    /// Returns the spec of an existing campaign.
    pub async fn read_spec(&self, campaign_id: CampaignId) -> Result<CampaignSpec, FarmError> {
        let query = sqlx::query_scalar("SELECT spec FROM campaigns WHERE id = $1").bind(campaign_id.0);
        let spec: String = query.fetch_one(&self.pool).await?;
        Ok(serde_json::from_str(&spec)?)
    }

    /// Returns the status of an existing submission.
    pub async fn read_status(&self, submission_id: SubmissionId) -> Result<SubmissionStatus, FarmError> {
        let query = sqlx::query_as("SELECT state, usage_error FROM submissions WHERE id = $1").bind(submission_id.0);
        let (state, usage_error): (String, Option<String>) = query.fetch_one(&self.pool).await?;
        let rows: Vec<(String, i64, String)> = sqlx::query_as(
            "SELECT seed, failed_attempt_count, last_error FROM jobs
             WHERE submission_id = $1 AND available_at_ms IS NULL ORDER BY seed",
        )
        .bind(submission_id.0)
        .fetch_all(&self.pool)
        .await?;
        let mut abandoned_seeds = Vec::new();
        for (seed, attempt_count, last_error) in rows {
            let attempt_count = attempt_count as u64;
            abandoned_seeds.push(AbandonedSeed { seed: decode_seed(&seed)?, attempt_count, last_error });
        }
        Ok(SubmissionStatus { is_active: state == "active", usage_error, abandoned_seeds })
    }
}

impl WriteTransaction {
    async fn find_or_create_campaign(&mut self, request: &SubmissionRequest) -> Result<CampaignId, FarmError> {
        let spec = serde_json::to_string(&request.spec)?;
        let spec_digest = request.spec.compute_digest();
        let verification_ppm = i64::from(request.verification_rate.parts_per_million);
        if !request.is_fresh {
            // Verdicts that were verified at a lower rate do not answer this request.
            let existing_id = sqlx::query_scalar(
                "UPDATE campaigns SET verification_ppm = $1
                 WHERE verification_ppm >= $1 AND id = (SELECT MAX(id) FROM campaigns WHERE spec_digest = $2)
                 RETURNING id",
            )
            .bind(verification_ppm)
            .bind(&spec_digest)
            .fetch_optional(&mut *self.connection)
            .await?;
            if let Some(id) = existing_id {
                return Ok(CampaignId(id));
            }
        }
        sqlx::query(
            "INSERT INTO campaigns (id, spec_digest, spec, verification_ppm, created_at_ms)
             VALUES ($1, $2, $3, $4, $5)",
        )
        .bind(self.revision)
        .bind(spec_digest)
        .bind(spec)
        .bind(verification_ppm)
        .bind(self.now_ms)
        .execute(&mut *self.connection)
        .await?;
        Ok(CampaignId(self.revision))
    }

    pub(super) async fn reject_submission(&mut self, id: SubmissionId, usage_error: &str) -> Result<(), FarmError> {
        sqlx::query("UPDATE submissions SET state = 'rejected', usage_error = $1 WHERE id = $2 AND state = 'active'")
            .bind(encode_text(usage_error))
            .bind(id.0)
            .execute(&mut *self.connection)
            .await?;
        Ok(())
    }

    /// Finishes a submission without new seeds if only abandoned jobs remain. Returns whether it did.
    pub(super) async fn try_finish_submission(&mut self, id: SubmissionId) -> Result<bool, FarmError> {
        let result = sqlx::query(
            "UPDATE submissions SET state = 'finished' WHERE id = $1
             AND NOT EXISTS (SELECT 1 FROM jobs WHERE submission_id = $1 AND available_at_ms IS NOT NULL)",
        )
        .bind(id.0)
        .execute(&mut *self.connection)
        .await?;
        Ok(result.rows_affected() == 1)
    }
}
