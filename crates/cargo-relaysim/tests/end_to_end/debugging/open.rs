use super::{RECORDING, read_trace, run_subcommand};
use relaysim_format::protocol::Frame;
use relaysim_format::{Branch, RunRequest, RunSpec};
use relaysim_runner::{Cancellation, open_build, read_bundle};
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::NamedTempFile;

/// A `relaysim open` that has printed `ready`. Dropping it sends `SIGKILL`.
pub(super) struct OpenProcess {
    child: Child,
    stderr: NamedTempFile,
    ready_line: String,
}

impl OpenProcess {
    pub(super) fn start(bundle: &str, arguments: &[&str]) -> Self {
        let (stderr, mut command) = (NamedTempFile::new().unwrap(), Command::new(env!("CARGO_BIN_EXE_relaysim")));
        command.args(["open", bundle]).args(arguments).stdout(Stdio::piped()).stderr(stderr.reopen().unwrap());
        let mut process = Self { child: command.spawn().unwrap(), stderr, ready_line: String::new() };
        BufReader::new(process.child.stdout.take().unwrap()).read_line(&mut process.ready_line).unwrap();
        assert!(process.ready_line.starts_with("ready"), "{}", fs::read_to_string(&process.stderr).unwrap());
        process
    }

    /// Returns the virtual time, in seconds, of each snapshot that a command has used.
    pub(super) fn list_resumption_times(&self) -> Vec<f64> {
        let parse_line = |line: &str| line.strip_prefix("Resumed from ")?.strip_suffix('s')?.parse().ok();
        fs::read_to_string(&self.stderr).unwrap().lines().filter_map(parse_line).collect()
    }

    fn list_children(&self) -> Vec<String> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.child.id())).unwrap();
        let children =
            String::from_iter(threads.flat_map(|thread| fs::read_to_string(thread?.path().join("children"))));
        children.split_whitespace().map(String::from).collect()
    }
}

impl Drop for OpenProcess {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
    }
}

#[test]
fn commands_give_the_same_output_from_snapshots() {
    let bundle = &RECORDING.long_lived_bundles[0];
    // The command, a part of its output, and the virtual seconds of its snapshot.
    let cases = [
        ("trace --since=12s --until=13s --payloads", "request 125", 11.0..12.0),
        ("trace --since=12s --until=13s --host=sleeper", "timer", 11.0..12.0),
        ("trace --since=12s --until=13s --host=server --format=pcapng", "request", 11.0..12.0),
        ("trace --since=12s --until=13s --log=debug", "session{id=7}: ", 11.0..12.0),
        ("trace --since=12s --until=13s --log=trace --host=sleeper", "from_set_up: ", 11.0..12.0),
        ("trace --since=8s --until=9s --host=server", "delivery", 7.0..8.0),
        // The packets that were held since 3 s arrive in this window.
        ("trace --since=9.5s --until=10.5s --payload-contains=756e72656c", "drop", 2.0..3.0),
        ("tasks --at-time=12s", "last polled at 0.000s", 11.0..12.1),
        ("tasks", "waits for the end of its current poll", 17.0..17.5),
        ("replay --since=12s", "first timer expired", 11.0..12.0),
        ("replay --quiet", "replay matched the record", 17.0..17.5),
        ("explain --log=debug", "from_set_up: ", 0.0..0.0),
        ("explain --log=debug --steps=1", "sleeper", 11.0..12.5),
        ("explain --last=2s", "sleeper", 14.5..15.5),
        ("explain --format=json", "sleeper", 0.0..0.0),
    ];
    let run_case = |line: &str| {
        let words = Vec::from_iter(line.split(' '));
        run_subcommand(words[0], bundle, &words[1..]).assert_exit_code(0)
    };
    let expected_outputs = cases.each_ref().map(|(line, text, _)| run_case(line).assert_contains(text));
    let process = OpenProcess::start(bundle, &[]);
    for ((line, _, snapshot_times), expected) in cases.iter().zip(expected_outputs) {
        let earlier_count = process.list_resumption_times().len();
        let output = run_case(line);
        assert_eq!((output.stdout, output.stderr), (expected.stdout, expected.stderr), "{line}");
        let time = process.list_resumption_times().get(earlier_count).copied();
        assert!(time.map_or(snapshot_times.is_empty(), |time| snapshot_times.contains(&time)), "{line}: {time:?}");
    }
    run_subcommand("open", bundle, &[]).assert_exit_code(2).assert_contains("another process has it open");
}

