//! The seed that must fail.

use crate::fixture::*;
use relaysim_scheduler::*;

#[test]
fn canary_that_passes_aborts_the_campaign_until_it_fails_again() {
    let fixture = Fixture::new(LONG_LEASES);
    let submit_with_canary = |result| {
        let campaign = fixture.submit_seeds("0..5");
        let canary = fixture.submit_canary(&campaign);
        let task = fixture.acquire_leases("a", 1).remove(0);
        assert!(task.lease.campaign_id == canary.id && fixture.send_result("a", task.id, result));
        campaign
    };
    let campaign = submit_with_canary(create_pass(0, "a"));
    let reason = fixture.read_status(&campaign).campaign.stop_reason.unwrap();
    assert_eq!(reason, "the canary seed was not reported as a panic: worker a reported a pass");
    assert_eq!(fixture.acquire_seeds("a", 1), [0; 0]);

    assert_eq!(submit_with_canary(create_panic(0)), campaign);
    assert_eq!(fixture.pass_available_seeds("a").len(), 5);
    let Campaign { state, passed_count, failed_count, canary_bundle_key, .. } = fixture.read_status(&campaign).campaign;
    assert_eq!(
        (state, passed_count, failed_count, canary_bundle_key),
        (CampaignState::Finished, 5, 0, Some("key".into()))
    );
}

#[test]
fn campaign_waits_for_its_canary_and_is_aborted_if_that_is_abandoned() {
    let fixture = Fixture::new(LONG_LEASES);
    let campaign = fixture.submit_seeds("7");
    fixture.submit_canary(&campaign);
    let id = fixture.acquire_leases("a", 1)[0].id;
    assert_eq!((fixture.pass_available_seeds("a"), fixture.read_state(&campaign)), (vec![7], "active".into()));
    fixture.send_result("a", id, create_error("no space"));
    fixture.fail_available_seeds("a");
    let reason = fixture.read_status(&campaign).campaign.stop_reason.unwrap();
    assert_eq!(reason, "the canary seed was not reported as a panic: no space");
}
