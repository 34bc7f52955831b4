//! Lists of trials, as hidden campaigns.

use super::*;
use relaysim_campaign::TrialRequest;
use relaysim_runner::Trial;

fn create_trials(count: u64) -> Vec<Trial> {
    let create_trial = |index| Trial {
        seed: 100 + index,
        schedule: None,
        branch: None,
        shard_assignment: None,
        cutoff: Duration::MAX,
        saves_pass: false,
        records_fine_buckets: false,
        is_repetition: false,
    };
    (0..count).map(create_trial).collect()
}

impl Fixture {
    async fn submit_trials(&self, trials: &[Trial], key: &str) -> Result<CampaignKey, CampaignError> {
        let CampaignRequest { spec, hang_timeout, priority, .. } = create_request("0");
        self.ledger.register_build(spec.build_id, "builds/01", 0).await.unwrap();
        Ok(self.ledger.submit_trials(&TrialRequest::new(spec, trials, hang_timeout, priority), key).await?.campaign)
    }
}

#[tokio::test]
async fn trials_run_once_and_leave_no_verdict_or_history() {
    let (fixture, trials) = (Fixture::new(LONG_LEASES).await, create_trials(3));
    let list = fixture.submit_trials(&trials, "key").await.unwrap();
    assert_eq!(fixture.submit_trials(&trials, "key").await.unwrap(), list);
    assert!(fixture.ledger.list_campaigns(10).await.unwrap().is_empty());
    let tasks = fixture.acquire_leases("a", 10).await;
    let digest = &tasks[0].lease.options.spec_digest;
    assert_eq!(tasks.len(), 3);
    for (task, expected) in tasks.iter().zip(&trials) {
        assert_eq!(fixture.ledger.read_trial(digest, task.id.seed).await.unwrap().decode_trial().unwrap(), *expected);
        assert!(fixture.send_result("a", task.id, create_panic(task.id.seed)).await);
    }
    assert_eq!(fixture.read_state(&list).await, "finished");
    assert_eq!(fixture.read_verdicts(&list).await.len(), 3);
    assert!(fixture.ledger.read_trial(digest, 0).await.unwrap_err().is_not_found());

    let campaign = fixture.submit_seeds("0..3").await;
    assert_eq!(fixture.pass_available_seeds("a").await, [0, 1, 2]);
    assert_eq!(fixture.read_state(&campaign).await, "finished");
    let history = fixture.ledger.read_history(campaign.id).await.unwrap();
    assert_eq!(
        serde_json::json!(history.earlier_campaigns),
        serde_json::json!(relaysim_report::TestHistory::default())
    );
    fixture.survives_pruning().await;
    assert!(fixture.ledger.read_progress(list.id).await.unwrap_err().is_not_found());
}

#[tokio::test]
async fn late_result_of_a_lost_worker_changes_nothing() {
    let fixture = Fixture::new(EXPIRED_LEASES).await;
    let list = fixture.submit_trials(&create_trials(1), "key").await.unwrap();
    let lost_task = fixture.acquire_leases("lost", 1).await.remove(0);
    assert_eq!(fixture.pass_available_seeds("a").await, [0]);
    assert!(!fixture.send_result("lost", lost_task.id, create_panic(0)).await);
    assert_eq!(fixture.read_state(&list).await, "finished");
    assert_eq!(fixture.read_verdicts(&list).await, [(0, "a".into())]);
}

#[tokio::test]
async fn cancellation_revokes_the_running_trials() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let list = fixture.submit_trials(&create_trials(5), "key").await.unwrap();
    let task = fixture.acquire_leases("a", 1).await.remove(0);
    fixture.ledger.cancel_campaign(&list).await.unwrap();
    let response = fixture.send_request("a", Vec::new(), 1).await;
    assert_eq!((response.leases, response.revoked_seeds), (vec![], vec![(task.id.lease_id, (0..=0).into())]));
}

#[tokio::test]
async fn empty_list_is_refused() {
    let error = Fixture::new(LONG_LEASES).await.submit_trials(&[], "key").await.unwrap_err();
    assert_eq!(error.to_string(), "the list has 0 trials, expected 1 to 100000");
}

#[tokio::test]
async fn prune_counts_lists_apart_from_campaigns() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_trials(&create_trials(2), "key").await.unwrap();
    fixture.submit_seeds("0").await;
    fixture.pass_available_seeds("a").await;
    let (mut removal, policy) = (relaysim_campaign::Removal::default(), RetentionPolicy::default());
    while removal == Default::default() {
        removal = fixture.ledger.prune_campaigns(policy).await.unwrap();
    }
    assert_eq!((removal.campaign_ids.len(), removal.list_count), (2, 1));
}
