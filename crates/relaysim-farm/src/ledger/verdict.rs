//! The append-only table of verdicts.

use super::sql::{decode_seed, encode_seed};
use super::{Ledger, WriteTransaction};
use crate::{CampaignId, FarmError, Submission, SubmissionId};
use relaysim_format::Verdict;
use serde::{Deserialize, Serialize};
use sqlx::Row;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// A position in the commit order of a campaign's verdicts. The default precedes the first verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct VerdictCursor {
    revision: i64,
    seed: u64,
}

impl Ledger {
    /// Returns whether a verdict of the campaign names the bundle `key`.
    pub(crate) async fn has_bundle(&self, campaign_id: CampaignId, key: &str) -> Result<bool, FarmError> {
        let query = sqlx::query("SELECT 1 FROM verdicts WHERE campaign_id = $1 AND verdict LIKE $2 ESCAPE '!'");
        let pattern = format!("%\"{}\"%", key.replace('_', "!_"));
        Ok(query.bind(campaign_id.0).bind(pattern).fetch_optional(&self.pool).await?.is_some())
    }

    /// Returns the next page of the submission's verdicts and advances `cursor`. An empty page means none is left.
    pub async fn read_verdicts(
        &self,
        submission: &Submission,
        cursor: &mut VerdictCursor,
    ) -> Result<Vec<Verdict>, FarmError> {
        let seeds = submission.seeds.first()..=submission.seeds.last();
        let mut verdicts = Vec::new();
        while verdicts.is_empty() {
            // With the seed range in the query, a planner can choose the primary key and sort the whole campaign.
            let rows: Vec<(i64, String, String)> = sqlx::query_as(
                "SELECT revision, seed, verdict FROM verdicts WHERE campaign_id = $1 AND (revision, seed) > ($2, $3)
                 ORDER BY revision, seed LIMIT 1024",
            )
            .bind(submission.campaign_id.0)
            .bind(cursor.revision)
            .bind(encode_seed(cursor.seed))
            .fetch_all(&self.pool)
            .await?;
            if rows.is_empty() {
                break;
            }
            for (revision, seed, verdict) in rows {
                *cursor = VerdictCursor { revision, seed: decode_seed(&seed)? };
                if seeds.contains(&cursor.seed) {
                    verdicts.push(serde_json::from_str(&verdict)?);
                }
            }
        }
        Ok(verdicts)
    }
}

impl WriteTransaction {
    /// Inserts `verdicts`, except for seeds that a submission with an overlapping range has decided.
    pub(super) async fn insert_verdicts(
        &mut self,
        submission_id: SubmissionId,
        verdicts: &[&Verdict],
    ) -> Result<(), FarmError> {
        let query = sqlx::query_scalar("SELECT campaign_id FROM submissions WHERE id = $1").bind(submission_id.0);
        let campaign_id: i64 = query.fetch_one(&mut *self.connection).await?;
        let revision = self.revision;
        let columns = "campaign_id, seed, revision, failure_kind, verdict";
        let conflict_clause = "(campaign_id, seed) DO NOTHING RETURNING seed";
        let insertion = self.insert_rows("verdicts", columns, conflict_clause, verdicts, |query, verdict| {
            Ok(query
                .bind(campaign_id)
                .bind(encode_seed(verdict.seed))
                .bind(revision)
                .bind(verdict.outcome.get_failure_kind().map(|kind| kind.to_string()))
                .bind(serde_json::to_string(verdict)?))
        });
        let mut inserted_seeds = BTreeSet::new();
        for row in insertion.await? {
            inserted_seeds.insert(decode_seed(&row.try_get::<String, _>(0)?)?);
        }
        let inserted =
            Vec::from_iter(verdicts.iter().copied().filter(|verdict| inserted_seeds.contains(&verdict.seed)));
        self.add_to_totals(campaign_id, &inserted).await?;
        if submission_id.is_canary() {
            self.check_canary_verdict(submission_id, verdicts[0]).await?;
        } else if inserted.iter().any(|verdict| verdict.outcome.failure.is_some()) {
            self.apply_failure_limits(CampaignId(campaign_id)).await?;
        }
        Ok(())
    }

    /// Counts each of `verdicts` in every submission of the campaign whose range contains its seed.
    async fn add_to_totals(&mut self, campaign_id: i64, verdicts: &[&Verdict]) -> Result<(), FarmError> {
        let query = sqlx::query_as("SELECT id, first_seed, last_seed FROM submissions WHERE campaign_id = $1");
        let rows: Vec<(i64, String, String)> = query.bind(campaign_id).fetch_all(&mut *self.connection).await?;
        for (id, first_seed, last_seed) in rows {
            let seeds = decode_seed(&first_seed)?..=decode_seed(&last_seed)?;
            let (mut verdict_count, mut failed_count, mut wall_seconds) = (0_i64, 0, 0.0);
            for verdict in verdicts.iter().filter(|verdict| seeds.contains(&verdict.seed)) {
                verdict_count += 1;
                failed_count += i64::from(verdict.outcome.failure.is_some());
                wall_seconds += verdict.outcome.wall_seconds;
            }
            if verdict_count > 0 {
                let query = sqlx::query(
                    "UPDATE submissions SET passed_count = passed_count + $1 - $2, failed_count = failed_count + $2,
                     timed_count = timed_count + $1, timed_wall_us = timed_wall_us + $3 WHERE id = $4",
                );
                let query = query.bind(verdict_count).bind(failed_count).bind((wall_seconds * 1e6) as i64);
                query.bind(id).execute(&mut *self.connection).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn find_decided_seeds(
        &mut self,
        campaign_id: CampaignId,
        seeds: RangeInclusive<u64>,
    ) -> Result<BTreeSet<u64>, FarmError> {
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
