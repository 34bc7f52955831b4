//! The creation of campaigns. Requesting a stopped campaign again makes it active.

use super::overlap::SubmissionError;
use super::sql::{encode_seed, encode_text};
use super::{Ledger, WriteTransaction};
use crate::{
    CampaignError, CampaignId, CampaignKey, CampaignRequest, CampaignSpec, EncodedTrial, ResultSetId, VerificationRate,
};
use relaysim_report::KnownFailures;
use relaysim_scheduler::{Campaign, CampaignOptions, CampaignState, ResultSet, ResultSetOptions, SeedSet};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The rate at which a worker downloads, decompresses and verifies a compressed build (journal/range-scheduler.md).
const DOWNLOAD_BYTES_PER_SECOND: f64 = 12e6;

/// A farm's answer to a [`CampaignRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionResponse {
    /// The new or resumed campaign.
    #[serde(rename = "submission")]
    pub campaign: CampaignKey,
    /// The number of its seeds that already had a verdict.
    pub resumed_count: u64,
}

/// Returns the column `known_failures`.
pub(super) fn encode_known_failures(known_failures: &KnownFailures) -> Option<String> {
    (!known_failures.causes.is_empty()).then(|| serde_json::json!(known_failures).to_string())
}

impl Ledger {
    /// Creates or resumes the campaign that `request` describes. Abandoned seeds get new attempts.
    pub async fn submit_campaign(&self, request: &CampaignRequest) -> Result<CampaignKey, CampaignError> {
        loop {
            let transaction = self.begin_scheduler_write().await?;
            if let Some((transaction, response)) = self.try_submission(transaction, request, false).await? {
                return transaction.commit().await.map(|()| response.campaign);
            }
        }
    }

    /// Returns `None` if the submission must be repeated in a new transaction.
    async fn try_submission(
        &self,
        mut transaction: WriteTransaction,
        request: &CampaignRequest,
        is_farm: bool,
    ) -> Result<Option<(WriteTransaction, SubmissionResponse)>, CampaignError> {
        match transaction.submit_campaign(request, is_farm).await {
            Ok(response) => Ok(Some((transaction, response))),
            Err(SubmissionError::LargeOverlap(range)) => {
                transaction.rollback().await?;
                self.sum_range(&range).await.map(|()| None)
            }
            Err(SubmissionError::Other(error)) => Err(error),
        }
    }

    /// Like [`Self::submit_campaign`], for a registered build and with a canary. A repeated `idempotency_key` returns
    /// the first response and changes nothing.
    pub async fn submit_farm_campaign(
        &self,
        request: &CampaignRequest,
        idempotency_key: &str,
    ) -> Result<SubmissionResponse, CampaignError> {
        if request.spec.trials_digest.is_some() {
            return Err(CampaignError::InvalidInput("the spec of a campaign cannot have a trials_digest".into()));
        }
        self.submit_farm_request(request, &[], idempotency_key).await
    }

    /// Without `trials`, `request` is an ordinary campaign.
    pub(super) async fn submit_farm_request(
        &self,
        request: &CampaignRequest,
        trials: &[EncodedTrial],
        idempotency_key: &str,
    ) -> Result<SubmissionResponse, CampaignError> {
        // With the request in the key, a key that is reused for another request cannot return the wrong campaign.
        let key = blake3::hash(&serde_json::to_vec(&(idempotency_key, request))?).to_string();
        let (mut transaction, response) = loop {
            let mut transaction = self.begin_scheduler_write().await?;
            let query = sqlx::query_scalar::<_, String>("SELECT receipt FROM receipts WHERE idempotency_key = $1");
            if let Some(response) = query.bind(&key).fetch_optional(&mut *transaction.connection).await? {
                transaction.commit().await?;
                return Ok(serde_json::from_str(&response)?);
            }
            super::retention::query_build_prefix(&mut transaction.connection, request.spec.build_id).await?;
            if let Some(submission) = self.try_submission(transaction, request, true).await? {
                break submission;
            }
        };
        let CampaignKey { id, result_set_id, .. } = response.campaign;
        match trials {
            [] => transaction.start_canary(result_set_id, id).await?,
            _ => transaction.insert_trials(result_set_id, trials).await?,
        }
        transaction.get_scheduler().finish_campaigns();
        let query = sqlx::query("INSERT INTO receipts VALUES ($1, $2, $3)").bind(&key).bind(id.0);
        query.bind(serde_json::to_string(&response)?).execute(&mut *transaction.connection).await?;
        transaction.commit().await?;
        Ok(response)
    }

