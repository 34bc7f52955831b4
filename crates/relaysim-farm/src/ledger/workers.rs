//! The heartbeats of a farm's workers.

use super::quarantine::QUARANTINE_SEED_COUNT;
use super::sql::encode_text;
use super::{Ledger, WriteTransaction};
use crate::protocol::{AttemptResult, ExchangeRequest, ExchangeResponse};
use crate::{FarmError, SubmissionId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use sqlx::AssertSqlSafe;
use std::collections::{BTreeMap, HashSet};

/// The number of lease durations for which a submission waits for a lost worker that no live one can replace.
const LOST_WORKER_TIMEOUT_FACTOR: i64 = 20;

/// What the ledger knows about a worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, sqlx::FromRow)]
pub struct WorkerStatus {
    /// The worker's name.
    pub name: String,
    /// Whether its last heartbeat is more recent than the lease duration.
    #[sqlx(skip)]
    pub is_live: bool,
    /// The time since its last heartbeat.
    pub heartbeat_age_ms: i64,
    /// The number of leases that it held after that heartbeat.
    pub lease_count: i64,
    /// The number of completed executions that the ledger accepted from it.
    pub execution_count: i64,
    /// The number of failed attempts that it reported.
    pub failed_attempt_count: i64,
    /// The error of the last of those.
    pub last_error: Option<String>,
    /// The number of active submissions from which it is quarantined.
    pub quarantine_count: i64,
}

/// The summary of a [`WorkerStatus`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum WorkerState {
    /// It holds a lease.
    Busy,
    /// It holds no lease.
    Idle,
    /// An active submission excludes it.
    Quarantined,
    /// Its last heartbeat is older than the lease duration.
    Lost,
}

impl WorkerStatus {
    /// Returns the most severe state that applies.
    pub fn get_state(&self) -> WorkerState {
        match self {
            Self { is_live: false, .. } => WorkerState::Lost,
            Self { quarantine_count: 1.., .. } => WorkerState::Quarantined,
            Self { lease_count: 1.., .. } => WorkerState::Busy,
            _ => WorkerState::Idle,
        }
    }
}

impl Ledger {
    /// Returns the workers that sent a heartbeat in the last 24 hours, by name.
    pub async fn list_workers(&self) -> Result<Vec<WorkerStatus>, FarmError> {
        let sql = format!(
            "SELECT name, {0} - last_seen_at_ms AS heartbeat_age_ms, lease_count, execution_count, failed_attempt_count,
                    last_error, COALESCE(quarantine_count, 0) AS quarantine_count
             FROM workers LEFT JOIN (
                 SELECT worker, COUNT(*) AS quarantine_count FROM worker_failures JOIN submissions ON id = submission_id
                 WHERE state = 'active' AND seed_count >= {QUARANTINE_SEED_COUNT} GROUP BY worker
             ) AS quarantines ON worker = name
             WHERE last_seen_at_ms > {0} - 86400000 ORDER BY name",
            self.clock_ms_expression
        );
        let mut workers: Vec<WorkerStatus> = sqlx::query_as(AssertSqlSafe(sql)).fetch_all(&self.pool).await?;
        for worker in &mut workers {
            worker.is_live = worker.heartbeat_age_ms < self.policy.get_lease_ms();
        }
        Ok(workers)
    }
}

impl WriteTransaction {
    /// Records the workers' heartbeats. Returns the number of live workers.
    pub(super) async fn register_workers(
        &mut self,
        requests: &[ExchangeRequest],
        responses: &[ExchangeResponse],
    ) -> Result<u32, FarmError> {
        let mut workers = BTreeMap::<String, WorkerStatus>::new();
        for (request, response) in requests.iter().zip(responses) {
            let worker = workers.entry(request.worker.clone()).or_default();
            worker.lease_count = (request.held_leases.len() + response.leases.len()) as i64;
            for (_, result) in request.results.iter().filter(|(id, _)| !response.stale_leases.contains(id)) {
                match result {
                    AttemptResult::Verdict(_) | AttemptResult::Provisional(_) => worker.execution_count += 1,
                    AttemptResult::Failed(error) => {
                        worker.failed_attempt_count += 1;
                        worker.last_error = Some(encode_text(error));
                    }
                    AttemptResult::UsageError(_) | AttemptResult::Released => {}
                }
            }
        }
        let now_ms = self.now_ms;
        let columns = "name, last_seen_at_ms, lease_count, execution_count, failed_attempt_count, last_error";
        let conflict_clause = "(name) DO UPDATE SET last_seen_at_ms = excluded.last_seen_at_ms,
            lease_count = excluded.lease_count, execution_count = workers.execution_count + excluded.execution_count,
            failed_attempt_count = workers.failed_attempt_count + excluded.failed_attempt_count,
            last_error = COALESCE(excluded.last_error, workers.last_error)";
        self.insert_rows("workers", columns, conflict_clause, &Vec::from_iter(workers), |query, (name, worker)| {
            let query = query.bind(name.clone()).bind(now_ms).bind(worker.lease_count).bind(worker.execution_count);
            Ok(query.bind(worker.failed_attempt_count).bind(worker.last_error.clone()))
        })
        .await?;
        self.count_live_workers().await
    }

