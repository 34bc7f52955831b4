//! Workers that each test controls one request at a time. Their runs take 10 minutes, so each lease has one seed.

use relaysim_format::{BuildId, Failure, FailureKind, Outcome, RunResult, RunSummary, TraceHash, Verdict};
use relaysim_scheduler::*;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

pub const MINUTE_MS: i64 = 60_000;
pub const LONG_LEASES: LeasePolicy =
    LeasePolicy { lease_duration: Duration::from_hours(1), max_attempt_count: 3, retry_delay: Duration::ZERO };
pub const EXPIRED_LEASES: LeasePolicy = LeasePolicy { lease_duration: Duration::ZERO, ..LONG_LEASES };
const CORE_COUNT: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CampaignKey {
    pub set_id: ResultSetId,
    pub id: CampaignId,
}

pub struct Status {
    pub campaign: Campaign,
    pub abandoned_seeds: Vec<relaysim_format::AbandonedSeed>,
    pub running_seeds: Vec<RunningSeed>,
    pub quarantined_workers: Vec<QuarantinedWorker>,
    pub mismatches: Vec<VerdictMismatch>,
}

impl Status {
    pub fn is_active(&self) -> bool {
        self.campaign.state == CampaignState::Active
    }

    pub fn format_state(&self) -> String {
        match self.campaign.state {
            CampaignState::Finished if !self.abandoned_seeds.is_empty() => "incomplete".into(),
            CampaignState::Finished if !self.mismatches.is_empty() => "mismatch".into(),
            state => state.to_string(),
        }
    }
}

#[derive(Default)]
struct Session {
    sequence: u64,
    held_seeds: BTreeMap<LeaseId, SeedSet>,
}

pub struct Fixture {
    pub ledger: RefCell<MemoryLedger>,
    pub now_ms: Cell<i64>,
    /// The resources of the workers that do not have the default ones, by name.
    pub descriptions: RefCell<BTreeMap<String, WorkerDescription>>,
    sessions: RefCell<BTreeMap<(String, u32), Session>>,
    campaign_ids: RefCell<BTreeMap<(ResultSetId, String), CampaignId>>,
}

impl Fixture {
    pub fn new(policy: LeasePolicy) -> Self {
        let (now_ms, descriptions, sessions, campaign_ids) = Default::default();
        Self { ledger: MemoryLedger::new(policy, 0).into(), now_ms, descriptions, sessions, campaign_ids }
    }

    pub fn step_clock(&self, step_ms: i64) {
        self.now_ms.set(self.now_ms.get() + step_ms);
    }

    /// Only `live_worker` sends heartbeats meanwhile.
    pub fn advance_time(&self, lease_duration_count: usize, live_worker: &str) {
        for _ in 0..3 * lease_duration_count {
            self.step_clock(LONG_LEASES.lease_duration.as_millis() as i64 / 3);
            self.acquire_leases(live_worker, 0);
        }
    }

    /// Starts or resumes the campaign of `seeds` in result set `set_id`, with the changes of `configure`.
    pub fn submit_campaign(
        &self,
        set_id: i64,
        seeds: &str,
        configure: impl FnOnce(&mut ResultSetOptions, &mut CampaignOptions),
    ) -> CampaignKey {
        let (set_id, new_id) = (ResultSetId(set_id), CampaignId(self.campaign_ids.borrow().len() as i64 + 1));
        let id = *self.campaign_ids.borrow_mut().entry((set_id, seeds.into())).or_insert(new_id);
        let (mut set_options, mut options) =
            (create_set_options(set_id), CampaignOptions::new(id, seeds.parse().unwrap()));
        configure(&mut set_options, &mut options);
        self.ledger.borrow_mut().start_campaign(self.now_ms.get(), (set_id, set_options), (id, options));
        CampaignKey { set_id, id }
    }

    pub fn submit_seeds(&self, seeds: &str) -> CampaignKey {
        self.submit_campaign(1, seeds, |_, _| {})
    }

