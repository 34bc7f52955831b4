//! The ledger's guarantees. The tests use SQLite, or PostgreSQL if `RELAYSIM_TEST_POSTGRESQL_URL` names a database.

mod abandonment;
mod compatibility;
mod consistency;
mod executions;
mod expiry;
mod farm;
mod postgresql;
mod quarantine;
mod retention;
mod scheduling;

use relaysim_campaign::protocol::{
    AttemptResult, ExchangeRequest, ExchangeResponse, Lease, LeaseId, ProvisionalOutcome,
};
use relaysim_campaign::{
    CampaignError, CampaignSpec, LeasePolicy, Ledger, RetentionPolicy, Submission, SubmissionRequest, VerdictCursor,
};
use relaysim_format::{AbandonedSeed, BuildId, FaultSchedule, Outcome, RunCounters, TraceHash, Verdict};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

const LONG_LEASES: LeasePolicy =
    LeasePolicy { lease_duration: Duration::from_hours(1), max_attempt_count: 3, retry_delay: Duration::ZERO };
const EXPIRED_LEASES: LeasePolicy = LeasePolicy { lease_duration: Duration::ZERO, ..LONG_LEASES };

struct Fixture {
    ledger: Ledger,
    url: String,
    directory: Arc<TempDir>,
}

/// The schemas of all tests share one migration lock, whose timeout does not allow for a queue of them.
async fn connect_postgresql(url: &str) -> Result<Ledger, CampaignError> {
    static MIGRATION_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let _guard = MIGRATION_LOCK.lock().await;
    Ledger::connect_postgresql(url).await
}

impl Fixture {
    async fn new(policy: LeasePolicy) -> Self {
        let directory = tempfile::Builder::new().prefix("ledger ?#%é").tempdir().unwrap();
        let (ledger, url) = match std::env::var("RELAYSIM_TEST_POSTGRESQL_URL") {
            Ok(url) => {
                let schema =
                    format!("test_{:.16}", blake3::hash(directory.path().as_os_str().as_encoded_bytes()).to_string());
                let pool = sqlx::PgPool::connect(&url).await.unwrap();
                sqlx::query(sqlx::AssertSqlSafe(format!("CREATE SCHEMA {schema}"))).execute(&pool).await.unwrap();
                let url = format!("{url}?options[search_path]={schema}");
                (connect_postgresql(&url).await, url)
            }
            Err(_) => {
                let path = directory.path().join("ledger.sqlite");
                let encoded_path =
                    percent_encoding::utf8_percent_encode(path.to_str().unwrap(), percent_encoding::NON_ALPHANUMERIC);
                (Ledger::open_sqlite(&path).await, format!("sqlite:{encoded_path}"))
            }
        };
        Self { ledger: ledger.unwrap().with_policy(policy), url, directory: directory.into() }
    }

    /// Opens the same ledger as another process would.
    async fn connect_again(&self, policy: LeasePolicy) -> Self {
        let ledger = if self.url.starts_with("sqlite:") {
            Ledger::open_sqlite(&self.directory.path().join("ledger.sqlite")).await
        } else {
            connect_postgresql(&self.url).await
        };
        Self { ledger: ledger.unwrap().with_policy(policy), url: self.url.clone(), directory: self.directory.clone() }
    }

    /// Passes a `seed` for which one submission has waited too long while an overlapping one runs it.
    async fn pass_overdue_seed(&self, seed: u64) {
        self.step_clock(1_000_000).await;
        let id = self.acquire_leases("a", 1).await[0].id;
        assert!(id.seed == seed && self.send_result("a", id, create_pass(seed, "a")).await);
    }

    async fn execute_sql(&self, sql: &str) {
        let pool = sqlx::AnyPool::connect(&self.url).await.unwrap();
        sqlx::raw_sql(sqlx::AssertSqlSafe(sql)).execute(&pool).await.unwrap();
    }

    async fn prune_campaigns(&self, policy: RetentionPolicy) {
        while !self.ledger.prune_campaigns(policy).await.unwrap().is_complete {}
    }

    async fn submit_seeds(&self, seeds: &str) -> Submission {
        self.ledger.submit_campaign(&create_request(seeds)).await.unwrap()
    }

    async fn send_request(&self, request: ExchangeRequest) -> ExchangeResponse {
        self.ledger.exchange_leases(&[request], None).await.unwrap().responses.remove(0)
    }

