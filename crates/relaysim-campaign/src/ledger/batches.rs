//! The table of verdicts. A row never changes, but [a merged one](super::merging) can replace it.

use super::merging::decode_members;
use super::sql::{decode_seed, encode_seed, implement_from_row};
use super::{Ledger, WriteTransaction};
use crate::{CampaignError, CampaignKey, ResultSetId};
use futures_util::TryStreamExt;
use itertools::Itertools;
use relaysim_format::Verdict;
use relaysim_runner::verdict_policy::NAME_SEPARATOR;
use relaysim_scheduler::{
    AcceptedBatch, EncodedPasses, SeedSet, VerdictQuery, count_json_bytes, decode_record, encode_record,
};
use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, AssertSqlSafe, FromRow};
use std::mem::take;
use std::ops::RangeInclusive;

/// The limits on a page, which only its first row can exceed.
const MAX_PAGE_BYTES: i64 = 8 << 20;
const MAX_PAGE_ROW_COUNT: usize = 1024;
/// The totals of fewer passes would take more space than the passes.
const MIN_SUMMED_PASS_COUNT: u64 = 256;
/// The unit of the column `seed_blocks`.
pub(super) const SEED_BLOCK_SIZE: u64 = 256;

/// Selects the rows of result set `$1` that can have seeds from `$2` to `$3`.
pub(super) const SEED_CONDITION: &str = "result_set_id = $1 AND last_seed >= $2 AND first_seed <= $3";
/// The same for failures.
pub(super) const FAILURE_CONDITION: &str =
    "result_set_id = $1 AND first_seed BETWEEN $2 AND $3 AND failure_kind IS NOT NULL";
pub(super) const ROW_COLUMNS: &str = "revision, first_seed, last_seed, verdict_count, failure_kind, verdicts, members";
/// Selects the merged rows of result set `$1` that can have members up to the position (`$2`, `$3`), but follow that.
const LATER_MERGED_CLAUSE: &str = "result_set_id = $1 AND LENGTH(members) > 0 AND (revision, first_seed) > ($2, $3)
    ORDER BY revision, first_seed LIMIT 2";

/// A position in the commit order of a result set's verdicts. The default precedes the first verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct VerdictCursor {
    pub(super) revision: i64,
    pub(super) seed: u64,
    /// The hash of the row at this position. While that row exists, no rollback has removed an earlier one.
    pub(super) checksum: Option<u32>,
}

impl VerdictCursor {
    fn get_position(&self) -> (i64, u64) {
        (self.revision, self.seed)
    }
}

/// The verdicts that a reader gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VerdictSelection {
    /// Every one that the ledger has.
    #[default]
    All,
    /// The failed ones. The totals of the passes stand for the others.
    Failures,
}

pub(super) struct BatchRow {
    revision: i64,
    pub first_seed: String,
    pub last_seed: String,
    verdict_count: i64,
    failure_kind: Option<String>,
    pub verdicts: Vec<u8>,
    members: Vec<u8>,
}

implement_from_row!(BatchRow {
    columns: [revision, first_seed, last_seed, verdict_count, failure_kind, verdicts, members]
});

impl BatchRow {
    pub fn to_cursor(&self) -> Result<VerdictCursor, CampaignError> {
        let checksum = Some(xxhash_rust::xxh3::xxh3_64(&self.verdicts) as u32);
        Ok(VerdictCursor { revision: self.revision, seed: decode_seed(&self.first_seed)?, checksum })
    }

    /// Without `includes_statistics`, passes have no fault statistics.
    pub fn decode_verdicts(mut self, includes_statistics: bool) -> Result<Vec<Verdict>, CampaignError> {
        let result = match self.failure_kind {
            Some(_) => decode_record(&self.verdicts).map(|verdict| vec![verdict]),
            None if includes_statistics => EncodedPasses(take(&mut self.verdicts)).decode_verdicts(),
            None => EncodedPasses(take(&mut self.verdicts)).decode_without_statistics(),
        };
        let verdicts = result.map_err(|error| self.create_error(&format!("cannot be read: {error}")))?;
        self.check_seeds(&verdicts.iter().map(|verdict| verdict.seed).collect_vec())?;
        let has_kind =
            |verdict: &Verdict| verdict.outcome.get_failure_kind().map(|kind| kind.to_string()) == self.failure_kind;
        if verdicts.iter().all(has_kind) { Ok(verdicts) } else { Err(self.create_error("contradicts its columns")) }
    }

