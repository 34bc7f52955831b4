//! The registry of builds, and the removal of old campaigns.
//!
//! A transaction removes the references and records the obsolete prefixes. Objects are deleted afterwards, so an
//! interruption leaves unreferenced objects for the next request, and never a verdict without its bundle or build.

use super::sql::decode_seed;
use super::{Ledger, WriteTransaction};
use crate::store::{format_failure_prefix, format_provisional_prefix};
use crate::{CampaignError, CampaignId, SubmissionId};
use relaysim_format::{BuildId, Verdict};
use relaysim_report::CampaignSummary;
use serde::{Deserialize, Serialize};
use sqlx::AssertSqlSafe;
use std::time::Duration;

/// Bounds the time for which a deletion blocks the workers' exchanges.
const MAX_DELETED_VERDICT_COUNT: i64 = 20_000;
/// The same for passing verdicts, which are decoded.
const MAX_SUMMARIZED_VERDICT_COUNT: i64 = 500;
/// The same for SQLite's free pages. It also bounds the growth of the write-ahead log on a full disk.
const MAX_RELEASED_PAGE_COUNT: usize = 256;
/// The age at which a pending upload can no longer be in progress.
const MAX_UPLOAD_DURATION_MS: i64 = 24 * 3_600_000;
/// Selects the campaigns whose submissions all stopped, and were last requested, by `$1`. It ends in its `HAVING` clause.
const OLD_CAMPAIGNS_QUERY: &str = "SELECT campaign_id FROM submissions WHERE id > 0 GROUP BY campaign_id
    HAVING COUNT(NULLIF(state, 'active')) = COUNT(*) AND MAX(stopped_at_ms) <= $1 AND MAX(requested_at_ms) <= $1";

/// Selects the campaigns to remove. An active campaign is never removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPolicy {
    /// The minimum time since the campaign stopped, and since it was last requested.
    pub min_age: Duration,
    /// Whether to keep every campaign that has a failure.
    pub keeps_failures: bool,
    /// Whether to delete the passing verdicts of the old campaigns that are kept.
    #[serde(default)]
    pub drops_passes: bool,
}

/// What one step of a removal did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The removed submissions.
    pub submission_ids: Vec<SubmissionId>,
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

async fn query_pruned_passes(
    connection: &mut sqlx::AnyConnection,
    submission_id: i64,
) -> Result<Option<CampaignSummary>, CampaignError> {
    let query = sqlx::query_scalar::<_, String>("SELECT summary FROM pruned_passes WHERE submission_id = $1");
    Ok(query.bind(submission_id).fetch_optional(connection).await?.as_deref().map(serde_json::from_str).transpose()?)
}

impl Ledger {
    /// Returns the totals of the submission's deleted passing verdicts.
    pub async fn read_pruned_passes(&self, id: SubmissionId) -> Result<Option<CampaignSummary>, CampaignError> {
        query_pruned_passes(&mut *self.pool.acquire().await?, id.0).await
    }

