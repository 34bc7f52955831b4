//! The submission of a range that shares many verdicts with an earlier campaign.

use super::*;
use relaysim_report::{CauseKey, KnownFailure};

/// Each pass has 20 kB as JSON, so a transaction sums about 200.
fn create_large_result(seed: u64) -> TaskResult {
    if seed.is_multiple_of(3) {
        let mut verdict = create_failure(seed, "a", FailureKind::Panic);
        verdict.outcome.missing_files.push("a".repeat(20_000));
        return TaskResult::Verdict(verdict);
    }
    let mut outcome = Outcome { missing_files: vec!["a".repeat(20_000)], ..create_outcome("a") };
    outcome.values.entry("seed".into()).or_default().add_value(seed as f64);
    create_verdict(seed, outcome)
}

impl Fixture {
    /// Returns the counts of the campaign's failures and passes, and the sum of the passed seeds.
    async fn read_sums(&self, campaign: &CampaignKey) -> [u64; 3] {
        let totals = self.ledger.read_pass_totals(campaign.id).await.unwrap();
        let report = totals.create_report("", BuildId([0; 32]), 0, str::to_owned);
        let sum: f64 = report.values.iter().map(|value| value.statistics.histogram.sum).sum();
        [self.read_status(campaign).await.progress.failed_count, report.passed_count, sum as u64]
    }

    async fn count_partial_totals(&self) -> i64 {
        let pool = sqlx::AnyPool::connect(&self.url).await.unwrap();
        sqlx::query_scalar("SELECT COUNT(*) FROM partial_totals").fetch_one(&pool).await.unwrap()
    }
}

fn compute_sums(seeds: std::ops::Range<u64>) -> [u64; 3] {
    let (failed_seeds, passed_seeds): (Vec<_>, Vec<_>) = seeds.partition(|seed| seed.is_multiple_of(3));
    [failed_seeds.len() as u64, passed_seeds.len() as u64, passed_seeds.iter().sum()]
}

#[tokio::test]
async fn exchange_does_not_wait_for_the_totals_of_a_large_overlap() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("0..900").await;
    fixture.run_available_seeds("a", 70, create_large_result).await;
    let mut request = create_request("10..1000");
    let cause = CauseKey::new(&create_failure(0, "a", FailureKind::Panic).outcome.failure.unwrap());
    request.known_failures.causes.push(KnownFailure { id: cause.compute_id(), note: String::new(), max_rate: 1.0 });
    request.max_failure_count = Some(std::num::NonZeroU32::MIN);

    // The writers of a process are served in order, and a submitted campaign would give this worker a lease.
    let (campaign, tasks) =
        tokio::join!(biased; fixture.ledger.submit_campaign(&request), fixture.acquire_leases("b", 1));
    assert!(tasks.is_empty());
    let campaign = campaign.unwrap();
    assert_eq!(fixture.read_sums(&campaign).await, compute_sums(10..900));
    assert_eq!((&*fixture.read_state(&campaign).await, fixture.count_partial_totals().await), ("active", 0));
}

/// The first submission stores its totals and then fails. Later merges take rows from both sides of their revision.
#[tokio::test]
async fn stored_totals_are_completed_with_later_verdicts() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("0..2000").await;
    let (request, mut results) = (create_request("10..3000"), Vec::new());
    for step_index in 0.. {
        let tasks = list_tasks(fixture.send_request("a", results, 50).await);
        if tasks.is_empty() {
            break;
        }
        results = tasks.iter().map(|task| (task.id, create_large_result(task.id.seed))).collect();
        if step_index % 13 == 12 {
            fixture.execute_sql("ALTER TABLE history RENAME TO renamed").await;
            fixture.ledger.submit_campaign(&request).await.unwrap_err();
            fixture.execute_sql("ALTER TABLE renamed RENAME TO history").await;
            assert_eq!(fixture.count_partial_totals().await, 1);
        }
    }
    let campaign = fixture.ledger.submit_campaign(&request).await.unwrap();
    assert_eq!(fixture.read_sums(&campaign).await, compute_sums(10..2000));
}
