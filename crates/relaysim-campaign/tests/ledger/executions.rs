//! Every reported execution is compared with the verdict of its seed.

use super::farm::{create_failure, create_panic};
use super::scheduling::MINUTE_MS;
use super::*;
use relaysim_format::FailureKind;

pub(super) fn create_saved_failure(worker: &str, kind: FailureKind) -> AttemptResult {
    create_provisional(create_failure(0, worker, kind).outcome)
}

impl Fixture {
    pub(super) async fn read_state(&self, submission: &Submission) -> String {
        self.read_status(submission).await.progress.format_state()
    }

    async fn list_conflict_bundles(&self, submission: &Submission) -> Vec<String> {
        let conflicts = self.read_status(submission).await.verdict_conflicts;
        conflicts.into_iter().map(|conflict| conflict.bundle_key.unwrap()).collect()
    }

    /// Returns whether a submission remains after a prune without `--include-failures`.
    pub(super) async fn survives_pruning(&self) -> bool {
        self.prune_campaigns(RetentionPolicy { keeps_failures: true, ..Default::default() }).await;
        !self.ledger.list_submissions(1).await.unwrap().is_empty()
    }
}

#[tokio::test]
async fn result_of_an_expired_lease_contradicts_an_earlier_or_a_later_verdict() {
    let mismatch = AttemptResult::Verdict(create_failure(7, "slow", FailureKind::Nondeterminism));
    for (late_result, verdict, expected_bundle) in [
        (create_saved_failure("slow", FailureKind::Panic), create_pass(7, "b"), "slow"),
        (mismatch, create_pass(7, "b"), "key"),
        (create_pass(7, "slow"), create_panic(7), "key"),
    ] {
        for first_index in [0, 1] {
            let fixture = Fixture::new(EXPIRED_LEASES).await;
            let submission = fixture.submit_seeds("7").await;
            let mut reports = [
                ("slow", fixture.acquire_leases("slow", 1).await[0].id, late_result.clone()),
                ("b", fixture.acquire_leases("b", 1).await[0].id, verdict.clone()),
            ];
            reports.rotate_left(first_index);
            for (worker, id, result) in reports {
                assert_eq!(fixture.send_result(worker, id, result).await, worker == "b");
            }
            assert_eq!(fixture.list_conflict_bundles(&submission).await, [expected_bundle]);
            assert_eq!(fixture.read_state(&submission).await, "mismatch");
            assert_eq!(fixture.ledger.list_provisional_bundle_keys().await.unwrap(), [expected_bundle]);
            assert!(fixture.survives_pruning().await);
        }
    }
}

#[tokio::test]
async fn failure_of_a_replaced_worker_is_recorded() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("7").await;
    let results = vec![(fixture.acquire_leases("a", 1).await[0].id, create_saved_failure("a", FailureKind::Panic))];
    let request = ExchangeRequest { worker: "a".into(), instance_id: 1, results, ..Default::default() };
    assert!(fixture.send_request(request).await.is_name_taken);
    fixture.pass_available_seeds("a").await;
    assert_eq!(fixture.list_conflict_bundles(&submission).await, ["a"]);
}

#[tokio::test]
async fn submission_finishes_once_a_revoked_lease_has_answered_or_expired() {
    for answers in [true, false] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let (submission, id) = fixture.create_straggler().await;
        assert_eq!(fixture.pass_available_seeds("b").await, [0]);
        for _ in 0..4 {
            fixture.step_clock(21 * MINUTE_MS).await;
            assert!(!fixture.renew_lease("slow", id).await);
        }
        assert_eq!(fixture.read_state(&submission).await, "active");
        if answers {
            fixture.send_result("slow", id, AttemptResult::Released).await;
        } else {
            fixture.advance_time(2, "b").await;
        }
        assert_eq!(fixture.read_state(&submission).await, "finished");
    }
}

