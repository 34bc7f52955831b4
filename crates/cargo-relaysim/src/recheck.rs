//! `relaysim recheck`: runs a bundle's seed and schedule, and the neighbouring seeds, against the working tree.

use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandResult, ExitStatus};
use crate::recorded_run::{BundleArguments, RecordedRun};
use crate::run::CauseCheck;
use clap::Parser;
use relaysim_build::{BuildError, BuildOptions};
use relaysim_format::{Failure, FailureKind};
use relaysim_report::CauseKey;
use std::ffi::OsString;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    bundle: BundleArguments,
    /// The number of seeds on each side of the bundle's seed that run with its schedule too
    #[arg(long = "neighbours", alias = "neighbors", value_name = "N", default_value_t = 50)]
    neighbour_count: u32,
    /// Exit with 125 if seeds fail, but none with the bundle's cause, so that `git bisect run` skips the commit
    #[arg(long = "skip-other-causes")]
    skips_other_causes: bool,
    /// Further options of `cargo relaysim run`, such as --features
    #[arg(last = true, value_name = "RUN_OPTIONS")]
    run_options: Vec<OsString>,
}

pub fn execute_command(arguments: Arguments) -> CommandResult {
    let RecordedRun { bundle, path, .. } = arguments.bundle.load_run()?;
    let (seed, distance) = (bundle.spec.seed, u64::from(arguments.neighbour_count));
    let seeds = format!("{}..={}", seed.saturating_sub(distance), seed.saturating_add(distance));
    let parameters = bundle.spec.parameters.iter().map(|(name, value)| format!("--parameter={name}={value}"));
    let words = ["run".into(), bundle.spec.test.clone(), format!("--seeds={seeds}")].into_iter().chain(parameters);
    let words = Vec::from_iter(words.map(OsString::from).chain(arguments.run_options));
    let mut run_arguments = parse_run_arguments(words);
    if let Some(description) = &bundle.description {
        let recorded_words = ["run".into()].into_iter().chain(description.list_run_options()).map(OsString::from);
        add_recorded_selection(&mut run_arguments.build_options, parse_run_arguments(recorded_words).build_options);
    }
    let divergence = bundle.divergent_summary.map(|_| Failure::new(FailureKind::Nondeterminism, ""));
    let cause = divergence.as_ref().or(bundle.summary.get_failure()).map(CauseKey::from_failure);
    run_arguments.cause_check =
        cause.map(|cause| CauseCheck { cause, skips_other_causes: arguments.skips_other_causes });
    run_arguments.shard_count.get_or_insert(bundle.spec.shard_count);
    run_arguments.recorded_description = bundle.description;
    run_arguments.recorded_schedule = Some(bundle.summary.schedule);
    run_arguments.recorded_bundle_path = Some(path);
    run_arguments.runner = run_arguments.runner.or(arguments.bundle.runner);

    print_diagnostic!(
        "note: this is not a replay. Seeds {seeds} run with the faults of seed {seed} against the working tree, which \
         is a different build from the bundle's {:.12} if anything has changed",
        bundle.build_id,
    );
    let status = crate::run::execute_command(*run_arguments).map_err(|mut error| {
        if error.status == ExitStatus::Usage && error.cause.is::<BuildError>() {
            error.status = ExitStatus::Untestable;
        }
        error
    })?;
    if status == ExitStatus::Success {
        print_diagnostic!(
            "note: the failure did not recur. A different build can order events differently, so confirm the fix with \
             a full campaign"
        );
    }
    Ok(status)
}

fn parse_run_arguments(words: impl IntoIterator<Item = OsString>) -> Box<crate::run::Arguments> {
    let crate::Command::Run(arguments) = crate::Command::parse_from(words) else {
        unreachable!("the first word is `run`")
    };
    arguments
}

/// Packages and targets in `options` replace the `recorded` ones, and features are added to them.
fn add_recorded_selection(options: &mut BuildOptions, recorded: BuildOptions) {
    if !options.workspace && options.packages.is_empty() {
        (options.workspace, options.packages) = (recorded.workspace, recorded.packages);
        options.excluded_packages = recorded.excluded_packages;
    }
    if !options.names_targets() {
        (options.only_target, options.test_targets) = (recorded.only_target, recorded.test_targets);
    }
    options.features.extend(recorded.features);
    options.all_features |= recorded.all_features;
    options.no_default_features |= recorded.no_default_features;
}
