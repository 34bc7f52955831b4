//! The import of schema version 8: samples, and states that no sample has. These tests also run on PostgreSQL.

use super::*;
use relaysim_campaign::{CampaignId, ResultSetId};
use serde_json::json;
use sqlx::migrate::Migrator;

impl Fixture {
    /// Returns a fixture whose `url` names an empty database, until [`Self::open_old_ledger`].
    async fn create_empty_database() -> Self {
        let mut fixture = Self::new(LONG_LEASES).await;
        match fixture.url.split_once("[search_path]=") {
            Some((_, schema)) => {
                fixture.execute_sql(&format!("DROP SCHEMA {schema} CASCADE; CREATE SCHEMA {schema}")).await
            }
            None => fixture.url += "-8?mode=rwc",
        }
        fixture
    }

    async fn open_old_ledger(&mut self) {
        let ledger = match self.url.starts_with("sqlite:") {
            true => Ledger::open_sqlite(&self.directory.path().join("ledger.sqlite-8")).await,
            false => connect_postgresql(&self.url).await,
        };
        self.ledger = ledger.unwrap().with_policy(LONG_LEASES);
    }

    /// Imports a ledger with the campaign 1 for the seeds 0..3, of which `passed_seeds` have passed, after `sql`.
    async fn import_version_8(state: &str, passed_seeds: &[u64], sql: &str) -> (Self, CampaignKey) {
        let mut fixture = Self::create_empty_database().await;
        let directory = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("migrations");
        let mut migrator =
            Migrator::with_migrations(Migrator::new(directory).await.unwrap().iter().take(8).cloned().collect());
        let pool = sqlx::AnyPool::connect(&fixture.url).await.unwrap();
        migrator.set_locking(false).run(&pool).await.unwrap();
        pool.close().await;

        let spec = create_request("0..3").spec;
        let (digest, build_id, spec) = (spec.compute_digest(), spec.build_id, json!(spec));
        let mut statements = format!(
            "UPDATE ledger SET revision = 9;
             INSERT INTO campaigns (id, spec_digest, spec, verification_ppm, created_at_ms, build_id)
             VALUES (1, '{digest}', '{spec}', 50000, 0, '{build_id}');
             INSERT INTO submissions (id, campaign_id, first_seed, last_seed, state, hang_timeout_ms, passed_count)
             VALUES (1, 1, '{:020}', '{:020}', '{state}', 5000, {});",
            0,
            2,
            passed_seeds.len()
        );
        for &seed in passed_seeds {
            let TaskResult::Verdict(verdict) = create_pass(seed, "old") else { unreachable!() };
            let text = json!(verdict).to_string();
            let checksum = xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u32;
            statements += &format!("INSERT INTO verdicts VALUES (1, '{seed:020}', 2, NULL, '{text}', {checksum});");
        }
        fixture.execute_sql(&(statements + sql)).await;
        fixture.open_old_ledger().await;
        let campaign = fixture.ledger.read_progress(CampaignId(1)).await.unwrap().campaign;
        (fixture, campaign)
    }
}

/// Returns the statement that records a failure of seed 1 on `worker`.
fn format_failure_insertion(state: &str, worker: &str, contradicted_worker: Option<&str>) -> String {
    let outcome =
        Outcome { failure: Some((&Failure::new(FailureKind::Panic, "planned")).into()), ..create_outcome(worker) };
    let execution =
        json!({"outcome": outcome, "bundle_key": "provisional/1/1.bundle", "compared_worker": contradicted_worker});
    format!("INSERT INTO executions VALUES (1, '{:020}', 1, 'key', '{state}', 1, '{execution}');", 1)
}

#[tokio::test]
async fn active_campaign_runs_only_its_remaining_seed() {
    let (fixture, campaign) = Fixture::import_version_8("active", &[0, 2], "").await;
    assert_eq!(fixture.pass_available_seeds("a").await, [1]);
    assert_eq!(fixture.read_state(&campaign).await, "finished");
    assert_eq!(fixture.read_verdicts(&campaign).await, [(0, "old".into()), (1, "a".into()), (2, "old".into())]);
}

#[tokio::test]
async fn discounted_failure_is_kept_but_contradicts_no_verdict() {
    let quarantine_sql = "INSERT INTO worker_failures VALUES (1, 'faulty~1', 10, 1, 'planned');";
    for (sql, expected_state, expected_listed_count) in [
        (format_failure_insertion("counted", "faulty", None), "mismatch", 0),
        (format_failure_insertion("discounted", "faulty", None), "finished", 0),
        (format_failure_insertion("discounted", "healthy", Some("faulty~2")) + quarantine_sql, "finished", 1),
    ] {
        let (fixture, campaign) = Fixture::import_version_8("finished", &[0, 1, 2], &sql).await;
        assert_eq!(fixture.read_state(&campaign).await, expected_state, "{sql}");
        let quarantines = fixture.read_status(&campaign).await.quarantined_workers;
        assert_eq!(quarantines.iter().flat_map(|other| &other.unconfirmed_failures).count(), expected_listed_count);
        assert!(fixture.ledger.needs_provisional_bundles(ResultSetId(1)).await.unwrap());
        fixture.submit_seeds("0..3").await;
        assert!(fixture.survives_pruning().await);
    }
}

