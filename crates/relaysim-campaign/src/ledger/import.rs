//! The one-time import of a ledger of schema version 8, which had a row for each verdict, lease and execution.
//!
//! Leases end, because the workers of that release cannot continue with this one. Everything else is kept.

use super::sql::{decode_seed, get_json};
use super::totals::CampaignTotals;
use super::{Ledger, WriteTransaction};
use crate::{CampaignError, CampaignId, ResultSetId, VerificationRate};
use itertools::Itertools;
use relaysim_format::{AbandonmentReason, Outcome, Verdict};
use relaysim_report::KnownFailures;
use relaysim_scheduler::{
    AcceptedBatch, Batch, Campaign, CampaignOptions, CampaignState, Execution, PrefixCheck, QuarantinedWorker,
    ResultSet, ResultSetOptions, SeedSet, get_machine_name,
};
use serde::Deserialize;
use sqlx::any::AnyRow;
use sqlx::{AnyConnection, Row};
use std::num::NonZeroU32;
use std::time::Duration;

const VERDICTS_PER_BATCH: i64 = 1024;
const NOTICE_VERDICT_COUNT: i64 = 100_000;
const CLEANUP_SQL: &str = "DROP TABLE verdicts; DROP TABLE jobs; DROP TABLE executions; DROP TABLE revoked_leases;
    DROP TABLE worker_failures; DROP TABLE mismatches; DROP TABLE pruned_passes; DROP TABLE workers;
    DELETE FROM campaigns WHERE id < 0; UPDATE ledger SET needs_import = 0";

/// The column `executions.execution`.
#[derive(Deserialize)]
struct OldExecution {
    outcome: Outcome,
    bundle_key: Option<String>,
    /// With a provisional bundle: the worker whose execution this one contradicted.
    #[serde(alias = "contradicted_worker")]
    compared_worker: Option<String>,
}

/// Locks the ledger without changing its revision. Returns whether it needs the import.
async fn lock_ledger(connection: &mut AnyConnection) -> Result<bool, CampaignError> {
    let query = sqlx::query_scalar::<_, i64>("UPDATE ledger SET revision = revision RETURNING needs_import");
    Ok(query.fetch_one(connection).await? == 1)
}

impl Ledger {
    pub(super) async fn import_old_tables(&self) -> Result<(), CampaignError> {
        let query = sqlx::query_scalar::<_, i64>("SELECT revision FROM ledger WHERE needs_import = 1");
        let Some(revision) = query.fetch_optional(&self.pool).await? else { return Ok(()) };
        if revision == 0 {
            let mut transaction = self.pool.begin().await?;
            if lock_ledger(&mut transaction).await? {
                sqlx::raw_sql(CLEANUP_SQL).execute(&mut *transaction).await?;
            }
            return Ok(transaction.commit().await?);
        }
        let mut transaction = self.begin_write().await?;
        if lock_ledger(&mut transaction.connection).await? {
            transaction.import_result_sets().await?;
            sqlx::raw_sql(CLEANUP_SQL).execute(&mut *transaction.connection).await?;
        }
        transaction.commit().await
    }
}

fn decode_campaign(row: &AnyRow) -> Result<(CampaignId, Campaign), CampaignError> {
    let id = CampaignId(row.try_get("id")?);
    let seeds = format!("{}..={}", row.try_get::<String, _>("first_seed")?, row.try_get::<String, _>("last_seed")?);
    let mut campaign = Campaign::new(CampaignOptions {
        command_id: row.try_get("command_id")?,
        max_failure_count: row
            .try_get::<Option<i64>, _>("max_failure_count")?
            .and_then(|count| NonZeroU32::new(count as u32)),
        known_failures: get_json::<Option<KnownFailures>>(row, "known_failures")?.unwrap_or_default(),
        ..CampaignOptions::new(id, seeds.parse().map_err(|_| CampaignError::InvalidSeed(seeds))?)
    });
    campaign.state =
        row.try_get::<String, _>("state")?.parse().map_err(|error| sqlx::Error::Decode(Box::new(error)))?;
    (campaign.stop_reason, campaign.canary_bundle_key) =
        (row.try_get("stop_reason")?, row.try_get("canary_bundle_key")?);
    Ok((id, campaign))
}

