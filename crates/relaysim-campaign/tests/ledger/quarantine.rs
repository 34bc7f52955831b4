//! Workers with wrong results, and quarantines while other workers are lost.

use super::farm::create_failure;
use super::*;
use relaysim_campaign::SubmissionState;
use relaysim_format::FailureKind;

/// The name of a worker, and the trace hash of all its executions.
type Worker = (&'static str, u128);

const FAULTY: Worker = ("faulty", 9);
const RESTARTED: Worker = ("restarted", FAULTY.1);
const HEALTHY: [Worker; 2] = [("a", 1), ("b", 1)];

impl Fixture {
    /// Reports an execution as under `--verify all`. Returns whether the ledger accepted it.
    async fn execute_lease(&self, (worker, hash): Worker, lease: Lease) -> bool {
        let outcome = Outcome { trace_hash: TraceHash(hash), ..create_outcome(worker) };
        let seed = lease.id.seed;
        let result = match lease.provisional_outcome.map(|earlier| earlier.outcome) {
            None => create_provisional(outcome),
            Some(earlier) if earlier.trace_hash == outcome.trace_hash => {
                let compared_worker = Some(earlier.worker);
                AttemptResult::Verdict(Verdict {
                    seed,
                    outcome,
                    compared_worker,
                    total_wall_seconds: 1.0,
                    bundle_key: None,
                })
            }
            Some(earlier) => {
                let verdict = create_failure(seed, &earlier.worker, FailureKind::Nondeterminism);
                AttemptResult::Verdict(Verdict { compared_worker: Some(worker.into()), ..verdict })
            }
        };
        self.send_result(worker, lease.id, result).await
    }

    /// Returns the number of leases that `worker` got.
    async fn execute_seeds(&self, worker: Worker, requested_lease_count: usize) -> usize {
        let leases = self.acquire_leases(worker.0, requested_lease_count).await;
        for lease in &leases {
            self.execute_lease(worker, lease.clone()).await;
        }
        leases.len()
    }

    /// Alternates between `workers` until the submission stops. Returns its passed and failed counts.
    async fn finish_submission(&self, submission: &Submission, workers: &[Worker]) -> (u64, u64) {
        let mut random = fastrand::Rng::with_seed(0);
        for _ in 0..10_000 {
            self.execute_seeds(*random.choice(workers).unwrap(), 3).await;
            let progress = self.read_status(submission).await.progress;
            if !progress.is_active() {
                return (progress.passed_count, progress.failed_count);
            }
        }
        panic!("the submission is still active after 10,000 requests");
    }

    /// Only `live_worker` sends heartbeats meanwhile.
    pub(super) async fn advance_time(&self, lease_duration_count: usize, live_worker: &str) {
        for _ in 0..3 * lease_duration_count {
            self.step_clock(LONG_LEASES.lease_duration.as_millis() as i64 / 3).await;
            self.acquire_leases(live_worker, 0).await;
        }
    }

    /// Lets `worker` pass `seed_count` seeds that are outside the sample of `--verify`.
    async fn pass_unsampled_seeds(&self, (worker, hash): Worker, seed_count: usize) {
        for Lease { id, .. } in self.acquire_leases(worker, seed_count).await {
            let outcome = Outcome { trace_hash: TraceHash(hash), ..create_outcome(worker) };
            assert!(self.send_result(worker, id, create_verdict(id.seed, outcome)).await);
        }
    }

    /// Uses 10 seeds, on which both healthy workers contradict `worker`.
    async fn contradict_worker(&self, worker: Worker) {
        assert_eq!(self.execute_seeds(worker, 10).await, 10);
        for worker in HEALTHY {
            self.execute_seeds(worker, 5).await;
        }
    }

    async fn list_conflict_seeds(&self, submission: &Submission) -> Vec<u64> {
        self.read_status(submission).await.verdict_conflicts.iter().map(|conflict| conflict.seed).collect()
    }

    /// Uses 10 seeds. The faulty machine contradicts the healthy one under two names, and continues as `RESTARTED`.
    async fn quarantine_healthy_worker(&self, submission: &Submission) {
        self.execute_seeds(HEALTHY[0], 10).await;
        self.execute_seeds(FAULTY, 5).await;
        self.execute_seeds(RESTARTED, 5).await;
        assert_eq!(self.list_quarantined_workers(submission).await, [HEALTHY[0].0]);
    }

    async fn list_quarantined_workers(&self, submission: &Submission) -> Vec<String> {
        self.read_status(submission).await.quarantined_workers.into_iter().map(|row| row.worker).collect()
    }
}

#[tokio::test]
async fn contradicted_worker_loses_its_leases_and_outcomes_and_stays_quarantined() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..30").await;
    let late_lease = fixture.acquire_leases(FAULTY.0, 1).await.remove(0);
    assert_eq!(fixture.execute_seeds(FAULTY, 29).await, 29);
    for worker in HEALTHY {
        fixture.execute_seeds(worker, 5).await;
    }
    assert!(!fixture.execute_lease(FAULTY, late_lease).await);
    fixture.advance_time(3, FAULTY.0).await;
    assert_eq!(fixture.execute_seeds(FAULTY, 1).await, 0);
    assert_eq!(fixture.finish_submission(&submission, &HEALTHY).await, (20, 10));
    assert_eq!(fixture.list_quarantined_workers(&submission).await, [FAULTY.0]);
}