    pub fn submit_sampled_seeds(&self, seeds: &str) -> CampaignKey {
        self.submit_campaign(1, seeds, |options, _| options.verification_rate = "all".parse().ok())
    }

    /// Starts a new canary of `campaign`.
    pub fn submit_canary(&self, campaign: &CampaignKey) -> CampaignKey {
        let set_id = -1 - self.campaign_ids.borrow().len() as i64;
        self.submit_campaign(set_id, "0", |_, options| {
            (options.canary_of, options.command_id) = (Some((campaign.set_id, campaign.id)), campaign.id.0);
        })
    }

    pub fn cancel_campaign(&self, &CampaignKey { set_id, id }: &CampaignKey) {
        let cancel = |scheduler: &mut Scheduler| scheduler.stop_campaign(set_id, id, CampaignState::Cancelled, None);
        self.ledger.borrow_mut().run_transaction(self.now_ms.get(), [], cancel);
    }

    /// Returns the next request of a process, which holds what it has received and not reported.
    pub fn create_request(&self, worker: &str, session_id: u32, results: Vec<(TaskId, TaskResult)>) -> ExchangeRequest {
        let mut sessions = self.sessions.borrow_mut();
        let session = sessions.entry((worker.into(), session_id)).or_default();
        session.sequence += 1;
        let mut reports = Vec::new();
        for (TaskId { lease_id, seed }, result) in results {
            session.held_seeds.entry(lease_id).or_default().remove(seed);
            reports.push(match result {
                TaskResult::Verdict(verdict) => {
                    Report { lease_id, batch: Some(Batch::new(vec![verdict])), ..Report::default() }
                }
                TaskResult::Undecided(executions, error) => Report {
                    lease_id,
                    batch: None,
                    executions: executions.into_iter().map(|execution| (seed, execution)).collect(),
                    errors: error.map(|error| (seed, error)).into_iter().collect(),
                },
            });
        }
        session.held_seeds.retain(|_, seeds| !seeds.is_empty());
        let held_leases =
            session.held_seeds.iter().map(|(&id, seeds)| HeldLease { id, seeds: seeds.clone(), ..Default::default() });
        let default = WorkerDescription { core_count: CORE_COUNT, ..Default::default() };
        let description = self.descriptions.borrow().get(worker).cloned().unwrap_or(default);
        ExchangeRequest {
            worker: WorkerDescription { name: worker.into(), session_id, ..description },
            sequence: session.sequence,
            reports,
            held_leases: held_leases.collect(),
            ..Default::default()
        }
    }

    /// Commits `request` on a coordinator that has only read the log. The worker gets no response.
    pub fn commit_request(&self, request: ExchangeRequest) -> ExchangeResponse {
        let mut ledger = self.ledger.borrow_mut();
        let random_seed = ledger.write_count + request.sequence;
        ledger.restart_coordinator(random_seed);
        let request = serde_json::from_str(&serde_json::to_string(&request).unwrap()).unwrap();
        ledger.exchange_leases(self.now_ms.get(), vec![request]).remove(0)
    }

    pub fn send_request(&self, request: ExchangeRequest) -> ExchangeResponse {
        let key = (request.worker.name.clone(), request.worker.session_id);
        let response = self.commit_request(request);
        let leases = response.leases.iter().map(|lease| (lease.id, lease.seeds.clone()));
        self.sessions.borrow_mut().get_mut(&key).unwrap().held_seeds.extend(leases);
        response
    }

    pub fn acquire_leases(&self, worker: &str, idle_core_count: usize) -> Vec<Task> {
        self.acquire_session_leases(worker, 0, idle_core_count)
    }

    pub fn acquire_session_leases(&self, worker: &str, session_id: u32, idle_core_count: usize) -> Vec<Task> {
        let request = self.create_request(worker, session_id, Vec::new());
        list_tasks(self.send_request(ExchangeRequest { idle_core_count: idle_core_count as u32, ..request }))
    }

