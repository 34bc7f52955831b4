//! Replaces the rows of small batches with one row, because a pass takes 900 bytes alone and 50 among 256.
//!
//! A merged row has a later revision than its members, and lists their positions. So each verdict keeps its position
//! in the commit order, and a reader's cursor stays valid. A merge takes every small row of an earlier revision,
//! and no medium one that precedes the last merge. So a member is in the first merged row of a later revision than its own.

use super::batches::{BatchRow, NewRow, ROW_COLUMNS, VerdictCursor, delimit_machine_name};
use super::{WriteTransaction, Writer};
use crate::{CampaignError, ResultSetId};
use futures_util::TryStreamExt;
use relaysim_scheduler::{AcceptedBatch, EncodedPasses, PassEncoder, ResultSet, decode_record, encode_record};
use sqlx::{AssertSqlSafe, FromRow, Row};
use std::collections::BTreeSet;
use std::mem::take;
use std::time::Instant;

/// A row with fewer passes is small. The index `small_batches` has the same number.
const MIN_PASS_COUNT: u64 = 16;
/// Another row with fewer passes is medium. It takes up to 140 bytes per pass in SQLite's pages.
const MIN_LARGE_PASS_COUNT: u64 = 128;
/// The rows of an active result set are merged once they have this many passes.
const MERGED_PASS_COUNT: u64 = 256;
/// With this size as JSON, `MIN_PASS_COUNT` passes suffice. It bounds the time of a merge.
const MERGED_JSON_BYTES: u64 = 4 << 20;
/// Medium rows whose JSON arrives faster stay as they are, so that their merges hold the lock for about 5% of the time.
const MAX_MEDIUM_BYTES_PER_SECOND: f64 = 2e6;
/// A merged row names up to this many unverified machines. A quarantine decodes the rows that name its machine or none.
const MAX_LISTED_MACHINE_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Default)]
struct RowSize {
    pass_count: u64,
    json_bytes: u64,
}

/// What this process has stored of a result set since its last merge. It only triggers the next.
#[derive(Debug, Default)]
pub(super) struct UnmergedRows {
    first_revision: i64,
    small: RowSize,
    medium: RowSize,
}

/// The size as JSON of the medium rows that this process can merge now.
#[derive(Debug)]
pub(super) struct MergeBudget {
    byte_count: f64,
    update_time: Instant,
}

impl Default for MergeBudget {
    fn default() -> Self {
        Self { byte_count: MAX_MEDIUM_BYTES_PER_SECOND, update_time: Instant::now() }
    }
}

impl MergeBudget {
    /// Returns whether it had `byte_count` bytes.
    fn take_bytes(&mut self, byte_count: u64) -> bool {
        let elapsed_time = std::mem::replace(&mut self.update_time, Instant::now()).elapsed();
        self.byte_count += elapsed_time.as_secs_f64() * MAX_MEDIUM_BYTES_PER_SECOND;
        self.byte_count = self.byte_count.min(MAX_MEDIUM_BYTES_PER_SECOND);
        let has_bytes = self.byte_count >= byte_count as f64;
        self.byte_count -= if has_bytes { byte_count as f64 } else { 0.0 };
        has_bytes
    }
}

fn is_merge_due(sizes: &[RowSize], is_inactive: bool) -> bool {
    let pass_count: u64 = sizes.iter().map(|size| size.pass_count).sum();
    let is_large = sizes.iter().map(|size| size.json_bytes).sum::<u64>() >= MERGED_JSON_BYTES;
    pass_count >= if is_inactive || is_large { MIN_PASS_COUNT } else { MERGED_PASS_COUNT }
}

/// A row that a merged one has replaced.
pub(super) struct Member {
    pub cursor: VerdictCursor,
    pub verdict_count: usize,
}

