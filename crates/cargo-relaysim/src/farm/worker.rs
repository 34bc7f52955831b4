//! `farm worker`.

use super::service::{get_host_name, prepare_service, read_host_id, read_memory_bytes};
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::farm_client::connection::{ConnectionArguments, create_client};
use crate::run::{count_cores, parse_job_count};
use anyhow::Context;
use relaysim_campaign::{Worker, WorkerOptions};
use relaysim_farm::RemoteCoordinator;
use relaysim_runner::RunnerCommand;
use std::num::NonZeroUsize;
use std::time::Duration;

/// The time for which a shutdown tries to report results and release leases.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The machine's name in verdicts and pages; it gets a suffix if a live worker has it [default: the host name]
    #[arg(long)]
    name: Option<String>,
    /// The number of concurrent runs [default: the number of cores]
    #[arg(short = 'j', long = "jobs", value_name = "N", value_parser = parse_job_count)]
    job_count: Option<NonZeroUsize>,
    /// A command that wraps each run, such as `qemu-x86_64`
    #[arg(long, value_name = "COMMAND")]
    runner: Option<RunnerCommand>,
}

pub async fn execute_command(arguments: Arguments) -> CommandResult {
    let client = create_client(&arguments.connection.urls)?;
    let shutdown = prepare_service()?;
    #[cfg(target_os = "linux")]
    if arguments.runner.is_none()
        && rustix::fs::statvfs(std::env::temp_dir())
            .is_ok_and(|statistics| statistics.f_flag.contains(rustix::fs::StatVfsMountFlags::NOEXEC))
    {
        let error = anyhow::anyhow!(
            "{} is mounted with noexec, so no build can run there; set TMPDIR",
            std::env::temp_dir().display()
        );
        return Err(CommandError::from_infrastructure(error));
    }
    let diagnosis_handler = super::diagnosis_job::create_diagnosis_handler(client.clone());
    let coordinator = RemoteCoordinator::new(client, &std::env::temp_dir())
        .context("cannot create a directory for builds; set TMPDIR")
        .map_err(CommandError::from_infrastructure)?;
    let options = WorkerOptions {
        name: arguments.name.unwrap_or_else(get_host_name),
        job_count: arguments.job_count.unwrap_or_else(count_cores),
        runner: arguments.runner,
        memory_bytes: read_memory_bytes(),
        host_id: read_host_id(),
        local_campaign: None,
    };
    tracing::info!("worker {} started with --jobs {}", options.name, options.job_count);
    let worker = Worker::new(coordinator, options).with_diagnosis_handler(diagnosis_handler);
    let wait_for_timeout = async {
        shutdown.cancelled().await;
        tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
    };
    tokio::select! {
        result = worker.run_seeds(shutdown.clone()) => result?,
        () = wait_for_timeout => tracing::warn!("no coordinator answered during the shutdown; the leases will expire"),
    }
    Ok(ExitStatus::Success)
}
