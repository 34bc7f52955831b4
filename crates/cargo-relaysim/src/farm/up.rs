//! `farm up`: supervises one coordinator process and several worker processes.

use super::coordinator::{self, LEDGER_URL_VARIABLE, LOCAL_WORK_TOKEN_VARIABLE, READY_PREFIX};
use super::service::{SUPERVISED_VARIABLE, get_host_name, prepare_service};
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::farm_client::connection::{CA_FILE_VARIABLE, TOKEN_VARIABLE};
use anyhow::{Context, anyhow};
use relaysim_farm::{PLAIN_HTTP_VARIABLE, Token, Url};
use std::io;
use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

const PROXY_VARIABLES: [&str; 3] = ["HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"];
const RESTART_DELAY: Duration = Duration::from_secs(1);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of worker processes, each of which runs one seed at a time [default: the number of cores]
    #[arg(long = "workers", value_name = "N", value_parser = clap::value_parser!(u16).range(..=4096))]
    worker_count: Option<u16>,
    /// The URL at which these workers reach the coordinator, if its TLS certificate lacks the listening address
    #[arg(long, value_name = "URL")]
    worker_url: Option<Url>,
    #[command(flatten)]
    coordinator: coordinator::Arguments,
}

pub async fn execute_command(Arguments { worker_count, worker_url, mut coordinator }: Arguments) -> CommandResult {
    let shutdown = prepare_service()?;
    coordinator.ignore_reload_signal()?;
    let program = std::env::current_exe().map_err(CommandError::from_infrastructure)?;
    let token = Token::generate_random();
    let mut child = (create_coordinator_command(&program, &coordinator, &token).stdout(Stdio::piped()).spawn())
        .context("cannot start the coordinator")
        .map_err(CommandError::from_infrastructure)?;
    let Some(endpoint) = shutdown.run_until_cancelled(wait_until_ready(&mut child)).await else {
        return Ok(ExitStatus::Success);
    };
    // A restart must reuse the port, even if the first start chose it.
    let scheme;
    (scheme, coordinator.listen) = endpoint?;
    let mut command = create_coordinator_command(&program, &coordinator, &token);
    let mut first_child = Some(child);
    let spawn_coordinator = move || first_child.take().map_or_else(|| command.spawn(), Ok);
    let coordinator_shutdown = CancellationToken::new();
    let coordinator_task =
        tokio::spawn(supervise_process("coordinator".into(), spawn_coordinator, coordinator_shutdown.clone()));

    let url = worker_url.clone().map_or_else(|| format_local_url(&scheme, coordinator.listen), String::from);
    let (name_prefix, mut worker_tasks) = (get_host_name(), JoinSet::new());
    for index in 0..worker_count.map_or(crate::run::count_cores().get(), usize::from) {
        let cache_directory = coordinator.data_directory.join("worker-cache").join(index.to_string());
        let name = format!("{name_prefix}-{index}");
        let mut command = create_command(&program, "worker");
        relaysim_runner::remove_secret_variables(command.as_std_mut());
        command.args(["--farm", &url, "--jobs", "1", "--name", &name]);
        command.env(TOKEN_VARIABLE, token.expose_secret()).env("TMPDIR", &cache_directory);
        // The coordinator is on this machine, whichever address it listens on.
        for name in PROXY_VARIABLES {
            command.env_remove(name).env_remove(name.to_lowercase());
        }
        command.envs(coordinator.is_plain_http.then_some((PLAIN_HTTP_VARIABLE, "1")));
        if coordinator.tls_certificate.is_none() && worker_url.is_none() {
            command.env_remove(CA_FILE_VARIABLE);
        }
        let spawn_worker = move || {
            if cache_directory.exists() {
                std::fs::remove_dir_all(&cache_directory)?;
            }
            std::fs::create_dir_all(&cache_directory)?;
            command.spawn()
        };
        worker_tasks.spawn(supervise_process(format!("worker {name}"), spawn_worker, shutdown.clone()));
    }
    let _ = writeln!(std::io::stdout(), "{READY_PREFIX}{scheme}://{}", coordinator.listen);

    shutdown.cancelled().await;
    // The workers need the coordinator to release their leases.
    worker_tasks.join_all().await;
    coordinator_shutdown.cancel();
    coordinator_task.await.map_err(CommandError::from_infrastructure)?;
    Ok(ExitStatus::Success)
}

