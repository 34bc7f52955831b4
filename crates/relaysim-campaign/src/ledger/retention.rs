//! The registry of builds, and the removal of old campaigns.
//!
//! A transaction removes the references and records the obsolete prefixes. Objects are deleted afterwards, so an
//! interruption leaves unreferenced objects for the next request, and never a verdict without its bundle or build.
//!
//! The same holds for the rows of verdicts: one transaction hides them from every reader, and deletes the first ones.
//! [`Ledger::delete_pruned_rows`] deletes the others.

use super::diagnoses::NEEDED_LISTS_QUERY;
use super::{Ledger, WriteTransaction};
use crate::store::{format_failure_prefix, format_provisional_prefix};
use crate::{CampaignError, CampaignId, ResultSetId};
use relaysim_format::BuildId;
use serde::{Deserialize, Serialize};
use sqlx::AssertSqlSafe;
use std::time::Duration;

/// Bounds the time for which a deletion blocks the workers' exchanges.
const MAX_DELETED_ROW_COUNT: usize = 4096;
/// The same for the result sets and the prefixes of one step.
const MAX_STEP_ITEM_COUNT: usize = 64;
/// The same for SQLite's free pages. It also bounds the growth of the write-ahead log on a full disk.
const MAX_RELEASED_PAGE_COUNT: usize = 1024;
/// SQLite searches its list of free pages for each one that it releases. With 4 GB of them, a step takes 10 s.
const MAX_SEARCHED_PAGE_COUNT: i64 = 32_768;
/// With more free pages, a ledger of at most 256 MiB is rewritten instead. A larger one keeps them for new rows.
const MAX_REWRITTEN_PAGE_COUNT: i64 = 65_536;
/// The age at which a pending upload can no longer be in progress.
const MAX_UPLOAD_DURATION_MS: i64 = 24 * 3_600_000;
/// Selects the result sets whose campaigns all stopped, and were last requested, by `$1`. It ends in its `HAVING` clause.
const OLD_RESULT_SETS_QUERY: &str = "SELECT result_set_id FROM campaigns GROUP BY result_set_id
    HAVING COUNT(NULLIF(state, 'active')) = COUNT(*) AND MAX(stopped_at_ms) <= $1 AND MAX(requested_at_ms) <= $1";

/// Selects a result set with rows that a prune has hidden, whether it is unlinked, and the first revision of those rows.
const PRUNED_RESULT_SET_QUERY: &str = "SELECT id, CAST(CASE WHEN spec_digest = '' THEN 1 ELSE 0 END AS BIGINT),
    COALESCE(next_pruned_revision, 0) FROM result_sets WHERE spec_digest = '' OR next_pruned_revision IS NOT NULL LIMIT 1";

/// Selects the campaigns to remove. An active campaign is never removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPolicy {
    /// The minimum time since the campaign stopped, and since it was last requested.
    pub min_age: Duration,
    /// Whether to keep every campaign that has a failure. The failures of trials do not count.
    pub keeps_failures: bool,
    /// Whether to delete the passing verdicts of the old campaigns that are kept.
    #[serde(default)]
    pub drops_passes: bool,
}

/// What one step of a removal did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The removed campaigns.
    #[serde(rename = "submission_ids")]
    pub campaign_ids: Vec<CampaignId>,
    /// The number of those that are lists of trials, which users do not see as campaigns.
    #[serde(default)]
    pub list_count: usize,
    /// The number of removed builds.
    pub build_count: usize,
    /// The number of passing verdicts that were deleted from kept campaigns.
    pub pass_count: u64,
    /// Whether nothing is left to remove.
    pub is_complete: bool,
}

pub(super) async fn query_build_prefix(
    connection: &mut sqlx::AnyConnection,
    id: BuildId,
) -> Result<String, CampaignError> {
    let query = sqlx::query_scalar("SELECT prefix FROM builds WHERE id = $1").bind(id.to_string());
    query.fetch_optional(connection).await?.ok_or_else(|| CampaignError::NotFound(format!("build {id}")))
}

/// Returns the numbers of the free and the used pages of a SQLite ledger.
async fn count_pages(connection: &mut sqlx::AnyConnection) -> sqlx::Result<(i64, i64)> {
    let sql = "SELECT freelist_count, page_count - freelist_count FROM pragma_freelist_count(), pragma_page_count()";
    sqlx::query_as(sql).fetch_one(connection).await
}

