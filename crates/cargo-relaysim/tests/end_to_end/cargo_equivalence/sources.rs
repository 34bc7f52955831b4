//! The mirror gives the compiler the current sources.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::os::unix::process::CommandExt;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process_group};

use super::ONE_SEED;
use crate::fixture::{Project, format_client_test, format_package, run_command};

const ALLOCATOR_SOURCE: &str = "#[global_allocator]\nstatic ALLOCATOR: std::alloc::System = std::alloc::System;\n";

#[test]
fn file_that_is_saved_during_a_build_is_in_it_and_in_the_next_one() {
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
        .assert_exit_code(1)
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
fn build_script_and_macro_see_regular_files() {
    let project = Project::new("regular-files");
    let statement = format_rule_count_statement("entry.file_type().unwrap().is_file()");
    project.write_file("build.rs", format!("fn main() {{ {statement} }}")).write_file("firewall.rules", "");
    let source = r#"#[proc_macro] pub fn has_rules(_: proc_macro::TokenStream) -> proc_macro::TokenStream {
        let path = std::env::var("CARGO_MANIFEST_DIR").unwrap() + "/firewall.rules";
        std::fs::symlink_metadata(path).unwrap().is_file().to_string().parse().unwrap()
    }"#;
    project.write_package("macros", format_package("macros") + "[lib]\nproc-macro = true\n", source);
    project.append_to_file("Cargo.toml", "macros.path = 'macros'\n");
    let check = r#"assert_eq!((env!("RULE_COUNT"), macros::has_rules!()), ("1", true))"#;
    project.write_file("tests/sim.rs", format_client_test("rules", check));
    project.run_campaign(ONE_SEED).assert_passed(1);
}

#[test]
fn build_script_sees_a_clean_checkout_and_the_parent_of_a_symlinked_member() {
    let project = Project::new("original-directory");
    let build_script = r#"fn main() {
        let output = std::process::Command::new("git").args(["diff", "--name-only"]).output().unwrap();
        assert!(output.status.success() && output.stdout.is_empty(), "{output:?}");
        assert_eq!(std::fs::read_to_string("../schema").unwrap(), "outer");
    }"#;
    project.write_package("../codec", format_package("codec"), "").write_file("../codec/build.rs", build_script);
    for arguments in [["-C", "../codec", "init", "."], ["-C", "../codec", "add", "."]] {
        run_command(&mut project.create_command("git", &arguments)).assert_exit_code(0);
    }
    symlink("../codec", project.root.join("codec")).unwrap();
    project.write_file("../schema", "outer").write_file("schema", "inner");
    project.append_to_file("Cargo.toml", "codec.path = 'codec'\n[workspace]\n");
    project.write_file("tests/sim.rs", format_client_test("passes", "()")).run_campaign(ONE_SEED).assert_passed(1);
}

#[test]
fn module_that_a_build_script_generates_in_its_package_is_compiled() {
    let project = Project::new("generated-module");
    let build_script = r#"fn main() {
        std::fs::copy("input.txt", "generated.rs").unwrap();
        println!("cargo::rerun-if-changed=input.txt");
    }"#;
    let test = format_client_test("value", "assert_eq!(generated_module::VALUE, 1)");
    project.write_file("build.rs", build_script).write_file("tests/sim.rs", test);
    project.append_to_file("Cargo.toml", "[lib]\npath = 'lib.rs'\n");
    project.write_file("lib.rs", "mod generated; pub use generated::VALUE;");
    project.write_file("input.txt", "pub const VALUE: u8 = 1;").run_campaign(ONE_SEED).assert_passed(1);
    project.run_campaign(&["--seeds=1"]).assert_passed(1);
    project.write_file("input.txt", "pub const VALUE: u8 = 2;").run_campaign(ONE_SEED).assert_exit_code(1);
}

#[test]
fn generated_lock_file_and_edited_allocator_are_found_from_the_manifest_directory() {
    let project = Project::new("manifest-directory");
    let build_script =
        r#"fn main() { std::fs::read(std::env::var("CARGO_MANIFEST_DIR").unwrap() + "/Cargo.lock").unwrap(); }"#;
    project.write_file("build.rs", build_script).write_file("src/allocator.rs", ALLOCATOR_SOURCE);
    let inclusion = r#"include!(concat!(env!("CARGO_MANIFEST_DIR"), "/src/allocator.rs"));"#;
    project.write_file("tests/sim.rs", format_client_test("passes", "()") + inclusion);
    std::fs::remove_file(project.root.join("Cargo.lock")).unwrap();
    project.run_campaign(ONE_SEED).assert_passed(1);
}

#[test]
fn build_script_does_not_rerun_for_a_change_that_git_ignores() {
    let project = Project::new("ignored-directories");
    let build_script = r#"fn main() { println!("cargo::rustc-env=TIME={:?}", std::time::SystemTime::now()) }"#;
    project.write_file("build.rs", build_script).write_file(".gitignore", "logs/\n");
    project.write_file("tests/sim.rs", format_client_test("time", r#"assert_eq!(env!("TIME"), "")"#));
    for arguments in [["init", "."], ["add", "."]] {
        run_command(&mut project.create_command("git", &arguments)).assert_exit_code(0);
    }
    let messages = ["first", "second", "third"].map(|text| {
        project.write_file("tests/logs/run.txt", text);
        project.run_campaign(ONE_SEED).assert_exit_code(1).parse_verdicts().remove(0)["message"].clone()
    });
    assert!(messages.iter().all(|message| *message == messages[0]), "{messages:?}");
}

#[test]
fn changed_lock_file_reruns_the_build_script_that_watches_it() {
    let project = Project::new("watched-lock-file");
    let build_script = r##"fn main() {
        println!("cargo::rerun-if-changed=Cargo.lock");
        println!("cargo::rustc-env=IS_EDITED={}", std::fs::read_to_string("Cargo.lock").unwrap().contains("# edited"));
    }"##;
    let test = format_client_test("lock", r#"assert_eq!(env!("IS_EDITED"), "false")"#);
    project
        .write_file("build.rs", build_script)
        .write_file("tests/sim.rs", test)
        .run_campaign(ONE_SEED)
        .assert_passed(1);
    project.append_to_file("Cargo.lock", "# edited\n").run_campaign(ONE_SEED).assert_exit_code(1);
}
