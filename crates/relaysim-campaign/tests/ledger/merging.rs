//! The replacement of small batches with merged rows.

use super::*;

/// Each seventh seed fails.
fn create_result(seed: u64) -> TaskResult {
    let mut outcome = Outcome { trace_hash: TraceHash(seed.into()), ..create_outcome("a") };
    let statistics = relaysim_format::FaultStatistics { faulted_ms: seed, ..Default::default() };
    outcome.fault_statistics = relaysim_format::Compressed::encode(&statistics);
    if seed.is_multiple_of(7) { create_panic(seed) } else { create_verdict(seed, outcome) }
}

impl Fixture {
    pub(super) async fn count_pass_rows(&self) -> i64 {
        let pool = sqlx::AnyPool::connect(&self.url).await.unwrap();
        sqlx::query_scalar("SELECT COUNT(*) FROM batches WHERE failure_kind IS NULL").fetch_one(&pool).await.unwrap()
    }

    /// Returns the verdicts after `cursor`, and each page's cursor with the number of verdicts before it.
    async fn read_pages(
        &self,
        campaign: &CampaignKey,
        mut cursor: VerdictCursor,
    ) -> (Vec<Verdict>, Vec<(VerdictCursor, usize)>) {
        let (mut verdicts, mut positions) = (Vec::new(), Vec::new());
        loop {
            let page = self.ledger.read_verdicts(campaign, VerdictSelection::All, &mut cursor).await.unwrap();
            let is_last = page.is_empty();
            verdicts.extend(page);
            positions.push((cursor, verdicts.len()));
            if is_last {
                return (verdicts, positions);
            }
        }
    }
}

#[tokio::test]
async fn every_earlier_cursor_continues_with_the_same_verdicts() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let mut request = create_request("0..800");
    request.verification_rate = "0%".parse().unwrap();
    let campaign = fixture.ledger.submit_campaign(&request).await.unwrap();
    let (mut expected, mut positions, mut results) = (Vec::new(), vec![(VerdictCursor::default(), 0)], Vec::new());
    loop {
        let tasks = list_tasks(fixture.send_request("a", results, 30).await);
        let (verdicts, new_positions) = fixture.read_pages(&campaign, positions.last().unwrap().0).await;
        expected.extend(verdicts);
        positions.push((new_positions.last().unwrap().0, expected.len()));
        if tasks.is_empty() {
            break;
        }
        results = tasks.iter().map(|task| (task.id, create_result(task.id.seed))).collect();
    }
    assert!(expected.iter().cloned().map(TaskResult::Verdict).eq((0..800).map(create_result)));
    assert!(fixture.count_pass_rows().await < 30);

    // With these sizes, a page has two rows, so it ends among the members of a later row.
    fixture.execute_sql("UPDATE batches SET decoded_bytes = 4000000").await;
    let (verdicts, page_positions) = fixture.read_pages(&campaign, VerdictCursor::default()).await;
    assert!(verdicts == expected && page_positions.len() > 50);
    fixture.execute_sql("UPDATE batches SET decoded_bytes = 1").await;
    for (cursor, verdict_count) in positions.into_iter().chain(page_positions) {
        assert!(fixture.read_pages(&campaign, cursor).await.0 == expected[verdict_count..], "{cursor:?}");
    }
}

/// The worker reports 40 passes at a time, and in each fifth request only 3.
#[tokio::test]
async fn medium_rows_are_merged_with_small_ones() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let campaign = fixture.submit_seeds("0..1500").await;
    let (mut queue, mut expected, mut cursors) = (Vec::<Task>::new(), Vec::new(), vec![(VerdictCursor::default(), 0)]);
    for request_index in 0.. {
        let count = queue.len().min(if request_index % 5 == 0 { 3 } else { 40 });
        let results = queue.drain(..count).map(|task| (task.id, create_short_pass(task.id.seed))).collect();
        queue.extend(list_tasks(fixture.send_request("a", results, queue.is_empty().into()).await));
        let (verdicts, positions) = fixture.read_pages(&campaign, cursors.last().unwrap().0).await;
        expected.extend(verdicts);
        cursors.push((positions.last().unwrap().0, expected.len()));
        if queue.is_empty() {
            break;
        }
    }
    assert!(expected.iter().map(|verdict| verdict.seed).eq(0..1500));
    assert!(fixture.count_pass_rows().await < 12);
    for (cursor, verdict_count) in cursors {
        assert!(fixture.read_pages(&campaign, cursor).await.0 == expected[verdict_count..], "{cursor:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reader_beside_merges_gets_each_verdict_once() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let (campaign, other_process) = (fixture.submit_seeds("0..2000").await, fixture.connect_again(LONG_LEASES).await);
    let reader = tokio::spawn(async move {
        let (mut seeds, mut cursor) = (Vec::new(), VerdictCursor::default());
        loop {
            let is_last = other_process.read_state(&campaign).await != "active";
            let (verdicts, positions) = other_process.read_pages(&campaign, cursor).await;
            seeds.extend(verdicts.iter().map(|verdict| verdict.seed));
            cursor = positions.last().unwrap().0;
            if is_last {
                return seeds;
            }
        }
    });
    fixture.run_available_seeds("a", 70, create_result).await;
    assert_eq!(reader.await.unwrap(), Vec::from_iter(0..2000));
}

#[tokio::test]
async fn damaged_row_is_neither_merged_nor_deleted() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let campaign = fixture.submit_seeds("0..300").await;
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_pass(0, "a")).await;
    fixture.execute_sql("UPDATE batches SET verdict_count = 2").await;
    fixture.pass_available_seeds("a").await;
    assert_eq!(fixture.count_pass_rows().await, 300);
    let error = fixture.ledger.read_verdicts(&campaign, VerdictSelection::All, &mut Default::default()).await;
    assert!(error.unwrap_err().to_string().contains("the batch of seed 0 contradicts its columns"));
}

/// A pass behind the position of the prune shows whether a later step reads those rows again.
#[tokio::test]
async fn each_step_that_drops_passes_continues_after_the_previous_one() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("0..2").await;
    fixture.send_result("a", fixture.acquire_leases("a", 1).await[0].id, create_panic(0)).await;
    fixture.pass_available_seeds("a").await;
    fixture.copy_pass_rows(5000).await;
    let (policy, mut pass_count) =
        (RetentionPolicy { keeps_failures: true, drops_passes: true, ..Default::default() }, 0);
    loop {
        let removal = fixture.ledger.prune_campaigns(policy).await.unwrap();
        pass_count += removal.pass_count;
        if removal.is_complete {
            break;
        } else if pass_count > 0 {
            fixture.execute_sql("UPDATE batches SET failure_kind = NULL").await;
        }
    }
    while fixture.ledger.delete_pruned_rows().await.unwrap() {}
    assert_eq!((pass_count, fixture.count_rows("batches").await), (5001, 1));
}
