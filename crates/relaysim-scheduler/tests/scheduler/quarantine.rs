//! Workers with failed attempts or wrong results, and quarantines while other workers are lost.

use crate::fixture::*;
use relaysim_format::{FailureKind, Outcome, TraceHash, Verdict};
use relaysim_scheduler::*;

/// The name of a worker, and the trace hash of all its executions.
type Worker = (&'static str, u128);

const FAULTY: Worker = ("faulty", 9);
const RESTARTED: Worker = ("restarted", FAULTY.1);
const HEALTHY: [Worker; 2] = [("a", 1), ("b", 1)];

impl Fixture {
    /// Reports an execution as under `--verify all`. Returns whether the ledger accepted it.
    fn execute_lease(&self, (worker, hash): Worker, task: Task) -> bool {
        let outcome = Outcome { trace_hash: TraceHash(hash), ..create_outcome(worker) };
        let (seed, compared_worker) = (task.id.seed, Some(worker.into()));
        let result = match task.get_executions().first().filter(|_| !task.has_verdict()) {
            None => TaskResult::Undecided(vec![repeat_execution(&task, outcome)], None),
            Some(earlier) if earlier.outcome.trace_hash == outcome.trace_hash => {
                let outcome = earlier.outcome.clone();
                TaskResult::Verdict(Verdict {
                    seed,
                    outcome,
                    compared_worker,
                    total_wall_seconds: 1.0,
                    bundle_key: None,
                })
            }
            Some(earlier) => {
                let verdict = create_failure(seed, &earlier.outcome.worker, FailureKind::Nondeterminism);
                TaskResult::Verdict(Verdict { compared_worker, ..verdict })
            }
        };
        self.send_result(worker, task.id, result)
    }

    /// Returns the number of leases that `worker` got.
    fn execute_seeds(&self, worker: Worker, requested_lease_count: usize) -> usize {
        let leases = self.acquire_leases(worker.0, requested_lease_count);
        for lease in &leases {
            self.execute_lease(worker, lease.clone());
        }
        leases.len()
    }

    /// Alternates between `workers` until the campaign stops. Returns its passed and failed counts.
    fn finish_campaign(&self, campaign: &CampaignKey, workers: &[Worker]) -> (u64, u64) {
        let mut random = fastrand::Rng::with_seed(0);
        for _ in 0..10_000 {
            self.execute_seeds(*random.choice(workers).unwrap(), 3);
            let status = self.read_status(campaign);
            if !status.is_active() {
                return (status.campaign.passed_count, status.campaign.failed_count);
            }
        }
        panic!("the campaign is still active after 10,000 requests");
    }

    /// Lets `worker` pass `seed_count` seeds that are outside the sample of `--verify`.
    fn pass_unsampled_seeds(&self, (worker, hash): Worker, seed_count: usize) {
        for Task { id, .. } in self.acquire_leases(worker, seed_count) {
            let outcome = Outcome { trace_hash: TraceHash(hash), ..create_outcome(worker) };
            assert!(self.send_result(worker, id, create_verdict(id.seed, outcome)));
        }
    }

    /// Uses 10 seeds, on which both healthy workers contradict `worker`.
    fn contradict_worker(&self, worker: Worker) {
        assert_eq!(self.execute_seeds(worker, 10), 10);
        for worker in HEALTHY {
            self.execute_seeds(worker, 5);
        }
    }

    fn list_mismatch_seeds(&self, campaign: &CampaignKey) -> Vec<u64> {
        self.read_status(campaign).mismatches.iter().map(|mismatch| mismatch.seed).collect()
    }

    /// Uses 10 seeds. The faulty machine contradicts the healthy one under two names, and continues as `RESTARTED`.
    fn quarantine_healthy_worker(&self, campaign: &CampaignKey) {
        self.execute_seeds(HEALTHY[0], 10);
        self.execute_seeds(FAULTY, 5);
        self.execute_seeds(RESTARTED, 5);
        assert_eq!(self.list_quarantined_workers(campaign), [HEALTHY[0].0]);
    }

    fn list_quarantined_workers(&self, campaign: &CampaignKey) -> Vec<String> {
        self.read_status(campaign).quarantined_workers.into_iter().map(|row| row.worker).collect()
    }
}

#[test]
fn contradicted_worker_loses_its_leases_and_outcomes_and_stays_quarantined() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..30");
    let late_lease = fixture.acquire_leases(FAULTY.0, 1).remove(0);
    assert_eq!(fixture.execute_seeds(FAULTY, 29), 29);
    for worker in HEALTHY {
        fixture.execute_seeds(worker, 5);
    }
    assert!(!fixture.execute_lease(FAULTY, late_lease));
    fixture.advance_time(3, FAULTY.0);
    assert_eq!(fixture.execute_seeds(FAULTY, 1), 0);
    assert_eq!(fixture.finish_campaign(&campaign, &HEALTHY), (20, 10));
    assert_eq!(fixture.list_quarantined_workers(&campaign), [FAULTY.0]);
}