#[tokio::test]
async fn campaign_that_lacks_only_its_canary_waits_for_that() {
    let sql =
        "INSERT INTO campaigns SELECT -1, 'canary', spec, verification_ppm, 0, build_id, 1, 0, 1, '' FROM campaigns;
        INSERT INTO submissions (id, campaign_id, first_seed, last_seed, state)
        SELECT -1, -1, first_seed, first_seed, state FROM submissions";
    let (fixture, campaign) = Fixture::import_version_8("active", &[0, 1, 2], sql).await;
    assert_eq!(fixture.read_state(&campaign).await, "active");
    assert_eq!(fixture.acquire_leases("a", 1).await[0].lease.campaign_id, CampaignId(-1));
}

#[tokio::test]
async fn damaged_verdict_is_kept_and_its_seed_runs_again_and_counts_once() {
    let sql = format!("UPDATE verdicts SET checksum = checksum + 1 WHERE seed = '{:020}'", 1);
    for (state, expected_state) in [("active", "active"), ("finished", "incomplete")] {
        let (fixture, campaign) = Fixture::import_version_8(state, &[0, 1, 2], &sql).await;
        assert_eq!(fixture.read_state(&campaign).await, expected_state);
        if state == "finished" {
            fixture.submit_seeds("0..3").await;
        }
        assert_eq!(fixture.pass_available_seeds("a").await, [1]);
        assert_eq!(fixture.read_status(&campaign).await.progress.passed_count, 3);
        let pool = sqlx::AnyPool::connect(&fixture.url).await.unwrap();
        let read_rows = || sqlx::query_scalar::<_, String>("SELECT verdict FROM damaged_verdicts").fetch_all(&pool);
        let TaskResult::Verdict(verdict) = create_pass(1, "old") else { unreachable!() };
        assert!(fixture.survives_pruning().await);
        assert_eq!(read_rows().await.unwrap(), [json!(verdict).to_string()]);
        fixture.prune_campaigns(RetentionPolicy::default()).await;
        assert!(read_rows().await.unwrap().is_empty());
    }
}

/// Release 0.1.1 wrote both samples, in which each tenth seed fails. Only the source paths of their specs are replaced.
/// It finished the seeds 0..20, and was killed during 100..130: in the second execution of 110, and the first of 113.
#[tokio::test]
async fn version_8_farm_sample_keeps_its_verdicts_and_continues() {
    let mut fixture = Fixture::create_empty_database().await;
    if fixture.url.starts_with("sqlite:") {
        let bytes = zstd::decode_all(&include_bytes!("samples/version-8-farm.sqlite.zst")[..]).unwrap();
        std::fs::write(fixture.directory.path().join("ledger.sqlite-8"), bytes).unwrap();
    } else {
        let dump = zstd::decode_all(&include_bytes!("samples/version-8-farm.sql.zst")[..]).unwrap();
        fixture.execute_sql(str::from_utf8(&dump).unwrap()).await;
    }
    let pool = sqlx::AnyPool::connect(&fixture.url).await.unwrap();
    let query = sqlx::query_scalar::<_, String>("SELECT verdict FROM verdicts WHERE campaign_id > 0 ORDER BY seed");
    let texts = query.fetch_all(&pool).await.unwrap();
    let expected = Vec::from_iter(texts.iter().map(|text| serde_json::from_str::<Verdict>(text).unwrap()));
    pool.close().await;
    fixture.open_old_ledger().await;

    let [active, finished] = fixture.ledger.list_campaigns(9).await.unwrap().try_into().unwrap();
    let mut verdicts = Vec::new();
    for (progress, expected_totals) in [(&finished, ("finished", 18, 2)), (&active, ("active", 11, 1))] {
        assert_eq!((&*progress.format_state(), progress.passed_count, progress.failed_count), expected_totals);
        let cursor = &mut VerdictCursor::default();
        verdicts.extend(fixture.ledger.read_verdicts(&progress.campaign, VerdictSelection::All, cursor).await.unwrap());
    }
    verdicts.sort_by_key(|verdict| verdict.seed);
    assert_eq!(verdicts, expected);
    let history = fixture.ledger.read_history(active.campaign.id).await.unwrap();
    assert_eq!(json!(history.earlier_campaigns)["causes"][0]["rates"][0]["seed_count"], 2);

    // In the dump of PostgreSQL, the canary has no verdict either.
    let mut tasks = fixture.acquire_leases("c", 30).await;
    tasks.retain(|task| task.lease.campaign_id == active.campaign.id && !task.lease.is_duplicate);
    assert_eq!(
        Vec::from_iter(tasks.iter().map(|task| task.id.seed)),
        Vec::from_iter([110].into_iter().chain(113..130))
    );
    let [execution] = tasks[0].get_executions() else { panic!("{:?}", tasks[0]) };
    assert!(execution.is_failure() && execution.bundle_key.is_some());
}