    /// Records that a build is about to be saved under `prefix`.
    pub async fn start_upload(&self, prefix: &str) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        let query = sqlx::query("INSERT INTO pending_uploads VALUES ($1, $2)").bind(prefix).bind(transaction.now_ms);
        query.execute(&mut *transaction.connection).await?;
        transaction.commit().await
    }

    /// Records that the build is durable under `prefix`, which replaces any earlier upload.
    pub async fn register_build(&self, id: BuildId, prefix: &str) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        let query = sqlx::query("DELETE FROM pending_uploads WHERE prefix = $1").bind(prefix);
        query.execute(&mut *transaction.connection).await?;
        let query = sqlx::query_scalar("DELETE FROM builds WHERE id = $1 RETURNING prefix").bind(id.to_string());
        let mut replaced_prefixes: Vec<String> = query.fetch_all(&mut *transaction.connection).await?;
        replaced_prefixes.retain(|replaced_prefix| replaced_prefix != prefix);
        transaction.insert_obsolete_prefixes(&replaced_prefixes).await?;
        let query = sqlx::query("INSERT INTO builds VALUES ($1, $2, $3)").bind(id.to_string()).bind(prefix);
        query.bind(transaction.now_ms).execute(&mut *transaction.connection).await?;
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
        if !transaction.delete_unreferenced_verdicts().await? {
            removal.submission_ids = transaction.unlink_campaign(cutoff_ms, policy.keeps_failures).await?;
            if removal.submission_ids.is_empty()
                && policy.drops_passes
                && let Some(pass_count) = transaction.delete_passes(cutoff_ms).await?
            {
                removal.pass_count = pass_count;
            } else if removal.submission_ids.is_empty() && !transaction.release_free_pages().await? {
                removal.build_count = transaction.delete_unreferenced_builds(cutoff_ms).await?;
                removal.is_complete = true;
                let query = sqlx::query(
                    "DELETE FROM pruned_submissions WHERE NOT EXISTS (SELECT 1 FROM campaigns
                     WHERE campaigns.spec_digest = pruned_submissions.spec_digest AND campaigns.id < campaign_id)",
                );
                query.execute(&mut *transaction.connection).await?;
                let query = sqlx::query("DELETE FROM workers WHERE last_seen_at_ms < $1");
                let query = query.bind(cutoff_ms.min(transaction.now_ms - self.policy.get_lease_ms()));
                query.execute(&mut *transaction.connection).await?;
            }
        }
        transaction.commit().await?;
        if removal.is_complete && self.dialect.vacuum_pragma.is_some() {
            // SQLite truncates its file only in a checkpoint. This kind waits for no reader.
            // On a full disk it can fail, and the objects must still be deleted.
            let _ = sqlx::query("PRAGMA wal_checkpoint(PASSIVE)").execute(&self.pool).await;
        }
        Ok(removal)
    }

    /// Returns a prefix whose objects can be deleted.
    pub async fn find_obsolete_prefix(&self) -> Result<Option<String>, CampaignError> {
        Ok(sqlx::query_scalar("SELECT prefix FROM obsolete_prefixes LIMIT 1").fetch_optional(&self.pool).await?)
    }

    /// Records that the objects under an obsolete `prefix` are deleted.
    pub async fn remove_obsolete_prefix(&self, prefix: &str) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        let query = sqlx::query("DELETE FROM obsolete_prefixes WHERE prefix = $1").bind(prefix);
        query.execute(&mut *transaction.connection).await?;
        transaction.commit().await
    }
}

impl WriteTransaction {
    /// Returns the revision of an old campaign's entry whose record lacks some of its verdicts.
    async fn find_stale_history_entry(&mut self, cutoff_ms: i64) -> Result<Option<i64>, CampaignError> {
        let query = sqlx::query_scalar(AssertSqlSafe(format!(
            "SELECT history.revision FROM history JOIN submissions ON submissions.id = submission_id
             WHERE passed_count + failed_count <> verdict_count AND campaign_id IN ({OLD_CAMPAIGNS_QUERY}) LIMIT 1"
        )));
        Ok(query.bind(cutoff_ms).fetch_optional(&mut *self.connection).await?)
    }

