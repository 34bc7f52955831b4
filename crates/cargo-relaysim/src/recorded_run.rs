//! The bundle that a command operates on, and its archived build.

use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult};
use relaysim_debug::{TraceSource, get_trace_path};
use relaysim_format::{Bundle, RunRequest};
use relaysim_runner::{
    Cancellation, Executable, RunnerCommand, SnapshotClient, StorageError, archive_build, find_build, write_durably,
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
        let path = crate::farm_client::download::resolve_bundle_path(&self.bundle)?;
        let bundle = relaysim_runner::read_bundle(&path).map_err(CommandError::from_usage)?;
        Ok(RecordedRun { bundle, path, runner: self.runner.clone() })
    }

    /// Loads the run for a command that repeats it.
    ///
    /// Older releases saved failures whose recorded schedule does not replay them. Their original input still does.
    pub fn load_replayable_run(&self) -> CommandResult<RecordedRun> {
        let mut run = self.load_run()?;
        let Bundle { spec, summary, divergent_summary, .. } = &run.bundle;
        if !summary.is_from_older_build() || divergent_summary.is_some() || run.bundle.create_replay_spec() == *spec {
            return Ok(run);
        }
        // A saved trace needs no build. Otherwise, the command reports the error.
        let Ok(executable) = run.open_executable() else { return Ok(run) };
        let mut original_bundle = run.bundle.clone();
        original_bundle.summary.has_automatic_triggers = false;
        if !is_replay_matching(&executable, &run.bundle)? && is_replay_matching(&executable, &original_bundle)? {
            print_diagnostic!(
                "warning: the replay of the recorded schedule differs from the record. The result below is from the \
                 original input, which generates the faults again.\n  help: upgrade the relaysim crate, and run the \
                 campaign again"
            );
            run.bundle = original_bundle;
        }
        Ok(run)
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

fn is_replay_matching(executable: &Executable, bundle: &Bundle) -> CommandResult<bool> {
    let request = relaysim_runner::create_default_replay_request(bundle);
    let execution = relaysim_runner::search_hang_timeouts(&bundle.summary, |hang_timeout| {
        executable.execute(&RunRequest { hang_timeout, ..request.clone() }, &Cancellation::new())
    });
    let summary = execution.map_err(CommandError::from_infrastructure)?.summary;
    Ok(relaysim_runner::describe_divergence(&bundle.summary, &summary).is_none()
        || relaysim_runner::has_completed_hang(&bundle.summary, &summary))
}

/// Writes `bundle`, and archives the build at `build_path` beside it unless a replay would already find one.
pub fn save_bundle(bundle: &Bundle, build_path: &Path, bundle_path: &Path) -> anyhow::Result<()> {
    if find_build(bundle_path, bundle.build_id).is_err() {
        archive_build(build_path, &bundle_path.with_file_name(""))?;
    }
    Ok(write_durably(bundle_path, &bundle.encode()?)?)
}