#[test]
fn worker_whose_execution_hung_verifies_that_of_the_only_other_one_after_a_quarantine() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..11");
    fixture.contradict_worker(FAULTY);
    assert_eq!(fixture.list_quarantined_workers(&campaign), [FAULTY.0]);
    fixture.send_result("a", fixture.acquire_leases("a", 1)[0].id, create_saved_failure("a", FailureKind::Hang));
    let task = fixture.acquire_leases("b", 1).remove(0);
    fixture.send_result("b", task.id, TaskResult::Undecided(vec![repeat_execution(&task, create_outcome("b"))], None));
    assert_eq!([fixture.acquire_seeds("b", 1), fixture.acquire_seeds("a", 1)], [vec![], vec![10]]);
}

#[test]
fn failure_of_a_contradicted_worker_is_kept_but_not_counted() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..11");
    fixture.execute_seeds(FAULTY, 10);
    fixture.acquire_leases(HEALTHY[0].0, 0);
    let id = fixture.acquire_leases(FAULTY.0, 1)[0].id;
    fixture.send_result(FAULTY.0, id, create_saved_failure(FAULTY.0, FailureKind::Panic));
    for worker in HEALTHY {
        fixture.execute_seeds(worker, 5);
    }
    assert_eq!(fixture.finish_campaign(&campaign, &HEALTHY), (1, 10));
    assert_eq!(fixture.read_state(&campaign), "finished");
    assert_eq!(fixture.read_status(&campaign).quarantined_workers[0].unconfirmed_failures[0].0, 10);
    assert!(fixture.has_finding(&campaign));
}

#[test]
fn one_contradicting_worker_causes_no_quarantine_and_does_not_verify_itself() {
    for workers in [[FAULTY, HEALTHY[0]], [HEALTHY[0], FAULTY]] {
        let fixture = Fixture::new(LONG_LEASES);
        let campaign = fixture.submit_sampled_seeds("0..30");
        for worker in workers {
            assert_eq!(fixture.execute_seeds(worker, 15), 15);
        }
        assert!(fixture.list_quarantined_workers(&campaign).is_empty());
        fixture.advance_time(3, FAULTY.0);
        assert_eq!(fixture.execute_seeds(FAULTY, 15), 15);
        assert_eq!(fixture.execute_seeds(FAULTY, 15), 0);

        fixture.execute_seeds(HEALTHY[1], 1);
        assert_eq!(fixture.finish_campaign(&campaign, &HEALTHY), (14, 16));
        assert_eq!(fixture.list_quarantined_workers(&campaign), [FAULTY.0]);
    }
}

#[test]
fn worker_with_mismatches_in_any_campaign_waits_for_lost_workers_before_it_verifies_itself() {
    for mismatch_count in [1, 10] {
        let fixture = Fixture::new(LONG_LEASES);
        fixture.submit_sampled_seeds(&format!("0..{mismatch_count}"));
        fixture.execute_seeds(FAULTY, mismatch_count);
        for worker in HEALTHY {
            fixture.execute_seeds(worker, 5);
        }
        fixture.submit_sampled_seeds("100");
        assert_eq!(fixture.execute_seeds(FAULTY, 1), 1);
        for (lease_duration_count, expected) in [(19, 0), (2, 1)] {
            fixture.advance_time(lease_duration_count, FAULTY.0);
            assert_eq!(fixture.execute_seeds(FAULTY, 1), expected);
        }
    }
}