impl Ledger {
    /// Records that a build is about to be saved under `prefix`.
    pub async fn start_upload(&self, prefix: &str) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        let query = sqlx::query("INSERT INTO pending_uploads VALUES ($1, $2)").bind(prefix).bind(transaction.now_ms);
        query.execute(&mut *transaction.connection).await?;
        transaction.commit().await
    }

    /// Records that the build is durable under `prefix` with `byte_count` bytes, which replaces any earlier upload.
    pub async fn register_build(&self, id: BuildId, prefix: &str, byte_count: usize) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        let query = sqlx::query("DELETE FROM pending_uploads WHERE prefix = $1").bind(prefix);
        query.execute(&mut *transaction.connection).await?;
        let query = sqlx::query_scalar("DELETE FROM builds WHERE id = $1 RETURNING prefix").bind(id.to_string());
        let mut replaced_prefixes: Vec<String> = query.fetch_all(&mut *transaction.connection).await?;
        replaced_prefixes.retain(|replaced_prefix| replaced_prefix != prefix);
        transaction.insert_obsolete_prefixes(&replaced_prefixes).await?;
        let query = sqlx::query("INSERT INTO builds VALUES ($1, $2, $3, $4)").bind(id.to_string()).bind(prefix);
        query.bind(transaction.now_ms).bind(byte_count as i64).execute(&mut *transaction.connection).await?;
        transaction.commit().await
    }

    /// Returns the prefix of a registered build.
    pub async fn read_build_prefix(&self, id: BuildId) -> Result<String, CampaignError> {
        query_build_prefix(&mut *self.pool.acquire().await?, id).await
    }

    /// Does a bounded part of the removal that `policy` describes. Call it until the result is complete.
    pub async fn prune_campaigns(&self, policy: RetentionPolicy) -> Result<Removal, CampaignError> {
        let mut transaction = self.begin_write().await?;
        let cutoff_ms = transaction.now_ms - i64::try_from(policy.min_age.as_millis()).unwrap_or(i64::MAX);
        let mut removal = Removal::default();
        if let Some(revision) = transaction.find_stale_history_entry(cutoff_ms).await? {
            transaction.commit().await?;
            return self.preserve_record(revision).await.map(|()| removal);
        }
        // SQLite's file shrinks only after the deletion. PostgreSQL frees the space later in any case, by a vacuum.
        if self.dialect.vacuum_pragma.is_some() && transaction.delete_pruned_rows().await? {
            return transaction.commit().await.map(|()| removal);
        }
        transaction.unlink_result_sets(cutoff_ms, policy.keeps_failures, &mut removal).await?;
        if removal.campaign_ids.is_empty()
            && policy.drops_passes
            && let Some(pass_count) = transaction.drop_passes(cutoff_ms).await?
        {
            removal.pass_count = pass_count;
        } else if removal.campaign_ids.is_empty() && !transaction.release_free_pages().await? {
            if !policy.keeps_failures {
                let prefixes = transaction.delete_old_diagnoses(cutoff_ms).await?;
                transaction.insert_obsolete_prefixes(&prefixes).await?;
            }
            removal.build_count = transaction.delete_unreferenced_builds(cutoff_ms).await?;
            removal.is_complete = true;
            let query = sqlx::query(
                "DELETE FROM pruned_campaigns WHERE NOT EXISTS (SELECT 1 FROM result_sets
                 WHERE result_sets.spec_digest = pruned_campaigns.spec_digest AND result_sets.id < result_set_id)",
            );
            query.execute(&mut *transaction.connection).await?;
            transaction.load_scheduler().await?.delete_lost_workers(cutoff_ms);
        }
        transaction.commit().await?;
        if removal.is_complete && self.dialect.vacuum_pragma.is_some() {
            self.rewrite_sparse_file().await?;
            // SQLite truncates its file only in a checkpoint. This kind waits for no reader.
            // On a full disk it can fail, and the objects must still be deleted.
            let _ = sqlx::query("PRAGMA wal_checkpoint(PASSIVE)").execute(&self.pool).await;
        }
        Ok(removal)
    }

    /// Deletes a bounded number of the rows that a prune has hidden. Returns whether it found a result set with any.
    pub async fn delete_pruned_rows(&self) -> Result<bool, CampaignError> {
        if sqlx::query(PRUNED_RESULT_SET_QUERY).fetch_optional(&self.pool).await?.is_none() {
            return Ok(false);
        }
        let mut transaction = self.begin_write().await?;
        transaction.delete_pruned_rows().await?;
        transaction.commit().await.map(|()| true)
    }

    async fn rewrite_sparse_file(&self) -> Result<(), CampaignError> {
        let (_write_guard, mut connection) = (self.pause_writes().await, self.pool.acquire().await?);
        let (free_count, used_count) = count_pages(&mut connection).await?;
        if free_count > MAX_SEARCHED_PAGE_COUNT
            && used_count <= MAX_REWRITTEN_PAGE_COUNT
            && let Err(error) = sqlx::query("VACUUM").execute(&mut *connection).await
        {
            tracing::warn!("the ledger keeps its {free_count} free pages for new rows, because VACUUM failed: {error}");
        }
        Ok(())
    }

    /// Returns some prefixes whose objects can be deleted.
    pub async fn list_obsolete_prefixes(&self) -> Result<Vec<String>, CampaignError> {
        let query = sqlx::query_scalar("SELECT prefix FROM obsolete_prefixes LIMIT $1");
        Ok(query.bind(MAX_STEP_ITEM_COUNT as i64).fetch_all(&self.pool).await?)
    }

    /// Records that the objects under the obsolete `prefixes` are deleted.
    pub async fn remove_obsolete_prefixes(&self, prefixes: &[String]) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        let sql = format!("DELETE FROM obsolete_prefixes WHERE prefix {}", self.dialect.text_membership_test);
        let query = sqlx::query(AssertSqlSafe(sql)).bind(serde_json::to_string(prefixes)?);
        query.execute(&mut *transaction.connection).await?;
        transaction.commit().await
    }
}

