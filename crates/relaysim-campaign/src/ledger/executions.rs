//! The record of reported executions. Unlike a job's outcomes, it outlives leases, jobs and submissions.

use super::sql::{decode_seed, encode_seed, format_seed_list, get_json};
use super::{Ledger, WriteTransaction};
use crate::protocol::{AttemptResult, LeaseId, compute_spec_checksum};
use crate::{CampaignError, Submission, SubmissionId};
use relaysim_format::{Failure, FailureCause, FailureKind, Outcome, UnconfirmedFailure};
use relaysim_runner::verdict_policy::is_hang;
use serde::{Deserialize, Serialize};
use sqlx::any::AnyRow;
use sqlx::{AssertSqlSafe, Row};
use std::collections::BTreeMap;

/// The column `execution`. The JSON of a verdict or of a provisional outcome decodes as one too.
#[derive(Serialize, Deserialize)]
pub(super) struct ReportedExecution {
    pub outcome: Outcome,
    pub bundle_key: Option<String>,
    /// The worker of an earlier execution on which this result depends.
    #[serde(alias = "contradicted_worker")]
    compared_worker: Option<String>,
}

impl ReportedExecution {
    pub fn from_result(result: &AttemptResult) -> Option<Self> {
        let (outcome, bundle_key, compared_worker) = match result.clone() {
            AttemptResult::Verdict(verdict) => (verdict.outcome, verdict.bundle_key, verdict.compared_worker),
            AttemptResult::Provisional(saved) => (saved.outcome, Some(saved.bundle_key), saved.contradicted_worker),
            AttemptResult::Unsaved { outcome, .. } => (outcome, None, None),
            _ => return None,
        };
        // No comparison reads the statistics, which can be large.
        let (fault_statistics, coverage_counts, markers, values) = Default::default();
        let outcome = Outcome { fault_statistics, coverage_counts, markers, values, ..outcome };
        Some(Self { outcome, bundle_key, compared_worker })
    }

    fn depends_on_worker(&self, worker: &str) -> bool {
        self.outcome.worker == worker || self.compared_worker.as_deref() == Some(worker)
    }
}

/// A row of `executions`.
pub(super) struct ExecutionRow {
    pub campaign_id: i64,
    pub seed: u64,
    submission_id: i64,
    lease_key: String,
    pub execution: ReportedExecution,
}

fn decode_rows(rows: Vec<AnyRow>) -> Result<Vec<ExecutionRow>, CampaignError> {
    let decode_row = |row: &AnyRow| {
        Ok(ExecutionRow {
            campaign_id: row.try_get("campaign_id")?,
            seed: decode_seed(&row.try_get::<String, _>("seed")?)?,
            submission_id: row.try_get("submission_id")?,
            lease_key: row.try_get("lease_key")?,
            execution: get_json(row, "execution")?,
        })
    };
    rows.iter().map(decode_row).collect()
}

impl Ledger {
    /// Returns a saved failure for each seed of `submission` that has one in `state`. A hang ranks last.
    pub(super) async fn read_unconfirmed_failures(
        &self,
        Submission { campaign_id, seeds, .. }: &Submission,
        state: &str,
    ) -> Result<BTreeMap<u64, UnconfirmedFailure>, CampaignError> {
        let query = sqlx::query(
            "SELECT * FROM executions WHERE campaign_id = $1 AND seed BETWEEN $2 AND $3
             AND state = $4 AND is_failure = 1 ORDER BY seed, submission_id, lease_key",
        );
        let query = query.bind(campaign_id.0).bind(encode_seed(seeds.first())).bind(encode_seed(seeds.last()));
        let mut rows = decode_rows(query.bind(state).fetch_all(&self.pool).await?)?;
        rows.sort_by_key(|row| is_hang(&row.execution.outcome));
        let describe_row = |ExecutionRow { seed, execution, .. }| {
            let Outcome { failure, trace_hash, worker, .. } = execution.outcome;
            let describe_mismatch = |other_worker| {
                let message = format!("this execution passed, but differs from that on worker {other_worker}");
                FailureCause::from(&Failure::new(FailureKind::Nondeterminism, message))
            };
            let cause = failure.or(execution.compared_worker.map(describe_mismatch))?;
            Some((seed, UnconfirmedFailure { cause, trace_hash, worker, bundle: execution.bundle_key? }))
        };
        Ok(rows.into_iter().rev().filter_map(describe_row).collect())
    }

