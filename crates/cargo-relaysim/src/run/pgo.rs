//! Profile-guided optimization: trains an instrumented build on each selected test.

use super::{Arguments, selection};
use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult};
use anyhow::Context;
use relaysim_build::{Build, BuildOptions, InstrumentedBuild, needs_edge_guards};
use relaysim_format::protocol::Frame;
use relaysim_format::{FaultSchedule, RunRequest, RunResult, RunSpec};
use relaysim_runner::verdict_policy::compute_default_run_timeout;
use relaysim_runner::{
    AttemptError, Cancellation, Executable, RunTimeout, escape_control_characters, get_build_path, write_durably,
};
use std::collections::BTreeMap;

/// The training seeds start at 0 whatever `--seeds` is, so that other seeds extend the same campaign.
const MAX_TRAINING_SEED: u64 = 3;
/// The build has edge guards if the set-up function of one of this many seeds generates faults.
const PROBED_SEED_COUNT: u64 = 32;

/// Returns the build for the campaigns: by default quick on this machine, and profile-guided for a farm.
pub fn build_campaign_tests(
    arguments: &Arguments,
    parameters: &BTreeMap<String, String>,
    schedule: Option<&FaultSchedule>,
) -> CommandResult<Build> {
    if !arguments.uses_pgo() {
        let release = arguments.build_options.release || !arguments.farm_urls.is_empty();
        let measures_coverage = arguments.coverage_path.is_some();
        let options = BuildOptions { release, measures_coverage, ..arguments.build_options.clone() };
        return relaysim_build::build_tests(&options).map_err(CommandError::from);
    }
    print_diagnostic!("note: a profile-guided build compiles twice; for a short campaign, pass --no-pgo");
    let mut instrumented = InstrumentedBuild::create(&arguments.build_options)?;
    let archive_directory = tempfile::tempdir_in(&instrumented.profile_directory)
        .context("cannot create a directory for the instrumented build")
        .map_err(CommandError::from_infrastructure)?;
    let runner = arguments.runner.clone();
    let mut executables = selection::list_executables(&instrumented.build);
    selection::select_tests(&mut executables, arguments)?;
    let mut has_edge_guards = false;
    for test in selection::archive_tests(&executables, runner.as_ref(), archive_directory.path())?.0 {
        let name = escape_control_characters(&test.name).to_string();
        let spec = RunSpec {
            test: test.name,
            seed: 0,
            parameters: parameters.clone(),
            schedule: schedule.cloned(),
            ..RunSpec::default()
        };
        let profile_path = instrumented.add_training_run(test.build_id, &spec);
        // One byte: whether the test needs edge guards.
        let guards_path = profile_path.with_extension("guards");
        if !profile_path.exists() {
            let executable = Executable::new(get_build_path(archive_directory.path(), test.build_id));
            let request = RunRequest { hang_timeout: arguments.hang_timeout.into(), ..RunRequest::new(spec) };
            let run_timeout = RunTimeout::new(arguments.run_timeout.unwrap_or(compute_default_run_timeout(None)));
            let executable = executable.with_runner(runner.clone()).with_run_timeout(run_timeout);
            let profile = collect_profile(&executable, request.clone());
            let needs_guards = needs_edge_guards(&profile) || can_have_automatic_triggers(&executable, request);
            write_durably(&guards_path, &[needs_guards.into()]).map_err(CommandError::from_infrastructure)?;
            // An empty profile is cached too: a later success would change the build ID, and restart the campaign.
            write_durably(&profile_path, &profile).map_err(CommandError::from_infrastructure)?;
        }
        has_edge_guards |= !std::fs::read(guards_path).is_ok_and(|contents| contents == [0]);
        if profile_path.metadata().is_ok_and(|metadata| metadata.len() == 0) {
            print_diagnostic!("warning: test {name} has no profile; delete {} to train again", profile_path.display());
        }
    }
    drop(archive_directory);
    instrumented.build_optimized_tests(has_edge_guards).map_err(CommandError::from)
}

/// Runs the set-up function of the first seeds, because a test can generate faults in only some of them.
fn can_have_automatic_triggers(executable: &Executable, mut request: RunRequest) -> bool {
    (request.capture.checkpoint_event_count, request.capture.ends_after_checkpoint) = (Some(1), true);
    (0..PROBED_SEED_COUNT).any(|seed| {
        request.spec.seed = seed;
        execute_with_profile(executable, &request).map_or(true, |(_, profile)| needs_edge_guards(&profile))
    })
}

/// Returns the raw profile of the first training seed that does not fail, or else of the last one. Returns no bytes if
/// a process ends without a summary.
fn collect_profile(executable: &Executable, mut request: RunRequest) -> Vec<u8> {
    loop {
        print_diagnostic!(
            "    Training {} on seed {}",
            escape_control_characters(&request.spec.test),
            request.spec.seed
        );
        match execute_with_profile(executable, &request) {
            Ok((RunResult::Failed(_), _)) if request.spec.seed < MAX_TRAINING_SEED => request.spec.seed += 1,
            Ok((_, profile)) => return profile,
            Err(error) => {
                print_diagnostic!("warning: the training run failed: {error}");
                return Vec::new();
            }
        }
    }
}

/// Returns the result of `request` and the raw LLVM profile that its run writes.
pub fn execute_with_profile(
    executable: &Executable,
    request: &RunRequest,
) -> Result<(RunResult, Vec<u8>), AttemptError> {
    let mut profile = Vec::new();
    let execution = executable.execute_streaming(request, &Cancellation::default(), |frame| {
        if let Frame::Profile(chunk) = frame {
            profile.extend_from_slice(chunk);
        }
    })?;
    Ok((execution.summary.result, profile))
}
