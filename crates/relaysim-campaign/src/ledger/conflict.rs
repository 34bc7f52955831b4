//! The comparison of a verdict with every recorded execution of its seed, whichever came first.

use super::executions::ReportedExecution;
use super::job::Job;
use super::sql::{decode_seed, encode_seed, encode_text, format_seed_list};
use super::{Ledger, WriteTransaction};
use crate::protocol::ProvisionalOutcome;
use crate::{CampaignError, Submission, SubmissionId};
use itertools::Itertools;
use relaysim_format::{FailureCause, FailureKind, Verdict};
use relaysim_runner::verdict_policy::{Comparison, compare_outcomes, describe_nondeterminism, is_hang};
use serde::{Deserialize, Serialize};
use sqlx::AssertSqlSafe;

/// An execution that contradicts the verdict of its seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictConflict {
    /// The seed.
    pub seed: u64,
    /// Describes both results.
    pub message: String,
    /// The bundle of that execution, or else of the verdict, if either has one.
    pub bundle_key: Option<String>,
}

/// Prefers a failure to a pass, and an execution with a bundle to one without.
fn find_conflict(verdict: &Verdict, executions: &[&ReportedExecution]) -> Option<VerdictConflict> {
    let is_different = |outcome| compare_outcomes(&verdict.outcome, outcome) == Comparison::Different;
    let execution = executions
        .iter()
        .filter(|execution| {
            is_different(&execution.outcome) || (is_hang(&verdict.outcome) && !is_hang(&execution.outcome))
        })
        .max_by_key(|execution| (execution.outcome.failure.is_some(), execution.bundle_key.is_some()))?;
    let message = match &execution.outcome.failure {
        Some(FailureCause { kind: FailureKind::Nondeterminism, message, .. }) => message.clone(),
        _ if is_different(&execution.outcome) => describe_nondeterminism(&verdict.outcome, &execution.outcome).message,
        _ => {
            describe_nondeterminism(&verdict.outcome, &execution.outcome).message
                + "; if that poll is only slow, raise --hang-timeout"
        }
    };
    let bundle_key = execution.bundle_key.clone().or_else(|| verdict.bundle_key.clone());
    Some(VerdictConflict { seed: verdict.seed, message, bundle_key })
}

impl Ledger {
    pub(super) async fn read_verdict_conflicts(
        &self,
        Submission { campaign_id, seeds, .. }: &Submission,
    ) -> Result<Vec<VerdictConflict>, CampaignError> {
        let query = sqlx::query_as::<_, (String, String, Option<String>)>(
            "SELECT seed, message, bundle_key FROM verdict_conflicts
             WHERE campaign_id = $1 AND seed BETWEEN $2 AND $3 ORDER BY seed",
        );
        let query = query.bind(campaign_id.0).bind(encode_seed(seeds.first())).bind(encode_seed(seeds.last()));
        let rows = query.fetch_all(&self.pool).await?.into_iter();
        rows.map(|(seed, message, bundle_key)| Ok(VerdictConflict { seed: decode_seed(&seed)?, message, bundle_key }))
            .collect()
    }
}

impl WriteTransaction {
    /// Compares the verdicts of `seeds` with the record, after submission `id` has added to either.
    /// Returns the bundles that the record still names for those seeds.
    pub(super) async fn compare_verdicts(
        &mut self,
        id: SubmissionId,
        seeds: &[u64],
    ) -> Result<Vec<String>, CampaignError> {
        let mut rows = self.load_executions(id, seeds).await?;
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let campaign_id = self.find_campaign_id(id).await?;
        // Another campaign can have had a shorter hang timeout.
        rows.retain(|row| row.campaign_id == campaign_id || !is_hang(&row.execution.outcome));
        let mut records = rows.into_iter().into_group_map_by(|row| row.seed);
        let (mut conflicts, mut consistent_seeds) = (Vec::new(), Vec::new());
        let recorded_seeds = Vec::from_iter(records.keys().copied());
        for verdict in self.load_verdicts(campaign_id, &recorded_seeds).await? {
            // It can also have had a longer one.
            let rows = records[&verdict.seed].iter().filter(|row| {
                row.campaign_id == campaign_id
                    || compare_outcomes(&verdict.outcome, &row.execution.outcome) == Comparison::Different
            });
            let executions = &Vec::from_iter(rows.map(|row| &row.execution));
            if verdict.outcome.get_failure_kind() == Some(FailureKind::Nondeterminism) {
                consistent_seeds.push(verdict.seed);
            } else if let Some(conflict) = find_conflict(&verdict, executions) {
                conflicts.push(conflict);
            } else if let Some(hang) = find_uncompared_hang(&verdict, executions) {
                self.schedule_audit(id, campaign_id, verdict.seed, hang).await?;
            } else {
                consistent_seeds.push(verdict.seed);
            }
        }
        let columns = "campaign_id, seed, message, bundle_key";
        self.upsert_rows("verdict_conflicts", columns, 2, &conflicts, |query, conflict| {
            let query = query.bind(campaign_id).bind(encode_seed(conflict.seed));
            Ok(query.bind(encode_text(&conflict.message)).bind(conflict.bundle_key.clone()))
        })
        .await?;
        self.delete_executions(campaign_id, &consistent_seeds).await?;
        consistent_seeds.iter().for_each(|seed| _ = records.remove(seed));
        Ok(records.into_values().flatten().filter_map(|row| row.execution.bundle_key).collect())
    }