#[tokio::test]
async fn failure_of_a_contradicted_worker_is_kept_but_not_counted() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..11").await;
    fixture.execute_seeds(FAULTY, 10).await;
    fixture.acquire_leases(HEALTHY[0].0, 0).await;
    let id = fixture.acquire_leases(FAULTY.0, 1).await[0].id;
    fixture.send_result(FAULTY.0, id, super::executions::create_saved_failure(FAULTY.0, FailureKind::Panic)).await;
    for worker in HEALTHY {
        fixture.execute_seeds(worker, 5).await;
    }
    assert_eq!(fixture.finish_submission(&submission, &HEALTHY).await, (1, 10));
    assert_eq!(fixture.read_state(&submission).await, "finished");
    assert_eq!(fixture.read_status(&submission).await.quarantined_workers[0].unconfirmed_failures[0].0, 10);
    assert!(fixture.survives_pruning().await);
}

#[tokio::test]
async fn one_contradicting_worker_causes_no_quarantine_and_does_not_verify_itself() {
    for workers in [[FAULTY, HEALTHY[0]], [HEALTHY[0], FAULTY]] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let submission = fixture.submit_seeds("0..30").await;
        for worker in workers {
            assert_eq!(fixture.execute_seeds(worker, 15).await, 15);
        }
        assert!(fixture.list_quarantined_workers(&submission).await.is_empty());
        fixture.advance_time(3, FAULTY.0).await;
        assert_eq!(fixture.execute_seeds(FAULTY, 15).await, 15);
        assert_eq!(fixture.execute_seeds(FAULTY, 15).await, 0);

        fixture.execute_seeds(HEALTHY[1], 1).await;
        assert_eq!(fixture.finish_submission(&submission, &HEALTHY).await, (14, 16));
        assert_eq!(fixture.list_quarantined_workers(&submission).await, [FAULTY.0]);
    }
}

#[tokio::test]
async fn worker_with_mismatches_in_any_submission_waits_for_lost_workers_before_it_verifies_itself() {
    for mismatch_count in [1, 10] {
        let fixture = Fixture::new(LONG_LEASES).await;
        fixture.submit_seeds(&format!("0..{mismatch_count}")).await;
        fixture.execute_seeds(FAULTY, mismatch_count).await;
        for worker in HEALTHY {
            fixture.execute_seeds(worker, 5).await;
        }
        fixture.submit_seeds("100").await;
        assert_eq!(fixture.execute_seeds(FAULTY, 1).await, 1);
        for (lease_duration_count, expected) in [(19, 0), (2, 1)] {
            fixture.advance_time(lease_duration_count, FAULTY.0).await;
            assert_eq!(fixture.execute_seeds(FAULTY, 1).await, expected);
        }
    }
}