    async fn acquire_leases(&self, worker: &str, requested_lease_count: usize) -> Vec<Lease> {
        self.send_request(ExchangeRequest { worker: worker.into(), requested_lease_count, ..Default::default() })
            .await
            .leases
    }

    /// Like [`Self::acquire_leases`], for the process `instance_id`.
    async fn acquire_instance_leases(
        &self,
        worker: &str,
        instance_id: u32,
        requested_lease_count: usize,
    ) -> Vec<Lease> {
        let request =
            ExchangeRequest { worker: worker.into(), instance_id, requested_lease_count, ..Default::default() };
        self.send_request(request).await.leases
    }

    /// Returns whether the ledger accepted `result`.
    async fn send_result(&self, worker: &str, lease_id: LeaseId, result: AttemptResult) -> bool {
        let request =
            ExchangeRequest { worker: worker.into(), results: vec![(lease_id, result)], ..Default::default() };
        self.send_request(request).await.stale_leases.is_empty()
    }

    /// Passes every seed that `worker` can lease, and returns those seeds.
    async fn pass_available_seeds(&self, worker: &str) -> Vec<u64> {
        self.pass_available_leases(worker).await.iter().map(|lease| lease.id.seed).collect()
    }

    async fn pass_available_leases(&self, worker: &str) -> Vec<Lease> {
        let (mut passed_leases, mut results) = (Vec::new(), Vec::new());
        loop {
            let request =
                ExchangeRequest { worker: worker.into(), results, requested_lease_count: 70, ..Default::default() };
            let leases = self.send_request(request).await.leases;
            if leases.is_empty() {
                return passed_leases;
            }
            results = leases.iter().map(|lease| (lease.id, create_pass(lease.id.seed, worker))).collect();
            passed_leases.extend(leases);
        }
    }

    /// Returns the seed and worker of each verdict, sorted.
    async fn read_verdicts(&self, submission: &Submission) -> Vec<(u64, String)> {
        let (mut verdicts, mut cursor) = (Vec::new(), VerdictCursor::default());
        loop {
            let page = self.ledger.read_verdicts(submission, &mut cursor).await.unwrap();
            if page.is_empty() {
                verdicts.sort();
                return verdicts;
            }
            verdicts.extend(page.into_iter().map(|verdict| (verdict.seed, verdict.outcome.worker)));
        }
    }
}

fn create_request(seeds: &str) -> SubmissionRequest {
    let spec = CampaignSpec {
        shard_count: Default::default(),
        build_id: BuildId([1; 32]),
        test: "echo".into(),
        parameters: BTreeMap::new(),
        schedule: None,
        description: None,
    };
    SubmissionRequest {
        spec,
        seeds: seeds.parse().unwrap(),
        verification_rate: "5%".parse().unwrap(),
        is_fresh: false,
        hang_timeout: Duration::from_secs(5),
        max_failure_count: None,
        known_failures: Default::default(),
        run_timeout: None,
        command_id: None,
    }
}

fn create_outcome(worker: &str) -> Outcome {
    Outcome {
        failure: None,
        one_shard_hash: None,
        trace_hash: TraceHash(u128::MAX),
        end_time_ns: 1,
        counters: RunCounters::default(),
        fault_count: 0,
        unfired_fault_count: 0,
        fault_statistics: None,
        coverage_counts: None,
        expectations: Default::default(),
        markers: Default::default(),
        values: Default::default(),
        missing_files: Vec::new(),
        // Long enough that no delay of the test machine creates a straggler.
        wall_seconds: 600.0,
        missing_guard_layers: Vec::new(),
        worker: worker.into(),
    }
}

fn create_pass(seed: u64, worker: &str) -> AttemptResult {
    create_verdict(seed, create_outcome(worker))
}

/// The key of the bundle is the name of the worker.
fn create_provisional(outcome: Outcome) -> AttemptResult {
    let bundle_key = outcome.worker.clone();
    AttemptResult::Provisional(ProvisionalOutcome::new(outcome, bundle_key))
}

fn create_verdict(seed: u64, outcome: Outcome) -> AttemptResult {
    AttemptResult::Verdict(Verdict { seed, outcome, compared_worker: None, total_wall_seconds: 0.5, bundle_key: None })
}

