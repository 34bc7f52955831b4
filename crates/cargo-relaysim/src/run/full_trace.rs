//! `--trace full`: saves the whole trace of each failure beside its bundle.

use crate::exit::{CommandError, CommandResult};
use crate::recorded_run::BundleArguments;
use relaysim_debug::{DebugError, get_trace_path, save_full_trace};
use relaysim_runner::{AttemptError, Cancellation, RunnerCommand};
use std::path::PathBuf;
use std::sync::Arc;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum TraceRetention {
    /// The part of the trace that the bundle holds; replay regenerates the rest
    Excerpt,
    /// Also every event, payload and log line, in BUNDLE.trace
    Full,
}

/// Replays the bundles that have no trace file, `job_count` at a time.
pub async fn save_full_traces(
    bundle_paths: Vec<PathBuf>,
    runner: Option<RunnerCommand>,
    job_count: usize,
    shutdown: &CancellationToken,
) -> CommandResult<()> {
    let (permits, cancellation) = (Arc::new(Semaphore::new(job_count)), Cancellation::new());
    let save_all = async {
        let mut jobs = JoinSet::new();
        for bundle in bundle_paths.into_iter().filter(|path| !get_trace_path(path).exists()) {
            let permit = permits.clone().acquire_owned().await;
            let (arguments, cancellation) = (BundleArguments { bundle, runner: runner.clone() }, cancellation.clone());
            jobs.spawn_blocking(move || {
                let _permit = permit;
                save_trace(&arguments, &cancellation)
            });
        }
        // A write error cancels the other jobs, and it is the one to report.
        let errors = jobs.join_all().await.into_iter().filter_map(Result::err);
        errors.min_by_key(is_cancellation).map_or(Ok(()), Err)
    };
    let result = shutdown.run_until_cancelled(save_all).await;
    cancellation.cancel();
    let message = "interrupted before all traces were saved; to resume, repeat the command without --fresh";
    result.unwrap_or_else(|| Err(CommandError::from_infrastructure(anyhow::anyhow!(message))))
}

fn is_cancellation(error: &CommandError) -> bool {
    matches!(error.cause.downcast_ref(), Some(DebugError::Attempt(AttemptError::Cancelled)))
}

fn save_trace(arguments: &BundleArguments, cancellation: &Cancellation) -> CommandResult<()> {
    let run = arguments.load_run()?;
    // A nondeterministic run cannot be regenerated.
    if run.bundle.divergent_summary.is_none() {
        save_full_trace(&run.open_executable()?, &run.bundle, &get_trace_path(&run.path), cancellation)?;
    }
    Ok(())
}
