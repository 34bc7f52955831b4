//! Loads a farm with many workers in one process. Each has its own connection and holds one lease at a time.
//!
//! Use a scratch farm, and submit one passing test with `--verify 0%`. docs/farm.md has the commands.

use anyhow::{Context, anyhow, ensure};
use clap::Parser;
use relaysim_campaign::CampaignSpec;
use relaysim_campaign::protocol::{AttemptResult, ExchangeRequest, Lease};
use relaysim_farm::{FarmClient, Token, Url};
use relaysim_format::{Outcome, RunRequest, Verdict};
use relaysim_runner::{Cancellation, Executable};
use std::sync::Arc;
use tempfile::TempDir;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;

#[derive(Parser)]
struct Arguments {
    /// The URLs of the coordinators. The token is read from RELAYSIM_TOKEN
    #[arg(long = "farm", value_delimiter = ',', required = true)]
    urls: Vec<Url>,
    #[arg(long, default_value_t = 10_000)]
    worker_count: usize,
    /// The number of concurrent runs of all workers together
    #[arg(long, default_value_t = 8)]
    job_count: usize,
    /// Report the first seed's outcome for every seed. The verdicts are false, and only the coordinator is measured
    #[arg(long)]
    reuse_outcome: bool,
    /// Hold each lease for 0.5 to 1.5 times this duration, and report that as its wall time
    #[arg(long, requires = "reuse_outcome")]
    run_duration: Option<humantime::Duration>,
}

struct Workload {
    arguments: Arguments,
    cache_directory: TempDir,
    campaign: OnceCell<(CampaignSpec, Executable)>,
    first_outcome: OnceCell<Outcome>,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let token: Token = std::env::var("RELAYSIM_TOKEN").context("set RELAYSIM_TOKEN")?.parse()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().max_blocking_threads(arguments.job_count).enable_all().build()?;
    let (campaign, first_outcome) = Default::default();
    let workload = Arc::new(Workload { arguments, cache_directory: TempDir::new()?, campaign, first_outcome });
    runtime.block_on(async {
        let mut workers = JoinSet::new();
        for index in 0..workload.arguments.worker_count {
            let client = FarmClient::new(workload.arguments.urls.clone(), token.clone(), &Default::default())?;
            client.select_random_coordinator();
            workers.spawn(run_worker(workload.clone(), client, format!("load-{}-{index}", std::process::id())));
        }
        workers.join_next().await.context("--worker-count is 0")??
    })
}

async fn run_worker(workload: Arc<Workload>, client: FarmClient, worker: String) -> anyhow::Result<()> {
    let mut request = ExchangeRequest { worker, requested_lease_count: 1, ..ExchangeRequest::default() };
    loop {
        let response = client.exchange_leases(&request).await?;
        request.results.clear();
        match response.leases.first() {
            // An ordinary worker must run the canary.
            Some(lease) if lease.id.submission_id.is_canary() => {
                request.results.push((lease.id, AttemptResult::Released))
            }
            Some(lease) => {
                let renewal =
                    ExchangeRequest { held_leases: vec![lease.id], requested_lease_count: 0, ..request.clone() };
                let mut attempt = std::pin::pin!(workload.compute_result(&client, lease));
                while request.results.is_empty() {
                    match tokio::time::timeout(response.lease_duration / 3, &mut attempt).await {
                        Ok(result) => request.results.push((lease.id, result?)),
                        Err(_) => _ = client.exchange_leases(&renewal).await?,
                    }
                }
            }
            None => tokio::time::sleep(response.poll_interval.mul_f64(0.5 + fastrand::f64())).await,
        }
    }
}

impl Workload {
    async fn compute_result(&self, client: &FarmClient, lease: &Lease) -> anyhow::Result<AttemptResult> {
        let mut outcome = if self.arguments.reuse_outcome {
            self.first_outcome.get_or_try_init(|| self.execute_seed(client, lease)).await?.clone()
        } else {
            self.execute_seed(client, lease).await?
        };
        if let Some(mean_duration) = self.arguments.run_duration {
            let duration = mean_duration.mul_f64(0.5 + fastrand::f64());
            tokio::time::sleep(duration).await;
            outcome.wall_seconds = duration.as_secs_f64();
        }
        ensure!(outcome.failure.is_none() && !lease.is_sampled, "the test must pass, and --verify must be 0%");
        let (seed, total_wall_seconds) = (lease.id.seed, outcome.wall_seconds);
        Ok(AttemptResult::Verdict(Verdict {
            seed,
            outcome,
            total_wall_seconds,
            compared_worker: None,
            bundle_key: None,
        }))
    }

    async fn execute_seed(&self, client: &FarmClient, lease: &Lease) -> anyhow::Result<Outcome> {
        let fetch_campaign = || async {
            let spec = client.read_spec(lease.campaign_id).await?;
            let path = client.download_build(spec.build_id, self.cache_directory.path()).await?;
            anyhow::Ok((spec, Executable::new(path)))
        };
        let (spec, executable) = self.campaign.get_or_try_init(fetch_campaign).await?;
        let (request, executable) = (RunRequest::new(spec.to_run_spec(lease.id.seed)), executable.clone());
        let execution =
            tokio::task::spawn_blocking(move || executable.execute(&request, &Cancellation::new())).await??;
        Outcome::from_summary(&execution.summary, execution.wall_time, "load").map_err(|message| anyhow!(message))
    }
}
