//! What a prune keeps.

use super::*;

impl Fixture {
    /// Runs one seed of a new campaign, whose parameter is `index`.
    async fn run_campaign(&self, index: u32, result: TaskResult) -> CampaignKey {
        let mut request = create_request("0");
        request.spec.parameters.insert("index".into(), index.to_string());
        let campaign = self.ledger.submit_campaign(&request).await.unwrap();
        assert!(self.send_result("a", self.acquire_leases("a", 1).await[0].id, result).await);
        campaign
    }

    /// Adds `copy_count` rows with later revisions for each row of passes.
    pub(super) async fn copy_pass_rows(&self, copy_count: u32) {
        let sql = format!(
            "WITH RECURSIVE offsets (value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM offsets WHERE value < {copy_count})
             INSERT INTO batches SELECT result_set_id, revision + value, first_seed, last_seed, verdict_count, decoded_bytes,
             failure_kind, bundle_key, unverified_machine, totals, verdicts, members, seed_blocks FROM batches, offsets
             WHERE failure_kind IS NULL"
        );
        self.execute_sql(&sql).await;
    }

    async fn read_earlier_campaigns(&self, campaign: CampaignKey) -> serde_json::Value {
        serde_json::json!(self.ledger.read_history(campaign.id).await.unwrap().earlier_campaigns)
    }
}

#[tokio::test]
async fn history_has_the_unread_campaigns_that_a_prune_deletes_before_or_during_its_read() {
    for is_concurrent in [true, false] {
        let fixture = Fixture::new(LONG_LEASES).await;
        for index in 0..20 {
            fixture.run_campaign(index, create_panic(0)).await;
        }
        let campaign = fixture.submit_seeds("0").await;
        if !is_concurrent {
            fixture.prune_campaigns(RetentionPolicy::default()).await;
        }
        let (history, ()) =
            tokio::join!(fixture.read_earlier_campaigns(campaign), fixture.prune_campaigns(RetentionPolicy::default()));
        let rates = history["causes"][0]["rates"].as_array().unwrap();
        assert_eq!(rates.iter().filter(|rate| rate["seed_count"] == 1).count(), 20);
    }
}

#[tokio::test]
async fn old_campaign_is_kept_after_a_new_request() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let campaign = fixture.submit_seeds("1").await;
    fixture.pass_available_seeds("a").await;
    fixture.execute_sql("UPDATE campaigns SET stopped_at_ms = 1, submitted_at_ms = 0").await;
    fixture.submit_seeds("1").await;
    fixture.pass_available_seeds("a").await;
    fixture.prune_campaigns(RetentionPolicy { min_age: Duration::from_hours(1), ..Default::default() }).await;
    assert!(!fixture.ledger.read_progress(campaign.id).await.unwrap().is_active());
}

#[tokio::test]
async fn damaged_verdict_blocks_neither_an_exchange_nor_a_prune() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("0..2").await;
    let leases = fixture.acquire_leases("a", 2).await;
    fixture.send_result("a", leases[0].id, create_pass(0, "a")).await;
    fixture
        .execute_sql(
            "UPDATE batches SET verdicts = SUBSTR(verdicts, 2); UPDATE campaign_totals SET passes = SUBSTR(passes, 2)",
        )
        .await;
    fixture.send_result("a", leases[0].id, create_pass(0, "a")).await;
    fixture.send_result("a", leases[1].id, create_panic(1)).await;
    for keeps_failures in [true, false] {
        fixture.prune_campaigns(RetentionPolicy { keeps_failures, drops_passes: true, ..Default::default() }).await;
    }
    assert_eq!(fixture.ledger.list_campaigns(1).await.unwrap(), []);
}

