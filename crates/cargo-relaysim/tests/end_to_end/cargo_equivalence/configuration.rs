//! Cargo's configuration files and variables.

use super::{ONE_SEED, create_workspace, format_test_pair};
use crate::fixture::{Project, RUSTFLAGS, format_client_test, format_manifest, format_package, run_command};

/// Each configuration gives the fixture's usual flags, so no dependency is compiled again.
#[test]
fn rustflags_are_those_that_cargo_computes() {
    let project = Project::new("computed-rustflags");
    project.write_file("tests/sim.rs", format_client_test("flag", "assert!(cfg!(fixture_rustflag))"));
    let profile = project.read_file(".cargo/config.toml").split_once('\n').unwrap().1.to_owned();
    project.write_file(".cargo/flags.toml", format!("build.rustflags = {RUSTFLAGS:?}"));
    for (config, variable) in [
        ("include = ['flags.toml']\ntarget.'cfg(not(relaysim))'.rustflags = '-Ctarget-cpu=native'".into(), None),
        (format!("target.'cfg(all(relaysim, debug_assertions))'.rustflags = {RUSTFLAGS:?}"), None),
        ("build.rustflags = ['--cfg']".into(), Some(("CARGO_BUILD_RUSTFLAGS", "fixture_rustflag"))),
    ] {
        project.write_file(".cargo/config.toml", format!("{config}\n{profile}"));
        run_command(project.create_relaysim_command(&["run", "--seeds=0"]).envs(variable)).assert_exit_code(0);
    }
}

#[test]
fn user_rustc_wrapper_compiles_the_test() {
    let project = Project::new("user-wrapper");
    project.write_file("wrapper.sh", "#!/bin/sh\nIS_WRAPPED=true exec \"$@\"");
    run_command(&mut project.create_command("install", &["wrapper.sh", "wrapper"])).assert_exit_code(0);
    project.write_file("tests/sim.rs", format_client_test("wrapped", "assert_eq!(env!(\"IS_WRAPPED\"), \"true\")"));
    project.run_campaign(&["--seeds=0", "--config=build.rustc-wrapper='./wrapper'"]).assert_passed(1);
}

#[test]
fn delegated_build_starts_in_the_directory_of_the_outer_command() {
    let project = create_workspace("outer-directory");
    project.write_package("crates/configured", format_manifest("configured"), "");
    project.write_file("crates/configured/.cargo/config.toml", "env.RELAY_MODE = 'development'");
    project.write_file(
        "crates/configured/tests/sim.rs",
        format_test_pair("assert_eq!(option_env!(\"RELAY_MODE\"), None)"),
    );
    project.run_cargo(&["test"]).assert_exit_code(0).assert_contains("2 passed");
}

#[test]
fn patch_of_the_configuration_that_refers_to_a_member_is_a_clear_error() {
    let project = create_workspace("patched-member");
    project.write_package("crates/either", format_package("either"), "");
    project.write_package("crates/relay", format_manifest("relay") + "either = '0.1'", "");
    project.append_to_file(".cargo/config.toml", "[patch.crates-io]\neither.path = 'crates/either'");
    project.run_campaign(ONE_SEED).assert_exit_code(2).assert_contains("move that entry to the root Cargo.toml");
}

#[test]
fn profile_of_the_configuration_applies_to_members() {
    let project = Project::new("configured-profile");
    let statements = "assert!(!cfg!(debug_assertions)); let _ = std::hint::black_box(255_u8) + 1";
    project.write_file("tests/sim.rs", format_client_test("unchecked", statements));
    project.append_to_file(".cargo/config.toml", "debug-assertions = false\n");
    project.run_campaign(ONE_SEED).assert_exit_code(1).assert_contains("add with overflow");
    let arguments = ["--seeds=0", "--config=profile.relaysim.overflow-checks=false"];
    project.run_campaign(&arguments).assert_passed(1);
}