#[test]
#[ignore = "needs PostgreSQL"]
fn all_tests_pass_on_postgresql() {
    let server = postgresql::PostgresqlServer::new();
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["--skip", "all_tests_pass_on_postgresql"])
        .env("RELAYSIM_TEST_POSTGRESQL_URL", server.format_url())
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[tokio::test]
async fn concurrent_workers_lease_each_seed_once() {
    assert_eq!(pass_seeds_concurrently("0%").await.len(), 3000);
}

#[tokio::test]
async fn concurrent_workers_get_a_second_lease_only_for_a_sampled_seed() {
    for leases in pass_seeds_concurrently("5%").await.chunk_by(|first, second| first.id.seed == second.id.seed) {
        assert!(leases.len() <= 1 + usize::from(leases[0].is_sampled), "{leases:?}");
    }
}

/// Lets four workers on two connections pass 3,000 seeds. Returns their leases, sorted by seed.
async fn pass_seeds_concurrently(verification_rate: &str) -> Vec<Lease> {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request =
        SubmissionRequest { verification_rate: verification_rate.parse().unwrap(), ..create_request("0..3000") };
    let submission = fixture.ledger.submit_campaign(&request).await.unwrap();
    let other_fixture = fixture.connect_again(LONG_LEASES).await;
    let workers = [(&fixture, "a"), (&fixture, "b"), (&other_fixture, "c"), (&other_fixture, "d")]
        .map(|(fixture, worker)| fixture.pass_available_leases(worker));
    let mut leases = futures_util::future::join_all(workers).await.concat();
    leases.sort_by_key(|lease| lease.id.seed);
    assert_eq!(BTreeSet::from_iter(leases.iter().map(|lease| lease.id.seed)), BTreeSet::from_iter(0..3000));
    assert!(fixture.read_verdicts(&submission).await.into_iter().map(|(seed, _)| seed).eq(0..3000));
    assert!(!fixture.ledger.read_status(submission.id).await.unwrap().progress.is_active());
    leases
}

#[tokio::test]
async fn seeds_cover_the_unsigned_64_bit_range() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for seeds in [u64::MAX - 600..=u64::MAX, i64::MAX as u64 - 1..=i64::MAX as u64 + 2] {
        let submission = fixture.submit_seeds(&format!("{seeds:?}")).await;
        assert_eq!(fixture.pass_available_seeds("a").await, Vec::from_iter(seeds.clone()));
        assert!(fixture.read_verdicts(&submission).await.into_iter().map(|(seed, _)| seed).eq(seeds));
    }
    fixture.submit_seeds(&format!("0..={}", u64::MAX)).await;
    assert_eq!(fixture.acquire_leases("a", 2).await[1].id.seed, 1);
}

#[tokio::test]
async fn stale_and_repeated_results_make_no_second_verdict() {
    let fixture = Fixture::new(EXPIRED_LEASES).await;
    let submission = fixture.submit_seeds("7").await;
    let stale_id = fixture.acquire_leases("a", 1).await[0].id;
    let current_id = fixture.acquire_leases("b", 1).await[0].id;
    assert!(current_id.fencing_token > stale_id.fencing_token);
    assert!(!fixture.send_result("a", stale_id, create_pass(7, "a")).await);
    assert_eq!(fixture.read_verdicts(&submission).await, []);
    assert!(fixture.send_result("b", current_id, create_pass(7, "b")).await);
    assert!(!fixture.send_result("b", current_id, create_pass(7, "repeated")).await);
    assert_eq!(fixture.read_verdicts(&submission).await, [(7, "b".into())]);
}

#[tokio::test]
async fn renewal_extends_a_lease_and_revocation_ends_it() {
    let mut fixture = Fixture::new(EXPIRED_LEASES).await;
    let submission = fixture.submit_seeds("7").await;
    let held_leases = vec![fixture.acquire_leases("a", 1).await[0].id];
    let renewal = ExchangeRequest { worker: "a".into(), held_leases, ..Default::default() };
    fixture.ledger = fixture.ledger.with_policy(LONG_LEASES);
    assert_eq!(fixture.send_request(renewal.clone()).await.stale_leases, []);
    assert_eq!(fixture.acquire_leases("b", 1).await, []);
    fixture.ledger.revoke_leases(submission.id).await.unwrap();
    assert_eq!(fixture.send_request(renewal.clone()).await.stale_leases, renewal.held_leases);
    assert_eq!(fixture.acquire_leases("b", 1).await.len(), 1);
}