    pub(super) async fn count_live_workers(&mut self) -> Result<u32, FarmError> {
        let query = sqlx::query_scalar("SELECT COUNT(*) FROM workers WHERE last_seen_at_ms > $1");
        let count: i64 = query.bind(self.now_ms - self.policy.get_lease_ms()).fetch_one(&mut *self.connection).await?;
        Ok(count as u32)
    }

    /// Returns live workers that can run the submission: all of them, or more than a job can have penalties for.
    ///
    /// Recently lost workers count too if the submission would otherwise abort, or a contradicted worker verify itself.
    pub(super) async fn sample_workers(
        &mut self,
        id: SubmissionId,
        requests: &[ExchangeRequest],
        quarantined_workers: &HashSet<String>,
    ) -> Result<Vec<String>, FarmError> {
        let lease_ms = self.policy.get_lease_ms();
        let names = self.sample_recent_workers(id, requests, quarantined_workers, lease_ms).await?;
        if names.is_empty() || (names.iter().all_equal() && self.is_contradicted(&names[0]).await?) {
            return self
                .sample_recent_workers(id, requests, quarantined_workers, LOST_WORKER_TIMEOUT_FACTOR * lease_ms)
                .await;
        }
        Ok(names)
    }

    async fn sample_recent_workers(
        &mut self,
        id: SubmissionId,
        requests: &[ExchangeRequest],
        quarantined_workers: &HashSet<String>,
        max_heartbeat_age_ms: i64,
    ) -> Result<Vec<String>, FarmError> {
        let sample_size = self.policy.max_attempt_count as usize + 2;
        let mut names: Vec<String> = sqlx::query_scalar(
            "SELECT name FROM workers WHERE last_seen_at_ms > $1 AND name NOT IN
             (SELECT worker FROM worker_failures WHERE submission_id = $2 AND seed_count >= $3)
             ORDER BY last_seen_at_ms DESC LIMIT $4",
        )
        .bind(self.now_ms - max_heartbeat_age_ms)
        .bind(id.0)
        .bind(QUARANTINE_SEED_COUNT)
        .bind(sample_size as i64)
        .fetch_all(&mut *self.connection)
        .await?;
        let requesters = requests.iter().map(|request| &request.worker);
        names
            .extend(requesters.filter(|name| !quarantined_workers.contains(*name)).unique().take(sample_size).cloned());
        Ok(names)
    }

    /// Keeps an outage of the ledger or a step of its clock from expiring all leases at once, or none for hours.
    pub(super) async fn compensate_clock_gap(&mut self) -> Result<(), FarmError> {
        let query = sqlx::query_scalar("SELECT last_seen_at_ms FROM workers ORDER BY last_seen_at_ms DESC LIMIT 1");
        let last_exchange_ms = query.fetch_optional(&mut *self.connection).await?.unwrap_or(self.now_ms);
        let (gap_ms, lease_ms) = (self.now_ms - last_exchange_ms, self.policy.get_lease_ms());
        // A live worker sends a heartbeat every third of the lease duration, so at most half of it counts as elapsed.
        let shift_ms = gap_ms - gap_ms.clamp(0, lease_ms / 2);
        if shift_ms != 0 {
            let query = sqlx::query(
                "UPDATE jobs SET available_at_ms = available_at_ms + $1, leased_at_ms = leased_at_ms + $1
                 WHERE available_at_ms > 0",
            );
            query.bind(shift_ms).execute(&mut *self.connection).await?;
            let query =
                sqlx::query("UPDATE workers SET last_seen_at_ms = last_seen_at_ms + $1 WHERE last_seen_at_ms > $2");
            let seen_after_ms = last_exchange_ms.min(self.now_ms) - LOST_WORKER_TIMEOUT_FACTOR * lease_ms;
            query.bind(shift_ms).bind(seen_after_ms).execute(&mut *self.connection).await?;
        }
        Ok(())
    }
}
