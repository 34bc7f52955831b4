//! The scheduler's state, as several processes share it.

use super::*;

#[tokio::test]
async fn coordinators_alternate_across_snapshots() {
    let first = Fixture::new(LONG_LEASES).await;
    let coordinators = [first.connect_again(LONG_LEASES).await, first.connect_again(LONG_LEASES).await];
    let campaign = first.submit_seeds("0..100").await;
    let mut random = fastrand::Rng::with_seed(0);
    for seed in 0..100 {
        let id = random.choice(&coordinators).unwrap().acquire_leases("a", 1).await[0].id;
        // The message makes the log grow past its limit every few transactions.
        let error = AttemptError::UsageError(std::iter::repeat_with(|| random.alphanumeric()).take(100_000).collect());
        let result =
            if seed % 4 == 3 { TaskResult::Undecided(Vec::new(), Some(error)) } else { create_pass(seed, "a") };
        assert!(id.seed == seed && random.choice(&coordinators).unwrap().send_result("a", id, result).await);
        if seed % 25 == 0 {
            assert_eq!(first.read_status(&campaign).await.abandoned_seeds.len() as u64, (seed + 1) / 4);
        }
    }
    assert_eq!(first.read_verdicts(&campaign).await.len(), 75);
    let pool = sqlx::AnyPool::connect(&first.url).await.unwrap();
    let first_revision: i64 =
        sqlx::query_scalar("SELECT MIN(revision) FROM scheduler_log").fetch_one(&pool).await.unwrap();
    assert!(first_revision > 10, "the log starts at revision {first_revision}");
}

#[tokio::test]
async fn failed_commit_leaves_no_trace_in_the_scheduler() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let campaign = fixture.submit_seeds("7").await;
    let id = fixture.acquire_leases("a", 1).await[0].id;
    let TaskResult::Verdict(verdict) = create_pass(7, "a") else { unreachable!() };
    let request = ExchangeRequest {
        worker: WorkerDescription { name: "a".into(), core_count: 100, ..Default::default() },
        sequence: 2,
        reports: vec![Report { lease_id: id.lease_id, batch: Some(Batch::new(vec![verdict])), ..Default::default() }],
        ..Default::default()
    };
    fixture.execute_sql("ALTER TABLE inactive_result_sets RENAME TO renamed").await;
    fixture.ledger.exchange_leases(vec![request.clone()]).await.unwrap_err();
    fixture.execute_sql("ALTER TABLE renamed RENAME TO inactive_result_sets").await;
    for _ in 0..2 {
        fixture.ledger.exchange_leases(vec![request.clone()]).await.unwrap();
        assert_eq!(fixture.read_verdicts(&campaign).await, [(7, "a".into())]);
    }
}

#[tokio::test]
async fn reader_discards_a_state_that_a_restore_has_removed() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.acquire_leases("kept", 0).await;
    fixture.acquire_leases("removed", 0).await;
    let reader = fixture.connect_again(LONG_LEASES).await;
    assert_eq!(reader.ledger.list_workers().await.unwrap().len(), 2);
    fixture.execute_sql("DELETE FROM scheduler_log WHERE revision = 2; UPDATE ledger SET revision = 1").await;
    let _ = std::fs::remove_file(fixture.directory.path().join("ledger.sqlite-revision"));
    fixture.connect_again(LONG_LEASES).await.acquire_leases("new", 0).await;
    assert!(reader.ledger.list_workers().await.unwrap().iter().map(|worker| &worker.name).eq(["kept", "new"]));
}

#[tokio::test]
async fn idle_polls_write_nothing() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for _ in 0..10 {
        fixture.acquire_leases("idle", 1).await;
    }
    // An ID is the number of the write transaction.
    assert_eq!(fixture.submit_seeds("7").await.id.0, 2);
}

#[tokio::test]
async fn idle_ledger_has_only_a_snapshot() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("0..10").await;
    fixture.run_available_seeds("a", 1, |seed| create_pass(seed, "a")).await;
    let pool = sqlx::AnyPool::connect(&fixture.url).await.unwrap();
    let flags: Vec<i64> = sqlx::query_scalar("SELECT is_snapshot FROM scheduler_log").fetch_all(&pool).await.unwrap();
    assert_eq!(flags, [1]);
}

const DAMAGE_SQL: &str = "UPDATE scheduler_log SET changes = SUBSTR(changes, 1, 3)";

/// The error of a damaged log shows when that is read.
#[tokio::test]
async fn log_is_replayed_before_the_ledger_is_locked() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let campaign = fixture.submit_seeds("0").await;
    let other = fixture.connect_again(LONG_LEASES).await;
    fixture.execute_sql(DAMAGE_SQL).await;
    let mut transaction = sqlx::AnyPool::connect(&fixture.url).await.unwrap().begin().await.unwrap();
    sqlx::query("UPDATE ledger SET revision = revision").execute(&mut *transaction).await.unwrap();
    let result = tokio::time::timeout(Duration::from_mins(1), other.ledger.cancel_campaign(&campaign)).await;
    assert!(matches!(result, Ok(Err(CampaignError::InconsistentLedger(_)))), "{result:?}");
}

#[tokio::test]
async fn successor_of_a_dropped_ledger_does_not_replay_the_log() {
    let (fixture, handover) = (Fixture::new(LONG_LEASES).await, relaysim_campaign::SchedulerHandover::default());
    let [first, second] = [fixture.connect_again(LONG_LEASES).await, fixture.connect_again(LONG_LEASES).await];
    first.ledger.set_handover(handover.clone()).await;
    second.ledger.set_handover(handover).await;
    first.acquire_leases("a", 0).await;
    drop(first);
    fixture.execute_sql(DAMAGE_SQL).await;
    assert_eq!(second.ledger.list_workers().await.unwrap().len(), 1);
    fixture.ledger.list_workers().await.unwrap_err();
}