#[test]
fn only_a_confirmed_result_resets_the_mismatch_count() {
    for is_confirmed in [false, true] {
        let fixture = Fixture::new(LONG_LEASES);
        let campaign = fixture.submit_sampled_seeds("0..30");
        for worker in HEALTHY {
            fixture.execute_seeds(FAULTY, 5);
            fixture.execute_seeds(worker, 5);
            if is_confirmed {
                fixture.execute_seeds((FAULTY.0, worker.1), 1);
                fixture.execute_seeds(worker, 1);
            } else if let Some(Task { id, .. }) = fixture.acquire_leases(FAULTY.0, 1).pop() {
                fixture.send_result(FAULTY.0, id, create_pass(id.seed, FAULTY.0));
            }
        }
        assert_eq!(fixture.list_quarantined_workers(&campaign).is_empty(), is_confirmed);
    }
}

#[test]
fn nondeterministic_test_keeps_half_of_the_workers() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..200");
    let workers = Vec::from_iter(["a", "b", "c", "d", "e", "f"].into_iter().zip(0..));
    assert_eq!(fixture.finish_campaign(&campaign, &workers), (0, 200));
    assert_eq!(fixture.list_quarantined_workers(&campaign).len(), 3);
}

#[test]
fn campaign_and_canary_wait_for_a_lost_worker_before_they_abort() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..30");
    fixture.submit_canary(&campaign);
    fixture.acquire_leases("paused", 0);
    fixture.fail_available_seeds(FAULTY.0);
    for (lease_duration_count, expected) in [(19, CampaignState::Active), (2, CampaignState::Aborted)] {
        fixture.advance_time(lease_duration_count, FAULTY.0);
        assert_eq!(fixture.acquire_seeds(FAULTY.0, 1), [0; 0]);
        assert_eq!(fixture.read_status(&campaign).campaign.state, expected);
    }
}

#[test]
fn unverified_passes_of_a_contradicted_worker_run_again() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..13");
    for (Task { id, .. }, hash) in fixture.acquire_leases(FAULTY.0, 3).into_iter().zip([9, 1, 9]) {
        let outcome = Outcome { trace_hash: TraceHash(hash), ..create_outcome(FAULTY.0) };
        fixture.send_result(FAULTY.0, id, create_verdict(id.seed, outcome));
    }
    fixture.execute_seeds(FAULTY, 10);
    for worker in HEALTHY {
        fixture.execute_seeds(worker, 5);
    }
    assert_eq!(fixture.finish_campaign(&campaign, &HEALTHY), (3, 10));
    let mismatchs = fixture.read_status(&campaign).mismatches;
    assert_eq!(Vec::from_iter(mismatchs.iter().map(|mismatch| mismatch.seed)), [0, 2]);
}

#[test]
fn restarts_of_one_machine_cause_no_quarantine_but_two_machines_do() {
    for (names, is_restart) in [(["node", "node~4567cdef"], true), (["node-0", "node-1"], false)] {
        let fixture = Fixture::new(LONG_LEASES);
        let campaign = fixture.submit_sampled_seeds("0..11");
        fixture.execute_seeds(HEALTHY[0], 10);
        for name in names {
            fixture.execute_seeds((name, FAULTY.1), 5);
        }
        assert_eq!(fixture.list_quarantined_workers(&campaign).is_empty(), is_restart, "{names:?}");
    }
}

#[test]
fn worker_that_is_alone_after_a_quarantine_does_not_verify_itself() {
    // The second name has a mismatch before that of the quarantine, or only that one. The third name has none.
    for (mismatch_count, last_name) in [(5, "restarted"), (1, "restarted"), (5, "restarted-again")] {
        let fixture = Fixture::new(LONG_LEASES);
        let campaign = fixture.submit_sampled_seeds("0..11");
        fixture.execute_seeds(HEALTHY[0], 10);
        fixture.execute_seeds(FAULTY, 10 - mismatch_count);
        fixture.execute_seeds(("restarted", FAULTY.1), mismatch_count);
        assert_eq!(fixture.list_quarantined_workers(&campaign), [HEALTHY[0].0]);
        let worker = (last_name, FAULTY.1);
        fixture.advance_time(2, last_name);
        assert_eq!(fixture.execute_seeds(worker, 1), 1);
        for (lease_duration_count, expected) in [(1, "active"), (20, "aborted")] {
            fixture.advance_time(lease_duration_count, last_name);
            assert_eq!(fixture.execute_seeds(worker, 1), 0, "{mismatch_count} {last_name}");
            assert_eq!(fixture.read_state(&campaign), expected);
        }
    }
}

