//! The sequence of each test's campaigns.
//!
//! An entry is a campaign at one commit. A reverted change gives an earlier build again, so one campaign can have
//! several entries. An entry's record is computed from the totals and failures when it is first needed, and outlives them.

use super::batches::{FAILURE_CONDITION, visit_rows};
use super::sql::{decode_seed, encode_text, implement_from_row};
use super::{CampaignProgress, Ledger, WriteTransaction};
use crate::{CampaignError, CampaignId, CampaignKey, CampaignSpec, SeedRange};
use itertools::Itertools;
use relaysim_report::{
    CampaignContext, CampaignRecord, CampaignSummary, Diagnosis, KnownFailures, Recheck, TestHistory,
};
use serde::{Deserialize, Serialize};

const FAILURES_PER_PAGE: i64 = 256;
/// A request can time out, so the computation of a record is saved after each such number of failures.
const SAVE_INTERVAL_FAILURE_COUNT: i64 = 8192;

/// What the report of a campaign needs besides its verdicts and its status.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CampaignHistory {
    /// What it ran.
    pub context: CampaignContext,
    /// The result of the earlier campaigns of its test.
    pub earlier_campaigns: TestHistory,
    /// The known failures of its last request.
    pub known_failures: KnownFailures,
    /// The totals of the passing verdicts that `farm prune` has deleted.
    pub pruned_passes: Option<CampaignSummary>,
    /// The time of its last request, and its number of verdicts then.
    pub last_request: (u64, u64),
    /// The diagnoses of its test's causes.
    #[serde(default)]
    pub diagnoses: Vec<Diagnosis>,
    /// The runs of earlier diagnoses' schedules on its build.
    #[serde(default)]
    pub rechecks: Vec<Recheck>,
    /// Whether the coordinators can still find causes in it to diagnose.
    #[serde(default)]
    pub has_diagnosis_request: bool,
}

struct Entry {
    revision: i64,
    campaign_id: i64,
    commit_id: String,
    submitted_at_ms: i64,
    /// A [`StoredRecord`].
    record: Option<String>,
    partial_record: Option<String>,
    /// 1 if the campaign has verdicts that `record` lacks.
    is_stale: i64,
    /// 1 if the campaign whose history is read has all its verdicts, at the same commit.
    is_contained: i64,
}

implement_from_row!(Entry {
    columns: [revision, campaign_id, commit_id, submitted_at_ms, record, partial_record, is_stale, is_contained]
});

type StoredRecord = (CampaignContext, CampaignRecord);

impl CampaignSpec {
    /// Returns the context of a campaign of `seeds` that has not been submitted.
    pub fn create_context(&self, seeds: SeedRange) -> CampaignContext {
        CampaignContext {
            target: self.description.as_ref().map(|description| description.target.to_string()),
            commit: self.description.as_ref().and_then(|description| description.commit.clone()),
            seeds: seeds.to_string(),
            parameters: self.parameters.clone(),
            schedule: self.schedule.as_ref().map(relaysim_format::format_schedule),
            shard_count: self.shard_count,
            ..Default::default()
        }
    }
}

impl Entry {
    fn create_context(&self, progress: &CampaignProgress, spec: &CampaignSpec) -> CampaignContext {
        let progress = CampaignProgress { submitted_at_ms: self.submitted_at_ms as u64, ..progress.clone() };
        CampaignContext {
            campaign_id: Some(self.campaign_id),
            commit: Some(self.commit_id.clone()).filter(|commit| !commit.is_empty()),
            submitted_at: Some(progress.format_submission_time()),
            ..spec.create_context(progress.campaign.seeds)
        }
    }
}

