//! A C++ library, assembly and constructors are guarded and isolated alike in a static and in a dynamic build.
#![cfg(target_arch = "x86_64")]

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde_json::Value;

use crate::fixture::{CommandOutput, Project, create_temporary_directory, run_command};

const DEPENDENCIES: &str = r#"ahash = "0.8"
fastrand = "2"
fastrand-1 = { package = "fastrand", version = "1" }
hashbrown = "0.16"
libc = "0.2"
"#;

static STATIC_PROJECT: LazyLock<Project> = LazyLock::new(|| {
    let project = write_sources(Project::new("native-code"), &["-c"]);
    run_command(&mut project.create_command("ar", &["rc", "libcodec.a", "codec.o"])).assert_exit_code(0);
    project
});
static DYNAMIC_PROJECT: LazyLock<Project> = LazyLock::new(|| {
    let project = write_sources(Project::new("native-code").separate_target_directory(), &["-shared", "-olibcodec.so"]);
    project.append_to_file("Cargo.toml", "[package.metadata.relaysim]\ndynamic-linking = true\n");
    project
});

fn write_sources(project: Project, compiler_flags: &[&str]) -> Project {
    let root = project.root.display();
    let directives = format!(
        "cargo::rustc-link-search={root}\ncargo::rustc-link-arg=-Wl,-rpath,{root}\ncargo::rerun-if-changed=codec.cpp"
    );
    project
        .append_to_file("Cargo.toml", DEPENDENCIES)
        .write_file("build.rs", format!("fn main() {{ println!({directives:?}) }}"))
        .write_file("codec.cpp", include_str!("sources/native_code/codec.cpp"))
        .write_file("tests/scenario/mod.rs", include_str!("sources/statics/scenario.rs"))
        .write_file("tests/sim.rs", include_str!("sources/native_code/test.rs"));
    run_command(project.create_command("c++", &["-fPIC", "codec.cpp"]).args(compiler_flags)).assert_exit_code(0);
    project
}

/// Each campaign has its own ledger, because the tests share the projects.
fn run_campaign(project: &Project, arguments: &[&str]) -> CommandOutput {
    let directory = create_temporary_directory();
    project
        .run_campaign(&[&["--seeds=0", "--output-directory", directory.path().to_str().unwrap()], arguments].concat())
}

fn list_verdicts(project: &Project, arguments: &[&str]) -> BTreeMap<String, Value> {
    let verdicts = run_campaign(project, arguments).assert_contains("\"verdict\"").parse_verdicts();
    verdicts.into_iter().map(|verdict| (verdict["test"].as_str().unwrap().to_owned(), verdict)).collect()
}

/// Returns the trace hash of each test. `known_bugs` are tests that other functions check.
fn check_verdicts(project: &Project, arguments: &[&str], known_bugs: &[&str]) -> BTreeMap<String, Value> {
    let mut verdicts = list_verdicts(project, &[&["--verify=all"], arguments].concat());
    assert_eq!(verdicts.len(), project.read_file("tests/sim.rs").matches("#[relaysim::test]").count());
    verdicts.retain(|test, _| !known_bugs.contains(&test.as_str()));
    let unexpected_verdicts = verdicts.iter().filter(|(test, verdict)| match test.as_str() {
        "host_modifies_library_after_set_up" => verdict["kind"] != "shared_static",
        "assertion_fails" => verdict["kind"] != "crash",
        _ => verdict["status"] != "passed",
    });
    let lines =
        unexpected_verdicts.map(|(test, verdict)| format!("{test}: {} {}\n", verdict["kind"], verdict["message"]));
    let text = String::from_iter(lines);
    assert!(text.is_empty(), "{text}");
    verdicts.into_iter().map(|(test, verdict)| (test, verdict["trace_hash"].clone())).collect()
}

fn check_both_builds(arguments: &[&str]) -> [BTreeMap<String, Value>; 2] {
    [
        check_verdicts(
            &STATIC_PROJECT,
            arguments,
            &["caching_resolver_is_guarded", "stack_after_a_variadic_call_is_sent", "sum_of_nans_is_sent"],
        ),
        check_verdicts(
            &DYNAMIC_PROJECT,
            arguments,
            &[
                "caching_resolver_is_guarded",
                "stack_after_a_variadic_call_is_sent",
                "sum_of_nans_is_sent",
                "host_modifies_library_after_set_up",
            ],
        ),
    ]
}

#[test]
fn both_builds_have_the_expected_verdicts_and_equal_hashers() {
    let [static_hashes, dynamic_hashes] = check_both_builds(&[]);
    assert_eq!(static_hashes["hashers_are_sent"], dynamic_hashes["hashers_are_sent"]);
}

#[test]
#[ignore = "needs qemu-user"]
fn hashes_are_equal_on_another_cpu() {
    assert_eq!(check_both_builds(&["--runner=qemu-x86_64 -cpu Nehalem"]), check_both_builds(&[]));
}

#[test]
#[ignore = "needs qemu-user"]
#[should_panic(expected = "KNOWN BUG uninitialized-bytes-on-another-cpu:")]
fn uninitialized_stack_of_a_dynamic_build_is_equal_on_another_cpu() {
    const TEST: &str = "stack_after_a_variadic_call_is_sent";
    let [expected, actual] = ["Haswell", "Nehalem"].map(|model| {
        let verdict = &list_verdicts(&DYNAMIC_PROJECT, &[TEST, &format!("--runner=qemu-x86_64 -cpu {model}")])[TEST];
        assert_eq!(verdict["status"], "passed");
        verdict["trace_hash"].clone()
    });
    assert_eq!(actual, expected, "KNOWN BUG uninitialized-bytes-on-another-cpu: its string functions differ");
}