#[tokio::test]
async fn only_a_confirmed_result_resets_the_mismatch_count() {
    for is_confirmed in [false, true] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let submission = fixture.submit_seeds("0..30").await;
        for worker in HEALTHY {
            fixture.execute_seeds(FAULTY, 5).await;
            fixture.execute_seeds(worker, 5).await;
            if is_confirmed {
                fixture.execute_seeds((FAULTY.0, worker.1), 1).await;
                fixture.execute_seeds(worker, 1).await;
            } else if let Some(Lease { id, .. }) = fixture.acquire_leases(FAULTY.0, 1).await.pop() {
                fixture.send_result(FAULTY.0, id, create_pass(id.seed, FAULTY.0)).await;
            }
        }
        assert_eq!(fixture.list_quarantined_workers(&submission).await.is_empty(), is_confirmed);
    }
}

#[tokio::test]
async fn nondeterministic_test_keeps_half_of_the_workers() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..200").await;
    let workers = Vec::from_iter(["a", "b", "c", "d", "e", "f"].into_iter().zip(0..));
    assert_eq!(fixture.finish_submission(&submission, &workers).await, (0, 200));
    assert_eq!(fixture.list_quarantined_workers(&submission).await.len(), 3);
    fixture.prune_campaigns(RetentionPolicy::default()).await;
    assert_eq!(fixture.ledger.list_submissions(1).await.unwrap(), []);
}

#[tokio::test]
async fn submission_and_canary_wait_for_a_lost_worker_before_they_abort() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request = create_request("0..30");
    fixture.ledger.register_build(request.spec.build_id, "builds/a").await.unwrap();
    let submission = fixture.ledger.submit_farm_campaign(&request, "key").await.unwrap().submission;
    fixture.acquire_leases("paused", 0).await;
    fixture.fail_available_seeds(FAULTY.0).await;
    for (lease_duration_count, expected) in [(19, SubmissionState::Active), (2, SubmissionState::Aborted)] {
        fixture.advance_time(lease_duration_count, FAULTY.0).await;
        assert_eq!(fixture.acquire_leases(FAULTY.0, 1).await, []);
        assert_eq!(fixture.read_status(&submission).await.progress.state, expected);
    }
}

#[tokio::test]
async fn unverified_passes_of_a_contradicted_worker_run_again() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..13").await;
    for (Lease { id, .. }, hash) in fixture.acquire_leases(FAULTY.0, 3).await.into_iter().zip([9, 1, 9]) {
        let outcome = Outcome { trace_hash: TraceHash(hash), ..create_outcome(FAULTY.0) };
        fixture.send_result(FAULTY.0, id, create_verdict(id.seed, outcome)).await;
    }
    fixture.execute_seeds(FAULTY, 10).await;
    for worker in HEALTHY {
        fixture.execute_seeds(worker, 5).await;
    }
    assert_eq!(fixture.finish_submission(&submission, &HEALTHY).await, (3, 10));
    let conflicts = fixture.read_status(&submission).await.verdict_conflicts;
    assert_eq!(Vec::from_iter(conflicts.iter().map(|conflict| conflict.seed)), [0, 2]);
}

#[tokio::test]
async fn restarts_of_one_worker_cause_no_quarantine_but_two_workers_of_one_machine_do() {
    for names in [["host-0123abcd", "host-4567cdef"], ["node", "node-4567cdef"], ["host-0123abcd-0", "host-4567cdef-0"]]
    {
        for is_restart in [true, false] {
            let fixture = Fixture::new(LONG_LEASES).await;
            let submission = fixture.submit_seeds("0..11").await;
            fixture.execute_seeds(HEALTHY[0], 10).await;
            if !is_restart {
                fixture.acquire_leases(names[1], 0).await;
            }
            for name in names {
                fixture.execute_seeds((name, FAULTY.1), 5).await;
            }
            assert_eq!(fixture.list_quarantined_workers(&submission).await.is_empty(), is_restart, "{names:?}");
        }
    }
}

