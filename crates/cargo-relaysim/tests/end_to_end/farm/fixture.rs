//! The processes of a farm, and the one build that all farm tests submit.

use super::postgresql::find_free_port;
use crate::fixture::{CommandOutput, Project, create_temporary_directory, run_command};
use relaysim_shared_fixture::share_fixture;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use tempfile::{NamedTempFile, TempDir};

pub const TOKEN: &str = "secret-of-the-test";
/// The options of the campaign that [`assert_reference_verdicts`] expects.
pub const REFERENCE_OPTIONS: [&str; 2] = ["--seeds=0..200", "--parameter=failure_period=50"];
/// Names a JSON file with the [`REFERENCE`] of the parent process.
pub const REFERENCE_PATH_VARIABLE: &str = "RELAYSIM_TEST_REFERENCE_PATH";

/// The archived build, and the verdicts of a local campaign with [`REFERENCE_OPTIONS`].
pub static REFERENCE: LazyLock<(PathBuf, Vec<Value>)> =
    LazyLock::new(|| match std::env::var_os(REFERENCE_PATH_VARIABLE) {
        Some(path) => serde_json::from_slice(&fs::read(path).unwrap()).unwrap(),
        None => share_fixture!("farm", run_reference_campaign),
    });

fn run_reference_campaign() -> (PathBuf, Vec<Value>) {
    let project = Project::new("farm");
    project.write_file("tests/sim.rs", include_str!("../sources/farm_test.rs"));
    let verdicts = project.run_campaign(&REFERENCE_OPTIONS).assert_exit_code(1).parse_verdicts();
    let build =
        fs::read(project.root.join(".relaysim/builds").join(verdicts[0]["build_id"].as_str().unwrap())).unwrap();
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("farm-build");
    relaysim_runner::write_durably(&path, &build).unwrap();
    relaysim_runner::verify_build(&path, relaysim_format::BuildId::compute(&build)).unwrap();
    (path, verdicts)
}

/// Asserts that each seed has one verdict, with the status and hash of the local campaign. Returns the verdicts.
#[track_caller]
pub fn assert_reference_verdicts(output: CommandOutput) -> Vec<Value> {
    let verdicts = output.assert_exit_code(1).parse_verdicts();
    let select_fields = |verdict: &Value| ["seed", "status", "trace_hash"].map(|field| verdict[field].clone());
    assert_eq!(
        Vec::from_iter(verdicts.iter().map(select_fields)),
        Vec::from_iter(REFERENCE.1.iter().map(select_fields))
    );
    verdicts
}

/// Returns the JSON of a request of worker `a` that asks for no seed.
pub fn format_exchange(is_exiting: bool) -> String {
    let mut request = relaysim_campaign::protocol::ExchangeRequest { is_exiting, ..Default::default() };
    request.worker.name = "a".into();
    serde_json::to_string(&relaysim_farm::api::VersionedRequest::new(request)).unwrap()
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_mins(5);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after 5 minutes");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A process with captured output. Dropping it kills the process.
pub struct Process {
    child: Child,
    output_files: [NamedTempFile; 2],
}

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        let output_files = [(); 2].map(|()| NamedTempFile::new().unwrap());
        command.stdout(output_files[0].reopen().unwrap()).stderr(output_files[1].reopen().unwrap());
        Self { child: command.spawn().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}")), output_files }
    }

    pub fn read_output(&self) -> [String; 2] {
        self.output_files.each_ref().map(|file| String::from_utf8_lossy(&fs::read(file).unwrap()).into_owned())
    }

    #[track_caller]
    pub fn wait_for_text(&self, expected: &str) {
        wait_until(|| self.read_output().concat().contains(expected));
    }

    pub fn read_peak_memory_bytes(&self) -> u64 {
        self.read_memory_bytes("VmHWM")
    }

    /// Returns the field `name` of the process's status file.
    pub fn read_memory_bytes(&self, name: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap();
        let field = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')?.strip_suffix("kB"));
        field.unwrap().trim().parse::<u64>().unwrap() << 10
    }

    pub fn is_stopped(&self) -> bool {
        fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap().contains("State:\tT")
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    #[track_caller]
    pub fn wait_for_exit(mut self) -> CommandOutput {
        wait_until(|| self.child.try_wait().unwrap().is_some());
        let [stdout, stderr] = self.read_output();
        CommandOutput { exit_code: self.child.wait().unwrap().code(), stdout, stderr }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            let [_, stderr] = self.read_output();
            let tail = &stderr[stderr.ceil_char_boundary(stderr.len().saturating_sub(4000))..];
            eprintln!("standard error of process {}:\n{tail}", self.child.id());
        }
    }
}

