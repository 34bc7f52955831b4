//! `farm diagnose` and `farm upload`.

use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::farm_client::connection::FIRST_CONTACT_TIMEOUT;
use crate::farm_client::connection::{ConnectionArguments, create_client};
use crate::recorded_run::BundleArguments;
use crate::run::{AttachArguments, attach_campaign};
use anyhow::anyhow;
use relaysim_campaign::CampaignId;
use std::io::Write;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct UploadArguments {
    /// The bundle or export of a failure. A bundle's build is read from builds/ in its directory or one of its ancestors
    bundle: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn diagnose_campaign(mut arguments: AttachArguments) -> CommandResult {
    let client = create_client(&arguments.connection.urls)?.with_retry_timeout(FIRST_CONTACT_TIMEOUT);
    client.request_diagnoses(CampaignId(arguments.id)).await?;
    arguments.output.waits_for_diagnosis = true;
    attach_campaign(arguments).await
}

pub async fn upload_failure(UploadArguments { bundle: path, connection }: UploadArguments) -> CommandResult {
    let client = create_client(&connection.urls)?.with_retry_timeout(FIRST_CONTACT_TIMEOUT);
    let run = BundleArguments { bundle: path.clone(), runner: None }.load_run()?;
    if run.bundle.summary.get_failure().is_none() && run.bundle.divergent_summary.is_none() {
        return Err(CommandError::from_usage(anyhow!("{} records a run that passed, not a failure", path.display())));
    }
    let (executable, build_id) = (run.open_executable()?, run.bundle.build_id);
    let bytes = run.bundle.encode().map_err(CommandError::from_usage)?;
    let id = loop {
        if client.upload_build(build_id, executable.path()).await? {
            print_diagnostic!("Uploaded build {build_id:.12}");
        }
        match client.upload_failure(bytes.clone()).await {
            // `farm prune` deleted the build between the two requests.
            Err(error) if error.is_not_found() => {}
            result => break result?,
        }
    };
    let url = client.format_url(&client.read_diagnosis(id).await?.format_page_path());
    writeln!(std::io::stdout(), "{url}").map_err(CommandError::from_infrastructure)?;
    Ok(ExitStatus::Success)
}