impl WriteTransaction {
    async fn query_rows(&mut self, sql: &'static str, id: ResultSetId) -> Result<Vec<AnyRow>, CampaignError> {
        Ok(sqlx::query(sql).bind(id.0).fetch_all(&mut *self.connection).await?)
    }

    async fn import_result_sets(&mut self) -> Result<(), CampaignError> {
        let verdict_count: i64 =
            sqlx::query_scalar("SELECT COUNT(*) FROM verdicts").fetch_one(&mut *self.connection).await?;
        if verdict_count >= NOTICE_VERDICT_COUNT {
            tracing::warn!("converting the ledger's {verdict_count} verdicts to this release's format, once");
        }
        self.load_scheduler().await?;
        // A prune has unlinked a result set without a digest.
        let query = sqlx::query("SELECT * FROM result_sets WHERE spec_digest <> '' ORDER BY id");
        for row in query.fetch_all(&mut *self.connection).await? {
            self.import_result_set(&row).await?;
        }
        let query = sqlx::query_as(
            "SELECT result_set_id, id FROM campaigns WHERE 0 - id IN (SELECT id FROM campaigns WHERE id < 0)",
        );
        for (set_id, id) in query.fetch_all(&mut *self.connection).await? {
            self.start_canary(ResultSetId(set_id), CampaignId(id)).await?;
        }
        self.get_scheduler().finish_campaigns();
        Ok(())
    }

    async fn import_result_set(&mut self, row: &AnyRow) -> Result<(), CampaignError> {
        let id = ResultSetId(row.try_get("id")?);
        let sql = "SELECT * FROM campaigns WHERE result_set_id = $1 AND id > 0 ORDER BY state = 'active', requested_at_ms, id";
        let campaign_rows = self.query_rows(sql, id).await?;
        let mut campaigns = Vec::new();
        for row in &campaign_rows {
            let (id, campaign) = decode_campaign(row)?;
            let query = sqlx::query_scalar::<_, String>("SELECT summary FROM pruned_passes WHERE submission_id = $1");
            let summary = query.bind(id.0).fetch_optional(&mut *self.connection).await?;
            let passes = summary.as_deref().map(serde_json::from_str).transpose()?.unwrap_or_default();
            campaigns.push((id, campaign, CampaignTotals { passes, ..Default::default() }));
        }
        let has_pruned_passes = row.try_get::<i64, _>("has_pruned_passes")? == 1;
        let mut decided_seeds = self.import_verdicts(id, &mut campaigns, has_pruned_passes).await?;
        // A canary's result set keeps only its verdict.
        let Some(last_row) = campaign_rows.last() else { return Ok(()) };

        let sql = "SELECT jobs.* FROM jobs JOIN campaigns ON id = submission_id WHERE result_set_id = $1";
        let jobs = self.query_rows(sql, id).await?;
        if has_pruned_passes {
            let job_seeds: SeedSet =
                jobs.iter().map(|job| decode_seed(&job.try_get::<String, _>("seed")?)).try_collect()?;
            campaigns.iter().for_each(|(_, campaign, _)| {
                decided_seeds.insert_set(&SeedSet::from(campaign.options.seeds).difference(&job_seeds))
            });
        }
        let get_duration = |time_ms: i64| Duration::from_millis(time_ms as u64);
        let options = ResultSetOptions {
            spec_digest: row.try_get("spec_digest")?,
            build_id: row.try_get::<String, _>("build_id")?.parse().unwrap_or(relaysim_format::BuildId([0; 32])),
            download_time: Duration::ZERO,
            shard_count: 1,
            verification_rate: Some(VerificationRate {
                parts_per_million: row.try_get::<i64, _>("verification_ppm")? as u32,
            }),
            hang_timeout: get_duration(last_row.try_get("hang_timeout_ms")?),
            run_timeout: last_row.try_get::<Option<i64>, _>("run_timeout_ms")?.map(get_duration),
        };
        let (mut result_set, mut totals) = (ResultSet::new(options, decided_seeds), Vec::new());
        let sql = "SELECT worker_failures.* FROM worker_failures JOIN campaigns ON id = submission_id
                   WHERE result_set_id = $1 AND seed_count >= 10";
        let mut quarantines = Vec::new();
        for row in self.query_rows(sql, id).await? {
            let (worker, is_distrusted): (String, _) =
                (row.try_get("worker")?, row.try_get::<i64, _>("is_mismatch")? == 1);
            // Mismatches count against a machine.
            let worker = if is_distrusted { get_machine_name(&worker).into() } else { worker };
            let last_error = row.try_get("last_error")?;
            let quarantine = QuarantinedWorker { worker, last_error, unconfirmed_failures: Vec::new() };
            result_set.insert_quarantine(quarantine.clone(), is_distrusted);
            quarantines.push((CampaignId(row.try_get("submission_id")?), quarantine));
        }
        for ((id, mut campaign, campaign_totals), row) in campaigns.into_iter().zip(&campaign_rows) {
            // The old count includes damaged verdicts, but release 0.1.0 kept no totals of pruned passes.
            campaign.passed_count = match has_pruned_passes {
                true => row.try_get::<i64, _>("passed_count")?.cast_unsigned(),
                false => campaign_totals.passes.count_verdicts(),
            };
            let own_quarantines =
                quarantines.iter().filter(|(other_id, _)| *other_id == id && campaign.state != CampaignState::Active);
            campaign.quarantined_workers = own_quarantines.map(|(_, quarantine)| quarantine.clone()).collect();
            result_set.insert_campaign(id, campaign);
            totals.push((id, campaign_totals));
        }
        self.replace_totals(totals).await?;
        let executions = self.read_old_executions(id, &mut result_set).await?;
        self.get_scheduler().insert_result_set(id, result_set);
        self.get_scheduler().add_executions(id, executions);
        self.apply_effects().await?;
        self.import_jobs(id, jobs).await
    }

