//! `cargo relaysim init`.

use crate::fixture::{Project, format_manifest, format_package};

#[test]
fn init_adds_a_passing_test_to_a_package_without_dependencies() {
    let project = Project::new("init-empty");
    project.write_file("Cargo.toml", format_package("init-empty"));
    project.run_relaysim(&["run"]).assert_exit_code(2).assert_contains("cargo relaysim init");
    project.run_relaysim(&["init"]).assert_exit_code(0);
    project.run_campaign(&["echo_survives_restart", "--seeds", "0..50"]).assert_passed(50);
}

#[test]
fn init_keeps_an_existing_test_file() {
    let project = Project::new("init-existing");
    project.write_file("tests/sim.rs", "// existing");
    project.run_relaysim(&["init"]).assert_exit_code(2).assert_contains("sim.rs already exists");
    assert_eq!(project.read_file("tests/sim.rs"), "// existing");
    assert_eq!(project.read_file("Cargo.toml"), format_manifest("init-existing"));
}

#[test]
fn init_in_a_virtual_workspace_requires_a_package() {
    let project = Project::new("init-virtual");
    project.write_file("Cargo.toml", "[workspace]\nresolver = \"3\"\nmembers = [\"first\", \"second\"]");
    for name in ["first", "second"] {
        project.write_file(&format!("{name}/Cargo.toml"), format_package(name));
        project.write_file(&format!("{name}/src/lib.rs"), "");
    }
    project.run_relaysim(&["init"]).assert_exit_code(2).assert_contains("first, second");
    project.run_relaysim(&["init", "--package", "second"]).assert_exit_code(0);
    assert!(project.read_file("second/tests/sim.rs").contains("fn echo_survives_restart"));
    assert_eq!(project.read_file("first/Cargo.toml"), format_package("first"));
}

#[test]
fn init_locks_versions_that_the_toolchain_supports_in_edition_2021() {
    let project = Project::new("init-2021");
    project.write_file("Cargo.toml", format_package("init-2021").replace("2024", "2021"));
    std::fs::remove_file(project.root.join("Cargo.lock")).unwrap();
    let output = project.run_relaysim(&["init"]).assert_exit_code(0).assert_contains("compatible versions");
    assert!(
        output.stderr.contains("to latest Rust 1.") && !output.stderr.contains("(requires Rust"),
        "{}",
        output.stderr
    );
}

#[test]
fn init_declares_its_test_if_cargo_would_not_find_it() {
    let project = Project::new("init-autotests");
    project.write_file(
        "Cargo.toml",
        format_package("init-autotests").replace("[package]", "[package]\nautotests = false"),
    );
    project.run_relaysim(&["init"]).assert_exit_code(0);
    project
        .run_cargo(&["metadata", "--no-deps", "--format-version=1"])
        .assert_exit_code(0)
        .assert_contains("tests/sim.rs");
}

#[test]
#[should_panic(expected = "KNOWN BUG upgraded-lock-file:")]
fn init_keeps_the_locked_version_of_a_dependency() {
    let project = Project::new("init-locked");
    project.write_file("Cargo.toml", format_package("init-locked") + "\n[dependencies]\nlibc = '0.2'\n");
    project.run_cargo(&["update", "libc", "--precise=0.2.159"]).assert_exit_code(0);
    project.run_relaysim(&["init"]).assert_exit_code(0);
    let tree = project.run_cargo(&["tree", "--edges=normal"]).assert_exit_code(0).assert_contains("libc v").stdout;
    assert!(tree.contains("libc v0.2.159"), "KNOWN BUG upgraded-lock-file: {tree}");
}
