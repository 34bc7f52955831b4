//! The ownership of worker names, and the writes that keep a worker live.
//!
//! An idle worker polls up to four times per second, but its row is written only every quarter of a lease duration.
//! While no submission is active, those writes are deferred so that many share one transaction.

use super::sql::{encode_text, implement_from_row};
use super::{Dialect, Ledger, WriteTransaction};
use crate::CampaignError;
use crate::protocol::{AttemptResult, ExchangeRequest, ExchangeResponse};
use sqlx::{AnyConnection, AssertSqlSafe};
use std::collections::{BTreeSet, HashMap};
use std::sync::MutexGuard;
use std::time::Instant;

const HEARTBEATS_PER_LEASE_DURATION: i64 = 4;
const FLUSHES_PER_LEASE_DURATION: u32 = 30;
const COLUMNS: &str = "name, instance_id, last_seen_at_ms, heartbeat_at_ms, lease_count, execution_count, \
                       failed_attempt_count, last_error, is_failing, has_exited, first_revision, last_revision";

/// A coordinator's state between exchanges. After its loss, each heartbeat is due again at the worker's next poll.
#[derive(Debug, Default)]
pub(super) struct Heartbeats {
    /// The value at the last write.
    pub live_worker_count: u32,
    deferred_names: BTreeSet<String>,
    first_deferral_time: Option<Instant>,
}

impl Heartbeats {
    pub fn take_deferred_names(&mut self) -> BTreeSet<String> {
        self.first_deferral_time = None;
        std::mem::take(&mut self.deferred_names)
    }
}

/// A row of `workers`.
#[derive(Default)]
struct WorkerRecord {
    name: String,
    instance_id: i64,
    last_seen_at_ms: i64,
    lease_count: i64,
    execution_count: i64,
    failed_attempt_count: i64,
    last_error: Option<String>,
    is_failing: i64,
    has_exited: i64,
    first_revision: i64,
    last_revision: i64,
    needs_write: bool,
}

implement_from_row!(WorkerRecord {
    columns: [
        name,
        instance_id,
        last_seen_at_ms,
        lease_count,
        execution_count,
        failed_attempt_count,
        last_error,
        is_failing,
        has_exited,
        first_revision,
        last_revision
    ],
    defaults: [needs_write],
});

impl WorkerRecord {
    /// Returns whether the row is less than `max_age_ms` old, and `request` changes nothing else in it.
    fn is_current(&self, request: &ExchangeRequest, now_ms: i64, max_age_ms: i64) -> bool {
        is_idle(request)
            && (self.instance_id, self.lease_count, self.has_exited) == (request.instance_id.into(), 0, 0)
            && (0..max_age_ms).contains(&(now_ms - self.last_seen_at_ms))
    }
}

fn list_names(requests: &[ExchangeRequest]) -> Vec<&String> {
    requests.iter().map(|request| &request.worker).collect()
}

/// Returns the parts of a worker's `name` without the random ones, which change at a restart.
fn list_stable_parts(name: &str) -> impl Iterator<Item = &str> {
    let is_random = |part: &str| part.len() == 8 && part.bytes().all(|byte| byte.is_ascii_hexdigit());
    name.split('-').enumerate().filter(move |(index, part)| *index == 0 || !is_random(part)).map(|(_, part)| part)
}

pub(super) fn have_equal_base_names(first_name: &str, second_name: &str) -> bool {
    list_stable_parts(first_name).eq(list_stable_parts(second_name))
}

fn is_idle(request: &ExchangeRequest) -> bool {
    request.results.is_empty() && request.held_leases.is_empty() && !request.is_exiting
}

/// The rows of the workers in a batch of requests, by name. A local campaign has none.
#[derive(Default)]
pub(super) struct WorkerRecords(HashMap<String, WorkerRecord>);