#[tokio::test]
async fn late_hang_is_compared_with_a_further_execution() {
    let create_failed_verdict = |kind| AttemptResult::Verdict(create_failure(0, "b", kind));
    for (result, expected_state, expected_abandoned_count) in [
        (create_pass(0, "b"), "finished", 0),
        (create_failed_verdict(FailureKind::Nondeterminism), "mismatch", 0),
        (create_failed_verdict(FailureKind::Hang), "incomplete", 1),
    ] {
        let fixture = Fixture::new(LeasePolicy { max_attempt_count: 1, ..LONG_LEASES }).await;
        let (submission, id) = fixture.create_straggler().await;
        fixture.pass_available_seeds("b").await;
        let hang = create_saved_failure("slow", FailureKind::Hang);
        fixture.send_result("slow", id, hang.clone()).await;
        let lease = fixture.acquire_leases("slow", 1).await.remove(0);
        assert_eq!(lease.provisional_outcome.unwrap().bundle_key, "slow");
        assert_eq!(fixture.send_result("slow", lease.id, result).await, expected_abandoned_count == 0);
        // A repeated request starts no second comparison.
        fixture.send_result("slow", id, hang).await;
        assert_eq!(fixture.read_state(&submission).await, expected_state);
        assert_eq!(fixture.read_status(&submission).await.abandoned_seeds.len(), expected_abandoned_count);
        assert_eq!(fixture.survives_pruning().await, expected_state != "finished");
    }
}

#[tokio::test]
async fn hang_does_not_overrule_the_pass_of_an_ended_lease() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let (submission, id) = fixture.create_straggler().await;
    let duplicate_id = fixture.acquire_leases("b", 1).await[0].id;
    fixture.send_result("slow", id, create_saved_failure("slow", FailureKind::Hang)).await;
    assert!(!fixture.send_result("b", duplicate_id, create_pass(0, "b")).await);
    let hang = AttemptResult::Verdict(create_failure(0, "a", FailureKind::Hang));
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, hang).await;
    assert_eq!(fixture.pass_available_seeds("b").await, [0]);
    assert_eq!(fixture.read_state(&submission).await, "finished");
}

#[tokio::test]
async fn unconfirmed_failure_of_a_concurrent_lease_is_copied_and_not_pruned() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request = SubmissionRequest { verification_rate: "all".parse().unwrap(), ..create_request("7") };
    let submission = fixture.ledger.submit_campaign(&request).await.unwrap();
    let ids = [fixture.acquire_leases("a", 1).await[0].id, fixture.acquire_leases("b", 1).await[0].id];
    fixture.send_result("a", ids[0], create_provisional(create_outcome("a"))).await;
    fixture.send_result("b", ids[1], create_saved_failure("b", FailureKind::Panic)).await;
    fixture.ledger.cancel_submission(submission.id).await.unwrap();
    assert_eq!(fixture.ledger.list_provisional_bundle_keys().await.unwrap(), ["a", "b"]);
    assert!(fixture.survives_pruning().await);
}

#[tokio::test]
async fn failure_counts_although_failed_attempts_quarantine_its_worker() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..20").await;
    fixture.acquire_leases("good", 0).await;
    let leases = fixture.acquire_leases("faulty", 2).await;
    fixture.send_result("faulty", leases[0].id, create_saved_failure("faulty", FailureKind::Panic)).await;
    fixture.fail_available_seeds("faulty").await;
    assert_eq!(fixture.pass_available_seeds("good").await.len(), 20);
    assert_eq!(fixture.read_status(&submission).await.quarantined_workers.len(), 1);
    assert_eq!(fixture.list_conflict_bundles(&submission).await, ["faulty"]);
    assert_eq!(fixture.read_state(&submission).await, "active");
    fixture.send_result("faulty", leases[1].id, create_saved_failure("faulty", FailureKind::Panic)).await;
    assert_eq!(fixture.list_conflict_bundles(&submission).await, ["faulty"; 2]);
    assert_eq!(fixture.read_state(&submission).await, "mismatch");
}