impl WriteTransaction {
    /// Returns the revision of an old campaign's entry whose record lacks some of its verdicts.
    async fn find_stale_history_entry(&mut self, cutoff_ms: i64) -> Result<Option<i64>, CampaignError> {
        let query = sqlx::query_scalar(AssertSqlSafe(format!(
            "SELECT history.revision FROM history JOIN campaigns ON campaigns.id = campaign_id
             WHERE passed_count + failed_count <> verdict_count AND result_set_id IN ({OLD_RESULT_SETS_QUERY}) LIMIT 1"
        )));
        Ok(query.bind(cutoff_ms).fetch_optional(&mut *self.connection).await?)
    }

    /// Deletes the campaigns of some result sets that stopped before `cutoff_ms`, and adds them to `removal`.
    async fn unlink_result_sets(
        &mut self,
        cutoff_ms: i64,
        keeps_failures: bool,
        removal: &mut Removal,
    ) -> Result<(), CampaignError> {
        let query = sqlx::query_as::<_, (i64, i64)>(AssertSqlSafe(format!(
            "SELECT id, has_trials FROM result_sets WHERE id IN
             ({OLD_RESULT_SETS_QUERY} AND ($2 = 0 OR result_set_id IN (SELECT id FROM result_sets WHERE has_trials = 1)
             OR MAX(failed_count) = 0 AND result_set_id NOT IN (
                 SELECT result_set_id FROM verdict_mismatches UNION SELECT result_set_id FROM damaged_verdicts
                 UNION SELECT id FROM inactive_result_sets WHERE has_unconfirmed_failure = 1
             )) AND result_set_id NOT IN (
                 SELECT campaigns.result_set_id FROM campaigns JOIN verdict_mismatches AS kept
                 ON bundle_key LIKE 'failures/' || campaigns.result_set_id || '/%' OR bundle_key LIKE 'provisional/' || id || '/%'
                 WHERE $2 = 1 OR kept.result_set_id NOT IN ({OLD_RESULT_SETS_QUERY})
             ) AND result_set_id NOT IN ({NEEDED_LISTS_QUERY}) ORDER BY result_set_id LIMIT {MAX_STEP_ITEM_COUNT}) ORDER BY id",
        )));
        let mut row_count = 0;
        for (id, has_trials) in
            query.bind(cutoff_ms).bind(i64::from(keeps_failures)).fetch_all(&mut *self.connection).await?
        {
            if row_count < MAX_DELETED_ROW_COUNT {
                let (unlinked_ids, deleted_row_count) = self.unlink_result_set(id).await?;
                removal.list_count += if has_trials == 1 { unlinked_ids.len() } else { 0 };
                removal.campaign_ids.extend(unlinked_ids);
                row_count += deleted_row_count;
            }
        }
        Ok(())
    }