    /// Returns the seeds that have a verdict.
    async fn import_verdicts(
        &mut self,
        result_set_id: ResultSetId,
        campaigns: &mut [(CampaignId, Campaign, CampaignTotals)],
        has_pruned_passes: bool,
    ) -> Result<SeedSet, CampaignError> {
        let (mut decided_seeds, mut last_seed) = (SeedSet::default(), String::new());
        loop {
            let query = sqlx::query_as::<_, (String, String, Option<i64>)>(
                "SELECT seed, verdict, checksum FROM verdicts WHERE campaign_id = $1 AND seed > $2 ORDER BY seed LIMIT $3",
            );
            let query = query.bind(result_set_id.0).bind(&last_seed).bind(VERDICTS_PER_BATCH);
            let mut verdicts = Vec::new();
            let rows = query.fetch_all(&mut *self.connection).await?;
            if rows.is_empty() {
                return Ok(decided_seeds);
            }
            for (seed, text, checksum) in rows {
                let is_intact = checksum
                    .is_none_or(|checksum| checksum as u32 == xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u32);
                match serde_json::from_str::<Verdict>(&text)
                    .ok()
                    .filter(|verdict| is_intact && seed.parse() == Ok(verdict.seed))
                {
                    Some(verdict) => verdicts.push(verdict),
                    None => self.keep_damaged_verdict(result_set_id, &seed).await?,
                }
                last_seed = seed;
            }
            for (_, campaign, totals) in &mut *campaigns {
                let seeds = SeedSet::from(campaign.options.seeds);
                for verdict in verdicts.iter().filter(|verdict| seeds.contains(verdict.seed)) {
                    totals.add_verdict(verdict);
                    verdict.outcome.failure.iter().for_each(|failure| campaign.add_failure(failure));
                }
            }
            decided_seeds.insert_set(&verdicts.iter().map(|verdict| verdict.seed).collect());
            verdicts.retain(|verdict| verdict.outcome.failure.is_some() || !has_pruned_passes);
            self.insert_batches(&[AcceptedBatch { result_set_id, batch: Batch::new(verdicts) }]).await?;
        }
    }

