//! The guarantees of the ledger's storage; `relaysim-scheduler` tests the policy.
//! The tests use SQLite, or PostgreSQL if `RELAYSIM_TEST_POSTGRESQL_URL` names a database.

mod compatibility;
mod consistency;
mod executions;

mod farm;
mod history;
mod import;
mod late_results;
mod merging;
mod overlap;
mod postgresql;

mod retention;
mod scheduler_log;
mod trials;

use relaysim_campaign::protocol::{
    AttemptError, Batch, ExchangeRequest, ExchangeResponse, Execution, HeldLease, LeaseId, Report, TaskId,
    WorkerDescription,
};
use relaysim_campaign::{
    CampaignError, CampaignKey, CampaignRequest, CampaignSpec, CampaignStatus, LeasePolicy, Ledger, RetentionPolicy,
    VerdictCursor, VerdictSelection,
};
use relaysim_format::{
    BuildId, Failure, FailureKind, FaultSchedule, Outcome, RunResult, RunSummary, TraceHash, Verdict,
};
use relaysim_scheduler::{SeedSet, Task, TaskResult};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tempfile::TempDir;

const LONG_LEASES: LeasePolicy =
    LeasePolicy { lease_duration: Duration::from_hours(1), max_attempt_count: 3, retry_delay: Duration::ZERO };
const EXPIRED_LEASES: LeasePolicy = LeasePolicy { lease_duration: Duration::ZERO, ..LONG_LEASES };

struct Fixture {
    ledger: Ledger,
    url: String,
    directory: Arc<TempDir>,
    /// By worker: the sequence of its last request, and the seeds that it has received and not reported.
    sessions: Arc<Mutex<BTreeMap<String, Session>>>,
}

