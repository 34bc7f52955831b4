//! Requests that must not change each other's results, and ledgers that were damaged, rolled back or replaced.

use super::*;
use relaysim_campaign::VerdictAudit;

use std::num::NonZeroU32;

#[tokio::test]
async fn request_with_other_options_does_not_join_an_active_campaign() {
    let night_request = create_request("0..100");
    for (request, is_shared) in [
        (CampaignRequest { max_failure_count: NonZeroU32::new(1), ..create_request("0..100") }, false),
        (CampaignRequest { run_timeout: Some(Duration::from_secs(1)), ..create_request("0..100") }, false),
        (CampaignRequest { hang_timeout: Duration::from_millis(10), ..create_request("99") }, false),
        (CampaignRequest { max_failure_count: NonZeroU32::new(1), ..create_request("0..50") }, true),
    ] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let night = fixture.submit_with_canary(&night_request, "night", create_panic(0)).await;
        let submit_campaign =
            async |request, key| fixture.ledger.submit_farm_campaign(request, key).await.unwrap().campaign;
        let other = submit_campaign(&request, "other").await;
        assert_eq!(other.result_set_id == night.result_set_id, is_shared, "{request:?}");
        for key in ["attachment", "resumption"] {
            assert_eq!(
                [submit_campaign(&night_request, key).await, submit_campaign(&request, key).await],
                [night, other]
            );
            for campaign in [night, other] {
                fixture.ledger.cancel_campaign(&campaign).await.unwrap();
            }
        }
    }
}

#[tokio::test]
async fn replaced_ledger_rejects_a_lease_with_equal_ids() {
    let (old_fixture, fixture) = (Fixture::new(LONG_LEASES).await, Fixture::new(LONG_LEASES).await);
    assert_eq!(old_fixture.submit_seeds("7").await, fixture.submit_seeds("7").await);
    let (old_id, id) = (old_fixture.acquire_leases("a", 1).await[0].id, fixture.acquire_leases("a", 1).await[0].id);
    assert_eq!(old_id.lease_id.fencing_token, id.lease_id.fencing_token);
    assert!(!fixture.send_result("a", old_id, create_pass(7, "a")).await);
    assert_eq!(fixture.ledger.list_campaigns(1).await.unwrap()[0].passed_count, 0);
    assert!(fixture.acquire_leases("b", 1).await.is_empty());
    // The seed has gained an execution, so only a further lease decides it, and that one gets both results.
    assert!(!fixture.send_result("a", id, create_panic(7)).await);
    let task = fixture.acquire_leases("a", 1).await.remove(0);
    assert_eq!(task.get_executions().len(), 2);
    assert!(fixture.send_result("a", task.id, create_panic(7)).await);
}

#[tokio::test]
async fn reader_detects_a_rollback_and_damaged_columns() {
    for (sql, expected_message) in [
        ("DELETE FROM batches WHERE failure_kind IS NULL", "no longer has the verdict of seed 0"),
        ("UPDATE batches SET verdicts = SUBSTR(verdicts, 2)", "no longer has the verdict of seed 0"),
        ("UPDATE batches SET verdicts = SUBSTR(verdicts, 2) WHERE failure_kind = 'panic'", "seed 1 cannot be read"),
        ("UPDATE batches SET failure_kind = NULL", "seed 1 cannot be read"),
        ("UPDATE batches SET failure_kind = 'hang' WHERE failure_kind = 'panic'", "seed 1 contradicts"),
        ("UPDATE batches SET revision = 1 WHERE failure_kind = 'panic'", "but its totals are 1 and 1"),
        ("UPDATE result_sets SET spec = REPLACE(spec, 'echo', 'ecio')", "does not have its digest"),
        ("UPDATE result_sets SET spec_digest = 'other'", "belongs to another campaign"),
    ] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let campaign = fixture.submit_seeds("0..2").await;
        let (leases, mut cursor) = (fixture.acquire_leases("a", 2).await, VerdictCursor::default());
        let mut audit = VerdictAudit::new(&create_request("0..2").spec, campaign.seeds);
        let mut audit_ledger = async || {
            audit.add_verdicts(&fixture.ledger.read_verdicts(&campaign, VerdictSelection::All, &mut cursor).await?)?;
            audit.check_totals(&fixture.ledger.read_progress(campaign.id).await?)?;
            fixture.ledger.read_spec(campaign.result_set_id).await
        };
        fixture.send_result("a", leases[0].id, create_pass(0, "a")).await;
        audit_ledger().await.unwrap();
        fixture.send_result("a", leases[1].id, create_panic(1)).await;
        fixture.execute_sql(sql).await;
        let message = audit_ledger().await.unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}

