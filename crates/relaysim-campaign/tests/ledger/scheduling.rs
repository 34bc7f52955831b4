//! The sharing of workers, and the work for idle ones.

use super::farm::create_failure;
use super::*;
use relaysim_format::FailureKind;

pub(super) const MINUTE_MS: i64 = 60_000;

impl Fixture {
    /// Returns whether the lease is current.
    pub(super) async fn renew_lease(&self, worker: &str, id: LeaseId) -> bool {
        let request = ExchangeRequest { worker: worker.into(), held_leases: vec![id], ..Default::default() };
        self.send_request(request).await.stale_leases.is_empty()
    }

    /// Returns the lease of worker `slow` in a submission whose other seed has passed in 10 minutes.
    pub(super) async fn create_straggler(&self) -> (Submission, LeaseId) {
        let submission = self.submit_seeds("0..2").await;
        let id = self.acquire_leases("slow", 1).await[0].id;
        self.pass_available_seeds("a").await;
        self.step_clock(16 * MINUTE_MS).await;
        (submission, id)
    }
}

#[tokio::test]
async fn command_with_many_tests_gets_one_share() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let night = fixture.submit_seeds("0..1000").await;
    for index in 0..30 {
        let mut request = SubmissionRequest { command_id: Some(u32::MAX), ..create_request("0..1000") };
        request.spec.test = format!("test_{index}");
        fixture.ledger.submit_campaign(&request).await.unwrap();
    }
    let mut lease_counts = BTreeMap::new();
    for index in 0..60 {
        *lease_counts.entry(fixture.acquire_leases(&index.to_string(), 1).await[0].id.submission_id).or_insert(0) += 1;
    }
    assert_eq!((lease_counts[&night.id], lease_counts.len()), (30, 31));
}

#[tokio::test]
async fn concurrent_overlapping_ranges_run_each_seed_once() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submissions = [fixture.submit_seeds("0..40").await, fixture.submit_seeds("0..41").await];
    let leases = fixture.acquire_leases("a", 41).await;
    assert!(leases.iter().map(|lease| lease.id.seed).eq(0..41));
    let results = leases.iter().map(|lease| (lease.id, create_pass(lease.id.seed, "a"))).collect();
    fixture
        .send_request(ExchangeRequest { worker: "a".into(), results, requested_lease_count: 41, ..Default::default() })
        .await;
    for submission in submissions {
        assert_eq!(fixture.read_status(&submission).await.progress.format_state(), "finished");
    }
}

#[tokio::test]
async fn idle_worker_verifies_its_own_outcome_after_a_bounded_wait() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.acquire_leases("busy", 0).await;
    fixture.submit_seeds("7").await;
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_provisional(create_outcome("a"))).await;
    for (step_minutes, expected_count) in [(10, 0), (6, 1)] {
        fixture.step_clock(step_minutes * MINUTE_MS).await;
        assert_eq!(fixture.acquire_leases("a", 1).await.len(), expected_count);
    }
}

#[tokio::test]
async fn straggler_gets_further_leases_when_its_duplicates_are_slow_or_expire() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let (submission, id) = fixture.create_straggler().await;
    // The lease of `dead` expires after 60 minutes, although `slow` renews its own.
    for (worker, expected_count) in [("dead", 1), ("b", 1), ("c", 0), ("c", 0), ("c", 1)] {
        assert_eq!(fixture.acquire_leases(worker, 1).await.len(), expected_count, "{worker}");
        fixture.step_clock(16 * MINUTE_MS).await;
        assert!(fixture.renew_lease("slow", id).await);
    }
    let [running] = fixture.read_status(&submission).await.running_seeds.try_into().unwrap();
    assert_eq!((running.seed, &*running.worker, running.elapsed_ms as i64 / (16 * MINUTE_MS)), (0, "slow", 6));
}

#[tokio::test]
async fn slow_duplicate_is_revoked_only_when_another_seed_waits() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let (_, id) = fixture.create_straggler().await;
    let duplicate_id = fixture.acquire_leases("b", 1).await[0].id;
    fixture.step_clock(16 * MINUTE_MS).await;
    for expected in [true, false] {
        assert!(fixture.renew_lease("slow", id).await);
        assert_eq!(fixture.renew_lease("b", duplicate_id).await, expected);
        fixture.submit_seeds("100..200").await;
    }
}

