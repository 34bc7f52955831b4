//! The work that results cause whose seeds have verdicts already.

use super::*;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tracing::instrument::WithSubscriber;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

/// Counts the rows that lookups decode.
struct RowCounter(Arc<AtomicUsize>);

impl<S: tracing::Subscriber> Layer<S> for RowCounter {
    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        self.0.fetch_add(event.metadata().target().ends_with("ledger::lookup").into(), Relaxed);
    }
}

/// Returns the first task of `seeds` in a new campaign without verification.
async fn start_campaign(fixture: &Fixture, seeds: &str) -> (CampaignKey, TaskId) {
    let request = CampaignRequest { verification_rate: "0%".parse().unwrap(), ..create_request(seeds) };
    let campaign = fixture.ledger.submit_campaign(&request).await.unwrap();
    let id = fixture.acquire_leases("a", 1).await[0].id;
    fixture.send_result("a", id, create_short_pass(id.seed)).await;
    (campaign, id)
}

#[tokio::test]
async fn late_result_decodes_only_rows_near_its_seed() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let (campaign, TaskId { lease_id, .. }) = start_campaign(&fixture, "0..3000").await;
    let request = CampaignRequest { verification_rate: "0%".parse().unwrap(), ..create_request("9000000..9003000") };
    assert_eq!(fixture.ledger.submit_campaign(&request).await.unwrap().result_set_id, campaign.result_set_id);
    // Each request reports few seeds of both campaigns, so every merged row spans the gap between them.
    let mut queue = Vec::<Task>::new();
    loop {
        let results = [0..3000, 9_000_000..9_003_000]
            .into_iter()
            .flat_map(|seeds| Vec::from_iter(queue.extract_if(.., |task| seeds.contains(&task.id.seed)).take(15)));
        let results = Vec::from_iter(results.map(|task| (task.id, create_short_pass(task.id.seed))));
        let has_results = !results.is_empty();
        queue.extend(list_tasks(fixture.send_request("a", results, if queue.len() < 200 { 2 } else { 0 }).await));
        if queue.is_empty() && !has_results {
            break;
        }
    }
    assert_eq!(fixture.read_state(&campaign).await, "finished");

    let mut row_counts = Vec::new();
    for (sql, seed) in [
        ("SELECT 1", 2900),
        ("UPDATE ledger SET revision = revision + 100000", 2901),
        // As in a ledger that an earlier version has written.
        ("UPDATE batches SET seed_blocks = NULL", 2902),
    ] {
        fixture.execute_sql(sql).await;
        let row_count = Arc::new(AtomicUsize::new(0));
        let subscriber = tracing_subscriber::registry().with(RowCounter(row_count.clone()));
        fixture.send_result("b", TaskId { lease_id, seed }, create_panic(seed)).with_subscriber(subscriber).await;
        row_counts.push(row_count.load(Relaxed));
    }
    let status = fixture.read_status(&campaign).await;
    assert_eq!(Vec::from_iter(status.verdict_conflicts.iter().map(|mismatch| mismatch.seed)), [2900, 2901, 2902]);
    assert!(matches!(row_counts[..], [1..=4, 1..=4, 12..=99]), "{row_counts:?}");
    assert!(!status.verdict_conflicts.iter().any(|mismatch| mismatch.message.starts_with("the seed passed, but")));
}

#[tokio::test]
async fn many_late_results_are_committed_in_several_transactions() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let (campaign, TaskId { lease_id, .. }) = start_campaign(&fixture, "0..2500").await;
    fixture.run_available_seeds("a", 1, create_short_pass).await;
    let create_request = |index: u64| {
        let create_verdict = |seed| match if seed == index { create_panic(seed) } else { create_short_pass(seed) } {
            TaskResult::Verdict(verdict) => verdict,
            TaskResult::Undecided(..) => unreachable!("both functions return verdicts"),
        };
        ExchangeRequest {
            worker: WorkerDescription { name: format!("late{index}"), core_count: 1, ..Default::default() },
            sequence: 1,
            reports: vec![Report {
                lease_id,
                batch: Some(Batch::new((0..2500).map(create_verdict).collect())),
                ..Default::default()
            }],
            ..Default::default()
        }
    };
    let pool = sqlx::AnyPool::connect(&fixture.url).await.unwrap();
    let read_revision =
        async || sqlx::query_scalar::<_, i64>("SELECT revision FROM ledger").fetch_one(&pool).await.unwrap();
    let start_revision = read_revision().await;
    let commit = fixture.ledger.exchange_leases((0..5).map(create_request).collect()).await.unwrap();
    assert_eq!(read_revision().await - start_revision, 3);
    assert!(commit.responses.iter().map(|response| response.revoked_seeds[0].1.count_seeds()).eq([2500; 5]));
    assert!(fixture.read_status(&campaign).await.verdict_conflicts.iter().map(|mismatch| mismatch.seed).eq(0..5));
}
