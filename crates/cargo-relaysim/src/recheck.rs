//! `relaysim recheck`: runs a bundle's seed and schedule, and the neighbouring seeds, against the working tree.

use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandResult, ExitStatus};
use crate::recorded_run::BundleArguments;
use clap::Parser;
use std::ffi::OsString;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    bundle: BundleArguments,
    /// The number of seeds on each side of the bundle's seed that run with its schedule too
    #[arg(long = "neighbours", alias = "neighbors", value_name = "N", default_value_t = 50)]
    neighbour_count: u32,
    /// Further options of `cargo relaysim run`, such as --features
    #[arg(last = true, value_name = "RUN_OPTIONS")]
    run_options: Vec<OsString>,
}

pub fn execute_command(arguments: Arguments) -> CommandResult {
    let bundle = arguments.bundle.load_run()?.bundle;
    let (seed, distance) = (bundle.spec.seed, u64::from(arguments.neighbour_count));
    let seeds = format!("{}..={}", seed.saturating_sub(distance), seed.saturating_add(distance));
    let parameters = bundle.spec.parameters.iter().map(|(name, value)| format!("--parameter={name}={value}"));
    let words = ["run".into(), bundle.spec.test.clone(), format!("--seeds={seeds}")].into_iter().chain(parameters);
    let crate::Command::Run(mut run_arguments) =
        crate::Command::parse_from(words.map(OsString::from).chain(arguments.run_options))
    else {
        unreachable!("the first word is `run`")
    };
    run_arguments.recorded_schedule = Some(bundle.summary.schedule);
    run_arguments.runner = run_arguments.runner.or(arguments.bundle.runner);

    print_diagnostic!(
        "note: this is not a replay. Seeds {seeds} run with the faults of seed {seed} against the working tree, which \
         is a different build from the bundle's {:.12} if anything has changed",
        bundle.build_id,
    );
    let status = crate::run::execute_command(*run_arguments)?;
    if status == ExitStatus::Success {
        print_diagnostic!(
            "note: the failure did not recur. A different build can order events differently, so confirm the fix with \
             a full campaign"
        );
    }
    Ok(status)
}
