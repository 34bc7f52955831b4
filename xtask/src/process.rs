//! Child processes whose failure is an error that names the command.

use std::env;
use std::ffi::OsString;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Context, Result, ensure};

/// Returns `PATH` with `directory` first.
pub fn prepend_to_search_path(directory: PathBuf) -> Result<OsString> {
    let inherited_path = env::var_os("PATH").unwrap_or_default();
    Ok(env::join_paths([directory].into_iter().chain(env::split_paths(&inherited_path)))?)
}

/// Runs `command` with inherited standard streams.
pub fn run_command(command: &mut Command) -> Result<()> {
    let status = command.status().with_context(|| format!("cannot start {command:?}"))?;
    ensure!(status.success(), "{command:?} failed with {status}");
    Ok(())
}

/// Runs `command` and returns its standard output. Standard error is inherited.
pub fn read_stdout(command: &mut Command) -> Result<String> {
    capture_stdout(command.stderr(Stdio::inherit()))
}

/// Runs `command` and returns its standard output. Standard error appears only in the error.
pub fn capture_stdout(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let stdout = String::from_utf8_lossy(&output.stdout);
    ensure!(
        output.status.success(),
        "{command:?} failed with {}\n{}{}",
        output.status,
        String::from_utf8_lossy(&output.stderr),
        stdout.lines().last().unwrap_or_default(),
    );
    Ok(stdout.into_owned())
}

/// Runs `foreground` and each sequence of `background` concurrently. The output of the latter is printed afterwards.
pub fn run_concurrently<const N: usize>(mut foreground: Command, background: [Vec<Command>; N]) -> Result<()> {
    thread::scope(|scope| {
        let run_sequence = |commands: Vec<Command>| {
            Vec::from_iter(commands.into_iter().map(|mut command| (command.output(), command)))
        };
        let threads = background.map(|commands| scope.spawn(move || run_sequence(commands)));
        let mut statuses = vec![(foreground.status()?, foreground)];
        for (output, command) in threads.into_iter().flat_map(|thread| thread.join().expect("the thread panicked")) {
            let output = output?;
            io::stderr().write_all(&output.stderr)?;
            io::stdout().write_all(&output.stdout)?;
            statuses.push((output.status, command));
        }
        let failures = statuses.iter().filter(|(status, _)| !status.success());
        let commands = String::from_iter(failures.map(|(_, command)| format!("\n{command:?}")));
        ensure!(commands.is_empty(), "these test commands failed:{commands}");
        Ok(())
    })
}
