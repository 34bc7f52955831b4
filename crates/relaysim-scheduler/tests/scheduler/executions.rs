//! Every reported execution is compared with the verdict of its seed, or takes part in deciding it.

use crate::fixture::*;
use relaysim_format::{FailureKind, Outcome, TraceHash};
use relaysim_scheduler::*;

impl Fixture {
    fn list_mismatch_bundles(&self, campaign: &CampaignKey) -> Vec<String> {
        self.read_status(campaign).mismatches.into_iter().map(|mismatch| mismatch.bundle_key.unwrap()).collect()
    }

    /// Returns the bundles of the two executions that differ in the next lease of `worker`.
    fn acquire_mismatch(&self, worker: &str) -> Vec<String> {
        let task = self.acquire_leases(worker, 1).remove(0);
        let Resolution::Mismatch(pair) = resolve_seed(task.get_executions(), task.get_requirement()) else {
            panic!("{task:?}")
        };
        pair.iter().filter_map(|execution| execution.bundle_key.clone()).collect()
    }
}

#[test]
fn result_of_an_expired_lease_contradicts_an_earlier_or_a_later_result() {
    let mismatch = TaskResult::Verdict(create_failure(7, "slow", FailureKind::Nondeterminism));
    for (late_result, verdict, expected_bundle) in [
        (create_saved_failure("slow", FailureKind::Panic), create_pass(7, "b"), "slow"),
        (mismatch, create_pass(7, "b"), "key"),
        (create_pass(7, "slow"), create_panic(7), "key"),
    ] {
        for is_late_result_first in [true, false] {
            let fixture = Fixture::new(EXPIRED_LEASES);
            let campaign = fixture.submit_seeds("7");
            let [late_id, id] = ["slow", "b"].map(|worker| fixture.acquire_leases(worker, 1)[0].id);
            if is_late_result_first {
                assert!(!fixture.send_result("slow", late_id, late_result.clone()));
                assert!(!fixture.send_result("b", id, verdict.clone()));
                assert_eq!(fixture.acquire_mismatch("c"), [expected_bundle]);
            } else {
                assert!(fixture.send_result("b", id, verdict.clone()));
                assert!(!fixture.send_result("slow", late_id, late_result.clone()));
                assert_eq!(fixture.list_mismatch_bundles(&campaign), [expected_bundle]);
                assert_eq!(fixture.read_state(&campaign), "mismatch");
            }
            assert!(fixture.ledger.borrow().obsolete_bundle_keys.is_empty() && fixture.has_finding(&campaign));
        }
    }
}

#[test]
fn failure_of_a_replaced_worker_is_recorded() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.submit_seeds("7");
    let id = fixture.acquire_leases("a", 1)[0].id;
    let request = fixture.create_request("a", 1, vec![(id, create_saved_failure("a", FailureKind::Panic))]);
    assert!(fixture.send_request(request).is_name_taken);
    assert!(!fixture.send_result("a", id, create_pass(7, "a")));
    assert_eq!(fixture.acquire_mismatch("a"), ["a"]);
}

#[test]
fn late_failure_of_a_straggler_contradicts_the_pass_of_its_duplicate() {
    for (kind, has_same_spec, expected_count) in
        [(FailureKind::Panic, true, 1), (FailureKind::Panic, false, 0), (FailureKind::Hang, true, 0)]
    {
        let fixture = Fixture::new(LONG_LEASES);
        let (campaign, mut id) = fixture.create_straggler();
        assert_eq!(fixture.pass_available_seeds("b"), [0]);
        id.lease_id.spec_checksum ^= u32::from(!has_same_spec);
        assert!(!fixture.send_result("slow", id, create_saved_failure("slow", kind)));
        assert_eq!(fixture.read_status(&campaign).mismatches.len(), expected_count);
    }
}

#[test]
fn campaign_finishes_once_a_revoked_lease_has_answered_or_expired() {
    for answers in [true, false] {
        let fixture = Fixture::new(LONG_LEASES);
        let (campaign, id) = fixture.create_straggler();
        assert_eq!(fixture.pass_available_seeds("b"), [0]);
        for _ in 0..4 {
            fixture.step_clock(21 * MINUTE_MS);
            assert!(!fixture.renew_lease("slow", id));
        }
        assert_eq!(fixture.read_state(&campaign), "active");
        if answers {
            fixture.send_result("slow", id, TaskResult::Undecided(Vec::new(), None));
        } else {
            fixture.advance_time(2, "b");
        }
        assert_eq!(fixture.read_state(&campaign), "finished");
    }
}

