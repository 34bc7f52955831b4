use relaysim_build::BuildOptions;
use relaysim_format::{RunRequest, RunSpec};
use relaysim_runner::{Cancellation, Executable, Execution};
use relaysim_shared_fixture::share_fixture;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

pub static EXECUTABLE: LazyLock<Executable> =
    LazyLock::new(|| Executable::new(share_fixture!("harness", build_executable)));

fn build_executable() -> PathBuf {
    let options = BuildOptions {
        manifest_path: Some(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/harness/Cargo.toml")),
        target_directory: Some(env!("CARGO_TARGET_TMPDIR").into()),
        release: true,
        ..BuildOptions::default()
    };
    let build = relaysim_build::build_tests(&options).unwrap();
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("harness-fixture");
    relaysim_runner::archive_build(&build.executables[0].path, &path).unwrap().1
}

pub fn create_request(test: &str) -> RunRequest {
    RunRequest::new(RunSpec { test: test.into(), seed: u64::MAX, ..RunSpec::default() })
}

pub fn create_action_request(action: &str) -> RunRequest {
    create_request_with("client_action", &[("action", action)])
}

pub fn create_request_with(test: &str, parameters: &[(&str, &str)]) -> RunRequest {
    let mut request = create_request(test);
    request.spec.parameters.extend(parameters.iter().map(|&(name, value)| (name.into(), value.into())));
    request
}

pub fn execute_request(request: &RunRequest) -> Execution {
    EXECUTABLE.execute(request, &Cancellation::new()).unwrap()
}

/// Returns the location of the fixture's match arm for `action`.
pub fn find_action_location(action: &str) -> String {
    let mut lines = include_str!("../fixtures/harness/tests/sim.rs").lines();
    format!("tests/sim.rs:{}", lines.position(|line| line.contains(&format!("{action:?} =>"))).unwrap() + 1)
}