impl Ledger {
    /// Returns the history before the last entry of a campaign. A campaign that it has just widened is no part of it,
    /// nor is one that is active on a farm.
    pub async fn read_history(&self, id: CampaignId) -> Result<CampaignHistory, CampaignError> {
        let progress = self.read_progress(id).await?;
        let query = sqlx::query_as(
            "SELECT entry.*, CAST(CASE WHEN other.passed_count + other.failed_count <> entry.verdict_count
                 THEN 1 ELSE 0 END AS BIGINT) AS is_stale,
             CAST(CASE WHEN other.result_set_id = campaigns.result_set_id AND entry.commit_id = own.commit_id
                 AND other.first_seed >= campaigns.first_seed AND other.last_seed <= campaigns.last_seed
                 THEN 1 ELSE 0 END AS BIGINT) AS is_contained
             FROM history AS own JOIN campaigns ON campaigns.id = own.campaign_id
             JOIN history AS entry ON entry.test = own.test AND entry.revision <= own.revision
             LEFT JOIN campaigns AS other ON other.id = entry.campaign_id
             WHERE own.revision = (SELECT MAX(revision) FROM history WHERE campaign_id = $1) AND (entry.campaign_id = $1
                 OR NOT EXISTS (SELECT 1 FROM receipts WHERE other.state = 'active' AND receipts.campaign_id = other.id))
             ORDER BY entry.revision",
        );
        let mut entries: Vec<Entry> = query.bind(id.0).fetch_all(&self.pool).await?;
        let own_entry = entries.pop().ok_or_else(|| CampaignError::NotFound(format!("campaign {}", id.0)))?;
        let context = own_entry.create_context(&progress, &self.read_spec(progress.campaign.result_set_id).await?);
        let (mut earlier_campaigns, mut pending_records) = (TestHistory::default(), Vec::new());
        // A coordinator creates the diagnoses before it ends the request.
        let has_diagnosis_request = self.list_diagnosis_requests().await?.iter().any(|(other_id, _)| *other_id == id);
        let mut diagnoses = self.list_test_diagnoses(&progress).await?;
        diagnoses.retain(|diagnosis| {
            CampaignContext { target: diagnosis.subject.target.clone(), ..Default::default() }.has_same_target(&context)
        });
        let rechecks = self.list_later_rechecks(&progress.test).await?;
        let mut rechecks = rechecks.into_iter().into_group_map_by(|recheck| recheck.campaign.campaign_id);
        for entry in &entries {
            if let Some((earlier_context, mut record)) = self.load_record(entry).await?
                && earlier_context.has_same_target(&context)
            {
                record.rechecks = rechecks.get(&Some(entry.campaign_id)).cloned().unwrap_or_default();
                if earlier_context.compute_configuration_digest() != context.compute_configuration_digest() {
                    earlier_campaigns.add_campaign(record);
                    continue;
                }
                pending_records.push(record);
                if entry.is_contained == 0 {
                    pending_records.drain(..).for_each(|record| earlier_campaigns.add_campaign(record));
                }
            }
        }
        if !progress.is_active() {
            self.load_record(&own_entry).await?;
        }
        let query = sqlx::query_as(
            "SELECT requested_at_ms, resumed_count, COALESCE(known_failures, '{}') FROM campaigns WHERE id = $1",
        );
        let (time_ms, verdict_count, known_failures): (i64, i64, String) =
            query.bind(id.0).fetch_one(&self.pool).await?;
        Ok(CampaignHistory {
            context,
            earlier_campaigns,
            known_failures: serde_json::from_str(&known_failures)?,
            pruned_passes: if progress.has_pruned_passes { Some(self.read_pass_totals(id).await?) } else { None },
            last_request: (time_ms as u64, verdict_count as u64),
            diagnoses,
            rechecks: rechecks.remove(&Some(id.0)).unwrap_or_default(),
            has_diagnosis_request,
        })
    }

    /// Computes the record of the entry with `revision`, whose verdicts are about to be deleted.
    pub(super) async fn preserve_record(&self, revision: i64) -> Result<(), CampaignError> {
        let query = sqlx::query_as(
            "SELECT *, CAST(1 AS BIGINT) AS is_stale, CAST(0 AS BIGINT) AS is_contained FROM history WHERE revision = $1",
        );
        let entry = query.bind(revision).fetch_one(&self.pool).await?;
        // A damaged verdict must not keep its campaign, and all later ones, from being pruned.
        match self.save_record(&entry, true).await {
            Err(CampaignError::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    /// Returns `None` for a campaign without a verdict. Saves a record that it had to compute.
    async fn load_record(&self, entry: &Entry) -> Result<Option<StoredRecord>, CampaignError> {
        if entry.is_stale == 0 {
            return Ok(entry.record.as_deref().map(serde_json::from_str).transpose()?);
        }
        match self.save_record(entry, false).await {
            // A prune has saved the record, and then deleted the campaign.
            Ok(()) | Err(CampaignError::NotFound(_)) => {}
            Err(error) => return Err(error),
        }
        let query = sqlx::query_scalar::<_, Option<String>>("SELECT record FROM history WHERE revision = $1");
        Ok(query.bind(entry.revision).fetch_one(&self.pool).await?.as_deref().map(serde_json::from_str).transpose()?)
    }

    /// Continues from the entry's `partial_record` if the campaign has gained no verdict since.
    async fn summarize_failures(
        &self,
        entry: &Entry,
        progress: &CampaignProgress,
        skips_damaged_verdicts: bool,
    ) -> Result<CampaignSummary, CampaignError> {
        let CampaignKey { result_set_id, seeds, .. } = progress.campaign;
        let verdict_count = progress.passed_count + progress.failed_count;
        let partial_record: Option<(u64, u64, CampaignSummary)> =
            entry.partial_record.as_deref().map(serde_json::from_str).transpose()?;
        let (mut next_seed, mut summary) = match partial_record.filter(|record| record.0 == verdict_count) {
            Some((_, next_seed, summary)) => (next_seed, summary),
            None => (seeds.first(), CampaignSummary::default()),
        };
        let (condition, mut unsaved_count) =
            (format!("{FAILURE_CONDITION} ORDER BY first_seed LIMIT {FAILURES_PER_PAGE}"), 0);
        loop {
            let (mut rows, range) = (Vec::new(), next_seed..=seeds.last());
            visit_rows(&mut *self.pool.acquire().await?, &condition, (result_set_id, &range), |row| {
                rows.push(row);
                Ok(())
            })
            .await?;
            let full_page = rows.last().filter(|_| rows.len() as i64 == FAILURES_PER_PAGE);
            let last_seed = full_page.map(|row| decode_seed(&row.first_seed)).transpose()?;
            for row in rows {
                match row.decode_verdicts(true) {
                    Err(_) if skips_damaged_verdicts => {}
                    result => result?.iter().for_each(|verdict| _ = summary.add_verdict(verdict)),
                }
            }
            let Some(seed) = last_seed.filter(|seed| *seed < seeds.last()) else { return Ok(summary) };
            (next_seed, unsaved_count) = (seed + 1, unsaved_count + FAILURES_PER_PAGE);
            if unsaved_count >= SAVE_INTERVAL_FAILURE_COUNT {
                let query = sqlx::query("UPDATE history SET partial_record = $1 WHERE revision = $2");
                let query = query.bind(serde_json::to_string(&(verdict_count, next_seed, &summary))?);
                let mut transaction = self.begin_write().await?;
                query.bind(entry.revision).execute(&mut *transaction.connection).await?;
                transaction.commit().await?;
                unsaved_count = 0;
            }
        }
    }

    async fn save_record(&self, entry: &Entry, skips_damaged_verdicts: bool) -> Result<(), CampaignError> {
        let progress = self.read_progress(CampaignId(entry.campaign_id)).await?;
        let CampaignKey { id, result_set_id, seeds } = progress.campaign;
        let mut summary = self.summarize_failures(entry, &progress, skips_damaged_verdicts).await?;
        match self.read_pass_totals(id).await {
            Err(CampaignError::InconsistentLedger(_)) if skips_damaged_verdicts => {}
            result => summary.merge(&result?),
        }
        let spec = self.read_spec(result_set_id).await?;
        let mut report = summary.create_report(&spec.test, spec.build_id, seeds.count_seeds(), str::to_owned);
        (report.context, report.passed_count) = (entry.create_context(&progress, &spec), progress.passed_count);
        let record = (report.context.clone(), report.to_record());

        let mut transaction = self.begin_write().await?;
        // If a prune has saved the record meanwhile, it can have deleted verdicts that `summary` lacks.
        let query = sqlx::query(
            "UPDATE history SET record = $1, verdict_count = $2, partial_record = NULL
             WHERE revision = $3 AND verdict_count <> $2",
        );
        let query =
            query.bind(serde_json::to_string(&record)?).bind((progress.passed_count + progress.failed_count) as i64);
        query.bind(entry.revision).execute(&mut *transaction.connection).await?;
        transaction.commit().await
    }
}

impl WriteTransaction {
    pub(super) async fn append_to_history(&mut self, id: CampaignId, spec: &CampaignSpec) -> Result<(), CampaignError> {
        let commit = spec.description.as_ref().and_then(|description| description.commit.as_deref());
        // A request without a commit, as with `--executable`, repeats any entry of its campaign.
        let query = sqlx::query(
            "INSERT INTO history (revision, campaign_id, commit_id, test, submitted_at_ms) SELECT $1, $2, $3, $4, $5
             WHERE NOT EXISTS (SELECT 1 FROM history WHERE campaign_id = $2 AND $3 IN (commit_id, ''))",
        );
        let query = query.bind(self.revision).bind(id.0).bind(encode_text(commit.unwrap_or_default()));
        query.bind(encode_text(&spec.test)).bind(self.now_ms).execute(&mut *self.connection).await?;
        Ok(())
    }
}
