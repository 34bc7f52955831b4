//! Profile-guided optimization: trains an instrumented build on each selected test.

use super::{Arguments, selection};
use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult};
use anyhow::Context;
use relaysim_build::{
    Build, BuildOptions, InstrumentedBuild, locate_selected_sites, needs_edge_guards, uses_access_history,
    write_logging_build, write_site_training_build,
};
use relaysim_format::protocol::Frame;
use relaysim_format::{FaultSchedule, RunRequest, RunResult, RunSpec};
use relaysim_runner::verdict_policy::compute_default_run_timeout;
use relaysim_runner::{
    AttemptError, Cancellation, Executable, RunTimeout, escape_control_characters, get_build_path, write_durably,
};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// The training seeds start at 0 whatever `--seeds` is, so that other seeds extend the same campaign.
const MAX_TRAINING_SEED: u64 = 3;
/// The build has edge guards if the set-up function of one of this many seeds generates faults.
const PROBED_SEED_COUNT: u64 = 32;
/// The run that selects access sites ends here if it has too few polls to select any.
const MAX_SITE_TRAINING_EVENT_COUNT: u64 = 30_000_000;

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
    let run_timeout = RunTimeout::new(arguments.run_timeout.unwrap_or(compute_default_run_timeout(None)));
    let open_executable =
        |path| Executable::new(path).with_runner(runner.clone()).with_run_timeout(run_timeout.clone());
    let (mut has_edge_guards, mut site_trainings) = (false, Vec::new());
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
        let request = RunRequest { hang_timeout: arguments.hang_timeout.into(), ..RunRequest::new(spec) };
        if !profile_path.exists() {
            let executable = open_executable(get_build_path(archive_directory.path(), test.build_id));
            let profile = collect_profile(&executable, request.clone());
            let needs_guards = needs_edge_guards(&profile) || can_have_automatic_triggers(&executable, request.clone());
            write_durably(&guards_path, &[needs_guards.into()]).map_err(CommandError::from_infrastructure)?;
            // An empty profile is cached too: a later success would change the build ID, and restart the campaign.
            write_durably(&profile_path, &profile).map_err(CommandError::from_infrastructure)?;
        }
        has_edge_guards |= !std::fs::read(guards_path).is_ok_and(|contents| contents == [0]);
        if profile_path.metadata().is_ok_and(|metadata| metadata.len() == 0) {
            print_diagnostic!("warning: test {name} has no profile; delete {} to train again", profile_path.display());
        }
        if std::fs::read(&profile_path).is_ok_and(|profile| uses_access_history(&profile)) {
            site_trainings.push((test.description.map(|description| description.target), request));
        }
    }
    drop(archive_directory);
    let profile_directory = instrumented.profile_directory.clone();
    let mut build = instrumented.build_optimized_tests(has_edge_guards)?;
    for executable in &mut build.executables {
        let mut site_indices = BTreeSet::new();
        for (_, request) in
            site_trainings.iter().filter(|(target, _)| target.as_ref() == Some(&executable.description.target))
        {
            site_indices.extend(select_access_sites(&executable.path, request, &profile_directory, open_executable)?);
        }
        if !site_indices.is_empty() {
            executable.path = write_logging_build(&executable.path, &site_indices)?;
        }
    }
    Ok(build)
}

/// Returns the instructions of the build at `path` whose accesses `request` can predict. The result is cached.
fn select_access_sites(
    path: &Path,
    request: &RunRequest,
    profile_directory: &Path,
    open_executable: impl Fn(PathBuf) -> Executable,
) -> CommandResult<Vec<u32>> {
    let sites_path = locate_selected_sites(profile_directory, path, &request.spec)?;
    let sites = match std::fs::read(&sites_path) {
        Ok(sites) => sites,
        Err(_) => {
            let mut sites = Vec::new();
            if let Some(training_path) = write_site_training_build(path)? {
                let mut request = request.clone();
                request.capture.checkpoint_event_count = Some(MAX_SITE_TRAINING_EVENT_COUNT);
                request.capture.ends_after_checkpoint = true;
                sites = collect_profile(&open_executable(training_path.clone()), request);
                // The next training would replace the file.
                _ = std::fs::remove_file(training_path);
            }
            write_durably(&sites_path, &sites).map_err(CommandError::from_infrastructure)?;
            sites
        }
    };
    Ok(sites.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect())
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
