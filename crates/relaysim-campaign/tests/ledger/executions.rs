//! Every reported execution is compared with the stored verdict of its seed.

use super::*;

impl Fixture {
    /// Lets the worker `faulty` fail `seed_count` seeds, and two other machines contradict it on ten.
    async fn contradict_faulty_worker(&self, seed_count: u32) {
        for Task { id, .. } in self.acquire_leases("faulty", seed_count).await {
            self.send_result("faulty", id, create_saved_failure("faulty", FailureKind::Panic)).await;
        }
        for worker in ["a", "b"] {
            for Task { id, .. } in self.acquire_leases(worker, 5).await {
                let verdict = Verdict {
                    compared_worker: Some(worker.into()),
                    ..create_failure(id.seed, "faulty", FailureKind::Nondeterminism)
                };
                self.send_result(worker, id, TaskResult::Verdict(verdict)).await;
            }
        }
    }
}

#[tokio::test]
async fn result_of_an_expired_lease_contradicts_the_verdict_of_a_stopped_campaign() {
    let mismatch = TaskResult::Verdict(create_failure(7, "slow", FailureKind::Nondeterminism));
    for (late_result, verdict, expected_bundle, drops_passes) in [
        (create_saved_failure("slow", FailureKind::Panic), create_pass(7, "b"), "slow", false),
        (create_saved_failure("slow", FailureKind::Panic), create_pass(7, "b"), "slow", true),
        (mismatch, create_pass(7, "b"), "key", false),
        (create_pass(7, "slow"), create_panic(7), "key", false),
    ] {
        let fixture = Fixture::new(EXPIRED_LEASES).await;
        let campaign = fixture.submit_seeds("7..9").await;
        let late_id = fixture.acquire_leases("slow", 1).await[0].id;
        fixture.acquire_leases("b", 0).await;
        fixture.run_available_seeds("b", 1, |seed| if seed == 7 { verdict.clone() } else { create_panic(8) }).await;
        fixture.prune_campaigns(RetentionPolicy { keeps_failures: true, drops_passes, ..Default::default() }).await;
        assert!(!fixture.send_result("slow", late_id, late_result).await);
        let [mismatch] = fixture.read_status(&campaign).await.verdict_conflicts.try_into().unwrap();
        assert_eq!(mismatch.bundle_key.unwrap(), expected_bundle);
        assert_eq!(fixture.read_state(&campaign).await, "mismatch");
        assert_eq!(fixture.ledger.list_provisional_bundle_keys().await.unwrap(), [expected_bundle]);
    }
}

#[tokio::test]
async fn mismatch_or_unconfirmed_failure_keeps_a_campaign_from_being_pruned() {
    for is_late in [true, false] {
        let fixture = Fixture::new(EXPIRED_LEASES).await;
        let campaign = fixture.submit_seeds("7").await;
        let id = fixture.acquire_leases("a", 1).await[0].id;
        if is_late {
            assert_eq!(fixture.pass_available_seeds("b").await, [7]);
        }
        fixture.send_result("a", id, create_saved_failure("a", FailureKind::Panic)).await;
        fixture.ledger.cancel_campaign(&campaign).await.unwrap();
        assert_eq!(fixture.ledger.list_provisional_bundle_keys().await.unwrap(), ["a"]);
        assert_eq!(fixture.ledger.has_unconfirmed_bundle(campaign.result_set_id, "a").await.unwrap(), !is_late);
        assert!(fixture.survives_pruning().await);
    }
}

#[tokio::test]
async fn hang_after_the_end_of_a_campaign_activates_it_again() {
    let fixture = Fixture::new(EXPIRED_LEASES).await;
    let campaign = fixture.submit_seeds("7").await;
    let id = fixture.acquire_leases("slow", 1).await[0].id;
    let mut outcome = create_outcome("b");
    (outcome.trace_hash, outcome.counters.event_count) = (TraceHash(1), 9);
    fixture.run_available_seeds("b", 1, |seed| create_verdict(seed, outcome.clone())).await;
    fixture.send_result("slow", id, create_saved_failure("slow", FailureKind::Hang)).await;
    let progress = fixture.read_status(&campaign).await.progress;
    assert!(progress.is_active() && progress.audit_count == 1);
    assert!(fixture.acquire_leases("b", 1).await[0].has_verdict());
}

#[tokio::test]
async fn passes_of_a_contradicted_machine_run_again() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("100..103").await;
    fixture.pass_available_seeds("faulty").await;
    fixture.submit_seeds("103..105").await;
    fixture.pass_available_seeds("a").await;
    fixture.submit_seeds("0..10").await;
    fixture.contradict_faulty_worker(10).await;
    assert!(fixture.acquire_leases("a", 9).await.iter().map(|task| task.id.seed).eq(100..103));
}

#[tokio::test]
async fn merged_passes_of_a_contradicted_machine_run_again() {
    for other_machine_count in [0, 3, 40] {
        let fixture = Fixture::new(LONG_LEASES).await;
        fixture.submit_seeds(&format!("100..{}", 121 + other_machine_count)).await;
        let others = (0..other_machine_count).map(|index| format!("faulty-{index}"));
        for worker in std::iter::repeat_n("faulty".into(), 20).chain(others).chain(["a".into()]) {
            let id = fixture.acquire_leases(&worker, 1).await[0].id;
            fixture.send_result(&worker, id, create_pass(id.seed, &worker)).await;
        }
        assert_eq!(fixture.count_pass_rows().await, 2);
        fixture.submit_seeds("0..10").await;
        fixture.contradict_faulty_worker(10).await;
        assert!(fixture.acquire_leases("a", 30).await.iter().map(|task| task.id.seed).eq(100..120));
    }
}