    fn create_error(&self, cause: &str) -> CampaignError {
        match decode_seed(&self.first_seed) {
            Ok(seed) => CampaignError::InconsistentLedger(format!("the batch of seed {seed} {cause}")),
            Err(error) => error,
        }
    }

    /// Fails unless the columns describe the `seeds` of the decoded verdicts.
    pub fn check_seeds(&self, seeds: &[u64]) -> Result<(), CampaignError> {
        let bounds = (decode_seed(&self.first_seed)?, decode_seed(&self.last_seed)?);
        if seeds.iter().copied().minmax().into_option() != Some(bounds) || seeds.len() as i64 != self.verdict_count {
            return Err(self.create_error("contradicts its columns"));
        }
        Ok(())
    }

    /// Returns the positions and sizes of the batches that it stands for.
    fn list_batches(&self) -> Result<Vec<(VerdictCursor, usize)>, CampaignError> {
        if self.members.is_empty() {
            return Ok(vec![(self.to_cursor()?, self.verdict_count as usize)]);
        }
        Ok(decode_members(&self.members)?.into_iter().map(|member| (member.cursor, member.verdict_count)).collect())
    }

    /// Returns the verdicts of each batch whose position satisfies `is_selected`.
    pub fn decode_batches(
        self,
        is_selected: impl Fn(&VerdictCursor) -> bool,
    ) -> Result<Vec<(VerdictCursor, Vec<Verdict>)>, CampaignError> {
        let batches = self.list_batches()?;
        if !batches.iter().any(|(cursor, _)| is_selected(cursor)) {
            return Ok(Vec::new());
        }
        let mut verdicts = self.decode_verdicts(true)?.into_iter();
        let batches = batches.into_iter().map(|(cursor, count)| (cursor, verdicts.by_ref().take(count).collect()));
        Ok(batches.filter(|(cursor, _)| is_selected(cursor)).collect())
    }
}

/// Returns the verdicts of `rows` after the position of `start` and up to that of `end`, in commit order.
fn decode_page(rows: Vec<BatchRow>, start: VerdictCursor, end: VerdictCursor) -> Result<Vec<Verdict>, CampaignError> {
    let is_in_page = |cursor: &VerdictCursor| {
        start.get_position() < cursor.get_position() && cursor.get_position() <= end.get_position()
    };
    let mut page: Vec<_> = rows.into_iter().map(|row| row.decode_batches(is_in_page)).flatten_ok().try_collect()?;
    page.sort_by_key(|(cursor, _)| cursor.get_position());
    Ok(page.into_iter().flat_map(|(_, verdicts)| verdicts).collect())
}

/// Calls `visit` for each row that satisfies the SQL `condition`, whose parameters are `id` and the bounds of `seeds`.
pub(super) async fn visit_rows(
    connection: &mut AnyConnection,
    condition: &str,
    (id, seeds): (ResultSetId, &RangeInclusive<u64>),
    mut visit: impl FnMut(BatchRow) -> Result<(), CampaignError>,
) -> Result<(), CampaignError> {
    let query = sqlx::query_as(AssertSqlSafe(format!("SELECT {ROW_COLUMNS} FROM batches WHERE {condition}")));
    let mut rows = query.bind(id.0).bind(encode_seed(*seeds.start())).bind(encode_seed(*seeds.end())).fetch(connection);
    while let Some(row) = rows.try_next().await? {
        visit(row)?;
    }
    Ok(())
}

impl Ledger {
    /// Returns whether a verdict of the result set names the bundle `key`.
    pub async fn has_bundle(&self, id: ResultSetId, key: &str) -> Result<bool, CampaignError> {
        let query = sqlx::query(
            "SELECT 1 FROM batches WHERE result_set_id = $1 AND failure_kind IS NOT NULL AND bundle_key = $2",
        );
        Ok(query.bind(id.0).bind(key).fetch_optional(&self.pool).await?.is_some())
    }

