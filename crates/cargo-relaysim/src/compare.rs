//! `relaysim compare`: reports how the recorded values differ between two builds.

use crate::diagnostic::print_diagnostic;
use crate::executor_selection::ExecutorArguments;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::farm_client::download::resolve_build_path;
use crate::run::{MessageFormat, parse_parameters};
use anyhow::{Context, anyhow, ensure};
use relaysim_campaign::{CampaignSpec, SeedRange};
use relaysim_debug::{ComparedBuild, DebugError, TrialTarget, run_pairs};
use relaysim_format::{BuildDescription, BuildId, Bundle, RunRequest};
use relaysim_report::{ComparisonReport, Direction, Limit, LimitStatus, PerBuild};
use relaysim_runner::{Executable, RunnerCommand, archive_build, format_failure_key, write_durably};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// The histograms of all seeds are in memory together.
const MAX_SEED_COUNT: u128 = 100_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The test to run
    test: String,
    /// The earlier build: a file such as .relaysim/builds/BUILD_ID, or a farm's URL of one
    #[arg(long, value_name = "BUILD")]
    old: PathBuf,
    /// The build that is compared with it
    #[arg(long, value_name = "BUILD")]
    new: PathBuf,
    /// The seeds to run: START..END or START..=LAST
    #[arg(long, value_name = "RANGE", default_value = "0..100")]
    seeds: SeedRange,
    /// Exit with 1 if a statistic rises by more than this beyond chance, as in stall_ms.p90=10%; can be repeated
    #[arg(long = "max-increase", value_name = "NAME.STATISTIC=AMOUNT")]
    #[arg(value_parser = |text: &str| Limit::parse_text(text, Direction::Increase))]
    increase_limits: Vec<Limit>,
    /// The same for a statistic that falls
    #[arg(long = "max-decrease", value_name = "NAME.STATISTIC=AMOUNT")]
    #[arg(value_parser = |text: &str| Limit::parse_text(text, Direction::Decrease))]
    decrease_limits: Vec<Limit>,
    /// A value for `sim.get_parameter(NAME)`; can be repeated
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    parameters: Vec<String>,
    #[command(flatten)]
    executor: ExecutorArguments,
    /// A command that wraps each run on this machine, such as `qemu-x86_64`
    #[arg(long, value_name = "COMMAND")]
    runner: Option<RunnerCommand>,
    /// The directory for the bundles of failed runs, and their builds
    #[arg(long, value_name = "DIRECTORY", default_value = ".relaysim")]
    output_directory: PathBuf,
    /// The format of standard output; the JSON is one object
    #[arg(long, value_name = "FORMAT", default_value = "human", ignore_case = true, hide_possible_values = true)]
    message_format: MessageFormat,
}

pub fn execute_command(arguments: Arguments) -> CommandResult {
    if arguments.seeds.count_seeds() > MAX_SEED_COUNT {
        let message = anyhow!("--seeds {} has more than {MAX_SEED_COUNT} seeds", arguments.seeds);
        return Err(CommandError::from_usage(message));
    }
    let parameters = parse_parameters(&arguments.parameters).map_err(CommandError::from_usage)?;
    let open_build = |option, location: &Path| -> CommandResult<_> {
        let executable = Executable::new(resolve_build_path(location)?).with_runner(arguments.runner.clone());
        let target = inspect_build(&executable, &arguments.test, &parameters);
        let target = target.with_context(|| format!("{option} {}", location.display()));
        Ok((target.map_err(CommandError::from_usage)?, executable))
    };
    let (old_target, old_executable) = open_build("--old", &arguments.old)?;
    let (new_target, new_executable) = open_build("--new", &arguments.new)?;
    let (test, build_id) =
        (new_target.spec.test.clone(), PerBuild { old: old_target.build_id, new: new_target.build_id });
    let old_executor = arguments.executor.create_executor(&old_executable, build_id.old)?;
    let new_executor = arguments.executor.create_executor(&new_executable, build_id.new)?;
    let builds = PerBuild {
        old: ComparedBuild { executable: &old_executable, executor: &*old_executor, target: old_target },
        new: ComparedBuild { executable: &new_executable, executor: &*new_executor, target: new_target },
    };

    let save_bundle = |bundle: &Bundle| {
        let executable = if bundle.build_id == build_id.old { &old_executable } else { &new_executable };
        save_failure(bundle, executable.path(), &arguments.output_directory)
            .map_err(|error| DebugError::Output(io::Error::other(format!("{error:#}"))))
    };
    let print_progress =
        |count| print_diagnostic!("Both builds ran {count} of {} seeds", arguments.seeds.count_seeds());
    let pairs = run_pairs(&builds, arguments.seeds.first()..=arguments.seeds.last(), &save_bundle, print_progress)?;
    let limits = [&arguments.increase_limits[..], &arguments.decrease_limits].concat();
    let report = pairs.create_report(&test, build_id, &limits);
    let text = match arguments.message_format {
        MessageFormat::Human => relaysim_runner::escape_control_characters(&report.to_string()).to_string(),
        MessageFormat::Json => format!("{}\n", serde_json::json!(report)),
    };
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(DebugError::Output(error).into()),
        _ => Ok(select_exit_status(&report)),
    }
}

/// `test` can omit the module path, as for `run`.
fn inspect_build(
    executable: &Executable,
    test: &str,
    parameters: &BTreeMap<String, String>,
) -> anyhow::Result<TrialTarget> {
    let names = executable.list_tests().context("it is not a relaysim build")?;
    let is_exact = names.iter().any(|name| name == test);
    let matches =
        Vec::from_iter(names.iter().filter(|name| *name == test || !is_exact && name.ends_with(&format!("::{test}"))));
    ensure!(matches.len() == 1, "{} tests are named {test:?}; the tests are: {}", matches.len(), names.join(", "));
    let contents = std::fs::read(executable.path())?;
    let (build_id, description) =
        (BuildId::compute(&contents), BuildDescription::read_from_build(&mut io::Cursor::new(contents))?);
    let spec = CampaignSpec { parameters: parameters.clone(), ..CampaignSpec::new(build_id, matches[0].clone()) }
        .to_run_spec(0);
    Ok(TrialTarget { build_id, description, spec, hang_timeout: RunRequest::SINGLE_ATTEMPT_HANG_TIMEOUT })
}

fn save_failure(bundle: &Bundle, build_path: &Path, output_directory: &Path) -> anyhow::Result<String> {
    relaysim_runner::create_ignored_directory(output_directory)?;
    let bytes = bundle.encode()?;
    let key = format_failure_key("comparisons", &bundle.spec.test, bundle.spec.seed, &bytes);
    archive_build(build_path, output_directory)?;
    let path = std::path::absolute(output_directory.join(key))?;
    write_durably(&path, &bytes)?;
    Ok(path.display().to_string())
}

/// A limit that cannot be checked never passes.
fn select_exit_status(report: &ComparisonReport) -> ExitStatus {
    let has_status = |status| report.limits.iter().any(|result| result.status == status);
    if has_status(LimitStatus::Exceeded) || !report.failed_runs.old.is_empty() || !report.failed_runs.new.is_empty() {
        ExitStatus::SeedFailed
    } else if has_status(LimitStatus::UnknownValue) {
        ExitStatus::Usage
    } else if has_status(LimitStatus::NotCompared) {
        ExitStatus::Incomplete
    } else {
        ExitStatus::Success
    }
}
