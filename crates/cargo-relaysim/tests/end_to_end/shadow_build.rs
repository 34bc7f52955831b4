//! Compiler settings, incremental rebuilds and diagnostics of the shadow build.

use std::time::Duration;
use std::{fs, thread};

use object::{Object, ObjectKind};

use crate::fixture::{Project, RUSTFLAGS, format_client_test, run_command};

const ONE_SEED: &[&str] = &["--seeds", "0..1"];

#[test]
fn executable_is_static_and_position_dependent_with_line_tables() {
    let project = Project::new("linking");
    project.append_to_file("Cargo.toml", "[profile.release]\nstrip = true\ndebug = false\npanic = \"abort\"");
    project.write_file("tests/sim.rs", format_client_test("fails", "assert_eq!(1, 2)"));
    project.run_campaign(ONE_SEED).assert_exit_code(1).assert_contains("the quick profile");
    let path = fs::read_dir(project.root.join(".relaysim/builds")).unwrap().next().unwrap().unwrap().path();
    let contents = fs::read(path).unwrap();
    let executable = object::File::parse(contents.as_slice()).unwrap();
    assert_eq!(executable.kind(), ObjectKind::Executable);
    assert!(executable.section_by_name(".interp").is_none());
    assert!(executable.section_by_name(".debug_line").is_some());
}

#[test]
fn user_code_has_debug_assertions_and_overflow_checks() {
    let project = Project::new_optimized("checks");
    let tests = format_client_test("assertion", "debug_assert!(false, \"planted assertion\")")
        + &format_client_test("overflow", "let _ = std::hint::black_box(255_u8) + 1")
        + &format_client_test("precondition", "let _ = unsafe { [0_u8].get_unchecked(std::hint::black_box(1)) }");
    project.write_file("tests/sim.rs", tests);
    for (test, expected) in [
        ("assertion", "planted assertion"),
        ("overflow", "attempt to add with overflow"),
        ("precondition", "unsafe precondition"),
    ] {
        project.run_campaign(&[test, "--seeds", "0..1"]).assert_exit_code(1).assert_contains(expected);
    }
}

#[test]
fn only_changed_packages_are_recompiled() {
    let project = Project::new("incremental");
    // Without `rerun-if-changed`, cargo fingerprints every file of the package.
    project.write_file("build.rs", "fn main() {}").write_file("src/lib.rs", "pub const VALUE: u8 = 1;");
    // The target's name is unique, because `cargo clean --package` for another project removes every artifact of a name.
    project.write_file("tests/constant.rs", format_client_test("value", "assert_eq!(incremental::VALUE, 1)"));
    project.run_campaign(ONE_SEED).assert_passed(1);

    // The simulation build keeps its own directory for intermediate artifacts.
    project.write_file("../.cargo/config.toml", "build.build-dir = 'intermediate'");
    let output = project.run_campaign(&["--seeds", "1..2", "--offline"]).assert_passed(1);
    assert!(!output.stderr.contains("Compiling"), "{}", output.stderr);

    project.write_file("src/lib.rs", "pub const VALUE: u8 = 2;");
    let output = project.run_campaign(ONE_SEED).assert_exit_code(1);
    assert_eq!(output.stderr.matches("Compiling").count(), 1, "{}", output.stderr);
}

#[test]
fn concurrent_checkouts_that_share_a_target_directory_run_their_own_code() {
    let checkouts = ["first checkout", "second checkout", "third checkout"].map(|message| {
        let project = Project::new("checkout");
        project.write_file("tests/sim.rs", format_client_test("fails", &format!("assert!(false, {message:?})")));
        (project, message)
    });
    // The sources must be older than every artifact, also with coarse file timestamps.
    thread::sleep(Duration::from_millis(20));
    thread::scope(|scope| {
        for (project, message) in &checkouts {
            scope.spawn(|| project.run_campaign(ONE_SEED).assert_exit_code(1).assert_contains(message));
        }
    });
}

#[test]
fn rustflags_come_from_the_configuration_or_the_environment() {
    let project = Project::new("rustflags");
    project.write_file("tests/sim.rs", format_client_test("flag", "assert!(cfg!(fixture_rustflag))"));
    project.run_campaign(ONE_SEED).assert_passed(1);

    let config = project.read_file(".cargo/config.toml").replace(RUSTFLAGS, "-C target-cpu=native");
    project.write_file(".cargo/config.toml", config);
    project.run_campaign(ONE_SEED).assert_exit_code(2).assert_contains("target-cpu=native");

    let mut command = project.create_relaysim_command(&["run", "--seeds", "1..2", "--message-format", "json"]);
    run_command(command.env("RUSTFLAGS", RUSTFLAGS)).assert_passed(1);
}

#[test]
fn an_outdated_or_missing_lock_file_is_not_written() {
    let project = Project::new("lock-file");
    project.write_file("tests/sim.rs", format_client_test("passes", "()"));
    let outdated_lock = project.read_file("Cargo.lock");
    project.run_campaign(ONE_SEED).assert_passed(1);
    project.run_campaign(&["--locked"]).assert_exit_code(2).assert_contains("--locked");
    assert_eq!(project.read_file("Cargo.lock"), outdated_lock);

    fs::remove_file(project.root.join("Cargo.lock")).unwrap();
    // The unknown target ends the build after resolution, before it compiles unlocked versions.
    project.run_campaign(&["--test", "unknown"]).assert_exit_code(2).assert_contains("no test target named `unknown`");
    assert!(!project.root.join("Cargo.lock").exists());
}

#[test]
fn diagnostics_and_backtraces_name_the_original_files() {
    let project = Project::new_optimized("locations");
    project.write_file("src/lib.rs", "pub fn read_clock() {\n    undefined_function();\n}");
    project.write_file("tests/sim.rs", format_client_test("escapes", "locations::read_clock()"));
    let output = project.run_campaign(ONE_SEED).assert_exit_code(2).assert_contains("--> src/lib.rs:2:5");
    output.assert_contains(&format!("({})", project.root.display()));

    let source = "pub fn read_clock() {\n    std::hint::black_box(std::time::Instant::now());\n}";
    let output = project.write_file("src/lib.rs", source).run_relaysim(&["run", "--seeds", "0..1"]);
    let output = output.assert_exit_code(1).assert_contains("real_clock").assert_contains("src/lib.rs:2");
    assert!(!(output.stdout + &output.stderr).contains("relaysim/mirror"));
}

#[test]
fn executables_without_simulation_tests_are_not_started() {
    let project = Project::new("no-tests");
    project.append_to_file("Cargo.toml", "[[test]]\nname = \"custom\"\nharness = false");
    let marker = project.root.join("started");
    project.write_file("tests/custom.rs", format!("fn main() {{ std::fs::write({marker:?}, []).unwrap(); }}"));
    project.run_campaign(ONE_SEED).assert_exit_code(2).assert_contains("no #[relaysim::test] function");
    assert!(!marker.exists());
}

#[test]
#[should_panic(expected = "KNOWN BUG directory-in-build-id:")]
fn checkouts_in_two_directories_have_one_build_id() {
    let [first_id, second_id] = [(); 2].map(|()| {
        let project = Project::new("moved-checkout");
        project.write_file("tests/sim.rs", format_client_test("passes", "()"));
        project.run_campaign(ONE_SEED).assert_passed(1).parse_verdicts()[0]["build_id"].clone()
    });
    assert_eq!(first_id, second_id, "KNOWN BUG directory-in-build-id: the build contains absolute paths");
}
