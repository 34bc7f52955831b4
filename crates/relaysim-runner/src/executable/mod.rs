//! The runner's end of the run protocol.

mod prefix_cache;
mod prepared_run;

pub use prepared_run::{EncodedExecution, PreparedRun};

use crate::backtrace::LocationCache;
use crate::child::{Cancellation, ChildGroup, SupervisedChild, spawn_with_retry};
use crate::execution::{Ending, Execution, READ_BUFFER_BYTES, read_buffered_frames};
use crate::fork_server::{ForkServer, ForkServerPool};
use crate::launcher::Launcher;
use crate::program_directory::ProgramDirectory;
use crate::run_timeout::{RunTimeout, describe_timed_out_run, is_interrupted};
use crate::{AttemptError, ResumedRun, SnapshotClient};
use prefix_cache::PrefixCache;
use relaysim_format::protocol::{self, Frame};
use relaysim_format::{FaultSchedule, RequiredOutput, RunRequest, RunResult, RunSpec, RunSummary};
use std::ffi::OsString;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::str::FromStr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// The guard resumes an access after `SIGSEGV`, so valgrind must keep every register and the instruction pointer current.
const VALGRIND_OPTIONS: &str =
    "--px-default=allregs-at-mem-access --px-file-backed=allregs-at-mem-access --vex-guest-chase=no";
/// For a run that usually writes only a short summary, because the buffer is cleared first.
const SHORT_READ_BUFFER_BYTES: usize = 4 << 10;

/// A command that wraps a run's process, such as `qemu-x86_64 -cpu Nehalem`. It is split into words as by a shell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunnerCommand {
    /// The first word.
    pub program: String,
    /// The other words.
    pub arguments: Vec<String>,
}

impl FromStr for RunnerCommand {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let words = shlex::split(text).ok_or("the command has an unterminated quotation or escape")?;
        let (program, arguments) = words.split_first().ok_or("the command is empty")?;
        Ok(Self { program: program.clone(), arguments: arguments.to_vec() })
    }
}

/// A build on this machine, and the way to start it.
#[derive(Clone, Debug)]
pub struct Executable {
    path: PathBuf,
    runner: Option<RunnerCommand>,
    run_timeout: RunTimeout,
    launcher: Arc<OnceLock<Launcher>>,
    location_cache: LocationCache,
    snapshot_client: Option<Arc<SnapshotClient>>,
    prefix_cache: Option<Arc<PrefixCache>>,
    fork_servers: Option<ForkServerPool>,
    /// Removes a temporary copy of the build.
    _temporary_directory: Option<Arc<ProgramDirectory>>,
}

