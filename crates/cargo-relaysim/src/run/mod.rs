//! `run`: builds the tests once, and runs a campaign for each.

mod arguments;
mod cause_check;
mod coverage;
mod diagnosis;
mod full_trace;
mod json;
mod pgo;
mod remote;
mod report_file;
mod reporter;
mod results;
mod running_seeds;
mod selection;

pub use arguments::{Arguments, MessageFormat, count_cores, parse_job_count, parse_parameters, parse_priority};
pub use cause_check::CauseCheck;
pub use remote::{AttachArguments, attach_campaign};

use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::farm_client::connection::create_client;
use crate::farm_client::download::{load_schedule, resolve_build_path};
use crate::shutdown::{defer_suspension, listen_for_shutdown};
use anyhow::anyhow;
use coverage::CoverageFile;
use full_trace::{TraceRetention, save_full_traces};
use relaysim_build::{CoverageExporter, Optimization};
use relaysim_campaign::{
    CampaignRequest, CampaignSpec, CampaignStatus, LocalCampaign, OutputDirectory, VerdictSelection,
};
use relaysim_format::{FaultKind, FaultSchedule};
use reporter::{BundleStore, Reporter};
use results::CampaignResults;
use running_seeds::NoticeTimer;
use std::path::Path;
use std::time::Duration;
use tokio_util::sync::CancellationToken;

/// A seed needs about 0.1 ms of the runtime, whose further threads only wake each other (journal/ledger-targets.md).
const JOBS_PER_THREAD: usize = 16;

pub fn execute_command(arguments: Arguments) -> CommandResult {
    arguments.output.remove_previous_reports().map_err(CommandError::from_infrastructure)?;
    let known_failures = arguments.known_failures_path.as_deref().map(|path| {
        arguments::read_known_failures(path).map_err(|error| error.context(format!("--known-failures {path}")))
    });
    let known_failures = known_failures.transpose().map_err(CommandError::from_usage)?.unwrap_or_default();
    let parameters = parse_parameters(&arguments.parameters).map_err(CommandError::from_usage)?;
    let schedule = arguments.schedule.as_deref().map(load_schedule);
    let (schedule, fault_locations) = schedule.transpose()?.unzip();
    if schedule.as_ref().is_some_and(|schedule| schedule.faults.is_empty()) {
        print_diagnostic!("note: the --schedule file has no [[fault]] table, so the seeds run without faults");
    }
    let schedule = schedule.or(arguments.recorded_schedule.clone());
    let mut results = CampaignResults::new(fault_locations.unwrap_or_default(), arguments.recorded_schedule.is_some());
    results.cause_check.clone_from(&arguments.cause_check);
    let client = (!arguments.farm_urls.is_empty()).then(|| create_client(&arguments.farm_urls)).transpose()?;

    let exporter = arguments.coverage_path.is_some().then(CoverageExporter::locate_tool).transpose()?;
    let runner = arguments.runner.as_ref();
    let mut build = None;
    let executable_path = arguments.executable.as_deref().map(resolve_build_path).transpose()?;
    let (root, mut executables) = match &executable_path {
        Some(path) => (Path::new("."), vec![selection::inspect_executable(path, runner)?]),
        None => {
            let build = build.insert(pgo::build_campaign_tests(&arguments, &parameters, schedule.as_ref())?);
            (build.workspace_root.as_path(), selection::list_executables(build))
        }
    };
    results.skipped.tests = selection::select_tests(&mut executables, &arguments)?;
    results.skipped.packages.clone_from(&arguments.build_options.excluded_packages);
    if arguments.recorded_schedule.is_some() {
        selection::check_recheck_selection(&executables, arguments.recorded_description.as_ref())?;
    }
    let output_directory = arguments.output_directory.clone().unwrap_or_else(|| root.join(".relaysim"));
    if arguments.output_directory.is_none() {
        relaysim_runner::create_ignored_directory(&output_directory).map_err(CommandError::from_infrastructure)?;
    }
    let (tests, build_claims) = selection::archive_tests(&executables, runner, &output_directory)?;
    if let Some(schedule) = schedule.as_ref().filter(|_| tests.iter().any(|test| test.description.is_none())) {
        check_first_release_schedule(schedule).map_err(CommandError::from_usage)?;
    }
    results.coverage_file = (arguments.coverage_path.as_ref().zip(exporter))
        .map(|(path, exporter)| CoverageFile::new(path, exporter, &output_directory, runner.cloned()));
    // Releases the lock on the build directory.
    let optimization = build.map(|build| build.optimization);
    if let Some(optimization) = optimization {
        print_diagnostic!("Built with the {} profile", optimization.as_str());
    }

    let command_id = Some(uuid::Uuid::new_v4().as_fields().0);
    let requests = tests.into_iter().map(|test| CampaignRequest {
        spec: CampaignSpec {
            trials_digest: None,
            build_id: test.build_id,
            test: test.name,
            description: test.description,
            parameters: parameters.clone(),
            schedule: schedule.clone(),
            shard_count: arguments.shard_count.unwrap_or_default(),
        },
        seeds: arguments.seeds,
        verification_rate: arguments.verification_rate,
        is_fresh: arguments.is_fresh || arguments.saves_passes,
        hang_timeout: arguments.hang_timeout.into(),
        max_failure_count: arguments.max_failure_count,
        known_failures: known_failures.clone(),
        run_timeout: arguments.run_timeout,
        command_id,
        priority: arguments.priority,
    });
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if client.is_none() {
        builder.worker_threads(arguments.to_worker_options().job_count.get().div_ceil(JOBS_PER_THREAD));
    }
    let runtime = builder.enable_all().build().map_err(CommandError::from_infrastructure)?;
    if optimization == Some(Optimization::Quick) {
        runtime.spawn(suggest_release_profile());
    }
    let status = runtime.block_on(async {
        if let Some(client) = &client {
            return remote::run_campaigns(&arguments, client, &output_directory, requests, results).await;
        }
        let directory = OutputDirectory::open(&output_directory).await.map_err(|error| {
            CommandError::from_infrastructure(anyhow!(error).context(format!(
                "cannot open {} (delete its ledger.sqlite if that is damaged)",
                output_directory.display()
            )))
        })?;
        let result = run_campaigns(&arguments, &directory, requests, results).await;
        directory.close().await;
        result
    })?;
    // Any other status has bundles, or a campaign to resume.
    let released_claims = if status == ExitStatus::Success { &build_claims[..] } else { &[] };
    if let Err(error) = relaysim_runner::release_builds(&output_directory, released_claims) {
        print_diagnostic!("warning: cannot delete the old builds in {}: {error}", output_directory.display());
    }
    Ok(status)
}