#[test]
fn worker_does_not_verify_itself_after_a_quarantine_although_the_other_fails_on_the_seed() {
    let fixture = Fixture::new(LeasePolicy { max_attempt_count: 5, ..LONG_LEASES });
    let campaign = fixture.submit_sampled_seeds("0..11");
    fixture.quarantine_healthy_worker(&campaign);
    assert_eq!(fixture.execute_seeds(RESTARTED, 1), 1);
    for attempt_index in 0..5 {
        assert_eq!(fixture.execute_seeds(RESTARTED, 1), 0, "attempt {attempt_index}");
        let id = fixture.acquire_leases(FAULTY.0, 1)[0].id;
        fixture.send_result(FAULTY.0, id, create_error("no space"));
    }
    let status = fixture.read_status(&campaign);
    assert_eq!((status.campaign.passed_count, status.abandoned_seeds[0].seed), (0, 10));
}

#[test]
fn worker_does_not_verify_itself_for_a_campaign_that_shares_verdicts_with_a_quarantine() {
    let fixture = Fixture::new(LONG_LEASES);
    let first = fixture.submit_sampled_seeds("0..12");
    fixture.quarantine_healthy_worker(&first);
    fixture.advance_time(2, RESTARTED.0);
    let second = fixture.submit_sampled_seeds("11..13");
    assert_eq!(first.set_id, second.set_id);
    for _ in 0..10 {
        fixture.execute_seeds(RESTARTED, 5);
        fixture.advance_time(1, RESTARTED.0);
    }
    for campaign in [&first, &second] {
        assert_eq!(fixture.read_status(campaign).campaign.passed_count, 0);
    }
    fixture.advance_time(11, RESTARTED.0);
    assert_eq!([&first, &second].map(|campaign| fixture.read_state(campaign)), ["aborted"; 2]);
    // The quarantine ends with its campaigns, after which the only worker verifies itself as on any farm.
    assert_eq!(fixture.finish_campaign(&fixture.submit_sampled_seeds("11..13"), &[RESTARTED]), (2, 0));
}

#[test]
#[should_panic(expected = "KNOWN BUG renamed-faulty-worker:")]
fn unsampled_pass_of_a_renamed_faulty_worker_is_contradicted() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..11");
    fixture.pass_unsampled_seeds(FAULTY, 1);
    fixture.quarantine_healthy_worker(&campaign);
    assert_eq!(fixture.finish_campaign(&campaign, &[HEALTHY[0], RESTARTED]), (1, 10));
    let seeds = fixture.list_mismatch_seeds(&campaign);
    assert!(seeds == [0], "KNOWN BUG renamed-faulty-worker: the wrong pass of seed 0 stands");
}

#[test]
fn successor_of_a_quarantined_worker_is_quarantined_too() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..21");
    fixture.contradict_worker(FAULTY);
    fixture.advance_time(2, HEALTHY[0].0);
    fixture.acquire_leases(HEALTHY[1].0, 0);
    fixture.pass_unsampled_seeds(RESTARTED, 1);
    fixture.contradict_worker(RESTARTED);
    assert_eq!(fixture.list_quarantined_workers(&campaign), [FAULTY.0, RESTARTED.0]);
    fixture.finish_campaign(&campaign, &HEALTHY);
    assert_eq!(fixture.list_mismatch_seeds(&campaign), [10]);
}