#[test]
fn failure_of_a_worker_with_failed_attempts_contradicts_a_later_pass() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("0..20");
    fixture.acquire_leases("good", 0);
    let id = fixture.acquire_leases("faulty", 1)[0].id;
    fixture.send_result("faulty", id, create_saved_failure("faulty", FailureKind::Panic));
    fixture.fail_available_seeds("faulty");
    assert_eq!(fixture.read_status(&campaign).quarantined_workers.len(), 1);
    let id = fixture.acquire_leases("good", 1)[0].id;
    fixture.send_result("good", id, create_provisional(create_outcome("good")));
    let task = fixture.acquire_leases("good", 1).remove(0);
    assert!(matches!(resolve_seed(task.get_executions(), task.get_requirement()), Resolution::Mismatch(_)));
}

#[test]
fn late_differing_verdict_is_a_mismatch_of_each_overlapping_campaign() {
    for (trace_hash, expected_count) in [(create_outcome("slow").trace_hash, 0), (TraceHash(1), 1)] {
        let fixture = Fixture::new(LONG_LEASES);
        let (narrow_campaign, id) = fixture.create_straggler();
        let wide_campaign = fixture.submit_seeds("0..3");
        fixture.pass_available_seeds("b");
        assert!(!fixture.send_result(
            "slow",
            id,
            create_verdict(id.seed, Outcome { trace_hash, ..create_outcome("slow") })
        ));
        for campaign in [narrow_campaign, wide_campaign] {
            assert_eq!(fixture.read_status(&campaign).mismatches.len(), expected_count);
        }
    }
}

#[test]
fn late_hang_is_compared_with_a_further_execution() {
    for (kind, is_prefix, expected_state) in
        [(None, true, "finished"), (None, false, "mismatch"), (Some(FailureKind::Hang), true, "incomplete")]
    {
        let fixture = Fixture::new(LeasePolicy { max_attempt_count: 1, ..LONG_LEASES });
        let (campaign, id) = fixture.create_straggler();
        fixture.pass_available_seeds("b");
        let request = fixture.create_request("slow", 0, vec![(id, create_saved_failure("slow", FailureKind::Hang))]);
        fixture.send_request(request.clone());
        let task = fixture.acquire_leases("b", 1).remove(0);
        let next = resolve_seed(task.get_executions(), task.get_requirement());
        assert!(
            matches!(next, Resolution::Execute(NextExecution::Repeat(hang)) if hang.bundle_key == Some("slow".into()))
        );
        let outcome = kind.map_or(create_outcome("b"), |kind| create_failure(0, "b", kind).outcome);
        let mut execution = repeat_execution(&task, outcome);
        execution.prefix_checks[0].is_prefix = is_prefix;
        fixture.send_result("b", task.id, TaskResult::Undecided(vec![execution], None));
        // A repeated request starts no second comparison.
        fixture.send_request(request);
        assert!(fixture.acquire_leases("b", 1).is_empty());
        assert_eq!(fixture.read_state(&campaign), expected_state);
        assert_eq!(fixture.read_status(&campaign).abandoned_seeds.len(), usize::from(expected_state == "incomplete"));
        assert_eq!(fixture.has_finding(&campaign), expected_state != "finished");
    }
}

#[test]
fn hang_does_not_overrule_the_pass_of_a_concurrent_lease() {
    let fixture = Fixture::new(LONG_LEASES);
    let (campaign, id) = fixture.create_straggler();
    let duplicate_id = fixture.acquire_leases("b", 1)[0].id;
    fixture.send_result("slow", id, create_saved_failure("slow", FailureKind::Hang));
    fixture.step_clock(16 * MINUTE_MS);
    let rerun_id = fixture.acquire_leases("a", 1)[0].id;
    assert!(!fixture.send_result("b", duplicate_id, create_pass(0, "b")));
    assert!(!fixture.send_result("a", rerun_id, TaskResult::Verdict(create_failure(0, "a", FailureKind::Hang))));
    assert_eq!(fixture.pass_available_seeds("b"), [0]);
    assert_eq!((fixture.read_state(&campaign), fixture.has_finding(&campaign)), ("finished".into(), false));
}