    /// Returns whether a recorded failure names the bundle `key`, and no lease does. Its holder continues without it.
    pub async fn has_unconfirmed_bundle(&self, key: &str) -> Result<bool, CampaignError> {
        let query = sqlx::query(
            "SELECT 1 FROM executions WHERE is_failure = 1 AND state <> 'truncated' AND execution LIKE $1 AND NOT EXISTS
             (SELECT 1 FROM jobs WHERE lease_count > 0 AND (provisional_outcome LIKE $1 OR concurrent_outcome LIKE $1))",
        );
        Ok(query.bind(format!("%\"{key}\"%")).fetch_optional(&self.pool).await?.is_some())
    }

    /// Returns whether a recorded execution or a conflict needs a provisional bundle of submission `id`.
    pub async fn needs_provisional_bundles(&self, id: SubmissionId) -> Result<bool, CampaignError> {
        let query = sqlx::query(
            "SELECT 1 WHERE EXISTS (SELECT 1 FROM verdict_conflicts WHERE bundle_key LIKE $2)
             OR EXISTS (SELECT 1 FROM executions WHERE submission_id = $1 AND state <> 'truncated')",
        );
        let pattern = format!("{}/%", crate::store::format_provisional_prefix(id));
        Ok(query.bind(id.0).bind(pattern).fetch_optional(&self.pool).await?.is_some())
    }
}

impl WriteTransaction {
    /// Records `executions` of submission `id`, whether or not their leases are current. A repetition changes nothing.
    pub(super) async fn record_executions(
        &mut self,
        id: SubmissionId,
        mut executions: Vec<(LeaseId, ReportedExecution)>,
    ) -> Result<(), CampaignError> {
        let query = sqlx::query_as::<_, (i64, String)>(
            "SELECT campaign_id, spec_digest FROM submissions JOIN campaigns ON campaigns.id = campaign_id
             WHERE submissions.id = $1",
        );
        let Some((campaign_id, spec_digest)) = query.bind(id.0).fetch_optional(&mut *self.connection).await? else {
            return Ok(());
        };
        executions.retain(|(lease_id, _)| lease_id.spec_checksum == compute_spec_checksum(&spec_digest));
        let query =
            sqlx::query_scalar("SELECT worker FROM worker_failures WHERE submission_id = $1 AND is_mismatch = 1");
        let quarantined_workers: Vec<String> = query.bind(id.0).fetch_all(&mut *self.connection).await?;
        let columns = "campaign_id, seed, submission_id, lease_key, state, is_failure, execution";
        self.insert_rows("executions", columns, "DO NOTHING", &executions, |query, (lease_id, execution)| {
            let is_discounted = quarantined_workers.iter().any(|worker| execution.depends_on_worker(worker));
            // A passing verdict has no bundle.
            let is_mismatch = execution.compared_worker.is_some() && execution.bundle_key.is_some();
            Ok(query
                .bind(campaign_id)
                .bind(encode_seed(lease_id.seed))
                .bind(id.0)
                .bind(format!("{:020}-{}", lease_id.fencing_token, lease_id.nonce))
                .bind(if is_discounted { "discounted" } else { "counted" })
                .bind(i64::from(execution.outcome.failure.is_some() || is_mismatch))
                .bind(serde_json::to_string(execution)?))
        })
        .await
        .map(drop)
    }

