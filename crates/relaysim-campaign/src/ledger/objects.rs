//! Builds and bundles in a PostgreSQL ledger. An object is one or more chunks, which one transaction writes.
//!
//! These transactions do not lock the revision, so an upload never delays an exchange.

use super::{Ledger, commit};
use crate::{CampaignError, ResultSetId};
use bytes::Bytes;
use futures_util::TryStreamExt;
use itertools::Itertools;
use relaysim_format::BuildId;
use relaysim_scheduler::{ResultSet, decode_record};
use std::collections::HashSet;

/// Bounds the memory and the duration of a statement.
const CHUNK_BYTES: usize = 4 << 20;
const MAX_DELETED_CHUNK_COUNT: i64 = 1000;

/// A verdict's `result_set_id` and encoded `seed`.
type VerdictPosition = (i64, String);

/// Returns the columns `prefix` and `name`.
fn split_key(key: &str) -> (&str, &str) {
    key.rsplit_once('/').unwrap_or(("", key))
}

/// Returns a JSON array of `[prefix, name]` pairs, because the driver cannot bind an SQL array.
fn encode_keys(keys: &[String]) -> serde_json::Result<String> {
    serde_json::to_string(&Vec::from_iter(keys.iter().map(|key| split_key(key))))
}

impl Ledger {
    /// Returns after each of `objects`, whose bytes must not be empty, is replicated under its key.
    pub async fn save_objects(&self, mut objects: Vec<(String, Bytes)>) -> Result<(), CampaignError> {
        // Transactions that lock their rows in one order cannot deadlock.
        objects.sort_by(|first, second| first.0.cmp(&second.0));
        let mut transaction = self.pool.begin().await?;
        for (key, bytes) in &objects {
            let ((prefix, name), chunk_count) = (split_key(key), bytes.len().div_ceil(CHUNK_BYTES) as i64);
            for (chunk_index, chunk) in (0_i64..).zip(bytes.chunks(CHUNK_BYTES)) {
                let query = sqlx::query(
                    "INSERT INTO object_chunks VALUES ($1, $2, $3, $4, $5) ON CONFLICT (prefix, name, chunk_index)
                     DO UPDATE SET chunk_count = excluded.chunk_count, bytes = excluded.bytes",
                );
                let query = query.bind(prefix).bind(name).bind(chunk_index).bind(chunk_count).bind(chunk.to_vec());
                query.execute(&mut *transaction).await?;
            }
        }
        commit::commit_transaction(transaction).await
    }

    /// Returns a chunk of the object under `key`, and the number of its chunks.
    pub async fn load_chunk(&self, key: &str, chunk_index: i64) -> Result<Option<(Vec<u8>, i64)>, CampaignError> {
        let (prefix, name) = split_key(key);
        let query = sqlx::query_as(
            "SELECT bytes, chunk_count FROM object_chunks WHERE prefix = $1 AND name = $2 AND chunk_index = $3",
        );
        Ok(query.bind(prefix).bind(name).bind(chunk_index).fetch_optional(&self.pool).await?)
    }

    /// Returns those of `keys` that have an object.
    pub async fn find_stored_keys(&self, keys: &[String]) -> Result<HashSet<String>, CampaignError> {
        // `LIMIT` forces one index lookup per key, even with the statistics of a table that was recently empty.
        let query = sqlx::query_scalar(
            "SELECT prefix || '/' || name FROM json_array_elements($1::json) AS key, LATERAL
             (SELECT prefix, name FROM object_chunks WHERE prefix = key ->> 0 AND name = key ->> 1 LIMIT 1) AS chunk",
        );
        Ok(query.bind(encode_keys(keys)?).fetch_all(&self.pool).await?.into_iter().collect())
    }

    /// Deletes those of `keys` that have an object.
    pub async fn delete_objects(&self, keys: &[String]) -> Result<(), CampaignError> {
        let query = sqlx::query(
            "DELETE FROM object_chunks USING json_array_elements($1::json) AS key
             WHERE prefix = key ->> 0 AND name = key ->> 1",
        );
        // A plan that was cached while the table was empty would scan all of it.
        query.persistent(false).bind(encode_keys(keys)?).execute(&self.pool).await?;
        Ok(())
    }

    /// Deletes a bounded number of the chunks under `prefix`. Returns whether none is left.
    pub async fn delete_object_page(&self, prefix: &str) -> Result<bool, CampaignError> {
        let query = sqlx::query(
            "DELETE FROM object_chunks WHERE ctid = ANY(ARRAY(SELECT ctid FROM object_chunks WHERE prefix = $1 LIMIT $2))",
        );
        let result = query.bind(prefix).bind(MAX_DELETED_CHUNK_COUNT).execute(&self.pool).await?;
        let query = sqlx::query("SELECT 1 FROM object_chunks WHERE prefix = $1 LIMIT 1").bind(prefix);
        // A concurrent deletion of the same rows also reduces the count.
        Ok(result.rows_affected() < MAX_DELETED_CHUNK_COUNT as u64 && query.fetch_optional(&self.pool).await?.is_none())
    }