    /// Returns the next page of the campaign's verdicts and advances `cursor`. An empty page means none is left.
    pub async fn read_verdicts(
        &self,
        campaign: &CampaignKey,
        selection: VerdictSelection,
        cursor: &mut VerdictCursor,
    ) -> Result<Vec<Verdict>, CampaignError> {
        let seeds = campaign.seeds.first()..=campaign.seeds.last();
        loop {
            let (rows, next_cursor) = self.read_row_page(campaign, selection, *cursor).await?;
            let (start, is_last_page) = (*cursor, rows.is_empty());
            let decode_rows = move || decode_page(rows, start, next_cursor);
            let mut verdicts =
                if is_last_page { Vec::new() } else { tokio::task::spawn_blocking(decode_rows).await?? };
            verdicts.retain(|verdict| seeds.contains(&verdict.seed));
            *cursor = next_cursor;
            if is_last_page || !verdicts.is_empty() {
                return Ok(verdicts);
            }
        }
    }

    /// Returns the rows that have the selected verdicts from `cursor` to the returned cursor.
    async fn read_row_page(
        &self,
        CampaignKey { result_set_id, seeds, .. }: &CampaignKey,
        selection: VerdictSelection,
        cursor: VerdictCursor,
    ) -> Result<(Vec<BatchRow>, VerdictCursor), CampaignError> {
        let connection = &mut *self.pool.acquire().await?;
        // Every row up to this one is committed, so the cursor can pass those that are not selected.
        let last_row = sqlx::query_as::<_, BatchRow>(AssertSqlSafe(format!(
            "SELECT {ROW_COLUMNS} FROM batches WHERE result_set_id = $1 ORDER BY revision DESC, first_seed DESC LIMIT 1"
        )));
        let last_row = last_row.bind(result_set_id.0).fetch_optional(&mut *connection);
        let end_cursor = last_row.await?.as_ref().map(BatchRow::to_cursor).transpose()?.unwrap_or_default();
        if end_cursor == cursor {
            return Ok((Vec::new(), cursor));
        }
        let query = sqlx::query("SELECT 1 FROM result_sets WHERE id = $1 AND has_pruned_passes = 1");
        let has_pruned_passes = query.bind(result_set_id.0).fetch_optional(&mut *connection).await?.is_some();
        if cursor.checksum.is_some() && !has_pruned_passes && !has_cursor(connection, *result_set_id, cursor).await? {
            let message = format!("it no longer has the verdict of seed {} that it returned", cursor.seed);
            return Err(CampaignError::InconsistentLedger(message));
        }

        // Without `CASE`, a planner can choose the index of the seeds, and sort the whole result set.
        let selects_failures = selection == VerdictSelection::Failures || has_pruned_passes;
        let condition = format!(
            "result_set_id = $1 AND (revision, first_seed) <= ($2, $3) AND (revision, first_seed) > ($4, $5) {}
             AND CASE WHEN last_seed >= $6 AND first_seed <= $7 THEN 1 ELSE 0 END = 1",
            if selects_failures { "AND failure_kind IS NOT NULL" } else { "" }
        );
        let create_page_query = |sql: String, (end_revision, end_seed): (i64, String)| {
            let query = sqlx::query(AssertSqlSafe(sql)).bind(result_set_id.0).bind(end_revision).bind(end_seed);
            let query = query.bind(cursor.revision).bind(encode_seed(cursor.seed));
            query.bind(encode_seed(seeds.first())).bind(encode_seed(seeds.last()))
        };
        let key_sql = format!(
            "SELECT revision, first_seed, decoded_bytes FROM batches WHERE {condition}
             ORDER BY revision, first_seed LIMIT {MAX_PAGE_ROW_COUNT}"
        );
        // One statement reads both parts, because a merge can move verdicts from the first to the second at any time.
        let mut row_sql = format!("SELECT {ROW_COLUMNS} FROM batches WHERE {condition}");
        if !selects_failures {
            row_sql += &format!(
                " UNION ALL SELECT * FROM (SELECT {ROW_COLUMNS} FROM batches WHERE {LATER_MERGED_CLAUSE}) AS later"
            );
        }
        let end_key = (end_cursor.revision, encode_seed(end_cursor.seed));
        loop {
            let keys = create_page_query(key_sql.clone(), end_key.clone()).fetch_all(&mut *connection).await?;
            let keys: Vec<_> = keys.iter().map(<(i64, String, i64)>::from_row).try_collect()?;
            let mut byte_count = 0;
            let page_keys = keys.iter().enumerate().take_while(|(index, (.., decoded_bytes))| {
                byte_count += decoded_bytes;
                *index == 0 || byte_count <= MAX_PAGE_BYTES
            });
            let partial_end =
                page_keys.last().filter(|(index, _)| index + 1 < keys.len() || keys.len() == MAX_PAGE_ROW_COUNT);
            let page_end = partial_end.map_or(end_key.clone(), |(_, (revision, seed, _))| (*revision, seed.clone()));
            let rows = create_page_query(row_sql.clone(), page_end.clone()).fetch_all(&mut *connection).await?;
            let rows: Vec<_> = rows.iter().map(BatchRow::from_row).try_collect()?;
            if partial_end.is_none() {
                return Ok((rows, if end_cursor.get_position() > cursor.get_position() { end_cursor } else { cursor }));
            }
            // Otherwise, the page's last row has just been merged or deleted.
            if let Some(row) = rows.iter().find(|row| (row.revision, &row.first_seed) == (page_end.0, &page_end.1)) {
                let page_cursor = row.to_cursor()?;
                return Ok((rows, page_cursor));
            }
        }
    }
}

