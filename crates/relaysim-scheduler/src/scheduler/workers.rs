//! The workers' names and heartbeats. A lease lasts as long as the heartbeat of its worker.

use super::Scheduler;
use crate::encoding::is_default;
use crate::{ExchangeRequest, ExchangeResponse, ResultSetId, WorkerDescription, get_machine_name};
use serde::{Deserialize, Serialize};

/// An idle worker polls up to four times per second, but its record changes only this often.
const HEARTBEATS_PER_LEASE_DURATION: i64 = 4;
/// The number of lease durations for which a campaign waits for a lost worker that no live one can replace.
pub(super) const LOST_WORKER_TIMEOUT_FACTOR: i64 = 20;
/// After this many failed attempts, further lost workers expire in the next transaction. Each attempt can scan all workers.
const MAX_LOST_ATTEMPT_COUNT: usize = 2000;
const WORKER_RETENTION_MS: i64 = 24 * 3_600_000;
/// Above this number of workers, a lost one is deleted once no campaign waits for it.
const MAX_RETAINED_WORKER_COUNT: usize = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Worker {
    pub description: WorkerDescription,
    /// That of its last request that changed the state.
    pub sequence: u64,
    /// The last fencing token before that request. A repetition of it gets the later leases again.
    pub request_token: u64,
    pub last_seen_at_ms: i64,
    /// The ledger's clock at that time.
    heartbeat_at_ms: i64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_exited: bool,
    /// The result sets and fencing tokens of its leases. Some can have ended.
    pub leases: Vec<(ResultSetId, u64)>,
    pub execution_count: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub failed_attempt_count: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub last_error: Option<String>,
    /// Whether its last attempt failed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_failing: bool,
    /// Whether another machine has contradicted it since one last confirmed it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_recorded_mismatch: bool,
}

impl Worker {
    pub fn get_machine_name(&self) -> &str {
        get_machine_name(&self.description.name)
    }

    /// Returns whether its last attempt completed an execution.
    pub fn is_healthy(&self) -> bool {
        self.execution_count > 0 && !self.is_failing
    }
}

/// What the ledger knows about a worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// The worker's name.
    pub name: String,
    /// Whether it has not exited, and its last heartbeat is more recent than the lease duration.
    pub is_live: bool,
    /// The time since its last heartbeat.
    pub heartbeat_age_ms: i64,
    /// The number of its cores.
    pub core_count: u32,
    /// Its memory per core, or 0 if that is unknown.
    pub memory_bytes: u64,
    /// The number of its leases.
    pub lease_count: usize,
    /// The number of executions that it completed.
    pub execution_count: u64,
    /// The number of failed attempts that it reported.
    pub failed_attempt_count: u64,
    /// The error of the last of those.
    pub last_error: Option<String>,
    /// The number of active result sets from which it is quarantined.
    pub quarantine_count: usize,
}

/// The summary of a [`WorkerStatus`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum WorkerActivity {
    /// It holds a lease.
    Busy,
    /// It holds no lease.
    Idle,
    /// An active result set excludes it.
    Quarantined,
    /// It has exited, or its last heartbeat is older than the lease duration.
    Lost,
}

impl WorkerStatus {
    /// Returns the most severe state that applies.
    pub fn get_state(&self) -> WorkerActivity {
        match self {
            Self { is_live: false, .. } => WorkerActivity::Lost,
            Self { quarantine_count: 1.., .. } => WorkerActivity::Quarantined,
            Self { lease_count: 1.., .. } => WorkerActivity::Busy,
            _ => WorkerActivity::Idle,
        }
    }
}

/// How a request relates to the earlier ones under its worker's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestKind {
    New,
    /// Its first copy is committed.
    Repeated,
    /// A later request of its process is committed.
    Obsolete,
    /// Another live process has the name.
    NameTaken,
}