    /// Deletes the submissions of one campaign that stopped before `cutoff_ms`, and returns them.
    async fn unlink_campaign(
        &mut self,
        cutoff_ms: i64,
        keeps_failures: bool,
    ) -> Result<Vec<SubmissionId>, CampaignError> {
        let query = sqlx::query_as::<_, (i64, i64)>(AssertSqlSafe(format!(
            "SELECT id, campaign_id FROM submissions WHERE campaign_id =
             ({OLD_CAMPAIGNS_QUERY} AND ($2 = 0 OR MAX(failed_count) = 0 AND campaign_id NOT IN (
                 SELECT campaign_id FROM verdict_conflicts
                 UNION SELECT campaign_id FROM executions WHERE is_failure = 1 AND state <> 'truncated'
             )) AND campaign_id NOT IN (
                 SELECT submissions.campaign_id FROM submissions JOIN verdict_conflicts AS kept
                 ON bundle_key LIKE 'failures/' || submissions.campaign_id || '/%' OR bundle_key LIKE 'provisional/' || id || '/%'
                 WHERE $2 = 1 OR kept.campaign_id NOT IN ({OLD_CAMPAIGNS_QUERY})
             ) ORDER BY campaign_id LIMIT 1)",
        )));
        let rows = query.bind(cutoff_ms).bind(i64::from(keeps_failures)).fetch_all(&mut *self.connection).await?;
        if let Some((_, campaign_id)) = rows.first() {
            let query = sqlx::query(
                "INSERT INTO pruned_submissions
                 SELECT submissions.id, campaign_id, spec_digest, is_shared, is_fresh, first_seed, last_seed
                 FROM submissions JOIN campaigns ON campaigns.id = campaign_id WHERE campaign_id = $1",
            );
            query.bind(campaign_id).execute(&mut *self.connection).await?;
        }
        for &(id, campaign_id) in &rows {
            for (id, campaign_id) in [(id, campaign_id), (-id, -id)] {
                for (sql, key) in [
                    ("DELETE FROM jobs WHERE submission_id = $1", id),
                    ("DELETE FROM worker_failures WHERE submission_id = $1", id),
                    ("DELETE FROM mismatches WHERE submission_id = $1", id),
                    ("DELETE FROM pruned_passes WHERE submission_id = $1", id),
                    ("DELETE FROM receipts WHERE submission_id = $1", id),
                    ("DELETE FROM submissions WHERE id = $1", id),
                    ("DELETE FROM executions WHERE campaign_id = $1", campaign_id),
                    ("DELETE FROM verdict_conflicts WHERE campaign_id = $1", campaign_id),
                    // No request resumes a campaign without a digest.
                    ("UPDATE campaigns SET spec_digest = '' WHERE id = $1", campaign_id),
                ] {
                    sqlx::query(sql).bind(key).execute(&mut *self.connection).await?;
                }
                let prefixes =
                    [format_failure_prefix(CampaignId(campaign_id)), format_provisional_prefix(SubmissionId(id))];
                self.insert_obsolete_prefixes(&prefixes).await?;
            }
        }
        Ok(rows.into_iter().map(|(id, _)| SubmissionId(id)).collect())
    }

    /// Deletes some verdicts of an unlinked campaign, and after them the campaign. Returns whether there is one.
    async fn delete_unreferenced_verdicts(&mut self) -> Result<bool, CampaignError> {
        let query = sqlx::query_scalar::<_, i64>("SELECT id FROM campaigns WHERE spec_digest = '' LIMIT 1");
        let Some(id) = query.fetch_optional(&mut *self.connection).await? else { return Ok(false) };
        let query = sqlx::query(AssertSqlSafe(format_verdict_deletion("TRUE", MAX_DELETED_VERDICT_COUNT)));
        if query.bind(id).execute(&mut *self.connection).await?.rows_affected() < MAX_DELETED_VERDICT_COUNT as u64 {
            sqlx::query("DELETE FROM campaigns WHERE id = $1").bind(id).execute(&mut *self.connection).await?;
        }
        Ok(true)
    }

