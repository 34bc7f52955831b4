//! Loads a scratch farm with many instances of the product's worker, each with its own connection.
//!
//! Only a run's process is replaced: a timer elapses, and one of a few recorded executions is returned. The verdicts are
//! therefore false. docs/benchmarks.md has the commands.

use anyhow::Context;
use clap::Parser;
use relaysim_campaign::protocol::{ExchangeRequest, ExchangeResponse, FailureOrigin};
use relaysim_campaign::{CampaignError, CampaignSpec, Coordinator, ResultSetId, VerifiedBuild, Worker, WorkerOptions};
use relaysim_farm::{ClientSecurity, FarmClient, PLAIN_HTTP_VARIABLE, RemoteCoordinator, Token, Url};
use relaysim_format::{BuildId, RunRequest, RunSpec, TraceHash};
use relaysim_runner::{Execution, RunnerCommand};
use std::collections::{BTreeSet, HashMap};
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

/// The number of real executions of each test.
const RECORDING_COUNT: u64 = 16;
const START_DURATION: Duration = Duration::from_secs(2);

/// The executions of one test with one set of parameters.
struct Recordings {
    spec: RunSpec,
    /// By `seed % RECORDING_COUNT`.
    executions: [OnceCell<Execution>; RECORDING_COUNT as usize],
}

fn find_recordings(
    list: &Mutex<Vec<Arc<Recordings>>>,
    spec: &RunSpec,
    create: impl FnOnce() -> Arc<Recordings>,
) -> Arc<Recordings> {
    let mut list = list.lock().expect("no holder of the lock panics");
    let index =
        list.iter().position(|other| (&other.spec.test, &other.spec.parameters) == (&spec.test, &spec.parameters));
    match index {
        Some(index) => list[index].clone(),
        None => list.push_mut(create()).clone(),
    }
}

#[derive(Parser)]
struct Arguments {
    /// The URLs of the coordinators. The token is read from RELAYSIM_TOKEN
    #[arg(long = "farm", value_delimiter = ',', required = true)]
    urls: Vec<Url>,
    #[arg(long, default_value_t = 1000)]
    worker_count: u32,
    /// Each run takes 0.8 to 1.2 times this duration
    #[arg(long, default_value = "15ms")]
    run_duration: humantime::Duration,
    /// The time that each worker waits for each new build
    #[arg(long, default_value = "1s")]
    download_duration: humantime::Duration,
    /// The time between two lines of statistics
    #[arg(long, default_value = "10s")]
    interval: humantime::Duration,
    #[arg(long, default_value_t = 9)]
    interval_count: u32,
    /// The wrapper of the real executions, as for `farm worker`
    #[arg(long)]
    runner: Option<RunnerCommand>,
}

/// What all workers share.
struct Workload {
    arguments: Arguments,
    /// Keeps one copy of each build.
    remote: RemoteCoordinator,
    recordings: Mutex<Vec<Arc<Recordings>>>,
    busy_us: AtomicU64,
    download_count: AtomicU64,
    exchange_durations: Mutex<Vec<Duration>>,
}

struct MockCoordinator {
    /// Each fetch from `remote` takes a lock that all workers share.
    cached_builds: Mutex<HashMap<BuildId, Arc<VerifiedBuild>>>,
    /// Avoids the lock of the shared list.
    recordings: Mutex<Vec<Arc<Recordings>>>,
    client: FarmClient,
    workload: Arc<Workload>,
}

impl Coordinator for MockCoordinator {
    const CHAINS_RUNS: bool = false;

    async fn intercept_execution<E: Send>(
        &self,
        request: &RunRequest,
        execution: impl Future<Output = Result<Execution, E>> + Send,
    ) -> Result<Execution, E> {
        let (workload, spec) = (&self.workload, &request.spec);
        let create_recordings = || Arc::new(Recordings { spec: spec.clone(), executions: Default::default() });
        let recordings =
            find_recordings(&self.recordings, spec, || find_recordings(&workload.recordings, spec, create_recordings));
        let record_execution = async || {
            let mut execution = execution.await?;
            // 10,000 workers would keep 60 GB of the bundles of their sampled passes.
            if execution.summary.get_failure().is_none() {
                (execution.summary.trace, execution.summary.names) = Default::default();
            }
            Ok(execution)
        };
        let cell = &recordings.executions[(spec.seed % RECORDING_COUNT) as usize];
        let recording = cell.get_or_try_init(record_execution).await?;
        let wall_time = workload.arguments.run_duration.mul_f64(0.8 + 0.4 * fastrand::Rng::with_seed(spec.seed).f64());
        // tokio rounds a deadline up to the next millisecond.
        sleep(wall_time.saturating_sub(Duration::from_millis(1))).await;
        workload.busy_us.fetch_add(wall_time.as_micros() as u64, Relaxed);
        let mut execution = Execution { wall_time, ..recording.clone() };
        // Another process of the generator has recorded other seeds, and its second execution must agree.
        if execution.summary.get_failure().is_none() {
            execution.summary.trace_hash = TraceHash(fastrand::Rng::with_seed(spec.seed).u128(..));
        }
        Ok(execution)
    }