#[test]
fn passes_from_before_the_restart_of_a_contradicted_worker_run_again() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..12");
    fixture.pass_unsampled_seeds(FAULTY, 2);
    fixture.contradict_worker(("faulty~0123abcd", FAULTY.1));
    fixture.finish_campaign(&campaign, &HEALTHY);
    assert_eq!(fixture.list_mismatch_seeds(&campaign), [0, 1]);
}

#[test]
fn audit_goes_neither_to_the_audited_worker_nor_to_its_restart() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..12");
    fixture.pass_unsampled_seeds(FAULTY, 2);
    fixture.contradict_worker(FAULTY);
    // This ends the quarantine.
    fixture.submit_sampled_seeds("0..12");
    for name in [FAULTY.0, "faulty~0123abcd"] {
        assert_eq!(fixture.acquire_seeds(name, 2), [0; 0]);
    }
    fixture.finish_campaign(&campaign, &HEALTHY);
    assert_eq!(fixture.list_mismatch_seeds(&campaign), [0, 1]);
}

#[test]
fn quarantined_worker_passes_no_seed_for_an_overlapping_campaign() {
    let fixture = Fixture::new(LONG_LEASES);
    let first = fixture.submit_sampled_seeds("0..14");
    fixture.contradict_worker(FAULTY);
    fixture.submit_sampled_seeds("12..15");
    assert_eq!(fixture.acquire_seeds(FAULTY.0, 3), [0; 0]);
    assert_eq!(fixture.finish_campaign(&first, &HEALTHY), (4, 10));
}

#[test]
fn overlapping_campaign_completes_the_audits_of_a_cancelled_one() {
    for is_cancelled_first in [true, false] {
        let fixture = Fixture::new(LONG_LEASES);
        let first = fixture.submit_sampled_seeds("0..12");
        fixture.pass_unsampled_seeds(FAULTY, 2);
        fixture.contradict_worker(FAULTY);
        if is_cancelled_first {
            fixture.cancel_campaign(&first);
        }
        let second = fixture.submit_sampled_seeds("1..13");
        fixture.cancel_campaign(&first);
        fixture.finish_campaign(&second, &HEALTHY);
        assert_eq!(fixture.list_mismatch_seeds(&first), [1]);
        fixture.finish_campaign(&fixture.submit_sampled_seeds("0..12"), &HEALTHY);
        assert_eq!(fixture.list_mismatch_seeds(&first), [0, 1]);
    }
}

#[test]
fn uploads_that_a_shutdown_cancels_cause_no_quarantine() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..11");
    let execution = Execution::new(create_failure(0, "a", FailureKind::Panic).outcome);
    let result = TaskResult::Undecided(vec![execution], Some(AttemptError::Failed("the upload was cancelled".into())));
    let results = fixture.acquire_leases("a", 10).iter().map(|task| (task.id, result.clone())).collect();
    fixture.send_request(ExchangeRequest { is_exiting: true, ..fixture.create_request("a", 0, results) });
    assert!(fixture.list_quarantined_workers(&campaign).is_empty());
    assert!(fixture.has_finding(&campaign));
}

#[test]
fn failing_workers_are_quarantined_and_use_up_no_attempts() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("0..100");
    fixture.acquire_leases("good", 0);
    let failing_workers = ["a", "b", "c", "d"];
    for worker in failing_workers.iter().cycle().take(100) {
        for lease in fixture.acquire_leases(worker, 1) {
            fixture.send_result(worker, lease.id, create_error("no space"));
        }
    }
    assert_eq!(fixture.pass_available_seeds("good").len(), 100);
    let status = fixture.read_status(&campaign);
    assert_eq!(Vec::from_iter(status.quarantined_workers.iter().map(|row| &row.worker)), failing_workers);
}

#[test]
fn build_that_fails_everywhere_stops_only_its_own_campaign() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("0..1000");
    fixture.fail_available_seeds("a");
    assert_eq!(fixture.read_status(&campaign).campaign.state, CampaignState::Aborted);
    fixture.submit_seeds("5000");
    assert_eq!(fixture.pass_available_seeds("a"), [5000]);
    fixture.submit_seeds("0..1000");
    assert_eq!(fixture.pass_available_seeds("a").len(), 1000);
}