#[tokio::test]
async fn prune_shrinks_a_sqlite_ledger() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.sqlite");
    let ledger = Ledger::open_sqlite(&path).await.unwrap();
    let fixture = Fixture { ledger, url: String::new(), directory: directory.into(), sessions: Arc::default() };
    fixture.submit_seeds("7").await;
    let outcome = Outcome {
        missing_guard_layers: vec![std::iter::repeat_with(fastrand::alphabetic).take(8 << 20).collect()],
        ..create_outcome("a")
    };
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_verdict(7, outcome)).await;
    fixture.prune_campaigns(RetentionPolicy::default()).await;
    assert_eq!(fixture.ledger.list_campaigns(1).await.unwrap(), []);
    assert!(path.metadata().unwrap().len() < 1 << 20);
    fixture.ledger.close().await;
    let files = std::fs::read_dir(fixture.directory.path()).unwrap();
    let total_bytes: u64 = files.map(|file| file.unwrap().metadata().map_or(0, |metadata| metadata.len())).sum();
    assert!(total_bytes < 1 << 20, "the files have {total_bytes} bytes");
}

#[tokio::test]
async fn pruned_campaign_is_distinguished_from_one_that_the_ledger_never_had() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let id = fixture.run_campaign(0, create_pass(0, "a")).await.id;
    fixture.prune_campaigns(RetentionPolicy::default()).await;
    assert!(fixture.ledger.read_status(id).await.unwrap_err().is_pruned());
    assert!(!Fixture::new(LONG_LEASES).await.ledger.read_status(id).await.unwrap_err().is_pruned());
}

#[tokio::test]
async fn deleted_fresh_campaign_still_supersedes_an_earlier_failure() {
    for seeds in ["0", "0..2"] {
        let fixture = Fixture::new(LONG_LEASES).await;
        let failed_campaign = fixture.submit_seeds("0").await;
        fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_panic(0)).await;
        fixture.ledger.submit_campaign(&CampaignRequest { is_fresh: true, ..create_request("0") }).await.unwrap();
        fixture.pass_available_seeds("a").await;
        assert!(fixture.survives_pruning().await);
        assert_eq!(fixture.ledger.list_campaigns(9).await.unwrap().len(), 1);

        let campaign = fixture.submit_seeds(seeds).await;
        assert_ne!(campaign.result_set_id, failed_campaign.result_set_id);
        assert_eq!(fixture.pass_available_seeds("a").await[0], 0);
        assert_eq!(fixture.read_state(&campaign).await, "finished");
    }
}

#[tokio::test]
async fn reader_continues_after_the_pass_at_its_cursor_is_dropped() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let campaign = fixture.submit_seeds("0..2").await;
    let mut cursor = relaysim_campaign::VerdictCursor::default();
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_pass(0, "a")).await;
    assert_eq!(fixture.ledger.read_verdicts(&campaign, VerdictSelection::All, &mut cursor).await.unwrap().len(), 1);
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_panic(1)).await;
    fixture.prune_campaigns(RetentionPolicy { keeps_failures: true, drops_passes: true, ..Default::default() }).await;
    let verdicts = fixture.ledger.read_verdicts(&campaign, VerdictSelection::All, &mut cursor).await.unwrap();
    assert_eq!(Vec::from_iter(verdicts.iter().map(|verdict| verdict.seed)), [1]);
}

/// A damaged verdict stands in for the request's timeout.
#[tokio::test]
async fn record_of_many_failures_continues_after_an_interruption() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("0..8900").await;
    let create_result = |seed| {
        let mut verdict = create_failure(seed, "a", FailureKind::Panic);
        verdict.outcome.wall_seconds = 0.001;
        if seed < 8500 { TaskResult::Verdict(verdict) } else { create_short_pass(seed) }
    };
    fixture.run_available_seeds("a", 1, create_result).await;
    let campaign = fixture.submit_seeds("9000").await;
    let damaged_count = "verdict_count = CASE WHEN CAST(first_seed AS BIGINT) =";
    let condition = "WHERE failure_kind IS NOT NULL";
    fixture.execute_sql(&format!("UPDATE batches SET {damaged_count} 8499 THEN 2 ELSE 1 END {condition}")).await;
    fixture.ledger.read_history(campaign.id).await.unwrap_err();
    fixture.execute_sql(&format!("UPDATE batches SET {damaged_count} 0 THEN 2 ELSE 1 END {condition}")).await;
    let history = fixture.read_earlier_campaigns(campaign).await;
    assert_eq!(history["causes"][0]["rates"][0]["seed_count"], 8500);
    assert_eq!(history["values"][0][1]["seed"]["count"], 400);
}

