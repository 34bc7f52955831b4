//! Faults of the network or of a worker must cost neither a seed its attempts, nor a healthy worker its seeds.

use super::*;

#[tokio::test]
async fn lease_that_its_worker_never_received_is_no_failed_attempt() {
    let fixture = Fixture::new(EXPIRED_LEASES).await;
    fixture.submit_seeds("7").await;
    for _ in 0..40 {
        assert_eq!(fixture.acquire_leases("a", 1).await.len(), 1);
    }
}

#[tokio::test]
async fn paused_workers_use_up_attempts_only_after_20_pauses() {
    let fixture = Fixture::new(EXPIRED_LEASES).await;
    fixture.submit_seeds("7").await;
    let mut lease_count = 0;
    for worker in ["a", "b"].iter().cycle().take(40) {
        lease_count += fixture.acquire_leases(worker, 1).await.len();
    }
    assert_eq!(lease_count, 20 + EXPIRED_LEASES.max_attempt_count as usize);
}

#[tokio::test]
async fn worker_in_a_restart_loop_leaves_the_seed_to_a_busy_healthy_one() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("0").await;
    fixture.pass_available_seeds("busy").await;
    fixture.submit_seeds("7").await;
    for index in 0..30 {
        fixture.acquire_leases(&format!("restarted-{index}"), 1).await;
        fixture.advance_time(1, "busy").await;
    }
    assert_eq!(fixture.pass_available_seeds("busy").await, [7]);
}

#[tokio::test]
async fn seeds_that_fail_everywhere_quarantine_no_worker() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("100").await;
    fixture.pass_available_seeds("b").await;
    let submission = fixture.submit_seeds("0..60").await;
    for Lease { id, .. } in fixture.acquire_leases("a", 60).await {
        let result =
            if id.seed % 5 == 0 { AttemptResult::Failed("no memory".into()) } else { create_pass(id.seed, "a") };
        fixture.send_result("a", id, result).await;
    }
    fixture.fail_available_seeds("b").await;
    assert_eq!(fixture.read_status(&submission).await.quarantined_workers, []);
}
