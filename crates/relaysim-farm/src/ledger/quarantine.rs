//! The containment of a worker that fails every seed.
//!
//! A quarantine applies to one submission, so a build that no worker can run does not affect other campaigns.

use super::sql::encode_text;
use super::{Ledger, SubmissionState, WriteTransaction};
use crate::protocol::ProvisionalOutcome;
use crate::{FarmError, SubmissionId};
use relaysim_format::{FailureKind, Verdict};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, HashSet};

/// The number of consecutive seeds on which a worker must fail to be quarantined.
pub(super) const QUARANTINE_SEED_COUNT: i64 = 10;

/// A worker that gets no further seeds of a submission, until that is submitted again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, sqlx::FromRow)]
pub struct QuarantinedWorker {
    /// The worker's name.
    pub worker: String,
    /// The error that caused the quarantine.
    pub last_error: String,
}

/// Evidence about a worker.
pub(super) enum HealthEvent {
    Success,
    FailedAttempt(String),
    Mismatch(String),
}

/// For each submission, the events with the name of their worker, in order.
pub(super) type HealthEvents = BTreeMap<SubmissionId, Vec<(String, HealthEvent)>>;

impl HealthEvent {
    /// A mismatch counts against the first worker if its execution failed, and otherwise against the second.
    pub fn from_verdict(verdict: &Verdict, earlier: Option<&ProvisionalOutcome>) -> Vec<(String, Self)> {
        let mut workers = std::iter::once(&verdict.outcome.worker).chain(&verdict.compared_worker).cloned();
        match &verdict.outcome.failure {
            Some(failure) if failure.kind == FailureKind::Nondeterminism => {
                let index = usize::from(earlier.is_some_and(|earlier| earlier.outcome.failure.is_none()));
                Vec::from_iter(workers.nth(index).map(|worker| (worker, Self::Mismatch(failure.message.clone()))))
            }
            _ => workers.map(|worker| (worker, Self::Success)).collect(),
        }
    }
}

impl Ledger {
    pub(super) async fn read_quarantined_workers(&self, id: SubmissionId) -> Result<Vec<QuarantinedWorker>, FarmError> {
        query_quarantined_workers(&mut *self.pool.acquire().await?, id).await
    }
}

async fn query_quarantined_workers(
    connection: &mut sqlx::AnyConnection,
    id: SubmissionId,
) -> Result<Vec<QuarantinedWorker>, FarmError> {
    let sql = "SELECT worker, last_error FROM worker_failures WHERE submission_id = $1 AND seed_count >= $2 ORDER BY 1";
    Ok(sqlx::query_as(sql).bind(id.0).bind(QUARANTINE_SEED_COUNT).fetch_all(connection).await?)
}

impl WriteTransaction {
    pub(super) async fn load_quarantined_workers(&mut self, id: SubmissionId) -> Result<HashSet<String>, FarmError> {
        Ok(query_quarantined_workers(&mut self.connection, id).await?.into_iter().map(|row| row.worker).collect())
    }

    pub(super) async fn record_health_events(&mut self, events: HealthEvents) -> Result<(), FarmError> {
        for (id, events) in events {
            let query = sqlx::query_as("SELECT worker, seed_count FROM worker_failures WHERE submission_id = $1");
            let mut seed_counts: HashMap<String, i64> =
                query.bind(id.0).fetch_all(&mut *self.connection).await?.into_iter().collect();
            for (worker, event) in events {
                let seed_count = seed_counts.entry(worker.clone()).or_default();
                if *seed_count < QUARANTINE_SEED_COUNT {
                    *seed_count = self.record_health_event(id, &worker, *seed_count, event).await?;
                }
            }
        }
        Ok(())
    }

    /// Returns the new value of `seed_count`.
    async fn record_health_event(
        &mut self,
        id: SubmissionId,
        worker: &str,
        seed_count: i64,
        event: HealthEvent,
    ) -> Result<i64, FarmError> {
        if seed_count > 0 {
            let query = sqlx::query("DELETE FROM worker_failures WHERE submission_id = $1 AND worker = $2");
            query.bind(id.0).bind(worker).execute(&mut *self.connection).await?;
        }
        let (error, is_mismatch) = match event {
            HealthEvent::Success => return Ok(0),
            HealthEvent::FailedAttempt(error) => (error, false),
            HealthEvent::Mismatch(error) => (error, true),
        };
        sqlx::query("INSERT INTO worker_failures VALUES ($1, $2, $3, $4, $5)")
            .bind(id.0)
            .bind(worker)
            .bind(seed_count + 1)
            .bind(i64::from(is_mismatch))
            .bind(encode_text(&error))
            .execute(&mut *self.connection)
            .await?;
        if seed_count + 1 == QUARANTINE_SEED_COUNT {
            self.discard_attempts(id, worker, is_mismatch).await?;
        }
        Ok(seed_count + 1)
    }

    /// Restores the attempts that `worker` used up. With `discards_outcomes`, its provisional outcomes are recomputed.
    async fn discard_attempts(
        &mut self,
        id: SubmissionId,
        worker: &str,
        discards_outcomes: bool,
    ) -> Result<(), FarmError> {
        let mut jobs = self.find_jobs(id, "(last_error IS NOT NULL OR provisional_outcome IS NOT NULL)", &[]).await?;
        for job in &mut jobs {
            job.failed_workers.retain(|name| name != worker);
            let discarded_outcome =
                job.provisional_outcome.take_if(|earlier| discards_outcomes && earlier.outcome.worker == worker);
            let can_retry = job.failed_workers.len() < self.policy.max_attempt_count as usize;
            if discarded_outcome.is_some() || (job.available_at_ms.is_none() && can_retry) {
                job.release_leases();
            }
        }
        self.save_jobs(&jobs).await
    }

    /// If every live worker is quarantined, the cause is the test. A nondeterministic test continues; any other stops.
    pub(super) async fn resolve_total_quarantine(&mut self, id: SubmissionId) -> Result<(), FarmError> {
        let query = sqlx::query("DELETE FROM worker_failures WHERE submission_id = $1 AND is_mismatch = 1");
        if query.bind(id.0).execute(&mut *self.connection).await?.rows_affected() > 0 {
            return Ok(());
        }
        let reason = format!("every live worker failed on {QUARANTINE_SEED_COUNT} consecutive seeds");
        self.stop_submission(id, SubmissionState::Aborted, Some(&reason)).await
    }
}