type Session = (u64, BTreeMap<LeaseId, SeedSet>);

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
        Self { ledger: ledger.unwrap().with_policy(policy), url, directory: directory.into(), sessions: Arc::default() }
    }

    /// Opens the same ledger as another process would.
    async fn connect_again(&self, policy: LeasePolicy) -> Self {
        let ledger = if self.url.starts_with("sqlite:") {
            Ledger::open_sqlite(&self.directory.path().join("ledger.sqlite")).await
        } else {
            connect_postgresql(&self.url).await
        };
        Self {
            ledger: ledger.unwrap().with_policy(policy),
            url: self.url.clone(),
            directory: self.directory.clone(),
            sessions: self.sessions.clone(),
        }
    }

    async fn execute_sql(&self, sql: &str) {
        let pool = sqlx::AnyPool::connect(&self.url).await.unwrap();
        sqlx::raw_sql(sqlx::AssertSqlSafe(sql)).execute(&pool).await.unwrap();
    }

    async fn count_rows(&self, table: &str) -> i64 {
        let pool = sqlx::AnyPool::connect(&self.url).await.unwrap();
        sqlx::query_scalar(sqlx::AssertSqlSafe(format!("SELECT COUNT(*) FROM {table}"))).fetch_one(&pool).await.unwrap()
    }

    async fn prune_campaigns(&self, policy: RetentionPolicy) {
        while !self.ledger.prune_campaigns(policy).await.unwrap().is_complete {}
    }

    async fn submit_seeds(&self, seeds: &str) -> CampaignKey {
        self.ledger.submit_campaign(&create_request(seeds)).await.unwrap()
    }

    async fn submit_with_canary(&self, request: &CampaignRequest, key: &str, result: TaskResult) -> CampaignKey {
        self.ledger
            .register_build(request.spec.build_id, &format!("builds/{:.2}", request.spec.build_id), 0)
            .await
            .unwrap();
        let campaign = self.ledger.submit_farm_campaign(request, key).await.unwrap().campaign;
        let task = self.acquire_leases("a", 1).await.remove(0);
        assert_eq!(task.lease.campaign_id.0, -campaign.id.0);
        assert!(self.send_result("a", task.id, result).await);
        campaign
    }

    /// Sends `results` with one report per lease.
    async fn send_request(
        &self,
        worker: &str,
        results: Vec<(TaskId, TaskResult)>,
        idle_core_count: u32,
    ) -> ExchangeResponse {
        let (mut sequence, mut held_seeds) = self.sessions.lock().unwrap().remove(worker).unwrap_or_default();
        sequence += 1;
        let mut reports = BTreeMap::<_, (Vec<_>, Report)>::new();
        for (TaskId { lease_id, seed }, result) in results {
            held_seeds.entry(lease_id).or_default().remove(seed);
            let (verdicts, report) = reports.entry(lease_id).or_default();
            match result {
                TaskResult::Verdict(verdict) => verdicts.push(verdict),
                TaskResult::Undecided(executions, error) => {
                    report.executions.extend(executions.into_iter().map(|execution| (seed, execution)));
                    report.errors.extend(error.map(|error| (seed, error)));
                }
            }
        }
        held_seeds.retain(|_, seeds| !seeds.is_empty());
        let complete_report =
            |(lease_id, (verdicts, report))| Report { lease_id, batch: Some(Batch::new(verdicts)), ..report };
        let request = ExchangeRequest {
            worker: WorkerDescription { name: worker.into(), core_count: 100, ..Default::default() },
            sequence,
            reports: reports.into_iter().map(complete_report).collect(),
            held_leases: held_seeds
                .iter()
                .map(|(&id, seeds)| HeldLease { id, seeds: seeds.clone(), ..Default::default() })
                .collect(),
            idle_core_count,
            ..Default::default()
        };
        let response = self.ledger.exchange_leases(vec![request]).await.unwrap().responses.remove(0);
        held_seeds.extend(response.leases.iter().map(|lease| (lease.id, lease.seeds.clone())));
        self.sessions.lock().unwrap().insert(worker.into(), (sequence, held_seeds));
        response
    }

    async fn acquire_leases(&self, worker: &str, idle_core_count: u32) -> Vec<Task> {
        list_tasks(self.send_request(worker, Vec::new(), idle_core_count).await)
    }

    /// Returns whether the lease could still decide the seed.
    async fn send_result(&self, worker: &str, id: TaskId, result: TaskResult) -> bool {
        let revoked_seeds = self.send_request(worker, vec![(id, result)], 0).await.revoked_seeds;
        !revoked_seeds.iter().any(|(lease_id, seeds)| *lease_id == id.lease_id && seeds.contains(id.seed))
    }

    /// Passes every seed that `worker` can lease, and returns those seeds.
    async fn pass_available_seeds(&self, worker: &str) -> Vec<u64> {
        self.run_available_seeds(worker, 70, |seed| create_pass(seed, worker)).await
    }

    async fn run_available_seeds(
        &self,
        worker: &str,
        core_count: u32,
        create_result: impl Fn(u64) -> TaskResult,
    ) -> Vec<u64> {
        let (mut seeds, mut results) = (Vec::new(), Vec::new());
        loop {
            let tasks = list_tasks(self.send_request(worker, results, core_count).await);
            if tasks.is_empty() {
                return seeds;
            }
            results = tasks.iter().map(|task| (task.id, create_result(task.id.seed))).collect();
            seeds.extend(tasks.iter().map(|task| task.id.seed));
        }
    }

    async fn read_status(&self, campaign: &CampaignKey) -> CampaignStatus {
        self.ledger.read_status(campaign.id).await.unwrap()
    }

    async fn read_state(&self, campaign: &CampaignKey) -> String {
        self.read_status(campaign).await.progress.format_state()
    }

    /// Returns whether a campaign remains after a prune without `--include-failures`.
    async fn survives_pruning(&self) -> bool {
        self.prune_campaigns(RetentionPolicy { keeps_failures: true, ..Default::default() }).await;
        !self.ledger.list_campaigns(1).await.unwrap().is_empty()
    }

    /// Returns the seed and worker of each verdict, sorted.
    async fn read_verdicts(&self, campaign: &CampaignKey) -> Vec<(u64, String)> {
        let (mut verdicts, mut cursor) = (Vec::new(), VerdictCursor::default());
        loop {
            let page = self.ledger.read_verdicts(campaign, VerdictSelection::All, &mut cursor).await.unwrap();
            if page.is_empty() {
                verdicts.sort();
                return verdicts;
            }
            verdicts.extend(page.into_iter().map(|verdict| (verdict.seed, verdict.outcome.worker)));
        }
    }
}