#[tokio::test]
async fn rerun_goes_to_another_worker_where_there_is_one() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("7").await;
    let provisional = ProvisionalOutcome::new(create_outcome("a"), "first".into());
    let lease_id = fixture.acquire_leases("a", 1).await[0].id;
    assert!(fixture.send_result("a", lease_id, AttemptResult::Provisional(provisional.clone())).await);
    assert_eq!(fixture.read_verdicts(&submission).await, []);

    let lease_id = fixture.acquire_leases("a", 1).await[0].id;
    assert_eq!(fixture.acquire_leases("b", 1).await, []);
    assert!(fixture.send_result("a", lease_id, AttemptResult::Released).await);
    assert_eq!(fixture.acquire_leases("a", 1).await, []);
    let lease = fixture.acquire_leases("b", 1).await.remove(0);
    assert_eq!(lease.provisional_outcome, Some(provisional));

    let request =
        ExchangeRequest { worker: "b".into(), results: vec![(lease.id, create_pass(7, "b"))], ..Default::default() };
    assert_eq!(fixture.ledger.exchange_leases(&[request], None).await.unwrap().obsolete_bundle_keys, ["first"]);
}

#[tokio::test]
async fn seed_is_abandoned_after_failed_attempts_and_runs_on_resubmission() {
    let fixture = Fixture::new(EXPIRED_LEASES).await;
    let submission = fixture.submit_seeds("7").await;
    // The three attempts: a dead process, a verdict for the wrong seed, and a reported failure.
    fixture.acquire_instance_leases("a", 1, 1).await;
    for result in [create_pass(8, "a"), AttemptResult::Failed("killed\0".into())] {
        let lease_id = fixture.acquire_leases("a", 1).await[0].id;
        fixture.send_result("a", lease_id, result).await;
    }
    assert_eq!(fixture.acquire_leases("a", 1).await, []);
    let status = fixture.ledger.read_status(submission.id).await.unwrap();
    assert!(!status.progress.is_active());
    assert_eq!(
        status.abandoned_seeds,
        [AbandonedSeed { seed: 7, attempt_count: 3, last_error: "killed\u{fffd}".into(), ..Default::default() }]
    );
    assert_eq!(fixture.read_verdicts(&submission).await, []);

    assert_eq!(fixture.submit_seeds("7").await, submission);
    assert_eq!(fixture.pass_available_seeds("a").await, [7]);
}

#[tokio::test]
async fn overlapping_ranges_share_verdicts() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let narrow_submission = fixture.submit_seeds("1..1200").await;
    let slow_lease_id = fixture.acquire_leases("slow", 1).await[0].id;
    assert_eq!(fixture.pass_available_seeds("a").await, Vec::from_iter(2..1200));
    fixture.submit_seeds("0..1201").await;
    assert_eq!(fixture.pass_available_seeds("a").await, [0, 1200]);
    fixture.pass_overdue_seed(1).await;
    fixture.send_result("slow", slow_lease_id, create_pass(1, "slow")).await;
    let expected = Vec::from_iter((1..1200).map(|seed| (seed, "a".into())));
    assert_eq!(fixture.read_verdicts(&narrow_submission).await, expected);
}

/// A page that held the verdicts of other ranges would have to transfer them, within the timeout of one operation.
#[tokio::test]
async fn verdicts_of_other_ranges_take_no_space_in_a_page() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for seeds in ["2000..2001", "0..1200", "2001..2002", "1200..1210"] {
        fixture.submit_seeds(seeds).await;
        fixture.pass_available_seeds("a").await;
    }
    let (submission, mut cursor) = (fixture.submit_seeds("2000..2003").await, VerdictCursor::default());
    let mut read_seeds = async || {
        let verdicts = fixture.ledger.read_verdicts(&submission, &mut cursor).await.unwrap();
        Vec::from_iter(verdicts.iter().map(|verdict| verdict.seed))
    };
    assert_eq!(read_seeds().await, [2000, 2001]);
    assert!(read_seeds().await.is_empty());
    fixture.pass_available_seeds("a").await;
    assert_eq!(read_seeds().await, [2002]);
}