#[test]
fn seed_that_hangs_in_a_later_poll_each_time_is_abandoned() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("7");
    while let Some(task) = fixture.acquire_leases("a", 1).pop() {
        let mut outcome = create_failure(7, "a", FailureKind::Hang).outcome;
        outcome.counters.event_count += task.get_executions().len() as u64;
        outcome.trace_hash = TraceHash(outcome.counters.event_count.into());
        fixture.send_result("a", task.id, TaskResult::Undecided(vec![repeat_execution(&task, outcome)], None));
    }
    assert_eq!(fixture.read_status(&campaign).abandoned_seeds[0].last_error, "a hang did not recur in the same poll");
}

#[test]
fn unconfirmed_failure_of_a_concurrent_lease_is_kept() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("7");
    let ids = ["a", "b"].map(|worker| fixture.acquire_leases(worker, 1)[0].id);
    fixture.send_result("a", ids[0], create_provisional(create_outcome("a")));
    fixture.send_result("b", ids[1], create_saved_failure("b", FailureKind::Panic));
    fixture.cancel_campaign(&campaign);
    assert!(fixture.ledger.borrow().read_result_set(campaign.set_id).unwrap().list_bundle_keys().eq(["a", "b"]));
    assert!(fixture.has_finding(&campaign));
}

#[test]
fn failure_counts_although_failed_attempts_quarantine_its_worker() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("0..20");
    fixture.acquire_leases("good", 0);
    let tasks = fixture.acquire_leases("faulty", 2);
    fixture.send_result("faulty", tasks[0].id, create_saved_failure("faulty", FailureKind::Panic));
    fixture.fail_available_seeds("faulty");
    assert_eq!(fixture.read_status(&campaign).quarantined_workers.len(), 1);
    let task = fixture.acquire_leases("good", 1).remove(0);
    assert!(task.id.seed == 0 && task.get_executions()[0].is_failure());
    let execution = repeat_execution(&task, create_outcome("good"));
    fixture.send_result("good", task.id, TaskResult::Undecided(vec![execution], None));
    let task = fixture.acquire_leases("good", 1).remove(0);
    let resolution = resolve_seed(task.get_executions(), task.get_requirement());
    assert!(matches!(resolution, Resolution::Mismatch([first, _]) if first.bundle_key == Some("faulty".into())));
    fixture.send_result("good", task.id, TaskResult::Verdict(create_failure(0, "faulty", FailureKind::Nondeterminism)));
    assert_eq!(fixture.pass_available_seeds("good").len(), 19);
    assert_eq!(fixture.read_state(&campaign), "active");
    fixture.send_result("faulty", tasks[1].id, create_saved_failure("faulty", FailureKind::Panic));
    assert_eq!(fixture.list_mismatch_bundles(&campaign), ["faulty"]);
    assert_eq!(fixture.read_state(&campaign), "mismatch");
}

#[test]
fn hang_after_the_end_of_a_campaign_is_audited() {
    let fixture = Fixture::new(EXPIRED_LEASES);
    let campaign = fixture.submit_seeds("7");
    let id = fixture.acquire_leases("slow", 1)[0].id;
    fixture.pass_available_seeds("b");
    fixture.send_result("slow", id, create_saved_failure("slow", FailureKind::Hang));
    assert_eq!(fixture.pass_available_seeds("b"), [7]);
    assert_eq!(fixture.read_state(&campaign), "finished");
}

#[test]
#[should_panic(expected = "KNOWN BUG unnamed-abandoned-seed:")]
fn finished_campaign_names_its_abandoned_seed_after_an_overlapping_one_is_cancelled() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("7..9");
    let error = AttemptError::UsageError("the test has no client".into());
    fixture.send_result("a", fixture.acquire_leases("a", 1)[0].id, TaskResult::Undecided(Vec::new(), Some(error)));
    fixture.pass_available_seeds("a");
    assert_eq!(fixture.read_state(&campaign), "incomplete");
    fixture.cancel_campaign(&fixture.submit_seeds("0..20"));
    let status = fixture.read_status(&campaign);
    assert!(
        status.is_active() || status.abandoned_seeds.len() == 1,
        "KNOWN BUG unnamed-abandoned-seed: seed 7 is not named"
    );
}

