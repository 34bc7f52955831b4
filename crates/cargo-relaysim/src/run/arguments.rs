//! The options of `run`.

use super::full_trace::TraceRetention;
use super::report_file::ReportFile;
use anyhow::{Context, anyhow, bail, ensure};
use relaysim_build::BuildOptions;
use relaysim_campaign::{CampaignFiles, CampaignRequest, CampaignSpec, SeedRange, VerificationRate, WorkerOptions};
use relaysim_farm::Url;
use relaysim_format::{RunRequest, ShardCount};
use relaysim_report::{Baseline, KnownFailures};
use relaysim_runner::RunnerCommand;
use std::collections::BTreeMap;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

const MAX_JOB_COUNT: usize = 512;

#[derive(clap::Args)]
pub struct Arguments {
    /// The test to run [default: every test]
    pub test: Option<String>,
    /// A test to leave out; can be repeated
    #[arg(long = "skip", value_name = "TEST")]
    pub skipped_tests: Vec<String>,
    /// The seeds to run: SEED, START..END or START..=LAST
    #[arg(long, alias = "seed", value_name = "RANGE", default_value = "0..100")]
    pub seeds: SeedRange,
    /// The number of concurrent runs [default: the number of cores, divided by --shards]
    #[arg(short = 'j', long = "jobs", value_name = "N", value_parser = parse_job_count)]
    job_count: Option<NonZeroUsize>,
    /// Divide the hosts of each run among N processes, each of which should have a core [default: 1]
    // Off by default, because a seed then takes more core-seconds. Turn it on when one run takes too long. For the gain,
    // see journal/shard-synchronization.md.
    #[arg(long = "shards", value_name = "N")]
    pub shard_count: Option<ShardCount>,
    /// A value for `sim.get_parameter(NAME)`; can be repeated
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    pub parameters: Vec<String>,
    /// A TOML file or a bundle whose faults replace those of the test
    #[arg(long, value_name = "FILE")]
    pub schedule: Option<PathBuf>,
    /// The faults of the bundle that `recheck` runs.
    #[arg(skip)]
    pub recorded_schedule: Option<relaysim_format::FaultSchedule>,
    /// The bundle that contains `recorded_schedule`.
    #[arg(skip)]
    pub recorded_bundle_path: Option<PathBuf>,
    /// The description of that bundle's build.
    #[arg(skip)]
    pub recorded_description: Option<relaysim_format::BuildDescription>,
    /// Compares the failures with that bundle's.
    #[arg(skip)]
    pub cause_check: Option<super::CauseCheck>,
    /// The directory for the ledger, builds and bundles [default: .relaysim in the workspace root]
    #[arg(long, value_name = "DIRECTORY")]
    pub output_directory: Option<PathBuf>,
    #[command(flatten)]
    pub output: OutputArguments,
    /// Run on the farm with these coordinators, separated by commas. The token is read from RELAYSIM_TOKEN
    #[arg(long = "farm", value_name = "URL", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["job_count", "runner", "trace_retention"])]
    pub farm_urls: Vec<Url>,
    /// The weight of this command's share of the farm's workers
    #[arg(long, value_name = "WEIGHT", default_value = "1", value_parser = parse_priority, requires = "farm_urls")]
    pub priority: NonZeroU32,
    /// Do not let the farm diagnose new causes, or run the schedules of open ones
    #[arg(long = "no-diagnosis", env = "RELAYSIM_NO_DIAGNOSIS", value_parser = clap::builder::FalseyValueParser::new())]
    pub disables_diagnosis: bool,
    /// Stop the campaign when N seeds have failed [default on a farm: when over half of at least 100,000 have]
    #[arg(long = "max-failures", value_name = "N")]
    pub max_failure_count: Option<NonZeroU32>,
    /// A TOML file of causes that, up to a rate, count towards neither --max-failures nor the exit code
    #[arg(long = "known-failures", value_name = "FILE")]
    pub known_failures_path: Option<String>,
    /// How much of each failure's trace to save
    #[arg(long = "trace", value_name = "AMOUNT", default_value = "excerpt", ignore_case = true)]
    pub trace_retention: TraceRetention,
    /// Save the bundles of passing seeds too, for `trace` and `replay`; implies --fresh
    #[arg(long = "save-bundles", conflicts_with = "farm_urls")]
    pub saves_passes: bool,
    /// A command that wraps each run, such as `qemu-x86_64`
    #[arg(long, value_name = "COMMAND")]
    pub runner: Option<RunnerCommand>,
    /// The passing seeds that run twice to detect nondeterminism; every failing seed does
    #[arg(long = "verify", value_name = "all|N%", default_value_t = VerificationRate::DEFAULT)]
    pub verification_rate: VerificationRate,
    /// Run every seed again, instead of resuming the campaign with the same build, test, parameters, schedule and shard count
    #[arg(long = "fresh")]
    pub is_fresh: bool,
    /// Optimize the build with the profile of a training run, which compiles twice [default: on with --farm]
    // Off by default for local campaigns, because each edit recompiles every dependency. It pays after some
    // core-minutes of runs. For the gain, see journal/profile-guided-builds.md.
    #[arg(long = "pgo", conflicts_with = "executable")]
    enables_pgo: bool,
    /// Build without profile-guided optimization, for a short campaign on a farm
    #[arg(long = "no-pgo", overrides_with = "enables_pgo")]
    disables_pgo: bool,
    /// Write the line coverage of all seeds to this file, and list the functions that never ran; needs llvm-cov
    #[arg(long = "coverage", value_name = "LCOV_FILE", conflicts_with_all = ["enables_pgo", "executable"])]
    pub coverage_path: Option<PathBuf>,
    /// The CPU time within one poll that ends a first attempt; `hang` needs a second attempt, six times as long
    #[arg(long, value_name = "DURATION", value_parser = parse_hang_timeout)]
    #[arg(default_value_t = RunRequest::DEFAULT_HANG_TIMEOUT.into())]
    pub hang_timeout: humantime::Duration,
    /// The CPU time after which a seed is reported as not run [default: the larger of 10 minutes and 30 times the
    /// median passing run, or 1 hour until a run has passed]
    #[arg(long, value_name = "DURATION", value_parser = parse_run_timeout)]
    pub run_timeout: Option<Duration>,
    /// Run this archived build, such as .relaysim/builds/BUILD_ID or a farm's URL, which needs neither the source nor cargo
    #[arg(long, value_name = "FILE", conflicts_with = "BuildOptions")]
    pub executable: Option<PathBuf>,
    #[command(flatten)]
    pub build_options: BuildOptions,
}