    pub fn acquire_seeds(&self, worker: &str, idle_core_count: usize) -> Vec<u64> {
        self.acquire_leases(worker, idle_core_count).iter().map(|task| task.id.seed).collect()
    }

    /// Returns whether the lease could still decide the seed.
    pub fn send_result(&self, worker: &str, id: TaskId, result: TaskResult) -> bool {
        !is_revoked(&self.send_request(self.create_request(worker, 0, vec![(id, result)])), id)
    }

    /// Returns whether the lease still has the seed.
    pub fn renew_lease(&self, worker: &str, id: TaskId) -> bool {
        !is_revoked(&self.send_request(self.create_request(worker, 0, Vec::new())), id)
    }

    /// Passes every seed that `worker` can lease, and returns those seeds.
    pub fn pass_available_seeds(&self, worker: &str) -> Vec<u64> {
        let (mut seeds, mut results) = (Vec::new(), Vec::new());
        loop {
            let request = ExchangeRequest { idle_core_count: 70, ..self.create_request(worker, 0, results) };
            let tasks = list_tasks(self.send_request(request));
            if tasks.is_empty() {
                return seeds;
            }
            let create_result = |task: &Task| match task.has_verdict() {
                true => TaskResult::Undecided(vec![repeat_execution(task, create_outcome(worker))], None),
                false => create_pass(task.id.seed, worker),
            };
            results = tasks.iter().map(|task| (task.id, create_result(task))).collect();
            seeds.extend(tasks.iter().map(|task| task.id.seed));
        }
    }

    pub fn fail_available_seeds(&self, worker: &str) {
        while let Some(task) = self.acquire_leases(worker, 1).pop() {
            self.send_result(worker, task.id, create_error("no space"));
        }
    }

    /// Returns the lease of worker `slow` in a campaign whose other seed has passed in 10 minutes.
    pub fn create_straggler(&self) -> (CampaignKey, TaskId) {
        let campaign = self.submit_seeds("0..2");
        let id = self.acquire_leases("slow", 1)[0].id;
        self.pass_available_seeds("a");
        self.step_clock(16 * MINUTE_MS);
        (campaign, id)
    }

    pub fn read_status(&self, key: &CampaignKey) -> Status {
        let ledger = self.ledger.borrow();
        let (campaign, CampaignStatus { abandoned_seeds, running_seeds, quarantined_workers }) =
            ledger.read_campaign(key.set_id, key.id).unwrap();
        let seeds = campaign.options.seeds;
        let mismatches = ledger.mismatches.range((key.set_id, seeds.first())..=(key.set_id, seeds.last()));
        let mismatches = mismatches.map(|(_, mismatch)| mismatch.clone()).collect();
        Status { campaign, abandoned_seeds, running_seeds, quarantined_workers, mismatches }
    }

    pub fn read_state(&self, campaign: &CampaignKey) -> String {
        self.read_status(campaign).format_state()
    }

    /// Returns the seed and worker of each verdict, sorted.
    pub fn read_verdicts(&self, campaign: &CampaignKey) -> Vec<(u64, String)> {
        let seeds = SeedSet::from(self.read_status(campaign).campaign.options.seeds);
        let verdicts = self.ledger.borrow().list_verdicts(campaign.set_id).into_iter();
        let verdicts = verdicts.filter(|verdict| seeds.contains(verdict.seed));
        itertools::sorted(verdicts.map(|verdict| (verdict.seed, verdict.outcome.worker))).collect()
    }

    /// Returns whether a prune without `--include-failures` must keep the campaign.
    pub fn has_finding(&self, campaign: &CampaignKey) -> bool {
        let status = self.read_status(campaign);
        status.campaign.failed_count > 0
            || !status.mismatches.is_empty()
            || self.ledger.borrow().read_result_set(campaign.set_id).unwrap().has_unconfirmed_failure()
    }
}