fn list_tasks(response: ExchangeResponse) -> Vec<Task> {
    let mut tasks = Vec::new();
    for lease in response.leases.into_iter().map(Arc::new) {
        tasks.extend(
            lease.seeds.iter().map(|seed| Task { id: TaskId { lease_id: lease.id, seed }, lease: lease.clone() }),
        );
    }
    tasks
}

fn create_request(seeds: &str) -> CampaignRequest {
    CampaignRequest {
        spec: CampaignSpec::new(BuildId([1; 32]), "echo".into()),
        seeds: seeds.parse().unwrap(),
        verification_rate: "5%".parse().unwrap(),
        is_fresh: false,
        hang_timeout: Duration::from_secs(5),
        max_failure_count: None,
        known_failures: Default::default(),
        run_timeout: None,
        command_id: None,
        priority: std::num::NonZeroU32::MIN,
    }
}

/// The run is so long that a lease has one seed, and no delay of the test machine creates a straggler.
fn create_outcome(worker: &str) -> Outcome {
    let summary = RunSummary { result: RunResult::Passed, ..RunSummary::from_usage_error(String::new()) };
    Outcome {
        trace_hash: TraceHash(u128::MAX),
        ..Outcome::from_summary(&summary, Duration::from_mins(10), worker).unwrap()
    }
}

fn create_pass(seed: u64, worker: &str) -> TaskResult {
    create_verdict(seed, create_outcome(worker))
}

/// With these passes, a lease has up to 800 seeds.
fn create_short_pass(seed: u64) -> TaskResult {
    let mut outcome = Outcome { wall_seconds: 0.001, ..create_outcome("a") };
    outcome.values.entry("seed".into()).or_default().add_value(seed as f64);
    create_verdict(seed, outcome)
}

fn create_verdict(seed: u64, outcome: Outcome) -> TaskResult {
    TaskResult::Verdict(Verdict { seed, outcome, compared_worker: None, total_wall_seconds: 0.5, bundle_key: None })
}

fn create_failure(seed: u64, worker: &str, kind: FailureKind) -> Verdict {
    let outcome = Outcome { failure: Some((&Failure::new(kind, "planned")).into()), ..create_outcome(worker) };
    Verdict {
        seed,
        outcome,
        compared_worker: Some("good".into()),
        total_wall_seconds: 1.0,
        bundle_key: Some("key".into()),
    }
}

fn create_panic(seed: u64) -> TaskResult {
    TaskResult::Verdict(create_failure(seed, "a", FailureKind::Panic))
}

/// The key of the bundle is the name of the worker.
fn create_saved_failure(worker: &str, kind: FailureKind) -> TaskResult {
    let execution =
        Execution { bundle_key: Some(worker.into()), ..Execution::new(create_failure(0, worker, kind).outcome) };
    TaskResult::Undecided(vec![execution], None)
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
    for seeds in pass_seeds_concurrently("5%").await.chunk_by(u64::eq) {
        assert!(
            seeds.len() <= 1 + usize::from(relaysim_campaign::VerificationRate::DEFAULT.includes_seed(seeds[0])),
            "{seeds:?}"
        );
    }
}

