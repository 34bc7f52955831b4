//! The append-only table of verdicts.

use super::sql::{decode_seed, encode_seed, format_seed_list, implement_from_row};
use super::{Ledger, WriteTransaction};
use crate::{CampaignError, CampaignId, Submission, SubmissionId};
use relaysim_format::Verdict;
use serde::{Deserialize, Serialize};
use sqlx::{AssertSqlSafe, Row};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// The bytes of the verdicts in a page, which can exceed this only with the cursor's row and one other.
const MAX_PAGE_SIZE: i64 = 8 << 20;

/// A position in the commit order of a campaign's verdicts. The default precedes the first verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct VerdictCursor {
    revision: i64,
    seed: u64,
    /// The hash of the verdict at this position. While that verdict exists, no rollback has removed an earlier one.
    checksum: Option<u32>,
}

struct VerdictRow {
    revision: i64,
    seed: String,
    failure_kind: Option<String>,
    verdict: String,
    checksum: Option<i64>,
}

implement_from_row!(VerdictRow { columns: [revision, seed, failure_kind, verdict, checksum] });

fn compute_checksum(verdict: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(verdict.as_bytes()) as u32
}

impl VerdictRow {
    fn to_cursor(&self) -> Result<VerdictCursor, CampaignError> {
        let checksum = Some(compute_checksum(&self.verdict));
        Ok(VerdictCursor { revision: self.revision, seed: decode_seed(&self.seed)?, checksum })
    }

    fn decode_verdict(&self) -> Result<Verdict, CampaignError> {
        let (verdict, seed): (Verdict, _) = (serde_json::from_str(&self.verdict)?, decode_seed(&self.seed)?);
        if self.checksum.is_some_and(|checksum| checksum != i64::from(compute_checksum(&self.verdict)))
            || verdict.seed != seed
            || verdict.outcome.get_failure_kind().map(|kind| kind.to_string()) != self.failure_kind
        {
            let message =
                format!("the verdict of seed {seed} contradicts its columns `seed`, `failure_kind` or `checksum`");
            return Err(CampaignError::InconsistentLedger(message));
        }
        Ok(verdict)
    }
}

impl Ledger {
    /// Returns whether a verdict of the campaign names the bundle `key`.
    pub async fn has_bundle(&self, campaign_id: CampaignId, key: &str) -> Result<bool, CampaignError> {
        let query = sqlx::query("SELECT 1 FROM verdicts WHERE campaign_id = $1 AND verdict LIKE $2 ESCAPE '!'");
        let pattern = format!("%\"{}\"%", key.replace('_', "!_"));
        Ok(query.bind(campaign_id.0).bind(pattern).fetch_optional(&self.pool).await?.is_some())
    }

    async fn has_pruned_passes(&self, campaign_id: CampaignId) -> Result<bool, CampaignError> {
        let query = sqlx::query("SELECT 1 FROM campaigns WHERE id = $1 AND has_pruned_passes = 1");
        Ok(query.bind(campaign_id.0).fetch_optional(&self.pool).await?.is_some())
    }

    /// Returns the next page of the submission's verdicts and advances `cursor`. An empty page means none is left.
    pub async fn read_verdicts(
        &self,
        submission: &Submission,
        cursor: &mut VerdictCursor,
    ) -> Result<Vec<Verdict>, CampaignError> {
        let seeds = submission.seeds.first()..=submission.seeds.last();
        let mut verdicts = Vec::new();
        while verdicts.is_empty() {
            // Without `CASE`, a planner can choose the primary key for the seed range, and sort the whole campaign.
            // Of other ranges, only the cursor's row and the campaign's last row are read; the cursor advances to that.
            let mut rows: Vec<VerdictRow> = sqlx::query_as(
                "SELECT * FROM (
                     SELECT *, ROW_NUMBER() OVER page AS row_count, SUM(OCTET_LENGTH(verdict)) OVER page AS byte_count FROM (
                         SELECT * FROM verdicts WHERE campaign_id = $1 AND (revision, seed) >= ($2, $3) AND CASE
                             WHEN seed BETWEEN $4 AND $5 OR (revision, seed) = ($2, $3) OR (revision, seed) = (
                                 SELECT revision, seed FROM verdicts WHERE campaign_id = $1
                                 ORDER BY revision DESC, seed DESC LIMIT 1
                             ) THEN 1 ELSE 0 END <> 0
                         ORDER BY revision, seed LIMIT 1024
                     ) AS candidates WINDOW page AS (ORDER BY revision, seed)
                 ) AS sized WHERE row_count <= 2 OR byte_count <= $6 ORDER BY revision, seed",
            )
            .bind(submission.campaign_id.0)
            .bind(cursor.revision)
            .bind(encode_seed(cursor.seed))
            .bind(encode_seed(*seeds.start()))
            .bind(encode_seed(*seeds.end()))
            .bind(MAX_PAGE_SIZE)
            .fetch_all(&self.pool)
            .await?;
            match rows.first().map(VerdictRow::to_cursor).transpose()? {
                Some(first) if first == (VerdictCursor { checksum: cursor.checksum.or(first.checksum), ..*cursor }) => {
                    rows.remove(0);
                }
                _ if cursor.checksum.is_some() && !self.has_pruned_passes(submission.campaign_id).await? => {
                    let message = format!("it no longer has the verdict of seed {} that it returned", cursor.seed);
                    return Err(CampaignError::InconsistentLedger(message));
                }
                _ => {}
            }
            let Some(last_row) = rows.last() else { break };
            *cursor = last_row.to_cursor()?;
            for row in rows {
                if seeds.contains(&decode_seed(&row.seed)?) {
                    verdicts.push(row.decode_verdict()?);
                }
            }
        }
        Ok(verdicts)
    }
}

