//! `cargo xtask test-ecosystem` and `test-crates`: the examples of third-party crates, which take long to compile.

use std::env;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Context, Result, ensure};
use serde_json::{Deserializer, Value};

use self::Check::{Fails, HasOneHash, Passes, RunsNatively};
use crate::cargo;
use crate::process::{capture_stdout, run_command};
use crate::shard_comparison::Comparison;

/// A check of the example in the first field.
enum Check {
    /// Every seed passes.
    Passes(&'static str),
    /// With these seeds and further arguments, every shard count gives the same result.
    HasOneHash(&'static str, &'static str),
    /// The named test target passes without the simulator.
    RunsNatively(&'static str, &'static str),
    /// With these seeds and further arguments, a planted bug or one of a third-party crate fails with this message.
    Fails(&'static str, &'static str, &'static str),
}

/// The groups run concurrently. The examples of each have similar dependencies, and share a target directory.
const GROUPS: &[(&str, &[Check])] = &[
    (
        "farm",
        &[
            Passes("../tests/farm-simulation"),
            Fails("../tests/farm-simulation", "0..32 --parameter=planted_bug=true", "the farm broke the promise"),
        ],
    ),
    ("media", &[Passes("quic-relay"), Passes("turn-relay")]),
    (
        "redis",
        &[
            Passes("stream-leases"),
            Fails(
                "stream-leases",
                "0..100 one_edge_publishes --parameter=planted_bug=true",
                r#""two edges publish the stream""#,
            ),
            Fails(
                "stream-leases",
                "0 restart_keeps_what_was_saved --parameter=sends_script=true",
                "the Redis server does not simulate the command EVAL",
            ),
        ],
    ),
    (
        "quinn",
        &[
            Passes("../benchmarks/programs"),
            HasOneHash("../benchmarks/programs", "0"),
            HasOneHash("../benchmarks/programs", "1 --parameter=corrupt=true"),
            Passes("quinn-mtu-panic/fixed"),
            Fails("quinn-mtu-panic", "0..1000", "ACKs are delivered in order"),
            Fails("hyper-keepalive", "0..16", "no keepalive timeout within 8 s"),
        ],
    ),
    (
        "processes",
        &[
            Passes("deployed-relay"),
            Fails(
                "deployed-relay",
                "0..150 frames_increase_under_faults --parameter=planted_bug=true",
                "an epoch was reused",
            ),
            RunsNatively("deployed-relay", "loopback"),
            Passes("process-state"),
            RunsNatively("process-state", "real"),
        ],
    ),
    ("services", &[Passes("control-plane"), Fails("compatibility", "0..1000", "the SRT handshake failed: timed out")]),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The seeds of each passing example. Each seed runs twice
    #[arg(long, default_value = "0..16")]
    seeds: String,
}

pub fn run_examples(arguments: &Arguments, deletes_builds: bool) -> Result<()> {
    let cli_path = cargo::build_cli()?.with_file_name("relaysim");
    let run_group = |&(name, checks): &(&str, &[Check])| {
        let runner =
            Runner { cli_path: &cli_path, target_directory: get_target_directory().join("ecosystem").join(name) };
        checks.iter().try_for_each(|check| runner.run_check(check, &arguments.seeds))?;
        if deletes_builds {
            fs::remove_dir_all(&runner.target_directory)?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(GROUPS.iter().map(|group| scope.spawn(move || run_group(group))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("the thread panicked"))
    })
}

/// Compiling takes far longer than the runs, so the published crates are not optimized.
pub fn run_published_crates(feature: &str, arguments: &Arguments) -> Result<()> {
    let cli_path = cargo::build_cli()?.with_file_name("relaysim");
    let runner = Runner { cli_path: &cli_path, target_directory: get_target_directory().join("published-crates") };
    let mut command = runner.create_campaign_command("published-crates", &arguments.seeds);
    if feature == "extended" {
        // The frames of an unoptimized TCP send overflow the stack of a coroutine of may.
        command.arg("--config=profile.relaysim.package.relaysim-core.opt-level=1");
    }
    run_command(cargo::minimize_build_time(&mut command, 0).args(["--features", feature]))
}

fn get_target_directory() -> PathBuf {
    env::var_os("CARGO_TARGET_DIR").map_or(cargo::get_repository_root().join("target"), PathBuf::from)
}

struct Runner<'a> {
    cli_path: &'a Path,
    target_directory: PathBuf,
}

impl Runner<'_> {
    fn run_check(&self, check: &Check, seeds: &str) -> Result<()> {
        match *check {
            Passes(example) => run_command(&mut self.create_campaign_command(example, seeds)),
            HasOneHash(example, arguments) => {
                let comparison = Comparison { cli_path: self.cli_path, shard_counts: &[8, 1, 2, 3], job_count: 2 };
                comparison.compare_campaign(&mut self.create_run_command(example, arguments))
            }
            RunsNatively(example, test) => {
                let mut command = cargo::create_command(&format!("examples/{example}"));
                cargo::minimize_build_time(&mut command, 1).env("CARGO_TARGET_DIR", &self.target_directory);
                run_command(command.args(["test", "--workspace", "--test", test]))
            }
            Fails(example, arguments, expected_message) => {
                self.check_known_failure(example, arguments, expected_message)
            }
        }
    }

    /// As [`Self::create_run_command`], and each seed runs twice.
    fn create_campaign_command(&self, example: &str, arguments: &str) -> Command {
        let mut command = self.create_run_command(example, arguments);
        command.args(["--fresh", "--verify=all"]);
        command
    }

    /// `arguments` starts with the seeds.
    fn create_run_command(&self, example: &str, arguments: &str) -> Command {
        let root = cargo::get_repository_root();
        let mut command = Command::new(self.cli_path);
        command.current_dir(root.join("examples").join(example)).env("CARGO_TARGET_DIR", &self.target_directory);
        // No check needs a backtrace, and line tables take a seventh of the CPU time.
        cargo::minimize_build_time(&mut command, 1).env("CARGO_PROFILE_RELAYSIM_DEBUG", "false");
        command.args(["run", "--test=sim", "--seeds"]).args(arguments.split(' '));
        command
    }

    /// The campaign must find only failures that start with `expected_message`, and its first bundle must replay.
    fn check_known_failure(&self, example: &str, arguments: &str, expected_message: &str) -> Result<()> {
        let mut command = self.create_campaign_command(example, arguments);
        let output = command.arg("--message-format=json").stderr(Stdio::inherit()).output()?;
        ensure!(output.status.code() == Some(1), "{example} ended with {}, expected exit code 1", output.status);
        let mut failures: Vec<Value> =
            Deserializer::from_slice(&output.stdout).into_iter().collect::<Result<_, _>>()?;
        failures.retain(|line| line["type"] == "verdict" && line["status"] == "failed");
        for failure in &failures {
            let is_expected = failure["message"].as_str().is_some_and(|message| message.starts_with(expected_message));
            ensure!(is_expected, "{example} has an unexpected failure: {failure}");
        }
        let bundle_path = failures.first().and_then(|failure| failure["bundle"].as_str());
        let bundle_path = bundle_path.with_context(|| format!("{example} saved no bundle"))?;
        capture_stdout(Command::new(self.cli_path).args(["replay", bundle_path]))?;
        println!("{example}: {} seeds failed with {expected_message:?}, and the first one replayed", failures.len());
        Ok(())
    }
}
