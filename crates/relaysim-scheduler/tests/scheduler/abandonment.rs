//! Seeds that end without a verdict, and faults that must not cause that.

use crate::fixture::*;
use relaysim_format::{AbandonedSeed, AbandonmentReason, FailureKind, Outcome, TimedOutRun};
use relaysim_scheduler::*;

impl Fixture {
    /// Ends one lease at a time with the result for its seed, until worker `a` gets none. Returns the number of leases.
    fn report_available_seeds(&self, create_result: impl Fn(u64) -> TaskResult) -> usize {
        let mut lease_count = 0;
        while let Some(Task { id, .. }) = self.acquire_leases("a", 1).pop() {
            assert!(self.send_result("a", id, create_result(id.seed)));
            lease_count += 1;
        }
        lease_count
    }
}

#[test]
fn usage_errors_reject_the_campaign_only_if_its_first_ten_seeds_have_one() {
    for (seeds, valid_seed, expected_state, expected_lease_count) in [
        ("0..30", 10, CampaignState::Rejected, 10),
        ("0..3", 10, CampaignState::Rejected, 3),
        ("0..30", 9, CampaignState::Finished, 30),
    ] {
        let fixture = Fixture::new(LONG_LEASES);
        let campaign = fixture.submit_seeds(seeds);
        let create_result = |seed| {
            if seed == valid_seed {
                create_pass(seed, "a")
            } else {
                TaskResult::Undecided(Vec::new(), Some(AttemptError::UsageError("no client".into())))
            }
        };
        assert_eq!(fixture.report_available_seeds(create_result), expected_lease_count);
        let status = fixture.read_status(&campaign);
        assert_eq!(status.campaign.state, expected_state);
        assert_eq!(
            status.campaign.stop_reason.as_deref(),
            (expected_state == CampaignState::Rejected).then_some("no client")
        );
        assert_eq!(status.abandoned_seeds.len() + status.campaign.passed_count as usize, expected_lease_count);
        assert!(status.abandoned_seeds.iter().all(|seed| seed.reason == AbandonmentReason::UsageError));
    }
}

#[test]
fn run_timeout_is_not_retried_and_aborts_only_if_nearly_all_seeds_have_one() {
    for (pass_period, expected_state, expected_lease_count) in
        [(20, CampaignState::Aborted, 11), (5, CampaignState::Finished, 40)]
    {
        let fixture = Fixture::new(LONG_LEASES);
        let campaign = fixture.submit_seeds("0..40");
        let run = TimedOutRun { run_timeout_ms: 1000, end_time_ns: Some(7), busiest_tasks: Vec::new() };
        let create_result = |seed| {
            if seed % pass_period == 0 {
                create_pass(seed, "a")
            } else {
                TaskResult::Undecided(Vec::new(), Some(AttemptError::RunTimeout(run.clone())))
            }
        };
        assert_eq!(fixture.report_available_seeds(create_result), expected_lease_count);
        let status = fixture.read_status(&campaign);
        assert_eq!(status.campaign.state, expected_state);
        assert_eq!(status.abandoned_seeds[0].reason, AbandonmentReason::RunTimeout(run));

        fixture.submit_seeds("0..40");
        assert_eq!(fixture.pass_available_seeds("a").len() as u64, 40 - status.campaign.passed_count);
    }
}

#[test]
fn default_run_timeout_of_a_held_lease_follows_the_median_pass() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.submit_seeds("0..10");
    fixture.acquire_leases("endless", 1);
    let read_minutes = || {
        fixture.send_request(fixture.create_request("endless", 0, Vec::new())).default_run_timeouts[0].1.as_secs() / 60
    };
    assert_eq!(read_minutes(), 60);
    for (wall_seconds, expected_minutes) in [(1.0, 10), (40.0, 10), (9000.0, 20)] {
        let id = fixture.acquire_leases("a", 1)[0].id;
        fixture.send_result("a", id, create_verdict(id.seed, Outcome { wall_seconds, ..create_outcome("a") }));
        assert_eq!(read_minutes(), expected_minutes);
    }
}

#[test]
fn saved_failure_gets_its_last_attempt_on_its_own_worker_and_stays_visible() {
    let fixture = Fixture::new(LONG_LEASES);
    let small_workers = ["small-0", "small-1", "small-2"];
    for (worker, seeds) in small_workers.into_iter().zip(["0", "1", "2"]) {
        fixture.submit_seeds(seeds);
        fixture.pass_available_seeds(worker);
    }
    let campaign = fixture.submit_seeds("7");
    let result = create_provisional(create_failure(7, "large", FailureKind::MemoryLimit).outcome);
    fixture.send_result("large", fixture.acquire_leases("large", 1)[0].id, result);
    for worker in small_workers.iter().cycle().take(9) {
        fixture.fail_available_seeds(worker);
    }
    assert!(fixture.read_status(&campaign).is_active());

    fixture.fail_available_seeds("large");
    let failure = fixture.read_status(&campaign).abandoned_seeds.remove(0).unconfirmed_failure.unwrap();
    assert_eq!((failure.cause.kind, &*failure.worker, &*failure.bundle), (FailureKind::MemoryLimit, "large", "large"));
}

#[test]
fn unhealthy_workers_do_not_abandon_a_seed_that_a_busy_worker_has_not_tried() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.acquire_leases("busy", 0);
    fixture.submit_seeds("7");
    for index in (0..12).cycle().take(36) {
        fixture.fail_available_seeds(&format!("unhealthy-{index}"));
    }
    assert_eq!(fixture.pass_available_seeds("busy"), [7]);
}

