//! The choice of the result set whose verdicts answer a request.
//!
//! A campaign's result must depend only on its own options. A request that would change those of an active
//! campaign therefore gets a result set that is not shared, and that only an equal request resumes.

use super::WriteTransaction;
use super::overlap::SubmissionError;
use super::sql::{decode_seed, encode_seed, implement_from_row};
use crate::{CampaignError, CampaignRequest, CampaignSpec, ResultSetId};
use relaysim_scheduler::{Campaign, CampaignOptions};

struct ExistingCampaign {
    result_set_id: i64,
    is_shared: i64,
    /// The number of campaigns, including deleted ones, whose later shared result sets have replaced its own.
    superseding_count: i64,
    /// That of its result set, which can be lower than its own.
    verification_ppm: i64,
    first_seed: String,
    last_seed: String,
    hang_timeout_ms: i64,
    run_timeout_ms: Option<i64>,
    max_failure_count: Option<i64>,
    known_failures: Option<String>,
    /// The number of farm requests for it, or 0 if it is not active. A killed local command leaves its own active.
    active_request_count: i64,
}

implement_from_row!(ExistingCampaign {
    columns: [
        result_set_id,
        is_shared,
        superseding_count,
        verification_ppm,
        first_seed,
        last_seed,
        hang_timeout_ms,
        run_timeout_ms,
        max_failure_count,
        known_failures,
        active_request_count
    ],
});

impl ExistingCampaign {
    fn has_seeds(&self, request: &CampaignRequest) -> bool {
        self.first_seed == encode_seed(request.seeds.first()) && self.last_seed == encode_seed(request.seeds.last())
    }

    /// Returns whether adding `request` to the result set changes neither this campaign's limits nor its verdicts.
    fn is_compatible(&self, request: &CampaignRequest) -> bool {
        let has_limits = self.max_failure_count == request.max_failure_count.map(|count| count.get().into())
            && self.known_failures == super::campaigns::encode_known_failures(&request.known_failures);
        self.hang_timeout_ms == request.hang_timeout.as_millis() as i64
            && self.run_timeout_ms == request.run_timeout.map(|timeout| timeout.as_millis() as i64)
            && (has_limits || !self.has_seeds(request))
    }
}

impl WriteTransaction {
    pub(super) async fn find_or_create_result_set(
        &mut self,
        request: &CampaignRequest,
    ) -> Result<ResultSetId, SubmissionError> {
        let campaigns = if request.is_fresh { Vec::new() } else { self.load_resumable_campaigns(request).await? };
        let verification_ppm = i64::from(request.verification_rate.parts_per_million);
        let accepts_other_seeds = |campaign: &&ExistingCampaign| {
            campaign.is_shared == 1 && campaign.superseding_count == 0 && campaign.verification_ppm >= verification_ppm
        };
        let equal_campaigns = campaigns.iter().filter(|campaign| {
            (!accepts_other_seeds(campaign) || campaign.active_request_count > 0)
                && campaign.has_seeds(request)
                && campaign.is_compatible(request)
        });
        for campaign in Vec::from_iter(equal_campaigns) {
            // An active campaign passed this check when it started, and no shorter timeout has joined it since.
            let id = ResultSetId(campaign.result_set_id);
            let is_compatible = campaigns
                .iter()
                .filter(|other| other.result_set_id == id.0 && other.active_request_count > 0)
                .all(|other| other.is_compatible(request));
            if campaign.active_request_count > 0
                || (is_compatible && !self.has_hang_with_shorter_timeout(id, request).await?)
            {
                return Ok(id);
            }
        }
        let shared_campaigns = || campaigns.iter().filter(accepts_other_seeds);
        let active_campaigns = || shared_campaigns().filter(|campaign| campaign.active_request_count > 0);
        let is_compatible = active_campaigns().all(|campaign| campaign.is_compatible(request));
        let shared_id = shared_campaigns().next().map(|campaign| ResultSetId(campaign.result_set_id));
        if let Some(id) = shared_id
            && is_compatible
            && !self.has_hang_with_shorter_timeout(id, request).await?
            && (active_campaigns().next().is_some() || self.lower_verification_rate(id, request).await?)
        {
            return Ok(id);
        }
        self.insert_result_set(
            ResultSetId(self.revision),
            &request.spec,
            verification_ppm as u32,
            [is_compatible, request.is_fresh],
        )
        .await?;
        Ok(ResultSetId(self.revision))
    }