impl Executable {
    /// Refers to the build at `path`.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        // A bare file name would be searched in PATH.
        Self {
            path: Path::new(".").join(path.into()),
            runner: None,
            run_timeout: RunTimeout::new(Duration::MAX),
            launcher: Arc::default(),
            location_cache: LocationCache::default(),
            snapshot_client: None,
            prefix_cache: None,
            fork_servers: None,
            _temporary_directory: None,
        }
    }

    pub(crate) fn from_reader(contents: impl io::Read) -> io::Result<Self> {
        let mut directory = ProgramDirectory::new("relaysim-build-")?;
        let executable = Self::new(directory.add_file("relaysim-build", contents)?);
        Ok(Self { _temporary_directory: Some(Arc::new(directory)), ..executable })
    }

    /// Sets the command that wraps each process.
    pub fn with_runner(self, runner: Option<RunnerCommand>) -> Self {
        Self { runner, ..self }
    }

    /// Limits the CPU time of each execution, including that of the runner command.
    pub fn with_run_timeout(self, run_timeout: RunTimeout) -> Self {
        Self { run_timeout, ..self }
    }

    pub(crate) fn get_run_timeout(&self) -> Duration {
        self.run_timeout.get_duration()
    }

    /// Shares `location_cache` with other instances, which must refer to the same build.
    pub fn with_location_cache(self, location_cache: LocationCache) -> Self {
        Self { location_cache, ..self }
    }

    /// Lets [`execute_suffix`](Self::execute_suffix) use the snapshots of another process.
    pub fn with_snapshot_client(self, client: Option<SnapshotClient>) -> Self {
        Self { snapshot_client: client.map(Arc::new), ..self }
    }

    /// For many requests that differ in their branches or later faults. [`execute_streaming`](Self::execute_streaming)
    /// and [`execute_seed`](Self::execute_seed) then skip a prefix that an earlier call has executed, and its frames.
    pub fn with_shared_prefixes(self) -> Self {
        Self { prefix_cache: Some(Arc::default()), ..self }
    }

    /// Lets a run with one shard be the fork of a server, unless it needs a runner command or an emulator.
    ///
    /// The forks of one server share its random addresses, so only a comparison with a new process detects their leak.
    pub fn with_fork_servers(self, fork_servers: Option<ForkServerPool>) -> Self {
        Self { fork_servers, ..self }
    }

    /// Returns `None` with a runner command, which must wrap every process.
    pub fn get_snapshot_client(&self) -> Option<&SnapshotClient> {
        self.snapshot_client.as_deref().filter(|_| self.runner.is_none())
    }

    /// The path of the build.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the sorted names of the build's tests.
    pub fn list_tests(&self) -> Result<Vec<String>, AttemptError> {
        let mut command = self.create_command(protocol::LIST_ARGUMENT)?;
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let output = (spawn_with_retry(&mut command).and_then(Child::wait_with_output))
            .map_err(|error| self.create_spawn_error(&command, error))?;
        if !output.status.success() {
            let stderr = String::from_utf8_lossy(&output.stderr).trim().to_owned();
            return Err(AttemptError::NoSummary { status: output.status, stderr });
        }
        protocol::parse_test_names(&output.stdout).map_err(AttemptError::Protocol)
    }

    /// Fails if this machine refuses a layer of the guard, unless the user has chosen a runner command. It runs no seed.
    pub fn check_guard_layers(&self) -> Result<(), AttemptError> {
        static HAS_ALL_LAYERS: OnceLock<()> = OnceLock::new();
        // No test has the empty name. The first seed reports any other error, and can be retried.
        if self.runner.is_none()
            && HAS_ALL_LAYERS.get().is_none()
            && let Ok(execution) = self.execute(&RunRequest::new(RunSpec::default()), &Cancellation::new())
        {
            self.require_layers(execution)?;
            HAS_ALL_LAYERS.get_or_init(|| ());
        }
        Ok(())
    }

    fn require_layers(&self, execution: Execution) -> Result<Execution, AttemptError> {
        if self.runner.is_none() && !execution.missing_layers.is_empty() {
            return Err(AttemptError::RefusedLayers(execution.missing_layers));
        }
        Ok(execution)
    }

    /// Like [`execute`](Self::execute), for an execution that decides a verdict and so needs every layer of the guard.
    ///
    /// A request for several shards without an assignment gets one from a probe.
    pub fn execute_seed(&self, request: &RunRequest, cancellation: &Cancellation) -> Result<Execution, AttemptError> {
        self.check_guard_layers()?;
        let RunRequest { spec, hang_timeout, .. } = request;
        if spec.shard_count.is_one() {
            return self.require_layers(self.execute_streaming(request, cancellation, |_| {})?);
        }
        if spec.shard_assignment.is_some() {
            return self.execute_shards(request.clone(), cancellation);
        }
        // Without faults, the probe is the same for a generator, its saved schedule and every branch.
        let probe_spec =
            RunSpec { schedule: Some(FaultSchedule::default()), branch: None, is_probe: true, ..spec.clone() };
        let probe = RunRequest { hang_timeout: *hang_timeout, ..RunRequest::new(probe_spec) };
        let Execution { shard_assignment, wall_time, .. } = self.execute(&probe, cancellation)?;
        let spec = RunSpec { shard_assignment: shard_assignment.clone(), ..spec.clone() };
        let execution = self.execute_shards(RunRequest { spec, ..request.clone() }, cancellation)?;
        Ok(Execution { shard_assignment, wall_time: wall_time + execution.wall_time, ..execution })
    }

    /// Lets the shards predict the end of the run, and repeats the execution if they were wrong.
    fn execute_shards(&self, mut request: RunRequest, cancellation: &Cancellation) -> Result<Execution, AttemptError> {
        request.capture.predicts_end = true;
        let mut execution = self.execute(&request, cancellation)?;
        if matches!(&execution.summary.result, RunResult::UsageError(text) if text == RunResult::MISPREDICTED_END_MESSAGE)
        {
            request.capture.predicts_end = false;
            let repetition = self.execute(&request, cancellation)?;
            execution = Execution { wall_time: execution.wall_time + repetition.wall_time, ..repetition };
        }
        self.require_layers(execution)
    }

    /// Executes `request` in a fresh process.
    pub fn execute(&self, request: &RunRequest, cancellation: &Cancellation) -> Result<Execution, AttemptError> {
        self.execute_from_start(request, cancellation, |_| {})
    }

    /// Like [`execute`](Self::execute), and passes each frame before the summary to `on_frame`.
    /// A slow callback blocks the run, so memory use is bounded.
    pub fn execute_streaming(
        &self,
        request: &RunRequest,
        cancellation: &Cancellation,
        mut on_frame: impl FnMut(&Frame<'_>),
    ) -> Result<Execution, AttemptError> {
        let start_time = Instant::now();
        match self
            .prefix_cache
            .as_ref()
            .and_then(|cache| cache.execute_request(self, request, cancellation, &mut on_frame))
        {
            Some(ending) => self.finish_execution(request, ending?, start_time),
            None => self.execute_from_start(request, cancellation, on_frame),
        }
    }

    fn execute_from_start(
        &self,
        request: &RunRequest,
        cancellation: &Cancellation,
        mut on_frame: impl FnMut(&Frame<'_>),
    ) -> Result<Execution, AttemptError> {
        self.execute_input(request, &encode_request(request)?, cancellation, &mut on_frame, None)
    }

    /// `input` is the encoding of `request`. See `read_buffered_frames` for `encoded_pass`.
    fn execute_input(
        &self,
        request: &RunRequest,
        input: &[u8],
        cancellation: &Cancellation,
        on_frame: &mut dyn FnMut(&Frame<'_>),
        mut encoded_pass: Option<&mut Vec<u8>>,
    ) -> Result<Execution, AttemptError> {
        let convert_error =
            |error| if cancellation.is_cancelled() { AttemptError::Cancelled } else { AttemptError::Protocol(error) };
        let start_time = Instant::now();
        let (shard_count, mut new_group) = (request.spec.shard_count, None);
        let pool = self.fork_servers.as_ref().filter(|_| self.runner.is_none() && shard_count.is_one());
        let mut server = pool.and_then(|pool| pool.take_server(|| self.start_fork_server(cancellation)));
        let is_fork = server.is_some();
        let group = match &mut server {
            Some(server) => &mut server.group,
            None => {
                let mut command = self.create_command(protocol::RUN_ARGUMENT)?;
                let group = ChildGroup::spawn(&mut command, false);
                new_group.insert(group.map_err(|error| self.create_spawn_error(&command, error))?)
            }
        };
        let mut child =
            SupervisedChild::new(group, input, shard_count, cancellation, &self.run_timeout).map_err(convert_error)?;
        let has_short_output = request.capture.omits_pass_excerpt || request.capture.expected_pass_hash.is_some();
        let capacity = if has_short_output { SHORT_READ_BUFFER_BYTES } else { READ_BUFFER_BYTES };
        let mut reader = BufReader::with_capacity(capacity, &mut child);
        let preamble = if is_fork { Ok(()) } else { protocol::read_preamble(&mut reader) };
        let output = match preamble.and_then(|()| read_buffered_frames(reader, on_frame, encoded_pass.as_deref_mut())) {
            result if child.has_timed_out() => {
                let summary =
                    if let Ok(Ending::Summary(execution)) = &result { Some(&execution.summary) } else { None };
                let summary = summary.filter(|_| encoded_pass.is_none_or(|bytes| bytes.is_empty()));
                return Err(AttemptError::RunTimeout(describe_timed_out_run(self.run_timeout.get_duration(), summary)));
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
            Ok(ending) if is_fork => {
                pool.into_iter().zip(server).for_each(|(pool, server)| pool.return_server(server));
                return self.finish_execution(request, ending, start_time);
            }
            result => Some(result.map_err(convert_error)?),
        };
        let (status, stderr) = child.wait_for_exit().map_err(convert_error)?;
        if output.is_none() && stderr.contains("invalid request: unknown frame tag") {
            if request.spec.shard_count.is_one() {
                return Err(AttemptError::UnsupportedBranch);
            }
            let message = "the build's version of relaysim has no shards; upgrade the relaysim crate, or omit --shards";
            return Ok(Execution::new(RunSummary::from_usage_error(message.into())));
        }
        self.finish_execution(request, output.ok_or(AttemptError::NoSummary { status, stderr })?, start_time)
    }

    /// Returns `None` for an older or a foreign build, and after an error that a new process then reports.
    fn start_fork_server(&self, cancellation: &Cancellation) -> Option<ForkServer> {
        let mut command = self.create_command(protocol::FORK_SERVER_ARGUMENT).ok()?;
        self.launcher.get().filter(|launcher| launcher.foreign_architecture.is_none())?;
        let mut group = ChildGroup::spawn(&mut command, true).ok()?;
        let child = SupervisedChild::new(&mut group, &[], Default::default(), cancellation, &self.run_timeout).ok()?;
        protocol::read_preamble(&mut BufReader::new(child)).ok()?;
        Some(ForkServer { group, _launcher: self.launcher.clone() })
    }

    /// Like [`execute_streaming`](Self::execute_streaming), from the latest snapshot that precedes `output`, if any.
    /// The frames and the log tail then lack everything before that snapshot.
    pub fn execute_suffix(
        &self,
        request: &RunRequest,
        output: &RequiredOutput,
        cancellation: &Cancellation,
        mut on_frame: impl FnMut(&Frame<'_>),
    ) -> Result<Execution, AttemptError> {
        let start_time = Instant::now();
        match self.get_snapshot_client().and_then(|client| client.resume_run(request, output)) {
            Some(run) => {
                self.finish_execution(request, run.execute_request(request, cancellation, &mut on_frame)?, start_time)
            }
            None => self.execute_from_start(request, cancellation, on_frame),
        }
    }

    /// Starts a process without supervision, for a debugger that attaches to one of its shards.
    pub fn spawn_unsupervised_run(&self) -> io::Result<ResumedRun> {
        ResumedRun::spawn_process(self.create_command(protocol::PAUSABLE_RUN_ARGUMENT).map_err(io::Error::other)?)
    }

    pub(crate) fn spawn_pausable_run(&self, spec: &RunSpec) -> Result<ResumedRun, AttemptError> {
        if !spec.shard_count.is_one() {
            return Err(AttemptError::UnsupportedSnapshot("a run with several shards has no snapshots"));
        }
        let mut command = self.create_command(protocol::PAUSABLE_RUN_ARGUMENT)?;
        if self.runner.is_some() || self.launcher.get().is_some_and(|launcher| launcher.foreign_architecture.is_some())
        {
            return Err(AttemptError::UnsupportedSnapshot("a run under --runner or an emulator has no snapshots"));
        }
        // Without a request, a build that knows the argument reports another error.
        let output = spawn_with_retry(command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()))
            .and_then(|child| child.wait_with_output())
            .map_err(|error| self.create_spawn_error(&command, error))?;
        if String::from_utf8_lossy(&output.stderr).contains("unknown argument") {
            return Err(AttemptError::UnsupportedSnapshot("the build's version of relaysim has no snapshots"));
        }
        ResumedRun::spawn_process(command).map_err(AttemptError::Snapshot)
    }

    pub(crate) fn finish_execution(
        &self,
        request: &RunRequest,
        ending: Ending,
        start_time: Instant,
    ) -> Result<Execution, AttemptError> {
        let execution = ending.into_execution().map_err(AttemptError::Protocol)?;
        if is_interrupted(&execution.summary) {
            return Err(AttemptError::Interrupted);
        }
        let mut execution = Execution { wall_time: start_time.elapsed(), ..execution };
        let is_older_build = execution.summary.is_from_older_build();
        if let RunResult::Failed(failure) = &mut execution.summary.result {
            self.location_cache
                .identify_failure(&self.path, &request.spec.test, failure)
                .map_err(|error| AttemptError::UnreadableBuild { path: self.path.clone(), error })?;
            // The failures of an older build keep the causes that its stored verdicts have.
            failure.task_digest.take_if(|_| is_older_build);
            if failure.kind == relaysim_format::FailureKind::SharedState {
                let location = failure.location.as_ref().map_or(String::new(), |location| format!("{location}: "));
                let message = format!("{location}{}; {}", failure.message, failure.help.as_deref().unwrap_or_default());
                execution.summary.result = RunResult::UsageError(message);
            }
        }
        Ok(execution)
    }

    fn create_command(&self, argument: &str) -> Result<Command, AttemptError> {
        let launcher = match self.launcher.get() {
            Some(launcher) => launcher,
            None => Launcher::inspect_build(&self.path)
                .map(|launcher| self.launcher.get_or_init(|| launcher))
                .map_err(|error| AttemptError::Spawn { program: self.path.clone(), error })?,
        };
        let mut words: Vec<OsString> = match (&self.runner, launcher.foreign_architecture) {
            (Some(runner), _) => [&runner.program].into_iter().chain(&runner.arguments).map(Into::into).collect(),
            (None, Some(architecture)) => vec![format!("qemu-{architecture}").into(), "-cpu".into(), "max".into()],
            (None, None) => Vec::new(),
        };
        let has_wrapper = !words.is_empty();
        words.extend(launcher.list_loader_words());
        words.extend([self.path.clone().into(), argument.into()]);
        let mut command = Command::new(&words[0]);
        // A wrapper needs its own variables, such as PATH. The harness clears whatever reaches the run.
        if has_wrapper {
            remove_secret_variables(&mut command);
            // glibc reads this before the harness starts, and it can change the size of thread-local storage.
            command.env_remove("GLIBC_TUNABLES");
            let user_options = std::env::var("VALGRIND_OPTS").unwrap_or_default();
            command.env("VALGRIND_OPTS", format!("{VALGRIND_OPTIONS} {user_options}"));
        } else {
            command.env_clear();
        }
        command.args(&words[1..]);
        Ok(command)
    }

    fn create_spawn_error(&self, command: &Command, error: io::Error) -> AttemptError {
        match self.launcher.get().and_then(|launcher| launcher.foreign_architecture) {
            Some(architecture) if self.runner.is_none() && error.kind() == io::ErrorKind::NotFound => {
                AttemptError::MissingEmulator { architecture }
            }
            _ => AttemptError::Spawn { program: command.get_program().into(), error },
        }
    }
}

fn encode_request(request: &RunRequest) -> Result<Vec<u8>, AttemptError> {
    let mut input = Vec::new();
    protocol::write_request(&mut input, request).map(|()| input).map_err(AttemptError::Protocol)
}

/// Keeps `command` from inheriting the credentials of a farm, its ledger or its store.
pub fn remove_secret_variables(command: &mut Command) {
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        let is_farm_secret = text.starts_with("RELAYSIM_")
            && ["_TOKEN", "_URL", "_PASSWORD"].iter().any(|suffix| text.ends_with(suffix));
        if is_farm_secret || text.starts_with("AWS_") || text == "PGPASSWORD" {
            command.env_remove(&name);
        }
    }
}