/// The addresses and the working directory of a farm.
pub struct Farm {
    pub directory: TempDir,
    pub addresses: Vec<String>,
    /// The build that campaigns submit.
    pub executable_path: PathBuf,
    pub scheme: &'static str,
    pub variables: Vec<(&'static str, String)>,
}

impl Farm {
    pub fn new(coordinator_count: usize) -> Self {
        let executable_path = REFERENCE.0.clone();
        let addresses = (0..coordinator_count).map(|_| format!("127.0.0.1:{}", find_free_port())).collect();
        let variables = vec![("RELAYSIM_TOKEN", TOKEN.to_owned())];
        Self { directory: create_temporary_directory(), addresses, executable_path, scheme: "http", variables }
    }

    /// Lets its campaigns request diagnoses, as they do outside of tests.
    pub fn with_diagnosis(mut self) -> Self {
        self.variables.push(("RELAYSIM_NO_DIAGNOSIS", "0".into()));
        self
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    fn format_urls(&self) -> String {
        Vec::from_iter(self.addresses.iter().map(|address| format!("{}://{address}", self.scheme))).join(",")
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_relaysim"));
        command.args(arguments).current_dir(&self.directory).env_clear().env("PATH", std::env::var_os("PATH").unwrap());
        command.envs(["XDG_CACHE_HOME", "TMPDIR"].map(|name| (name, self.directory.path())));
        // The runs of a diagnosis would reach the runners with which tests count and change executions.
        command.env("RELAYSIM_NO_DIAGNOSIS", "1");
        command.env("RELAYSIM_FARM", self.format_urls()).envs(self.variables.clone());
        command
    }

    pub fn run_relaysim(&self, arguments: &[&str]) -> CommandOutput {
        Process::spawn(&mut self.create_command(arguments)).wait_for_exit()
    }

    /// Starts `relaysim farm ARGUMENTS` at the address with `index`.
    pub fn start_server(&self, index: usize, arguments: &[&str]) -> Process {
        let mut command = self.create_command(&["farm"]);
        let mut process = Process::spawn(command.args(arguments).args(["--listen", &self.addresses[index]]));
        wait_until(|| {
            assert_eq!(process.child.try_wait().unwrap(), None);
            process.read_output()[0].contains("Listening on")
        });
        process
    }

    /// Returns a `--runner` option that executes the shell `statement` before it runs `$seed`. The statement can set
    /// `mode`, which then replaces the value `pass` of that parameter.
    pub fn create_runner(&self, name: &str, statement: &str) -> String {
        let script = format!(
            r#"cat > request-$$
            seed=$(sed -n 's/.*"seed":\([0-9]*\).*/\1/p' request-$$)
            {statement}
            [ -z "$mode" ] || sed -i 's/"mode":"pass"/"mode":"'$mode'"/' request-$$
            exec "$@" < request-$$"#
        );
        fs::write(self.get_path(&format!("{name}.sh")), script).unwrap();
        format!("--runner=sh {name}.sh")
    }

    /// Starts a worker with [`Self::create_runner`].
    pub fn start_worker(&self, name: &str, statement: &str) -> Process {
        let runner_option = self.create_runner(name, statement);
        let process =
            Process::spawn(&mut self.create_command(&["farm", "worker", "--jobs=1", "--name", name, &runner_option]));
        wait_until(|| self.send_request(TOKEN, "GET /api/workers", &[]).1.contains(&format!("{name:?}")));
        process
    }

    pub fn start_campaign(&self, options: &[&str]) -> Process {
        let mut command = self.create_command(&["run", "--message-format=json", "--farm", &self.format_urls()]);
        Process::spawn(command.arg("--executable").arg(&self.executable_path).args(options))
    }

    pub fn run_campaign(&self, options: &[&str]) -> CommandOutput {
        self.start_campaign(options).wait_for_exit()
    }

    pub fn list_campaigns(&self) -> Vec<Value> {
        let output = self.run_relaysim(&["farm", "list", "--message-format=json"]).assert_exit_code(0);
        output.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn assert_failures_replay(&self, verdicts: &[Value]) {
        let urls = Vec::from_iter(verdicts.iter().filter_map(|verdict| verdict["bundle"].as_str()));
        assert!(!urls.is_empty());
        for url in urls {
            self.run_relaysim(&["replay", url]).assert_exit_code(0).assert_contains("is unlucky");
        }
    }

    /// Sends `METHOD PATH` to the last coordinator. Returns the status, or 0 without a response, and the body.
    pub fn send_request(&self, token: &str, request_line: &str, curl_options: &[&str]) -> (u16, String) {
        let (method, path) = request_line.split_once(' ').unwrap();
        let mut command = Command::new("curl");
        command
            .args(["--silent", "--path-as-is", "--write-out", "%{http_code}", "--request", method])
            .args(curl_options);
        command.args(["--header", &format!("Authorization: Bearer {token}")]).current_dir(&self.directory);
        let mut body = run_command(command.arg(format!("http://{}{path}", self.addresses.last().unwrap()))).stdout;
        (body.split_off(body.len() - 3).parse().unwrap(), body)
    }
}
