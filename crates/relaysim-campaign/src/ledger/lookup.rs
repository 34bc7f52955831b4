//! Finds the stored verdicts of given seeds, within a write transaction.
//!
//! The bounds of a row say little about its seeds, because a batch of second executions or a merged row can span
//! millions. So a row also lists its blocks of seeds, and only a row that passes that test is fetched and decoded.

use super::WriteTransaction;
use super::batches::{BatchRow, ROW_COLUMNS, SEED_BLOCK_SIZE, SEED_CONDITION};
use super::sql::{decode_seed, encode_seed};
use crate::{CampaignError, ResultSetId};
use futures_util::TryStreamExt;
use relaysim_format::Verdict;
use relaysim_scheduler::SeedSet;
use sqlx::AssertSqlSafe;
use std::ops::Range;

/// A late result nearly always follows its verdict within this many transactions. Searching those first keeps the time
/// independent of the size of the result set.
const RECENT_REVISION_COUNT: i64 = 4096;

/// Returns whether a row with these columns can have a verdict of `seeds`. A damaged column excludes no seed.
fn can_contain_seeds(seeds: &SeedSet, [first_seed, last_seed]: [&str; 2], seed_blocks: Option<&str>) -> bool {
    let (first_seed, last_seed) = (decode_seed(first_seed).unwrap_or(0), decode_seed(last_seed).unwrap_or(u64::MAX));
    let Some(Ok(blocks)) = seed_blocks.map(serde_json::from_str::<Vec<(u64, u64)>>) else {
        return seeds.overlaps(&(first_seed..=last_seed));
    };
    blocks.into_iter().any(|(first_block, last_block)| {
        let [start, end] = [first_block, last_block].map(|block| block.saturating_mul(SEED_BLOCK_SIZE));
        seeds.overlaps(&(start.max(first_seed)..=(end | (SEED_BLOCK_SIZE - 1)).min(last_seed)))
    })
}

impl WriteTransaction {
    /// Returns the verdicts of `seeds`, without their fault statistics.
    ///
    /// It omits damaged rows, which their clients report. An error here would fail the exchanges of every campaign.
    pub(super) async fn load_verdicts(
        &mut self,
        id: ResultSetId,
        seeds: &SeedSet,
    ) -> Result<Vec<Verdict>, CampaignError> {
        let (mut missing_seeds, mut verdicts) = (seeds.clone(), Vec::new());
        let first_recent_revision = self.revision - RECENT_REVISION_COUNT;
        for revisions in [first_recent_revision..i64::MAX, i64::MIN..first_recent_revision] {
            for (revision, first_seed) in self.find_row_keys(id, &missing_seeds, revisions).await? {
                let query = sqlx::query_as::<_, BatchRow>(AssertSqlSafe(format!(
                    "SELECT {ROW_COLUMNS} FROM batches WHERE result_set_id = $1 AND revision = $2 AND first_seed = $3"
                )));
                let row =
                    query.bind(id.0).bind(revision).bind(first_seed).fetch_optional(&mut *self.connection).await?;
                tracing::trace!("decoding a row of revision {revision} in result set {}", id.0);
                let decoded = row.into_iter().flat_map(|row| row.decode_verdicts(false).unwrap_or_default());
                verdicts.extend(decoded.filter(|verdict| seeds.contains(verdict.seed)));
            }
            missing_seeds = seeds.difference(&verdicts.iter().map(|verdict| verdict.seed).collect());
        }
        Ok(verdicts)
    }

    /// Returns the revision and the first seed of each row in `revisions` that can have a verdict of `seeds`.
    async fn find_row_keys(
        &mut self,
        id: ResultSetId,
        seeds: &SeedSet,
        revisions: Range<i64>,
    ) -> Result<Vec<(i64, String)>, CampaignError> {
        let Some(bounds) = seeds.get_bounds() else { return Ok(Vec::new()) };
        // `CASE` hides a condition from the planner. Recent rows are found by their revisions, and others by their seeds.
        let condition = match revisions.end {
            i64::MAX => "result_set_id = $1 AND revision >= $4 AND revision < $5
                AND CASE WHEN last_seed >= $2 AND first_seed <= $3 THEN 1 ELSE 0 END = 1"
                .to_owned(),
            _ => format!("{SEED_CONDITION} AND CASE WHEN revision >= $4 AND revision < $5 THEN 1 ELSE 0 END = 1"),
        };
        let sql = format!("SELECT revision, first_seed, last_seed, seed_blocks FROM batches WHERE {condition}");
        let query = sqlx::query_as::<_, (i64, String, String, Option<String>)>(AssertSqlSafe(sql)).bind(id.0);
        let query = query.bind(encode_seed(*bounds.start())).bind(encode_seed(*bounds.end()));
        let (mut rows, mut keys) =
            (query.bind(revisions.start).bind(revisions.end).fetch(&mut *self.connection), Vec::new());
        while let Some((revision, first_seed, last_seed, seed_blocks)) = rows.try_next().await? {
            if can_contain_seeds(seeds, [&first_seed, &last_seed], seed_blocks.as_deref()) {
                keys.push((revision, first_seed));
            }
        }
        Ok(keys)
    }
}
