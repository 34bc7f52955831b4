//! The totals of the verdicts that a new campaign shares with earlier ones.
//!
//! A submission sums only a few rows within its transaction, because that blocks every exchange. If there are more, it
//! rolls back, sums them without the lock, and starts again. Each verdict keeps the revision of its commit, so the
//! totals up to a revision never change. They are stored as they grow, because a request can time out.

use super::batches::{BatchRow, FAILURE_CONDITION, ROW_COLUMNS, SEED_CONDITION};
use super::sql::{Query, decode_seed, encode_seed};
use super::totals::CampaignTotals;
use super::{Ledger, WriteTransaction};
use crate::{CampaignError, ResultSetId, SeedRange};
use futures_util::TryStreamExt;
use itertools::Itertools;
use relaysim_report::CauseKey;
use relaysim_scheduler::{Campaign, SeedSet, decode_record, encode_record};
use sqlx::{AnyConnection, AssertSqlSafe, FromRow, Row};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

/// The limits on what a transaction sums for one range. Each takes about 0.1 s.
const MAX_LOCKED_ROW_COUNT: i64 = 1024;
const MAX_LOCKED_DECODED_BYTES: i64 = 4 << 20;
/// The rows of one statement without the lock.
const ROWS_PER_STEP: usize = 256;
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const KEY_CONDITION: &str = "result_set_id = $1 AND first_seed = $2 AND last_seed = $3 AND has_failures = $4";
/// Holds for a row whose stored totals are those of its passes from `$2` to `$3`. A merged row has none.
const IS_SUMMED: &str = "first_seed >= $2 AND last_seed <= $3 AND LENGTH(totals) > 0";

/// Either the passes or the failures of some seeds.
pub(super) struct VerdictRange {
    set_id: ResultSetId,
    seeds: RangeInclusive<u64>,
    has_failures: bool,
}

/// Why a transaction has not submitted its campaign.
pub(super) enum SubmissionError {
    /// It can be repeated after [`Ledger::sum_range`].
    LargeOverlap(VerdictRange),
    Other(CampaignError),
}

impl<E: Into<CampaignError>> From<E> for SubmissionError {
    fn from(error: E) -> Self {
        Self::Other(error.into())
    }
}

#[derive(Default)]
struct RangeTotals {
    /// It has the verdicts of all earlier revisions.
    end_revision: i64,
    totals: CampaignTotals,
    failure_counts: BTreeMap<CauseKey, u64>,
}

impl VerdictRange {
    fn create_query(&self, sql: String) -> Query {
        let query = sqlx::query(AssertSqlSafe(sql)).bind(self.set_id.0);
        query.bind(encode_seed(*self.seeds.start())).bind(encode_seed(*self.seeds.end()))
    }

    /// Selects its rows with revisions from `$4` to before `$5`, which are those of `revisions`.
    fn format_condition(&self, revisions: &Range<i64>) -> String {
        let condition = match self.has_failures {
            true => FAILURE_CONDITION.to_owned(),
            false => format!("{SEED_CONDITION} AND failure_kind IS NULL"),
        };
        // `CASE` keeps a planner from choosing the other index.
        let (indexed, filtered) = ("result_set_id = $1 AND revision >= $4 AND revision < $5", &condition[..]);
        let (indexed, filtered) = if *revisions == (0..i64::MAX) { (filtered, indexed) } else { (indexed, filtered) };
        format!("{indexed} AND CASE WHEN {filtered} THEN 1 ELSE 0 END = 1")
    }

    async fn load_totals(&self, connection: &mut AnyConnection) -> Result<RangeTotals, CampaignError> {
        let query = self.create_query(format!("SELECT revision, totals FROM partial_totals WHERE {KEY_CONDITION}"));
        let row = query.bind(i64::from(self.has_failures)).fetch_optional(connection).await?;
        let row = row.as_ref().map(<(i64, Vec<u8>)>::from_row).transpose()?;
        // Damaged totals are computed again.
        let stored = row.and_then(|(end_revision, bytes)| {
            let (totals, counts): (_, Vec<_>) = decode_record(&bytes).ok()?;
            Some(RangeTotals { end_revision, totals, failure_counts: counts.into_iter().collect() })
        });
        Ok(stored.unwrap_or_default())
    }

