//! The executions that contradict verdicts, and the comparison between the result sets of one spec.

use super::batches::{FAILURE_CONDITION, visit_rows};
use super::sql::{decode_seed, encode_seed, encode_text};
use super::{Ledger, WriteTransaction};
use crate::{CampaignError, CampaignKey, ResultSetId};
use itertools::Itertools;
use relaysim_format::Verdict;
use relaysim_runner::verdict_policy::{Comparison, compare_outcomes};
use relaysim_scheduler::{AcceptedBatch, Execution, SeedSet, VerdictMismatch, find_mismatch};
use sqlx::AssertSqlSafe;
use std::collections::{BTreeMap, HashMap};

impl Ledger {
    pub(super) async fn read_mismatches(
        &self,
        CampaignKey { result_set_id, seeds, .. }: &CampaignKey,
    ) -> Result<Vec<VerdictMismatch>, CampaignError> {
        let query = sqlx::query_as::<_, (String, String, Option<String>)>(
            "SELECT seed, message, bundle_key FROM verdict_mismatches
             WHERE result_set_id = $1 AND seed BETWEEN $2 AND $3 ORDER BY seed",
        );
        let query = query.bind(result_set_id.0).bind(encode_seed(seeds.first())).bind(encode_seed(seeds.last()));
        let rows = query.fetch_all(&self.pool).await?.into_iter();
        rows.map(|(seed, message, bundle_key)| Ok(VerdictMismatch { seed: decode_seed(&seed)?, message, bundle_key }))
            .collect()
    }
}

/// Another result set can have had another hang timeout, so only a difference that load cannot cause counts.
fn find_foreign_mismatch(verdict: Verdict, executions: &[Execution]) -> Option<VerdictMismatch> {
    let is_different = |execution: &&Execution| {
        !execution.is_hang() && compare_outcomes(&verdict.outcome, &execution.outcome) == Comparison::Different
    };
    let mut executions = executions.iter().filter(is_different).cloned().collect_vec();
    let seed = verdict.seed;
    executions.push(Execution::from_verdict(verdict));
    find_mismatch(seed, &executions)
}

impl WriteTransaction {
    /// A seed keeps its first mismatch, unless only a later one has a bundle.
    pub(super) async fn insert_mismatches(
        &mut self,
        mut mismatches: Vec<(ResultSetId, VerdictMismatch)>,
    ) -> Result<(), CampaignError> {
        mismatches.sort_by_key(|(id, mismatch)| (*id, mismatch.seed, mismatch.bundle_key.is_none()));
        mismatches.dedup_by_key(|(id, mismatch)| (*id, mismatch.seed));
        let conflict_clause = "ON CONFLICT (result_set_id, seed) DO UPDATE SET message = excluded.message,
            bundle_key = excluded.bundle_key WHERE verdict_mismatches.bundle_key IS NULL AND excluded.bundle_key IS NOT NULL";
        let columns = "result_set_id, seed, message, bundle_key";
        self.insert_rows("verdict_mismatches", columns, conflict_clause, &mismatches, |query, (id, mismatch)| {
            let query = query.bind(id.0).bind(encode_seed(mismatch.seed));
            Ok(query.bind(encode_text(&mismatch.message)).bind(mismatch.bundle_key.clone()))
        })
        .await
    }