impl Scheduler {
    pub(super) fn is_live(&self, worker: &Worker) -> bool {
        !worker.has_exited && self.state.clock.now_ms - worker.last_seen_at_ms < self.policy.get_lease_ms()
    }

    /// Returns whether `worker` is live, or was lost so recently that it can return.
    pub(super) fn is_recent(&self, worker: &Worker) -> bool {
        self.state.clock.now_ms - worker.last_seen_at_ms < LOST_WORKER_TIMEOUT_FACTOR * self.policy.get_lease_ms()
    }

    /// Classifies `request`, and records its heartbeat.
    pub(super) fn register_worker(&mut self, request: &ExchangeRequest) -> RequestKind {
        let (description, clock) = (&request.worker, self.state.clock);
        let mut kind = RequestKind::New;
        match self.state.workers.get(&description.name) {
            Some(worker) if worker.description.session_id != description.session_id => {
                if self.is_live(worker) {
                    return RequestKind::NameTaken;
                }
                self.expire_leases(&description.name);
            }
            Some(worker) if request.sequence < worker.sequence => return RequestKind::Obsolete,
            Some(worker) => {
                if request.sequence == worker.sequence {
                    kind = RequestKind::Repeated;
                }
                let is_idle = request.reports.is_empty() && worker.leases.is_empty() && !request.is_exiting;
                let age_ms = clock.now_ms - worker.last_seen_at_ms;
                if is_idle && age_ms < self.policy.get_lease_ms() / HEARTBEATS_PER_LEASE_DURATION {
                    return kind;
                }
            }
            None => {}
        }
        let worker = self.update_worker(request);
        (worker.last_seen_at_ms, worker.heartbeat_at_ms) = (clock.now_ms, clock.ledger_time_ms);
        kind
    }

    /// Returns the responses to idle `requests`, if no campaign is active and their heartbeats can wait. The names are
    /// those of the workers that need [`Self::record_heartbeat`] within a quarter of the lease duration.
    pub fn answer_idle_requests(&self, requests: &[ExchangeRequest]) -> Option<(Vec<ExchangeResponse>, Vec<String>)> {
        let (interval_ms, mut due_names) = (self.policy.get_lease_ms() / HEARTBEATS_PER_LEASE_DURATION, Vec::new());
        for request in requests {
            let worker = self.state.workers.get(&request.worker.name).filter(|worker| {
                self.state.result_sets.is_empty()
                    && worker.description == request.worker
                    && worker.leases.is_empty()
                    && !worker.has_exited
            })?;
            let age_ms = self.state.clock.ledger_time_ms - worker.heartbeat_at_ms;
            if !(0..2 * interval_ms).contains(&age_ms) {
                return None;
            }
            due_names.extend((age_ms >= interval_ms).then(|| request.worker.name.clone()));
        }
        let live_worker_count = self.state.workers.values().filter(|worker| self.is_live(worker)).count();
        let mut response = ExchangeResponse::default();
        self.set_intervals(&mut response, live_worker_count as u32);
        Some((vec![response; requests.len()], due_names))
    }

    /// Records a heartbeat that has waited. If it has waited so long that its worker is lost, it does nothing.
    pub fn record_heartbeat(&mut self, name: &str) {
        let (clock, lease_ms) = (self.state.clock, self.policy.get_lease_ms());
        if self.state.workers.get(name).is_some_and(|worker| clock.ledger_time_ms - worker.heartbeat_at_ms < lease_ms) {
            let worker = self.state.workers.get_mut(name).expect("the worker exists");
            (worker.last_seen_at_ms, worker.heartbeat_at_ms) = (clock.now_ms, clock.ledger_time_ms);
        }
    }

    /// Returns the record of the sender of `request`, which from now on counts as committed.
    pub(super) fn update_worker(&mut self, request: &ExchangeRequest) -> &mut Worker {
        let worker = self.state.workers.get_or_insert_default(request.worker.name.clone());
        if (worker.sequence, &worker.description) != (request.sequence, &request.worker) {
            (worker.sequence, worker.request_token) = (request.sequence, self.state.clock.last_fencing_token);
            (worker.description, worker.has_exited) = (request.worker.clone(), request.is_exiting);
        }
        worker
    }