#[test]
#[ignore = "needs valgrind"]
fn hash_is_equal_under_valgrind() {
    const TEST: &str = "first_instruction_of_a_function_uses_a_static";
    let [expected, actual] = ["--runner=env", "--runner=valgrind -q --tool=none"].map(|runner| {
        list_verdicts(&STATIC_PROJECT, &[TEST, runner, "--hang-timeout=10m"])[TEST]["trace_hash"].clone()
    });
    assert_eq!(actual, expected);
}

#[test]
#[ignore = "needs qemu-user"]
#[should_panic(expected = "KNOWN BUG emulated-nan:")]
fn sum_of_nans_is_equal_under_an_emulator() {
    const TEST: &str = "sum_of_nans_is_sent";
    let [expected, actual] = ["--runner=env", "--runner=qemu-x86_64"].map(|runner| {
        let verdict = &list_verdicts(&STATIC_PROJECT, &[TEST, runner])[TEST];
        assert_eq!(verdict["status"], "passed");
        verdict["trace_hash"].clone()
    });
    assert_eq!(actual, expected, "KNOWN BUG emulated-nan: QEMU selected the other operand");
}

#[test]
#[should_panic(expected = "KNOWN BUG shared-c-statics:")]
fn shared_library_that_the_set_up_function_has_called_needs_a_declaration() {
    const TEST: &str = "host_modifies_library_after_set_up";
    let verdict = &list_verdicts(&DYNAMIC_PROJECT, &[TEST])[TEST];
    assert!(verdict["status"] != "passed", "KNOWN BUG shared-c-statics: hosts share the library");
    assert_eq!(verdict["kind"], "shared_static");
}

#[test]
#[should_panic(expected = "KNOWN BUG constructor-thread-local:")]
fn thread_local_of_a_constructor_reaches_the_hosts() {
    const TEST: &str = "constructor_sets_thread_local";
    let verdict = &list_verdicts(&STATIC_PROJECT, &[TEST, "--parameter=checks_value=true"])[TEST];
    assert!(verdict["kind"] != "panic", "KNOWN BUG constructor-thread-local: the host has the initial value");
    assert_eq!(verdict["status"], "passed");
}

#[test]
fn refused_stack_gives_no_verdict() {
    let output = run_campaign(&STATIC_PROJECT, &["stacks_are_mapped", "--runner=prlimit --data=1000000000"]);
    output.assert_exit_code(4).assert_contains("cannot map memory");
}

#[test]
fn too_many_copies_of_statics_are_a_named_limit() {
    let output = run_campaign(&STATIC_PROJECT, &["large_static_is_copied", "--parameter=host_count=400"]);
    output.assert_exit_code(1).assert_contains("\"unsupported\"").assert_contains("copies of statics");
}

#[test]
#[should_panic(expected = "KNOWN BUG library-resolver:")]
fn caching_resolver_of_a_shared_library_sees_the_simulated_cpu() {
    const TEST: &str = "caching_resolver_is_guarded";
    let verdict = &list_verdicts(&DYNAMIC_PROJECT, &[TEST])[TEST];
    assert!(verdict["kind"] != "panic", "KNOWN BUG library-resolver: it saw the real CPU");
    assert_eq!(verdict["status"], "passed");
}

#[test]
#[should_panic(expected = "KNOWN BUG generated-code:")]
fn generated_code_sees_the_simulated_cpu_after_a_long_loop() {
    const TEST: &str = "long_generated_loop_completes";
    let verdict = &list_verdicts(&STATIC_PROJECT, &[TEST, "--parameter=checks_value=true"])[TEST];
    assert!(verdict["kind"] != "panic", "KNOWN BUG generated-code: it saw the real CPU");
    assert_eq!(verdict["status"], "passed");
}

#[test]
fn replay_ignores_the_search_path_of_a_library_and_the_tunables_of_the_caller() {
    let project = Project::new("library-search-path").separate_target_directory();
    let root = project.root.display();
    let compile_library = |name: &str, source: &str, flags: &[&str]| {
        project.write_file("library.c", source);
        let arguments = ["-shared", "-fPIC", "library.c", &format!("-olib{name}.so")];
        run_command(project.create_command("cc", &arguments).args(flags)).assert_exit_code(0);
    };
    compile_library("table", "int get_value(void) { return 1; }", &[]);
    let flags = ["-L.", "-ltable", &format!("-Wl,--disable-new-dtags,-rpath,{root}")];
    compile_library("codec", "int get_value(void); int read_value(void) { return get_value(); }", &flags);
    let directives = format!("cargo::rustc-link-search={root}\ncargo::rustc-link-arg=-Wl,-rpath,{root}");
    let declaration = "#[link(name = \"codec\")] unsafe extern \"C\" { safe fn read_value() -> i32; }\n";
    let statement = "assert_eq!(read_value(), 2, \"{:p}\", &std::hint::black_box(0))";
    project
        .append_to_file("Cargo.toml", "[package.metadata.relaysim]\ndynamic-linking = true\n")
        .write_file("build.rs", format!("fn main() {{ println!({directives:?}) }}"))
        .write_file("tests/sim.rs", crate::fixture::format_client_test("codec", statement) + declaration);
    let verdicts = project.run_campaign(&["--seeds=0"]).assert_exit_code(1).parse_verdicts();
    let arguments = ["replay", verdicts[0]["bundle"].as_str().unwrap(), "--runner=env"];
    let tunables = "glibc.rtld.optional_static_tls=65536";
    run_command(project.create_relaysim_command(&arguments).env("GLIBC_TUNABLES", tunables)).assert_exit_code(0);
    compile_library("table", "int get_value(void) { return 2; }", &[]);
    project.run_relaysim(&arguments).assert_exit_code(0);
}
