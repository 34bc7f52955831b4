//! The product's worker, with the model of HTTP and with mock executions.

use crate::program::{Disturbance, HANG_TIMEOUT, Program};
use crate::scenario::{Defect, Machine};
use crate::transport::{Client, Request};
use relaysim_campaign::protocol::{ExchangeRequest, ExchangeResponse, FailureOrigin};
use relaysim_campaign::{CampaignError, CampaignSpec, Coordinator, EncodedTrial, VerifiedBuild, Worker, WorkerOptions};
use relaysim_format::protocol::CANARY_TEST_NAME;
use relaysim_format::{BuildId, RunRequest};
use relaysim_runner::Execution;
use relaysim_scheduler::ResultSetId;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub const DOWNLOAD_TIME: Duration = Duration::from_millis(100);

struct SimulatedCoordinator {
    client: Client,
    defect: Option<Defect>,
    cached_builds: Mutex<BTreeSet<BuildId>>,
}

/// Runs until `SIGTERM`, as `farm worker` does.
pub async fn run_worker(machine: Machine, lease_duration: Duration) -> anyhow::Result<()> {
    let Machine { name, core_count, host_id, defect } = machine;
    let (shutdown, mut signals) = (CancellationToken::new(), signal(SignalKind::terminate())?);
    let shutdown_guard = shutdown.clone().drop_guard();
    tokio::spawn(async move {
        signals.recv().await;
        drop(shutdown_guard);
    });
    let coordinator =
        SimulatedCoordinator { client: Client::new(lease_duration), defect, cached_builds: Mutex::default() };
    let options =
        WorkerOptions { name, job_count: core_count, memory_bytes: 0, host_id, runner: None, local_campaign: None };
    Ok(Worker::new(coordinator, options).run_seeds(shutdown).await?)
}

impl Coordinator for SimulatedCoordinator {
    const HAS_EXECUTABLE_BUILDS: bool = false;

    async fn intercept_execution<E: Send>(
        &self,
        request: &RunRequest,
        _execution: impl Future<Output = Result<Execution, E>> + Send,
    ) -> Result<Execution, E> {
        let (program, mut disturbance) = (Program::from_spec(&request.spec), Disturbance::default());
        if request.spec.test != CANARY_TEST_NAME {
            let divergence_percent =
                if self.defect.is_some() { 50 } else { 10 * u8::from(program.is_nondeterministic) };
            disturbance.divergence = if fastrand::u8(..100) < divergence_percent { fastrand::u64(1..) } else { 0 };
            // Two slow executions can make the verdict a hang, which only a test without a reference may have.
            let can_be_slow = request.hang_timeout == HANG_TIMEOUT || program.is_nondeterministic;
            disturbance.slow_poll_index = (can_be_slow && fastrand::u8(..30) == 0).then(|| 20 * fastrand::u64(1..5));
        }
        let execution = program.execute_seed(request, disturbance);
        sleep(execution.wall_time).await;
        Ok(execution)
    }

    async fn exchange_leases(&self, request: ExchangeRequest) -> Result<ExchangeResponse, CampaignError> {
        Ok(self.client.send_request(&Request::Exchange(request)).await)
    }

    async fn fetch_spec(&self, result_set_id: ResultSetId) -> Result<CampaignSpec, CampaignError> {
        Ok(self.client.send_request(&Request::ReadSpec(result_set_id)).await)
    }

    async fn fetch_trial(&self, spec_digest: &str, index: u64) -> Result<EncodedTrial, CampaignError> {
        let trial: Option<_> = self.client.send_request(&Request::ReadTrial(spec_digest.into(), index)).await;
        trial.ok_or_else(|| CampaignError::NotFound(format!("trial {index}")))
    }

    async fn fetch_build(&self, build_id: BuildId) -> Result<Arc<VerifiedBuild>, CampaignError> {
        if !self.list_cached_builds().contains(&build_id) {
            // A rare download stalls.
            sleep(if fastrand::u8(..20) == 0 { Duration::from_secs(7) } else { DOWNLOAD_TIME }).await;
            if self.defect == Some(Defect::FailedAttempts) {
                return Err(CampaignError::Unavailable("the disk is full".into()));
            }
            self.cached_builds.lock().expect("no holder of the lock panics").insert(build_id);
        }
        Ok(Arc::new(VerifiedBuild::new("cache".as_ref(), build_id)))
    }

    fn list_cached_builds(&self) -> BTreeSet<BuildId> {
        self.cached_builds.lock().expect("no holder of the lock panics").clone()
    }

    fn format_failure_prefix(&self, result_set_id: ResultSetId) -> String {
        relaysim_campaign::store::format_failure_prefix(result_set_id)
    }

    async fn save_bundle(&self, key: &str, bytes: Vec<u8>, origin: Option<FailureOrigin>) -> Result<(), CampaignError> {
        self.client.send_request::<()>(&Request::SaveBundle(key.into(), bytes, origin)).await;
        Ok(())
    }

    async fn load_bundle(&self, key: &str) -> Result<Option<Vec<u8>>, CampaignError> {
        Ok(self.client.send_request(&Request::LoadBundle(key.into())).await)
    }
}
