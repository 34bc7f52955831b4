//! The bundle that a command operates on, and its archived build.

use crate::exit::{CommandError, CommandResult};
use relaysim_debug::{TraceSource, get_trace_path};
use relaysim_format::Bundle;
use relaysim_runner::{
    Executable, RunnerCommand, SnapshotClient, StorageError, archive_build, find_build, write_durably,
};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct BundleArguments {
    /// The bundle's file or URL. A file's build is read from builds/ in the bundle's directory or one of its ancestors.
    pub bundle: PathBuf,
    /// A command that wraps the run's process, such as "qemu-x86_64 -cpu Nehalem".
    #[arg(long, value_name = "COMMAND")]
    pub runner: Option<RunnerCommand>,
}

pub struct RecordedRun {
    pub bundle: Bundle,
    pub path: PathBuf,
    runner: Option<RunnerCommand>,
}

impl BundleArguments {
    pub fn load_run(&self) -> CommandResult<RecordedRun> {
        let path = crate::farm::download::resolve_bundle_path(&self.bundle)?;
        let bundle = relaysim_runner::read_bundle(&path).map_err(CommandError::from_usage)?;
        Ok(RecordedRun { bundle, path, runner: self.runner.clone() })
    }
}

impl RecordedRun {
    pub fn open_executable(&self) -> CommandResult<Executable> {
        let executable =
            relaysim_runner::open_build(&self.path, self.bundle.build_id).map_err(|error| match error {
                StorageError::Write { .. } => CommandError::from_infrastructure(error),
                _ => CommandError::from_usage(error),
            })?;
        Ok(executable.with_runner(self.runner.clone()).with_snapshot_client(SnapshotClient::find_server(&self.bundle)))
    }

    /// Prefers the file of `--trace full`, unless the command `needs_replay` for log lines that the file lacks.
    pub fn open_trace_source(&self, needs_replay: bool) -> CommandResult<TraceSource> {
        match get_trace_path(&self.path) {
            path if path.is_file() && !needs_replay => Ok(TraceSource::File(path)),
            _ => self.open_executable().map(TraceSource::Replay),
        }
    }
}

/// Writes `bundle`, and archives the build at `build_path` beside it unless a replay would already find one.
pub fn save_bundle(bundle: &Bundle, build_path: &Path, bundle_path: &Path) -> anyhow::Result<()> {
    if find_build(bundle_path, bundle.build_id).is_err() {
        archive_build(build_path, &bundle_path.with_file_name(""))?;
    }
    Ok(write_durably(bundle_path, &bundle.encode()?)?)
}
