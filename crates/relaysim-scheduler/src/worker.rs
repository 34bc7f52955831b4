//! A worker's side of the protocol: its queue of seeds, its batches and its requests.
//!
//! Its driver repeats these steps. `now` is the time of any monotonic clock.
//!
//! 1. Send [`WorkerState::create_request`] until it gets a response, and call [`WorkerState::apply_response`].
//! 2. Until [`WorkerState::compute_exchange_time`], and also during step 1: start each [`WorkerState::take_task`], and
//!    pass its result to [`WorkerState::record_result`].

use crate::batch::BatchBuilder;
use crate::{
    AttemptError, ExchangeRequest, ExchangeResponse, Execution, HeldLease, Lease, LeaseId, Report, Requirement,
    SeedSet, WorkerDescription, format_unique_name,
};
use itertools::Itertools;
use relaysim_format::{BuildId, Verdict};
use relaysim_runner::verdict_policy::round_seconds;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A worker asks for seeds when its queue lasts for less than this, so that no core waits for a commit.
const MIN_PREFETCH_TIME: Duration = Duration::from_millis(25);
/// The queue also outlasts this multiple of the recent time of an exchange, up to `MAX_PREFETCH_TIME`.
const PREFETCH_LATENCY_FACTOR: u32 = 3;
const MAX_PREFETCH_TIME: Duration = Duration::from_secs(2);
/// If no seed starts for this time plus two mean runs and downloads, the queued ones are released to other workers.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest time for which an error or the result of a trial waits for others to share its commit.
const MAX_URGENT_DELAY: Duration = Duration::from_millis(50);
/// A failure waits for at most this part of the batch interval. The ledger has recorded it with its first upload.
const FAILURE_DELAY_DIVISOR: u32 = 10;
/// Results of this size as JSON are sent at once, which bounds requests and pages.
const MAX_UNSENT_BYTES: u64 = 2 << 20;
/// The first report of the time for which a campaign's first execution has run. The delay then doubles.
const FIRST_PROGRESS_DELAY: Duration = Duration::from_millis(250);
/// The limits on the tasks that take a core together.
const MAX_CHAIN_WORK: Duration = Duration::from_millis(500);
const MAX_CHAIN_LENGTH: u64 = 64;

/// Identifies a task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
#[expect(missing_docs, reason = "the fields are named for their types")]
pub struct TaskId {
    pub lease_id: LeaseId,
    pub seed: u64,
}

/// One attempt of one seed.
#[derive(Clone, Debug)]
pub struct Task {
    /// Its identifier.
    pub id: TaskId,
    /// Its lease.
    pub lease: Arc<Lease>,
}

impl Task {
    /// The earlier executions of the seed.
    pub fn get_executions(&self) -> &[Execution] {
        self.lease.executions.get(&self.id.seed).map_or(&[], Vec::as_slice)
    }

    /// Returns whether the seed has a verdict. Then the task executes it once, and reports no verdict.
    pub fn has_verdict(&self) -> bool {
        self.get_executions().iter().any(|execution| execution.is_verdict)
    }

    /// Returns the argument of [`resolve_seed`](crate::resolve_seed).
    pub fn get_requirement(&self) -> Requirement {
        if self.has_verdict() { Requirement::ConfirmAll } else { self.lease.options.get_requirement(self.id.seed) }
    }
}

/// How a task ended. Any bundle that it names is already durable.
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "nearly every result is a verdict")]
pub enum TaskResult {
    /// The seed is decided.
    Verdict(Verdict),
    /// These executions, of which there can be none, leave the seed undecided. An error can have followed them.
    Undecided(Vec<Execution>, Option<AttemptError>),
}

struct RunningTask {
    start_time: Duration,
    is_stalled: bool,
    /// The first seed of its chain, whose tasks have one core.
    chain_seed: Option<u64>,
}

struct LeaseProgress {
    lease: Arc<Lease>,
    queued_seeds: SeedSet,
    running_tasks: BTreeMap<u64, RunningTask>,
    batch: Option<Box<BatchBuilder>>,
    report: Report,
}

/// The leases of a worker, and its results that are not yet sent.
pub struct WorkerState {
    description: WorkerDescription,
    sequence: u64,
    /// Oldest first.
    leases: BTreeMap<LeaseId, LeaseProgress>,
    /// The last response, without its leases.
    response: ExchangeResponse,
    request_time: Duration,
    response_time: Duration,
    /// Whether the last request asked for more work than it got.
    is_starved: bool,
    /// When the oldest unsent result is due.
    report_time: Option<Duration>,
    unsent_bytes: u64,
    last_start_time: Duration,
    /// A moving average of the time that a task takes besides its execution, as for the upload of a failure.
    task_overhead: Duration,
    random: fastrand::Rng,
    poll_delay: Duration,
}

