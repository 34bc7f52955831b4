//! `run --farm` and `farm attach`. The campaign continues on the farm when the command ends.

use super::arguments::{Arguments, OutputArguments};
use super::reporter::{BundleStore, Reporter};
use super::results::CampaignResults;
use super::running_seeds::{NoticeTimer, print_running_seeds};
use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult};
use crate::farm_client::connection::{ConnectionArguments, FIRST_CONTACT_TIMEOUT, create_client};
use anyhow::{Context, ensure};
use relaysim_campaign::{
    CampaignId, CampaignRequest, CampaignSpec, CampaignState, CampaignStatus, SubmissionResponse, VerdictAudit,
    VerdictCursor, VerdictSelection, format_mismatch,
};
use relaysim_farm::FarmClient;
use relaysim_farm::api::{format_bundle_path, locate_campaign_files};
use relaysim_format::{BuildId, Bundle, FailureKind};
use std::path::Path;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

#[derive(clap::Args)]
pub struct AttachArguments {
    /// The campaign's ID, as `farm list` shows it
    pub id: i64,
    #[command(flatten)]
    pub connection: ConnectionArguments,
    #[command(flatten)]
    pub output: OutputArguments,
}

pub async fn attach_campaign(arguments: AttachArguments) -> CommandResult {
    arguments.output.remove_previous_reports().map_err(CommandError::from_infrastructure)?;
    let client = create_client(&arguments.connection.urls)?;
    let first_client = client.clone().with_retry_timeout(FIRST_CONTACT_TIMEOUT);
    let status = first_client.read_status(CampaignId(arguments.id)).await?;
    print_running_seeds(&status);
    let progress = status.progress;
    let spec = client.read_spec(progress.campaign.result_set_id).await?;
    let receipt = SubmissionResponse {
        campaign: progress.campaign,
        resumed_count: progress.passed_count + progress.failed_count,
    };
    let shutdown = crate::shutdown::listen_for_shutdown().map_err(CommandError::from_infrastructure)?;
    let store = BundleStore::Farm(&client);
    let mut reporter = Reporter::new(&spec, progress.campaign.seeds, store, &arguments.output);
    reporter.files = locate_campaign_files(progress.campaign.result_set_id, &spec, |path| client.format_url(path));
    let result =
        follow_campaign(&client, receipt, &spec, &mut reporter, &mut VerdictCursor::default(), &shutdown).await;
    let mut results = CampaignResults::default();
    results.farm_urls.clone_from(&arguments.connection.urls);
    results.add_campaign(reporter, result)?;
    results.write_reports(&arguments.output)
}

/// Submits all campaigns, so that they run concurrently, and reports them in sequence.
pub async fn run_campaigns(
    arguments: &Arguments,
    client: &FarmClient,
    output_directory: &Path,
    requests: impl Iterator<Item = CampaignRequest>,
    mut results: CampaignResults,
) -> CommandResult {
    let workers = client.clone().with_retry_timeout(FIRST_CONTACT_TIMEOUT).list_workers().await?;
    if !workers.iter().any(|worker| worker.is_live) {
        print_diagnostic!("The farm has no live worker; seeds will run when one connects");
    }
    results.farm_urls.clone_from(&arguments.farm_urls);
    let mut campaigns = Vec::new();
    for request in requests {
        let receipt = submit_campaign(client, output_directory, &request).await?;
        if !arguments.disables_diagnosis {
            client.request_diagnoses(receipt.campaign.id).await?;
        }
        campaigns.push((receipt, request));
    }
    let shutdown = crate::shutdown::listen_for_shutdown().map_err(CommandError::from_infrastructure)?;
    let mut ended_campaigns = Vec::new();
    let campaign_count = campaigns.len();
    for (index, (receipt, request)) in campaigns.into_iter().enumerate() {
        let CampaignRequest { spec, seeds, max_failure_count, known_failures, verification_rate, hang_timeout, .. } =
            request;
        let mut cursor = VerdictCursor::default();
        let mut reporter = Reporter::new(&spec, seeds, BundleStore::Farm(client), &arguments.output);
        reporter.files = arguments.locate_files(output_directory, &spec);
        reporter.known_failures = Some(known_failures);
        if arguments.coverage_path.is_some() {
            reporter.selection = VerdictSelection::All;
        }
        let mut result = follow_campaign(client, receipt, &spec, &mut reporter, &mut cursor, &shutdown).await;
        if let Ok(Some(CampaignStatus { progress, .. })) = &mut result
            && progress.state == CampaignState::Stopped
            && max_failure_count.is_none_or(|count| {
                progress.failed_count < u64::from(count.get()) + reporter.create_report(None).tolerated_count
            })
        {
            // Another command resumed the campaign after its end, with a lower limit.
            progress.state = CampaignState::Cancelled;
        }
        if let Ok(Some(CampaignStatus { progress, .. })) = &mut result {
            let has_hang = || {
                reporter.create_report(None).failure_groups.iter().any(|group| group.cause.kind == FailureKind::Hang)
            };
            if progress.verification_ppm < verification_rate.parts_per_million.into()
                || (u128::from(progress.hang_timeout_ms) < hang_timeout.as_millis() && has_hang())
            {
                let reason = "another command resumed the campaign with a lower --verify or --hang-timeout";
                (progress.state, progress.stop_reason) = (CampaignState::Cancelled, Some(reason.into()));
            }
        }
        if let Ok(Some(status)) = &result
            && index + 1 < campaign_count
        {
            ended_campaigns.push((index, status.clone(), cursor));
        }
        results.add_campaign(reporter, result)?;
    }
    for (index, status, cursor) in ended_campaigns {
        if let Some(conflicts) = shutdown.run_until_cancelled(list_late_conflicts(client, &status, cursor)).await {
            results.add_late_conflicts(index, conflicts);
        }
    }
    results.write_reports(&arguments.output)
}