    /// Stops a campaign if it is active. Its verdicts remain.
    pub async fn cancel_campaign(&self, campaign: &CampaignKey) -> Result<(), CampaignError> {
        let mut transaction = self.begin_scheduler_write().await?;
        let (scheduler, reason) = (transaction.load_scheduler().await?, Some("the campaign was cancelled".into()));
        scheduler.stop_campaign(campaign.result_set_id, campaign.id, CampaignState::Cancelled, reason);
        transaction.commit().await
    }

    /// Ends every lease of a result set without waiting for its expiry, for a caller that knows the holders are dead.
    pub async fn revoke_leases(&self, id: ResultSetId) -> Result<(), CampaignError> {
        let mut transaction = self.begin_scheduler_write().await?;
        let scheduler = transaction.load_scheduler().await?;
        for (_, campaign_id) in
            scheduler.find_active_campaigns(|_, _| true).into_iter().filter(|(set_id, _)| *set_id == id)
        {
            scheduler.end_leases(id, campaign_id);
        }
        transaction.commit().await
    }

    /// Returns the spec of a result set.
    pub async fn read_spec(&self, id: ResultSetId) -> Result<CampaignSpec, CampaignError> {
        query_spec(&mut *self.pool.acquire().await?, id).await
    }
}

/// Fails if the stored spec does not have the stored digest.
async fn query_spec(connection: &mut sqlx::AnyConnection, id: ResultSetId) -> Result<CampaignSpec, CampaignError> {
    let name = format!("spec {}", id.0);
    let query = sqlx::query_as("SELECT spec, spec_digest FROM result_sets WHERE id = $1 AND spec_digest <> ''");
    let row: Option<(String, String)> = query.bind(id.0).fetch_optional(connection).await?;
    let Some((text, digest)) = row else { return Err(CampaignError::NotFound(name)) };
    let spec: CampaignSpec = serde_json::from_str(&text)?;
    if spec.compute_digest() != digest {
        return Err(CampaignError::InconsistentLedger(format!("{name} does not have its digest, {digest}")));
    }
    Ok(spec)
}

impl WriteTransaction {
    /// Submits `request` to a farm, in a new result set.
    pub(super) async fn submit_fresh_campaign(
        &mut self,
        request: CampaignRequest,
    ) -> Result<SubmissionResponse, CampaignError> {
        self.submit_campaign(&CampaignRequest { is_fresh: true, ..request }, true).await.map_err(|error| match error {
            SubmissionError::LargeOverlap(_) => unreachable!("a new result set has no verdicts"),
            SubmissionError::Other(error) => error,
        })
    }