/// Lets four workers on two coordinators pass 3,000 seeds. Returns the seeds of their leases, sorted.
async fn pass_seeds_concurrently(verification_rate: &str) -> Vec<u64> {
    let fixture = Fixture::new(LONG_LEASES).await;
    let request =
        CampaignRequest { verification_rate: verification_rate.parse().unwrap(), ..create_request("0..3000") };
    let campaign = fixture.ledger.submit_campaign(&request).await.unwrap();
    let other_fixture = fixture.connect_again(LONG_LEASES).await;
    let workers = [(&fixture, "a"), (&fixture, "b"), (&other_fixture, "c"), (&other_fixture, "d")]
        .map(|(fixture, worker)| fixture.pass_available_seeds(worker));
    let mut seeds = futures_util::future::join_all(workers).await.concat();
    seeds.sort_unstable();
    assert_eq!(BTreeSet::from_iter(seeds.iter().copied()), BTreeSet::from_iter(0..3000));
    assert!(fixture.read_verdicts(&campaign).await.into_iter().map(|(seed, _)| seed).eq(0..3000));
    assert!(!fixture.read_status(&campaign).await.progress.is_active());
    seeds
}

#[tokio::test]
async fn seeds_cover_the_unsigned_64_bit_range() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for seeds in [u64::MAX - 600..=u64::MAX, i64::MAX as u64 - 1..=i64::MAX as u64 + 2] {
        let campaign = fixture.submit_seeds(&format!("{seeds:?}")).await;
        assert_eq!(fixture.pass_available_seeds("a").await, Vec::from_iter(seeds.clone()));
        assert!(fixture.read_verdicts(&campaign).await.into_iter().map(|(seed, _)| seed).eq(seeds));
    }
    fixture.submit_seeds(&format!("0..={}", u64::MAX)).await;
    assert_eq!(fixture.acquire_leases("a", 2).await[1].id.seed, 1);
}

#[tokio::test]
async fn revocation_ends_a_lease_at_once() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let campaign = fixture.submit_seeds("7").await;
    let id = fixture.acquire_leases("a", 1).await[0].id;
    assert!(fixture.acquire_leases("b", 1).await.is_empty());
    fixture.ledger.revoke_leases(campaign.result_set_id).await.unwrap();
    assert_eq!(fixture.acquire_leases("b", 1).await.len(), 1);
    assert!(!fixture.send_result("a", id, create_pass(7, "a")).await);
}

#[tokio::test]
async fn seed_is_abandoned_after_failed_attempts_and_runs_when_it_is_requested_again() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let campaign = fixture.submit_seeds("7").await;
    let error = TaskResult::Undecided(Vec::new(), Some(AttemptError::Failed("killed\0".into())));
    assert_eq!(fixture.run_available_seeds("a", 1, |_| error.clone()).await, [7; 3]);
    let status = fixture.read_status(&campaign).await;
    assert_eq!((&*status.progress.format_state(), &*status.abandoned_seeds[0].last_error), ("incomplete", "killed\0"));
    assert_eq!(fixture.read_verdicts(&campaign).await, []);

    assert_eq!(fixture.submit_seeds("7").await, campaign);
    assert_eq!(fixture.pass_available_seeds("a").await, [7]);
}

