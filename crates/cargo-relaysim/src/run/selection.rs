//! The choice of tests, and the archiving of their builds.

use super::Arguments;
use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use anyhow::{Context, anyhow};
use relaysim_build::Build;
use relaysim_format::{BuildDescription, BuildId};
use relaysim_runner::{AttemptError, Executable, RunnerCommand};
use std::path::Path;

/// A test in an archived build.
pub struct SelectedTest {
    pub build_id: BuildId,
    pub name: String,
    pub description: Option<BuildDescription>,
}

/// A build whose tests can be selected.
pub struct Candidate<'a> {
    path: &'a Path,
    test_names: Vec<String>,
    description: Option<BuildDescription>,
}

/// Returns each executable of `build`.
pub fn list_executables(build: &Build) -> Vec<Candidate<'_>> {
    let candidates = build.executables.iter().map(|executable| Candidate {
        path: &executable.path,
        test_names: executable.test_names.clone(),
        description: Some(executable.description.clone()),
    });
    candidates.collect()
}

/// Returns a predicate for the names that `filter` matches. It can omit the module path, unless a test has that name.
fn create_matcher(executables: &[Candidate<'_>], filter: &str) -> impl Fn(&str) -> bool + use<> {
    let is_exact = executables.iter().flat_map(|executable| &executable.test_names).any(|name| name == filter);
    let (filter, suffix) = (filter.to_owned(), format!("::{filter}"));
    move |name| if is_exact { name == filter } else { name.ends_with(&suffix) }
}

/// Removes the tests that `arguments` does not select. Returns the names of those that `--skip` removed.
pub fn select_tests(executables: &mut Vec<Candidate<'_>>, arguments: &Arguments) -> CommandResult<Vec<String>> {
    let create_error = |message: String| Err(CommandError::from_usage(anyhow!(message)));
    let all_names = Vec::from_iter(executables.iter().flat_map(|executable| executable.test_names.clone()));
    let mut filters = arguments.test.iter().chain(&arguments.skipped_tests);
    if let Some(filter) =
        filters.find(|filter| !all_names.iter().map(String::as_str).any(create_matcher(executables, filter)))
    {
        let cause = anyhow!("there is no test named {filter:?}; the tests are: {}", all_names.join(", "));
        let status = if arguments.recorded_schedule.is_some() { ExitStatus::Untestable } else { ExitStatus::Usage };
        return Err(CommandError { status, cause });
    }
    let skip_matchers =
        Vec::from_iter(arguments.skipped_tests.iter().map(|filter| create_matcher(executables, filter)));
    if let Some(filter) = &arguments.test {
        // A bundle has the full name of its test. Otherwise a test of one target must not hide those of another.
        let is_recorded_name = arguments.recorded_schedule.is_some() && all_names.contains(filter);
        for executable in executables.iter_mut() {
            let is_match = create_matcher(std::slice::from_ref(executable), filter);
            executable.test_names.retain(|name| {
                if is_recorded_name {
                    return name == filter;
                }
                if !is_match(name) && name.ends_with(&format!("::{filter}")) {
                    print_diagnostic!("note: {filter} is the full name of a test, so it does not select {name}");
                }
                is_match(name)
            });
        }
    }
    let mut skipped_names = Vec::new();
    executables.retain_mut(|Candidate { test_names, description, .. }| {
        let names = test_names.extract_if(.., |name| skip_matchers.iter().any(|is_skipped| is_skipped(name)));
        let target = description.as_ref().map(|description| &description.target);
        skipped_names.extend(names.map(|name| relaysim_report::format_test_name(&name, target)));
        !test_names.is_empty()
    });
    if executables.is_empty() { create_error("--skip leaves no test to run".into()) } else { Ok(skipped_names) }
}

/// For `recheck`: fails unless `executables` is one build, and says how it differs from the `recorded` one.
pub fn check_recheck_selection(
    executables: &[Candidate<'_>],
    recorded: Option<&BuildDescription>,
) -> CommandResult<()> {
    let descriptions = Vec::from_iter(executables.iter().flat_map(|executable| &executable.description));
    let targets = Vec::from_iter(descriptions.iter().map(|description| description.target.to_string())).join(", ");
    match (&descriptions[..], recorded) {
        ([], _) => {}
        ([current], None) => print_diagnostic!(
            "note: the bundle names no package or features. This is {targets} with the features {:?}; options after \
             `--` select others",
            current.features
        ),
        ([current], Some(recorded)) => {
            for (package, features) in &recorded.features {
                for feature in features - current.features.get(package).unwrap_or(&Default::default()) {
                    let name = relaysim_runner::escape_control_characters(&format!("{package}/{feature}"));
                    print_diagnostic!("warning: the bundle's build had the feature {name}, and this one lacks it");
                }
            }
        }
        _ => {
            let error = anyhow!("the bundle does not say which of {targets} it tested; add `-- --only TARGET`");
            return Err(CommandError::from_usage(error));
        }
    }
    Ok(())
}

/// Durably archives `executables`, and returns their tests.
pub fn archive_tests(
    executables: &[Candidate<'_>],
    runner: Option<&RunnerCommand>,
    output_directory: &Path,
) -> CommandResult<(Vec<SelectedTest>, Vec<relaysim_runner::BuildClaim>)> {
    let (mut tests, mut claims) = (Vec::new(), Vec::new());
    for Candidate { path, test_names, description } in executables {
        let claim = relaysim_runner::claim_build(path, output_directory)
            .context("cannot archive the build")
            .map_err(CommandError::from_infrastructure)?;
        check_runner(&claim.build_path, runner)?;
        tests.extend(test_names.iter().cloned().map(|name| SelectedTest {
            build_id: claim.build_id,
            name,
            description: description.clone(),
        }));
        claims.push(claim);
    }
    Ok((tests, claims))
}

/// Reads the tests and the description of the file of `--executable`.
pub fn inspect_executable<'a>(path: &'a Path, runner: Option<&RunnerCommand>) -> CommandResult<Candidate<'a>> {
    let read_candidate = || {
        let test_names = Executable::new(path).with_runner(runner.cloned()).list_tests()?;
        let description = BuildDescription::read_from_build(&mut std::fs::File::open(path)?)?;
        anyhow::Ok(Candidate { path, test_names, description })
    };
    read_candidate()
        .with_context(|| format!("--executable {} is not a relaysim build", path.display()))
        .map_err(CommandError::from_usage)
}

/// Reports a runner that cannot be started as a usage error. The campaign retries any other failure.
fn check_runner(build_path: &Path, runner: Option<&RunnerCommand>) -> CommandResult<()> {
    match runner.map(|runner| Executable::new(build_path).with_runner(Some(runner.clone())).list_tests()) {
        Some(Err(error @ AttemptError::Spawn { .. })) => Err(CommandError::from_usage(anyhow!("--runner: {error}"))),
        _ => Ok(()),
    }
}
