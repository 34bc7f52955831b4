//! The append-only table of verdicts.

use super::sql::{decode_seed, encode_seed};
use super::{Ledger, WriteTransaction};
use crate::{CampaignId, FarmError, Submission, SubmissionId};
use relaysim_format::Verdict;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// A position in the commit order of a campaign's verdicts. The default precedes the first verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictCursor {
    revision: i64,
    seed: u64,
}

impl Ledger {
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
        self.insert_rows("verdicts", columns, "(campaign_id, seed) DO NOTHING", verdicts, |query, verdict| {
            Ok(query
                .bind(campaign_id)
                .bind(encode_seed(verdict.seed))
                .bind(revision)
                .bind(verdict.outcome.get_failure_kind().map(|kind| kind.to_string()))
                .bind(serde_json::to_string(verdict)?))
        })
        .await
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