    /// Returns those of `keys` that a mismatch names.
    pub(super) async fn find_mismatch_bundles(&mut self, keys: Vec<&str>) -> Result<Vec<String>, CampaignError> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let sql =
            format!("SELECT bundle_key FROM verdict_mismatches WHERE bundle_key {}", self.dialect.text_membership_test);
        let query = sqlx::query_scalar(AssertSqlSafe(sql)).bind(serde_json::to_string(&keys)?);
        Ok(query.fetch_all(&mut *self.connection).await?)
    }

    /// Compares new verdicts with the failures and executions of the other result sets of their spec, and new
    /// `failures` with the verdicts of those.
    pub(super) async fn compare_related_sets(
        &mut self,
        batches: &[AcceptedBatch],
        mut failures: Vec<(ResultSetId, u64, Execution)>,
    ) -> Result<(), CampaignError> {
        let mut decided_seeds = BTreeMap::<_, Vec<_>>::new();
        for AcceptedBatch { result_set_id, batch } in batches {
            decided_seeds.entry(*result_set_id).or_default().push(batch);
            let executions =
                batch.failures.iter().map(|verdict| (verdict.seed, Execution::from_rejected_verdict(verdict.clone())));
            failures.extend(executions.map(|(seed, execution)| (*result_set_id, seed, execution)));
        }
        let ids =
            decided_seeds.keys().chain(failures.iter().map(|(id, ..)| id)).filter(|id| id.0 > 0).unique().collect_vec();
        let mut mismatches = Vec::new();
        for (id, other_id, separated_seeds) in self.find_related_sets(ids).await? {
            let own_failures =
                failures.iter().filter(|(failed_id, seed, _)| *failed_id == id && !separated_seeds.contains(*seed));
            let own_failures = own_failures.map(|(_, seed, execution)| (*seed, execution.clone())).into_group_map();
            mismatches.extend(self.find_foreign_mismatches(other_id, &own_failures).await?);

            let mut seeds = SeedSet::default();
            decided_seeds.get(&id).into_iter().flatten().for_each(|batch| seeds.insert_set(&batch.list_seeds()));
            let other_executions = self.load_foreign_executions(other_id, &seeds.difference(&separated_seeds)).await?;
            mismatches.extend(self.find_foreign_mismatches(id, &other_executions).await?);
        }
        self.insert_mismatches(mismatches).await
    }

    /// Returns each other result set with the spec of one of `ids`, and the seeds that `--fresh` separates from it.
    async fn find_related_sets(
        &mut self,
        ids: Vec<&ResultSetId>,
    ) -> Result<Vec<(ResultSetId, ResultSetId, SeedSet)>, CampaignError> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let query = sqlx::query_as::<_, (i64, i64, String)>(AssertSqlSafe(format!(
            "SELECT own.id, other.id, own.spec_digest FROM result_sets AS own
             JOIN result_sets AS other ON other.spec_digest = own.spec_digest AND other.id <> own.id
             WHERE own.has_trials = 0 AND own.id {}",
            self.dialect.id_membership_test
        )));
        let pairs = query.bind(serde_json::to_string(&ids)?).fetch_all(&mut *self.connection).await?;
        let mut related_sets = Vec::new();
        for (spec_digest, pairs) in pairs.into_iter().into_group_map_by(|(.., spec_digest)| spec_digest.clone()) {
            // A result set has the ID of its first campaign.
            let query = sqlx::query_as::<_, (i64, String, String)>(
                "SELECT campaigns.id, first_seed, last_seed FROM result_sets JOIN campaigns ON campaigns.id = result_sets.id
                 WHERE spec_digest = $1 AND is_fresh = 1
                 UNION ALL SELECT id, first_seed, last_seed FROM pruned_campaigns
                 WHERE spec_digest = $1 AND is_fresh = 1 AND id = result_set_id",
            );
            let mut fresh_ranges = Vec::new();
            for (id, first_seed, last_seed) in query.bind(spec_digest).fetch_all(&mut *self.connection).await? {
                fresh_ranges.push((id, SeedSet::from(decode_seed(&first_seed)?..=decode_seed(&last_seed)?)));
            }
            for (id, other_id, _) in pairs {
                let mut seeds = SeedSet::default();
                let ranges = fresh_ranges.iter().filter(|(fresh_id, _)| (*fresh_id > id) != (*fresh_id > other_id));
                ranges.for_each(|(_, range)| seeds.insert_set(range));
                related_sets.push((ResultSetId(id), ResultSetId(other_id), seeds));
            }
        }
        Ok(related_sets)
    }

    /// Returns the failed verdicts and the unconfirmed executions of `seeds` in the result set `id`.
    async fn load_foreign_executions(
        &mut self,
        id: ResultSetId,
        seeds: &SeedSet,
    ) -> Result<HashMap<u64, Vec<Execution>>, CampaignError> {
        let Some(bounds) = seeds.get_bounds() else { return Ok(Default::default()) };
        let mut executions = Vec::new();
        visit_rows(&mut self.connection, FAILURE_CONDITION, (id, &bounds), |row| {
            // Its own clients report the damage of another result set.
            let verdicts = row.decode_verdicts(false).unwrap_or_default().into_iter();
            executions.extend(verdicts.map(|verdict| (verdict.seed, Execution::from_rejected_verdict(verdict))));
            Ok(())
        })
        .await?;
        match self.read_result_set(id).await {
            Ok(Some(result_set)) => {
                let own_executions = result_set.list_executions(bounds).filter(|(seed, _)| seeds.contains(*seed));
                executions.extend(own_executions.map(|(seed, execution)| (seed, execution.clone())));
            }
            Ok(None) | Err(CampaignError::InconsistentLedger(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(executions.into_iter().filter(|(seed, _)| seeds.contains(*seed)).into_group_map())
    }

    /// Compares the verdicts of the result set `id` with `executions` of another one, by seed.
    async fn find_foreign_mismatches(
        &mut self,
        id: ResultSetId,
        executions: &HashMap<u64, Vec<Execution>>,
    ) -> Result<Vec<(ResultSetId, VerdictMismatch)>, CampaignError> {
        let verdicts = self.load_verdicts(id, &executions.keys().copied().sorted().collect()).await?;
        let compare_verdict = |verdict: Verdict| {
            let executions = &executions[&verdict.seed];
            Some((id, find_foreign_mismatch(verdict, executions)?))
        };
        Ok(verdicts.into_iter().filter_map(compare_verdict).collect())
    }
}
