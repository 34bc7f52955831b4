//! The choice of the campaign whose verdicts answer a request.
//!
//! A submission's result must depend only on its own options. A request that would change those of an active
//! submission therefore gets a campaign that is not shared, and that only an equal request resumes.

use super::WriteTransaction;
use super::sql::{decode_seed, encode_seed, implement_from_row};
use crate::{CampaignError, CampaignId, SubmissionRequest};

struct ExistingSubmission {
    campaign_id: i64,
    is_shared: i64,
    /// The number of submissions, including deleted ones, whose later shared campaigns have replaced its own.
    superseding_count: i64,
    /// That of its campaign, which can be lower than its own.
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

implement_from_row!(ExistingSubmission {
    columns: [
        campaign_id,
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

impl ExistingSubmission {
    fn has_seeds(&self, request: &SubmissionRequest) -> bool {
        self.first_seed == encode_seed(request.seeds.first()) && self.last_seed == encode_seed(request.seeds.last())
    }

    /// Returns whether adding `request` to the campaign changes neither this submission's limits nor its verdicts.
    fn is_compatible(&self, request: &SubmissionRequest) -> bool {
        let has_limits = self.run_timeout_ms == request.run_timeout.map(|timeout| timeout.as_millis() as i64)
            && self.max_failure_count == request.max_failure_count.map(|count| count.get().into())
            && self.known_failures == super::known_failures::encode_known_failures(&request.known_failures);
        self.hang_timeout_ms == request.hang_timeout.as_millis() as i64 && (has_limits || !self.has_seeds(request))
    }
}

impl WriteTransaction {
    pub(super) async fn find_or_create_campaign(
        &mut self,
        request: &SubmissionRequest,
    ) -> Result<CampaignId, CampaignError> {
        let submissions = if request.is_fresh { Vec::new() } else { self.load_resumable_submissions(request).await? };
        let verification_ppm = i64::from(request.verification_rate.parts_per_million);
        let accepts_other_seeds = |submission: &&ExistingSubmission| {
            submission.is_shared == 1
                && submission.superseding_count == 0
                && submission.verification_ppm >= verification_ppm
        };
        let equal_submissions = submissions.iter().filter(|submission| {
            (!accepts_other_seeds(submission) || submission.active_request_count > 0)
                && submission.has_seeds(request)
                && submission.is_compatible(request)
        });
        for submission in Vec::from_iter(equal_submissions) {
            // An active submission passed this check when it started, and no shorter timeout has joined it since.
            let id = CampaignId(submission.campaign_id);
            let is_compatible = submissions
                .iter()
                .filter(|other| other.campaign_id == id.0 && other.active_request_count > 0)
                .all(|other| other.is_compatible(request));
            if submission.active_request_count > 0
                || (is_compatible && !self.has_hang_with_shorter_timeout(id, request).await?)
            {
                return Ok(id);
            }
        }
        let shared_submissions = || submissions.iter().filter(accepts_other_seeds);
        let active_submissions = || shared_submissions().filter(|submission| submission.active_request_count > 0);
        let is_compatible = active_submissions().all(|submission| submission.is_compatible(request));
        let shared_id = shared_submissions().next().map(|submission| CampaignId(submission.campaign_id));
        if let Some(id) = shared_id
            && is_compatible
            && !self.has_hang_with_shorter_timeout(id, request).await?
            && (active_submissions().next().is_some() || self.lower_verification_rate(id, request).await?)
        {
            return Ok(id);
        }
        self.insert_campaign(CampaignId(self.revision), request, is_compatible).await?;
        Ok(CampaignId(self.revision))
    }

    /// Returns whether `request` can use the campaign. The lower rate ends the resumption of incomplete submissions, so
    /// it does not apply to one that `request` does not cover, unless `request` both reuses and adds verdicts.
    async fn lower_verification_rate(
        &mut self,
        id: CampaignId,
        request: &SubmissionRequest,
    ) -> Result<bool, CampaignError> {
        let verification_ppm = i64::from(request.verification_rate.parts_per_million);
        let [request_first_seed, request_last_seed] = [request.seeds.first(), request.seeds.last()].map(encode_seed);
        let query = sqlx::query_as::<_, (i64, String, String, i64, i64)>(
            "SELECT submissions.id, first_seed, last_seed, passed_count + failed_count, verification_ppm
             FROM submissions JOIN campaigns ON campaigns.id = campaign_id
             WHERE campaign_id = $1 AND verification_ppm > $2 AND completed_ppm IS NULL",
        );
        let rows = query.bind(id.0).bind(verification_ppm).fetch_all(&mut *self.connection).await?;
        let (mut complete_submissions, mut has_uncovered_submission) = (Vec::new(), false);
        for (submission_id, first_seed, last_seed, verdict_count, completed_ppm) in rows {
            if verdict_count as u64 > decode_seed(&last_seed)? - decode_seed(&first_seed)? {
                complete_submissions.push((submission_id, completed_ppm));
            } else if verdict_count > 0 {
                has_uncovered_submission |= first_seed < request_first_seed || last_seed > request_last_seed;
            }
        }
        if has_uncovered_submission {
            let query =
                sqlx::query_scalar("SELECT COUNT(*) FROM verdicts WHERE campaign_id = $1 AND seed BETWEEN $2 AND $3");
            let query = query.bind(id.0).bind(request_first_seed).bind(request_last_seed);
            let verdict_count: i64 = query.fetch_one(&mut *self.connection).await?;
            if verdict_count == 0 || verdict_count as u128 == request.seeds.count_seeds() {
                return Ok(verdict_count > 0);
            }
        }
        for (submission_id, completed_ppm) in complete_submissions {
            let query = sqlx::query("UPDATE submissions SET completed_ppm = $1 WHERE id = $2");
            query.bind(completed_ppm).bind(submission_id).execute(&mut *self.connection).await?;
        }
        let query = sqlx::query("UPDATE campaigns SET verification_ppm = $1 WHERE id = $2");
        query.bind(verification_ppm).bind(id.0).execute(&mut *self.connection).await?;
        Ok(true)
    }

    /// Returns the spec's submissions that are active, or whose seeds no later shared campaign has requested. Verdicts
    /// that were verified at a lower rate do not answer `request`.
    async fn load_resumable_submissions(
        &mut self,
        request: &SubmissionRequest,
    ) -> Result<Vec<ExistingSubmission>, CampaignError> {
        let query = sqlx::query_as(
            "WITH shared_ranges (later_id, later_first_seed, later_last_seed) AS (
                 SELECT campaign_id, first_seed, last_seed FROM submissions JOIN campaigns ON campaigns.id = campaign_id
                 WHERE spec_digest = $1 AND is_shared = 1
                 UNION ALL SELECT campaign_id, first_seed, last_seed FROM pruned_submissions
                 WHERE spec_digest = $1 AND is_shared = 1
             )
             SELECT campaign_id, is_shared, first_seed, last_seed, hang_timeout_ms, run_timeout_ms,
                 max_failure_count, known_failures, verification_ppm,
                 (SELECT COUNT(*) FROM shared_ranges WHERE later_id > campaign_id) AS superseding_count,
                 (SELECT COUNT(*) FROM receipts WHERE state = 'active' AND submission_id = submissions.id) AS active_request_count
             FROM submissions JOIN campaigns ON campaigns.id = campaign_id
             WHERE spec_digest = $1 AND COALESCE(completed_ppm, verification_ppm) >= $2 AND has_pruned_passes = 0
             AND (EXISTS (SELECT 1 FROM receipts WHERE state = 'active' AND submission_id = submissions.id) OR NOT EXISTS (
                 SELECT 1 FROM shared_ranges
                 WHERE later_id > campaign_id AND later_first_seed <= first_seed AND later_last_seed >= last_seed
             ))
             ORDER BY state = 'active' DESC, campaign_id DESC",
        );
        let query =
            query.bind(request.spec.compute_digest()).bind(i64::from(request.verification_rate.parts_per_million));
        Ok(query.fetch_all(&mut *self.connection).await?)
    }

    async fn has_hang_with_shorter_timeout(
        &mut self,
        id: CampaignId,
        request: &SubmissionRequest,
    ) -> Result<bool, CampaignError> {
        let query = sqlx::query(
            "SELECT 1 FROM submissions JOIN verdicts ON verdicts.campaign_id = submissions.campaign_id
             WHERE submissions.campaign_id = $1 AND hang_timeout_ms < $2
             AND seed BETWEEN first_seed AND last_seed AND seed BETWEEN $3 AND $4 AND failure_kind = 'hang' LIMIT 1",
        );
        let query = query.bind(id.0).bind(request.hang_timeout.as_millis() as i64);
        let query = query.bind(encode_seed(request.seeds.first())).bind(encode_seed(request.seeds.last()));
        Ok(query.fetch_optional(&mut *self.connection).await?.is_some())
    }

    pub(super) async fn insert_campaign(
        &mut self,
        id: CampaignId,
        request: &SubmissionRequest,
        is_shared: bool,
    ) -> Result<(), CampaignError> {
        sqlx::query(
            "INSERT INTO campaigns (id, spec_digest, spec, verification_ppm, created_at_ms, build_id, is_shared, is_fresh)
             VALUES ($1, $2, $3, $4, $5, $6, $7, $8)
             ON CONFLICT (id) DO NOTHING",
        )
        .bind(id.0)
        .bind(request.spec.compute_digest())
        .bind(serde_json::to_string(&request.spec)?)
        .bind(i64::from(request.verification_rate.parts_per_million))
        .bind(self.now_ms)
        .bind(request.spec.build_id.to_string())
        .bind(i64::from(is_shared))
        .bind(i64::from(request.is_fresh))
        .execute(&mut *self.connection)
        .await?;
        Ok(())
    }
}
