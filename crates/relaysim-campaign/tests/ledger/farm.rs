//! The policies that apply only on a farm.

use super::*;
use relaysim_campaign::{SubmissionState, SubmissionStatus};
use relaysim_format::{FailureCause, FailureKind};

pub(super) fn create_failure(seed: u64, worker: &str, kind: FailureKind) -> Verdict {
    let failure = Some(FailureCause {
        kind,
        message: "planned".into(),
        location: None,
        dependency_location: None,
        fingerprint: None,
        task_digest: None,
        site_digest: None,
    });
    let outcome = Outcome { failure, ..create_outcome(worker) };
    Verdict {
        seed,
        outcome,
        compared_worker: Some("good".into()),
        total_wall_seconds: 1.0,
        bundle_key: Some("key".into()),
    }
}

pub(super) fn create_panic(seed: u64) -> AttemptResult {
    AttemptResult::Verdict(create_failure(seed, "a", FailureKind::Panic))
}

impl Fixture {
    pub(super) async fn read_status(&self, submission: &Submission) -> SubmissionStatus {
        self.ledger.read_status(submission.id).await.unwrap()
    }

    pub(super) async fn fail_available_seeds(&self, worker: &str) {
        while let Some(lease) = self.acquire_leases(worker, 1).await.pop() {
            self.send_result(worker, lease.id, AttemptResult::Failed("no space".into())).await;
        }
    }

    pub(super) async fn submit_with_canary(
        &self,
        request: &SubmissionRequest,
        key: &str,
        result: AttemptResult,
    ) -> Submission {
        self.ledger
            .register_build(request.spec.build_id, &format!("builds/{:.2}", request.spec.build_id))
            .await
            .unwrap();
        let submission = self.ledger.submit_farm_campaign(request, key).await.unwrap().submission;
        let lease_id = self.acquire_leases("a", 1).await[0].id;
        assert!(lease_id.submission_id.is_canary());
        assert!(self.send_result("a", lease_id, result).await);
        submission
    }

    /// Has the effect of a forward step of the ledger's clock on the leases and heartbeats.
    pub(super) async fn step_clock(&self, step_ms: i64) {
        let sql = format!(
            "UPDATE workers SET last_seen_at_ms = last_seen_at_ms - ({step_ms}), heartbeat_at_ms = heartbeat_at_ms - ({step_ms});
             UPDATE jobs SET available_at_ms = available_at_ms - ({step_ms}) WHERE available_at_ms > 0;
             UPDATE revoked_leases SET expires_at_ms = expires_at_ms - ({step_ms});
             UPDATE jobs SET changed_at_ms = changed_at_ms - ({step_ms})"
        );
        self.execute_sql(&sql).await;
    }
}

#[tokio::test]
async fn straggler_is_duplicated_once_and_its_first_result_wins() {
    for winner_index in [0, 1] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let submission = fixture.submit_seeds("0..2").await;
        let leases = fixture.acquire_leases("slow", 2).await;
        fixture.send_result("slow", leases[1].id, create_pass(1, "slow")).await;
        fixture.step_clock(1_000_000).await;
        assert_eq!(fixture.acquire_leases("slow", 1).await, []);
        let mut holders = [("slow", leases[0].id), ("b", fixture.acquire_leases("b", 1).await[0].id)];
        assert_eq!(fixture.acquire_leases("c", 1).await, []);
        holders.rotate_left(winner_index);
        for ((worker, lease_id), expected) in holders.into_iter().zip([true, false]) {
            assert_eq!(fixture.send_result(worker, lease_id, create_pass(0, worker)).await, expected);
        }
        assert_eq!(fixture.read_verdicts(&submission).await, [(0, holders[0].0.into()), (1, "slow".into())]);
    }
}

#[tokio::test]
async fn clock_step_neither_expires_a_lease_nor_extends_it() {
    const MINUTE_MS: i64 = 60_000;
    for step_ms in [1000 * MINUTE_MS, -1000 * MINUTE_MS] {
        let fixture = Fixture::new(LONG_LEASES).await;
        fixture.submit_seeds("7").await;
        fixture.acquire_leases("dead", 1).await;
        fixture.step_clock(step_ms).await;
        assert_eq!(fixture.acquire_leases("b", 1).await, []);
        let mut lease_count = 0;
        for _ in 0..3 {
            fixture.step_clock(21 * MINUTE_MS).await;
            lease_count += fixture.acquire_leases("b", 1).await.len();
        }
        assert_eq!(lease_count, 1);
    }
}

#[tokio::test]
async fn seed_that_kills_workers_does_not_exhaust_the_seeds_leased_with_it() {
    let fixture = Fixture::new(LeasePolicy { max_attempt_count: 5, ..EXPIRED_LEASES }).await;
    let submission = fixture.submit_seeds("0..10").await;
    let mut instance_ids = 1..;
    while fixture.read_status(&submission).await.progress.is_active() {
        let leases = fixture.acquire_instance_leases("a", instance_ids.next().unwrap(), 10).await;
        if leases.iter().all(|lease| lease.id.seed != 3) {
            for lease in leases {
                fixture.send_result("a", lease.id, create_pass(lease.id.seed, "a")).await;
            }
        }
    }
    let status = fixture.read_status(&submission).await;
    assert_eq!(Vec::from_iter(status.abandoned_seeds.iter().map(|row| row.seed)), [3]);
    assert_eq!(status.progress.passed_count, 9);
}

