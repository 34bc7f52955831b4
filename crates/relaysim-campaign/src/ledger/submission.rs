//! The creation of submissions. Submitting a stopped submission again makes it active.

use super::sql::{encode_seed, encode_text};
use super::{Ledger, SubmissionState, WriteTransaction};
use crate::{CampaignError, CampaignId, CampaignSpec, Submission, SubmissionId, SubmissionRequest};
use serde::{Deserialize, Serialize};

/// A farm's answer to a [`SubmissionRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionResponse {
    /// The new or resumed submission.
    pub submission: Submission,
    /// The number of its seeds that already had a verdict.
    pub resumed_count: u64,
}

impl Ledger {
    /// Creates or resumes the submission that `request` describes. Abandoned seeds get new attempts.
    pub async fn submit_campaign(&self, request: &SubmissionRequest) -> Result<Submission, CampaignError> {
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
    ) -> Result<SubmissionResponse, CampaignError> {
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
                let query = sqlx::query(
                    "SELECT 1 FROM jobs WHERE submission_id = $1 UNION ALL
                                         SELECT 1 FROM revoked_leases WHERE submission_id = $1 LIMIT 1",
                );
                let has_pending_seed = query.bind(id.0).fetch_optional(&mut *transaction.connection).await?.is_some();
                if !has_pending_canary
                    && !has_pending_seed
                    && u128::from(receipt.resumed_count) == request.seeds.count_seeds()
                    && !transaction.has_overlapping_execution(id, receipt.submission.campaign_id.0).await?
                {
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
    pub async fn cancel_submission(&self, id: SubmissionId) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        transaction.stop_submission(id, SubmissionState::Cancelled, Some("the campaign was cancelled")).await?;
        transaction.commit().await
    }

    /// Ends every lease of a submission without waiting for its expiry, for a caller that knows the holders are dead.
    pub async fn revoke_leases(&self, submission_id: SubmissionId) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        transaction.revoke_leases(submission_id).await?;
        transaction.commit().await
    }

    /// Returns the spec of a campaign.
    pub async fn read_spec(&self, campaign_id: CampaignId) -> Result<CampaignSpec, CampaignError> {
        query_spec(&mut *self.pool.acquire().await?, campaign_id).await
    }
}

/// Fails if the stored spec does not have the stored digest.
async fn query_spec(
    connection: &mut sqlx::AnyConnection,
    campaign_id: CampaignId,
) -> Result<CampaignSpec, CampaignError> {
    let name = format!("spec {}", campaign_id.0);
    let query = sqlx::query_as("SELECT spec, spec_digest FROM campaigns WHERE id = $1 AND spec_digest <> ''");
    let row: Option<(String, String)> = query.bind(campaign_id.0).fetch_optional(connection).await?;
    let Some((text, digest)) = row else { return Err(CampaignError::NotFound(name)) };
    let spec: CampaignSpec = serde_json::from_str(&text)?;
    if spec.compute_digest() != digest {
        return Err(CampaignError::InconsistentLedger(format!("{name} does not have its digest, {digest}")));
    }
    Ok(spec)
}

impl WriteTransaction {
    async fn submit_campaign(&mut self, request: &SubmissionRequest) -> Result<SubmissionResponse, CampaignError> {
        let campaign_id = self.find_or_create_campaign(request).await?;
        query_spec(&mut self.connection, campaign_id).await?;
        let receipt = self.activate_submission(SubmissionId(self.revision), campaign_id, request).await?;
        self.adopt_audits(receipt.submission.id).await?;
        self.compare_migrated_executions(receipt.submission.id).await?;
        self.append_to_history(receipt.submission.id, &request.spec).await?;
        self.set_known_failures(receipt.submission, &request.known_failures).await?;
        if u128::from(receipt.resumed_count) < request.seeds.count_seeds() {
            self.apply_failure_limits(campaign_id).await?;
        }
        Ok(receipt)
    }

    /// Resumes the campaign's submission with the same seeds, or creates one with `new_id`.
    pub(super) async fn activate_submission(
        &mut self,
        new_id: SubmissionId,
        campaign_id: CampaignId,
        request: &SubmissionRequest,
    ) -> Result<SubmissionResponse, CampaignError> {
        let [first_seed, last_seed] = [request.seeds.first(), request.seeds.last()].map(encode_seed);
        let query = sqlx::query_as(
            "SELECT COUNT(*), COUNT(failure_kind) FROM verdicts WHERE campaign_id = $1 AND seed BETWEEN $2 AND $3",
        );
        let (verdict_count, failed_count): (i64, i64) =
            query.bind(campaign_id.0).bind(&first_seed).bind(&last_seed).fetch_one(&mut *self.connection).await?;
        let expectations = self.merge_expectations(campaign_id, request.seeds, verdict_count).await?;
        // A command that attaches to an active submission takes over the others of that one's command.
        let query = sqlx::query(
            "UPDATE submissions SET command_id = $4 WHERE state = 'active' AND command_id =
             (SELECT command_id FROM submissions WHERE campaign_id = $1 AND first_seed = $2 AND last_seed = $3 AND state = 'active')",
        );
        let query = query.bind(campaign_id.0).bind(&first_seed).bind(&last_seed);
        query.bind(i64::from(request.get_command_id())).execute(&mut *self.connection).await?;
        let id: i64 = sqlx::query_scalar(
            "INSERT INTO submissions (id, campaign_id, first_seed, last_seed, next_seed, state, test, submitted_at_ms,
                                      hang_timeout_ms, max_failure_count, passed_count, failed_count, run_timeout_ms,
                                      command_id, expectations)
             VALUES ($1, $2, $3, $4, $3, 'active', $5, $6, $7, $8, $9, $10, $11, $12, $14)
             ON CONFLICT (campaign_id, first_seed, last_seed) DO UPDATE SET state = 'active', stop_reason = NULL,
                 hang_timeout_ms = $7, max_failure_count = $8, passed_count = $9, failed_count = $10, run_timeout_ms = $11,
                 command_id = $12, expectations = $14, has_expectations = 1,
                 stopped_at_ms = CASE WHEN $13 = 1 THEN submissions.stopped_at_ms END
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
        .bind(request.run_timeout.map(|timeout| timeout.as_millis() as i64))
        .bind(i64::from(request.get_command_id()))
        // A submission with nothing left to run keeps its duration.
        .bind(i64::from(verdict_count as u128 == request.seeds.count_seeds()))
        .bind(serde_json::to_string(&expectations)?)
        .fetch_one(&mut *self.connection)
        .await?;
        for sql in [
            // A submission with an overlapping range can have decided some of the seeds.
            "DELETE FROM jobs WHERE submission_id = $1 AND EXISTS (SELECT 1 FROM verdicts WHERE verdicts.seed = jobs.seed
             AND campaign_id = (SELECT campaign_id FROM submissions WHERE id = $1))
             AND lease_count = 0 AND is_audit = 0",
            "UPDATE jobs SET failed_workers = '[]', unhealthy_workers = '[]', last_error = NULL, has_usage_error = 0,
             timed_out_run = NULL, expired_leases = '[]',
             available_at_ms = COALESCE(available_at_ms, 0) WHERE submission_id = $1",
            "DELETE FROM worker_failures WHERE submission_id = $1",
            "DELETE FROM mismatches WHERE submission_id = $1",
        ] {
            sqlx::query(sql).bind(id).execute(&mut *self.connection).await?;
        }
        let submission = Submission { id: SubmissionId(id), campaign_id, seeds: request.seeds };
        Ok(SubmissionResponse { submission, resumed_count: verdict_count as u64 })
    }
}