    /// Returns whether its verdicts from `revision` on are too many for a transaction.
    async fn is_large(&self, connection: &mut AnyConnection, revision: i64) -> Result<bool, CampaignError> {
        let query = self.create_query(format!(
            "SELECT COUNT(*), CAST(COALESCE(SUM(byte_count), 0) AS BIGINT) FROM (
                 SELECT CASE WHEN {IS_SUMMED} THEN 0 ELSE decoded_bytes END AS byte_count FROM batches
                 WHERE {} LIMIT {MAX_LOCKED_ROW_COUNT}
             ) AS sizes",
            self.format_condition(&(revision..i64::MAX))
        ));
        let row = query.bind(revision).bind(i64::MAX).fetch_one(connection).await?;
        let (row_count, byte_count) = <(i64, i64)>::from_row(&row)?;
        Ok(row_count == MAX_LOCKED_ROW_COUNT || byte_count > MAX_LOCKED_DECODED_BYTES)
    }

    /// Adds its verdicts before `end_revision` to `sum`. Every earlier revision must be committed.
    async fn extend_totals(
        &self,
        connection: &mut AnyConnection,
        sum: &mut RangeTotals,
        end_revision: i64,
    ) -> Result<(), CampaignError> {
        let revisions = std::mem::replace(&mut sum.end_revision, end_revision)..end_revision;
        let columns = ROW_COLUMNS
            .replace("verdicts", &format!("CASE WHEN {IS_SUMMED} THEN totals ELSE verdicts END AS verdicts"));
        let columns = format!("{columns}, CAST(CASE WHEN {IS_SUMMED} THEN 1 ELSE 0 END AS BIGINT) AS is_summed");
        let mut sql = format!("SELECT {columns} FROM batches WHERE {}", self.format_condition(&revisions));
        if !self.has_failures {
            // One statement reads both parts, because a merge can move verdicts from the first to the second at any time.
            sql += &format!(
                " UNION ALL SELECT * FROM (SELECT {columns} FROM batches WHERE result_set_id = $1
                  AND LENGTH(members) > 0 AND revision >= $5 ORDER BY revision, first_seed LIMIT 1) AS later"
            );
        }
        let mut rows = self.create_query(sql).bind(revisions.start).bind(revisions.end).fetch(connection);
        while let Some(row) = rows.try_next().await? {
            let batch = BatchRow::from_row(&row)?;
            if row.try_get::<i64, _>("is_summed")? == 1 {
                sum.totals.passes.merge(&decode_record(&batch.verdicts)?);
                continue;
            }
            // Decoding takes milliseconds, and the next row is usually ready.
            tokio::task::yield_now().await;
            let batches = batch.decode_batches(|cursor| revisions.contains(&cursor.revision))?;
            for verdict in batches.iter().flat_map(|(_, verdicts)| verdicts) {
                if self.seeds.contains(&verdict.seed) {
                    sum.totals.add_verdict(verdict);
                    if let Some(failure) = &verdict.outcome.failure {
                        *sum.failure_counts.entry(CauseKey::new(failure)).or_default() += 1;
                    }
                }
            }
        }
        Ok(())
    }
}

impl Ledger {
    /// Stores the totals of `range` up to a recent revision.
    pub(super) async fn sum_range(&self, range: &VerdictRange) -> Result<(), CampaignError> {
        let (mut sum, mut save_time) = (range.load_totals(&mut *self.pool.acquire().await?).await?, Instant::now());
        loop {
            let mut connection = self.pool.acquire().await?;
            let query = sqlx::query_scalar::<_, i64>(AssertSqlSafe(format!(
                "SELECT revision FROM batches WHERE result_set_id = $1 AND revision >= $2
                 ORDER BY revision LIMIT {ROWS_PER_STEP}"
            )));
            let revisions = query.bind(range.set_id.0).bind(sum.end_revision).fetch_all(&mut *connection).await?;
            if let Some(last_revision) = revisions.last() {
                range.extend_totals(&mut connection, &mut sum, last_revision + 1).await?;
            }
            drop(connection);
            if revisions.len() < ROWS_PER_STEP {
                return self.save_range_totals(range, &sum).await;
            } else if save_time.elapsed() > SAVE_INTERVAL {
                self.save_range_totals(range, &sum).await?;
                save_time = Instant::now();
            }
        }
    }