impl WorkerState {
    /// Creates a worker without leases, whose first request is due at once.
    pub fn new(description: WorkerDescription) -> Self {
        Self {
            random: fastrand::Rng::with_seed(description.session_id.into()),
            description,
            sequence: 0,
            leases: BTreeMap::new(),
            response: ExchangeResponse::default(),
            request_time: Duration::ZERO,
            response_time: Duration::ZERO,
            is_starved: false,
            report_time: None,
            unsent_bytes: 0,
            last_start_time: Duration::ZERO,
            task_overhead: Duration::ZERO,
            poll_delay: Duration::ZERO,
        }
    }

    /// Its current name, which gets a suffix if another live process has it.
    pub fn name(&self) -> &str {
        &self.description.name
    }

    fn count_task_cores(&self, lease: &Lease) -> u32 {
        lease.options.shard_count.min(self.description.core_count)
    }

    fn count_free_cores(&self) -> u32 {
        let count_cores = |progress: &LeaseProgress| {
            let tasks = progress.running_tasks.iter().filter(|(_, task)| !task.is_stalled);
            tasks.map(|(seed, task)| task.chain_seed.unwrap_or(*seed)).dedup().count() as u32
                * self.count_task_cores(&progress.lease)
        };
        self.description.core_count.saturating_sub(self.leases.values().map(count_cores).sum())
    }

    /// Returns the next task, if enough cores are free for it.
    pub fn take_task(&mut self, now: Duration) -> Option<Task> {
        let (lease_id, progress) = self.leases.iter().find(|(_, progress)| !progress.queued_seeds.is_empty())?;
        let (lease_id, lease) = (*lease_id, progress.lease.clone());
        if self.count_free_cores() < self.count_task_cores(&lease) {
            return None;
        }
        let progress = self.leases.get_mut(&lease_id)?;
        let seed = progress.queued_seeds.pop_first()?;
        progress.running_tasks.insert(seed, RunningTask { start_time: now, is_stalled: false, chain_seed: None });
        self.last_start_time = now;
        Some(Task { id: TaskId { lease_id, seed }, lease })
    }

    /// Returns the short tasks that follow `first`, the last result of [`Self::take_task`], on its core.
    pub fn take_chained_tasks(&mut self, first: &Task) -> Vec<Task> {
        let (TaskId { lease_id, seed: first_seed }, lease) = (first.id, &first.lease);
        let progress = self.leases.get_mut(&lease_id).expect("a lease remains while its task runs");
        // Each of these tasks has one execution that takes about the mean time.
        let is_plain = lease.options.shard_count == 1
            && !lease.options.has_trials()
            && lease.executions.values().all(|executions| matches!(&executions[..], [first] if !first.is_failure()));
        let length = lease.mean_run_time.filter(|_| is_plain).map_or(0.0, |time| MAX_CHAIN_WORK.div_duration_f64(time));
        let mut seeds = Vec::new();
        while (seeds.len() as u64) + 1 < MAX_CHAIN_LENGTH.min(length as u64)
            // The other cores get equal parts of the last seeds.
            && seeds.len() as u64 * u64::from(self.description.core_count - 1) < progress.queued_seeds.count_seeds()
        {
            seeds.extend(progress.queued_seeds.pop_first());
        }
        for seed in seeds.iter().chain(seeds.first().and(Some(&first_seed))) {
            let task =
                RunningTask { start_time: self.last_start_time, is_stalled: false, chain_seed: Some(first_seed) };
            progress.running_tasks.insert(*seed, task);
        }
        seeds.into_iter().map(|seed| Task { id: TaskId { lease_id, seed }, lease: lease.clone() }).collect()
    }

    /// Marks a task that has waited so long for its build that it leaves its cores to other campaigns.
    pub fn mark_stalled(&mut self, id: TaskId) {
        let Some(progress) = self.leases.get_mut(&id.lease_id) else { return };
        progress.running_tasks.get_mut(&id.seed).into_iter().for_each(|task| task.is_stalled = true);
        let build_id = progress.lease.options.build_id;
        self.release_queued_seeds(|lease| lease.options.build_id == build_id);
    }

    /// Marks a task that has its build, and now starts to run.
    pub fn mark_started(&mut self, id: TaskId, now: Duration) {
        if let Some(task) =
            self.leases.get_mut(&id.lease_id).and_then(|progress| progress.running_tasks.get_mut(&id.seed))
        {
            (task.start_time, task.is_stalled) = (now, false);
            self.last_start_time = now;
        }
    }

    /// Releases the seeds that have not started, of the leases that satisfy `predicate`.
    pub fn release_queued_seeds(&mut self, predicate: impl Fn(&Lease) -> bool) {
        for progress in self.leases.values_mut().filter(|progress| predicate(&progress.lease)) {
            progress.queued_seeds = SeedSet::default();
        }
    }

