//! Installs the servers and tools of the ignored tests. pip and micromamba retry failed downloads by default.

use std::process::Command;

use anyhow::{Context, Result};

use crate::cargo;
use crate::process::run_command;

/// Programs that the tests execute, each with the Debian packages that provide it.
const PREREQUISITES: &[(&str, &str)] = &[
    ("cc", "build-essential"),
    ("addr2line", "binutils"),
    ("chromium", "chromium"),
    ("cmake", "cmake"),
    ("curl", "curl"),
    ("openssl", "openssl"),
    ("pg_ctlcluster", "postgresql"),
    ("pgbouncer", "pgbouncer"),
    ("nginx", "nginx-light"),
    ("etcd", "etcd-server"),
    ("etcdctl", "etcd-client"),
    ("/usr/bin/pip3", "python3-pip"),
    ("ip", "iproute2"),
    ("jq", "jq"),
    ("strace", "strace"),
    ("gdb", "gdb"),
    ("lldb", "lldb"),
    // The version must equal the LLVM version of rustc.
    ("llvm-profdata-22", "llvm-22"),
    ("tshark", "tshark"),
    ("time", "time"),
    ("valgrind", "valgrind"),
    ("qemu-x86_64", "qemu-user"),
];

pub fn install_prerequisites() -> Result<()> {
    install_debian_packages()?;
    install_servers()?;
    install_patroni()?;
    Ok(())
}

fn install_debian_packages() -> Result<()> {
    let packages: Vec<&str> = PREREQUISITES
        .iter()
        .filter(|(program, _)| which::which(program).is_err())
        .flat_map(|(_, packages)| packages.split(' '))
        .collect();
    if packages.is_empty() {
        return Ok(());
    }
    let package_list = packages.join(" ");
    eprintln!("Installing the Debian packages that the tests need: {package_list}");
    run_command(create_apt_command().arg("update"))
        .and_then(|()| run_command(create_apt_command().args(["install", "--yes"]).args(&packages)))
        .with_context(|| format!("install these Debian packages or their equivalents, then retry: {package_list}"))
}

/// Debian has no S3 server, so the farm's tests use conda-forge's SeaweedFS. Redis has the simulated version.
fn install_servers() -> Result<()> {
    let prefix = cargo::get_repository_root().join("target/test-tools");
    if ["weed", "redis-server"].iter().all(|name| prefix.join("bin").join(name).exists()) {
        return Ok(());
    }
    let mut command = Command::new("micromamba");
    command
        .args(["create", "--yes", "--channel", "conda-forge", "seaweedfs==4.18", "redis-server==8.8.0", "--prefix"])
        .arg(prefix);
    run_command(&mut command).context("put `micromamba` on PATH, then retry")
}

/// The replicated stack refuses Debian 12's version. PostgreSQL's account must be able to execute the interpreter.
fn install_patroni() -> Result<()> {
    let directory = cargo::get_repository_root().join("target/test-patroni");
    if directory.join("bin/patroni").exists() {
        return Ok(());
    }
    run_command(
        Command::new("/usr/bin/pip3")
            .args(["install", "patroni[etcd3,psycopg2-binary]==4.1.6", "--target"])
            .arg(directory),
    )
}

/// Containers usually run as root and have no `sudo`.
fn create_apt_command() -> Command {
    let mut command = Command::new("env");
    command.args(which::which("sudo")).args(["DEBIAN_FRONTEND=noninteractive", "apt-get"]);
    command.args(["--option=Acquire::Retries=5", "--option=DPkg::Lock::Timeout=600"]);
    command
}
