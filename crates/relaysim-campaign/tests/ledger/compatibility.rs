//! A ledger of each released version, which every later release must read and resume. Never edit a sample.

use super::*;
use relaysim_campaign::{CampaignId, CampaignState};

#[tokio::test]
async fn version_2_sample_opens_and_its_campaign_resumes() {
    assert_sample_resumes(include_bytes!("samples/version-2.sqlite.zst")).await;
}

#[tokio::test]
async fn version_3_sample_opens_and_its_campaign_resumes() {
    assert_sample_resumes(include_bytes!("samples/version-3.sqlite.zst")).await;
}

/// The coordinator was killed while seed 4 had a lease. Seed 3 was abandoned after its first execution had failed.
#[tokio::test]
async fn version_3_farm_sample_keeps_its_jobs() {
    let (ledger, directory) = open_sample(include_bytes!("samples/version-3-farm.sqlite.zst")).await;
    let status = ledger.read_status(CampaignId(4)).await.unwrap();
    assert_eq!((status.progress.state, status.progress.passed_count), (CampaignState::Active, 4));
    let [abandoned] = status.abandoned_seeds.try_into().unwrap();
    assert_eq!((abandoned.seed, abandoned.attempt_count), (3, 5));
    assert_eq!(abandoned.unconfirmed_failure.unwrap().cause.kind, FailureKind::Error);
    assert_eq!(ledger.read_spec(status.progress.campaign.result_set_id).await.unwrap().test, "run_workload");

    let [task] = Fixture::from_sample(ledger, directory).acquire_leases("b", 9).await.try_into().unwrap();
    assert_eq!(task.id.seed, 4);
}

/// The coordinator was killed during the second executions of seed 2, which had failed, and seed 3, which had passed.
#[tokio::test]
async fn version_4_farm_sample_keeps_its_first_executions() {
    let (ledger, directory) = open_sample(include_bytes!("samples/version-4-farm.sqlite.zst")).await;
    let status = ledger.read_status(CampaignId(3)).await.unwrap();
    assert_eq!(status.progress.state, CampaignState::Active);
    let verdicts = ledger
        .read_verdicts(&status.progress.campaign, VerdictSelection::All, &mut VerdictCursor::default())
        .await
        .unwrap();
    assert_eq!(Vec::from_iter(verdicts.iter().map(|verdict| (verdict.seed, verdict.is_verified()))), [(1, true)]);

    ledger.cancel_campaign(&status.progress.campaign).await.unwrap();
    let [abandoned] = ledger.read_status(CampaignId(3)).await.unwrap().abandoned_seeds.try_into().unwrap();
    let spec = ledger.read_spec(status.progress.campaign.result_set_id).await.unwrap();
    let campaign = ledger.submit_campaign(&CampaignRequest { spec, ..crate::create_request("2") }).await.unwrap();
    let fixture = Fixture::from_sample(ledger, directory);
    fixture.send_result("b", fixture.acquire_leases("b", 1).await[0].id, create_pass(2, "b")).await;
    let [mismatch] = fixture.read_status(&campaign).await.verdict_conflicts.try_into().unwrap();
    assert_eq!(mismatch.bundle_key, Some(abandoned.unconfirmed_failure.unwrap().bundle));
}

impl Fixture {
    fn from_sample(ledger: Ledger, directory: TempDir) -> Self {
        Self { ledger, url: String::new(), directory: directory.into(), sessions: Arc::default() }
    }
}

async fn open_sample(sample: &[u8]) -> (Ledger, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.sqlite");
    std::fs::write(&path, zstd::decode_all(sample).unwrap()).unwrap();
    let ledger = Ledger::open_sqlite(&path).await.unwrap();
    (ledger, directory)
}