#[tokio::test]
async fn failing_workers_are_quarantined_and_use_up_no_attempts() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..100").await;
    fixture.acquire_leases("good", 0).await;
    let failing_workers = ["a", "b", "c", "d"];
    for worker in failing_workers.iter().cycle().take(100) {
        for lease in fixture.acquire_leases(worker, 1).await {
            fixture.send_result(worker, lease.id, AttemptResult::Failed("no space".into())).await;
        }
    }
    assert_eq!(fixture.pass_available_seeds("good").await.len(), 100);
    let status = fixture.read_status(&submission).await;
    assert_eq!(Vec::from_iter(status.quarantined_workers.iter().map(|row| &row.worker)), failing_workers);
}

#[tokio::test]
async fn build_that_fails_everywhere_stops_only_its_own_submission() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..1000").await;
    fixture.fail_available_seeds("a").await;
    assert_eq!(fixture.read_status(&submission).await.progress.state, SubmissionState::Aborted);
    fixture.submit_seeds("5000").await;
    assert_eq!(fixture.pass_available_seeds("a").await, [5000]);
    fixture.submit_seeds("0..1000").await;
    assert_eq!(fixture.pass_available_seeds("a").await.len(), 1000);
}

#[tokio::test]
async fn long_runs_are_not_prefetched() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("0..100").await;
    let mut results = Vec::new();
    for _ in 0..2 {
        let request = ExchangeRequest {
            worker: "a".into(),
            results,
            requested_lease_count: 33,
            prefetch_count: 32,
            ..Default::default()
        };
        let leases = fixture.send_request(request).await.leases;
        assert_eq!(leases.len(), 1);
        results = vec![(leases[0].id, create_pass(leases[0].id.seed, "a"))];
    }
}

#[tokio::test]
async fn canary_that_passes_aborts_the_submission_until_it_fails_again() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request = create_request("0..5");
    let submission = fixture.submit_with_canary(&request, "first", create_pass(0, "a")).await;
    let progress = fixture.read_status(&submission).await.progress;
    assert_eq!(progress.stop_reason.unwrap(), "the canary seed was not reported as a panic: worker a reported a pass");
    assert_eq!(fixture.acquire_leases("a", 1).await, []);

    assert_eq!(fixture.submit_with_canary(&request, "second", create_panic(0)).await, submission);
    assert_eq!(fixture.pass_available_seeds("a").await.len(), 5);
    let progress = fixture.read_status(&submission).await.progress;
    assert_eq!((progress.state, progress.passed_count, progress.failed_count), (SubmissionState::Finished, 5, 0));
}

#[tokio::test]
async fn retried_submission_neither_starts_nor_resumes_a_campaign() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request = SubmissionRequest { is_fresh: true, ..create_request("0..5") };
    assert!(fixture.ledger.submit_farm_campaign(&request, "key").await.unwrap_err().is_not_found());
    let submission = fixture.submit_with_canary(&request, "key", create_panic(0)).await;
    let lease_id = fixture.acquire_leases("a", 1).await[0].id;
    fixture.ledger.cancel_submission(submission.id).await.unwrap();
    assert_eq!(fixture.ledger.submit_farm_campaign(&request, "key").await.unwrap().submission, submission);
    assert!(!fixture.send_result("a", lease_id, create_pass(0, "a")).await);
    assert_eq!(fixture.acquire_leases("a", 1).await, []);
}

#[tokio::test]
async fn retention_keeps_the_builds_of_kept_and_active_campaigns() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let mut submission_ids = Vec::new();
    let pass = Some(create_pass(7, "a"));
    for (key, build_byte, result) in
        [("a", 1, pass.clone()), ("b", 1, Some(create_panic(7))), ("c", 2, pass), ("d", 3, None)]
    {
        let mut request = SubmissionRequest { is_fresh: true, ..create_request("7") };
        request.spec.build_id = BuildId([build_byte; 32]);
        submission_ids.push(fixture.submit_with_canary(&request, key, create_panic(0)).await.id);
        if let Some(result) = result {
            fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, result).await;
        }
    }
    let policy = RetentionPolicy { min_age: Duration::from_hours(1), keeps_failures: true, drops_passes: false };
    assert!(fixture.ledger.prune_campaigns(policy).await.unwrap().is_complete);
    fixture.prune_campaigns(RetentionPolicy { min_age: Duration::ZERO, ..policy }).await;
    let remaining = fixture.ledger.list_submissions(10).await.unwrap();
    assert_eq!(Vec::from_iter(remaining.iter().map(|row| row.submission.id)), [submission_ids[3], submission_ids[1]]);
    for (build_byte, expected) in [(1, true), (2, false), (3, true)] {
        assert_eq!(fixture.ledger.read_build_prefix(BuildId([build_byte; 32])).await.is_ok(), expected);
    }
}

#[tokio::test]
async fn submission_is_vacuous_if_none_of_its_new_or_resumed_verdicts_meets_an_expectation() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for (seeds, expected) in
        [("0..100", "vacuous"), ("0..101", "finished"), ("0..102", "finished"), ("1..103", "finished")]
    {
        let submission = fixture.submit_seeds(seeds).await;
        for Lease { id, .. } in fixture.acquire_leases("a", 100).await {
            let expectations = relaysim_format::Expectations([("no fault fired".into(), id.seed == 100)].into());
            fixture
                .send_result("a", id, create_verdict(id.seed, Outcome { expectations, ..create_outcome("a") }))
                .await;
        }
        assert_eq!(fixture.read_status(&submission).await.progress.format_state(), expected, "{seeds}");
    }
}

#[tokio::test]
async fn upload_that_was_never_registered_is_pruned_after_a_day() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.ledger.start_upload("builds/a").await.unwrap();
    for expected in [None, Some("builds/a")] {
        fixture.prune_campaigns(RetentionPolicy::default()).await;
        assert_eq!(fixture.ledger.find_obsolete_prefix().await.unwrap().as_deref(), expected);
        fixture.execute_sql("UPDATE pending_uploads SET started_at_ms = started_at_ms - 86400000").await;
    }
}