    /// Deletes the campaigns of `result_set_id`, their canaries and its first rows. Returns them and the number of rows.
    async fn unlink_result_set(&mut self, result_set_id: i64) -> Result<(Vec<CampaignId>, usize), CampaignError> {
        let query = sqlx::query_scalar(
            "INSERT INTO pruned_campaigns
             SELECT campaigns.id, result_set_id, spec_digest, is_shared, is_fresh, first_seed, last_seed
             FROM campaigns JOIN result_sets ON result_sets.id = result_set_id WHERE result_set_id = $1 RETURNING id",
        );
        let campaign_ids: Vec<i64> = query.bind(result_set_id).fetch_all(&mut *self.connection).await?;
        for &id in &campaign_ids {
            for (id, result_set_id) in [(id, result_set_id), (-id, -id)] {
                for (sql, key) in [
                    ("DELETE FROM campaign_totals WHERE campaign_id = $1", id),
                    ("DELETE FROM receipts WHERE campaign_id = $1", id),
                    ("DELETE FROM campaigns WHERE id = $1", id),
                    ("DELETE FROM inactive_result_sets WHERE id = $1", result_set_id),
                    ("DELETE FROM verdict_mismatches WHERE result_set_id = $1", result_set_id),
                    ("DELETE FROM partial_totals WHERE result_set_id = $1", result_set_id),
                    ("DELETE FROM damaged_verdicts WHERE result_set_id = $1", result_set_id),
                    // No request resumes a result set without a digest.
                    ("UPDATE result_sets SET spec_digest = '' WHERE id = $1", result_set_id),
                ] {
                    sqlx::query(sql).bind(key).execute(&mut *self.connection).await?;
                }
                let prefixes =
                    [format_failure_prefix(ResultSetId(result_set_id)), format_provisional_prefix(ResultSetId(id))];
                self.insert_obsolete_prefixes(&prefixes).await?;
            }
            self.delete_unlinked_rows(-id).await?;
        }
        let row_count = self.delete_unlinked_rows(result_set_id).await?;
        Ok((campaign_ids.into_iter().map(CampaignId).collect(), row_count))
    }