    /// Like [`Self::compare_verdicts`], for the other campaigns of the spec that have passed one of `failed_seeds`.
    pub(super) async fn compare_other_campaigns(
        &mut self,
        id: SubmissionId,
        failed_seeds: &[u64],
    ) -> Result<(), CampaignError> {
        let sql = format!(
            "SELECT DISTINCT other.id FROM submissions JOIN campaigns AS own ON own.id = submissions.campaign_id
             JOIN campaigns AS other ON other.spec_digest = own.spec_digest AND other.id <> own.id
             JOIN verdicts ON verdicts.campaign_id = other.id AND seed IN ({}) AND failure_kind IS NULL
             WHERE submissions.id = $1",
            format_seed_list(failed_seeds)
        );
        let query = sqlx::query_scalar(AssertSqlSafe(sql)).persistent(false).bind(id.0);
        for campaign_id in query.fetch_all(&mut *self.connection).await? {
            // A campaign has the ID of its first submission.
            self.compare_verdicts(SubmissionId(campaign_id), failed_seeds).await?;
        }
        Ok(())
    }

    /// Like [`Self::compare_verdicts`], for the failures that migration 5 found in jobs whose seeds had a verdict already.
    pub(super) async fn compare_migrated_executions(&mut self, id: SubmissionId) -> Result<(), CampaignError> {
        let query = sqlx::query_scalar::<_, String>(
            "SELECT DISTINCT seed FROM executions JOIN submissions ON submissions.campaign_id = executions.campaign_id
             WHERE id = $1 AND seed BETWEEN first_seed AND last_seed AND lease_key IN ('provisional', 'concurrent')
             AND is_failure = 1",
        );
        let rows = query.bind(id.0).fetch_all(&mut *self.connection).await?;
        let seeds: Vec<_> = rows.iter().map(|seed| decode_seed(seed)).try_collect()?;
        if !seeds.is_empty() {
            self.compare_verdicts(id, &seeds).await?;
        }
        Ok(())
    }

    /// Runs the decided `seed` again, so that a worker compares its trace with that of `hang`.
    async fn schedule_audit(
        &mut self,
        id: SubmissionId,
        campaign_id: i64,
        seed: u64,
        hang: ProvisionalOutcome,
    ) -> Result<(), CampaignError> {
        let query = sqlx::query_scalar(
            "SELECT id FROM submissions WHERE campaign_id = $1 AND $2 BETWEEN first_seed AND last_seed
             ORDER BY state = 'active' DESC, id = $3 DESC LIMIT 1",
        );
        let query = query.bind(campaign_id).bind(encode_seed(seed)).bind(id.0);
        let submission_id = SubmissionId(query.fetch_one(&mut *self.connection).await?);
        // The result of an existing job leads here again.
        let job = self.load_jobs(vec![(submission_id, seed)]).await?.pop();
        let job = job.unwrap_or_else(|| Job { submission_id, seed, provisional_outcome: Some(hang), ..Job::default() });
        self.save_jobs(&[Job { is_audit: true, ..job }]).await?;
        let query = sqlx::query("UPDATE submissions SET state = 'active' WHERE id = $1 AND state = 'finished'");
        query.bind(submission_id.0).execute(&mut *self.connection).await?;
        Ok(())
    }

    /// Returns those of `keys` that a conflict names.
    pub(super) async fn find_conflict_bundles(&mut self, keys: &[String]) -> Result<Vec<String>, CampaignError> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let sql =
            format!("SELECT bundle_key FROM verdict_conflicts WHERE bundle_key {}", self.dialect.json_membership_test);
        let query = sqlx::query_scalar(AssertSqlSafe(sql)).bind(serde_json::to_string(keys)?);
        Ok(query.fetch_all(&mut *self.connection).await?)
    }
}

/// Returns a hang that can have diverged from the completed execution of `verdict`.
fn find_uncompared_hang(verdict: &Verdict, executions: &[&ReportedExecution]) -> Option<ProvisionalOutcome> {
    let mut hangs = executions.iter().filter(|execution| is_hang(&execution.outcome) && !is_hang(&verdict.outcome));
    hangs.next().map(|hang| ProvisionalOutcome::new(hang.outcome.clone(), hang.bundle_key.clone().unwrap_or_default()))
}