#[tokio::test]
async fn excluded_failure_outlasts_its_quarantine_until_a_prune_includes_failures() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let campaign = fixture.submit_seeds("0..11").await;
    fixture.contradict_faulty_worker(11).await;
    assert_eq!(fixture.pass_available_seeds("a").await, [10]);
    assert_eq!(fixture.read_status(&campaign).await.quarantined_workers[0].unconfirmed_failures[0].0, 10);
    for _ in 0..2 {
        assert_eq!(fixture.read_state(&campaign).await, "finished");
        // Without the ten verdicts, only the excluded failure keeps the campaign.
        fixture.execute_sql("UPDATE campaigns SET failed_count = 0; DELETE FROM history").await;
        assert!(fixture.survives_pruning().await);
        assert_eq!(fixture.ledger.list_provisional_bundle_keys().await.unwrap(), ["faulty"]);
        assert_eq!(fixture.submit_seeds("0..11").await, campaign);
        assert!(fixture.pass_available_seeds("a").await.is_empty());
    }
    fixture.prune_campaigns(RetentionPolicy::default()).await;
    assert_eq!(fixture.ledger.list_campaigns(1).await.unwrap(), []);
    assert!(fixture.ledger.list_provisional_bundle_keys().await.unwrap().is_empty());
}

#[tokio::test]
async fn late_result_that_differs_is_a_mismatch_of_each_overlapping_campaign() {
    let other_hash = Outcome { trace_hash: TraceHash(1), ..create_outcome("slow") };
    let hang = create_failure(1, "slow", FailureKind::Hang).outcome;
    let divergent_hang = Outcome { trace_hash: TraceHash(1), ..hang.clone() };
    for (outcome, expected_count) in [(create_outcome("slow"), 0), (other_hash, 1), (hang, 0), (divergent_hang, 1)] {
        let fixture = Fixture::new(EXPIRED_LEASES).await;
        let narrow_campaign = fixture.submit_seeds("1..3").await;
        let slow_id = fixture.acquire_leases("slow", 1).await[0].id;
        let wide_campaign = fixture.submit_seeds("0..3").await;
        fixture.acquire_leases("a", 0).await;
        fixture.pass_available_seeds("a").await;
        assert!(!fixture.send_result("slow", slow_id, create_verdict(1, outcome)).await);
        for campaign in [narrow_campaign, wide_campaign] {
            assert_eq!(fixture.read_status(&campaign).await.verdict_conflicts.len(), expected_count);
        }
        assert_eq!(fixture.survives_pruning().await, expected_count > 0);
    }
}

#[tokio::test]
async fn unconfirmed_failure_of_another_result_set_contradicts_an_earlier_or_a_later_pass() {
    for is_pass_first in [true, false] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let first = fixture.submit_seeds("7").await;
        let first_id = fixture.acquire_leases("a", 1).await[0].id;
        let request = CampaignRequest { verification_rate: "all".parse().unwrap(), ..create_request("7") };
        fixture.ledger.submit_campaign(&request).await.unwrap();
        let failure = create_saved_failure("b", FailureKind::Panic);
        let mut reports =
            [("b", fixture.acquire_leases("b", 1).await[0].id, failure), ("a", first_id, create_pass(7, "a"))];
        reports.rotate_left(is_pass_first.into());
        for (worker, id, result) in reports {
            assert!(fixture.send_result(worker, id, result).await);
        }
        assert_eq!(fixture.read_state(&first).await, "mismatch");
    }
}

#[tokio::test]
async fn later_failure_of_another_campaign_is_a_mismatch_unless_its_seed_was_fresh() {
    for (fresh_seeds, expected) in [("7", "finished"), ("8", "mismatch")] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let campaign = fixture.submit_seeds("7").await;
        fixture
            .ledger
            .submit_campaign(&CampaignRequest { is_fresh: true, ..create_request(fresh_seeds) })
            .await
            .unwrap();
        fixture.pass_available_seeds("a").await;
        let request = CampaignRequest { verification_rate: "all".parse().unwrap(), ..create_request("7") };
        fixture.ledger.submit_campaign(&request).await.unwrap();
        fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_panic(7)).await;
        assert_eq!(fixture.read_state(&campaign).await, expected);
    }
}

#[tokio::test]
async fn campaign_is_kept_while_the_mismatch_of_another_names_its_bundle() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let bundle_key = Some(format!("failures/{}/a.bundle", fixture.submit_seeds("7").await.result_set_id.0));
    let result = TaskResult::Verdict(Verdict { bundle_key, ..create_failure(7, "a", FailureKind::Panic) });
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, result).await;
    let request = CampaignRequest { verification_rate: "all".parse().unwrap(), ..create_request("7..9") };
    fixture.ledger.submit_campaign(&request).await.unwrap();
    for (seed, expected_count) in [(7, 2), (8, 0)] {
        fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_pass(seed, "a")).await;
        fixture.prune_campaigns(RetentionPolicy::default()).await;
        assert_eq!(fixture.ledger.list_campaigns(9).await.unwrap().len(), expected_count);
    }
}

#[tokio::test]
async fn hang_of_another_campaign_of_the_spec_is_not_compared() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for verification_rate in ["0%", "all"] {
        let request = CampaignRequest { verification_rate: verification_rate.parse().unwrap(), ..create_request("7") };
        let campaign = fixture.ledger.submit_campaign(&request).await.unwrap();
        let verdict = TaskResult::Verdict(create_failure(7, "a", FailureKind::Hang));
        assert!(fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, verdict).await);
        assert_eq!(fixture.read_state(&campaign).await, "finished");
    }
}
