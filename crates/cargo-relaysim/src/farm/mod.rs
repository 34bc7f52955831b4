//! `farm`: the processes of a farm, and the commands that manage its campaigns.

mod campaigns;
mod coordinator;
mod copy_store;
mod diagnosis;
mod diagnosis_job;
mod service;
mod up;
mod worker;

use crate::exit::{CommandError, CommandResult};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a coordinator and workers on this machine, and restart any that exit.
    Up(up::Arguments),
    /// Serve campaigns to workers and clients.
    Coordinator(coordinator::Arguments),
    /// Run the seeds that coordinators lease to this process.
    Worker(worker::Arguments),
    /// List the active and the most recent campaigns.
    List(campaigns::ListArguments),
    /// Report the verdicts of a campaign, and follow it until it stops.
    Attach(crate::run::AttachArguments),
    /// Diagnose the causes of a campaign that have no diagnosis, wait for that, and report it as `attach` does.
    Diagnose(crate::run::AttachArguments),
    /// Store a local failure and its build, start its diagnosis, and print the URL of its page.
    Upload(diagnosis::UploadArguments),
    /// Stop a campaign. Its verdicts remain, and submitting it again resumes it.
    Cancel(campaigns::CancelArguments),
    /// Delete old campaigns, their bundles, and the builds that no remaining campaign needs.
    Prune(campaigns::PruneArguments),
    /// Copy the builds and bundles of an S3 store into its PostgreSQL ledger, and verify them.
    CopyStore(copy_store::Arguments),
}

pub fn execute_command(command: Command) -> CommandResult {
    let runtime = tokio::runtime::Runtime::new().map_err(CommandError::from_infrastructure)?;
    runtime.block_on(async {
        match command {
            Command::Up(arguments) => up::execute_command(arguments).await,
            Command::Coordinator(arguments) => coordinator::execute_command(arguments).await,
            Command::Worker(arguments) => worker::execute_command(arguments).await,
            Command::List(arguments) => campaigns::list_campaigns(arguments).await,
            Command::Attach(arguments) => crate::run::attach_campaign(arguments).await,
            Command::Diagnose(arguments) => diagnosis::diagnose_campaign(arguments).await,
            Command::Upload(arguments) => diagnosis::upload_failure(arguments).await,
            Command::Cancel(arguments) => campaigns::cancel_campaign(arguments).await,
            Command::Prune(arguments) => campaigns::prune_campaigns(arguments).await,
            Command::CopyStore(arguments) => copy_store::execute_command(arguments).await,
        }
    })
}