    async fn exchange_leases(&self, request: ExchangeRequest) -> Result<ExchangeResponse, CampaignError> {
        let start_time = Instant::now();
        let response = self.client.exchange_leases(&request).await;
        self.workload.exchange_durations.lock().expect("no holder of the lock panics").push(start_time.elapsed());
        response
    }

    async fn fetch_spec(&self, result_set_id: ResultSetId) -> Result<CampaignSpec, CampaignError> {
        self.client.read_spec(result_set_id).await
    }

    async fn fetch_build(&self, build_id: BuildId) -> Result<Arc<VerifiedBuild>, CampaignError> {
        self.workload.remote.fetch_build(build_id).await
    }

    async fn fetch_run_image(&self, build_id: BuildId) -> Result<Arc<VerifiedBuild>, CampaignError> {
        if let Some(build) = self.cached_builds.lock().expect("no holder of the lock panics").get(&build_id) {
            return Ok(build.clone());
        }
        self.workload.download_count.fetch_add(1, Relaxed);
        sleep(*self.workload.arguments.download_duration).await;
        let build = self.workload.remote.fetch_run_image(build_id).await?;
        self.cached_builds.lock().expect("no holder of the lock panics").insert(build_id, build.clone());
        Ok(build)
    }

    fn list_cached_builds(&self) -> BTreeSet<BuildId> {
        self.cached_builds.lock().expect("no holder of the lock panics").keys().copied().collect()
    }

    fn format_failure_prefix(&self, result_set_id: ResultSetId) -> String {
        self.workload.remote.format_failure_prefix(result_set_id)
    }

    async fn save_bundle(&self, key: &str, bytes: Vec<u8>, origin: Option<FailureOrigin>) -> Result<(), CampaignError> {
        self.client.save_bundle(key, bytes.into(), origin).await
    }

    async fn load_bundle(&self, key: &str) -> Result<Option<Vec<u8>>, CampaignError> {
        self.workload.remote.load_bundle(key).await
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let token: Token = std::env::var("RELAYSIM_TOKEN").context("set RELAYSIM_TOKEN")?.parse()?;
    let (urls, cache_directory) = (arguments.urls.clone(), tempfile::tempdir()?);
    let allows_plain_http = std::env::var_os(PLAIN_HTTP_VARIABLE).is_some_and(|value| value == "1");
    let security = ClientSecurity { allows_plain_http, ..Default::default() };
    let create_client = || FarmClient::new(urls.clone(), token.clone(), &security);
    let remote = RemoteCoordinator::new(create_client()?, cache_directory.path())?;
    let (recordings, busy_us, download_count, exchange_durations) = Default::default();
    let workload = Arc::new(Workload { arguments, remote, recordings, busy_us, download_count, exchange_durations });
    let mut workers = JoinSet::new();
    for index in 0..workload.arguments.worker_count {
        let name = format!("load{}x{index}", std::process::id());
        let runner = workload.arguments.runner.clone();
        let options = WorkerOptions {
            name,
            job_count: NonZeroUsize::MIN,
            memory_bytes: 0,
            host_id: 0,
            runner,
            local_campaign: None,
        };
        let client = create_client()?;
        client.select_random_coordinator();
        let worker = Worker::new(
            MockCoordinator {
                cached_builds: Mutex::default(),
                recordings: Mutex::default(),
                client,
                workload: workload.clone(),
            },
            options,
        );
        workers.spawn(async move {
            sleep(START_DURATION.mul_f64(fastrand::f64())).await;
            worker.run_seeds(Default::default()).await
        });
    }
    let client = create_client()?;
    tokio::select! {
        result = print_statistics(&workload, &client) => result,
        Some(result) = workers.join_next() => Ok(result??),
    }
}

async fn print_statistics(workload: &Workload, client: &FarmClient) -> anyhow::Result<()> {
    let count_verdicts = async || {
        let campaigns = client.list_campaigns(1000).await?;
        let count: u64 = campaigns.iter().map(|progress| progress.passed_count + progress.failed_count).sum();
        anyhow::Ok((Instant::now(), count))
    };
    let (mut start_time, mut start_count) = count_verdicts().await?;
    for _ in 0..workload.arguments.interval_count {
        sleep(*workload.arguments.interval).await;
        let (end_time, end_count) = count_verdicts().await?;
        let seconds = (end_time - start_time).as_secs_f64();
        let busy_seconds = workload.busy_us.swap(0, Relaxed) as f64 / 1e6;
        let mut durations = std::mem::take(&mut *workload.exchange_durations.lock().expect("no holder panics"));
        durations.sort_unstable();
        let get_percentile = |percent| durations.get(durations.len() * percent / 100).copied().unwrap_or_default();
        println!(
            "{:.0} verdicts/s, workers {:.1}% busy, {:.0} exchanges/s: median {:.2?}, p99 {:.2?}, {} downloads",
            end_count.saturating_sub(start_count) as f64 / seconds,
            100.0 * busy_seconds / seconds / f64::from(workload.arguments.worker_count),
            durations.len() as f64 / seconds,
            get_percentile(50),
            get_percentile(99),
            workload.download_count.swap(0, Relaxed),
        );
        (start_time, start_count) = (end_time, end_count);
    }
    Ok(())
}