    /// Returns whether `request` can use the result set. The lower rate ends the resumption of incomplete campaigns, so
    /// it does not apply to one that `request` does not cover, unless `request` both reuses and adds verdicts.
    async fn lower_verification_rate(
        &mut self,
        id: ResultSetId,
        request: &CampaignRequest,
    ) -> Result<bool, SubmissionError> {
        let verification_ppm = i64::from(request.verification_rate.parts_per_million);
        let [request_first_seed, request_last_seed] = [request.seeds.first(), request.seeds.last()].map(encode_seed);
        let query = sqlx::query_as::<_, (i64, String, String, i64, i64)>(
            "SELECT campaigns.id, first_seed, last_seed, passed_count + failed_count, verification_ppm
             FROM campaigns JOIN result_sets ON result_sets.id = result_set_id
             WHERE result_set_id = $1 AND verification_ppm > $2 AND completed_ppm IS NULL",
        );
        let rows = query.bind(id.0).bind(verification_ppm).fetch_all(&mut *self.connection).await?;
        let (mut complete_campaigns, mut has_uncovered_campaign) = (Vec::new(), false);
        for (campaign_id, first_seed, last_seed, verdict_count, completed_ppm) in rows {
            if verdict_count as u64 > decode_seed(&last_seed)? - decode_seed(&first_seed)? {
                complete_campaigns.push((campaign_id, completed_ppm));
            } else if verdict_count > 0 {
                has_uncovered_campaign |= first_seed < request_first_seed || last_seed > request_last_seed;
            }
        }
        if has_uncovered_campaign {
            let mut campaign = Campaign::new(CampaignOptions::new(Default::default(), request.seeds));
            self.count_existing_verdicts(id, &mut campaign).await?;
            let verdict_count = campaign.passed_count + campaign.failed_count;
            if verdict_count == 0 || verdict_count as u128 == request.seeds.count_seeds() {
                return Ok(verdict_count > 0);
            }
        }
        for (campaign_id, completed_ppm) in complete_campaigns {
            let query = sqlx::query("UPDATE campaigns SET completed_ppm = $1 WHERE id = $2");
            query.bind(completed_ppm).bind(campaign_id).execute(&mut *self.connection).await?;
        }
        let query = sqlx::query("UPDATE result_sets SET verification_ppm = $1 WHERE id = $2");
        query.bind(verification_ppm).bind(id.0).execute(&mut *self.connection).await?;
        Ok(true)
    }

    /// Returns the spec's campaigns that are active, or whose seeds no later shared result set has requested. Verdicts
    /// that were verified at a lower rate do not answer `request`.
    async fn load_resumable_campaigns(
        &mut self,
        request: &CampaignRequest,
    ) -> Result<Vec<ExistingCampaign>, CampaignError> {
        let query = sqlx::query_as(
            "WITH shared_ranges (later_id, later_first_seed, later_last_seed) AS (
                 SELECT result_set_id, first_seed, last_seed FROM campaigns JOIN result_sets ON result_sets.id = result_set_id
                 WHERE spec_digest = $1 AND is_shared = 1
                 UNION ALL SELECT result_set_id, first_seed, last_seed FROM pruned_campaigns
                 WHERE spec_digest = $1 AND is_shared = 1
             )
             SELECT result_set_id, is_shared, first_seed, last_seed, hang_timeout_ms, run_timeout_ms,
                 max_failure_count, known_failures, verification_ppm,
                 (SELECT COUNT(*) FROM shared_ranges WHERE later_id > result_set_id) AS superseding_count,
                 (SELECT COUNT(*) FROM receipts WHERE state = 'active' AND campaign_id = campaigns.id) AS active_request_count
             FROM campaigns JOIN result_sets ON result_sets.id = result_set_id
             WHERE spec_digest = $1 AND COALESCE(completed_ppm, verification_ppm) >= $2 AND has_pruned_passes = 0
             AND (EXISTS (SELECT 1 FROM receipts WHERE state = 'active' AND campaign_id = campaigns.id) OR NOT EXISTS (
                 SELECT 1 FROM shared_ranges
                 WHERE later_id > result_set_id AND later_first_seed <= first_seed AND later_last_seed >= last_seed
             ))
             ORDER BY state = 'active' DESC, result_set_id DESC",
        );
        let query =
            query.bind(request.spec.compute_digest()).bind(i64::from(request.verification_rate.parts_per_million));
        Ok(query.fetch_all(&mut *self.connection).await?)
    }

    async fn has_hang_with_shorter_timeout(
        &mut self,
        id: ResultSetId,
        request: &CampaignRequest,
    ) -> Result<bool, CampaignError> {
        let query = sqlx::query(
            "SELECT 1 FROM campaigns JOIN batches AS hangs ON hangs.result_set_id = campaigns.result_set_id
             WHERE campaigns.result_set_id = $1 AND hang_timeout_ms < $2 AND failure_kind IS NOT NULL AND failure_kind = 'hang'
             AND hangs.first_seed BETWEEN campaigns.first_seed AND campaigns.last_seed AND hangs.first_seed BETWEEN $3 AND $4 LIMIT 1",
        );
        let query = query.bind(id.0).bind(request.hang_timeout.as_millis() as i64);
        let query = query.bind(encode_seed(request.seeds.first())).bind(encode_seed(request.seeds.last()));
        Ok(query.fetch_optional(&mut *self.connection).await?.is_some())
    }

    /// The flags are `is_shared` and `is_fresh`.
    pub(super) async fn insert_result_set(
        &mut self,
        id: ResultSetId,
        spec: &CampaignSpec,
        verification_ppm: u32,
        [is_shared, is_fresh]: [bool; 2],
    ) -> Result<(), CampaignError> {
        sqlx::query(
            "INSERT INTO result_sets (id, spec_digest, spec, verification_ppm, created_at_ms, build_id, is_shared, is_fresh,
                                      has_trials)
             VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)
             ON CONFLICT (id) DO NOTHING",
        )
        .bind(id.0)
        .bind(spec.compute_digest())
        .bind(serde_json::to_string(spec)?)
        .bind(i64::from(verification_ppm))
        .bind(self.now_ms)
        .bind(spec.build_id.to_string())
        .bind(i64::from(is_shared))
        .bind(i64::from(is_fresh))
        .bind(i64::from(spec.trials_digest.is_some()))
        .execute(&mut *self.connection)
        .await?;
        Ok(())
    }
}
