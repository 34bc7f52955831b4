//! The sequence of each test's campaigns.
//!
//! An entry is a submission at one commit. A reverted change gives an earlier build again, so one submission can have
//! several entries. An entry's record is computed from the verdicts when it is first needed, and outlives them.

use super::sql::{encode_seed, encode_text, implement_from_row};
use super::{Ledger, SubmissionProgress, WriteTransaction};
use crate::{CampaignError, CampaignSpec, SeedRange, SubmissionId};
use relaysim_report::{CampaignContext, CampaignRecord, CampaignSummary, KnownFailures, TestHistory};
use serde::{Deserialize, Serialize};

/// The number of seeds, from the first, whose recorded values a record includes.
const MAX_VALUE_SEED_COUNT: u64 = 100_000;
const VERDICTS_PER_PAGE: i64 = 64;
/// A request can time out, so the computation of a record is saved after each such amount of verdicts.
const SAVE_INTERVAL_BYTES: usize = 32 << 20;

/// What the report of a submission needs besides its verdicts and its status.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SubmissionHistory {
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
}

struct Entry {
    revision: i64,
    submission_id: i64,
    commit_id: String,
    submitted_at_ms: i64,
    /// A [`StoredRecord`].
    record: Option<String>,
    partial_record: Option<String>,
    /// 1 if the submission has verdicts that `record` lacks.
    is_stale: i64,
    /// 1 if the submission whose history is read has all its verdicts, at the same commit.
    is_contained: i64,
}

implement_from_row!(Entry {
    columns: [revision, submission_id, commit_id, submitted_at_ms, record, partial_record, is_stale, is_contained]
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
            ..Default::default()
        }
    }
}

impl Entry {
    fn create_context(&self, progress: &SubmissionProgress, spec: &CampaignSpec) -> CampaignContext {
        let progress = SubmissionProgress { submitted_at_ms: self.submitted_at_ms as u64, ..progress.clone() };
        CampaignContext {
            campaign_id: Some(self.submission_id),
            commit: Some(self.commit_id.clone()).filter(|commit| !commit.is_empty()),
            submitted_at: Some(progress.format_submission_time()),
            ..spec.create_context(progress.submission.seeds)
        }
    }
}