impl WorkerRecords {
    pub async fn load_rows(
        connection: &mut AnyConnection,
        dialect: &Dialect,
        names: Vec<&String>,
    ) -> Result<Self, CampaignError> {
        let sql = format!("SELECT {COLUMNS} FROM workers WHERE name {}", dialect.json_membership_test);
        let names = serde_json::to_string(&names)?;
        let records: Vec<WorkerRecord> = sqlx::query_as(AssertSqlSafe(sql)).bind(names).fetch_all(connection).await?;
        Ok(Self(records.into_iter().map(|record| (record.name.clone(), record)).collect()))
    }

    /// Returns `None` unless the process `instance_id` has the name `worker`.
    pub fn get_last_seen_ms(&self, worker: &str, instance_id: u32) -> Option<i64> {
        self.0
            .get(worker)
            .filter(|record| record.instance_id == i64::from(instance_id))
            .map(|record| record.last_seen_at_ms)
    }

    /// Returns whether one of two workers can be a restart of the other: they have one base name, and never ran together.
    pub fn can_be_restart(&self, first_name: &str, second_name: &str) -> bool {
        have_equal_base_names(first_name, second_name)
            && self.0.get(first_name).zip(self.0.get(second_name)).is_some_and(|(first, second)| {
                first.last_revision < second.first_revision || second.last_revision < first.first_revision
            })
    }

    pub fn has_completed_execution(&self, worker: &str) -> bool {
        self.0.get(worker).is_some_and(|record| record.execution_count > 0)
    }

    /// Returns whether `worker` has completed no execution since its last failed attempt, or none at all.
    pub fn is_unhealthy(&self, worker: &str) -> bool {
        self.0.get(worker).is_some_and(|record| record.is_failing == 1 || record.execution_count == 0)
    }

    pub fn record_result(&mut self, worker: &str, result: &AttemptResult) {
        let Some(record) = self.0.get_mut(worker) else { return };
        match result {
            AttemptResult::Verdict(_) | AttemptResult::Provisional(_) => {
                (record.execution_count, record.is_failing) = (record.execution_count + 1, 0);
            }
            AttemptResult::Failed(error) | AttemptResult::Unsaved { error, .. } => {
                (record.failed_attempt_count, record.is_failing) = (record.failed_attempt_count + 1, 1);
                record.last_error = Some(encode_text(error));
            }
            AttemptResult::UsageError(_) | AttemptResult::RunTimeout(_) | AttemptResult::Released => {}
        }
    }
}

impl Ledger {
    pub(super) fn lock_heartbeats(&self) -> MutexGuard<'_, Heartbeats> {
        self.heartbeats.lock().expect("no holder of the lock panics")
    }

    /// Returns whether `requests` need no write now, because they and the farm are idle.
    pub(super) async fn defer_idle_requests(&self, requests: &[ExchangeRequest]) -> Result<bool, CampaignError> {
        let flush_interval = self.policy.lease_duration / FLUSHES_PER_LEASE_DURATION;
        let needs_flush =
            self.lock_heartbeats().first_deferral_time.is_some_and(|time| time.elapsed() >= flush_interval);
        if needs_flush || !requests.iter().all(is_idle) {
            return Ok(false);
        }
        let mut connection = self.pool.acquire().await?;
        let clock_ms = self.dialect.clock_ms_expression;
        let sql = format!("SELECT {clock_ms} WHERE NOT EXISTS (SELECT 1 FROM submissions WHERE state = 'active')");
        let Some(now_ms) = sqlx::query_scalar(AssertSqlSafe(sql)).fetch_optional(&mut *connection).await? else {
            return Ok(false);
        };
        let WorkerRecords(records) =
            WorkerRecords::load_rows(&mut connection, self.dialect, list_names(requests)).await?;
        let is_current = |request: &ExchangeRequest, max_age_ms| {
            records.get(&request.worker).is_some_and(|record| record.is_current(request, now_ms, max_age_ms))
        };
        let heartbeat_interval_ms = self.policy.get_lease_ms() / HEARTBEATS_PER_LEASE_DURATION;
        if !requests.iter().all(|request| is_current(request, 2 * heartbeat_interval_ms)) {
            return Ok(false);
        }
        let mut heartbeats = self.lock_heartbeats();
        for request in requests.iter().filter(|request| !is_current(request, heartbeat_interval_ms)) {
            heartbeats.deferred_names.insert(request.worker.clone());
            heartbeats.first_deferral_time.get_or_insert_with(Instant::now);
        }
        Ok(true)
    }
}

