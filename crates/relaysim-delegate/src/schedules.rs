//! Finds a package's checked-in schedules: the TOML files whose first line is the command that `shrink` writes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use lexopt::{Arg, Parser, ValueExt};
use relaysim_build::{BuildOptions, TestExecutable, build_tests};
use relaysim_format::{RunSpec, SeedRange, TestTarget};
use relaysim_runner::{RunnerCommand, read_schedule};

use crate::Result;

const COMMAND_PREFIX: &str = "# cargo relaysim run ";

/// The options of `cargo relaysim run` that take no value, and do not select tests.
const FLAGS: [&str; 7] = ["fresh", "locked", "no-pgo", "offline", "pgo", "release", "save-bundles"];

#[derive(Default)]
pub(crate) struct RegressionTest {
    pub path: PathBuf,
    pub parameters: BTreeMap<String, String>,
    pub seeds: Option<SeedRange>,
    test_filter: Option<String>,
    skip_filters: Vec<String>,
    /// Each is a suffix of `/PACKAGE/KIND/NAME`, or `lib`.
    target_filters: Vec<String>,
    options: BuildOptions,
}

impl RegressionTest {
    fn selects_target(&self, target: &TestTarget) -> bool {
        let is_match =
            |filter: &String| *filter == target.kind || filter.contains('/') && format!("/{target}").ends_with(filter);
        self.target_filters.is_empty() || self.target_filters.iter().any(is_match)
    }

    /// As in the command, the filter can omit the module path unless a test of the target has that name.
    pub fn select_tests<'a>(&self, executable: &'a TestExecutable) -> Vec<&'a str> {
        let matches_filter = |name: &str, filter: &String| match executable.test_names.contains(filter) {
            true => name == filter,
            false => name.ends_with(&format!("::{filter}")),
        };
        let is_match = |name: &str| {
            self.test_filter.iter().all(|filter| matches_filter(name, filter))
                && !self.skip_filters.iter().any(|filter| matches_filter(name, filter))
        };
        let is_target_selected = self.selects_target(&executable.description.target);
        executable.test_names.iter().map(String::as_str).filter(|name| is_target_selected && is_match(name)).collect()
    }

    /// Fails unless the command's own packages and features have a test that it selects.
    pub fn check_selection(&self, current_options: &BuildOptions, manifest_path: &Path) -> Result<()> {
        let BuildOptions { release, target, target_directory, config_overrides, offline, .. } = current_options.clone();
        let manifest_path = Some(manifest_path.into());
        let options = BuildOptions {
            manifest_path,
            release,
            target,
            target_directory,
            config_overrides,
            offline,
            ..self.options.clone()
        };
        let has_test =
            build_tests(&options)?.executables.iter().any(|executable| !self.select_tests(executable).is_empty());
        if has_test { Ok(()) } else { Err("its test or target does not exist".into()) }
    }

    pub fn create_spec(&self, test_name: &str) -> Result<RunSpec> {
        let schedule = Some(read_schedule(&self.path)?.0);
        Ok(RunSpec { test: test_name.into(), parameters: self.parameters.clone(), schedule, ..RunSpec::default() })
    }
}

/// Returns the schedules below `directory`.
pub(crate) fn list_regression_tests(directory: &Path) -> Result<Vec<RegressionTest>> {
    let mut tests = Vec::new();
    // A directory with a manifest is another package.
    if !directory.is_dir() || directory.join("Cargo.toml").exists() {
        return Ok(tests);
    }
    for entry in fs::read_dir(directory).map_err(|error| format!("{}: {error}", directory.display()))? {
        let path = entry?.path();
        if path.is_file() && path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("toml")) {
            tests.extend(read_regression_test(&path).map_err(|error| format!("{}: {error}", path.display()))?);
        } else if !path.is_symlink() {
            tests.extend(list_regression_tests(&path)?);
        }
    }
    tests.sort_by(|first, second| first.path.cmp(&second.path));
    Ok(tests)
}

fn read_regression_test(path: &Path) -> Result<Option<RegressionTest>> {
    let mut line = Vec::new();
    BufReader::new(File::open(path)?).read_until(b'\n', &mut line)?;
    let line = String::from_utf8_lossy(&line);
    let Some(command) = line.trim_start_matches('\u{feff}').trim().strip_prefix(COMMAND_PREFIX) else {
        return Ok(None);
    };
    let RunnerCommand { program, arguments } = command.parse()?;
    let mut parser = Parser::from_args(std::iter::once(program).chain(arguments));
    let mut test = RegressionTest { path: path.into(), ..RegressionTest::default() };
    let mut has_schedule = false;
    while let Some(argument) = parser.next()? {
        match argument {
            Arg::Long("seeds" | "seed") => test.seeds = Some(parser.value()?.parse()?),
            Arg::Long("parameter") => {
                let text = parser.value()?.string()?;
                let (name, value) = text.split_once('=').ok_or("--parameter does not have the form NAME=VALUE")?;
                test.parameters.insert(name.into(), value.into());
            }
            Arg::Long("test") => test.target_filters.push(format!("/test/{}", parser.value()?.string()?)),
            Arg::Long("bin") => test.target_filters.push(format!("/bin/{}", parser.value()?.string()?)),
            Arg::Long("only") => test.target_filters.push(format!("/{}", parser.value()?.string()?)),
            Arg::Long("lib") => test.target_filters.push("lib".into()),
            Arg::Long("package") | Arg::Short('p') => test.options.packages.push(parser.value()?.string()?),
            Arg::Long("features") | Arg::Short('F') => test.options.features.push(parser.value()?.string()?),
            Arg::Long("skip") => test.skip_filters.push(parser.value()?.string()?),
            Arg::Long("schedule") => has_schedule = !parser.value()?.is_empty(),
            Arg::Long("workspace") => test.options.workspace = true,
            Arg::Long("exclude") => test.options.excluded_packages.push(parser.value()?.string()?),
            Arg::Long("all-features") => test.options.all_features = true,
            Arg::Long("no-default-features") => test.options.no_default_features = true,
            Arg::Long(name) if FLAGS.contains(&name) => {}
            Arg::Short('r') => {}
            Arg::Long(_) | Arg::Short(_) => drop(parser.value()?),
            Arg::Value(filter) => test.test_filter = test.test_filter.or(Some(filter.string()?)),
        }
    }
    Ok((has_schedule || test.test_filter.is_some()).then_some(test))
}