/// Stores columns of differences, which compress to about 7 bytes per member.
fn encode_members(members: &[Member]) -> Vec<u8> {
    let (mut columns, mut previous) = (<(Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default(), VerdictCursor::default());
    for &Member { cursor, verdict_count } in members {
        let seed_offset = cursor.seed.wrapping_sub(previous.seed).cast_signed();
        columns.extend([(cursor.revision - previous.revision, seed_offset, cursor.checksum, verdict_count)]);
        previous = cursor;
    }
    encode_record(&columns)
}

pub(super) fn decode_members(bytes: &[u8]) -> Result<Vec<Member>, CampaignError> {
    let (revision_offsets, seed_offsets, checksums, counts): (Vec<i64>, Vec<i64>, Vec<_>, Vec<_>) =
        decode_record(bytes)?;
    let (mut revision, mut seed) = (0, 0_u64);
    let rows = itertools::izip!(revision_offsets, seed_offsets, checksums, counts);
    Ok(Vec::from_iter(rows.map(|(revision_offset, seed_offset, checksum, verdict_count)| {
        (revision, seed) = (revision + revision_offset, seed.wrapping_add_signed(seed_offset));
        Member { cursor: VerdictCursor { revision, seed, checksum }, verdict_count }
    })))
}

impl WriteTransaction {
    pub(super) fn count_small_batches(&mut self, batches: &[AcceptedBatch]) {
        for AcceptedBatch { result_set_id, batch } in batches {
            if let count @ 1..MIN_LARGE_PASS_COUNT = batch.passed_seeds.count_seeds() {
                let new_rows = UnmergedRows { first_revision: self.revision, ..Default::default() };
                let rows = self.writer.unmerged_rows.entry(*result_set_id).or_insert(new_rows);
                let size = if count < MIN_PASS_COUNT { &mut rows.small } else { &mut rows.medium };
                size.pass_count += count;
                size.json_bytes += batch.decoded_pass_bytes.min(i32::MAX as u64);
            }
        }
    }

    /// Merges the rows of the result sets that have enough, or have just become inactive.
    pub(super) async fn merge_small_batches(
        &mut self,
        inactive_sets: &[(ResultSetId, ResultSet)],
    ) -> Result<(), CampaignError> {
        let scheduler = &self.cache.as_ref().expect("the transaction has loaded the scheduler").scheduler;
        let (Writer { unmerged_rows, merge_budget, .. }, mut merges) = (&mut *self.writer, Vec::new());
        unmerged_rows.retain(|&id, rows| {
            let is_inactive = scheduler.get_result_set(id).is_none();
            if is_merge_due(&[rows.small, rows.medium], is_inactive) {
                let has_budget = merge_budget.take_bytes(take(&mut rows.medium).json_bytes);
                if has_budget || is_merge_due(&[rows.small], is_inactive) {
                    merges.push((id, if has_budget { rows.first_revision } else { self.revision }));
                    rows.small = RowSize::default();
                }
                rows.first_revision = self.revision;
            }
            !is_inactive
        });
        // Nobody reads a list of trials again.
        merges.retain(|(id, _)| {
            !inactive_sets.iter().any(|(other_id, other)| other_id == id && other.options().has_trials())
        });
        for (id, first_medium_revision) in merges {
            self.merge_rows(id, first_medium_revision).await?;
        }
        Ok(())
    }

    async fn merge_rows(&mut self, id: ResultSetId, first_medium_revision: i64) -> Result<(), CampaignError> {
        let query = sqlx::query_scalar::<_, i64>(
            "SELECT revision FROM batches WHERE result_set_id = $1 AND LENGTH(members) > 0 ORDER BY revision DESC LIMIT 1",
        );
        let last_merge_revision = query.bind(id.0).fetch_optional(&mut *self.connection).await?.unwrap_or(0);
        let common = "result_set_id = $1 AND revision >= $2 AND revision < $3 AND failure_kind IS NULL";
        // Each has its own index.
        let conditions = [
            (format!("{common} AND verdict_count < {MIN_PASS_COUNT}"), 0),
            (
                format!(
                    "{common} AND verdict_count >= {MIN_PASS_COUNT} AND verdict_count < {MIN_LARGE_PASS_COUNT}
                     AND LENGTH(members) = 0"
                ),
                first_medium_revision.max(last_merge_revision),
            ),
        ];
        let (mut encoder, mut members, mut seeds) = (PassEncoder::default(), Vec::new(), Vec::new());
        let mut machines = BTreeSet::<String>::new();
        for (condition, first_revision) in &conditions {
            let sql = format!(
                "SELECT {ROW_COLUMNS}, unverified_machine FROM batches WHERE {condition} ORDER BY revision, first_seed"
            );
            let query = sqlx::query(AssertSqlSafe(sql)).bind(id.0);
            let mut rows = query.bind(first_revision).bind(self.revision).fetch(&mut *self.connection);
            while let Some(row) = rows.try_next().await? {
                machines.extend(row.try_get::<Option<String>, _>("unverified_machine")?);
                let row = BatchRow::from_row(&row)?;
                let row_seeds = encoder.add_passes(&EncodedPasses(row.verdicts.clone())).unwrap_or_default();
                // Clients report a damaged row, so it stays as it is.
                let Ok(cursor) = row.check_seeds(&row_seeds).and_then(|()| row.to_cursor()) else { return Ok(()) };
                members.push(Member { cursor, verdict_count: row_seeds.len() });
                seeds.extend(row_seeds);
            }
        }
        if (seeds.len() as u64) < MIN_PASS_COUNT {
            return Ok(());
        }
        for (condition, first_revision) in conditions {
            let query = sqlx::query(AssertSqlSafe(format!("DELETE FROM batches WHERE {condition}"))).bind(id.0);
            query.bind(first_revision).bind(self.revision).execute(&mut *self.connection).await?;
        }
        let is_listed = machines.len() <= MAX_LISTED_MACHINE_COUNT && !machines.contains("");
        let names =
            if is_listed { machines.iter().map(|name| delimit_machine_name(name)).collect() } else { String::new() };
        self.insert_batch_rows(&[NewRow {
            result_set_id: id,
            seeds: seeds.iter().copied().collect(),
            verdict_count: seeds.len() as u64,
            decoded_bytes: encoder.count_json_bytes(),
            failure: None,
            unverified_machine: (!machines.is_empty()).then_some(&names),
            totals: Vec::new(),
            verdicts: encoder.encode_passes().0,
            members: encode_members(&members),
        }])
        .await
    }
}