/// The ranges cut batches with and without stored totals, before and after those are committed.
#[tokio::test]
async fn totals_of_every_range_are_those_of_its_verdicts() {
    let fixture = Fixture::new(LONG_LEASES).await;
    let create_result = |seed| if seed % 1000 == 7 { create_panic(seed) } else { create_short_pass(seed) };
    let mut campaigns = Vec::new();
    for seeds in [
        &["100..4000", "0..50", "3000..3001", "700..2500"][..],
        &["300..3500"],
        &["0..5000"],
        &["1007"],
        &["100..4000"],
    ] {
        for seeds in seeds {
            campaigns.push(fixture.submit_seeds(seeds).await);
        }
        fixture.run_available_seeds("a", 1, create_result).await;
    }
    for campaign in campaigns {
        let seeds = campaign.seeds.first()..=campaign.seeds.last();
        let (failed_seeds, passed_seeds): (Vec<_>, Vec<_>) = seeds.clone().partition(|seed| seed % 1000 == 7);
        let (progress, totals) = (
            fixture.read_status(&campaign).await.progress,
            fixture.ledger.read_pass_totals(campaign.id).await.unwrap(),
        );
        assert_eq!(
            [progress.failed_count, progress.passed_count],
            [&failed_seeds, &passed_seeds].map(|seeds| seeds.len() as u64)
        );
        let report = totals.create_report("", BuildId([0; 32]), 0, str::to_owned);
        let sum: f64 = report.values.iter().map(|value| value.statistics.histogram.sum).sum();
        assert_eq!((report.passed_count, sum as u64), (progress.passed_count, passed_seeds.iter().sum()), "{seeds:?}");
        assert!(fixture.read_verdicts(&campaign).await.into_iter().map(|(seed, _)| seed).eq(seeds));
        let failures = fixture
            .ledger
            .read_verdicts(&campaign, VerdictSelection::Failures, &mut VerdictCursor::default())
            .await
            .unwrap();
        assert_eq!(BTreeSet::from_iter(failures.iter().map(|verdict| verdict.seed)), BTreeSet::from_iter(failed_seeds));
    }
}

/// A page that held the verdicts of other ranges would have to transfer them, within the timeout of one operation.
#[tokio::test]
async fn verdicts_of_other_ranges_take_no_space_in_a_page() {
    let fixture = Fixture::new(LONG_LEASES).await;
    for seeds in ["2000..2001", "0..1200", "2001..2002", "1200..1210"] {
        fixture.submit_seeds(seeds).await;
        fixture.pass_available_seeds("a").await;
    }
    let (campaign, mut cursor) = (fixture.submit_seeds("2000..2003").await, VerdictCursor::default());
    let mut read_seeds = async || {
        let verdicts = fixture.ledger.read_verdicts(&campaign, VerdictSelection::All, &mut cursor).await.unwrap();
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
    let campaign = fixture.submit_seeds("0..4").await;
    for Task { id, .. } in fixture.acquire_leases("a", 4).await {
        let outcome = Outcome { missing_files: vec!["a".repeat(5 << 20)], ..create_outcome("a") };
        fixture.send_result("a", id, create_verdict(id.seed, outcome)).await;
    }
    let (mut cursor, mut page_lengths) = (VerdictCursor::default(), Vec::new());
    for _ in 0..5 {
        page_lengths
            .push(fixture.ledger.read_verdicts(&campaign, VerdictSelection::All, &mut cursor).await.unwrap().len());
    }
    assert_eq!(page_lengths, [1, 1, 1, 1, 0]);
}

#[tokio::test]
async fn different_specs_and_stricter_requests_share_no_verdicts() {
    let changes: [fn(&mut CampaignRequest); 6] = [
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
        assert!(fixture.acquire_leases("a", 1).await.is_empty());
        let mut request = create_request("7");
        apply_change(&mut request);
        fixture.ledger.submit_campaign(&request).await.unwrap();
        assert_eq!(fixture.pass_available_seeds("a").await, [7]);
    }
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
    result.expect("KNOWN BUG stopped-writer: the campaign waits for the lock").unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn concurrent_coordinators_migrate_one_database() {
    let server = postgresql::PostgresqlServer::new();
    let url = server.format_url();
    let ledgers = futures_util::future::try_join_all([(); 4].map(|()| Ledger::connect_postgresql(&url))).await.unwrap();
    let campaign = ledgers[0].submit_campaign(&create_request("7")).await.unwrap();
    for ledger in &ledgers {
        assert_eq!(ledger.submit_campaign(&create_request("7")).await.unwrap(), campaign);
    }
}

#[tokio::test]
async fn concurrent_commands_migrate_one_output_directory() {
    let directory = tempfile::tempdir().unwrap();
    let commands = [(); 4].map(|()| relaysim_campaign::OutputDirectory::open(directory.path()));
    futures_util::future::try_join_all(commands).await.unwrap();
}