fn create_command(program: &Path, role: &str) -> Command {
    let mut command = Command::new(program);
    // A separate process group keeps Ctrl-C from stopping the coordinator before the workers.
    command.args(["farm", role]).env(SUPERVISED_VARIABLE, "1").process_group(0);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).kill_on_drop(true);
    command
}

fn create_coordinator_command(program: &Path, arguments: &coordinator::Arguments, work_token: &Token) -> Command {
    let coordinator::Arguments {
        listen,
        data_directory,
        ledger_url,
        ledger_connection_count,
        store_urls,
        public_url,
        tls_certificate,
        tls_key,
        is_plain_http,
        lease_duration,
    } = arguments;
    let mut command = create_command(program, "coordinator");
    command.args([format!("--listen={listen}"), format!("--lease-duration={lease_duration}")]);
    command.args(store_urls.iter().map(|url| format!("--store-url={url}")));
    command.args(public_url.iter().map(|url| format!("--public-url={url}")));
    command.arg(format!("--ledger-connections={ledger_connection_count}"));
    command.arg("--data-directory").arg(data_directory);
    if let (Some(certificate), Some(key)) = (tls_certificate, tls_key) {
        command.arg("--tls-certificate").arg(certificate).arg("--tls-key").arg(key);
    }
    command.args(is_plain_http.then_some("--plain-http"));
    command.envs(ledger_url.iter().map(|url| (LEDGER_URL_VARIABLE, url)));
    command.env(LOCAL_WORK_TOKEN_VARIABLE, work_token.expose_secret());
    command
}

/// Returns the scheme and the address that the coordinator announces.
async fn wait_until_ready(child: &mut Child) -> CommandResult<(String, SocketAddr)> {
    let mut lines = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
    let line = lines.next_line().await.map_err(CommandError::from_infrastructure)?.unwrap_or_default();
    if let Some((scheme, address)) = line.strip_prefix(READY_PREFIX).and_then(|url| url.split_once("://")) {
        return Ok((scheme.to_owned(), address.parse().map_err(CommandError::from_infrastructure)?));
    }
    let exit_code = child.wait().await.map_err(CommandError::from_infrastructure)?.code();
    let status = if exit_code == Some(ExitStatus::Usage as i32) { ExitStatus::Usage } else { ExitStatus::Incomplete };
    Err(CommandError { status, cause: anyhow!("the coordinator did not start") })
}

fn format_local_url(scheme: &str, mut address: SocketAddr) -> String {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    format!("{scheme}://{address}")
}

async fn supervise_process(name: String, mut spawn: impl FnMut() -> io::Result<Child>, shutdown: CancellationToken) {
    while !shutdown.is_cancelled() {
        if let Err(error) = async { wait_for_exit(&name, spawn()?, &shutdown).await }.await {
            tracing::warn!("cannot run {name}: {error}");
        }
        shutdown.run_until_cancelled(tokio::time::sleep(RESTART_DELAY)).await;
    }
}

/// After `shutdown`, ends the process.
async fn wait_for_exit(name: &str, mut child: Child, shutdown: &CancellationToken) -> io::Result<()> {
    tracing::info!("{name} has process ID {}", child.id().unwrap_or_default());
    // `Child::wait` would close standard input, which requests the shutdown.
    let stdin = child.stdin.take();
    if let Some(status) = shutdown.run_until_cancelled(child.wait()).await {
        tracing::warn!("{name} exited ({}); restarting it", status?);
        return Ok(());
    }
    drop(stdin);
    if tokio::time::timeout(SHUTDOWN_TIMEOUT, child.wait()).await.is_err() {
        child.kill().await?;
    }
    Ok(())
}