/// `sample` is the ledger of a local campaign with two seeds, a parameter, and a schedule with every fault kind.
async fn assert_sample_resumes(sample: &[u8]) {
    let (ledger, _directory) = open_sample(sample).await;

    let [progress] = ledger.list_campaigns(10).await.unwrap().try_into().unwrap();
    assert_eq!((progress.state, progress.passed_count, progress.failed_count), (CampaignState::Finished, 1, 1));
    let spec = ledger.read_spec(progress.campaign.result_set_id).await.unwrap();
    assert_eq!((spec.test.as_str(), spec.parameters["request_count"].as_str()), ("echo_replies", "20"));
    assert_eq!(spec.schedule.as_ref().unwrap().faults.len(), 18);

    // A change to the serialization of a spec would change its digest, and start a new campaign.
    let request = CampaignRequest { spec, ..crate::create_request(&progress.campaign.seeds.to_string()) };
    let campaign = ledger.submit_campaign(&request).await.unwrap();
    assert_eq!(campaign.result_set_id, progress.campaign.result_set_id);
    assert_eq!(ledger.read_status(campaign.id).await.unwrap().progress.count_remaining_seeds(), 0);

    let verdicts = ledger.read_verdicts(&campaign, VerdictSelection::All, &mut VerdictCursor::default()).await.unwrap();
    let [passed, failed] = verdicts.try_into().unwrap();
    assert_eq!((passed.seed, passed.outcome.failure, passed.bundle_key), (u64::MAX - 1, None, None));
    assert_eq!((failed.seed, failed.outcome.failure.unwrap().kind), (u64::MAX, FailureKind::Panic));
    assert_eq!(failed.outcome.trace_hash.to_string(), "26c7e7489bb4d5edf134f0e9bff072fe");
    assert_eq!(failed.outcome.markers, [("request".into(), 20)].into());
    assert_eq!(failed.compared_worker.as_deref(), Some("local"));
    assert_eq!(failed.bundle_key.as_deref(), Some("failures/echo_replies-18446744073709551615-902c5a721ee2.bundle"));
}

#[tokio::test]
async fn upgraded_campaigns_of_one_command_share_its_id_and_recover_their_expectations() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.sqlite");
    std::fs::write(&path, zstd::decode_all(&include_bytes!("samples/version-3-farm.sqlite.zst")[..]).unwrap()).unwrap();
    let pool = sqlx::SqlitePool::connect(path.to_str().unwrap()).await.unwrap();
    let sql = r#"INSERT INTO campaigns SELECT 1, 'other', spec, verification_ppm, 0, build_id FROM campaigns WHERE id = 4;
        INSERT INTO submissions (id, campaign_id, first_seed, last_seed, state)
        SELECT 1, 1, first_seed, last_seed, state FROM submissions WHERE id = 4;
        UPDATE verdicts SET verdict = json_set(json_remove(verdict, '$.outcome.unconfirmed_triggers'), '$.outcome.expectations', json('{"unmet":false}'))"#;
    sqlx::raw_sql(sql).execute(&pool).await.unwrap();
    let ledger = Ledger::open_sqlite(&path).await.unwrap();
    let [progress, other] = ledger.list_campaigns(9).await.unwrap().try_into().unwrap();
    assert_eq!(progress.command_id, other.command_id);

    let spec = ledger.read_spec(progress.campaign.result_set_id).await.unwrap();
    let request = CampaignRequest {
        spec,
        verification_rate: "0%".parse().unwrap(),
        ..crate::create_request(&progress.campaign.seeds.to_string())
    };
    ledger.submit_campaign(&request).await.unwrap();
    let query = sqlx::query_scalar::<_, String>("SELECT expectations FROM campaign_totals WHERE campaign_id = 4");
    assert!(query.fetch_one(&pool).await.unwrap().contains("unmet"));
}

/// Release 0.1.0 left this state if a wider range passed a seed whose failure awaited its second execution.
#[tokio::test]
async fn stored_failure_of_a_job_contradicts_the_stored_pass_of_its_seed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.sqlite");
    std::fs::write(&path, zstd::decode_all(&include_bytes!("samples/version-4-farm.sqlite.zst")[..]).unwrap()).unwrap();
    let pool = sqlx::SqlitePool::connect(path.to_str().unwrap()).await.unwrap();
    let sql = "UPDATE submissions SET state = 'cancelled'; UPDATE jobs SET leases = '[]', lease_count = 0;
        INSERT INTO verdicts SELECT campaign_id, printf('%020d', 2), revision, NULL, json_set(verdict, '$.seed', 2)
        FROM verdicts WHERE campaign_id = 3";
    sqlx::raw_sql(sql).execute(&pool).await.unwrap();
    let ledger = Ledger::open_sqlite(&path).await.unwrap();
    let spec = ledger.read_spec(relaysim_campaign::ResultSetId(3)).await.unwrap();
    let campaign = ledger.submit_campaign(&CampaignRequest { spec, ..crate::create_request("2") }).await.unwrap();
    assert_eq!(ledger.read_status(campaign.id).await.unwrap().verdict_conflicts.len(), 1);
}