impl WriteTransaction {
    pub(super) async fn find_campaign_id(&mut self, id: SubmissionId) -> Result<i64, CampaignError> {
        let query = sqlx::query_scalar("SELECT campaign_id FROM submissions WHERE id = $1");
        Ok(query.bind(id.0).fetch_one(&mut *self.connection).await?)
    }

    /// Inserts `verdicts`, except those that a submission with an overlapping range has decided. Returns their seeds.
    pub(super) async fn insert_verdicts(
        &mut self,
        submission_id: SubmissionId,
        verdicts: &[&Verdict],
    ) -> Result<BTreeSet<u64>, CampaignError> {
        let campaign_id = self.find_campaign_id(submission_id).await?;
        let revision = self.revision;
        let columns = "campaign_id, seed, revision, failure_kind, verdict, checksum";
        let conflict_clause = "(campaign_id, seed) DO NOTHING RETURNING seed";
        let insertion = self.insert_rows("verdicts", columns, conflict_clause, verdicts, |query, verdict| {
            let text = serde_json::to_string(verdict)?;
            let checksum = i64::from(compute_checksum(&text));
            Ok(query
                .bind(campaign_id)
                .bind(encode_seed(verdict.seed))
                .bind(revision)
                .bind(verdict.outcome.get_failure_kind().map(|kind| kind.to_string()))
                .bind(text)
                .bind(checksum))
        });
        let mut inserted_seeds = BTreeSet::new();
        for row in insertion.await? {
            inserted_seeds.insert(decode_seed(&row.try_get::<String, _>(0)?)?);
        }
        let inserted =
            Vec::from_iter(verdicts.iter().copied().filter(|verdict| inserted_seeds.contains(&verdict.seed)));
        let submission_count = self.add_to_totals(campaign_id, &inserted).await?;
        if submission_count > 1 {
            self.delete_waiting_jobs(campaign_id, &Vec::from_iter(verdicts.iter().map(|verdict| verdict.seed))).await?;
            self.audit_shared_passes(campaign_id, &Vec::from_iter(inserted_seeds.iter().copied())).await?;
        }
        if submission_id.is_canary() {
            self.check_canary_verdict(submission_id, verdicts[0]).await?;
        } else if inserted.iter().any(|verdict| verdict.outcome.failure.is_some()) {
            self.count_known_failures(CampaignId(campaign_id), &inserted).await?;
            self.apply_failure_limits(CampaignId(campaign_id)).await?;
        }
        Ok(inserted_seeds)
    }

    pub(super) async fn load_verdicts(
        &mut self,
        campaign_id: i64,
        seeds: &[u64],
    ) -> Result<Vec<Verdict>, CampaignError> {
        let sql = format!("SELECT * FROM verdicts WHERE campaign_id = $1 AND seed IN ({})", format_seed_list(seeds));
        let query = sqlx::query_as::<_, VerdictRow>(AssertSqlSafe(sql)).persistent(false).bind(campaign_id);
        // Clients report a damaged verdict. An error here would fail the exchanges of every campaign.
        Ok(query.fetch_all(&mut *self.connection).await?.iter().filter_map(|row| row.decode_verdict().ok()).collect())
    }

    pub(super) async fn find_decided_seeds(
        &mut self,
        campaign_id: CampaignId,
        seeds: RangeInclusive<u64>,
    ) -> Result<BTreeSet<u64>, CampaignError> {
        let rows: Vec<String> =
            sqlx::query_scalar("SELECT seed FROM verdicts WHERE campaign_id = $1 AND seed BETWEEN $2 AND $3")
                .bind(campaign_id.0)
                .bind(encode_seed(*seeds.start()))
                .bind(encode_seed(*seeds.end()))
                .fetch_all(&mut *self.connection)
                .await?;
        rows.iter().map(|seed| decode_seed(seed)).collect()
    }
}