#[tokio::test]
async fn hang_after_the_end_of_a_submission_is_audited() {
    let fixture = Fixture::new(EXPIRED_LEASES).await;
    let submission = fixture.submit_seeds("7").await;
    let id = fixture.acquire_leases("slow", 1).await[0].id;
    fixture.pass_available_seeds("b").await;
    fixture.send_result("slow", id, create_saved_failure("slow", FailureKind::Hang)).await;
    assert_eq!(fixture.pass_available_seeds("b").await, [7]);
    assert_eq!(fixture.read_state(&submission).await, "finished");
}

#[tokio::test]
async fn later_failure_of_another_campaign_is_a_mismatch_unless_its_seed_was_fresh() {
    for (fresh_seeds, expected) in [("7", "finished"), ("8", "mismatch")] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let submission = fixture.submit_seeds("7").await;
        fixture
            .ledger
            .submit_campaign(&SubmissionRequest { is_fresh: true, ..create_request(fresh_seeds) })
            .await
            .unwrap();
        fixture.pass_available_seeds("a").await;
        let request = SubmissionRequest { verification_rate: "all".parse().unwrap(), ..create_request("7") };
        fixture.ledger.submit_campaign(&request).await.unwrap();
        fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_panic(7)).await;
        assert_eq!(fixture.read_state(&submission).await, expected);
    }
}

#[tokio::test]
async fn campaign_is_kept_while_the_mismatch_of_another_names_its_bundle() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let bundle_key = Some(format!("failures/{}/a.bundle", fixture.submit_seeds("7").await.campaign_id.0));
    let result = AttemptResult::Verdict(Verdict { bundle_key, ..create_failure(7, "a", FailureKind::Panic) });
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, result).await;
    let request = SubmissionRequest { verification_rate: "all".parse().unwrap(), ..create_request("7..9") };
    fixture.ledger.submit_campaign(&request).await.unwrap();
    for (seed, expected_count) in [(7, 2), (8, 0)] {
        fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_pass(seed, "a")).await;
        fixture.prune_campaigns(RetentionPolicy::default()).await;
        assert_eq!(fixture.ledger.list_submissions(9).await.unwrap().len(), expected_count);
    }
}

#[tokio::test]
async fn cancelled_submission_names_two_passes_that_differ() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("7").await;
    for (worker, contradicted_worker) in [("a", None), ("b", Some("a".to_owned()))] {
        let outcome = ProvisionalOutcome {
            contradicted_worker,
            ..ProvisionalOutcome::new(create_outcome(worker), worker.into())
        };
        fixture
            .send_result(worker, fixture.acquire_leases(worker, 1).await[0].id, AttemptResult::Provisional(outcome))
            .await;
    }
    fixture.ledger.cancel_submission(submission.id).await.unwrap();
    let failure = fixture.read_status(&submission).await.abandoned_seeds.remove(0).unconfirmed_failure.unwrap();
    assert_eq!(failure.cause.kind, FailureKind::Nondeterminism);
}

#[tokio::test]
async fn pass_after_a_hang_verdict_is_compared_with_it() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let (submission, id) = fixture.create_straggler().await;
    let hang = AttemptResult::Verdict(create_failure(0, "b", FailureKind::Hang));
    fixture.send_result("b", fixture.acquire_leases("b", 1).await[0].id, hang).await;
    let counters = RunCounters { event_count: 9, ..Default::default() };
    let outcome = Outcome { trace_hash: TraceHash(1), counters, ..create_outcome("slow") };
    fixture.send_result("slow", id, create_verdict(0, outcome)).await;
    assert_eq!(fixture.read_state(&submission).await, "mismatch");
}

