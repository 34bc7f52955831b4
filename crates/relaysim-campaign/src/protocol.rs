//! A worker's access to its coordinator, independent of the transport. `relaysim-scheduler` defines the exchanges.

use crate::{CampaignError, CampaignSpec, EncodedTrial, ResultSetId, VerifiedBuild};
use relaysim_format::{BuildId, Outcome, RunRequest, RunSummary};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub use relaysim_scheduler::{
    AttemptError, Batch, ExchangeRequest, ExchangeResponse, Execution, HeldLease, Lease, LeaseId, PrefixCheck, Report,
    TaskId, WorkerDescription, get_machine_name,
};

/// The limit on the leases that one request can name, and on the cores of a worker.
pub const MAX_LEASES_PER_WORKER: usize = 16_384;

/// The limit on the length of a worker's name, without the suffix that it can get.
pub const MAX_WORKER_NAME_BYTES: usize = 200;

/// What the bundle of an unconfirmed failure lacks to describe its execution.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailureOrigin {
    /// The task of the execution.
    #[serde(flatten)]
    pub task_id: TaskId,
    worker: String,
    wall_seconds: f64,
    missing_guard_layers: Vec<String>,
    generation: u32,
    prefix_checks: Vec<PrefixCheck>,
    replayed_machine: Option<String>,
}

/// An execution that failed, or differs from another, and whose bundle is durable.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields are named for their types")]
pub struct ReportedFailure {
    pub task_id: TaskId,
    pub execution: Execution,
}

impl FailureOrigin {
    pub(crate) fn new(task_id: TaskId, execution: &Execution) -> Self {
        let Execution { outcome, generation, prefix_checks, replayed_machine, bundle_key: _, is_verdict: _ } =
            execution.clone();
        let Outcome { worker, wall_seconds, missing_guard_layers, .. } = outcome;
        Self { task_id, worker, wall_seconds, missing_guard_layers, generation, prefix_checks, replayed_machine }
    }

    /// Returns the report of the execution whose bundle has `key` and `summary`.
    pub fn into_report(self, key: &str, summary: &RunSummary) -> Result<ReportedFailure, CampaignError> {
        let Self { task_id, worker, wall_seconds, missing_guard_layers, generation, prefix_checks, replayed_machine } =
            self;
        let outcome = Outcome::from_summary(summary, Duration::ZERO, &worker).map_err(CampaignError::InvalidInput)?;
        let execution = Execution::new(Outcome { wall_seconds, missing_guard_layers, ..outcome });
        let bundle_key = Some(key.to_owned());
        Ok(ReportedFailure {
            task_id,
            execution: Execution { generation, prefix_checks, replayed_machine, bundle_key, ..execution },
        })
    }
}

/// The version of a relaysim program. The default is that of this program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseVersion(pub String);

impl Default for ReleaseVersion {
    fn default() -> Self {
        Self(env!("CARGO_PKG_VERSION").into())
    }
}

impl ReleaseVersion {
    /// Returns the version of the workers and clients that send none.
    pub fn create_initial() -> Self {
        Self("0.1.0".into())
    }

    /// Fails unless the process that `peer` describes has the version of this program.
    pub fn check_peer(&self, peer: &str) -> Result<(), CampaignError> {
        let (Self(actual), Self(expected)) = (self, Self::default());
        let format_message =
            || format!("{peer} has relaysim {actual:?} instead of {expected:?}; a farm needs one release everywhere");
        if *actual == expected { Ok(()) } else { Err(CampaignError::InvalidInput(format_message())) }
    }
}

/// A worker's access to the ledger and the store. An implementation retries transient errors itself.
pub trait Coordinator: Send + Sync + 'static {
    /// False in a simulation, which has only [`Self::intercept_execution`]. A worker then searches for no divergence.
    const HAS_EXECUTABLE_BUILDS: bool = true;
    /// Whether short runs can wait for each other on one core. [`Self::intercept_execution`] would bypass that wait.
    const CHAINS_RUNS: bool = Self::HAS_EXECUTABLE_BUILDS;

    /// Whether a seed's first failure is saved under the key of its verdict, which then needs no second upload. If
    /// another verdict follows, that bundle remains among those of the verdicts.
    const SAVES_FAILURES_ONCE: bool = true;

    /// Returns whether the bundles of passing seeds are saved too.
    fn saves_passes(&self) -> bool {
        false
    }

    /// Wraps the `execution` of `request`, which starts when it is polled. A load generator returns a recording instead.
    fn intercept_execution<E: Send>(
        &self,
        _request: &RunRequest,
        execution: impl Future<Output = Result<relaysim_runner::Execution, E>> + Send,
    ) -> impl Future<Output = Result<relaysim_runner::Execution, E>> + Send {
        execution
    }

    /// Commits the results of `request`, renews its leases and grants new ones. An error stops the worker.
    fn exchange_leases(
        &self,
        request: ExchangeRequest,
    ) -> impl Future<Output = Result<ExchangeResponse, CampaignError>> + Send;

    /// Returns the spec of a result set, which never changes.
    fn fetch_spec(
        &self,
        result_set_id: ResultSetId,
    ) -> impl Future<Output = Result<CampaignSpec, CampaignError>> + Send;

    /// Returns the trial with `index` in the active list whose spec has `spec_digest`. Only a farm has trials.
    fn fetch_trial(
        &self,
        spec_digest: &str,
        index: u64,
    ) -> impl Future<Output = Result<EncodedTrial, CampaignError>> + Send {
        std::future::ready(Err(CampaignError::NotFound(format!("trial {index} of spec {spec_digest}"))))
    }

    /// Returns the local copy of a build, which remains while the result is held.
    fn fetch_build(&self, build_id: BuildId) -> impl Future<Output = Result<Arc<VerifiedBuild>, CampaignError>> + Send;

    /// Like [`Self::fetch_build`], but the file can be the [run image](relaysim_runner::write_run_image) until a call of that.
    fn fetch_run_image(
        &self,
        build_id: BuildId,
    ) -> impl Future<Output = Result<Arc<VerifiedBuild>, CampaignError>> + Send {
        self.fetch_build(build_id)
    }

    /// Returns the builds that [`Self::fetch_run_image`] need not download.
    fn list_cached_builds(&self) -> BTreeSet<BuildId>;

    /// Returns the directory in the store for the bundles of a result set's verdicts.
    fn format_failure_prefix(&self, result_set_id: ResultSetId) -> String;

    /// Returns after `bytes` is durable under `key`. With an `origin`, a farm also records the execution, whose
    /// result may never arrive.
    fn save_bundle(
        &self,
        key: &str,
        bytes: Vec<u8>,
        origin: Option<FailureOrigin>,
    ) -> impl Future<Output = Result<(), CampaignError>> + Send;

    /// Returns the bundle saved under `key`, or `None` if it does not exist.
    fn load_bundle(&self, key: &str) -> impl Future<Output = Result<Option<Vec<u8>>, CampaignError>> + Send;
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_format::RunResult;

    #[test]
    fn origin_restores_the_execution_of_its_bundle() {
        let summary = RunSummary { result: RunResult::Passed, ..RunSummary::from_usage_error(String::new()) };
        let expected = Execution {
            generation: 1,
            replayed_machine: Some("faulty".into()),
            bundle_key: Some("key".into()),
            ..Execution::new(Outcome::from_summary(&summary, Duration::from_secs(1), "a").unwrap())
        };
        assert_eq!(
            FailureOrigin::new(TaskId::default(), &expected).into_report("key", &summary).unwrap().execution,
            expected
        );
    }
}