#[tokio::test]
async fn worker_that_is_alone_after_a_quarantine_does_not_verify_itself() {
    // The second name has a mismatch before that of the quarantine, or only that one. The third name has none.
    for (mismatch_count, last_name) in [(5, "restarted"), (1, "restarted"), (5, "restarted-again")] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let submission = fixture.submit_seeds("0..11").await;
        fixture.execute_seeds(HEALTHY[0], 10).await;
        fixture.execute_seeds(FAULTY, 10 - mismatch_count).await;
        fixture.execute_seeds(("restarted", FAULTY.1), mismatch_count).await;
        assert_eq!(fixture.list_quarantined_workers(&submission).await, [HEALTHY[0].0]);
        let worker = (last_name, FAULTY.1);
        fixture.advance_time(2, last_name).await;
        assert_eq!(fixture.execute_seeds(worker, 1).await, 1);
        for (lease_duration_count, expected) in [(1, "active"), (20, "aborted")] {
            fixture.advance_time(lease_duration_count, last_name).await;
            assert_eq!(fixture.execute_seeds(worker, 1).await, 0, "{mismatch_count} {last_name}");
            assert_eq!(fixture.read_state(&submission).await, expected);
        }
    }
}

#[tokio::test]
async fn worker_does_not_verify_itself_after_a_quarantine_although_the_other_fails_on_the_seed() {
    let fixture = Fixture::new(LeasePolicy { max_attempt_count: 5, ..LONG_LEASES }).await;
    let submission = fixture.submit_seeds("0..11").await;
    fixture.quarantine_healthy_worker(&submission).await;
    assert_eq!(fixture.execute_seeds(RESTARTED, 1).await, 1);
    for attempt_index in 0..5 {
        assert_eq!(fixture.execute_seeds(RESTARTED, 1).await, 0, "attempt {attempt_index}");
        let id = fixture.acquire_leases(FAULTY.0, 1).await[0].id;
        fixture.send_result(FAULTY.0, id, AttemptResult::Failed("no space".into())).await;
    }
    let status = fixture.read_status(&submission).await;
    assert_eq!((status.progress.passed_count, status.abandoned_seeds[0].seed), (0, 10));
}

#[tokio::test]
async fn worker_does_not_verify_itself_for_a_submission_that_shares_verdicts_with_a_quarantine() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let first = fixture.submit_seeds("0..12").await;
    fixture.quarantine_healthy_worker(&first).await;
    fixture.advance_time(2, RESTARTED.0).await;
    let second = fixture.submit_seeds("11..13").await;
    assert_eq!(first.campaign_id, second.campaign_id);
    for _ in 0..10 {
        fixture.execute_seeds(RESTARTED, 5).await;
        fixture.advance_time(1, RESTARTED.0).await;
    }
    for submission in [&first, &second] {
        assert_eq!(fixture.read_status(submission).await.progress.passed_count, 0);
    }
    // The quarantine ends with its submission, after which the only worker verifies itself as on any farm.
    fixture.advance_time(11, RESTARTED.0).await;
    assert_eq!(fixture.finish_submission(&second, &[RESTARTED]).await, (2, 0));
    assert_eq!(fixture.read_state(&first).await, "aborted");
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG renamed-faulty-worker:")]
async fn unsampled_pass_of_a_renamed_faulty_worker_is_contradicted() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..11").await;
    fixture.pass_unsampled_seeds(FAULTY, 1).await;
    fixture.quarantine_healthy_worker(&submission).await;
    assert_eq!(fixture.finish_submission(&submission, &[HEALTHY[0], RESTARTED]).await, (1, 10));
    let seeds = fixture.list_conflict_seeds(&submission).await;
    assert!(seeds == [0], "KNOWN BUG renamed-faulty-worker: the wrong pass of seed 0 stands");
}

