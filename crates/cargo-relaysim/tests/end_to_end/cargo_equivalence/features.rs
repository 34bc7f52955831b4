//! Features that other members enable, and the selection of packages, targets and tests.

use super::{ONE_SEED, create_workspace, format_test_pair};
use crate::fixture::{
    Project, TRACING_DEPENDENCY, format_client_test, format_manifest, format_package, get_repository_root, run_command,
};

const FAULTY_SOURCE: &str = "pub fn forward_packet() { assert!(!cfg!(feature = \"fec\"), \"bug in fec\"); }";

/// Only the binary `server`, which cannot be compiled for a simulation, enables the faulty feature `relay/fec`.
fn create_server_workspace(name: &str) -> Project {
    let project = create_workspace(name);
    // Cargo identifies a member by its relative path, so its ordinary builds of two projects need different paths.
    let directory = format!("crates/{name}");
    project.write_package(
        &format!("{directory}-relay"),
        format_package("relay") + "[features]\nfec = []",
        FAULTY_SOURCE,
    );
    let dependency = format!("relay.path = '../{name}-relay'\n");
    let manifest = format_package("server") + "[dependencies]\nrelay.features = ['fec']\n" + &dependency;
    project.write_file(&format!("{directory}-server/Cargo.toml"), manifest + "[lints.rust]\nunexpected_cfgs = 'allow'");
    project
        .write_file(&format!("{directory}-server/src/main.rs"), "#[cfg(relaysim)] compile_error!(\"\"); fn main() {}");
    project.write_package(&directory, format_manifest("sim-tests") + &dependency, "");
    project.write_file(&format!("{directory}/tests/sim.rs"), format_test_pair("relay::forward_packet()"));
    project
}

#[test]
fn nightly_script_finds_a_bug_behind_a_feature_of_the_server() {
    let project = create_server_workspace("nightly").separate_target_directory();
    let page = std::fs::read_to_string(get_repository_root().join("docs/ci.md")).unwrap();
    let script = page.split("```").find_map(|block| block.strip_prefix("sh\n#!/bin/sh")).unwrap();
    let program_directory = std::path::Path::new(env!("CARGO_BIN_EXE_relaysim")).parent().unwrap();
    let run_shell = |script: &str| {
        let mut command = project.create_command("sh", &["-c", script]);
        command.env("PATH", format!("{}:{}", program_directory.display(), std::env::var("PATH").unwrap()));
        run_command(command.env("RUSTFLAGS", "-D warnings").env("SEED_COUNT", "1"))
    };
    run_shell(script).assert_exit_code(1).assert_contains("bug in fec").assert_contains("the release profile");
    run_shell("relaysim replay nightly/failures/*.bundle").assert_exit_code(0);
    run_shell("relaysim shrink nightly/failures/*.bundle --output small.toml").assert_exit_code(0);
    // `--release` reuses the compiled dependencies.
    let regression_command = "$(head -n 1 small.toml | cut -c 3-) --release";
    let recheck_command = "cargo relaysim recheck nightly/failures/*.bundle --neighbours 1 -- --release";
    for command in [regression_command, recheck_command] {
        run_shell(command).assert_exit_code(1).assert_contains("bug in fec");
    }
    run_shell(&format!("{recheck_command} -p sim-tests")).assert_contains("had the feature relay/fec");
    project.write_file("crates/nightly-relay/src/lib.rs", "pub fn forward_packet() {}");
    run_shell(recheck_command).assert_exit_code(0).assert_contains("did not recur");
}

#[test]
fn every_selected_package_contributes_its_features() {
    let project = create_server_workspace("selection");
    for (arguments, expected_exit_code) in [
        ("-p sim-tests@0.1.0 -p serv*", 1),
        ("-p sim-tests", 0),
        ("--workspace --exclude server", 0),
        ("--workspace --exclude server --all-features", 1),
        ("--only sim-tests/test/sim --target host-tuple", 1),
    ] {
        let arguments = Vec::from_iter(arguments.split(' ').chain(["--seeds=0"]));
        project.run_campaign(&arguments).assert_exit_code(expected_exit_code);
    }
}

#[test]
fn cargo_test_and_its_executable_keep_the_features_of_other_members() {
    let project = create_server_workspace("outer");
    project.append_to_file(".cargo/config.toml", "[alias]\ntest-fec = 'test -p sim-tests --features relay/fec'");
    project.run_cargo(&["test", "-p", "sim-tests"]).assert_exit_code(0);
    project.run_cargo(&["test-fec", "simulated"]).assert_exit_code(101).assert_contains("bug in fec");
    let output = project.run_cargo(&["test", "--workspace", "--test=sim", "simulated"]).assert_contains("bug in fec");
    let executable = output.stderr.split_once("tests/sim.rs (").unwrap().1.split_once(")\n").unwrap().0;
    // The shell is the executable's parent, and has neither cargo's directory nor its variables.
    let mut command = project.create_command("sh", &["-c", "\"$0\" simulated; exit $?", executable]);
    run_command(command.current_dir("/").env_remove("CARGO_TARGET_DIR"))
        .assert_exit_code(101)
        .assert_contains("bug in fec");
}

