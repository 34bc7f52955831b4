//! The inputs of the active lists of trials.

use super::{Ledger, SubmissionResponse, WriteTransaction};
use crate::{CampaignError, EncodedTrial, ResultSetId, TrialRequest};

impl Ledger {
    /// Starts a list of trials of a registered build. A repeated `idempotency_key` returns the first response and
    /// changes nothing.
    pub async fn submit_trials(
        &self,
        request: &TrialRequest,
        idempotency_key: &str,
    ) -> Result<SubmissionResponse, CampaignError> {
        self.submit_farm_request(&request.to_campaign_request()?, &request.trials, idempotency_key).await
    }

    /// Returns the trial with `index` in an active list whose spec has `spec_digest`.
    pub async fn read_trial(&self, spec_digest: &str, index: u64) -> Result<EncodedTrial, CampaignError> {
        let query = sqlx::query_scalar(
            "SELECT trial FROM trials JOIN result_sets ON id = result_set_id WHERE spec_digest = $1 AND trial_index = $2",
        );
        let query = query.bind(super::sql::encode_text(spec_digest)).bind(index.cast_signed());
        let trial = query.fetch_optional(&self.pool).await?.map(EncodedTrial);
        trial.ok_or_else(|| CampaignError::NotFound(format!("trial {index} of spec {spec_digest}")))
    }
}

impl WriteTransaction {
    pub(super) async fn insert_trials(
        &mut self,
        id: ResultSetId,
        trials: &[EncodedTrial],
    ) -> Result<(), CampaignError> {
        let rows = Vec::from_iter((0_i64..).zip(trials));
        self.insert_rows("trials", "result_set_id, trial_index, trial", "", &rows, |query, (index, trial)| {
            Ok(query.bind(id.0).bind(*index).bind(trial.0.clone()))
        })
        .await
    }

    /// Deletes the inputs of a list that has stopped. No request resumes it.
    pub(super) async fn delete_trials(&mut self, id: ResultSetId) -> Result<(), CampaignError> {
        sqlx::query("DELETE FROM trials WHERE result_set_id = $1").bind(id.0).execute(&mut *self.connection).await?;
        Ok(())
    }
}
