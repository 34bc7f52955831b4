//! The instrumentation of the user's own crates. The rustc wrapper adds these flags; see `probe/main.rs`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use cargo_metadata::{Metadata, Package};

use crate::Optimization;
use crate::package::{list_rust_files, list_source_files};

/// A guard on each control-flow edge, for automatic triggers. journal/fault-search.md has their cost.
const EDGE_FLAGS: [&str; 4] = [
    // A loop with guards cannot be vectorized, so the passes that normally run at link time run first.
    "-Cpasses=thinlto<O{opt-level}>",
    "-Cpasses=sancov-module",
    "-Cllvm-args=-sanitizer-coverage-level=3",
    "-Cllvm-args=-sanitizer-coverage-trace-pc-guard",
];
/// Without link-time optimization each guard is a call. This skips those calls in a run without automatic triggers.
/// With link-time optimization it crashes LLVM.
const GATE_FLAG: &str = "-Cllvm-args=-sanitizer-coverage-gated-trace-callbacks";
/// Only this method of `Sim` creates automatic triggers.
const GENERATOR_METHOD_NAME: &str = "generate_faults";
/// The parser of raw profiles reads only uncompressed names.
const COVERAGE_FLAGS: [&str; 2] = ["-Cinstrument-coverage", "-Cllvm-args=-enable-name-compression=false"];

/// Whether the source of a user's package, or of a library of tests, names the method that needs edge guards.
pub(crate) fn names_fault_generator(graph: &Metadata, user_packages: &BTreeSet<&str>) -> bool {
    let can_call_simulator = |package: &&Package| {
        let is_library = package.source.is_some() && package.dependencies.iter().any(|other| other.name == "relaysim");
        is_library || user_packages.contains(package.name.as_str())
    };
    let packages = graph.packages.iter().filter(can_call_simulator);
    let mut paths = packages.flat_map(|package| list_source_files(package).chain(list_test_modules(package)));
    paths.any(|path| std::fs::read_to_string(path).is_ok_and(|source| source.contains(GENERATOR_METHOD_NAME)))
}

/// Returns the Rust files beside and below the root file of each test target, which can be outside `tests`.
fn list_test_modules(package: &Package) -> impl Iterator<Item = PathBuf> {
    let targets = package.targets.iter().filter(|target| target.is_test());
    let directories = BTreeSet::from_iter(targets.filter_map(|target| target.src_path.parent()));
    directories.into_iter().flat_map(|directory| list_rust_files(directory.as_std_path()))
}

/// Returns the environment variables that make the wrapper instrument `user_packages`.
pub(crate) fn list_wrapper_variables(
    optimization: Optimization,
    uses_lto: bool,
    measures_coverage: bool,
    has_edge_guards: bool,
    user_packages: &BTreeSet<&str>,
) -> [(&'static str, String); 2] {
    let mut flags = Vec::from_iter(EDGE_FLAGS.into_iter().filter(|_| has_edge_guards));
    flags.extend((has_edge_guards && optimization == Optimization::Quick && !uses_lto).then_some(GATE_FLAG));
    flags.extend(COVERAGE_FLAGS.iter().filter(|_| measures_coverage));
    let package_names = Vec::from_iter(user_packages.iter().copied());
    [("RELAYSIM_USER_PACKAGES", package_names.join(" ")), ("RELAYSIM_INSTRUMENTATION_FLAGS", flags.join(" "))]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::{add_profile, uses_lto};

    #[test]
    fn generator_is_found_in_a_module_of_a_test_outside_tests() {
        let directory = tempfile::tempdir().unwrap();
        let write_file = |name: &str, text: &str| std::fs::write(directory.path().join(name), text).unwrap();
        std::fs::create_dir(directory.path().join("sim")).unwrap();
        write_file(
            "Cargo.toml",
            "package.name = 'relay'\ntest = [{ name = 'sim', path = 'sim/main.rs' }]\n[workspace]",
        );
        write_file("sim/main.rs", "mod faults;");
        let graph = cargo_metadata::MetadataCommand::new().current_dir(directory.path()).no_deps().exec().unwrap();
        for (source, expected) in [("sim.schedule_fault(time, fault)", false), ("sim.generate_faults(profile)", true)] {
            write_file("sim/faults.rs", source);
            assert_eq!(names_fault_generator(&graph, &["relay"].into()), expected, "{source}");
        }
    }

    #[test]
    fn quick_build_has_the_gate_only_without_lto() {
        for (setting, expects_gate) in
            [("", true), ("lto = 'off'", true), ("lto = 'fat'", false), ("lto = true", false)]
        {
            let (mut manifest, overrides) = (toml::Table::new(), setting.parse().unwrap());
            add_profile(&mut manifest, &overrides, Optimization::Quick, 1, &BTreeSet::new(), &[]);
            let variables = list_wrapper_variables(
                Optimization::Quick,
                uses_lto(&manifest, &overrides),
                false,
                true,
                &BTreeSet::new(),
            );
            assert_eq!(variables.iter().any(|(_, flags)| flags.contains(GATE_FLAG)), expects_gate, "{setting}");
        }
    }
}
