//! Cargo commands with the user's global options.

use std::env;
use std::path::Path;
use std::process::Command;

use anstream::{AutoStream, ColorChoice};

use crate::BuildOptions;

/// Returns a cargo command with the user's global options.
pub(crate) fn create_bare_command(options: &BuildOptions, subcommand: &str) -> Command {
    let mut command = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    command.arg(subcommand).args(options.format_global_arguments());
    command
}

/// Returns a cargo command with the user's global options that writes to `output_directory`.
///
/// It keeps the current directory, from which cargo and rustup find the user's configuration.
pub(crate) fn create_cargo_command(
    options: &BuildOptions,
    subcommand: &str,
    manifest_path: &Path,
    output_directory: &Path,
) -> Command {
    let mut command = create_bare_command(options, subcommand);
    command.arg("--manifest-path").arg(manifest_path);
    // Test executables are intermediate artifacts, and the build lock does not cover the user's `build.build-dir`.
    command.env("CARGO_TARGET_DIR", output_directory).env("CARGO_BUILD_BUILD_DIR", output_directory);
    // aws-lc, the default provider of rustls, would otherwise seed itself from the CPU's timestamp counter.
    command.env("AWS_LC_SYS_NO_JITTER_ENTROPY", "1");
    // `cargo test` sets these for a delegating test. They would rerun build scripts that watch them, like ring's.
    for name in env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") || name == "OUT_DIR" {
            command.env_remove(name);
        }
    }
    command
}

/// Cargo cannot decide this itself, because its stderr is a pipe.
pub(crate) fn uses_color() -> bool {
    env::var_os("CARGO_TERM_COLOR").is_none_or(|choice| choice != "never")
        && AutoStream::choice(&std::io::stderr()) != ColorChoice::Never
}