#[tokio::test]
async fn repetition_does_not_run_a_hang_again_that_another_submission_has_audited() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("7").await;
    fixture
        .send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_saved_failure("a", FailureKind::Hang))
        .await;
    fixture.ledger.cancel_submission(submission.id).await.unwrap();
    fixture.submit_seeds("7..9").await;
    assert_eq!(fixture.pass_available_seeds("a").await, [7, 8, 7]);
    fixture.submit_seeds("7").await;
    assert_eq!(fixture.acquire_leases("a", 1).await, []);
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG failure-after-the-end:")]
async fn submission_does_not_finish_before_the_failure_of_a_partitioned_worker() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("7").await;
    let partitioned_id = fixture.acquire_leases("partitioned", 1).await[0].id;
    fixture.advance_time(2, "b").await;
    assert_eq!(fixture.pass_available_seeds("b").await, [7]);
    fixture.advance_time(25, "b").await;
    let earlier_state = fixture.read_state(&submission).await;
    fixture.send_result("partitioned", partitioned_id, create_saved_failure("partitioned", FailureKind::Panic)).await;
    assert_eq!(fixture.list_conflict_bundles(&submission).await, ["partitioned"]);
    assert!(earlier_state != "finished", "KNOWN BUG failure-after-the-end: a client has exited with 0");
}

#[tokio::test]
async fn hang_of_another_campaign_of_the_spec_is_not_compared() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for verification_rate in ["0%", "all"] {
        let request =
            SubmissionRequest { verification_rate: verification_rate.parse().unwrap(), ..create_request("7") };
        let submission = fixture.ledger.submit_campaign(&request).await.unwrap();
        let verdict = AttemptResult::Verdict(create_failure(7, "a", FailureKind::Hang));
        assert!(fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, verdict).await);
        assert_eq!(fixture.read_state(&submission).await, "finished");
    }
}

#[tokio::test]
async fn submission_waits_for_an_execution_of_its_seed_in_an_overlapping_one() {
    for (result, expected) in
        [(Some(create_panic(7)), "mismatch"), (Some(create_pass(7, "b")), "finished"), (None, "finished")]
    {
        let fixture = Fixture::new(LONG_LEASES).await;
        let first = fixture.submit_seeds("7").await;
        let first_id = fixture.acquire_leases("a", 1).await[0].id;
        let second = fixture.submit_seeds("7..9").await;
        // The lease of seed 8 continues, and does not delay the first submission.
        let other_id = fixture.acquire_leases("c", 1).await[0].id;
        for _ in 0..4 {
            fixture.step_clock(16 * MINUTE_MS).await;
            assert!(fixture.renew_lease("a", first_id).await && fixture.renew_lease("c", other_id).await);
        }
        let second_id = fixture.acquire_leases("b", 1).await[0].id;
        assert_eq!((second_id.submission_id, second_id.seed), (second.id, 7));
        fixture.send_result("a", first_id, create_pass(7, "a")).await;
        assert_eq!(fixture.read_state(&first).await, "active");
        if let Some(result) = result {
            fixture.send_result("b", second_id, result).await;
        } else {
            fixture.ledger.cancel_submission(second.id).await.unwrap();
            fixture.acquire_leases("a", 1).await;
        }
        assert_eq!(fixture.read_state(&first).await, expected);
    }
}

#[tokio::test]
async fn repeated_command_also_waits_for_an_execution_in_an_overlapping_submission() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request = create_request("7");
    let first = fixture.submit_with_canary(&request, "first", create_panic(0)).await;
    let first_id = fixture.acquire_leases("a", 1).await[0].id;
    fixture.submit_seeds("7..9").await;
    let other_id = fixture.acquire_leases("c", 1).await[0].id;
    for _ in 0..4 {
        fixture.step_clock(16 * MINUTE_MS).await;
        assert!(fixture.renew_lease("a", first_id).await && fixture.renew_lease("c", other_id).await);
    }
    let second_id = fixture.acquire_leases("b", 1).await[0].id;
    fixture.send_result("a", first_id, create_pass(7, "a")).await;
    assert_eq!(fixture.ledger.submit_farm_campaign(&request, "repeated").await.unwrap().submission, first);
    assert_eq!(fixture.read_state(&first).await, "active");
    fixture.send_result("b", second_id, create_panic(7)).await;
    assert_eq!(fixture.read_state(&first).await, "mismatch");
}