#[derive(clap::Args)]
pub struct OutputArguments {
    /// The format of standard output
    #[arg(long, value_name = "FORMAT", default_value = "human", ignore_case = true)]
    pub message_format: MessageFormat,
    /// Write the report to a .json, .xml (JUnit) or .html file; can be repeated
    #[arg(long = "report", value_name = "FILE")]
    pub report_files: Vec<ReportFile>,
    /// Compare causes and values with this JSON report, instead of the ledger's earlier campaigns
    #[arg(long, value_name = "REPORT.json", value_parser = read_baseline)]
    pub baseline: Option<Baseline>,
    /// On a farm, write the summary and the reports only when the diagnoses of their causes have ended
    #[arg(long = "wait-for-diagnosis")]
    pub waits_for_diagnosis: bool,
}

impl OutputArguments {
    pub fn remove_previous_reports(&self) -> anyhow::Result<()> {
        self.report_files.iter().try_for_each(|file| file.remove_previous_report(self.baseline.is_some()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum MessageFormat {
    /// Failure reports and a summary
    Human,
    /// One JSON object per seed and line; the summary goes to standard error
    Json,
}

pub fn count_cores() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

pub fn parse_job_count(text: &str) -> anyhow::Result<NonZeroUsize> {
    let count = text.parse().ok().filter(|count: &NonZeroUsize| count.get() <= MAX_JOB_COUNT);
    count.with_context(|| format!("expected an integer from 1 to {MAX_JOB_COUNT}"))
}

pub fn parse_priority(text: &str) -> anyhow::Result<NonZeroU32> {
    let priority = text.parse().ok().filter(|priority: &NonZeroU32| priority.get() <= CampaignRequest::MAX_PRIORITY);
    priority.with_context(|| format!("expected an integer from 1 to {}", CampaignRequest::MAX_PRIORITY))
}

pub fn parse_parameters(texts: &[String]) -> anyhow::Result<BTreeMap<String, String>> {
    let mut parameters = BTreeMap::new();
    for text in texts {
        let Some((name, value)) = text.split_once('=').filter(|(name, _)| !name.trim().is_empty()) else {
            bail!("--parameter {text:?} does not have the form NAME=VALUE");
        };
        if let Some(earlier_value) = parameters.insert(name.trim().to_owned(), value.to_owned()) {
            ensure!(earlier_value == value, "parameter {name:?} has two values: {earlier_value:?} and {value:?}");
        }
    }
    Ok(parameters)
}

fn parse_hang_timeout(text: &str) -> anyhow::Result<humantime::Duration> {
    let timeout = crate::duration::parse_duration(text)?;
    ensure!(CampaignRequest::HANG_TIMEOUT_RANGE.contains(&*timeout), "expected a duration from 10ms to 24h");
    Ok(timeout)
}

fn parse_run_timeout(text: &str) -> anyhow::Result<Duration> {
    let timeout = *crate::duration::parse_duration(text)?;
    ensure!(CampaignRequest::RUN_TIMEOUT_RANGE.contains(&timeout), "expected a duration from 10ms to 30d");
    Ok(timeout)
}

fn read_text(path: &str, max_bytes: u64) -> anyhow::Result<String> {
    // clap prints only the outermost error.
    let bytes =
        relaysim_runner::read_bounded(path.as_ref(), max_bytes).map_err(|error| anyhow!("{:#}", anyhow!(error)))?;
    Ok(String::from_utf8(bytes)?)
}

pub(super) fn read_known_failures(path: &str) -> anyhow::Result<KnownFailures> {
    Ok(read_text(path, 1 << 20)?.parse()?)
}

fn read_baseline(path: &str) -> anyhow::Result<Baseline> {
    serde_json::from_str(read_text(path, 1 << 30)?.trim_start_matches('\u{feff}'))
        .map_err(|error| anyhow!("expected a file that `--report FILE.json` wrote: {error}"))
}

impl Arguments {
    pub fn locate_files(&self, output_directory: &Path, spec: &CampaignSpec) -> CampaignFiles {
        let executable = Some(relaysim_runner::get_build_path(output_directory, spec.build_id));
        CampaignFiles { executable, schedule: self.schedule.clone().or(self.recorded_bundle_path.clone()) }
    }

    pub fn uses_pgo(&self) -> bool {
        !self.disables_pgo && self.coverage_path.is_none() && (self.enables_pgo || !self.farm_urls.is_empty())
    }

    pub fn to_worker_options(&self) -> WorkerOptions {
        let run_count = NonZeroUsize::new(count_cores().get() / self.shard_count.unwrap_or_default().get());
        WorkerOptions {
            name: "local".to_owned(),
            job_count: self.job_count.or(run_count).unwrap_or(NonZeroUsize::MIN),
            runner: self.runner.clone(),
            memory_bytes: 0,
            host_id: 0,
            local_campaign: None,
        }
    }
}
