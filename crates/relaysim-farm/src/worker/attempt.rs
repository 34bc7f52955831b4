//! One attempt of one seed: execute, decide, save the bundle.

use super::WorkerOptions;
use super::decision::{Decision, decide_seed};
use crate::protocol::{AttemptResult, Coordinator, Lease, ProvisionalOutcome};
use crate::store::{format_failure_key, format_provisional_key};
use crate::{CampaignSpec, FarmError};
use relaysim_format::{Bundle, BundleError, FailureCause, FailureKind, Outcome, RunRequest, Verdict};
use relaysim_runner::{AttemptError, Cancellation, Executable};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

/// The factor by which a rerun's hang timeout exceeds the first execution's.
const RERUN_HANG_TIMEOUT_FACTOR: u32 = 6;

/// A campaign's spec and build, fetched by the first attempt that needs them.
pub(super) type CampaignCell = OnceCell<(CampaignSpec, Executable)>;

/// What all attempts of a worker share.
pub(super) struct AttemptContext<C> {
    pub coordinator: C,
    pub options: WorkerOptions,
    /// One permit per concurrent execution.
    pub execution_permits: Semaphore,
}

pub(super) struct Attempt<C> {
    pub context: Arc<AttemptContext<C>>,
    pub campaign: Arc<CampaignCell>,
    pub lease: Lease,
    pub cancellation: Cancellation,
}

#[derive(Debug, thiserror::Error)]
enum InfrastructureError {
    #[error(transparent)]
    Execution(#[from] AttemptError),
    #[error(transparent)]
    Farm(#[from] FarmError),
    #[error(transparent)]
    Bundle(#[from] BundleError),
    #[error(transparent)]
    Thread(#[from] tokio::task::JoinError),
}

impl<C: Coordinator> Attempt<C> {
    /// Releases `permit` when the execution ends, before any bundle is saved.
    pub async fn compute_result(&self, permit: SemaphorePermit<'_>) -> AttemptResult {
        match self.try_compute_result(permit).await {
            Ok(result) => result,
            Err(_) if self.cancellation.is_cancelled() => AttemptResult::Released,
            Err(error) => AttemptResult::Failed(error.to_string()),
        }
    }

    async fn try_compute_result(&self, permit: SemaphorePermit<'_>) -> Result<AttemptResult, InfrastructureError> {
        let (bundle, wall_time, missing_guard_layers) = self.execute_seed().await?;
        drop(permit);
        let outcome = match Outcome::from_summary(&bundle.summary, wall_time, &self.context.options.name) {
            Ok(outcome) => Outcome { missing_guard_layers, ..outcome },
            Err(message) => return Ok(AttemptResult::UsageError(message)),
        };
        let earlier = self.lease.provisional_outcome.as_ref();
        match (decide_seed(earlier.map(|earlier| &earlier.outcome), &outcome, self.lease.is_sampled), earlier) {
            (Decision::AcceptCurrent, _) => {
                self.create_verdict(outcome, &bundle, earlier.map(|earlier| earlier.outcome.worker.clone())).await
            }
            (Decision::AcceptEarlier, Some(earlier)) => match self.load_bundle(earlier).await? {
                Some(earlier_bundle) => self.create_verdict(earlier.outcome.clone(), &earlier_bundle, None).await,
                None => self.request_rerun(outcome, &bundle).await,
            },
            (Decision::ReportNondeterminism, Some(earlier)) => {
                let failure = Some(describe_nondeterminism(&earlier.outcome, &outcome));
                let bundle = match self.load_bundle(earlier).await? {
                    Some(earlier_bundle) => Bundle { divergent_summary: Some(bundle.summary), ..earlier_bundle },
                    None => bundle,
                };
                self.create_verdict(Outcome { failure, ..earlier.outcome.clone() }, &bundle, Some(outcome.worker)).await
            }
            (Decision::Rerun, _) | (_, None) => self.request_rerun(outcome, &bundle).await,
        }
    }

    async fn fetch_campaign(&self) -> Result<(CampaignSpec, Executable), FarmError> {
        let spec = self.context.coordinator.fetch_spec(self.lease.campaign_id).await?;
        let path = self.context.coordinator.fetch_build(spec.build_id).await?;
        Ok((spec, Executable::new(path).with_runner(self.context.options.runner.clone())))
    }

    async fn execute_seed(&self) -> Result<(Bundle, Duration, Vec<String>), InfrastructureError> {
        let (campaign_spec, executable) = self.campaign.get_or_try_init(|| self.fetch_campaign()).await?;
        if self.cancellation.is_cancelled() {
            return Err(AttemptError::Cancelled.into());
        }
        let spec = campaign_spec.to_run_spec(self.lease.id.seed);
        let factor = if self.lease.provisional_outcome.is_some() { RERUN_HANG_TIMEOUT_FACTOR } else { 1 };
        let hang_timeout = self.context.options.hang_timeout.saturating_mul(factor);
        let request = RunRequest { hang_timeout, ..RunRequest::new(spec.clone()) };
        let (executable, cancellation) = (executable.clone(), self.cancellation.clone());
        let execution = tokio::task::spawn_blocking(move || executable.execute(&request, &cancellation)).await??;
        let bundle = Bundle {
            build_id: campaign_spec.build_id,
            spec,
            summary: execution.summary,
            log_tail: execution.log_tail,
            divergent_summary: None,
        };
        Ok((bundle, execution.wall_time, execution.missing_layers))
    }

    /// Returns `None` if the bundle is missing or corrupt, which no retry would repair.
    async fn load_bundle(&self, provisional: &ProvisionalOutcome) -> Result<Option<Bundle>, FarmError> {
        let bytes = self.context.coordinator.load_bundle(&provisional.bundle_key).await?;
        Ok(bytes.and_then(|bytes| Bundle::decode(&bytes).ok()))
    }

    async fn request_rerun(&self, outcome: Outcome, bundle: &Bundle) -> Result<AttemptResult, InfrastructureError> {
        let bundle_key = format_provisional_key(self.lease.id);
        self.context.coordinator.save_bundle(&bundle_key, bundle.encode()?).await?;
        Ok(AttemptResult::Provisional(ProvisionalOutcome { outcome, bundle_key }))
    }

    /// For a failure, returns only after `bundle` is durable.
    async fn create_verdict(
        &self,
        outcome: Outcome,
        bundle: &Bundle,
        compared_worker: Option<String>,
    ) -> Result<AttemptResult, InfrastructureError> {
        let seed = self.lease.id.seed;
        let mut bundle_key = None;
        if outcome.failure.is_some() {
            let bytes = bundle.encode()?;
            let key = bundle_key.insert(format_failure_key(&bundle.spec.test, seed, &bytes));
            self.context.coordinator.save_bundle(key, bytes).await?;
        }
        Ok(AttemptResult::Verdict(Verdict { seed, outcome, compared_worker, bundle_key }))
    }
}

fn describe_nondeterminism(first: &Outcome, second: &Outcome) -> FailureCause {
    let [first, second] = [first, second].map(|Outcome { failure, trace_hash, worker, .. }| match failure {
        Some(FailureCause { kind, message, .. }) => {
            format!("failed on worker {worker} with hash {trace_hash} ({kind}: {message:.200})")
        }
        None => format!("passed on worker {worker} with hash {trace_hash}"),
    });
    let message = format!("two executions of the seed differ: the first {first}, the second {second}");
    FailureCause { kind: FailureKind::Nondeterminism, message, location: None }
}