    async fn save_range_totals(&self, range: &VerdictRange, sum: &RangeTotals) -> Result<(), CampaignError> {
        // A prune can have deleted rows that `sum` then lacks.
        let query = range.create_query(
            "INSERT INTO partial_totals SELECT id, $2, $3, $4, $5, $6 FROM result_sets
             WHERE id = $1 AND has_pruned_passes = 0 AND spec_digest <> ''
             ON CONFLICT (result_set_id, first_seed, last_seed, has_failures) DO UPDATE SET revision = $5, totals = $6"
                .into(),
        );
        let query = query.bind(i64::from(range.has_failures)).bind(sum.end_revision);
        let query = query.bind(encode_record(&(&sum.totals, Vec::from_iter(&sum.failure_counts))));
        let mut transaction = self.begin_write().await?;
        query.execute(&mut *transaction.connection).await?;
        transaction.commit().await
    }
}

impl WriteTransaction {
    /// Counts the verdicts that the result set has in the range of the new `campaign`, and returns their totals.
    pub(super) async fn count_existing_verdicts(
        &mut self,
        set_id: ResultSetId,
        campaign: &mut Campaign,
    ) -> Result<CampaignTotals, SubmissionError> {
        let seeds = campaign.options.seeds;
        let (mut totals, summed_seeds) = self.load_contained_totals(set_id, seeds).await?.unwrap_or_default();
        let failures = VerdictRange { set_id, seeds: seeds.first()..=seeds.last(), has_failures: true };
        for seeds in summed_seeds.list_gaps(&failures.seeds).collect_vec() {
            let sum = self.complete_totals(VerdictRange { set_id, seeds, has_failures: false }).await?;
            totals.passes.merge(&sum.totals.passes);
        }
        campaign.passed_count = totals.passes.count_verdicts();
        if campaign.options.known_failures.causes.is_empty() {
            // Without known failures, a campaign with a failure is not vacuous, whatever its expectations.
            let query = failures.create_query(format!("SELECT COUNT(*) FROM batches WHERE {FAILURE_CONDITION}"));
            campaign.failed_count = query.fetch_one(&mut *self.connection).await?.try_get::<i64, _>(0)? as u64;
        } else {
            let sum = self.complete_totals(failures).await?;
            totals.expectations = sum.totals.expectations;
            sum.failure_counts.iter().for_each(|(cause, count)| campaign.add_failures(cause, *count));
        }
        Ok(totals)
    }

    async fn complete_totals(&mut self, range: VerdictRange) -> Result<RangeTotals, SubmissionError> {
        let mut sum = range.load_totals(&mut self.connection).await?;
        if range.is_large(&mut self.connection, sum.end_revision).await? {
            return Err(SubmissionError::LargeOverlap(range));
        }
        range.extend_totals(&mut self.connection, &mut sum, i64::MAX).await?;
        Ok(sum)
    }

    /// Deletes the partial totals within the `seeds` of a campaign that now has its own.
    pub(super) async fn delete_partial_totals(
        &mut self,
        set_id: ResultSetId,
        seeds: SeedRange,
    ) -> Result<(), CampaignError> {
        let query =
            sqlx::query("DELETE FROM partial_totals WHERE result_set_id = $1 AND first_seed >= $2 AND last_seed <= $3");
        let query = query.bind(set_id.0).bind(encode_seed(seeds.first())).bind(encode_seed(seeds.last()));
        query.execute(&mut *self.connection).await?;
        Ok(())
    }

    /// Returns the totals and the seeds of the campaign within `seeds` that has the most passes.
    async fn load_contained_totals(
        &mut self,
        set_id: ResultSetId,
        seeds: SeedRange,
    ) -> Result<Option<(CampaignTotals, SeedSet)>, CampaignError> {
        let query = sqlx::query_as::<_, (String, String, Vec<u8>)>(
            "SELECT first_seed, last_seed, passes FROM campaigns JOIN campaign_totals ON campaign_id = id
             WHERE result_set_id = $1 AND first_seed >= $2 AND last_seed <= $3 ORDER BY passed_count DESC LIMIT 1",
        );
        let query = query.bind(set_id.0).bind(encode_seed(seeds.first())).bind(encode_seed(seeds.last()));
        let Some((first_seed, last_seed, passes)) = query.fetch_optional(&mut *self.connection).await? else {
            return Ok(None);
        };
        let seeds = SeedSet::from(decode_seed(&first_seed)?..=decode_seed(&last_seed)?);
        // Damaged totals are computed again.
        Ok(decode_record(&passes).ok().map(|passes| (CampaignTotals { passes, ..Default::default() }, seeds)))
    }
}