#[tokio::test]
async fn successor_of_a_quarantined_worker_is_quarantined_too() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..21").await;
    fixture.contradict_worker(FAULTY).await;
    fixture.advance_time(2, HEALTHY[0].0).await;
    fixture.acquire_leases(HEALTHY[1].0, 0).await;
    fixture.pass_unsampled_seeds(RESTARTED, 1).await;
    fixture.contradict_worker(RESTARTED).await;
    assert_eq!(fixture.list_quarantined_workers(&submission).await, [FAULTY.0, RESTARTED.0]);
    fixture.finish_submission(&submission, &HEALTHY).await;
    assert_eq!(fixture.list_conflict_seeds(&submission).await, [10]);
}

#[tokio::test]
async fn passes_from_before_the_restart_of_a_contradicted_worker_run_again() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..12").await;
    fixture.pass_unsampled_seeds(FAULTY, 2).await;
    fixture.contradict_worker(("faulty-0123abcd", FAULTY.1)).await;
    fixture.finish_submission(&submission, &HEALTHY).await;
    assert_eq!(fixture.list_conflict_seeds(&submission).await, [0, 1]);
}

#[tokio::test]
async fn audit_goes_neither_to_the_audited_worker_nor_to_its_restart() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..12").await;
    fixture.pass_unsampled_seeds(FAULTY, 2).await;
    fixture.contradict_worker(FAULTY).await;
    // This ends the quarantine.
    fixture.submit_seeds("0..12").await;
    for name in [FAULTY.0, "faulty-0123abcd"] {
        assert_eq!(fixture.acquire_leases(name, 2).await, []);
    }
    fixture.finish_submission(&submission, &HEALTHY).await;
    assert_eq!(fixture.list_conflict_seeds(&submission).await, [0, 1]);
}

#[tokio::test]
async fn passes_of_a_quarantined_worker_in_an_overlapping_submission_run_again() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let first = fixture.submit_seeds("0..14").await;
    fixture.contradict_worker(FAULTY).await;
    fixture.submit_seeds("12..15").await;
    fixture.pass_unsampled_seeds(FAULTY, 3).await;
    assert_eq!(fixture.finish_submission(&first, &HEALTHY).await, (4, 10));
    assert_eq!(fixture.list_conflict_seeds(&first).await, [12, 13]);
}

#[tokio::test]
async fn overlapping_submission_completes_the_audits_of_a_cancelled_one() {
    for is_cancelled_first in [true, false] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let first = fixture.submit_seeds("0..12").await;
        fixture.pass_unsampled_seeds(FAULTY, 2).await;
        fixture.contradict_worker(FAULTY).await;
        if is_cancelled_first {
            fixture.ledger.cancel_submission(first.id).await.unwrap();
        }
        let second = fixture.submit_seeds("1..13").await;
        fixture.ledger.cancel_submission(first.id).await.unwrap();
        fixture.finish_submission(&second, &HEALTHY).await;
        assert_eq!(fixture.list_conflict_seeds(&first).await, [1]);
        fixture.finish_submission(&fixture.submit_seeds("0..12").await, &HEALTHY).await;
        assert_eq!(fixture.list_conflict_seeds(&first).await, [0, 1]);
    }
}

#[tokio::test]
async fn uploads_that_a_shutdown_cancels_cause_no_quarantine() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..11").await;
    let create_result = |lease: Lease| {
        let outcome = create_failure(lease.id.seed, "a", FailureKind::Panic).outcome;
        (lease.id, AttemptResult::Unsaved { outcome, error: "the upload was cancelled".into() })
    };
    let results = fixture.acquire_leases("a", 10).await.into_iter().map(create_result).collect();
    fixture.send_request(ExchangeRequest { worker: "a".into(), results, is_exiting: true, ..Default::default() }).await;
    assert_eq!(fixture.list_quarantined_workers(&submission).await, [""; 0]);
    // The failures are still compared with the verdicts.
    fixture.pass_unsampled_seeds(("a", 1), 11).await;
    assert_eq!(fixture.list_conflict_seeds(&submission).await, Vec::from_iter(0..10));
}
