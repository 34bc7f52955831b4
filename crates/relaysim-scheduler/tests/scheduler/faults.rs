//! Whole campaigns of [`WorkerState`]s in virtual time, with lost and repeated messages, pauses and restarts.

use crate::fixture::{create_failure, create_outcome, create_set_options};
use relaysim_format::{FailureKind, Outcome, TraceHash, Verdict};
use relaysim_runner::verdict_policy::describe_nondeterminism;
use relaysim_scheduler::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const SET_ID: ResultSetId = ResultSetId(1);
const POLICY: LeasePolicy = LeasePolicy {
    lease_duration: Duration::from_secs(3),
    max_attempt_count: 50,
    retry_delay: Duration::from_millis(1),
};
const STEP: Duration = Duration::from_millis(10);

fn is_failing_seed(seed: u64) -> bool {
    seed % 41 == 7
}

struct Process {
    state: WorkerState,
    running_tasks: Vec<(Duration, Task)>,
    request: Option<ExchangeRequest>,
    resume_time: Duration,
}

struct Farm {
    ledger: MemoryLedger,
    random: fastrand::Rng,
    now: Duration,
    fault_rate: f64,
    /// The probability that an execution has a result that no other one has.
    divergence_rate: f64,
    delayed_requests: Vec<ExchangeRequest>,
    /// The hashes of the completed executions that have reached the ledger, by seed.
    reported_hashes: BTreeMap<u64, BTreeSet<u128>>,
    execution_count: u64,
}

impl Farm {
    fn has_fault(&mut self, factor: f64) -> bool {
        f64::from(self.random.u32(..)) / f64::from(u32::MAX) < factor * self.fault_rate
    }

    fn start_process(&mut self, index: usize) -> Process {
        let (name, session_id, core_count) = (format!("w{index}"), self.random.u32(..), 1 + index as u32 % 3);
        let state = WorkerState::new(WorkerDescription { name, session_id, core_count, ..Default::default() });
        Process { state, running_tasks: Vec::new(), request: None, resume_time: Duration::ZERO }
    }

    fn execute_seed(&mut self, task: &Task, worker: &str) -> Execution {
        let seed = task.id.seed;
        let kind = if self.has_fault(1.0) {
            Some(FailureKind::Hang)
        } else {
            is_failing_seed(seed).then_some(FailureKind::Panic)
        };
        let mut outcome = kind.map_or(create_outcome(worker), |kind| create_failure(seed, worker, kind).outcome);
        let is_divergent = f64::from(self.random.u16(..)) < self.divergence_rate * 65536.0;
        if kind != Some(FailureKind::Hang) {
            outcome.trace_hash =
                TraceHash(if is_divergent { self.random.u128(1 << 64..) } else { u128::from(seed) + 100 });
        }
        self.execution_count += 1;
        let mut execution = crate::fixture::repeat_execution(task, outcome);
        execution.outcome.wall_seconds = (20_000 + self.execution_count % 997) as f64 / 1e6;
        execution
    }

    /// Does what a worker's attempt does, apart from the bundles.
    fn compute_result(&mut self, task: &Task, worker: &str) -> TaskResult {
        if self.has_fault(0.2) {
            return TaskResult::Undecided(Vec::new(), Some(AttemptError::Failed("killed".into())));
        }
        let (seed, mut executions, mut new_executions) = (task.id.seed, task.get_executions().to_vec(), Vec::new());
        if task.has_verdict() || matches!(resolve_seed(&executions, task.get_requirement()), Resolution::Execute(_)) {
            new_executions.push(self.execute_seed(task, worker));
            executions.extend_from_slice(&new_executions);
        }
        let (outcome, other) = match resolve_seed(&executions, task.get_requirement()) {
            Resolution::Verdict { execution, confirmation } if !task.has_verdict() => {
                (execution.outcome.clone(), confirmation)
            }
            Resolution::Mismatch([first, second]) if new_executions.is_empty() => {
                let failure = Some(describe_nondeterminism(&first.outcome, &second.outcome));
                (Outcome { failure, ..first.outcome.clone() }, Some(second))
            }
            _ => return TaskResult::Undecided(new_executions, None),
        };
        let (compared_worker, bundle_key) = (other.map(|other| other.outcome.worker.clone()), None);
        TaskResult::Verdict(Verdict { seed, outcome, compared_worker, total_wall_seconds: 0.0, bundle_key })
    }

    fn commit_request(&mut self, request: &ExchangeRequest) -> ExchangeResponse {
        for report in &request.reports {
            let verdicts = report.batch.iter().flat_map(|batch| batch.decode_verdicts().unwrap());
            let executions = verdicts.map(|verdict| (verdict.seed, Execution::from_rejected_verdict(verdict)));
            for (seed, execution) in
                executions.chain(report.executions.clone()).filter(|(_, execution)| !execution.is_hang())
            {
                self.reported_hashes.entry(seed).or_default().insert(execution.outcome.trace_hash.0);
            }
        }
        self.ledger.exchange_leases(self.now.as_millis() as i64, vec![request.clone()]).remove(0)
    }

