//! Only a current lease decides a seed, and only once.

use crate::fixture::*;
use relaysim_scheduler::*;

#[test]
fn stale_and_repeated_results_make_no_second_verdict() {
    let fixture = Fixture::new(EXPIRED_LEASES);
    let campaign = fixture.submit_seeds("7");
    let stale_id = fixture.acquire_leases("a", 1)[0].id;
    let current_id = fixture.acquire_leases("b", 1)[0].id;
    assert!(current_id.lease_id.fencing_token > stale_id.lease_id.fencing_token);
    assert!(!fixture.send_result("a", stale_id, create_pass(7, "a")));
    assert_eq!(fixture.read_verdicts(&campaign), []);
    // That lease did not know the late execution.
    assert!(!fixture.send_result("b", current_id, create_pass(7, "b")));
    let current_id = fixture.acquire_leases("b", 1)[0].id;
    assert!(fixture.send_result("b", current_id, create_pass(7, "b")));
    assert!(!fixture.send_result("b", current_id, create_pass(7, "repeated")));
    assert_eq!(fixture.read_verdicts(&campaign), [(7, "b".into())]);
}

#[test]
fn lease_with_another_nonce_or_holder_decides_nothing() {
    for (worker, nonce_change) in [("a", 1), ("b", 0)] {
        let fixture = Fixture::new(LONG_LEASES);
        let campaign = fixture.submit_seeds("7");
        let mut id = fixture.acquire_leases("a", 1)[0].id;
        id.lease_id.nonce ^= nonce_change;
        assert!(!fixture.send_result(worker, id, create_pass(7, worker)));
        assert_eq!(fixture.read_verdicts(&campaign), []);
    }
}

#[test]
fn verdict_of_a_seed_outside_its_lease_is_only_an_execution() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("7..9");
    fixture.send_result("a", fixture.acquire_leases("a", 1)[0].id, create_pass(8, "a"));
    assert_eq!(fixture.read_verdicts(&campaign), []);
    let tasks = fixture.acquire_leases("a", 2);
    assert_eq!(Vec::from_iter(tasks.iter().map(|task| (task.id.seed, task.get_executions().len()))), [(8, 1), (7, 0)]);
}

#[test]
fn repeated_request_gets_the_same_leases_and_an_obsolete_one_changes_nothing() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("0..10");
    let id = fixture.acquire_leases("a", 1)[0].id;
    let request =
        ExchangeRequest { idle_core_count: 2, ..fixture.create_request("a", 0, vec![(id, create_pass(0, "a"))]) };
    let lost_response = fixture.commit_request(request.clone());
    assert_eq!(fixture.send_request(request.clone()), lost_response);
    assert_eq!(fixture.acquire_seeds("a", 1), [3]);
    let write_count = fixture.ledger.borrow().write_count;
    assert_eq!(fixture.commit_request(request).leases, []);
    assert_eq!(fixture.ledger.borrow().write_count, write_count);
    assert_eq!(fixture.read_verdicts(&campaign), [(0, "a".into())]);
    assert_eq!(fixture.pass_available_seeds("b"), Vec::from_iter(4..10));
}

#[test]
fn heartbeat_extends_a_lease_and_a_cancellation_ends_it() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("7");
    let id = fixture.acquire_leases("a", 1)[0].id;
    fixture.advance_time(3, "a");
    assert_eq!(fixture.acquire_seeds("b", 1), [0; 0]);
    assert!(fixture.renew_lease("a", id));
    fixture.cancel_campaign(&campaign);
    fixture.submit_seeds("7");
    assert!(!fixture.renew_lease("a", id));
    assert_eq!(fixture.acquire_seeds("b", 1), [7]);
}

#[test]
fn seeds_cover_the_unsigned_64_bit_range() {
    let fixture = Fixture::new(LONG_LEASES);
    for seeds in [u64::MAX - 200..=u64::MAX, i64::MAX as u64 - 1..=i64::MAX as u64 + 2] {
        let campaign = fixture.submit_seeds(&format!("{seeds:?}"));
        assert_eq!(fixture.pass_available_seeds("a"), Vec::from_iter(seeds.clone()));
        assert!(fixture.read_verdicts(&campaign).into_iter().map(|(seed, _)| seed).eq(seeds));
    }
    fixture.submit_campaign(2, &format!("0..={}", u64::MAX), |_, _| {});
    assert_eq!(fixture.acquire_seeds("a", 2), [0, 1]);
}