#[test]
fn late_hang_of_a_decided_seed_is_no_unconfirmed_failure() {
    let fixture = Fixture::new(EXPIRED_LEASES);
    let campaign = fixture.submit_seeds("7");
    let id = fixture.acquire_leases("slow", 1)[0].id;
    fixture.pass_available_seeds("b");
    fixture.send_result("slow", id, create_saved_failure("slow", FailureKind::Hang));
    fixture.cancel_campaign(&campaign);
    assert_eq!(fixture.read_verdicts(&campaign), [(7, "b".into())]);
    assert_eq!(fixture.read_status(&campaign).abandoned_seeds, []);
}

#[test]
fn cancelled_campaign_names_two_passes_that_differ() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_sampled_seeds("7");
    for (worker, hash) in [("a", 1), ("b", 2)] {
        let outcome = Outcome { trace_hash: TraceHash(hash), ..create_outcome(worker) };
        fixture.send_result(worker, fixture.acquire_leases(worker, 1)[0].id, create_provisional(outcome));
    }
    fixture.cancel_campaign(&campaign);
    let failure = fixture.read_status(&campaign).abandoned_seeds.remove(0).unconfirmed_failure.unwrap();
    assert_eq!(failure.cause.kind, FailureKind::Nondeterminism);
}

#[test]
fn pass_after_a_hang_verdict_is_compared_with_it() {
    let fixture = Fixture::new(LONG_LEASES);
    let (campaign, id) = fixture.create_straggler();
    let hang = TaskResult::Verdict(create_failure(0, "b", FailureKind::Hang));
    fixture.send_result("b", fixture.acquire_leases("b", 1)[0].id, hang);
    fixture.send_result("slow", id, create_pass(0, "slow"));
    assert!(fixture.read_status(&campaign).mismatches[0].message.ends_with("raise --hang-timeout"));
}

#[test]
fn overlapping_campaign_continues_with_the_hang_of_a_cancelled_one() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("7");
    fixture.send_result("a", fixture.acquire_leases("a", 1)[0].id, create_saved_failure("a", FailureKind::Hang));
    fixture.cancel_campaign(&campaign);
    fixture.submit_seeds("7..9");
    let task = fixture.acquire_leases("a", 1).remove(0);
    assert!(task.get_executions()[0].is_hang() && fixture.send_result("a", task.id, create_pass(7, "a")));
    assert_eq!(fixture.pass_available_seeds("a"), [8]);
    fixture.submit_seeds("7");
    assert_eq!(fixture.acquire_seeds("a", 1), [0; 0]);
}

#[test]
#[should_panic(expected = "KNOWN BUG failure-after-the-end:")]
fn campaign_does_not_finish_before_the_failure_of_a_partitioned_worker() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("7");
    let partitioned_id = fixture.acquire_leases("partitioned", 1)[0].id;
    fixture.advance_time(2, "b");
    assert_eq!(fixture.pass_available_seeds("b"), [7]);
    fixture.advance_time(25, "b");
    let earlier_state = fixture.read_state(&campaign);
    fixture.send_result("partitioned", partitioned_id, create_saved_failure("partitioned", FailureKind::Panic));
    assert_eq!(fixture.list_mismatch_bundles(&campaign), ["partitioned"]);
    assert!(earlier_state != "finished", "KNOWN BUG failure-after-the-end: a client has exited with 0");
}

#[test]
fn campaign_waits_for_an_execution_of_its_seed_in_an_overlapping_one() {
    for (result, expected) in
        [(Some(create_panic(7)), "mismatch"), (Some(create_pass(7, "b")), "finished"), (None, "finished")]
    {
        let fixture = Fixture::new(LONG_LEASES);
        let second = fixture.submit_seeds("7..10");
        let slow_id = fixture.acquire_leases("b", 1)[0].id;
        let first = fixture.submit_seeds("7");
        fixture.send_result("a", fixture.acquire_leases("a", 1)[0].id, create_pass(8, "a"));
        fixture.step_clock(16 * MINUTE_MS);
        // The lease of seed 9 continues, and does not delay the first campaign.
        assert_eq!(fixture.acquire_seeds("c", 1), [9]);
        assert_eq!(fixture.pass_available_seeds("a"), [7]);
        assert_eq!(fixture.read_state(&fixture.submit_seeds("7")), "active");
        if let Some(result) = result {
            fixture.send_result("b", slow_id, result);
        } else {
            fixture.cancel_campaign(&second);
            fixture.acquire_leases("a", 1);
        }
        assert_eq!(fixture.read_state(&first), expected);
    }
}
