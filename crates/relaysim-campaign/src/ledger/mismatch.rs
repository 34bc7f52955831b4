//! The attribution of differing executions to a worker.
//!
//! A mismatch does not show which of its two workers is wrong, so it counts against both. Only a worker that two others
//! contradict is quarantined. A worker and its restart count as one.
//!
//! Under another name, a restart cannot be recognized, so the quarantined worker can be the healthy one. No worker
//! therefore verifies itself in a campaign while one of its active submissions has such a quarantine.

use super::WriteTransaction;
use super::heartbeat::WorkerRecords;
use super::quarantine::QUARANTINE_SEED_COUNT;
use crate::{CampaignError, SubmissionId};
use itertools::Itertools;
use std::collections::HashSet;

impl WriteTransaction {
    pub(super) async fn load_contradicted_workers(
        &mut self,
        id: SubmissionId,
    ) -> Result<HashSet<String>, CampaignError> {
        let query = sqlx::query_scalar("SELECT DISTINCT worker FROM mismatches WHERE submission_id = $1").bind(id.0);
        Ok(query.fetch_all(&mut *self.connection).await?.into_iter().collect())
    }

    /// Returns whether a mismatch counts against `worker` in any submission.
    pub(super) async fn is_suspect(&mut self, worker: &str) -> Result<bool, CampaignError> {
        let query = sqlx::query(
            "SELECT 1 WHERE EXISTS (SELECT 1 FROM mismatches WHERE worker = $1)
             OR EXISTS (SELECT 1 FROM worker_failures WHERE worker = $1 AND is_mismatch = 1)",
        );
        Ok(query.bind(worker).fetch_optional(&mut *self.connection).await?.is_some())
    }

    /// Returns the number of workers that submission `id` has quarantined for mismatches.
    pub(super) async fn count_mismatch_quarantines(&mut self, id: SubmissionId) -> Result<i64, CampaignError> {
        let query =
            sqlx::query_scalar("SELECT COUNT(*) FROM worker_failures WHERE submission_id = $1 AND is_mismatch = 1");
        Ok(query.bind(id.0).fetch_one(&mut *self.connection).await?)
    }

    /// Returns whether `worker` must be quarantined.
    pub(super) async fn record_mismatch(
        &mut self,
        id: SubmissionId,
        worker: &str,
        other_worker: &str,
    ) -> Result<bool, CampaignError> {
        let query = sqlx::query(
            "INSERT INTO mismatches VALUES ($1, $2, $3, 1)
             ON CONFLICT (submission_id, worker, other_worker) DO UPDATE SET seed_count = mismatches.seed_count + 1",
        );
        query.bind(id.0).bind(worker).bind(other_worker).execute(&mut *self.connection).await?;
        let query =
            sqlx::query_as("SELECT other_worker, seed_count FROM mismatches WHERE submission_id = $1 AND worker = $2");
        let rows: Vec<(String, i64)> = query.bind(id.0).bind(worker).fetch_all(&mut *self.connection).await?;
        if rows.iter().map(|(_, seed_count)| seed_count).sum::<i64>() < QUARANTINE_SEED_COUNT {
            return Ok(false);
        }
        let names = Vec::from_iter(rows.iter().map(|(name, _)| name));
        let others = WorkerRecords::load_rows(&mut self.connection, self.dialect, names.clone()).await?;
        if names.iter().tuple_combinations().all(|(first, second)| others.can_be_restart(first, second)) {
            return Ok(false);
        }
        // A nondeterministic test makes all workers contradict each other, and must keep half of them. A lost worker
        // that `worker` can have replaced does not count.
        let query = sqlx::query_scalar(
            "SELECT COUNT(*) FROM worker_failures JOIN workers ON name = worker WHERE submission_id = $1 AND is_mismatch = 1
             AND ((last_seen_at_ms > $3 AND has_exited = 0)
                  OR last_revision >= (SELECT first_revision FROM workers WHERE name = $2))",
        );
        let query = query.bind(id.0).bind(worker).bind(self.now_ms - self.policy.get_lease_ms());
        let quarantined_count: i64 = query.fetch_one(&mut *self.connection).await?;
        Ok(quarantined_count < i64::from(self.count_live_workers().await? / 2).max(1))
    }

    /// Deletes the mismatches that count against `worker`.
    pub(super) async fn reset_mismatches(&mut self, id: SubmissionId, worker: &str) -> Result<(), CampaignError> {
        let query = sqlx::query("DELETE FROM mismatches WHERE submission_id = $1 AND worker = $2");
        query.bind(id.0).bind(worker).execute(&mut *self.connection).await?;
        Ok(())
    }

    /// Deletes both sides of the mismatches of the quarantined `worker`.
    pub(super) async fn discard_mismatches(&mut self, id: SubmissionId, worker: &str) -> Result<(), CampaignError> {
        let query = sqlx::query("DELETE FROM mismatches WHERE submission_id = $1 AND $2 IN (worker, other_worker)");
        query.bind(id.0).bind(worker).execute(&mut *self.connection).await?;
        Ok(())
    }
}