#[test]
fn seeds_that_fail_everywhere_quarantine_no_worker() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.submit_seeds("100");
    fixture.pass_available_seeds("b");
    let campaign = fixture.submit_seeds("0..60");
    for Task { id, .. } in fixture.acquire_leases("a", 60) {
        let result = if id.seed % 5 == 0 { create_error("no memory") } else { create_pass(id.seed, "a") };
        fixture.send_result("a", id, result);
    }
    fixture.fail_available_seeds("b");
    assert_eq!(fixture.read_status(&campaign).quarantined_workers, []);
}

/// Quarantines `FAULTY`, after it has failed seed 10 and `replay` has been reported for that seed.
fn quarantine_worker_with_failure(replay: Option<Execution>) -> (Fixture, CampaignKey) {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("0..11");
    fixture.execute_seeds(FAULTY, 10);
    fixture.acquire_leases(HEALTHY[0].0, 0);
    let id = fixture.acquire_leases(FAULTY.0, 1)[0].id;
    let failure = create_saved_execution(create_failure(10, FAULTY.0, FailureKind::Panic).outcome);
    fixture.send_result(FAULTY.0, id, TaskResult::Undecided([failure].into_iter().chain(replay).collect(), None));
    for worker in HEALTHY {
        fixture.execute_seeds(worker, 5);
    }
    assert_eq!(fixture.list_quarantined_workers(&campaign), [FAULTY.0]);
    (fixture, campaign)
}

fn create_passing_replay() -> Execution {
    Execution { replayed_machine: Some(FAULTY.0.into()), generation: 1, ..create_saved_execution(create_outcome("c")) }
}

#[test]
fn replay_of_a_contradicted_workers_schedule_does_not_count() {
    let (fixture, _) = quarantine_worker_with_failure(Some(create_passing_replay()));
    let task = fixture.acquire_leases("a", 1).remove(0);
    assert_eq!((task.id.seed, task.get_executions()), (10, &[][..]));
}

#[test]
fn replay_alone_does_not_pass_a_seed() {
    let executions = [create_passing_replay()];
    assert!(matches!(resolve_seed(&executions, Requirement::ConfirmFailure), Resolution::Execute(_)));
}

#[test]
fn excluded_failure_outlasts_its_quarantine() {
    let (fixture, campaign) = quarantine_worker_with_failure(None);
    fixture.finish_campaign(&campaign, &HEALTHY);
    for _ in 0..2 {
        assert_eq!(fixture.submit_sampled_seeds("0..11").id, campaign.id);
        assert!(fixture.list_quarantined_workers(&campaign).is_empty());
        assert!(fixture.ledger.borrow().read_result_set(campaign.set_id).unwrap().has_unconfirmed_failure());
    }
}

#[test]
fn rejected_mismatch_with_one_shard_is_kept() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.submit_sampled_seeds("0");
    let [first_id, second_id] = ["a", "b"].map(|worker| fixture.acquire_leases(worker, 1)[0].id);
    for (worker, id) in [("a", first_id), ("b", second_id)] {
        fixture.send_result(worker, id, create_provisional(create_outcome(worker)));
    }
    let mut verdict = create_failure(0, "b", FailureKind::Nondeterminism);
    verdict.outcome.one_shard_hash = Some(TraceHash(7));
    assert!(!fixture.send_result("b", second_id, TaskResult::Verdict(verdict)));
    let task = ["a", "b"].iter().flat_map(|worker| fixture.acquire_leases(worker, 1)).next().unwrap();
    assert!(matches!(resolve_seed(task.get_executions(), task.get_requirement()), Resolution::Mismatch(_)));
}

/// Submits seeds with 4 shards. The worker `small` has 2 cores, and all others have 100.
fn submit_sharded_seeds(fixture: &Fixture, seeds: &str) {
    fixture.descriptions.borrow_mut().insert("small".into(), WorkerDescription { core_count: 2, ..Default::default() });
    fixture.acquire_leases(FAULTY.0, 0);
    fixture.submit_campaign(1, seeds, |options, _| {
        (options.shard_count, options.verification_rate) = (4, "all".parse().ok());
    });
    assert!(fixture.acquire_leases("small", 2).is_empty());
}