    /// Hides the passes of a result set that stopped before `cutoff_ms`, and returns their number.
    /// Returns `None` if no such result set is left.
    async fn drop_passes(&mut self, cutoff_ms: i64) -> Result<Option<u64>, CampaignError> {
        let query = sqlx::query_as::<_, (i64, i64)>(AssertSqlSafe(format!(
            "SELECT id, (SELECT CAST(COALESCE(SUM(verdict_count), 0) AS BIGINT) FROM batches
                 WHERE result_set_id = result_sets.id AND failure_kind IS NULL)
             FROM result_sets WHERE id IN ({OLD_RESULT_SETS_QUERY} AND MAX(passed_count) > 0)
             AND id NOT IN ({NEEDED_LISTS_QUERY}) AND has_pruned_passes = 0 LIMIT 1"
        )));
        let row = query.bind(cutoff_ms).fetch_optional(&mut *self.connection).await?;
        let Some((id, pass_count)) = row else { return Ok(None) };
        self.delete_pass_rows(id, 0).await.map(|()| Some(pass_count as u64))
    }

    /// See [`Ledger::delete_pruned_rows`].
    async fn delete_pruned_rows(&mut self) -> Result<bool, CampaignError> {
        let query = sqlx::query_as::<_, (i64, i64, i64)>(PRUNED_RESULT_SET_QUERY);
        match query.fetch_optional(&mut *self.connection).await? {
            None => return Ok(false),
            Some((id, 1, _)) => _ = self.delete_unlinked_rows(id).await?,
            Some((id, _, revision)) => self.delete_pass_rows(id, revision).await?,
        }
        Ok(true)
    }

    /// Deletes some rows of the unlinked result set `id`, and after the last one the result set. Returns their number.
    async fn delete_unlinked_rows(&mut self, id: i64) -> Result<usize, CampaignError> {
        let row_count = self.delete_batches(id, 0, "TRUE").await?.len();
        if row_count < MAX_DELETED_ROW_COUNT {
            sqlx::query("DELETE FROM result_sets WHERE id = $1").bind(id).execute(&mut *self.connection).await?;
        }
        Ok(row_count)
    }

    /// Marks the passes of the result set `id` as pruned, and deletes some of their rows from `revision` on.
    async fn delete_pass_rows(&mut self, id: i64, revision: i64) -> Result<(), CampaignError> {
        let revisions = self.delete_batches(id, revision, "failure_kind IS NULL").await?;
        let next_revision = revisions.iter().copied().max().filter(|_| revisions.len() == MAX_DELETED_ROW_COUNT);
        let query =
            sqlx::query("UPDATE result_sets SET has_pruned_passes = 1, next_pruned_revision = $2 WHERE id = $1");
        query.bind(id).bind(next_revision).execute(&mut *self.connection).await?;
        Ok(())
    }

    /// Deletes a bounded number of the result set's first rows from `revision` on that satisfy the SQL `condition`.
    /// Returns their revisions.
    async fn delete_batches(
        &mut self,
        id: i64,
        revision: i64,
        condition: &'static str,
    ) -> Result<Vec<i64>, CampaignError> {
        let query = sqlx::query_scalar(AssertSqlSafe(format!(
            "DELETE FROM batches WHERE (result_set_id, revision, first_seed) IN (
                 SELECT result_set_id, revision, first_seed FROM batches WHERE result_set_id = $1 AND revision >= $2
                 AND {condition} ORDER BY revision, first_seed LIMIT {MAX_DELETED_ROW_COUNT}
             ) RETURNING revision"
        )));
        Ok(query.bind(id).bind(revision).fetch_all(&mut *self.connection).await?)
    }

    /// Shrinks the file of a SQLite ledger by a bounded amount. Returns whether it can have further free pages.
    pub(super) async fn release_free_pages(&mut self) -> Result<bool, CampaignError> {
        let Some(pragma) = self.dialect.vacuum_pragma else { return Ok(false) };
        if count_pages(&mut self.connection).await?.0 > MAX_SEARCHED_PAGE_COUNT {
            return Ok(false);
        }
        // The pragma returns one row for each page.
        let statement = sqlx::raw_sql(AssertSqlSafe(format!("{pragma}({MAX_RELEASED_PAGE_COUNT})")));
        Ok(statement.fetch_all(&mut *self.connection).await?.len() == MAX_RELEASED_PAGE_COUNT)
    }

    async fn delete_unreferenced_builds(&mut self, cutoff_ms: i64) -> Result<usize, CampaignError> {
        let query = sqlx::query_scalar(
            "DELETE FROM builds WHERE uploaded_at_ms <= $1
             AND id NOT IN (SELECT build_id FROM result_sets WHERE spec_digest <> '' UNION SELECT build_id FROM diagnoses)
             RETURNING prefix",
        );
        let prefixes: Vec<String> = query.bind(cutoff_ms).fetch_all(&mut *self.connection).await?;
        self.insert_obsolete_prefixes(&prefixes).await?;
        let query = sqlx::query_scalar("DELETE FROM pending_uploads WHERE started_at_ms <= $1 RETURNING prefix");
        let abandoned_prefixes =
            query.bind(self.now_ms - MAX_UPLOAD_DURATION_MS).fetch_all(&mut *self.connection).await?;
        self.insert_obsolete_prefixes(&abandoned_prefixes).await?;
        Ok(prefixes.len())
    }

    async fn insert_obsolete_prefixes(&mut self, prefixes: &[String]) -> Result<(), CampaignError> {
        self.insert_rows("obsolete_prefixes", "prefix", "ON CONFLICT DO NOTHING", prefixes, |query, prefix| {
            Ok(query.bind(prefix.clone()))
        })
        .await
    }
}