#[test]
fn equal_test_names_stay_apart_and_skipped_tests_are_reported() {
    let project = create_workspace("equal-names");
    for (name, statements) in [("edge", "assert!(false)"), ("origin", "()"), ("excluded", "()")] {
        let tests = format_client_test("smoke", statements) + "#[ignore]" + &format_client_test("slow", "()");
        project.write_package(&format!("crates/{name}"), format_manifest(name), "");
        project.write_file(&format!("crates/{name}/tests/sim.rs"), tests);
    }
    let arguments = [
        "--seeds=0",
        "--workspace",
        "--exclude=excluded",
        "--skip=slow",
        "--report=r.xml",
        "--report=r.json",
        "--report=r.html",
    ];
    let output = project.run_campaign(&arguments).assert_exit_code(1).assert_contains("slow (origin/test/sim)");
    let verdicts = output.parse_verdicts();
    assert_eq!(Vec::from_iter(verdicts.iter().map(|verdict| &verdict["target"])), ["edge/test/sim", "origin/test/sim"]);
    assert!(project.read_file("r.xml").contains("classname=\"smoke (origin/test/sim)\""));
    for report in ["r.xml", "r.json", "r.html"].map(|path| project.read_file(path)) {
        assert!(report.contains("slow (edge/test/sim)") && report.contains("excluded"), "{report}");
    }
    project.run_campaign(&["--skip=unknown"]).assert_exit_code(2).assert_contains("no test named \"unknown\"");

    let bundle_path = verdicts[0]["bundle"].as_str().unwrap();
    let output = project.run_relaysim(&["recheck", bundle_path, "--neighbours=0"]).assert_exit_code(1);
    assert!(!output.stderr.contains("origin/test/sim"), "{}", output.stderr);
    let mut bundle = relaysim_runner::read_bundle(bundle_path.as_ref()).unwrap();
    bundle.description = None;
    project.write_file("undescribed.bundle", bundle.encode().unwrap());
    let output = project.run_relaysim(&["recheck", "undescribed.bundle"]);
    output.assert_exit_code(2).assert_contains("which of edge/test/sim, excluded/test/sim, origin/test/sim");
    let output = project.run_relaysim(&["recheck", "undescribed.bundle", "--neighbours=0", "--", "-p=edge"]);
    output.assert_exit_code(1).assert_contains("This is edge/test/sim");

    project.append_to_file("crates/edge/tests/sim.rs", "compile_error!(\"planted\");");
    project.run_campaign(&arguments).assert_exit_code(2);
    assert!(!project.root.join("r.xml").exists(), "a failed build left the previous report");
}

#[test]
fn only_targets_with_a_simulation_test_are_compiled() {
    let project = Project::new("target-discovery");
    let manifest =
        project.read_file("Cargo.toml").replace("relaysim.path", "simulator.package = 'relaysim'\nsimulator.path");
    project.write_file(
        "Cargo.toml",
        manifest + "[features]\nfec = []\n[[test]]\nname = 'fec'\nrequired-features = ['fec']",
    );
    // Only a compilation beyond macro expansion finds this error.
    let invalid_source = "fn main() { let _: u8 = (); }";
    for path in ["src/main.rs", "tests/ordinary.rs", "tests/fec.rs"] {
        project.write_file(path, invalid_source);
    }
    let test = format_client_test("generated", "assert_eq!(Vec::<u8>::new(), [])").replace("relaysim::", "simulator::");
    project.write_file("tests/sim.rs", "mod nested { include!(\"../test.in\"); }").write_file("test.in", "");
    project.run_campaign(ONE_SEED).assert_exit_code(2).assert_contains("no #[relaysim::test] function");
    project.write_file("test.in", test).run_campaign(ONE_SEED).assert_passed(1).assert_contains("nested::generated");
    project.run_campaign(&["--test=sim", "--test=fec"]).assert_exit_code(2).assert_contains("required-features");
}

#[test]
fn features_of_serde_json_and_tracing_do_not_affect_the_simulator() {
    let project = Project::new("unified-features");
    project.append_to_file("Cargo.toml", "serde_json = { version = '1', features = ['arbitrary_precision'] }\n");
    project.append_to_file("Cargo.toml", &TRACING_DEPENDENCY.replace("std", "release_max_level_info"));
    let statements = "assert_eq!(tracing::level_filters::STATIC_MAX_LEVEL, tracing::Level::TRACE)";
    project.write_file("tests/sim.rs", format_client_test("logs", statements));
    project.write_file(
        "faults.toml",
        "[[fault]]\nat = '0s'\nkind = 'loss'\nhost = '*'\nprobability = 0.1\nduration = '1s'",
    );
    project.run_campaign(&["--seeds=0", "--schedule=faults.toml"]).assert_passed(1);
}