    async fn submit_campaign(
        &mut self,
        request: &CampaignRequest,
        is_farm: bool,
    ) -> Result<SubmissionResponse, SubmissionError> {
        let set_id = self.find_or_create_result_set(request).await?;
        query_spec(&mut self.connection, set_id).await?;
        let query = sqlx::query_as(
            "SELECT verification_ppm, COALESCE(byte_count, 0) FROM result_sets LEFT JOIN builds ON builds.id = build_id
             WHERE result_sets.id = $1",
        );
        let (verification_ppm, build_bytes): (i64, i64) = query.bind(set_id.0).fetch_one(&mut *self.connection).await?;
        let has_trials = request.spec.trials_digest.is_some();
        let options = ResultSetOptions {
            spec_digest: request.spec.compute_digest(),
            build_id: request.spec.build_id,
            download_time: Duration::from_secs_f64(build_bytes as f64 / DOWNLOAD_BYTES_PER_SECOND),
            // The jobs of a local worker are runs, and those of a farm's worker are cores.
            shard_count: match request.spec.get_diagnosis_id() {
                Some(_) => 0,
                None if is_farm => request.spec.shard_count.get() as u32,
                None => 1,
            },
            verification_rate: (!has_trials).then_some(VerificationRate { parts_per_million: verification_ppm as u32 }),
            hang_timeout: request.hang_timeout,
            run_timeout: request.run_timeout,
        };
        let mut campaign = Campaign::new(CampaignOptions {
            seeds: request.seeds,
            command_id: request.get_command_id().into(),
            priority: request.priority,
            max_failure_count: request.max_failure_count,
            stops_if_most_fail: is_farm && !has_trials,
            known_failures: request.known_failures.clone(),
            canary_of: None,
        });
        // A rollback keeps the cached scheduler only until that is loaded.
        let totals = self.count_existing_verdicts(set_id, &mut campaign).await?;
        self.delete_partial_totals(set_id, request.seeds).await?;
        if set_id.0 == self.revision {
            self.load_scheduler().await?.insert_result_set(set_id, ResultSet::new(options.clone(), SeedSet::default()));
        } else if !self.activate_result_set(set_id).await? {
            let message = format!("its scheduler lacks the result set {}", set_id.0);
            return Err(CampaignError::InconsistentLedger(message).into());
        }

        let resumed_count = campaign.passed_count + campaign.failed_count;
        let id;
        (id, campaign.canary_bundle_key) = self.upsert_campaign(set_id, request, resumed_count).await?;
        self.replace_totals(vec![(id, totals)]).await?;
        if !has_trials {
            self.append_to_history(id, &request.spec).await?;
        }
        self.get_scheduler().start_campaign(set_id, options, id, campaign);
        Ok(SubmissionResponse {
            campaign: CampaignKey { id, result_set_id: set_id, seeds: request.seeds },
            resumed_count,
        })
    }

    /// Returns the ID and the canary's bundle of the result set's campaign with the seeds of `request`.
    async fn upsert_campaign(
        &mut self,
        set_id: ResultSetId,
        request: &CampaignRequest,
        resumed_count: u64,
    ) -> Result<(CampaignId, Option<String>), CampaignError> {
        let (id, canary_bundle_key) = sqlx::query_as(
            "INSERT INTO campaigns (id, result_set_id, first_seed, last_seed, state, test, submitted_at_ms, requested_at_ms,
                                    hang_timeout_ms, max_failure_count, run_timeout_ms, known_failures, resumed_count)
             VALUES ($1, $2, $3, $4, 'active', $5, $6, $6, $7, $8, $9, $10, $11)
             ON CONFLICT (result_set_id, first_seed, last_seed) DO UPDATE SET requested_at_ms = $6, hang_timeout_ms = $7,
                 max_failure_count = $8, run_timeout_ms = $9, known_failures = $10, resumed_count = $11,
                 stopped_at_ms = CASE WHEN $12 = 1 THEN campaigns.stopped_at_ms END
             RETURNING id, canary_bundle_key",
        )
        .bind(self.revision)
        .bind(set_id.0)
        .bind(encode_seed(request.seeds.first()))
        .bind(encode_seed(request.seeds.last()))
        .bind(encode_text(&request.spec.test))
        .bind(self.now_ms)
        .bind(request.hang_timeout.as_millis() as i64)
        .bind(request.max_failure_count.map(|count| i64::from(count.get())))
        .bind(request.run_timeout.map(|timeout| timeout.as_millis() as i64))
        .bind(encode_known_failures(&request.known_failures))
        .bind(resumed_count as i64)
        // A campaign with nothing left to run keeps its duration.
        .bind(i64::from(u128::from(resumed_count) == request.seeds.count_seeds()))
        .fetch_one(&mut *self.connection)
        .await?;
        Ok((CampaignId(id), canary_bundle_key))
    }
}
