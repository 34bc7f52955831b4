//! `run`: builds the tests once, and runs a campaign for each.

mod arguments;
mod full_trace;
mod json;
mod report_file;
mod reporter;
mod selection;

pub use arguments::{Arguments, parse_job_count};

use crate::exit::{CommandError, CommandResult, ExitStatus};
use anyhow::anyhow;
use full_trace::{TraceRetention, save_full_traces};
use relaysim_farm::{CampaignSpec, LocalCampaign, OutputDirectory, SubmissionRequest, SubmissionStatus};
use relaysim_format::FailureKind;
use relaysim_report::CampaignReport;
use relaysim_runner::escape_control_characters;
use reporter::Reporter;
use std::path::{Path, PathBuf};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

pub fn execute_command(arguments: Arguments) -> CommandResult {
    let parameters = arguments.parse_parameters().map_err(CommandError::from_usage)?;
    let schedule = arguments.schedule.as_deref().map(relaysim_runner::read_schedule);
    let schedule = schedule.transpose().map_err(CommandError::from_usage)?;

    let build = relaysim_build::build_tests(&arguments.build_options).map_err(CommandError::from_usage)?;
    let output_directory = match &arguments.output_directory {
        Some(directory) => directory.clone(),
        None => create_default_output_directory(&build.workspace_root)?,
    };
    let runner = arguments.to_worker_options().runner;
    let tests = selection::archive_tests(&build, arguments.test.as_deref(), runner.as_ref(), &output_directory)?;
    // Releases the lock on the build directory.
    drop(build);

    let requests = tests.into_iter().map(|test| SubmissionRequest {
        spec: CampaignSpec {
            build_id: test.build_id,
            test: test.name,
            parameters: parameters.clone(),
            schedule: schedule.clone(),
        },
        seeds: arguments.seeds,
        verification_rate: arguments.verification_rate,
        is_fresh: arguments.is_fresh,
    });
    let runtime = tokio::runtime::Runtime::new().map_err(CommandError::from_infrastructure)?;
    runtime.block_on(async {
        let directory = OutputDirectory::open(&output_directory).await.map_err(|error| {
            CommandError::from_infrastructure(
                anyhow!(error).context(format!("cannot open {}", output_directory.display())),
            )
        })?;
        let result = run_campaigns(&arguments, &directory, requests).await;
        directory.close().await;
        result
    })
}

fn create_default_output_directory(workspace_root: &Path) -> CommandResult<PathBuf> {
    let directory = workspace_root.join(".relaysim");
    if !directory.exists() {
        relaysim_runner::write_durably(&directory.join(".gitignore"), b"*\n")
            .map_err(CommandError::from_infrastructure)?;
    }
    Ok(directory)
}

/// Returns a token that `SIGINT` or `SIGTERM` cancels.
fn listen_for_shutdown() -> std::io::Result<CancellationToken> {
    let shutdown = CancellationToken::new();
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let (mut signals, shutdown) = (signal(kind)?, shutdown.clone());
        tokio::spawn(async move {
            signals.recv().await;
            shutdown.cancel();
        });
    }
    Ok(shutdown)
}

/// Runs the campaigns in sequence, and returns the highest exit code.
async fn run_campaigns(
    arguments: &Arguments,
    directory: &OutputDirectory,
    requests: impl Iterator<Item = SubmissionRequest>,
) -> CommandResult {
    let shutdown = listen_for_shutdown().map_err(CommandError::from_infrastructure)?;
    let mut exit_status = ExitStatus::Success;
    let (mut reports, mut bundle_paths) = (Vec::new(), Vec::new());
    for request in requests {
        let mut reporter = Reporter::new(&request, directory.path(), arguments.message_format);
        let result = run_campaign(arguments, directory, &request, &mut reporter, &shutdown).await;
        if let Ok(SubmissionStatus { usage_error: Some(message), .. }) = &result {
            drop(reporter);
            eprintln!("error: test {}: {}", request.spec.test, escape_control_characters(message));
            exit_status = exit_status.max(ExitStatus::Usage);
            continue;
        }
        if result.as_ref().is_err_and(anyhow::Error::is::<std::io::Error>) {
            // Standard output failed, so the reporter's totals lack committed verdicts.
            return result.map(|_| exit_status).map_err(CommandError::from_infrastructure);
        }
        let abandoned_seeds = result.as_ref().map_or(&[][..], |status| &status.abandoned_seeds);
        bundle_paths.append(&mut reporter.bundle_paths);
        let report = reporter.report_summary(abandoned_seeds);
        reports.push(result.and(report).map_err(CommandError::from_infrastructure)?);
    }
    for file in &arguments.report_files {
        file.write_reports(&reports).map_err(CommandError::from_infrastructure)?;
    }
    if arguments.trace_retention == TraceRetention::Full {
        let options = arguments.to_worker_options();
        save_full_traces(bundle_paths, options.runner, options.job_count.get(), &shutdown).await?;
    }
    Ok(reports.iter().map(get_exit_status).fold(exit_status, ExitStatus::max))
}

/// Returns the highest exit code that applies to the campaign.
fn get_exit_status(report: &CampaignReport) -> ExitStatus {
    if report.not_run_count > 0 {
        ExitStatus::Incomplete
    } else if report.failure_groups.iter().any(|group| group.cause.kind == FailureKind::Nondeterminism) {
        ExitStatus::HashMismatch
    } else if report.failed_count > 0 {
        ExitStatus::SeedFailed
    } else {
        ExitStatus::Success
    }
}

async fn run_campaign(
    arguments: &Arguments,
    directory: &OutputDirectory,
    request: &SubmissionRequest,
    reporter: &mut Reporter<'_>,
    shutdown: &CancellationToken,
) -> anyhow::Result<SubmissionStatus> {
    let on_contention = || eprintln!("Waiting for another process that runs the campaign of {}", request.spec.test);
    let Some(campaign) = shutdown.run_until_cancelled(LocalCampaign::open(directory, request, on_contention)).await
    else {
        return Ok(SubmissionStatus::default());
    };
    let mut campaign = campaign?;
    while let Some(verdicts) = campaign.receive_verdicts().await? {
        reporter.report_verdicts(&verdicts)?;
    }
    let options = arguments.to_worker_options();
    reporter.report_start(options.job_count.get());
    campaign.start_worker(options, shutdown.clone());
    while let Some(verdicts) = campaign.receive_verdicts().await? {
        reporter.report_verdicts(&verdicts)?;
    }
    Ok(campaign.wait_for_status().await?)
}
