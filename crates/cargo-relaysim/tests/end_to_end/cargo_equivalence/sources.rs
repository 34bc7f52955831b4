//! The mirror gives the compiler the current sources.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::os::unix::process::CommandExt;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process_group};

use super::ONE_SEED;
use crate::fixture::{Project, format_client_test};

const ALLOCATOR_SOURCE: &str = "#[global_allocator]\nstatic ALLOCATOR: std::alloc::System = std::alloc::System;\n";

#[test]
fn file_that_is_saved_during_a_build_is_in_the_next_one() {
    let project = Project::new("saved-during-build");
    project.write_file("src/main.rs", format!("{ALLOCATOR_SOURCE}pub const HAS_BUG: bool = false;"));
    project.write_file("../next.rs", "pub const HAS_BUG: bool = true;");
    // The build script saves the file after the mirror was created, and before the test is compiled.
    let root = &project.root;
    let save_statement =
        format!("std::fs::copy(concat!({root:?}, \"/../next.rs\"), concat!({root:?}, \"/src/main.rs\"))");
    project.write_file(
        "build.rs",
        format!("fn main() {{ {save_statement}.unwrap(); println!(\"cargo::rerun-if-changed=build.rs\"); }}"),
    );
    let test = format_client_test("checks", "assert!(!program::HAS_BUG)");
    project.write_file("tests/sim.rs", test + "#[path = \"../src/main.rs\"] mod program;");
    project
        .run_campaign(ONE_SEED)
        .assert_passed(1)
        .assert_contains("instead of the #[global_allocator] in src/main.rs");
    project.run_campaign(ONE_SEED).assert_exit_code(1);
}

#[test]
fn replaced_symlink_reruns_the_build_script() {
    let project = Project::new("replaced-symlink");
    project.write_file("first/version", "1").write_file("second/version", "2");
    let build_script = r#"fn main() {
        println!("cargo::rerun-if-changed=schema");
        println!("cargo::rustc-env=SCHEMA={}", std::fs::read_to_string("schema/version").unwrap());
    }"#;
    project.write_file("build.rs", build_script);
    project.write_file("tests/sim.rs", format_client_test("schema", r#"assert_eq!(env!("SCHEMA"), "1")"#));
    for (directory, expected_exit_code) in [("first", 0), ("second", 1)] {
        symlink(directory, project.root.join("schema")).unwrap();
        project.run_campaign(ONE_SEED).assert_exit_code(expected_exit_code);
        std::fs::remove_file(project.root.join("schema")).unwrap();
    }
}

#[test]
fn killed_build_leaves_no_mirror() {
    let project = Project::new("killed-build");
    let mut command = project.create_relaysim_command(&["run", "--target-dir=output"]);
    let mut child = command.process_group(0).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Compiling")));
    let mirror = project.root.join("output/relaysim/mirror");
    assert!(mirror.exists());
    kill_process_group(Pid::from_child(&child), Signal::KILL).unwrap();
    child.wait().unwrap();
    std::fs::File::open(mirror.with_file_name("lock")).unwrap().lock().unwrap();
    assert!(!mirror.exists());
}

/// A build script's statement that sets `RULE_COUNT` to the number of `*.rules` entries that satisfy `condition`.
fn format_rule_count_statement(condition: &str) -> String {
    format!(
        r#"let entries = std::fs::read_dir(".").into_iter().flatten().flatten();
        let count = entries.filter(|entry| entry.path().extension() == Some("rules".as_ref()) && {condition}).count();
        println!("cargo::rustc-env=RULE_COUNT={{count}}\ncargo::rerun-if-changed=build.rs");"#
    )
}

#[test]
fn build_script_that_outlives_a_killed_command_still_sees_its_package() {
    let project = Project::new("orphaned-build");
    let (started_path, killed_path) = (project.root.join("../started"), project.root.join("../killed"));
    // The delay gives an early removal of the mirror the time to complete.
    let build_script = format!(
        "fn main() {{ std::fs::write({started_path:?}, []).unwrap();
        while !std::fs::exists({killed_path:?}).unwrap() {{ std::thread::yield_now(); }}
        std::thread::sleep(std::time::Duration::from_secs(2)); {} }}",
        format_rule_count_statement("true")
    );
    project.write_file("build.rs", build_script).write_file("firewall.rules", "");
    project.write_file("tests/sim.rs", format_client_test("rules", r#"assert_eq!(env!("RULE_COUNT"), "1")"#));
    let mut child = project.create_relaysim_command(&["run", "--seeds=0"]).stderr(Stdio::null()).spawn().unwrap();
    while !started_path.exists() {
        assert_eq!(child.try_wait().unwrap(), None);
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    child.kill().unwrap();
    child.wait().unwrap();
    project.write_file("../killed", "").run_campaign(ONE_SEED).assert_passed(1);
}

#[test]
#[should_panic(expected = "KNOWN BUG mirrored-symlinks:")]
fn build_script_sees_regular_files() {
    let project = Project::new("regular-files");
    let statement = format_rule_count_statement("entry.file_type().unwrap().is_file()");
    project.write_file("build.rs", format!("fn main() {{ {statement} }}")).write_file("firewall.rules", "");
    project
        .write_file("tests/sim.rs", format_client_test("rules", r#"assert_ne!(env!("RULE_COUNT"), "0", "no rules")"#));
    let output = project.run_campaign(ONE_SEED);
    assert!(!output.stdout.contains("no rules"), "KNOWN BUG mirrored-symlinks: the build script found no regular file");
    output.assert_passed(1);
}