/// Returns the conflicts that a campaign got after `status`. Fails if the ledger has lost the verdicts up to `cursor`.
async fn list_late_conflicts(
    client: &FarmClient,
    status: &CampaignStatus,
    cursor: VerdictCursor,
) -> anyhow::Result<Vec<String>> {
    let progress = &status.progress;
    let id = progress.campaign.id;
    let read_status = async {
        let current = client.read_status(id).await?;
        if !current.progress.has_pruned_passes {
            client.read_verdicts(id, VerdictSelection::Failures, cursor).await?;
        }
        Ok::<_, relaysim_campaign::CampaignError>(current)
    };
    let current = match read_status.await {
        // `farm prune` deletes such a campaign, and nothing that the command printed refers to it.
        Err(error) if error.is_pruned() && progress.failed_count + progress.conflict_count == 0 => {
            return Ok(Vec::new());
        }
        result => result?,
    };
    ensure!(current.progress.spec_digest == progress.spec_digest, "the ID {} now belongs to another campaign", id.0);
    let conflicts = current.verdict_conflicts.iter().filter(|conflict| !status.verdict_conflicts.contains(conflict));
    Ok(conflicts.map(|conflict| format_mismatch(conflict, |key| client.format_url(&format_bundle_path(key)))).collect())
}

async fn submit_campaign(
    client: &FarmClient,
    output_directory: &Path,
    request: &CampaignRequest,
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
    cursor: &mut VerdictCursor,
    shutdown: &CancellationToken,
) -> anyhow::Result<Option<CampaignStatus>> {
    let id = receipt.campaign.id;
    reporter.report_start(&client.format_url(&format!("/campaigns/{}", id.0)), Some(receipt.resumed_count));
    let receive_verdicts = async {
        reporter.set_history(client.read_history(id).await?);
        let mut stopped_status = None;
        let (mut audit, mut notice_timer) = (VerdictAudit::new(spec, receipt.campaign.seeds), NoticeTimer::new());
        loop {
            let page = client.read_verdicts(id, reporter.selection, *cursor).await?;
            audit.check_identity(&page.progress)?;
            audit.add_verdicts(&page.verdicts)?;
            let previous_count = reporter.count_verdicts();
            if let Some(totals) = page.pass_totals {
                audit.set_pass_totals(&totals);
                reporter.pass_totals = totals;
            }
            reporter.report_verdicts(&page.verdicts)?;
            *cursor = page.cursor;
            let has_new_verdicts = reporter.count_verdicts() > previous_count;
            if has_new_verdicts {
                notice_timer.record_verdict();
            } else if !page.is_last && Instant::now() >= notice_timer.get_deadline() {
                reporter.report_running_seeds(&client.read_status(id).await?);
                notice_timer.record_notice();
            }
            // Another command can resume the campaign, so a status is final only if no verdict follows it.
            match stopped_status.take() {
                _ if !page.is_last || has_new_verdicts => {}
                None => {
                    stopped_status = Some(client.read_status(id).await?).filter(|status| !status.progress.is_active())
                }
                Some(status) => {
                    audit.check_totals(&status.progress)?;
                    if let Some(key) = &status.progress.canary_bundle_key {
                        verify_canary_bundle(client, key, spec.build_id)
                            .await
                            .context("the canary's bundle is unusable; repeating `run` runs it again")?;
                    }
                    // Earlier campaigns can have ended meanwhile.
                    super::diagnosis::update_history(client, id, reporter).await?;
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