    fn step_process(&mut self, process: &mut Process) {
        for (_, task) in Vec::from_iter(process.running_tasks.extract_if(.., |(end_time, _)| *end_time <= self.now)) {
            let result = self.compute_result(&task, process.state.name());
            process.state.record_result(task.id, result, self.now);
        }
        if let Some(request) = process.request.take() {
            // The request is lost, delayed, or committed without a response.
            let response =
                (!self.has_fault(5.0)).then(|| self.commit_request(&request)).filter(|_| !self.has_fault(5.0));
            let Some(response) = response else {
                self.delayed_requests.push(request.clone());
                return process.request = Some(request);
            };
            for id in process.state.apply_response(response, self.now) {
                process.running_tasks.retain(|(_, task)| task.id != id);
                process.state.record_result(id, TaskResult::Undecided(Vec::new(), None), self.now);
            }
        }
        while let Some(task) = process.state.take_task(self.now) {
            process.running_tasks.push((self.now + 2 * STEP, task));
        }
        if process.state.compute_exchange_time() <= self.now {
            process.request = Some(process.state.create_request(BTreeSet::new(), false, self.now));
        }
    }

    /// Runs two overlapping campaigns of `seed_count` seeds in all, until both have ended.
    fn run_campaigns(random_seed: u64, seed_count: u64, fault_rate: f64, divergence_rate: f64) -> Self {
        let (now, delayed_requests, reported_hashes, execution_count) = Default::default();
        let (ledger, random) = (MemoryLedger::new(POLICY, random_seed), fastrand::Rng::with_seed(random_seed));
        let mut farm = Self {
            ledger,
            random,
            now,
            fault_rate,
            divergence_rate,
            delayed_requests,
            reported_hashes,
            execution_count,
        };
        let options = ResultSetOptions { verification_rate: "10%".parse().ok(), ..create_set_options(SET_ID) };
        for (id, seeds) in [(1, 0..seed_count * 2 / 3), (2, seed_count / 3..seed_count)] {
            let campaign =
                (CampaignId(id), CampaignOptions::new(CampaignId(id), format!("{seeds:?}").parse().unwrap()));
            farm.ledger.start_campaign(0, (SET_ID, options.clone()), campaign);
        }
        let mut processes = Vec::from_iter((0..4).map(|index| farm.start_process(index)));
        while farm.ledger.scheduler().get_result_set(SET_ID).is_some() {
            farm.now += STEP;
            assert!(farm.now < Duration::from_mins(10), "seed {random_seed}: {:#?}", farm.ledger.scheduler());
            for (index, process) in processes.iter_mut().enumerate() {
                if farm.has_fault(0.1) {
                    *process = farm.start_process(index);
                } else if farm.has_fault(0.2) {
                    process.resume_time = farm.now + STEP * farm.random.u32(..800);
                } else if process.resume_time <= farm.now {
                    farm.step_process(process);
                }
            }
            if farm.has_fault(2.0) {
                farm.ledger.restart_coordinator(farm.random.u64(..));
                farm.delayed_requests.pop().map(|request| farm.commit_request(&request));
            }
        }
        farm
    }

    fn check_verdicts(&self, seed_count: u64) {
        let verdicts = self.ledger.list_verdicts(SET_ID);
        assert!(itertools::sorted(verdicts.iter().map(|verdict| verdict.seed)).eq(0..seed_count));
        for (id, seeds) in [(1, 0..seed_count * 2 / 3), (2, seed_count / 3..seed_count)] {
            let (campaign, status) = self.ledger.read_campaign(SET_ID, CampaignId(id)).unwrap();
            let failures =
                verdicts.iter().filter(|verdict| seeds.contains(&verdict.seed) && verdict.outcome.failure.is_some());
            assert_eq!((campaign.state, campaign.failed_count), (CampaignState::Finished, failures.count() as u64));
            assert_eq!(
                (campaign.passed_count + campaign.failed_count, status),
                (seeds.count() as u64, Default::default())
            );
        }
        let options = self.ledger.read_result_set(SET_ID).unwrap().options().clone();
        for verdict @ Verdict { seed, outcome, .. } in &verdicts {
            let (hashes, kind) =
                (self.reported_hashes.get(seed).cloned().unwrap_or_default(), outcome.get_failure_kind());
            if kind == Some(FailureKind::Nondeterminism) || self.ledger.mismatches.contains_key(&(SET_ID, *seed)) {
                assert!(hashes.len() > 1 || kind == Some(FailureKind::Hang), "a phantom mismatch: {verdict:?}");
            } else if kind == Some(FailureKind::Hang) {
                assert!(hashes.is_empty(), "a hang overruled a completed execution: {verdict:?}");
            } else {
                assert_eq!(hashes, [outcome.trace_hash.0].into(), "a dropped mismatch: {verdict:?}");
                assert_eq!(kind.is_some(), is_failing_seed(*seed));
                let needs_confirmation = kind.is_some() || options.get_requirement(*seed) == Requirement::ConfirmAll;
                assert!(verdict.is_verified() || !needs_confirmation, "{verdict:?}");
            }
        }
    }
}

#[test]
fn cores_stay_busy_and_no_seed_runs_needlessly() {
    let farm = Farm::run_campaigns(0, 6000, 0.0, 0.0);
    farm.check_verdicts(6000);
    let verified_count =
        farm.ledger.list_verdicts(SET_ID).iter().filter(|verdict| verdict.is_verified()).count() as u64;
    assert!(farm.execution_count <= 6000 + verified_count + 5, "{} executions", farm.execution_count);
    let core_time = 2 * STEP * farm.execution_count as u32 / 7;
    assert!(core_time.as_secs_f64() > 0.95 * farm.now.as_secs_f64(), "{core_time:?} of {:?}", farm.now);
}

#[test]
fn faults_lose_no_verdict_failure_or_mismatch() {
    let seed_count = std::env::var("RELAYSIM_TEST_SEED_COUNT").map_or(12, |count| count.parse().unwrap());
    for random_seed in 0..seed_count {
        Farm::run_campaigns(random_seed, 600, 0.02, [0.0, 0.05][random_seed as usize % 2]).check_verdicts(600);
    }
}