    /// Takes the result of a task, even if that was revoked.
    pub fn record_result(&mut self, id: TaskId, result: TaskResult, now: Duration) {
        let progress = self.leases.get_mut(&id.lease_id).expect("a lease remains while its task runs");
        let task = progress.running_tasks.remove(&id.seed);
        let outcome = match &result {
            TaskResult::Verdict(verdict) => Some(&verdict.outcome),
            TaskResult::Undecided(executions, _) => executions.last().map(|execution| &execution.outcome),
        };
        if let Some((task, outcome)) = task.filter(|task| task.chain_seed.is_none()).zip(outcome) {
            let run_time = Duration::try_from_secs_f64(outcome.wall_seconds).unwrap_or_default();
            let overhead = now.saturating_sub(task.start_time).saturating_sub(run_time).min(MAX_PREFETCH_TIME);
            self.task_overhead = (3 * self.task_overhead + overhead) / 4;
        }
        let batch_interval = self.response.batch_interval;
        let select_delay = |is_urgent: bool, is_failure: bool| match (is_urgent, is_failure) {
            (true, _) => MAX_URGENT_DELAY,
            (false, true) => batch_interval / FAILURE_DELAY_DIVISOR,
            (false, false) => batch_interval,
        };
        let delay = match result {
            TaskResult::Verdict(mut verdict) => {
                for seconds in [&mut verdict.outcome.wall_seconds, &mut verdict.total_wall_seconds] {
                    *seconds = round_seconds(*seconds);
                }
                let delay = select_delay(progress.lease.options.has_trials(), verdict.outcome.failure.is_some());
                self.unsent_bytes += progress.batch.get_or_insert_default().add_verdict(verdict);
                delay
            }
            TaskResult::Undecided(executions, error) => {
                let delay =
                    select_delay(error.is_some(), executions.iter().any(|execution| execution.bundle_key.is_some()));
                // If the worker is the cause, it would fail on the whole range.
                if let Some(AttemptError::Failed(_)) = error {
                    progress.queued_seeds = SeedSet::default();
                }
                progress.report.executions.extend(executions.into_iter().map(|execution| (id.seed, execution)));
                progress.report.errors.extend(error.map(|error| (id.seed, error)));
                delay
            }
        };
        let report_time = if self.unsent_bytes < MAX_UNSENT_BYTES { now + delay } else { now };
        self.report_time = Some(self.report_time.map_or(report_time, |time| time.min(report_time)));
    }

    /// Returns the number of idle cores, and of those that should get their next seeds now.
    fn count_demand(&self) -> (u32, u32) {
        let (mut queued_core_count, mut queued_seconds, mut has_long_run) = (0_u64, 0.0, self.leases.is_empty());
        for progress in self.leases.values() {
            let core_count = progress.queued_seeds.count_seeds() * u64::from(self.count_task_cores(&progress.lease));
            let mean_run_time = progress.lease.mean_run_time.unwrap_or(Duration::MAX);
            queued_core_count += core_count;
            queued_seconds += core_count as f64 * mean_run_time.saturating_add(self.task_overhead).as_secs_f64();
            let uses_cores = progress.lease.options.shard_count > 0 && !progress.running_tasks.is_empty();
            has_long_run |= mean_run_time > MAX_PREFETCH_TIME && uses_cores;
        }
        let idle_count = u64::from(self.count_free_cores()).saturating_sub(queued_core_count) as u32;
        let latency = self.response_time.saturating_sub(self.request_time);
        let prefetch_time = (PREFETCH_LATENCY_FACTOR * latency).clamp(MIN_PREFETCH_TIME, MAX_PREFETCH_TIME);
        let is_queue_short = queued_seconds < prefetch_time.as_secs_f64() * f64::from(self.description.core_count);
        (idle_count, if is_queue_short && !has_long_run { self.description.core_count - idle_count } else { 0 })
    }

    /// Returns when the queued seeds have waited too long for a core.
    fn compute_queue_deadline(&self) -> Option<Duration> {
        let progress = self.leases.values().find(|progress| !progress.queued_seeds.is_empty())?;
        let mean_run_time = progress.lease.mean_run_time.unwrap_or_default();
        Some(self.last_start_time + QUEUE_TIMEOUT + 2 * (mean_run_time + progress.lease.options.download_time))
    }