impl Ledger {
    /// Returns the history before the last entry of a submission. A campaign that it has just widened is no part of it.
    pub async fn read_history(&self, id: SubmissionId) -> Result<SubmissionHistory, CampaignError> {
        let progress = self.read_progress(id).await?;
        let query = sqlx::query_as(
            "SELECT entry.*, CAST(CASE WHEN other.passed_count + other.failed_count <> entry.verdict_count
                 THEN 1 ELSE 0 END AS BIGINT) AS is_stale,
             CAST(CASE WHEN other.campaign_id = submissions.campaign_id AND entry.commit_id = own.commit_id
                 AND other.first_seed >= submissions.first_seed AND other.last_seed <= submissions.last_seed
                 THEN 1 ELSE 0 END AS BIGINT) AS is_contained
             FROM history AS own JOIN submissions ON submissions.id = own.submission_id
             JOIN history AS entry ON entry.test = own.test AND entry.revision <= own.revision
             LEFT JOIN submissions AS other ON other.id = entry.submission_id
             WHERE own.revision = (SELECT MAX(revision) FROM history WHERE submission_id = $1)
             ORDER BY entry.revision",
        );
        let mut entries: Vec<Entry> = query.bind(id.0).fetch_all(&self.pool).await?;
        let own_entry = entries.pop().ok_or_else(|| CampaignError::NotFound(format!("campaign {}", id.0)))?;
        let context = own_entry.create_context(&progress, &self.read_spec(progress.submission.campaign_id).await?);
        let (mut earlier_campaigns, mut pending_records) = (TestHistory::default(), Vec::new());
        for (index, entry) in entries.iter().enumerate() {
            let includes_values = entries.len() - index <= TestHistory::MAX_VALUE_SET_COUNT;
            if let Some((earlier_context, record)) = self.load_record(entry, includes_values).await?
                && earlier_context.has_same_target(&context)
            {
                if (&earlier_context.parameters, &earlier_context.schedule) != (&context.parameters, &context.schedule)
                {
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
            self.load_record(&own_entry, true).await?;
        }
        let query = sqlx::query_as("SELECT requested_at_ms, resumed_count FROM submissions WHERE id = $1");
        let (time_ms, verdict_count): (i64, i64) = query.bind(id.0).fetch_one(&self.pool).await?;
        Ok(SubmissionHistory {
            context,
            earlier_campaigns,
            known_failures: self.read_known_failures(id).await?,
            pruned_passes: self.read_pruned_passes(id).await?,
            last_request: (time_ms as u64, verdict_count as u64),
        })
    }

    /// Computes the record of the entry with `revision`, whose verdicts are about to be deleted.
    pub(super) async fn preserve_record(&self, revision: i64) -> Result<(), CampaignError> {
        let query = sqlx::query_as(
            "SELECT *, CAST(1 AS BIGINT) AS is_stale, CAST(0 AS BIGINT) AS is_contained FROM history WHERE revision = $1",
        );
        let entry = query.bind(revision).fetch_one(&self.pool).await?;
        let query = sqlx::query_scalar::<_, i64>(
            "SELECT COUNT(*) FROM history WHERE revision > $1 AND test = (SELECT test FROM history WHERE revision = $1)",
        );
        let later_count = query.bind(revision).fetch_one(&self.pool).await?;
        // A damaged verdict must not keep its campaign, and all later ones, from being pruned.
        match self.save_record(&entry, later_count <= TestHistory::MAX_VALUE_SET_COUNT as i64, true).await {
            Err(CampaignError::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    /// Returns `None` for a submission without a verdict. Saves a record that it had to compute.
    async fn load_record(&self, entry: &Entry, includes_values: bool) -> Result<Option<StoredRecord>, CampaignError> {
        if entry.is_stale == 0 {
            return Ok(entry.record.as_deref().map(serde_json::from_str).transpose()?);
        }
        match self.save_record(entry, includes_values, false).await {
            // A prune has saved the record, and then deleted the submission.
            Ok(()) | Err(CampaignError::NotFound(_)) => {}
            Err(error) => return Err(error),
        }
        let query = sqlx::query_scalar::<_, Option<String>>("SELECT record FROM history WHERE revision = $1");
        Ok(query.bind(entry.revision).fetch_one(&self.pool).await?.as_deref().map(serde_json::from_str).transpose()?)
    }

    /// Continues from the entry's `partial_record` if the submission has gained no verdict since.
    async fn summarize_verdicts(
        &self,
        entry: &Entry,
        progress: &SubmissionProgress,
        includes_values: bool,
        skips_damaged_verdicts: bool,
    ) -> Result<CampaignSummary, CampaignError> {
        let (seeds, verdict_count) = (progress.submission.seeds, progress.passed_count + progress.failed_count);
        let value_end_seed = if includes_values { seeds.first().saturating_add(MAX_VALUE_SEED_COUNT) } else { 0 };
        let partial_record: Option<(u64, String, CampaignSummary)> =
            entry.partial_record.as_deref().map(serde_json::from_str).transpose()?;
        let (_, mut last_seed, mut summary) =
            partial_record.filter(|record| record.0 == verdict_count).unwrap_or_default();
        let mut unsaved_bytes = 0;
        loop {
            let query = sqlx::query_as::<_, (String, String)>(
                "SELECT seed, verdict FROM verdicts WHERE campaign_id = $1 AND seed BETWEEN $2 AND $3 AND seed <> $4
                 AND (failure_kind IS NOT NULL OR seed < $5) ORDER BY seed LIMIT $6",
            );
            let query =
                query.bind(progress.submission.campaign_id.0).bind(encode_seed(seeds.first()).max(last_seed.clone()));
            let query = query.bind(encode_seed(seeds.last())).bind(last_seed.clone()).bind(encode_seed(value_end_seed));
            let rows = query.bind(VERDICTS_PER_PAGE).fetch_all(&self.pool).await?;
            if rows.is_empty() {
                return Ok(summary);
            }
            for (seed, verdict) in rows {
                match serde_json::from_str(&verdict) {
                    Err(_) if skips_damaged_verdicts => {}
                    result => _ = summary.add_verdict(&result?),
                }
                (last_seed, unsaved_bytes) = (seed, unsaved_bytes + verdict.len());
            }
            if unsaved_bytes >= SAVE_INTERVAL_BYTES {
                let query = sqlx::query("UPDATE history SET partial_record = $1 WHERE revision = $2");
                let query = query.bind(serde_json::to_string(&(verdict_count, &last_seed, &summary))?);
                let mut transaction = self.begin_write().await?;
                query.bind(entry.revision).execute(&mut *transaction.connection).await?;
                transaction.commit().await?;
                unsaved_bytes = 0;
            }
        }
    }

    async fn save_record(
        &self,
        entry: &Entry,
        includes_values: bool,
        skips_damaged_verdicts: bool,
    ) -> Result<(), CampaignError> {
        let progress = self.read_progress(SubmissionId(entry.submission_id)).await?;
        let (campaign_id, seeds) = (progress.submission.campaign_id, progress.submission.seeds);
        let summary = self.summarize_verdicts(entry, &progress, includes_values, skips_damaged_verdicts).await?;
        let spec = self.read_spec(campaign_id).await?;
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
    pub(super) async fn append_to_history(
        &mut self,
        id: SubmissionId,
        spec: &CampaignSpec,
    ) -> Result<(), CampaignError> {
        let commit = spec.description.as_ref().and_then(|description| description.commit.as_deref());
        // A request without a commit, as with `--executable`, repeats any entry of its submission.
        let query = sqlx::query(
            "INSERT INTO history (revision, submission_id, commit_id, test, submitted_at_ms) SELECT $1, $2, $3, $4, $5
             WHERE NOT EXISTS (SELECT 1 FROM history WHERE submission_id = $2 AND $3 IN (commit_id, ''))",
        );
        let query = query.bind(self.revision).bind(id.0).bind(encode_text(commit.unwrap_or_default()));
        query.bind(encode_text(&spec.test)).bind(self.now_ms).execute(&mut *self.connection).await?;
        let query = sqlx::query(
            "UPDATE submissions SET requested_at_ms = $1, resumed_count = passed_count + failed_count WHERE id = $2",
        );
        query.bind(self.now_ms).bind(id.0).execute(&mut *self.connection).await?;
        Ok(())
    }
}
