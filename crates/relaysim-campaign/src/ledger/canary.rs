//! The seed that must fail. It is a hidden submission of a test that every build contains, so it takes the same path
//! as any failure: lease, execution, rerun, bundle and verdict. Its submission cannot finish before it.

use super::{Ledger, SubmissionState, WriteTransaction};
use crate::{CampaignError, CampaignId, CampaignSpec, SubmissionId, SubmissionRequest};
use relaysim_format::protocol::CANARY_TEST_NAME;
use relaysim_format::{FailureKind, Verdict};

impl Ledger {
    /// Runs the canary of submission `id` again, because its bundle is lost or damaged.
    pub async fn restart_canary(&self, id: SubmissionId, request: &SubmissionRequest) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        let query = sqlx::query(
            "UPDATE submissions SET canary_bundle_key = NULL, state = REPLACE(state, 'finished', 'active') WHERE id = $1",
        );
        query.bind(id.0).execute(&mut *transaction.connection).await?;
        transaction.start_canary(id, request).await?;
        transaction.commit().await
    }
}

impl WriteTransaction {
    /// Starts or resumes the canary of `id` if that is active and unconfirmed. Returns whether it did.
    pub(super) async fn start_canary(
        &mut self,
        id: SubmissionId,
        request: &SubmissionRequest,
    ) -> Result<bool, CampaignError> {
        let sql = "SELECT 1 FROM submissions WHERE id = $1 AND state = 'active' AND canary_bundle_key IS NULL";
        if sqlx::query(sql).bind(id.0).fetch_optional(&mut *self.connection).await?.is_none() {
            return Ok(false);
        }
        let (build_id, test) = (request.spec.build_id, CANARY_TEST_NAME.to_owned());
        let request = SubmissionRequest {
            spec: CampaignSpec {
                build_id,
                test,
                parameters: Default::default(),
                schedule: None,
                shard_count: Default::default(),
                description: None,
            },
            seeds: "0".parse().expect("0 is a seed"),
            max_failure_count: None,
            known_failures: Default::default(),
            run_timeout: None,
            ..*request
        };
        self.insert_campaign(CampaignId(-id.0), &request, true).await?;
        // An earlier, unexpected verdict of the canary must not decide this submission.
        let query = sqlx::query("DELETE FROM verdicts WHERE campaign_id = $1").bind(-id.0);
        if query.execute(&mut *self.connection).await?.rows_affected() > 0 {
            let query = sqlx::query("UPDATE submissions SET next_seed = first_seed WHERE id = $1");
            query.bind(-id.0).execute(&mut *self.connection).await?;
        }
        self.activate_submission(SubmissionId(-id.0), CampaignId(-id.0), &request).await?;
        Ok(true)
    }

    pub(super) async fn check_canary_verdict(
        &mut self,
        id: SubmissionId,
        verdict: &Verdict,
    ) -> Result<(), CampaignError> {
        let result = match (verdict.outcome.get_failure_kind(), &verdict.bundle_key) {
            (Some(FailureKind::Panic), Some(key)) => {
                let query = sqlx::query("UPDATE submissions SET canary_bundle_key = $1 WHERE id = $2");
                query.bind(key).bind(-id.0).execute(&mut *self.connection).await?;
                return self.stop_submission(id, SubmissionState::Finished, None).await;
            }
            (Some(kind), _) => kind.to_string(),
            (None, _) => "a pass".to_owned(),
        };
        let reason = format!("worker {} reported {result}", verdict.outcome.worker);
        self.stop_submission(id, SubmissionState::Aborted, Some(&reason)).await
    }

    /// Aborts the submission of the stopped canary `canary_id`, unless that failed as expected.
    pub(super) async fn abort_unconfirmed_submission(
        &mut self,
        canary_id: SubmissionId,
        reason: Option<&str>,
    ) -> Result<(), CampaignError> {
        let last_error = self.find_jobs(canary_id, "TRUE", &[]).await?.pop().and_then(|job| job.last_error);
        let Some(cause) = reason.or(last_error.as_deref()) else { return Ok(()) };
        let reason = format!("the canary seed was not reported as a panic: {cause}");
        self.set_final_state(SubmissionId(-canary_id.0), SubmissionState::Aborted, Some(&reason)).await
    }
}