impl WriteTransaction {
    /// Assigns each name to its requester, or sets `is_name_taken` if another live process has it.
    pub(super) async fn claim_worker_names(
        &mut self,
        requests: &[ExchangeRequest],
        responses: &mut [ExchangeResponse],
    ) -> Result<WorkerRecords, CampaignError> {
        let mut records = WorkerRecords::load_rows(&mut self.connection, self.dialect, list_names(requests)).await?;
        let lease_ms = self.policy.get_lease_ms();
        for (request, response) in requests.iter().zip(responses) {
            let create_record = |name: &String| WorkerRecord { name: name.clone(), ..WorkerRecord::default() };
            let record = records.0.entry(request.worker.clone()).or_insert_with_key(create_record);
            let is_live = record.has_exited == 0 && self.now_ms - record.last_seen_at_ms < lease_ms;
            response.is_name_taken = is_live && record.instance_id != i64::from(request.instance_id);
            if !response.is_name_taken {
                record.needs_write |=
                    !record.is_current(request, self.now_ms, lease_ms / HEARTBEATS_PER_LEASE_DURATION);
                if record.instance_id != i64::from(request.instance_id) || record.last_seen_at_ms == 0 {
                    record.first_revision = self.revision;
                }
                (record.instance_id, record.has_exited) = (request.instance_id.into(), request.is_exiting.into());
                (record.last_seen_at_ms, record.last_revision) = (self.now_ms, self.revision);
            }
        }
        Ok(records)
    }

    pub(super) async fn save_heartbeats(
        &mut self,
        WorkerRecords(mut records): WorkerRecords,
        requests: &[ExchangeRequest],
        responses: &[ExchangeResponse],
        deferred_names: BTreeSet<String>,
    ) -> Result<(), CampaignError> {
        for (request, response) in requests.iter().zip(responses).filter(|(_, response)| !response.is_name_taken) {
            let record = records.get_mut(&request.worker).expect("each request has a record");
            record.lease_count = (request.held_leases.len() + response.leases.len()) as i64;
            record.needs_write |= record.lease_count > 0;
        }
        let records = Vec::from_iter(records.into_values().filter(|record| record.needs_write));
        self.upsert_rows("workers", COLUMNS, 1, &records, |query, record| {
            let query = query.bind(record.name.clone()).bind(record.instance_id);
            let query = query.bind(record.last_seen_at_ms).bind(record.last_seen_at_ms).bind(record.lease_count);
            let query = query.bind(record.execution_count).bind(record.failed_attempt_count);
            let query = query.bind(record.last_error.clone()).bind(record.is_failing).bind(record.has_exited);
            Ok(query.bind(record.first_revision).bind(record.last_revision))
        })
        .await?;
        if !deferred_names.is_empty() {
            let test = self.dialect.json_membership_test;
            let sql = format!(
                "UPDATE workers SET last_seen_at_ms = $2, heartbeat_at_ms = $2 WHERE name {test} AND heartbeat_at_ms > $3"
            );
            let query = sqlx::query(AssertSqlSafe(sql)).bind(serde_json::to_string(&deferred_names)?).bind(self.now_ms);
            // If no request followed the deferral for a long time, its worker is lost.
            query.bind(self.now_ms - self.policy.get_lease_ms()).execute(&mut *self.connection).await?;
        }
        Ok(())
    }
}
