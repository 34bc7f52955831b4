//! `cargo xtask test`: every test in the repository.

use std::env;
use std::ffi::OsString;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::cargo;
use crate::process::run_command;

/// Programs that the tests execute, each with the Debian package that provides it.
const PREREQUISITES: &[(&str, &str)] = &[
    ("cc", "build-essential"),
    ("addr2line", "binutils"),
    ("chromium", "chromium"),
    ("curl", "curl"),
    ("openssl", "openssl"),
    ("pg_ctlcluster", "postgresql"),
    ("gdb", "gdb"),
    ("lldb", "lldb"),
    // The version must equal the LLVM version of rustc.
    ("llvm-profdata-22", "llvm-22"),
    ("tshark", "tshark"),
    ("qemu-x86_64", "qemu-user"),
];

/// Workspaces that use relaysim as a user's project does. Their tests find the CLI on `PATH`.
const USER_WORKSPACES: &[&str] = &["examples/overlap-bugs", "examples/relay-chain", "examples/tcp-relay", "benchmarks"];

const TEST_ARGUMENTS: [&str; 3] = ["test", "--workspace", "--no-fail-fast"];

pub fn run_tests() -> Result<()> {
    install_prerequisites()?;
    install_minio()?;
    run_command(cargo::create_command(".").args(TEST_ARGUMENTS))?;
    let search_path = build_cli_search_path()?;
    for workspace in USER_WORKSPACES {
        run_command(cargo::create_command(workspace).args(TEST_ARGUMENTS).env("PATH", &search_path))?;
    }
    Ok(())
}

/// Builds the CLI and returns `PATH` with its directory first, so that an installed version is not tested.
fn build_cli_search_path() -> Result<OsString> {
    let mut cli_directory = cargo::build_binary(".", "cargo-relaysim", &[])?;
    cli_directory.pop();
    let inherited_path = env::var_os("PATH").unwrap_or_default();
    Ok(env::join_paths([cli_directory].into_iter().chain(env::split_paths(&inherited_path)))?)
}

fn install_prerequisites() -> Result<()> {
    let packages: Vec<&str> = PREREQUISITES
        .iter()
        .filter(|(program, _)| which::which(program).is_err())
        .map(|(_, package)| *package)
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

/// Debian has no S3 server, so the farm's tests use conda-forge's MinIO.
fn install_minio() -> Result<()> {
    let prefix = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("target").join("test-tools");
    if which::which("minio").is_ok() || prefix.join("bin/minio").exists() {
        return Ok(());
    }
    let mut command = Command::new("micromamba");
    command.args(["create", "--yes", "--channel", "conda-forge", "minio-server", "--prefix"]).arg(prefix);
    run_command(&mut command).context("put `minio` or `micromamba` on PATH, then retry")
}

/// Containers usually run as root and have no `sudo`.
fn create_apt_command() -> Command {
    let mut command = Command::new("env");
    command.args(which::which("sudo")).args(["DEBIAN_FRONTEND=noninteractive", "apt-get"]);
    command
}