#[tokio::test]
async fn pass_of_a_concurrent_lease_does_not_discard_a_saved_failure() {
    for failing_index in [0, 1] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let (_, id) = fixture.create_straggler().await;
        let holders = [("slow", id), ("b", fixture.acquire_leases("b", 1).await[0].id)];
        let (worker, id) = holders[failing_index];
        let failure = create_failure(0, worker, FailureKind::Panic).outcome;
        assert!(fixture.send_result(worker, id, create_provisional(failure.clone())).await);
        let (worker, id) = holders[1 - failing_index];
        assert!(!fixture.send_result(worker, id, create_pass(0, worker)).await);
        assert_eq!(fixture.acquire_leases("c", 1).await.remove(0).provisional_outcome.unwrap().outcome, failure);
    }
}

#[tokio::test]
async fn late_failure_of_a_straggler_contradicts_the_pass_of_its_duplicate() {
    for (kind, has_same_spec, expected_count) in
        [(FailureKind::Panic, true, 1), (FailureKind::Panic, false, 0), (FailureKind::Hang, true, 0)]
    {
        let fixture = Fixture::new(LONG_LEASES).await;
        let (submission, id) = fixture.create_straggler().await;
        let duplicate_id = fixture.acquire_leases("b", 1).await[0].id;
        assert!(fixture.send_result("b", duplicate_id, create_pass(0, "b")).await);
        let result = create_provisional(create_failure(0, "slow", kind).outcome);
        let id = LeaseId { spec_checksum: id.spec_checksum ^ u32::from(!has_same_spec), ..id };
        assert!(!fixture.send_result("slow", id, result).await);
        assert_eq!(fixture.read_status(&submission).await.verdict_conflicts.len(), expected_count);
    }
}

#[tokio::test]
async fn sampled_seed_runs_on_two_idle_workers_at_once() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request = SubmissionRequest { verification_rate: "all".parse().unwrap(), ..create_request("7") };
    fixture.ledger.submit_campaign(&request).await.unwrap();
    fixture.acquire_leases("b", 0).await;
    let mut holders = Vec::new();
    for worker in ["a", "a", "b", "c"] {
        holders.extend(fixture.acquire_leases(worker, 1).await.iter().map(|lease| (worker, lease.id)));
    }
    assert_eq!(Vec::from_iter(holders.iter().map(|(worker, _)| *worker)), ["a", "b"]);
    for (worker, id) in holders {
        assert_eq!(fixture.acquire_leases("c", 1).await, []);
        assert!(fixture.send_result(worker, id, create_provisional(create_outcome(worker))).await);
    }
    let lease = fixture.acquire_leases("a", 1).await.remove(0);
    assert_eq!(
        [lease.provisional_outcome, lease.concurrent_outcome].map(|execution| execution.unwrap().outcome.worker),
        ["a", "b"]
    );
    let request =
        ExchangeRequest { worker: "a".into(), results: vec![(lease.id, create_pass(7, "b"))], ..Default::default() };
    assert_eq!(fixture.ledger.exchange_leases(&[request], None).await.unwrap().obsolete_bundle_keys, ["a", "b"]);
}

#[tokio::test]
async fn name_belongs_to_one_process_until_that_exits() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("0..10").await;
    for (instance_id, is_exiting, is_taken) in
        [(1, false, false), (2, false, true), (1, true, false), (2, false, false), (1, false, true)]
    {
        let request = ExchangeRequest {
            worker: "node".into(),
            instance_id,
            is_exiting,
            requested_lease_count: 1,
            ..Default::default()
        };
        let response = fixture.send_request(request).await;
        assert_eq!((response.is_name_taken, response.leases.is_empty()), (is_taken, is_taken));
        assert_eq!(fixture.ledger.list_workers().await.unwrap()[0].is_live, !is_exiting);
    }
}

#[tokio::test]
async fn idle_polls_write_nothing_and_keep_only_their_worker_live() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.acquire_leases("dead", 1).await;
    for _ in 0..9 {
        for _ in 0..10 {
            fixture.acquire_leases("idle", 1).await;
        }
        fixture.step_clock(11 * MINUTE_MS).await;
        assert!(fixture.ledger.list_workers().await.unwrap()[1].is_live);
    }
    // The first heartbeat after a long time without any must not revive other workers.
    fixture.step_clock(1000 * MINUTE_MS).await;
    fixture.acquire_leases("new", 1).await;
    let workers = fixture.ledger.list_workers().await.unwrap();
    assert_eq!(Vec::from_iter(workers.iter().map(|worker| worker.is_live)), [false, false, true]);
    // An ID is the number of the write transaction. `idle` needed three, and each other worker one.
    assert_eq!(fixture.submit_seeds("7").await.id.0, 6);
}
