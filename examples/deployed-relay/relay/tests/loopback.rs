//! The binaries as real processes on a loopback address.

mod deployment;

use anyhow::Result;
use relay::Subscription;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;
use tokio::process::{Child, Command};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(120);

fn start_program(directory: &Path, name: &str, arguments: &[&str]) -> Result<Child> {
    let mut command = Command::new(Path::new(env!("CARGO_BIN_EXE_relay")).with_file_name(name));
    command.env_clear().env("RUST_LOG", "info").env("STATE_DIRECTORY", "state");
    Ok(command.args(arguments).current_dir(directory).kill_on_drop(true).spawn()?)
}

async fn stop_program(mut child: Child) -> Result<()> {
    kill_process(Pid::from_raw(child.id().unwrap().try_into()?).unwrap(), Signal::TERM)?;
    assert!(timeout(TIMEOUT, child.wait()).await??.success());
    Ok(())
}

#[tokio::test]
async fn epoch_increases_across_restarts() -> Result<()> {
    // Cargo builds only this package's binary for its tests.
    let mut build = Command::new(env!("CARGO"));
    build.args(["build", "--workspace", "--all-targets"]).args((!cfg!(debug_assertions)).then_some("--release"));
    assert!(build.status().await?.success());

    let (directory, (certificate, files)) = (tempfile::tempdir()?, deployment::create_relay_files());
    let directory = directory.path();
    for (path, contents) in files {
        fs::create_dir_all(directory.join(path).parent().unwrap())?;
        fs::write(directory.join(path), contents)?;
    }
    // The address belongs to this process, and the ports are below the ephemeral range, so they stay free in a restart.
    let ip_address = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
    let [control, origin_metrics, edge_metrics, origin, edge] =
        &std::array::from_fn(|index| format!("{ip_address}:{}", 17_000 + index));

    let edge_process =
        start_program(directory, "relay", &["--listen", edge, "--metrics", edge_metrics, "edge", origin])?;
    let mut subscription = Subscription::new(edge, certificate)?;
    for expected_epoch in 1..=2 {
        let control_process = start_program(directory, "control", &["--listen", control])?;
        let arguments = ["--listen", origin, "--metrics", origin_metrics, "origin", &format!("http://{control}")];
        let origin_process = start_program(directory, "relay", &arguments)?;
        timeout(TIMEOUT, async { while subscription.receive_frame().await.epoch != expected_epoch {} }).await?;
        stop_program(origin_process).await?;
        stop_program(control_process).await?;
    }
    deployment::check_metrics(edge_metrics).await?;
    stop_program(edge_process).await?;
    assert_eq!(fs::read_to_string(directory.join(deployment::LOG_PATH))?.matches("shutdown complete").count(), 3);
    Ok(())
}
