//! `cargo xtask compare-shards`: checks that the schedule of a sharded run gives one result for every shard count.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use crate::cargo;

/// The default workspaces, each with further arguments of `relaysim run`.
const CAMPAIGNS: &[(&str, &str)] = &[
    ("examples/relay-chain", ""),
    ("examples/relay-chain", "--parameter=all_faults=true"),
    ("examples/relay-chain", "--parameter=bug=true"),
    ("examples/relay-systems", ""),
    ("examples/relay-systems", "--package=udp-system --parameter=bug=stale_table_reply"),
    ("examples/relay-systems", "--package=tcp-system --parameter=bug=negative_latency"),
    ("examples/tcp-relay", ""),
    ("benchmarks/programs", "--test=sim"),
    ("benchmarks/programs", "--test=sim --parameter=corrupt=true"),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The seeds of each test
    #[arg(long, default_value = "0..100")]
    seeds: String,
    /// The first count generates the faults, and the others run its saved schedule
    #[arg(long = "shards", value_delimiter = ',', default_value = "8,1,2,3")]
    shard_counts: Vec<usize>,
    /// The number of concurrent runs [default: a quarter of the cores]
    #[arg(long = "jobs", short)]
    job_count: Option<NonZeroUsize>,
    /// The CLI [default: a new build of it]
    #[arg(long = "cli")]
    cli_path: Option<PathBuf>,
    /// The workspace whose tests run [default: the examples and the benchmark programs]
    workspace: Option<PathBuf>,
    /// Further arguments of `relaysim run`, such as `--release --parameter=size=full`
    #[arg(last = true)]
    run_arguments: Vec<String>,
}

/// A line of `--message-format json`.
#[derive(Deserialize)]
struct Verdict {
    test: String,
    seed: u64,
    build_id: String,
    bundle: Option<PathBuf>,
    #[serde(flatten)]
    outcome: Outcome,
}

#[derive(Debug, Deserialize, PartialEq)]
struct Outcome {
    kind: Option<String>,
    cause_id: Option<String>,
    trace_hash: String,
    end_time_ns: u64,
    #[serde(default)]
    unfired_fault_count: u64,
}

pub fn compare_workspaces(arguments: &Arguments) -> Result<()> {
    let cli_path = match &arguments.cli_path {
        Some(path) => std::path::absolute(path)?,
        None => cargo::build_cli()?.with_file_name("relaysim"),
    };
    let job_count = arguments.job_count.map_or(thread::available_parallelism()?.get().div_ceil(4), NonZeroUsize::get);
    let comparison = Comparison { cli_path: &cli_path, shard_counts: &arguments.shard_counts, job_count };
    let campaigns = match &arguments.workspace {
        Some(workspace) => vec![(workspace.clone(), "")],
        None => CAMPAIGNS.iter().map(|&(path, options)| (cargo::get_repository_root().join(path), options)).collect(),
    };
    let results = Vec::from_iter(campaigns.into_iter().map(|(workspace, options)| {
        let mut command = Command::new(&cli_path);
        command.current_dir(workspace).args(["run", "--seeds", &arguments.seeds]);
        comparison.compare_campaign(command.args(options.split_whitespace()).args(&arguments.run_arguments))
    }));
    results.into_iter().collect()
}

pub struct Comparison<'a> {
    pub cli_path: &'a Path,
    pub shard_counts: &'a [usize],
    pub job_count: usize,
}

impl Comparison<'_> {
    /// Runs the `relaysim run` of `command` with the first shard count, and each of its seeds with the others.
    pub fn compare_campaign(&self, command: &mut Command) -> Result<()> {
        let &[first_count, ref other_counts @ ..] = self.shard_counts else { bail!("--shards is empty") };
        ensure!(!other_counts.is_empty(), "--shards needs at least two counts");
        let directory = tempfile::tempdir_in(cargo::get_repository_root().join("target"))?;
        let parameters = list_parameters(command);
        command.args(["--save-bundles", &format!("--jobs={}", self.job_count)]).stderr(Stdio::inherit());
        let verdicts = read_verdicts(command, first_count, directory.path())?;
        let (remaining_verdicts, difference_count) = (Mutex::new(verdicts.iter()), Mutex::new(0));
        let compare_seeds = || -> Result<()> {
            let output_directory = tempfile::tempdir_in(&directory)?;
            for expected in std::iter::from_fn(|| remaining_verdicts.lock().expect("no thread has panicked").next()) {
                for &count in other_counts {
                    let Verdict { test, seed, build_id, bundle, outcome } = expected;
                    let mut command = Command::new(self.cli_path);
                    command.args(["run", test, &format!("--seeds={seed}"), "--jobs=1", "--fresh"]).args(&parameters);
                    command.arg("--executable").arg(directory.path().join("builds").join(build_id));
                    command.arg("--schedule").arg(bundle.as_ref().context("a seed has no bundle")?);
                    let actual = read_verdicts(&mut command, count, output_directory.path())?.remove(0).outcome;
                    if actual != *outcome {
                        println!("{test} seed {seed}: {count} shards give {actual:?}, expected {outcome:?}");
                        *difference_count.lock().expect("no thread has panicked") += 1;
                    }
                }
            }
            Ok(())
        };
        thread::scope(|scope| {
            let threads = Vec::from_iter((0..self.job_count).map(|_| scope.spawn(compare_seeds)));
            threads.into_iter().try_for_each(|thread| thread.join().expect("the thread panicked"))
        })?;
        let mut seed_counts = BTreeMap::<_, u64>::new();
        for Verdict { test, outcome, .. } in &verdicts {
            *seed_counts.entry(format!("{test} {}", outcome.kind.as_deref().unwrap_or("passed"))).or_default() += 1;
        }
        let difference_count = difference_count.into_inner()?;
        println!(
            "Compared {seed_counts:?} {parameters:?} for {:?} shards: {difference_count} differences",
            self.shard_counts
        );
        ensure!(
            difference_count == 0,
            "{difference_count} runs differ; {} has their bundles",
            directory.keep().display()
        );
        Ok(())
    }
}

/// Returns the parameters among the arguments of `command`, each as one argument.
fn list_parameters(command: &Command) -> Vec<String> {
    let (mut arguments, mut parameters) = (command.get_args().map(|argument| argument.to_string_lossy()), Vec::new());
    while let Some(argument) = arguments.next() {
        if argument == "--parameter" {
            parameters.extend(arguments.next().map(|value| format!("--parameter={value}")));
        } else if argument.starts_with("--parameter=") {
            parameters.push(argument.into_owned());
        }
    }
    parameters
}

/// Runs the `relaysim run` of `command`, which must give every seed a verdict.
fn read_verdicts(command: &mut Command, shard_count: usize, output_directory: &Path) -> Result<Vec<Verdict>> {
    command.args([&format!("--shards={shard_count}"), "--verify=0%", "--message-format=json", "--output-directory"]);
    let output = command.arg(output_directory).output().with_context(|| format!("cannot start {command:?}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(matches!(output.status.code(), Some(0 | 1)), "{command:?} failed with {}\n{stderr}", output.status);
    let verdicts: Vec<_> =
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().collect::<Result<_, _>>()?;
    ensure!(!verdicts.is_empty(), "{command:?} ran no seed");
    Ok(verdicts)
}
