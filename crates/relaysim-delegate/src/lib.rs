//! Runs a `#[relaysim::test]` for plain `cargo test` or nextest.
//!
//! That executable links the real tokio, so the test is built again with the facades, and runs seeds of that build.
//! The test compiles this program on first use, which keeps its dependencies out of the user's ordinary build.
#![forbid(unsafe_code)]

mod cargo_arguments;
mod schedules;
mod seeds;

use std::collections::BTreeSet;

use relaysim_build::{BuildOptions, Package, build_tests, describe_target, read_workspace};
use relaysim_format::{RunSpec, TestTarget};
use relaysim_runner::Executable;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// A test, and the configuration in which the ordinary build compiled it.
#[derive(Debug)]
pub struct DelegatedTest<'a> {
    /// The test's path without the crate name.
    pub name: &'a str,
    /// The value of `CARGO_PKG_NAME`.
    pub package_name: &'a str,
    /// The value of `CARGO_CRATE_NAME`.
    pub crate_name: &'a str,
    /// The crate's root file, as cargo passed it to rustc.
    pub crate_root: &'a str,
    /// The package's enabled features.
    pub features: BTreeSet<String>,
    /// The arguments of the cargo command, which ran in the current directory.
    pub cargo_arguments: &'a [String],
}

/// Runs `test` in the simulation build. Fails unless every seed ran and passed.
pub fn run_test(test: &DelegatedTest<'_>) -> Result<()> {
    let default_seeds = format!("0..{}", seeds::read_seed_count()?).parse()?;
    let mut options = cargo_arguments::parse_arguments(test.cargo_arguments)?;
    let (target, package) = find_target(test, &options)?;
    let regression_tests = schedules::list_regression_tests(package.manifest_path.with_file_name("tests").as_ref())?;
    options.only_target = Some(target);
    let build = build_tests(&options)?;
    let (output_directory, file) = (build.workspace_root.join(".relaysim"), build.executables[0].clone());

    let features = file.description.features.get(test.package_name).cloned().unwrap_or_default();
    if !features.is_superset(&test.features) {
        let DelegatedTest { name, package_name, features: expected, .. } = test;
        let feature_list = Vec::from_iter(expected.iter().cloned()).join(",");
        return Err(format!(
            "this executable has the features {expected:?}, but its cargo command now enables {features:?}; run \
             `cargo relaysim run {name} --package {package_name} --no-default-features --features {feature_list}`"
        )
        .into());
    }
    if !file.test_names.iter().any(|name| name == test.name) {
        return Err(format!("the simulation build has no test `{}`; check its cfg attributes", test.name).into());
    }

    // The link keeps this build, so that other tests can take the build lock while this one runs.
    let link_directory = tempfile::tempdir_in(file.path.with_file_name(""))?;
    let executable = Executable::new(link_directory.path().join("build"));
    std::fs::hard_link(&file.path, executable.path())?;
    drop(build);
    let run_seeds = |spec, seeds| seeds::run_seeds(&executable, &file.description, &spec, seeds, &output_directory);
    for regression_test in regression_tests {
        let (path, names) = (regression_test.path.display(), regression_test.select_tests(&file));
        if names.contains(&test.name) {
            println!("with the schedule {path}:");
            run_seeds(regression_test.create_spec(test.name)?, regression_test.seeds.unwrap_or(default_seeds))?;
        } else if names.is_empty() {
            (regression_test.check_selection(&options, package.manifest_path.as_ref()))
                .map_err(|error| format!("the first line of {path} selects no test: {error}"))?;
        }
    }
    run_seeds(RunSpec { test: test.name.into(), ..RunSpec::default() }, default_seeds)
}

fn find_target(test: &DelegatedTest<'_>, options: &BuildOptions) -> Result<(TestTarget, Package)> {
    let workspace = read_workspace(options)?;
    let packages = workspace.packages.iter().filter(|package| *package.name == test.package_name);
    let mut targets = packages.flat_map(|package| package.targets.iter().map(move |target| (package, target)));
    let (package, target) = targets
        .find(|(_, target)| {
            target.name.replace('-', "_") == test.crate_name && target.src_path.ends_with(test.crate_root)
        })
        .ok_or_else(|| {
            let (root, package_name) = (&workspace.workspace_root, test.package_name);
            format!(
                "{} is not a target of the workspace {root}; run `cargo relaysim run` in package `{package_name}`",
                test.crate_root
            )
        })?;
    Ok((describe_target(package, target), package.clone()))
}
