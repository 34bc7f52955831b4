//! The audits of the passes that only a contradicted worker has executed.

use super::WriteTransaction;
use super::heartbeat::{WorkerRecords, have_equal_base_names};
use super::job::Job;
use super::sql::{decode_seed, format_seed_list};
use crate::{CampaignError, SubmissionId};
use futures_util::TryStreamExt;
use itertools::Itertools;
use relaysim_format::Verdict;
use sqlx::AssertSqlSafe;
use std::collections::BTreeMap;

fn create_audit(submission_id: SubmissionId, seed: u64, worker: String) -> Job {
    Job { submission_id, seed, is_audit: true, audited_worker: Some(worker), ..Job::default() }
}

impl WriteTransaction {
    /// Audits the new verdicts of `seeds` for each submission of their campaign that has a quarantine for mismatches.
    /// The quarantined worker can have passed them for another submission.
    pub(super) async fn audit_shared_passes(&mut self, campaign_id: i64, seeds: &[u64]) -> Result<(), CampaignError> {
        let query = sqlx::query_as::<_, (i64, String)>(
            "SELECT id, worker FROM submissions JOIN worker_failures ON submission_id = id
             WHERE campaign_id = $1 AND state = 'active' AND is_mismatch = 1",
        );
        for (id, worker) in query.bind(campaign_id).fetch_all(&mut *self.connection).await? {
            self.audit_unverified_passes(SubmissionId(id), &worker, Some(seeds)).await?;
        }
        Ok(())
    }

    /// Runs the seeds of submission `id` again that only `worker`, or only one of its restarts, has passed. With `seeds`,
    /// it considers only those.
    pub(super) async fn audit_unverified_passes(
        &mut self,
        id: SubmissionId,
        worker: &str,
        seeds: Option<&[u64]>,
    ) -> Result<(), CampaignError> {
        let condition = seeds.map_or("TRUE".into(), |seeds| format!("seed IN ({})", format_seed_list(seeds)));
        let query = sqlx::query_scalar::<_, String>(AssertSqlSafe(format!(
            "SELECT verdict FROM submissions JOIN verdicts ON verdicts.campaign_id = submissions.campaign_id
             WHERE id = $1 AND seed BETWEEN first_seed AND last_seed AND failure_kind IS NULL AND verdict LIKE $2 ESCAPE '!'
             AND {condition} AND seed NOT IN (SELECT seed FROM jobs WHERE submission_id = $1)
             AND NOT EXISTS (SELECT 1 FROM verdict_conflicts AS conflicts
                             WHERE conflicts.campaign_id = verdicts.campaign_id AND conflicts.seed = verdicts.seed)",
        )))
        .persistent(false);
        let first_part = serde_json::to_string(worker.split('-').next().unwrap_or(worker))?;
        let pattern = format!("%\"worker\":{}%", first_part[..first_part.len() - 1].replace('!', "!!"));
        let (mut rows, mut passes) = (query.bind(id.0).bind(pattern).fetch(&mut *self.connection), Vec::new());
        while let Some(text) = rows.try_next().await? {
            let Ok(Verdict { seed, outcome, compared_worker, .. }) = serde_json::from_str(&text) else { continue };
            if have_equal_base_names(&outcome.worker, worker) {
                passes.push((seed, outcome.worker, compared_worker));
            }
        }
        drop(rows);
        let worker = &worker.to_owned();
        let names = passes.iter().flat_map(|(_, name, compared_worker)| compared_worker.iter().chain([name]));
        let names = names.chain([worker]).unique().collect();
        let records = WorkerRecords::load_rows(&mut self.connection, self.dialect, names).await?;
        let is_suspect = |name: &String| name == worker || records.can_be_restart(name, worker);
        passes.retain(|(_, name, compared_worker)| is_suspect(name) && compared_worker.iter().all(is_suspect));
        self.save_jobs(&Vec::from_iter(passes.into_iter().map(|(seed, name, _)| create_audit(id, seed, name)))).await
    }

    /// Moves to submission `id` the audits of its seeds that stopped submissions of its campaign have left.
    /// Returns whether there are any.
    pub(super) async fn adopt_audits(&mut self, id: SubmissionId) -> Result<bool, CampaignError> {
        let query = sqlx::query_as::<_, (i64, String, String)>(
            "SELECT other.id, seed, audited_worker FROM submissions AS own
             JOIN submissions AS other ON other.campaign_id = own.campaign_id AND other.state <> 'active'
             JOIN jobs ON submission_id = other.id AND seed BETWEEN own.first_seed AND own.last_seed
             WHERE own.id = $1 AND audited_worker IS NOT NULL AND provisional_outcome IS NULL
             AND seed NOT IN (SELECT seed FROM jobs WHERE submission_id = $1)",
        );
        let (mut old_keys, mut workers) = (Vec::new(), BTreeMap::new());
        for (other_id, seed, worker) in query.bind(id.0).fetch_all(&mut *self.connection).await? {
            let seed = decode_seed(&seed)?;
            old_keys.push((SubmissionId(other_id), seed));
            workers.insert(seed, worker);
        }
        self.delete_jobs(old_keys).await?;
        let jobs = Vec::from_iter(workers.into_iter().map(|(seed, worker)| create_audit(id, seed, worker)));
        self.save_jobs(&jobs).await?;
        Ok(!jobs.is_empty())
    }
}