#[test]
fn straggler_is_duplicated_once_and_its_first_result_wins() {
    for winner_index in [0, 1] {
        let fixture = Fixture::new(LONG_LEASES);
        let campaign = fixture.submit_seeds("0..2");
        let leases = fixture.acquire_leases("slow", 2);
        fixture.send_result("slow", leases[1].id, create_pass(1, "slow"));
        fixture.step_clock(1_000_000);
        assert_eq!(fixture.acquire_seeds("slow", 1), [0; 0]);
        let mut holders = [("slow", leases[0].id), ("b", fixture.acquire_leases("b", 1)[0].id)];
        assert_eq!(fixture.acquire_seeds("c", 1), [0; 0]);
        holders.rotate_left(winner_index);
        for ((worker, lease_id), expected) in holders.into_iter().zip([true, false]) {
            assert_eq!(fixture.send_result(worker, lease_id, create_pass(0, worker)), expected);
        }
        assert_eq!(fixture.read_verdicts(&campaign), [(0, holders[0].0.into()), (1, "slow".into())]);
    }
}

#[test]
fn clock_step_neither_expires_a_lease_nor_extends_it() {
    for step_ms in [1000 * MINUTE_MS, -1000 * MINUTE_MS] {
        let fixture = Fixture::new(LONG_LEASES);
        fixture.submit_seeds("7");
        fixture.acquire_leases("dead", 1);
        fixture.step_clock(step_ms);
        assert_eq!(fixture.acquire_seeds("b", 1), [0; 0]);
        let mut lease_count = 0;
        for _ in 0..3 {
            fixture.step_clock(21 * MINUTE_MS);
            lease_count += fixture.acquire_leases("b", 1).len();
        }
        assert_eq!(lease_count, 1);
    }
}

#[test]
fn pass_of_a_concurrent_lease_does_not_discard_a_saved_failure() {
    for failing_index in [0, 1] {
        let fixture = Fixture::new(LONG_LEASES);
        let (_, id) = fixture.create_straggler();
        let holders = [("slow", id), ("b", fixture.acquire_leases("b", 1)[0].id)];
        let (worker, id) = holders[failing_index];
        assert!(fixture.send_result(worker, id, create_saved_failure(worker, relaysim_format::FailureKind::Panic)));
        let (worker, id) = holders[1 - failing_index];
        assert!(!fixture.send_result(worker, id, create_pass(0, worker)));
        let task = fixture.acquire_leases(worker, 1).remove(0);
        let Resolution::Mismatch(pair) = resolve_seed(task.get_executions(), task.get_requirement()) else {
            panic!("{task:?}")
        };
        assert_eq!(pair.map(Execution::is_failure), [false, true]);
    }
}

#[test]
fn name_belongs_to_one_process_until_that_exits() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.submit_seeds("0..10");
    for (session_id, is_exiting, is_taken) in
        [(1, false, false), (2, false, true), (1, true, false), (2, false, false), (1, false, true)]
    {
        let request = ExchangeRequest {
            is_exiting,
            idle_core_count: 1,
            ..fixture.create_request("node", session_id, Vec::new())
        };
        let response = fixture.send_request(request);
        assert_eq!((response.is_name_taken, response.leases.is_empty()), (is_taken, is_taken || is_exiting));
        assert_eq!(fixture.ledger.borrow().scheduler().list_workers(0)[0].is_live, !is_exiting);
    }
}

#[test]
fn idle_polls_write_nothing_and_keep_only_their_worker_live() {
    let fixture = Fixture::new(LONG_LEASES);
    let list_live_flags = || {
        let workers = fixture.ledger.borrow().scheduler().list_workers(fixture.now_ms.get());
        Vec::from_iter(workers.iter().map(|worker| worker.is_live))
    };
    fixture.acquire_leases("dead", 1);
    for _ in 0..9 {
        for _ in 0..10 {
            fixture.acquire_leases("idle", 1);
        }
        fixture.step_clock(11 * MINUTE_MS);
        assert!(list_live_flags()[1]);
    }
    // The first heartbeat after a long time without any must not revive other workers.
    fixture.step_clock(1000 * MINUTE_MS);
    fixture.acquire_leases("new", 1);
    assert_eq!(list_live_flags(), [false, false, true]);
    // `idle` needed five for its 90 polls, and each other worker one.
    assert_eq!(fixture.ledger.borrow().write_count, 7);
}

/// The polls of an idle worker change nothing else, so the step itself must be stored.
#[test]
fn lease_expires_after_a_backward_step_of_the_clock_while_only_idle_workers_poll() {
    let fixture = Fixture::new(LONG_LEASES);
    fixture.submit_seeds("7");
    assert_eq!(fixture.acquire_seeds("lost", 1), [7]);
    fixture.acquire_leases("idle", 0);
    fixture.step_clock(-1000 * LONG_LEASES.lease_duration.as_millis() as i64);
    fixture.advance_time(2, "idle");
    assert_eq!(fixture.acquire_seeds("idle", 1), [7]);
}