/// A build of the first release, which has no description, skips the keys that it does not know.
fn check_first_release_schedule(schedule: &FaultSchedule) -> anyhow::Result<()> {
    let mut faults = schedule.faults.iter().map(|scheduled| &scheduled.fault);
    match faults
        .find(|fault| !fault.traffic.is_empty() || matches!(fault.kind, FaultKind::Signal { is_fatal: true, .. }))
    {
        Some(fault) => Err(anyhow!(
            "the build's version of relaysim would ignore `fatal` or `only` in the fault `{fault}`; build the test again"
        )),
        None => Ok(()),
    }
}

/// Prints a note once the campaigns have run for longer than a release build usually takes.
async fn suggest_release_profile() {
    tokio::time::sleep(Duration::from_secs(60)).await;
    print_diagnostic!("\nnote: this campaign uses the quick profile; --release takes longer to build and runs faster");
}

/// Runs the campaigns in sequence, and returns the highest exit code.
async fn run_campaigns(
    arguments: &Arguments,
    directory: &OutputDirectory,
    requests: impl Iterator<Item = CampaignRequest>,
    mut results: CampaignResults,
) -> CommandResult {
    let shutdown = listen_for_shutdown().map_err(CommandError::from_infrastructure)?;
    defer_suspension(directory.clone()).map_err(CommandError::from_infrastructure)?;
    let mut bundle_paths = Vec::new();
    for request in requests {
        let store = BundleStore::Directory(directory.path());
        let mut reporter = Reporter::new(&request.spec, request.seeds, store, &arguments.output);
        reporter.files = arguments.locate_files(directory.path(), &request.spec);
        let result = run_campaign(arguments, directory, &request, &mut reporter, &shutdown).await;
        bundle_paths.extend(reporter.bundle_keys.iter().map(|key| directory.path().join(key)));
        results.add_campaign(reporter, result)?;
    }
    let exit_status = results.write_reports(&arguments.output)?;
    if arguments.trace_retention == TraceRetention::Full {
        let options = arguments.to_worker_options();
        save_full_traces(bundle_paths, options.runner, options.job_count.get(), &shutdown).await?;
    }
    Ok(exit_status)
}

async fn run_campaign(
    arguments: &Arguments,
    directory: &OutputDirectory,
    request: &CampaignRequest,
    reporter: &mut Reporter<'_>,
    shutdown: &CancellationToken,
) -> anyhow::Result<Option<CampaignStatus>> {
    let on_contention =
        || print_diagnostic!("Waiting for another process that runs the campaign of {}", request.spec.test);
    let Some(campaign) = shutdown.run_until_cancelled(LocalCampaign::open(directory, request, on_contention)).await
    else {
        return Ok(None);
    };
    let mut campaign = campaign?;
    campaign.saves_passes = arguments.saves_passes;
    reporter.pass_spec_digest = arguments.saves_passes.then(|| request.spec.compute_digest());
    reporter.set_history(campaign.read_history().await?);
    if arguments.saves_passes || arguments.coverage_path.is_some() {
        reporter.selection = VerdictSelection::All;
    }
    while let Some((verdicts, pass_totals)) = campaign.receive_verdicts(reporter.selection).await? {
        reporter.pass_totals = pass_totals;
        reporter.report_verdicts(&verdicts)?;
    }
    let options = arguments.to_worker_options();
    let build_path = relaysim_runner::get_build_path(directory.path(), request.spec.build_id);
    relaysim_runner::Executable::new(build_path).with_runner(options.runner.clone()).check_guard_layers()?;
    reporter.report_start(&format!("--jobs {}", options.job_count), None);
    campaign.start_worker(options, shutdown.clone());
    let mut notice_timer = NoticeTimer::new();
    loop {
        let receive_verdicts = campaign.receive_verdicts(reporter.selection);
        let Ok(results) = tokio::time::timeout_at(notice_timer.get_deadline(), receive_verdicts).await else {
            reporter.report_running_seeds(&campaign.read_status().await?);
            notice_timer.record_notice();
            continue;
        };
        let Some((verdicts, pass_totals)) = results? else { return Ok(Some(campaign.wait_for_status().await?)) };
        reporter.pass_totals = pass_totals;
        reporter.report_verdicts(&verdicts)?;
        notice_timer.record_verdict();
    }
}