    /// Returns the ID and the prefix of each registered build.
    pub async fn list_builds(&self) -> Result<Vec<(BuildId, String)>, CampaignError> {
        let rows: Vec<(String, String)> = sqlx::query_as("SELECT id, prefix FROM builds").fetch_all(&self.pool).await?;
        rows.into_iter().map(|(id, prefix)| Ok((serde_json::from_value(id.into())?, prefix))).collect()
    }

    /// Returns the prefixes of the registered, pending and obsolete uploads.
    pub async fn list_upload_prefixes(&self) -> Result<Vec<String>, CampaignError> {
        let sql = "SELECT prefix FROM builds UNION SELECT prefix FROM pending_uploads UNION SELECT prefix FROM obsolete_prefixes";
        Ok(sqlx::query_scalar(sql).fetch_all(&self.pool).await?)
    }

    /// Returns the bundles that recorded executions and mismatches name.
    pub async fn list_provisional_bundle_keys(&self) -> Result<Vec<String>, CampaignError> {
        let list_keys = |result_set: &ResultSet| result_set.list_bundle_keys().map_into().collect::<Vec<String>>();
        let mut keys = self
            .read_scheduler(None, |scheduler, _, _| scheduler.list_result_sets().flat_map(list_keys).collect_vec())
            .await?;
        let mut states = sqlx::query_scalar::<_, Vec<u8>>("SELECT state FROM inactive_result_sets").fetch(&self.pool);
        while let Some(state) = states.try_next().await? {
            keys.extend(list_keys(&decode_record(&state)?));
        }
        drop(states);
        let query = sqlx::query_scalar("SELECT bundle_key FROM verdict_mismatches WHERE bundle_key IS NOT NULL");
        Ok(keys.into_iter().chain(query.fetch_all(&self.pool).await?).unique().collect())
    }

    /// Returns whether a recorded failure of the result set names the bundle `key`, and no lease does. Its holder
    /// continues without it.
    pub async fn has_unconfirmed_bundle(&self, id: ResultSetId, key: &str) -> Result<bool, CampaignError> {
        // The key of an earlier release has the ID of a campaign.
        let query = sqlx::query_scalar("SELECT result_set_id FROM campaigns WHERE id = $1");
        let id = query.bind(id.0).fetch_optional(&self.pool).await?.map_or(id, ResultSetId);
        self.read_scheduler(Some(id), |_, _, result_set| {
            result_set.is_some_and(|result_set| result_set.has_unconfirmed_bundle(key))
        })
        .await
    }

    /// Returns whether a recorded execution or a mismatch needs a provisional bundle of the result set.
    pub async fn needs_provisional_bundles(&self, id: ResultSetId) -> Result<bool, CampaignError> {
        let query = sqlx::query("SELECT 1 FROM verdict_mismatches WHERE bundle_key LIKE $1 LIMIT 1");
        let query = query.bind(format!("{}/%", crate::store::format_provisional_prefix(id)));
        let has_keys = |result_set: &ResultSet| result_set.list_bundle_keys().next().is_some();
        Ok(query.fetch_optional(&self.pool).await?.is_some()
            || self.read_scheduler(Some(id), |_, _, result_set| result_set.is_some_and(has_keys)).await?)
    }

    /// Returns the bundles of a page of the failures after `position`, and the position of the page's last failure.
    /// It omits a result set that a prune has unlinked, whose bundles may be deleted already.
    pub async fn list_verdict_bundle_keys(
        &self,
        position: VerdictPosition,
    ) -> Result<Option<(Vec<String>, VerdictPosition)>, CampaignError> {
        let query = sqlx::query_as::<_, (i64, String, Option<String>)>(
            "SELECT result_set_id, first_seed, bundle_key FROM batches
             WHERE failure_kind IS NOT NULL AND (result_set_id, first_seed) > ($1, $2)
             AND result_set_id NOT IN (SELECT id FROM result_sets WHERE spec_digest = '')
             ORDER BY result_set_id, first_seed LIMIT 4096",
        );
        let mut rows = query.bind(position.0).bind(position.1).fetch_all(&self.pool).await?;
        let keys = rows.iter().filter_map(|(_, _, key)| key.clone()).collect();
        Ok(rows.pop().map(|(id, seed, _)| (keys, (id, seed))))
    }
}