#[test]
fn snapshots_are_private_and_end_with_their_owner() {
    let bundle = &RECORDING.long_lived_bundles[1];
    let process = OpenProcess::start(bundle, &[]);
    let directory = format!("/tmp/relaysim-open-{}", rustix::process::geteuid().as_raw());
    assert_eq!(fs::metadata(directory).unwrap().mode() & 0o777, 0o700);
    let children = process.list_children();
    assert!(children.len() > 16 && process.ready_line.contains(&format!(" {} snapshots", children.len())));

    drop(process);
    let deadline = Instant::now() + Duration::from_secs(120);
    // A zombie has no executable.
    while children.iter().any(|id| fs::read_link(format!("/proc/{id}/exe")).is_ok()) {
        assert!(Instant::now() < deadline, "one of the processes {children:?} outlived `relaysim open`");
        std::thread::sleep(Duration::from_millis(10));
    }
    run_subcommand("replay", bundle, &["--quiet"]).assert_exit_code(0);

    for (argument, expected) in [("--memory=1KiB", " 0 snapshots"), ("--runner=env", "has no snapshots")] {
        let process = OpenProcess::start(bundle, &[argument]);
        assert!(process.ready_line.contains(expected) && process.list_children().is_empty(), "{}", process.ready_line);
        run_subcommand("replay", bundle, &["--quiet"]).assert_exit_code(0);
    }
}

#[test]
fn variants_share_a_prefix_and_equal_runs_from_the_start() {
    let check_variants = |path: &str, create_spec: &dyn Fn(RunSpec, u64) -> RunSpec| {
        let bundle = read_bundle(path.as_ref()).unwrap();
        let executable = open_build(path.as_ref(), bundle.build_id).unwrap().with_shared_prefixes();
        let mut hashes = Vec::new();
        for index in 0..4 {
            let spec = RunSpec { schedule: Some(bundle.summary.schedule.clone()), ..bundle.spec.clone() };
            let (mut request, mut has_prefix) = (RunRequest::new(create_spec(spec, index)), false);
            request.capture.checkpoints = true;
            let execution = executable.execute_streaming(&request, &Cancellation::new(), |frame| {
                has_prefix |= matches!(frame, Frame::Checkpoint(checkpoint) if checkpoint.event_count == 128);
            });
            let (actual, expected) = (execution.unwrap(), executable.execute(&request, &Cancellation::new()).unwrap());
            assert!(!hashes.contains(&actual.summary.trace_hash) && (index < 2 || !has_prefix), "variant {index}");
            hashes.push(actual.summary.trace_hash);
            assert!((actual.summary, actual.log_tail) == (expected.summary, expected.log_tail), "variant {index}");
        }
    };
    // The snapshot precedes the branch by 250 ms, and must follow the checkpoint, whose time depends on the losses.
    let time_ns = read_trace(&RECORDING.traffic_bundle, &[])[128]["time_ns"].as_u64().unwrap() + 260_000_000;
    check_variants(&RECORDING.traffic_bundle, &|spec, seed| RunSpec { branch: Some(Branch { time_ns, seed }), ..spec });
    check_variants(&RECORDING.counter_bundle, &|mut spec, index| {
        spec.schedule.as_mut().unwrap().faults.remove(4 + index as usize);
        spec
    });
}
