//! Cargo invocations in the repository's workspaces.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use cargo_metadata::Message;

use crate::process::read_stdout;

pub fn get_repository_root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is a subdirectory of the repository")
}

/// Returns a `cargo` command that runs in `directory`, which is relative to the repository root.
pub fn create_command(directory: &str) -> Command {
    configure_command(Command::new(env!("CARGO")), directory)
}

/// As [`create_command`], for a build beside tests that have timeouts.
pub fn create_low_priority_command(directory: &str) -> Command {
    let mut command = Command::new("nice");
    command.arg(env!("CARGO"));
    configure_command(command, directory)
}

fn configure_command(mut command: Command, directory: &str) -> Command {
    // These commands compile each crate once, so incremental state would only cost time and disk space.
    command.current_dir(get_repository_root().join(directory)).env("CARGO_PROFILE_DEV_INCREMENTAL", "false");
    command
}

/// Makes the builds below `command` cheap, at the expense of its runs. See journal/continuous-integration.md.
pub fn minimize_build_time(command: &mut Command, optimization_level: u8) -> &mut Command {
    command.env("CARGO_PROFILE_RELAYSIM_OPT_LEVEL", optimization_level.to_string()).envs([
        ("CARGO_PROFILE_RELAYSIM_LTO", "off"),
        ("CARGO_PROFILE_DEV_DEBUG", "false"),
        ("CARGO_INCREMENTAL", "0"),
    ])
}

/// Builds the CLI and returns the path of `cargo-relaysim`.
///
/// The selection equals that of `cargo test --workspace`. Another one enables other features, so cargo would compile
/// the dependencies again and replace the executable while tests use it.
pub fn build_cli() -> Result<PathBuf> {
    build_binary(".", "cargo-relaysim", &["--workspace", "--tests"])
}

/// Runs `cargo build` with `arguments` in `directory` and returns the path of the binary named like `package`.
pub fn build_binary(directory: &str, package: &str, arguments: &[&str]) -> Result<PathBuf> {
    let messages = read_stdout(
        create_command(directory)
            .args(["build", "--message-format=json-render-diagnostics", "--package", package])
            .args(arguments),
    )?;
    Message::parse_stream(messages.as_bytes())
        .find_map(|message| match message {
            Ok(Message::CompilerArtifact(artifact)) if artifact.target.name == package && !artifact.profile.test => {
                artifact.executable
            }
            _ => None,
        })
        .map(PathBuf::from)
        .with_context(|| format!("package {package} has no binary named {package}"))
}