fn is_revoked(response: &ExchangeResponse, id: TaskId) -> bool {
    response.revoked_seeds.iter().any(|(lease_id, seeds)| *lease_id == id.lease_id && seeds.contains(id.seed))
}

pub fn list_tasks(response: ExchangeResponse) -> Vec<Task> {
    let list_lease_tasks = |lease: Lease| {
        let lease = std::sync::Arc::new(lease);
        Vec::from_iter(
            lease.seeds.iter().map(|seed| Task { id: TaskId { lease_id: lease.id, seed }, lease: lease.clone() }),
        )
    };
    response.leases.into_iter().flat_map(list_lease_tasks).collect()
}

pub fn create_set_options(id: ResultSetId) -> ResultSetOptions {
    ResultSetOptions {
        spec_digest: id.0.to_string(),
        build_id: BuildId::compute(&id.0.to_le_bytes()),
        download_time: Duration::ZERO,
        shard_count: 1,
        verification_rate: "0%".parse().ok(),
        hang_timeout: Duration::from_secs(5),
        run_timeout: None,
    }
}

pub fn create_outcome(worker: &str) -> Outcome {
    let summary = RunSummary { result: RunResult::Passed, ..RunSummary::from_usage_error(String::new()) };
    let mut outcome = Outcome::from_summary(&summary, Duration::from_mins(10), worker).unwrap();
    (outcome.trace_hash, outcome.counters.event_count) = (TraceHash(u128::MAX), 9);
    outcome
}

/// A hang has fewer events than the other outcomes.
pub fn create_failure(seed: u64, worker: &str, kind: FailureKind) -> Verdict {
    let mut outcome = Outcome { failure: Some((&Failure::new(kind, "planned")).into()), ..create_outcome(worker) };
    if kind == FailureKind::Hang {
        (outcome.trace_hash, outcome.counters.event_count) = (TraceHash(4), 4);
    }
    Verdict {
        seed,
        outcome,
        compared_worker: Some("good".into()),
        total_wall_seconds: 1.0,
        bundle_key: Some("key".into()),
    }
}

pub fn create_verdict(seed: u64, outcome: Outcome) -> TaskResult {
    TaskResult::Verdict(Verdict { seed, outcome, compared_worker: None, total_wall_seconds: 0.5, bundle_key: None })
}

pub fn create_pass(seed: u64, worker: &str) -> TaskResult {
    create_verdict(seed, create_outcome(worker))
}

pub fn create_panic(seed: u64) -> TaskResult {
    TaskResult::Verdict(create_failure(seed, "a", FailureKind::Panic))
}

pub fn create_error(message: &str) -> TaskResult {
    TaskResult::Undecided(Vec::new(), Some(AttemptError::Failed(message.into())))
}

/// The key of the bundle is the name of the worker.
pub fn create_saved_execution(outcome: Outcome) -> Execution {
    Execution { bundle_key: Some(outcome.worker.clone()), ..Execution::new(outcome) }
}

pub fn create_provisional(outcome: Outcome) -> TaskResult {
    TaskResult::Undecided(vec![create_saved_execution(outcome)], None)
}

pub fn create_saved_failure(worker: &str, kind: FailureKind) -> TaskResult {
    create_provisional(create_failure(0, worker, kind).outcome)
}

/// Returns a further execution of `task`, of which each earlier hang is a prefix.
pub fn repeat_execution(task: &Task, outcome: Outcome) -> Execution {
    let hangs = task.get_executions().iter().filter(|execution| execution.is_hang());
    let generation = task.get_executions().len() as u32;
    Execution {
        generation,
        prefix_checks: hangs.map(|hang| PrefixCheck { other_hash: hang.outcome.trace_hash, is_prefix: true }).collect(),
        ..create_saved_execution(Outcome { wall_seconds: outcome.wall_seconds + f64::from(generation), ..outcome })
    }
}