    /// Deletes some passing verdicts of a campaign that stopped before `cutoff_ms`, and returns their number.
    /// Returns `None` if no such campaign is left.
    async fn delete_passes(&mut self, cutoff_ms: i64) -> Result<Option<u64>, CampaignError> {
        let query = sqlx::query_as::<_, (i64, String)>(AssertSqlSafe(format!(
            "SELECT id, last_pruned_seed FROM campaigns
             WHERE last_pruned_seed IS NOT NULL AND id IN ({OLD_CAMPAIGNS_QUERY} AND MAX(passed_count) > 0) LIMIT 1"
        )));
        let Some((campaign_id, seed)) = query.bind(cutoff_ms).fetch_optional(&mut *self.connection).await? else {
            return Ok(None);
        };
        let sql = format_verdict_deletion("seed > $2 AND failure_kind IS NULL", MAX_SUMMARIZED_VERDICT_COUNT);
        let query = sqlx::query_as::<_, (String, String)>(AssertSqlSafe(sql + " RETURNING seed, verdict"));
        let rows = query.bind(campaign_id).bind(seed).fetch_all(&mut *self.connection).await?;
        let verdicts: Vec<Verdict> = rows.iter().filter_map(|(_, text)| serde_json::from_str(text).ok()).collect();
        self.add_pruned_passes(campaign_id, &verdicts).await?;
        let is_full_page = rows.len() as i64 == MAX_SUMMARIZED_VERDICT_COUNT;
        let last_seed = rows.iter().map(|(seed, _)| seed).max().filter(|_| is_full_page).cloned();
        let query = sqlx::query("UPDATE campaigns SET has_pruned_passes = 1, last_pruned_seed = $2 WHERE id = $1");
        query.bind(campaign_id).bind(last_seed).execute(&mut *self.connection).await?;
        Ok(Some(rows.len() as u64))
    }

    /// Shrinks the file of a SQLite ledger by a bounded amount. Returns whether it can have further free pages.
    async fn release_free_pages(&mut self) -> Result<bool, CampaignError> {
        let Some(pragma) = self.dialect.vacuum_pragma else { return Ok(false) };
        // The pragma returns one row for each page.
        let statement = sqlx::raw_sql(AssertSqlSafe(format!("{pragma}({MAX_RELEASED_PAGE_COUNT})")));
        Ok(statement.fetch_all(&mut *self.connection).await?.len() == MAX_RELEASED_PAGE_COUNT)
    }

    /// Adds `verdicts` to the totals of every submission of the campaign whose range contains their seeds.
    async fn add_pruned_passes(&mut self, campaign_id: i64, verdicts: &[Verdict]) -> Result<(), CampaignError> {
        let query = sqlx::query_as::<_, (i64, String, String)>(
            "SELECT id, first_seed, last_seed FROM submissions WHERE campaign_id = $1",
        );
        for (id, first_seed, last_seed) in query.bind(campaign_id).fetch_all(&mut *self.connection).await? {
            let seeds = decode_seed(&first_seed)?..=decode_seed(&last_seed)?;
            let mut summary = query_pruned_passes(&mut self.connection, id).await?.unwrap_or_default();
            for verdict in verdicts.iter().filter(|verdict| seeds.contains(&verdict.seed)) {
                summary.add_verdict(verdict);
            }
            let query = sqlx::query(
                "INSERT INTO pruned_passes VALUES ($1, $2) ON CONFLICT (submission_id) DO UPDATE SET summary = $2",
            );
            query.bind(id).bind(serde_json::to_string(&summary)?).execute(&mut *self.connection).await?;
        }
        Ok(())
    }

    async fn delete_unreferenced_builds(&mut self, cutoff_ms: i64) -> Result<usize, CampaignError> {
        let query = sqlx::query_scalar(
            "DELETE FROM builds WHERE uploaded_at_ms <= $1 AND id NOT IN (SELECT build_id FROM campaigns) RETURNING prefix",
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
        self.insert_rows("obsolete_prefixes", "prefix", "DO NOTHING", prefixes, |query, prefix| {
            Ok(query.bind(prefix.clone()))
        })
        .await
        .map(drop)
    }
}

/// Returns a statement that deletes up to `limit` verdicts of the campaign `$1` that satisfy the SQL `condition`.
fn format_verdict_deletion(condition: &'static str, limit: i64) -> String {
    let rows = format!("FROM verdicts WHERE campaign_id = $1 AND {condition}");
    format!(
        "DELETE {rows} AND seed <= (SELECT MAX(seed) FROM (SELECT seed {rows} ORDER BY seed LIMIT {limit}) AS page)"
    )
}