    /// Ends the leases of the lost workers, apart from the senders of `requests`, and deletes those lost long ago.
    pub(super) fn expire_workers(&mut self, requests: &[ExchangeRequest]) {
        let is_expired = |worker: &Worker| {
            !worker.leases.is_empty()
                && !self.is_live(worker)
                && requests.iter().all(|request| request.worker != worker.description)
        };
        let mut attempt_count = 0;
        for name in self.state.workers.find_keys(is_expired) {
            if attempt_count < MAX_LOST_ATTEMPT_COUNT {
                attempt_count += self.expire_leases(&name);
            }
        }
        let (now_ms, is_full) = (self.state.clock.now_ms, self.state.workers.len() > MAX_RETAINED_WORKER_COUNT);
        let is_obsolete = |worker: &Worker| {
            let is_old = is_full || now_ms - worker.last_seen_at_ms > WORKER_RETENTION_MS;
            let has_ended = worker.has_exited && worker.description.scope.is_some();
            worker.leases.is_empty() && (has_ended || (is_old && !self.is_recent(worker)))
        };
        for name in self.state.workers.find_keys(is_obsolete) {
            self.state.workers.remove(&name);
        }
    }

    /// Returns the current leases of `worker`.
    pub(super) fn list_worker_leases(&self, worker: &Worker) -> Vec<(ResultSetId, u64)> {
        let is_current = |(id, token): &_| self.get_result_set(*id).is_some_and(|set| set.leases.contains_key(token));
        worker.leases.iter().copied().filter(is_current).collect()
    }

    /// Returns the number of failed attempts that this records.
    fn expire_leases(&mut self, name: &str) -> usize {
        let leases = self.list_worker_leases(&self.state.workers[name]);
        let attempt_count = leases.into_iter().map(|(id, token)| self.record_lost_lease(id, token)).sum();
        self.state.workers.get_mut(name).expect("the worker exists").leases.clear();
        attempt_count
    }

    /// Returns the farm's workers that sent a heartbeat in the 24 hours before `ledger_time_ms`, by name.
    pub fn list_workers(&self, ledger_time_ms: i64) -> Vec<WorkerStatus> {
        let describe_worker = |worker: &Worker| {
            let heartbeat_age_ms = ledger_time_ms - worker.heartbeat_at_ms;
            let result_sets = self.state.result_sets.values();
            WorkerStatus {
                name: worker.description.name.clone(),
                is_live: !worker.has_exited && heartbeat_age_ms < self.policy.get_lease_ms(),
                heartbeat_age_ms,
                core_count: worker.description.core_count,
                memory_bytes: worker.description.memory_bytes,
                lease_count: self.list_worker_leases(worker).len(),
                execution_count: worker.execution_count,
                failed_attempt_count: worker.failed_attempt_count,
                last_error: worker.last_error.clone(),
                quarantine_count: result_sets.filter(|set| set.is_quarantined(&worker.description.name)).count(),
            }
        };
        let workers = self.state.workers.values().filter(|worker| worker.description.scope.is_none());
        workers.map(describe_worker).filter(|worker| worker.heartbeat_age_ms < WORKER_RETENTION_MS).collect()
    }

    /// Deletes the lost workers whose last heartbeat precedes `ledger_time_ms`.
    pub fn delete_lost_workers(&mut self, ledger_time_ms: i64) {
        let cutoff_ms = ledger_time_ms.min(self.state.clock.ledger_time_ms - self.policy.get_lease_ms());
        for name in self.state.workers.find_keys(|worker| worker.heartbeat_at_ms < cutoff_ms) {
            self.expire_leases(&name);
            self.state.workers.remove(&name);
        }
    }
}
