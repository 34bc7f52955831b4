//! Replaces the rows of small batches with one row, because a pass takes 900 bytes alone and 50 among 256.
//!
//! A merged row has a later revision than its members, and lists their positions. So each verdict keeps its position
//! in the commit order, and a reader's cursor stays valid. A merge takes every small row of an earlier revision,
//! so a member is in the first merged row of a later revision than its own.

use super::WriteTransaction;
use super::batches::{BatchRow, NewRow, ROW_COLUMNS, VerdictCursor};
use crate::{CampaignError, ResultSetId};
use futures_util::TryStreamExt;
use itertools::Itertools;
use relaysim_scheduler::{AcceptedBatch, EncodedPasses, PassEncoder, ResultSet, decode_record, encode_record};
use sqlx::AssertSqlSafe;

/// A row with fewer passes is small. The index `small_batches` has the same number.
const MIN_PASS_COUNT: u64 = 16;
/// The small rows of an active result set are merged once they have this many passes.
const MERGED_PASS_COUNT: u64 = 256;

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
            if let count @ 1..MIN_PASS_COUNT = batch.passed_seeds.count_seeds() {
                *self.writer.unmerged_pass_counts.entry(*result_set_id).or_default() += count;
            }
        }
    }

    /// Merges the small rows of the result sets that have enough, or have just become inactive.
    pub(super) async fn merge_small_batches(
        &mut self,
        inactive_sets: &[(ResultSetId, ResultSet)],
    ) -> Result<(), CampaignError> {
        let scheduler = &self.cache.as_ref().expect("the transaction has loaded the scheduler").scheduler;
        let counts = (self.writer.unmerged_pass_counts)
            .extract_if(.., |id, count| *count >= MERGED_PASS_COUNT || scheduler.get_result_set(*id).is_none());
        let mut ids = Vec::from_iter(counts.filter(|(_, count)| *count >= MIN_PASS_COUNT).map(|(id, _)| id));
        // Nobody reads a list of trials again.
        ids.retain(|id| !inactive_sets.iter().any(|(other_id, other)| other_id == id && other.options().has_trials()));
        for id in ids {
            self.merge_rows(id).await?;
        }
        Ok(())
    }

    async fn merge_rows(&mut self, id: ResultSetId) -> Result<(), CampaignError> {
        let condition = format!(
            "result_set_id = $1 AND revision < $2 AND failure_kind IS NULL AND verdict_count < {MIN_PASS_COUNT}"
        );
        let sql = format!("SELECT {ROW_COLUMNS} FROM batches WHERE {condition} ORDER BY revision, first_seed");
        let query = sqlx::query_as::<_, BatchRow>(AssertSqlSafe(sql)).bind(id.0).bind(self.revision);
        let (mut encoder, mut members, mut seeds) = (PassEncoder::default(), Vec::new(), Vec::new());
        let mut rows = query.fetch(&mut *self.connection);
        while let Some(row) = rows.try_next().await? {
            let row_seeds = encoder.add_passes(&EncodedPasses(row.verdicts.clone())).unwrap_or_default();
            // Clients report a damaged row, so it stays as it is.
            let Ok(cursor) = row.check_seeds(&row_seeds).and_then(|()| row.to_cursor()) else { return Ok(()) };
            members.push(Member { cursor, verdict_count: row_seeds.len() });
            seeds.extend(row_seeds);
        }
        drop(rows);
        let bounds = seeds.iter().copied().minmax().into_option().filter(|_| seeds.len() as u64 >= MIN_PASS_COUNT);
        let Some((first_seed, last_seed)) = bounds else { return Ok(()) };
        let query = sqlx::query(AssertSqlSafe(format!("DELETE FROM batches WHERE {condition}")));
        query.bind(id.0).bind(self.revision).execute(&mut *self.connection).await?;
        self.insert_batch_rows(&[NewRow {
            result_set_id: id,
            seeds: first_seed..=last_seed,
            verdict_count: seeds.len() as u64,
            decoded_bytes: encoder.count_json_bytes(),
            failure: None,
            unverified_machine: Some(""),
            totals: Vec::new(),
            verdicts: encoder.encode_passes().0,
            members: encode_members(&members),
        }])
        .await
    }
}
