//! `run --farm` and `farm attach`. The campaign continues on the farm when the command ends.

use super::arguments::{Arguments, OutputArguments};
use super::reporter::{BundleStore, Reporter};
use super::results::CampaignResults;
use super::running_seeds::{NoticeTimer, print_running_seeds};
use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult};
use crate::farm::connection::{ConnectionArguments, create_client};
use anyhow::{Context, ensure};
use relaysim_campaign::{
    CampaignSpec, SubmissionId, SubmissionRequest, SubmissionResponse, SubmissionState, SubmissionStatus, VerdictAudit,
    VerdictCursor,
};
use relaysim_farm::FarmClient;
use relaysim_format::{BuildId, Bundle};
use std::path::Path;
use std::time::Duration;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Outlasts a failover of the ledger. Once the farm has answered, a command retries without limit.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct AttachArguments {
    /// The campaign's ID, as `farm list` shows it
    id: i64,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn attach_campaign(arguments: AttachArguments) -> CommandResult {
    arguments.output.remove_previous_reports().map_err(CommandError::from_infrastructure)?;
    let client = create_client(&arguments.connection.urls)?;
    let first_client = client.clone().with_retry_timeout(FIRST_CONTACT_TIMEOUT);
    let status = first_client.read_status(SubmissionId(arguments.id)).await?;
    print_running_seeds(&status);
    let progress = status.progress;
    let spec = client.read_spec(progress.submission.campaign_id).await?;
    let receipt = SubmissionResponse {
        submission: progress.submission,
        resumed_count: progress.passed_count + progress.failed_count,
    };
    let shutdown = crate::shutdown::listen_for_shutdown().map_err(CommandError::from_infrastructure)?;
    let store = BundleStore::Farm(&client);
    let mut reporter = Reporter::new(&spec, progress.submission.seeds, store, &arguments.output);
    let result = follow_campaign(&client, receipt, &spec, &mut reporter, &shutdown).await;
    let mut results = CampaignResults::default();
    results.add_campaign(reporter, result)?;
    results.write_reports(&arguments.output)
}

/// Submits all campaigns, so that they run concurrently, and reports them in sequence.
pub async fn run_campaigns(
    arguments: &Arguments,
    client: &FarmClient,
    output_directory: &Path,
    requests: impl Iterator<Item = SubmissionRequest>,
    mut results: CampaignResults,
) -> CommandResult {
    let workers = client.clone().with_retry_timeout(FIRST_CONTACT_TIMEOUT).list_workers().await?;
    if !workers.iter().any(|worker| worker.is_live) {
        print_diagnostic!("The farm has no live worker; seeds will run when one connects");
    }
    let mut submissions = Vec::new();
    for request in requests {
        submissions.push((submit_campaign(client, output_directory, &request).await?, request));
    }
    let shutdown = crate::shutdown::listen_for_shutdown().map_err(CommandError::from_infrastructure)?;
    for (receipt, SubmissionRequest { spec, seeds, max_failure_count, known_failures, .. }) in submissions {
        let mut reporter = Reporter::new(&spec, seeds, BundleStore::Farm(client), &arguments.output);
        reporter.files = arguments.locate_files(output_directory, &spec);
        reporter.known_failures = Some(known_failures);
        let mut result = follow_campaign(client, receipt, &spec, &mut reporter, &shutdown).await;
        if let Ok(Some(SubmissionStatus { progress, .. })) = &mut result
            && progress.state == SubmissionState::Stopped
            && max_failure_count.is_none_or(|count| {
                progress.failed_count < u64::from(count.get()) + reporter.create_report(None).tolerated_count
            })
        {
            // Another command resumed the campaign after its end, with a lower limit.
            progress.state = SubmissionState::Cancelled;
        }
        results.add_campaign(reporter, result)?;
    }
    results.write_reports(&arguments.output)
}

async fn submit_campaign(
    client: &FarmClient,
    output_directory: &Path,
    request: &SubmissionRequest,
) -> CommandResult<SubmissionResponse> {
    let build_id = request.spec.build_id;
    loop {
        if client.upload_build(build_id, &relaysim_runner::get_build_path(output_directory, build_id)).await? {
            print_diagnostic!("Uploaded build {build_id:.12}");
        }
        match client.submit_campaign(request).await {
            // `farm prune` deleted the build between the two requests.
            Err(error) if error.is_not_found() => {}
            result => return Ok(result?),
        }
    }
}

/// Returns `None` if `shutdown` ends the command before the campaign stops.
async fn follow_campaign(
    client: &FarmClient,
    receipt: SubmissionResponse,
    spec: &CampaignSpec,
    reporter: &mut Reporter<'_>,
    shutdown: &CancellationToken,
) -> anyhow::Result<Option<SubmissionStatus>> {
    let id = receipt.submission.id;
    reporter.report_start(&client.format_url(&format!("/campaigns/{}", id.0)), Some(receipt.resumed_count));
    let receive_verdicts = async {
        reporter.set_history(client.read_history(id).await?);
        let mut cursor = VerdictCursor::default();
        let mut stopped_status = None;
        let (mut audit, mut notice_timer) = (VerdictAudit::new(spec, receipt.submission.seeds), NoticeTimer::new());
        loop {
            let page = client.read_verdicts(id, cursor).await?;
            audit.check_identity(&page.progress)?;
            audit.add_verdicts(&page.verdicts)?;
            reporter.report_verdicts(&page.verdicts)?;
            cursor = page.cursor;
            if !page.verdicts.is_empty() {
                notice_timer.record_verdict();
            } else if !page.is_last && Instant::now() >= notice_timer.get_deadline() {
                reporter.report_running_seeds(&client.read_status(id).await?);
                notice_timer.record_notice();
            }
            // Another command can resume the campaign, so a status is final only if no verdict follows it.
            match stopped_status.take() {
                _ if !page.is_last => {}
                None => {
                    stopped_status = Some(client.read_status(id).await?).filter(|status| !status.progress.is_active())
                }
                Some(status) => {
                    audit.check_totals(&status.progress)?;
                    if let Some(key) = &status.progress.canary_bundle_key {
                        verify_canary_bundle(client, key, spec.build_id)
                            .await
                            .context("the canary's bundle is unusable; --fresh runs it again")?;
                    }
                    // Earlier campaigns can have ended meanwhile.
                    reporter.set_history(client.read_history(id).await?);
                    return Ok(status);
                }
            }
        }
    };
    let result = shutdown.run_until_cancelled(receive_verdicts).await;
    if result.is_none() {
        let operands = format!("{} --farm {}", id.0, client.format_url(""));
        print_diagnostic!(
            "\nThe campaign continues. Follow it with `relaysim farm attach {operands}`, or use `farm cancel`."
        );
    }
    result.transpose()
}

async fn verify_canary_bundle(client: &FarmClient, key: &str, build_id: BuildId) -> anyhow::Result<()> {
    let client = client.clone().with_retry_timeout(FarmClient::OBJECT_RETRY_TIMEOUT);
    let bundle = Bundle::decode(&client.load_bundle(key).await?)?;
    let is_failure = bundle.summary.get_failure().is_some();
    ensure!(is_failure && bundle.build_id == build_id, "{key} is not a failure of build {build_id}");
    Ok(())
}