#[test]
fn sharded_seed_does_not_wait_for_a_quarantined_larger_worker() {
    let fixture = Fixture::new(LONG_LEASES);
    submit_sharded_seeds(&fixture, "0..20");
    for task in fixture.acquire_leases(FAULTY.0, 40) {
        fixture.send_result(FAULTY.0, task.id, create_error("no space"));
    }
    assert_eq!(fixture.acquire_seeds("small", 2), [0]);
}

#[test]
fn smaller_worker_verifies_a_sharded_seed_if_the_only_larger_one_must_not() {
    let fixture = Fixture::new(LONG_LEASES);
    submit_sharded_seeds(&fixture, "0..11");
    assert_eq!(fixture.execute_seeds(FAULTY, 40), 10);
    HEALTHY.into_iter().for_each(|worker| assert_eq!(fixture.execute_seeds(worker, 20), 5));
    assert!(fixture.acquire_leases("small", 2).is_empty());
    fixture.send_request(ExchangeRequest { is_exiting: true, ..fixture.create_request("b", 0, Vec::new()) });
    assert_eq!(fixture.execute_seeds(HEALTHY[0], 4), 1);
    assert!(fixture.acquire_leases("a", 4).is_empty());
    assert_eq!(fixture.acquire_seeds("small", 2), [10]);
}

#[test]
fn failing_larger_worker_does_not_use_up_the_attempts_of_a_sharded_seed() {
    let fixture = Fixture::new(LONG_LEASES);
    submit_sharded_seeds(&fixture, "7");
    fixture.send_result(FAULTY.0, fixture.acquire_leases(FAULTY.0, 4)[0].id, create_error("no space"));
    assert!(fixture.acquire_leases(FAULTY.0, 4).is_empty());
    assert_eq!(fixture.acquire_seeds("small", 2), [7]);
}

/// The checker allows a quarantine after nine seeds in exactly this case.
#[test]
fn seed_counts_against_a_worker_again_only_after_it_was_reopened() {
    for is_reopened in [false, true] {
        let fixture = Fixture::new(LeasePolicy { max_attempt_count: 10, ..LONG_LEASES });
        let campaign = fixture.submit_seeds("0..9");
        for task in fixture.acquire_leases("broken", 9) {
            fixture.send_result("broken", task.id, create_error("no space"));
        }
        if is_reopened {
            let id = fixture.acquire_leases("a", 1)[0].id;
            assert!(fixture.send_result("a", id, create_pass(0, "a")));
            assert!(!fixture.send_result("slow", id, create_saved_failure("slow", FailureKind::Hang)));
        }
        let task = fixture.acquire_leases("broken", 1).remove(0);
        assert_eq!((task.id.seed, task.has_verdict()), (0, is_reopened));
        assert!(fixture.list_quarantined_workers(&campaign).is_empty());
        fixture.send_result("broken", task.id, create_error("no space"));
        assert_eq!(fixture.list_quarantined_workers(&campaign).len(), usize::from(is_reopened));
    }
}

#[test]
fn third_execution_that_others_confirm_ends_a_streak_of_mismatches() {
    for (verdict_worker, expected_count) in [(FAULTY.0, 0), (HEALTHY[1].0, 1)] {
        let fixture = Fixture::new(LONG_LEASES);
        let campaign = fixture.submit_sampled_seeds("0..20");
        let record_mismatch = |index: usize| {
            assert_eq!([HEALTHY[index % 2], FAULTY].map(|worker| fixture.execute_seeds(worker, 1)), [1, 1]);
        };
        (0..9).for_each(record_mismatch);
        for (worker, _) in HEALTHY {
            let id = fixture.acquire_leases(worker, 1)[0].id;
            fixture.send_result(worker, id, create_provisional(create_outcome(worker)));
        }
        let task = fixture.acquire_leases(FAULTY.0, 1).remove(0);
        assert_eq!(task.get_executions().len(), 2);
        assert!(fixture.send_result(FAULTY.0, task.id, create_pass(task.id.seed, verdict_worker)));
        record_mismatch(9);
        assert_eq!(fixture.read_status(&campaign).quarantined_workers.len(), expected_count);
    }
}