    async fn keep_damaged_verdict(&mut self, id: ResultSetId, seed: &str) -> Result<(), CampaignError> {
        let query = sqlx::query(
            "INSERT INTO damaged_verdicts SELECT campaign_id, seed, revision, failure_kind, verdict, checksum
             FROM verdicts WHERE campaign_id = $1 AND seed = $2",
        );
        query.bind(id.0).bind(seed).execute(&mut *self.connection).await?;
        tracing::warn!(
            "the verdict of seed {seed} of spec {} is damaged, so the seed has none; the table damaged_verdicts keeps it",
            id.0
        );
        Ok(())
    }

    /// Returns the executions that count, and adds the other failures to `result_set`.
    async fn read_old_executions(
        &mut self,
        id: ResultSetId,
        result_set: &mut ResultSet,
    ) -> Result<Vec<(u64, Execution)>, CampaignError> {
        let sql = "SELECT * FROM executions WHERE campaign_id = $1 AND state <> 'truncated' ORDER BY seed, lease_key";
        let mut executions: Vec<(u64, Execution)> = Vec::new();
        for row in self.query_rows(sql, id).await? {
            let OldExecution { outcome, bundle_key, compared_worker } = get_json(&row, "execution")?;
            let seed = decode_seed(&row.try_get::<String, _>("seed")?)?;
            let bundle_key = bundle_key.filter(|key| !key.is_empty());
            let mut execution =
                Execution { bundle_key, generation: compared_worker.is_some().into(), ..Execution::new(outcome) };
            let is_contradiction = execution.bundle_key.as_ref().is_some_and(|key| key.starts_with("provisional/"));
            execution.replayed_machine =
                compared_worker.as_deref().filter(|_| is_contradiction).map(|name| get_machine_name(name).into());
            if row.try_get::<String, _>("state")? == "discounted" {
                result_set.keep_excluded_failure(seed, &execution);
                continue;
            }
            // Only their traces showed that a hang and this execution differ.
            let earlier_executions =
                executions.iter().rev().take_while(|(other_seed, _)| *other_seed == seed && is_contradiction);
            let contradicted = earlier_executions.map(|(_, other)| other).filter(|other| {
                Some(&other.outcome.worker) == compared_worker.as_ref() && (other.is_hang() || execution.is_hang())
            });
            execution.prefix_checks = contradicted
                .map(|other| PrefixCheck { other_hash: other.outcome.trace_hash, is_prefix: false })
                .collect();
            executions.push((seed, execution));
        }
        Ok(executions)
    }

    async fn import_jobs(&mut self, id: ResultSetId, jobs: Vec<AnyRow>) -> Result<(), CampaignError> {
        for job in jobs {
            let seed = decode_seed(&job.try_get::<String, _>("seed")?)?;
            if job.try_get::<Option<String>, _>("audited_worker")?.is_some() {
                for verdict in self.load_verdicts(id, &(seed..=seed).into()).await? {
                    self.get_scheduler().reopen_seed(id, verdict, Vec::new(), true);
                }
            }
            let reason = match get_json(&job, "timed_out_run")? {
                Some(run) => AbandonmentReason::RunTimeout(run),
                None if job.try_get::<i64, _>("has_usage_error")? == 1 => AbandonmentReason::UsageError,
                None => AbandonmentReason::FailedAttempts,
            };
            let reason = job.try_get::<Option<i64>, _>("available_at_ms")?.is_none().then_some(reason);
            if let Some(last_error) = job.try_get::<Option<String>, _>("last_error")? {
                self.get_scheduler().import_attempts(id, seed, get_json(&job, "failed_workers")?, last_error, reason);
            }
        }
        Ok(())
    }
}