#[tokio::test]
async fn prune_drops_passes_in_steps_and_keeps_their_totals() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let campaign = fixture.submit_seeds("0..4201").await;
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_panic(0)).await;
    // After a damaged row, none is merged.
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_pass(1, "a")).await;
    fixture.execute_sql("UPDATE batches SET last_seed = '' WHERE failure_kind IS NULL").await;
    fixture.pass_available_seeds("a").await;
    let policy = RetentionPolicy { keeps_failures: true, drops_passes: true, ..Default::default() };
    let mut pass_counts = Vec::new();
    while let removal @ relaysim_campaign::Removal { is_complete: false, .. } =
        fixture.ledger.prune_campaigns(policy).await.unwrap()
    {
        if removal.pass_count > 0 {
            pass_counts.push(removal.pass_count);
            assert_eq!(fixture.count_rows("batches").await, 105);
            assert_eq!(fixture.read_verdicts(&campaign).await, [(0, "a".into())]);
        }
    }
    assert_eq!(pass_counts, [4200]);
    while fixture.ledger.delete_pruned_rows().await.unwrap() {}
    assert_eq!(fixture.count_rows("batches").await, 1);
    assert_eq!(fixture.ledger.read_history(campaign.id).await.unwrap().pruned_passes.unwrap().count_verdicts(), 4200);
}

#[tokio::test]
async fn one_step_deletes_many_small_campaigns() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for index in 0..20 {
        fixture.run_campaign(index, create_pass(0, "a")).await;
    }
    let policy = RetentionPolicy::default();
    let removal = loop {
        let removal = fixture.ledger.prune_campaigns(policy).await.unwrap();
        if removal != Default::default() {
            break removal;
        }
    };
    assert_eq!(removal.campaign_ids.len(), 20);
    assert_eq!(fixture.count_rows("batches").await + fixture.count_rows("result_sets").await, 0);
}

#[tokio::test]
async fn build_of_a_large_campaign_is_deleted_before_its_last_rows() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request = create_request("0");
    fixture.submit_with_canary(&request, "a", create_panic(0)).await;
    fixture.pass_available_seeds("a").await;
    fixture.copy_pass_rows(5000).await;
    fixture.prune_campaigns(RetentionPolicy::default()).await;
    assert!(fixture.ledger.read_build_prefix(request.spec.build_id).await.unwrap_err().is_not_found());
    // The prune of a SQLite ledger deletes every row itself.
    assert_eq!(fixture.ledger.delete_pruned_rows().await.unwrap(), !fixture.url.starts_with("sqlite:"));
    assert!(!fixture.ledger.delete_pruned_rows().await.unwrap());
    assert_eq!(fixture.count_rows("batches").await + fixture.count_rows("result_sets").await, 0);
}

#[tokio::test]
async fn sqlite_ledger_with_many_free_pages_shrinks_in_few_steps() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.sqlite");
    let ledger = Ledger::open_sqlite(&path).await.unwrap();
    let sql = "CREATE TABLE padding AS SELECT zeroblob(140000000); DROP TABLE padding";
    let pool = sqlx::SqlitePool::connect(path.to_str().unwrap()).await.unwrap();
    sqlx::raw_sql(sql).execute(&pool).await.unwrap();
    assert!(ledger.prune_campaigns(RetentionPolicy::default()).await.unwrap().is_complete);
    assert!(path.metadata().unwrap().len() < 1 << 20);
}
