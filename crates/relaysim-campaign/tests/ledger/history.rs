//! Which earlier campaigns a campaign is compared with.

use super::*;

#[tokio::test]
async fn shard_count_is_part_of_the_configuration() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let mut digests = Vec::new();
    for shard_count in ["1", "2", "4"] {
        let mut request = create_request("0");
        request.spec.shard_count = shard_count.parse().unwrap();
        let campaign = fixture.ledger.submit_campaign(&request).await.unwrap();
        let mut report =
            relaysim_report::CampaignSummary::default().create_report("echo", BuildId([1; 32]), 1, str::to_owned);
        report.context = fixture.ledger.read_history(campaign.id).await.unwrap().context;
        digests.push(serde_json::json!(report.to_record())["campaign"]["configuration_digest"].to_string());
    }
    assert_eq!(BTreeSet::from_iter(&digests).len(), 3, "{digests:?}");
    // The stored records of earlier releases have this digest.
    assert_eq!(digests[0], "\"a38f219220ee097f\"");
}