    /// Returns when the next request is due. Each other method can change that.
    pub fn compute_exchange_time(&self) -> Duration {
        let heartbeat_time = self.request_time + self.response.lease_duration / 3;
        let (idle_count, prefetch_count) = self.count_demand();
        // New results can have made work available.
        let is_waiting = self.is_starved && (self.report_time.is_none() || idle_count == 0);
        let demand_time = (idle_count + prefetch_count > 0)
            .then(|| self.response_time + if is_waiting { self.poll_delay } else { Duration::ZERO });
        let first_tasks = self.leases.values().filter(|progress| progress.lease.mean_run_time.is_none());
        let progress_times = first_tasks.flat_map(|progress| progress.running_tasks.values()).map(|task| {
            self.response_time + self.response_time.saturating_sub(task.start_time).max(FIRST_PROGRESS_DELAY)
        });
        // Most lists of trials are cancelled, and their next list then waits for these cores.
        let has_trials = self.leases.values().any(|progress| progress.lease.options.has_trials());
        let revocation_time = has_trials.then(|| self.response_time + self.poll_delay);
        let times =
            [demand_time, revocation_time, self.report_time, self.compute_queue_deadline()].into_iter().flatten();
        times.chain(progress_times).fold(heartbeat_time, Duration::min)
    }

    /// Returns the next request. With `is_exiting`, it releases all leases.
    pub fn create_request(
        &mut self,
        cached_builds: BTreeSet<BuildId>,
        is_exiting: bool,
        now: Duration,
    ) -> ExchangeRequest {
        let is_blocked = self.compute_queue_deadline().is_some_and(|deadline| deadline <= now);
        if is_blocked {
            self.release_queued_seeds(|_| true);
        }
        let (idle_core_count, prefetch_core_count) = self.count_demand();
        let has_recent_start = now < self.last_start_time + QUEUE_TIMEOUT;
        (self.sequence, self.request_time, self.report_time, self.unsent_bytes) = (self.sequence + 1, now, None, 0);
        let mut request = ExchangeRequest {
            worker: self.description.clone(),
            sequence: self.sequence,
            is_exiting,
            idle_core_count,
            prefetch_core_count: if has_recent_start { prefetch_core_count } else { 0 },
            cached_builds,
            ..ExchangeRequest::default()
        };
        self.is_starved = idle_core_count + prefetch_core_count > 0;
        self.leases.retain(|&id, progress| {
            let batch = progress.batch.take().map(|builder| builder.into_batch());
            let report = Report { lease_id: id, batch, ..std::mem::take(&mut progress.report) };
            if report.batch.is_some() || !report.executions.is_empty() || !report.errors.is_empty() {
                request.reports.push(report);
            }
            let mut seeds = progress.queued_seeds.clone();
            progress.running_tasks.keys().for_each(|seed| seeds.insert(*seed));
            let (stalled_tasks, tasks): (Vec<_>, Vec<_>) =
                progress.running_tasks.values().partition(|task| task.is_stalled);
            request.stalled_builds.extend(stalled_tasks.first().map(|_| progress.lease.options.build_id));
            let has_build = request.cached_builds.contains(&progress.lease.options.build_id);
            let start_time = tasks.iter().map(|task| task.start_time).min().filter(|_| has_build);
            let longest_run_time = now.saturating_sub(start_time.unwrap_or(now));
            let is_held = !seeds.is_empty();
            request.held_leases.extend(is_held.then_some(HeldLease { id, seeds, longest_run_time }));
            is_held
        });
        request
    }

    /// Takes the response to the last request. Returns the running tasks that should stop.
    pub fn apply_response(&mut self, mut response: ExchangeResponse, now: Duration) -> Vec<TaskId> {
        if response.is_name_taken {
            self.description.name = format_unique_name(&self.description.name, self.description.session_id);
        }
        let mut revoked_tasks = Vec::new();
        for (lease_id, seeds) in std::mem::take(&mut response.revoked_seeds) {
            let Some(progress) = self.leases.get_mut(&lease_id) else { continue };
            progress.queued_seeds.remove_set(&seeds);
            let running_seeds = progress.running_tasks.keys().filter(|seed| seeds.contains(**seed));
            revoked_tasks.extend(running_seeds.map(|&seed| TaskId { lease_id, seed }));
        }
        self.is_starved &= response.leases.is_empty() && !response.is_name_taken;
        if self.leases.values().all(|progress| progress.queued_seeds.is_empty()) && !response.leases.is_empty() {
            self.last_start_time = now;
        }
        for lease in std::mem::take(&mut response.leases) {
            let (queued_seeds, (running_tasks, batch, report)) = (lease.seeds.clone(), Default::default());
            self.leases
                .insert(lease.id, LeaseProgress { lease: lease.into(), queued_seeds, running_tasks, batch, report });
        }
        self.poll_delay = response.poll_interval.mul_f64(0.5 + f64::from(self.random.u8(..)) / 256.0);
        (self.response, self.response_time) = (response, now);
        revoked_tasks
    }
}