    /// Returns what the verdicts of `seeds` in submission `id` must agree with: the counted executions of its campaign,
    /// and the executions and failed verdicts of the other campaigns of its spec that no `--fresh` separates from it.
    pub(super) async fn load_executions(
        &mut self,
        id: SubmissionId,
        seeds: &[u64],
    ) -> Result<Vec<ExecutionRow>, CampaignError> {
        let sql = format!(
            "WITH compared AS (
                 SELECT other.id, other.is_fresh, own.id AS own_id, own.spec_digest
                 FROM submissions JOIN campaigns AS own ON own.id = campaign_id
                 JOIN campaigns AS other ON other.spec_digest = own.spec_digest WHERE submissions.id = $1
             ), fresh AS (
                 SELECT compared.id, own_id, first_seed, last_seed
                 FROM compared JOIN submissions ON submissions.id = compared.id WHERE is_fresh = 1
                 UNION ALL SELECT pruned.id, own_id, first_seed, last_seed
                 FROM compared JOIN pruned_submissions AS pruned ON pruned.spec_digest = compared.spec_digest
                 WHERE compared.id = own_id AND pruned.is_fresh = 1 AND pruned.id = pruned.campaign_id
             )
             SELECT * FROM (
                 SELECT campaign_id, seed, submission_id, lease_key, execution FROM executions
                 WHERE campaign_id IN (SELECT id FROM compared) AND seed IN ({0}) AND state = 'counted'
                 UNION ALL SELECT campaign_id, seed, 0, '', verdict FROM verdicts
                 WHERE campaign_id IN (SELECT id FROM compared WHERE id <> own_id) AND seed IN ({0})
                 AND failure_kind IS NOT NULL
             ) AS reported WHERE NOT EXISTS (
                 SELECT 1 FROM fresh WHERE reported.seed BETWEEN first_seed AND last_seed
                 AND (fresh.id > reported.campaign_id) <> (fresh.id > own_id)
             )",
            format_seed_list(seeds)
        );
        let query = sqlx::query(AssertSqlSafe(sql)).persistent(false).bind(id.0);
        let mut rows = query.fetch_all(&mut *self.connection).await?;
        // Its own clients report the damaged verdict of another campaign.
        rows.retain(|row| {
            row.get::<i64, _>("submission_id") != 0 || get_json::<ReportedExecution>(row, "execution").is_ok()
        });
        decode_rows(rows)
    }

    /// Records that a worker has compared the trace of `hang` with a longer one.
    pub(super) async fn mark_hang_truncated(&mut self, id: &LeaseId, hang: &Outcome) -> Result<(), CampaignError> {
        let campaign_id = self.find_campaign_id(id.submission_id).await?;
        for row in self.load_executions(id.submission_id, &[id.seed]).await? {
            if is_hang(&row.execution.outcome)
                && row.execution.outcome.trace_hash == hang.trace_hash
                && row.campaign_id == campaign_id
            {
                self.execute_for_row("UPDATE executions SET state = 'truncated'", &row).await?;
            }
        }
        Ok(())
    }

    /// Keeps the executions that depend on the contradicted `worker`, but compares no further verdict with them.
    pub(super) async fn discount_executions(&mut self, id: SubmissionId, worker: &str) -> Result<(), CampaignError> {
        let query = sqlx::query("SELECT * FROM executions WHERE submission_id = $1 AND state = 'counted'").bind(id.0);
        for row in decode_rows(query.fetch_all(&mut *self.connection).await?)? {
            if row.execution.depends_on_worker(worker) {
                self.execute_for_row("UPDATE executions SET state = 'discounted'", &row).await?;
            }
        }
        Ok(())
    }

    /// Deletes the campaign's counted executions of `seeds`.
    pub(super) async fn delete_executions(&mut self, campaign_id: i64, seeds: &[u64]) -> Result<(), CampaignError> {
        if !seeds.is_empty() {
            let seeds = format_seed_list(seeds);
            let sql =
                format!("DELETE FROM executions WHERE campaign_id = $1 AND seed IN ({seeds}) AND state = 'counted'");
            sqlx::query(AssertSqlSafe(sql)).persistent(false).bind(campaign_id).execute(&mut *self.connection).await?;
        }
        Ok(())
    }

    async fn execute_for_row(&mut self, statement: &'static str, row: &ExecutionRow) -> Result<(), CampaignError> {
        let sql = format!("{statement} WHERE campaign_id = $1 AND seed = $2 AND submission_id = $3 AND lease_key = $4");
        let query = sqlx::query(AssertSqlSafe(sql)).bind(row.campaign_id).bind(encode_seed(row.seed));
        query.bind(row.submission_id).bind(&row.lease_key).execute(&mut *self.connection).await?;
        Ok(())
    }
}