#[tokio::test]
async fn page_of_large_verdicts_has_a_bounded_size() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let submission = fixture.submit_seeds("0..4").await;
    for Lease { id, .. } in fixture.acquire_leases("a", 4).await {
        let outcome = Outcome { missing_files: vec!["a".repeat(5 << 20)], ..create_outcome("a") };
        fixture.send_result("a", id, create_verdict(id.seed, outcome)).await;
    }
    let (mut cursor, mut page_lengths) = (VerdictCursor::default(), Vec::new());
    for _ in 0..4 {
        page_lengths.push(fixture.ledger.read_verdicts(&submission, &mut cursor).await.unwrap().len());
    }
    assert_eq!(page_lengths, [2, 1, 1, 0]);
}

#[tokio::test]
async fn different_specs_and_stricter_requests_share_no_verdicts() {
    let changes: [fn(&mut SubmissionRequest); 6] = [
        |request| request.spec.build_id = BuildId([2; 32]),
        |request| request.spec.test.push('2'),
        |request| request.spec.parameters.extend([("size".into(), "1".into())]),
        |request| request.spec.schedule = Some(FaultSchedule::default()),
        |request| request.verification_rate = "all".parse().unwrap(),
        |request| request.is_fresh = true,
    ];
    for apply_change in changes {
        let fixture = Fixture::new(LONG_LEASES).await;
        fixture.submit_seeds("7").await;
        assert_eq!(fixture.pass_available_seeds("a").await, [7]);
        fixture.submit_seeds("7").await;
        assert_eq!(fixture.acquire_leases("a", 1).await, []);
        let mut request = create_request("7");
        apply_change(&mut request);
        fixture.ledger.submit_campaign(&request).await.unwrap();
        assert_eq!(fixture.pass_available_seeds("a").await, [7]);
    }
}

#[tokio::test]
async fn later_submission_does_not_wait_for_an_earlier_one() {
    let fixture = Fixture::new(LONG_LEASES).await;
    fixture.submit_seeds("0..50000").await;
    fixture.acquire_leases("a", 4).await;
    let later_submission = fixture.submit_seeds("90000..90010").await;
    assert_eq!(fixture.acquire_leases("b", 1).await[0].id.submission_id, later_submission.id);
}

#[tokio::test]
async fn ledger_of_a_newer_release_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.sqlite");
    Ledger::open_sqlite(&path).await.unwrap().close().await;
    let pool = sqlx::SqlitePool::connect(path.to_str().unwrap()).await.unwrap();
    sqlx::query("UPDATE _sqlx_migrations SET version = 1000 WHERE version = 1").execute(&pool).await.unwrap();
    assert!(matches!(Ledger::open_sqlite(&path).await, Err(CampaignError::NewerSchema(1000))));
}

#[tokio::test]
async fn error_for_a_corrupt_ledger_names_the_cause() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "arbitrary text instead of a header").unwrap();
    let message = Ledger::open_sqlite(file.path()).await.unwrap_err().to_string();
    assert!(message.contains("not a database"), "{message}");
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG stopped-writer:")]
async fn stopped_writer_does_not_block_another() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.sqlite");
    let ledger = Ledger::open_sqlite(&path).await.unwrap();
    let pool = sqlx::SqlitePool::connect(path.to_str().unwrap()).await.unwrap();
    // This is the state of a process that SIGSTOP has reached during a write.
    let transaction = pool.begin_with("BEGIN IMMEDIATE").await.unwrap();
    let result = tokio::time::timeout(Duration::from_secs(2), ledger.submit_campaign(&create_request("7"))).await;
    transaction.rollback().await.unwrap();
    result.expect("KNOWN BUG stopped-writer: the submission waits for the lock").unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn concurrent_coordinators_migrate_one_database() {
    let server = postgresql::PostgresqlServer::new();
    let url = server.format_url();
    let ledgers = futures_util::future::try_join_all([(); 4].map(|()| Ledger::connect_postgresql(&url))).await.unwrap();
    let submission = ledgers[0].submit_campaign(&create_request("7")).await.unwrap();
    for ledger in &ledgers {
        assert_eq!(ledger.submit_campaign(&create_request("7")).await.unwrap(), submission);
    }
}

#[tokio::test]
async fn concurrent_commands_migrate_one_output_directory() {
    let directory = tempfile::tempdir().unwrap();
    let commands = [(); 4].map(|()| relaysim_campaign::OutputDirectory::open(directory.path()));
    futures_util::future::try_join_all(commands).await.unwrap();
}