#[test]
fn seed_that_fails_on_healthy_workers_is_not_tried_on_all_of_them() {
    let fixture = Fixture::new(LONG_LEASES);
    for index in 0..6 {
        fixture.submit_seeds(&index.to_string());
        fixture.pass_available_seeds(&index.to_string());
    }
    let campaign = fixture.submit_seeds("7");
    for index in 0..6 {
        fixture.fail_available_seeds(&index.to_string());
    }
    assert_eq!(fixture.read_status(&campaign).abandoned_seeds[0].attempt_count, 3);
}

#[test]
fn paused_workers_use_up_attempts_only_after_20_pauses() {
    let fixture = Fixture::new(EXPIRED_LEASES);
    fixture.submit_seeds("7");
    let mut lease_count = 0;
    for worker in ["a", "b"].iter().cycle().take(40) {
        lease_count += fixture.acquire_leases(worker, 1).len();
    }
    assert_eq!(lease_count, 20 + EXPIRED_LEASES.max_attempt_count as usize);
}

#[test]
fn worker_in_a_restart_loop_leaves_the_seed_to_a_busy_healthy_one() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.submit_seeds("0");
    fixture.pass_available_seeds("busy");
    fixture.submit_seeds("7");
    for index in 0..30 {
        fixture.acquire_leases(&format!("restarted-{index}"), 1);
        fixture.advance_time(1, "busy");
    }
    assert_eq!(fixture.pass_available_seeds("busy"), [7]);
}

#[test]
fn lease_that_its_worker_never_received_is_no_failed_attempt() {
    let fixture = Fixture::new(EXPIRED_LEASES);
    fixture.submit_seeds("7");
    for _ in 0..40 {
        let request = ExchangeRequest { idle_core_count: 1, ..fixture.create_request("a", 0, Vec::new()) };
        assert_eq!(fixture.commit_request(request).leases.len(), 1);
    }
}

#[test]
fn seed_is_abandoned_after_failed_attempts_and_runs_when_it_is_requested_again() {
    let fixture = Fixture::new(EXPIRED_LEASES);
    let campaign = fixture.submit_seeds("7");
    // The three attempts: a dead process, and two reported failures.
    fixture.acquire_session_leases("a", 1, 1);
    for message in ["no space", "killed"] {
        fixture.send_result("a", fixture.acquire_leases("a", 1)[0].id, create_error(message));
    }
    assert_eq!(fixture.acquire_seeds("a", 1), [0; 0]);
    let status = fixture.read_status(&campaign);
    assert!(!status.is_active());
    let expected = AbandonedSeed { seed: 7, attempt_count: 3, last_error: "killed".into(), ..Default::default() };
    assert_eq!(status.abandoned_seeds, [expected]);
    assert_eq!(fixture.read_verdicts(&campaign), []);

    assert_eq!(fixture.submit_seeds("7"), campaign);
    assert_eq!(fixture.pass_available_seeds("a"), [7]);
}

#[test]
fn seed_that_kills_workers_does_not_exhaust_the_seeds_leased_with_it() {
    // In the second case, leases are ranges by the time of the seed.
    for (wall_seconds, seed_count, fatal_seed, core_count) in [(600.0, 10, 3, 10), (0.001, 1000, 900, 1)] {
        let fixture = Fixture::new(LeasePolicy { max_attempt_count: 5, ..EXPIRED_LEASES });
        let campaign = fixture.submit_seeds(&format!("0..{seed_count}"));
        let (outcome, mut session_id) = (Outcome { wall_seconds, ..create_outcome("a") }, 0);
        while fixture.read_status(&campaign).is_active() {
            let tasks = fixture.acquire_session_leases("a", session_id, core_count);
            if tasks.iter().any(|task| task.id.seed == fatal_seed) {
                session_id += 1;
            } else {
                let results = tasks.iter().map(|task| (task.id, create_verdict(task.id.seed, outcome.clone())));
                fixture.send_request(fixture.create_request("a", session_id, results.collect()));
            }
        }
        let status = fixture.read_status(&campaign);
        assert_eq!(Vec::from_iter(status.abandoned_seeds.iter().map(|row| row.seed)), [fatal_seed]);
        assert_eq!(status.campaign.passed_count, seed_count - 1);
        assert!(session_id <= 8, "{session_id} workers died");
    }
}

#[test]
fn farm_campaign_stops_once_over_half_of_100_000_verdicts_have_failed() {
    for (passed_count, failed_count, expected) in
        [(49_999, 50_000, "stopped"), (50_000, 49_999, "active"), (0, 99_998, "active")]
    {
        let fixture = Fixture::new(LONG_LEASES);
        let key = fixture.submit_campaign(1, "0..1000000", |_, options| options.stops_if_most_fail = true);
        let mut campaign = fixture.read_status(&key).campaign;
        (campaign.passed_count, campaign.failed_count) = (passed_count, failed_count);
        let resume = |scheduler: &mut Scheduler| {
            scheduler.start_campaign(key.set_id, create_set_options(key.set_id), key.id, campaign)
        };
        fixture.ledger.borrow_mut().run_transaction(0, [], resume);
        fixture.send_result("a", fixture.acquire_leases("a", 1)[0].id, create_panic(0));
        assert_eq!(fixture.read_state(&key), expected);
    }
}
