//! A ledger of each released version, which every later release must read and resume. Never edit a sample.

use relaysim_campaign::protocol::ExchangeRequest;
use relaysim_campaign::{Ledger, SubmissionId, SubmissionRequest, SubmissionState, VerdictCursor};
use relaysim_format::FailureKind;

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
    let (ledger, _directory) = open_sample(include_bytes!("samples/version-3-farm.sqlite.zst")).await;
    let status = ledger.read_status(SubmissionId(4)).await.unwrap();
    assert_eq!((status.progress.state, status.progress.passed_count), (SubmissionState::Active, 4));
    let [abandoned] = status.abandoned_seeds.try_into().unwrap();
    assert_eq!((abandoned.seed, abandoned.attempt_count), (3, 5));
    assert_eq!(abandoned.unconfirmed_failure.unwrap().cause.kind, FailureKind::Error);
    assert_eq!(ledger.read_spec(status.progress.submission.campaign_id).await.unwrap().test, "run_workload");

    let request = ExchangeRequest { worker: "b".into(), requested_lease_count: 9, ..Default::default() };
    let [lease] =
        ledger.exchange_leases(&[request], None).await.unwrap().responses.remove(0).leases.try_into().unwrap();
    assert_eq!((lease.id.seed, lease.concurrent_tokens.len()), (4, 0));
}

/// The coordinator was killed during the second executions of seed 2, which had failed, and seed 3, which had passed.
#[tokio::test]
async fn version_4_farm_sample_keeps_its_leases_and_first_executions() {
    let (ledger, _directory) = open_sample(include_bytes!("samples/version-4-farm.sqlite.zst")).await;
    let status = ledger.read_status(SubmissionId(3)).await.unwrap();
    assert_eq!((status.progress.state, status.running_seeds.len()), (SubmissionState::Active, 2));
    let verdicts = ledger.read_verdicts(&status.progress.submission, &mut VerdictCursor::default()).await.unwrap();
    assert_eq!(Vec::from_iter(verdicts.iter().map(|verdict| (verdict.seed, verdict.is_verified()))), [(1, true)]);

    ledger.cancel_submission(SubmissionId(3)).await.unwrap();
    let [abandoned] = ledger.read_status(SubmissionId(3)).await.unwrap().abandoned_seeds.try_into().unwrap();
    let spec = ledger.read_spec(status.progress.submission.campaign_id).await.unwrap();
    let submission = ledger.submit_campaign(&SubmissionRequest { spec, ..crate::create_request("2") }).await.unwrap();
    let mut request = ExchangeRequest { worker: "b".into(), requested_lease_count: 1, ..Default::default() };
    let lease_id = ledger.exchange_leases(&[request.clone()], None).await.unwrap().responses[0].leases[0].id;
    request.results.push((lease_id, crate::create_pass(2, "b")));
    ledger.exchange_leases(&[request], None).await.unwrap();
    let [conflict] = ledger.read_status(submission.id).await.unwrap().verdict_conflicts.try_into().unwrap();
    assert_eq!(conflict.bundle_key, Some(abandoned.unconfirmed_failure.unwrap().bundle));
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

    let [progress] = ledger.list_submissions(10).await.unwrap().try_into().unwrap();
    assert_eq!((progress.state, progress.passed_count, progress.failed_count), (SubmissionState::Finished, 1, 1));
    let spec = ledger.read_spec(progress.submission.campaign_id).await.unwrap();
    assert_eq!((spec.test.as_str(), spec.parameters["request_count"].as_str()), ("echo_replies", "20"));
    assert_eq!(spec.schedule.as_ref().unwrap().faults.len(), 18);

    // A change to the serialization of a spec would change its digest, and start a new campaign.
    let request = SubmissionRequest { spec, ..crate::create_request(&progress.submission.seeds.to_string()) };
    let submission = ledger.submit_campaign(&request).await.unwrap();
    assert_eq!(submission.campaign_id, progress.submission.campaign_id);
    assert_eq!(ledger.read_status(submission.id).await.unwrap().progress.count_remaining_seeds(), 0);

    let verdicts = ledger.read_verdicts(&submission, &mut VerdictCursor::default()).await.unwrap();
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
    let [progress, other] = ledger.list_submissions(9).await.unwrap().try_into().unwrap();
    assert_eq!(progress.command_id, other.command_id);

    let spec = ledger.read_spec(progress.submission.campaign_id).await.unwrap();
    let request = SubmissionRequest {
        spec,
        verification_rate: "0%".parse().unwrap(),
        ..crate::create_request(&progress.submission.seeds.to_string())
    };
    ledger.submit_campaign(&request).await.unwrap();
    let query = sqlx::query_scalar::<_, String>("SELECT expectations FROM submissions WHERE id = 4");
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
    let spec = ledger.read_spec(relaysim_campaign::CampaignId(3)).await.unwrap();
    let submission = ledger.submit_campaign(&SubmissionRequest { spec, ..crate::create_request("2") }).await.unwrap();
    assert_eq!(ledger.read_status(submission.id).await.unwrap().verdict_conflicts.len(), 1);
}

#[tokio::test]
async fn expectations_that_lack_the_verdicts_before_an_upgrade_make_no_campaign_vacuous() {
    let (ledger, directory) = open_sample(include_bytes!("samples/version-3-farm.sqlite.zst")).await;
    let pool = sqlx::SqlitePool::connect(directory.path().join("ledger.sqlite").to_str().unwrap()).await.unwrap();
    let sql = r#"UPDATE submissions SET passed_count = 100, failed_count = 0, expectations = '{"unmet":false}'"#;
    sqlx::raw_sql(sql).execute(&pool).await.unwrap();
    assert!(!ledger.read_progress(SubmissionId(4)).await.unwrap().is_vacuous);
}
