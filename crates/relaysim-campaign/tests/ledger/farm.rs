//! Canaries, repeated requests, builds and expectations.

use super::*;
use relaysim_campaign::CampaignState;

#[tokio::test]
async fn canary_that_passes_aborts_the_campaign_until_it_fails_again() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request = create_request("0..5");
    let campaign = fixture.submit_with_canary(&request, "first", create_pass(0, "a")).await;
    let progress = fixture.read_status(&campaign).await.progress;
    assert_eq!(progress.stop_reason.unwrap(), "the canary seed was not reported as a panic: worker a reported a pass");
    assert!(fixture.acquire_leases("a", 1).await.is_empty());

    assert_eq!(fixture.submit_with_canary(&request, "second", create_panic(0)).await, campaign);
    assert_eq!(fixture.pass_available_seeds("a").await.len(), 5);
    let progress = fixture.read_status(&campaign).await.progress;
    assert_eq!((progress.state, progress.passed_count, progress.failed_count), (CampaignState::Finished, 5, 0));
}

#[tokio::test]
async fn retried_campaign_neither_starts_nor_resumes_a_campaign() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request = CampaignRequest { is_fresh: true, ..create_request("0..5") };
    assert!(fixture.ledger.submit_farm_campaign(&request, "key").await.unwrap_err().is_not_found());
    let campaign = fixture.submit_with_canary(&request, "key", create_panic(0)).await;
    let lease_id = fixture.acquire_leases("a", 1).await[0].id;
    fixture.ledger.cancel_campaign(&campaign).await.unwrap();
    assert_eq!(fixture.ledger.submit_farm_campaign(&request, "key").await.unwrap().campaign, campaign);
    assert!(!fixture.send_result("a", lease_id, create_pass(0, "a")).await);
    assert!(fixture.acquire_leases("a", 1).await.is_empty());
}

#[tokio::test]
async fn retention_keeps_the_builds_of_kept_and_active_campaigns() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let mut campaign_ids = Vec::new();
    let pass = Some(create_pass(7, "a"));
    for (key, build_byte, result) in
        [("a", 1, pass.clone()), ("b", 1, Some(create_panic(7))), ("c", 2, pass), ("d", 3, None)]
    {
        let mut request = CampaignRequest { is_fresh: true, ..create_request("7") };
        request.spec.build_id = BuildId([build_byte; 32]);
        campaign_ids.push(fixture.submit_with_canary(&request, key, create_panic(0)).await.id);
        if let Some(result) = result {
            fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, result).await;
        }
    }
    let policy = RetentionPolicy { min_age: Duration::from_hours(1), keeps_failures: true, drops_passes: false };
    assert!(fixture.ledger.prune_campaigns(policy).await.unwrap().is_complete);
    fixture.prune_campaigns(RetentionPolicy { min_age: Duration::ZERO, ..policy }).await;
    let remaining = fixture.ledger.list_campaigns(10).await.unwrap();
    assert_eq!(Vec::from_iter(remaining.iter().map(|row| row.campaign.id)), [campaign_ids[3], campaign_ids[1]]);
    for (build_byte, expected) in [(1, true), (2, false), (3, true)] {
        assert_eq!(fixture.ledger.read_build_prefix(BuildId([build_byte; 32])).await.is_ok(), expected);
    }
}

#[tokio::test]
async fn campaign_is_vacuous_if_none_of_its_new_or_resumed_verdicts_meets_an_expectation() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for (seeds, expected) in
        [("0..100", "vacuous"), ("0..101", "finished"), ("0..102", "finished"), ("1..103", "finished")]
    {
        let campaign = fixture.submit_seeds(seeds).await;
        for Task { id, .. } in fixture.acquire_leases("a", 100).await {
            let expectations = relaysim_format::Expectations([("no fault fired".into(), id.seed == 100)].into());
            fixture
                .send_result("a", id, create_verdict(id.seed, Outcome { expectations, ..create_outcome("a") }))
                .await;
        }
        assert_eq!(fixture.read_status(&campaign).await.progress.format_state(), expected, "{seeds}");
    }
}

#[tokio::test]
async fn upload_that_was_never_registered_is_pruned_after_a_day() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.ledger.start_upload("builds/a").await.unwrap();
    for expected in [&[][..], &["builds/a"]] {
        fixture.prune_campaigns(RetentionPolicy::default()).await;
        assert_eq!(fixture.ledger.list_obsolete_prefixes().await.unwrap(), expected);
        fixture.execute_sql("UPDATE pending_uploads SET started_at_ms = started_at_ms - 86400000").await;
    }
}