#[test]
fn feature_reaches_every_member_of_a_workspace_without_a_resolver_key() {
    let project = create_workspace("no-resolver");
    project.write_file("Cargo.toml", "[workspace]\nmembers = ['crates/*']");
    for name in ["unresolved-first", "unresolved-second"] {
        project.write_package(&format!("crates/{name}"), format_manifest(name) + "[features]\nfec = []", "");
        let test = format_client_test("has_feature", "assert!(cfg!(feature = \"fec\"))");
        project.write_file(&format!("crates/{name}/tests/sim.rs"), test);
    }
    project.run_campaign(&["--workspace", "--features=fec", "--seeds=0"]).assert_passed(2);
}

#[test]
fn dependency_of_a_package_without_a_workspace_is_no_member() {
    let project = Project::new("implicit-workspace");
    project.append_to_file("Cargo.toml", "[features]\nmock = []\n[dev-dependencies.support]\npath = 'support'");
    let dependencies = "[dependencies]\nimplicit-workspace.path = '..'\n\
                        [dev-dependencies]\nimplicit-workspace = { path = '..', features = ['mock'] }";
    project.write_package("support", format_package("support") + dependencies, "");
    project.write_file("tests/sim.rs", format_client_test("unmocked", "assert!(!cfg!(feature = \"mock\"))"));
    project.run_campaign(&["--seeds=0", "--workspace"]).assert_passed(1);
}

#[test]
fn path_dependency_behind_a_feature_of_a_dependency_has_overflow_checks() {
    let project = Project::new("indirect-feature");
    project.append_to_file("Cargo.toml", "codec.path = '../codec'");
    let manifest = format_package("codec") + "[dependencies]\nfec = { path = '../fec', optional = true }";
    project.write_package("../codec", manifest, "pub use fec::*;");
    project.write_package("../fec", format_package("fec"), "pub fn increment_number(number: u8) -> u8 { number + 1 }");
    project.write_file("tests/sim.rs", format_client_test("wraps", "codec::increment_number(255)"));
    project.run_campaign(&["--seeds=0", "--features=codec/fec"]).assert_exit_code(1).assert_contains("overflow");
}

#[test]
fn no_test_is_omitted_because_of_a_reexport_or_an_equal_name() {
    let project = create_workspace("omitted-tests");
    let test = format_client_test("reconnect", "()");
    let manifest = format_manifest("support").replace("[dependencies]\n", "").replace("[dev-", "[");
    project.write_package("crates/support", manifest, "pub use relaysim::*;");
    project.write_file("crates/support/tests/sim.rs", format!("{test} mod shadowed {{ {test} }}"));
    let dependency = "[dev-dependencies]\nrelaysim = { package = 'support', path = '../support' }";
    project.write_package("crates/reexported", format_package("reexported") + dependency, "");
    project.write_file("crates/reexported/tests/sim.rs", format!("mod nested {{ {test} }}"));
    project.run_campaign(ONE_SEED).assert_passed(3);
    let output = project.run_campaign(&["reconnect", "--seeds=0"]).assert_passed(2);
    output.assert_contains("nested::reconnect").assert_contains("does not select shadowed::reconnect");

    project.run_campaign(&["shadowed::reconnect", "--skip=reconnect", "--seeds=0"]).assert_passed(1);
    project.write_package(
        "crates/aliased",
        format_package("aliased") + "[dev-dependencies]\nsupport.path = '../support'",
        "",
    );
    project.write_file("crates/aliased/tests/sim.rs", format!("extern crate support as relaysim; {test}"));
    project.run_campaign(ONE_SEED).assert_passed(4);

    let failing_test = format_client_test("reconnect", "assert!(false)");
    project.write_file(
        "crates/reexported/tests/sim.rs",
        format!("const _: () = {{ {test} }}; const _: () = {{ {failing_test} }};"),
    );
    project.run_campaign(&["--seeds=0", "-p=reexported"]).assert_exit_code(2).assert_contains("2 tests named");
}

#[test]
fn feature_of_a_dependency_does_not_reach_an_unselected_member() {
    let project = Project::new("two-codecs");
    project.append_to_file("Cargo.toml", "codec.path = '../codec'\n[workspace]\nmembers = ['legacy']");
    project.write_package("../codec", format_package("codec") + "[features]\nfec = []", "");
    project.write_package("../old-codec", format_package("codec").replace("0.1.0", "0.0.1"), "");
    project.write_package("legacy", format_package("legacy") + "[dependencies]\ncodec.path = '../../old-codec'", "");
    project.write_file("tests/sim.rs", format_client_test("passes", "()"));
    project.run_campaign(&["--seeds=0", "--features=codec/fec"]).assert_passed(1);
}