/// Returns whether the result set has the row of `cursor`, or a merged one that has replaced it.
async fn has_cursor(
    connection: &mut AnyConnection,
    id: ResultSetId,
    cursor: VerdictCursor,
) -> Result<bool, CampaignError> {
    for clause in ["result_set_id = $1 AND revision = $2 AND first_seed = $3", LATER_MERGED_CLAUSE] {
        let query =
            sqlx::query_as::<_, BatchRow>(AssertSqlSafe(format!("SELECT {ROW_COLUMNS} FROM batches WHERE {clause}")));
        for row in
            query.bind(id.0).bind(cursor.revision).bind(encode_seed(cursor.seed)).fetch_all(&mut *connection).await?
        {
            if row.to_cursor()? == cursor || row.list_batches()?.iter().any(|(other, _)| *other == cursor) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns an entry of the list that a merged row has in `unverified_machine`. No machine's name has the delimiter.
pub(super) fn delimit_machine_name(name: &str) -> String {
    format!("{NAME_SEPARATOR}{name}{NAME_SEPARATOR}")
}

/// The columns of a new row.
pub(super) struct NewRow<'a> {
    pub result_set_id: ResultSetId,
    /// It is not empty.
    pub seeds: SeedSet,
    pub verdict_count: u64,
    pub decoded_bytes: u64,
    pub failure: Option<&'a Verdict>,
    pub unverified_machine: Option<&'a str>,
    pub totals: Vec<u8>,
    pub verdicts: Vec<u8>,
    pub members: Vec<u8>,
}

/// Returns the column `seed_blocks` of a row with `seeds`.
fn encode_seed_blocks(seeds: &SeedSet) -> Option<String> {
    let blocks = seeds.list_ranges().map(|range| (range.start() / SEED_BLOCK_SIZE, range.end() / SEED_BLOCK_SIZE));
    let blocks =
        blocks.coalesce(|part, next| if next.0 <= part.1 + 1 { Ok((part.0, next.1)) } else { Err((part, next)) });
    let blocks = blocks.collect_vec();
    (blocks.len() > 1).then(|| serde_json::to_string(&blocks).expect("it has only numbers"))
}

fn list_rows(AcceptedBatch { result_set_id, batch }: &AcceptedBatch) -> impl Iterator<Item = NewRow<'_>> {
    let failure_rows = batch.failures.iter().map(|verdict| NewRow {
        result_set_id: *result_set_id,
        seeds: (verdict.seed..=verdict.seed).into(),
        verdict_count: 1,
        decoded_bytes: count_json_bytes(verdict),
        failure: Some(verdict),
        unverified_machine: None,
        totals: Vec::new(),
        verdicts: encode_record(verdict),
        members: Vec::new(),
    });
    let verdict_count = batch.passed_seeds.count_seeds();
    let pass_row = (verdict_count > 0).then(|| NewRow {
        result_set_id: *result_set_id,
        seeds: batch.passed_seeds.clone(),
        verdict_count,
        decoded_bytes: batch.decoded_pass_bytes,
        failure: None,
        unverified_machine: match &batch.unverified_machines[..] {
            [] => None,
            [name] => Some(name),
            _ => Some(""),
        },
        totals: if verdict_count < MIN_SUMMED_PASS_COUNT { Vec::new() } else { encode_record(&batch.pass_totals) },
        verdicts: batch.passes.0.clone(),
        members: Vec::new(),
    });
    failure_rows.chain(pass_row)
}

impl WriteTransaction {
    pub(super) async fn insert_batches(&mut self, batches: &[AcceptedBatch]) -> Result<(), CampaignError> {
        self.insert_batch_rows(&Vec::from_iter(batches.iter().flat_map(list_rows))).await
    }

    pub(super) async fn insert_batch_rows(&mut self, rows: &[NewRow<'_>]) -> Result<(), CampaignError> {
        let columns = "result_set_id, revision, first_seed, last_seed, verdict_count, decoded_bytes, failure_kind, \
                       bundle_key, unverified_machine, totals, verdicts, members, seed_blocks";
        let revision = self.revision;
        self.insert_rows("batches", columns, "", rows, |query, row| {
            let query = query.bind(row.result_set_id.0).bind(revision);
            let bounds = row.seeds.get_bounds().expect("a row has a seed");
            let query = query.bind(encode_seed(*bounds.start())).bind(encode_seed(*bounds.end()));
            Ok(query
                .bind(row.verdict_count as i64)
                .bind(row.decoded_bytes.min(i32::MAX as u64) as i64)
                .bind(row.failure.and_then(|verdict| verdict.outcome.get_failure_kind()).map(|kind| kind.to_string()))
                .bind(row.failure.and_then(|verdict| verdict.bundle_key.clone()))
                .bind(row.unverified_machine.map(super::sql::encode_text))
                .bind(row.totals.clone())
                .bind(row.verdicts.clone())
                .bind(row.members.clone())
                .bind(encode_seed_blocks(&row.seeds)))
        })
        .await
    }

    pub(super) async fn answer_query(&mut self, query: &VerdictQuery) -> Result<Vec<Verdict>, CampaignError> {
        let (id, machine_name) = match query {
            VerdictQuery::Seeds(id, seeds) => return self.load_verdicts(*id, seeds).await,
            VerdictQuery::UnverifiedPasses(id, machine_name) => (id, machine_name),
        };
        let sql = format!(
            "SELECT {ROW_COLUMNS} FROM batches WHERE result_set_id = $1
             AND (unverified_machine IN ($2, '') OR REPLACE(unverified_machine, $3, '') <> unverified_machine)"
        );
        let name = super::sql::encode_text(machine_name);
        let query = sqlx::query_as::<_, BatchRow>(AssertSqlSafe(sql)).bind(id.0);
        let query = query.bind(name.clone()).bind(delimit_machine_name(&name));
        let (mut rows, mut verdicts) = (query.fetch(&mut *self.connection), Vec::new());
        while let Some(row) = rows.try_next().await? {
            let decoded = row.decode_verdicts(false).unwrap_or_default().into_iter();
            verdicts.extend(
                decoded.filter(|verdict| relaysim_scheduler::get_machine_name(&verdict.outcome.worker) == machine_name),
            );
        }
        Ok(verdicts)
    }
}