#[tokio::test]
async fn command_resumes_after_one_of_its_seeds_ran_with_other_options() {
    let verify_all = |seeds| CampaignRequest { verification_rate: "all".parse().unwrap(), ..create_request(seeds) };
    let create_fresh_request = |seeds| CampaignRequest { is_fresh: true, ..create_request(seeds) };
    for (request, other_request, is_complete, expected) in [
        (create_request("0..20"), create_fresh_request("7"), false, true),
        (create_request("0..20"), verify_all("7"), true, true),
        (verify_all("0..20"), create_request("7"), true, true),
        (verify_all("0..20"), create_request("7"), false, false),
        (create_request("0..20"), create_fresh_request("0..30"), true, false),
    ] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let campaign = fixture.ledger.submit_campaign(&request).await.unwrap();
        if is_complete {
            fixture.pass_available_seeds("a").await;
        }
        fixture.ledger.submit_campaign(&other_request).await.unwrap();
        assert_eq!(fixture.ledger.submit_campaign(&request).await.unwrap() == campaign, expected, "{other_request:?}");
    }
}

#[tokio::test]
async fn repeated_command_gives_its_stopped_and_active_tests_one_id() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for (command_id, seeds) in [(1, "0"), (1, "1"), (2, "0"), (2, "1")] {
        let request = CampaignRequest { command_id: Some(command_id), ..create_request(seeds) };
        let campaign = fixture.ledger.submit_campaign(&request).await.unwrap();
        if (command_id, seeds) == (1, "0") {
            fixture.ledger.cancel_campaign(&campaign).await.unwrap();
        }
    }
    let [first, second] = fixture.ledger.list_campaigns(9).await.unwrap().try_into().unwrap();
    assert_eq!(first.command_id, second.command_id);
}

#[tokio::test]
async fn hang_under_a_shorter_timeout_is_not_resumed_and_discards_no_other_range() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submit_campaign = async |request| fixture.ledger.submit_campaign(&request).await.unwrap();
    let first = submit_campaign(create_request("0..10")).await;
    fixture.ledger.cancel_campaign(&first).await.unwrap();
    let short = submit_campaign(CampaignRequest { hang_timeout: Duration::from_millis(10), ..create_request("9") });
    assert_eq!(short.await.result_set_id, first.result_set_id);
    let hang = TaskResult::Verdict(create_failure(9, "a", FailureKind::Hang));
    assert!(fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, hang).await);
    for (seeds, expected) in [("0..9", true), ("9", false), ("0..10", false)] {
        assert_eq!(
            submit_campaign(create_request(seeds)).await.result_set_id == first.result_set_id,
            expected,
            "{seeds}"
        );
    }
}

#[tokio::test]
async fn interrupted_command_resumes_after_other_seeds_ran_at_a_lower_verification_rate() {
    // Seed 0 has a verdict. A range with both decided and undecided seeds continues the campaign at its own rate.
    for (seeds, shares_campaign, is_resumed) in
        [("999", false, true), ("7", false, true), ("0", true, true), ("0..9", true, false)]
    {
        let fixture = Fixture::new(LONG_LEASES).await;
        let first = fixture.submit_seeds("0..20").await;
        fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_pass(0, "a")).await;
        fixture.ledger.cancel_campaign(&first).await.unwrap();
        let request = CampaignRequest { verification_rate: "0%".parse().unwrap(), ..create_request(seeds) };
        let other = fixture.ledger.submit_campaign(&request).await.unwrap();
        assert_eq!(fixture.submit_seeds("0..20").await == first, is_resumed, "{seeds}");
        assert_eq!(other.result_set_id == first.result_set_id, shares_campaign, "{seeds}");
        assert_eq!(fixture.ledger.submit_campaign(&request).await.unwrap() == other, is_resumed, "{seeds}");
    }
}

#[tokio::test]
async fn repeated_command_attaches_to_its_active_campaign_after_a_hang() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let short_request = CampaignRequest { hang_timeout: Duration::from_millis(10), ..create_request("0..5") };
    let short = fixture.ledger.submit_campaign(&short_request).await.unwrap();
    fixture.ledger.cancel_campaign(&short).await.unwrap();
    let request = create_request("0..10");
    let campaign = fixture.submit_with_canary(&request, "first", create_panic(0)).await;
    let hang = TaskResult::Verdict(create_failure(0, "a", FailureKind::Hang));
    assert!(fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, hang).await);
    assert_eq!(fixture.ledger.submit_farm_campaign(&request, "repeated").await.unwrap().campaign, campaign);
}

#[tokio::test]
async fn stopped_campaign_does_not_rejoin_an_active_one_with_another_hang_timeout() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let short_request = CampaignRequest { hang_timeout: Duration::from_millis(10), ..create_request("9") };
    let short = fixture.ledger.submit_campaign(&short_request).await.unwrap();
    fixture.ledger.cancel_campaign(&short).await.unwrap();
    let active = fixture.submit_with_canary(&create_request("0..10"), "first", create_panic(0)).await;
    assert_eq!(active.result_set_id, short.result_set_id);
    fixture.ledger.submit_campaign(&CampaignRequest { is_fresh: true, ..create_request("100") }).await.unwrap();
    assert_ne!(fixture.ledger.submit_campaign(&short_request).await.unwrap().result_set_id, active.result_set_id);
}
