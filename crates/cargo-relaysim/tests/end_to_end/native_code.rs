//! A C++ library, assembly and constructors are guarded and isolated alike in a static and in a dynamic build.
#![cfg(target_arch = "x86_64")]

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde_json::Value;

use crate::fixture::{CommandOutput, Project, create_temporary_directory, run_command};
use relaysim_shared_fixture::share_fixture;

const DEPENDENCIES: &str = r#"ahash = "0.8"
fastrand = "2"
fastrand-1 = { package = "fastrand", version = "1" }
hashbrown = "0.16"
libc = "0.2"
"#;

static STATIC_PROJECT: LazyLock<Project> =
    LazyLock::new(|| share_fixture!("static-native-code", create_static_project));

fn create_static_project() -> Project {
    let project = write_sources(Project::new("native-code").persist("static"), &["-c"]);
    run_command(&mut project.create_command("ar", &["rc", "libcodec.a", "codec.o"])).assert_exit_code(0);
    project
}

static DYNAMIC_PROJECT: LazyLock<Project> =
    LazyLock::new(|| share_fixture!("dynamic-native-code", create_dynamic_project));

fn create_dynamic_project() -> Project {
    let project = write_sources(
        Project::new("native-code").separate_target_directory().persist("dynamic"),
        &["-shared", "-olibcodec.so"],
    );
    project.append_to_file("Cargo.toml", "[package.metadata.relaysim]\ndynamic-linking = true\n");
    project
}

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

/// Returns the trace hash of each test, apart from those that other functions check.
fn check_verdicts(project: &Project, arguments: &[&str]) -> BTreeMap<String, Value> {
    let mut verdicts = list_verdicts(project, &[&["--verify=all"], arguments].concat());
    assert_eq!(verdicts.len(), project.read_file("tests/sim.rs").matches("#[relaysim::test]").count());
    verdicts.retain(|test, _| !["patch_of_compiled_code_is_guarded", "sum_of_nans_is_sent"].contains(&test.as_str()));
    let unexpected_verdicts = verdicts.iter().filter(|(test, verdict)| match test.as_str() {
        "host_modifies_library_after_set_up" => verdict["kind"] != "shared_static",
        "long_generated_loop_precedes_cpuid" | "long_generated_loop_is_on_the_stack" => {
            verdict["kind"] != "unsupported"
        }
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
    [&STATIC_PROJECT, &DYNAMIC_PROJECT].map(|project| check_verdicts(project, arguments))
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
fn generated_vex_reciprocal_is_exact() {
    const TEST: &str = "generated_vex_reciprocal_is_exact";
    let runner = if is_x86_feature_detected!("avx") { "--runner=env" } else { "--runner=qemu-x86_64 -cpu Haswell" };
    run_campaign(&STATIC_PROJECT, &[TEST, runner, "--parameter=has_avx=true"]).assert_passed(1);
}

#[test]
fn generated_code_is_guarded_after_many_rewrites() {
    const TEST: &str = "generated_code_is_guarded_after_many_rewrites";
    run_campaign(&STATIC_PROJECT, &[TEST, "--parameter=rewrite_count=130000", "--verify=0%"]).assert_passed(1);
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
fn heap_of_a_library_that_the_set_up_function_has_called_needs_a_declaration() {
    const TEST: &str = "hosts_modify_library_heap_after_set_up";
    let verdict = &list_verdicts(&STATIC_PROJECT, &[TEST])[TEST];
    assert!(verdict["status"] != "passed", "KNOWN BUG shared-c-statics: hosts share the counter");
    assert_eq!(verdict["kind"], "shared_static");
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
#[should_panic(expected = "KNOWN BUG patch-of-compiled-code:")]
fn patch_of_compiled_code_sees_the_simulated_cpu() {
    const TEST: &str = "patch_of_compiled_code_is_guarded";
    let verdict = &list_verdicts(&STATIC_PROJECT, &[TEST])[TEST];
    assert!(verdict["message"] != "cpuid saw the real CPU", "KNOWN BUG patch-of-compiled-code: it saw the real CPU");
    assert_eq!(verdict["status"], "passed");
}

#[test]
fn replay_ignores_the_search_path_of_a_library_and_the_tunables_of_the_caller() {
    const CODEC_SOURCE: &str = r#"int get_value(void), get_old_value(void); __asm__(".symver get_old_value, get_value@V1");
        int read_value(void) { return 10 * get_value() + get_old_value(); }"#;
    let project = Project::new("library-search-path").separate_target_directory();
    let root = project.root.display();
    let compile_library = |name: &str, source: &str, flags: &[&str]| {
        project.write_file("library.c", source);
        let arguments = ["-shared", "-fPIC", "library.c", &format!("-olib{name}.so")];
        run_command(project.create_command("cc", &arguments).args(flags)).assert_exit_code(0);
    };
    // Each version has its own resolver, and returns 1 on the simulated CPU.
    let source = r#"static int return_0(void) { return 0; } static int return_1(void) { return 1; }
        static int has_sse42(void) { __builtin_cpu_init(); return __builtin_cpu_supports("sse4.2"); }
        static void *resolve_new(void) { return has_sse42() ? return_0 : return_1; }
        static void *resolve_old(void) { return return_0; }
        int new(void) __attribute__((ifunc("resolve_new"))), old(void) __attribute__((ifunc("resolve_old")));
        __asm__(".symver old, get_value@V1; .symver new, get_value@@V2");
        void missing_function(void); void call_missing_function(void) { missing_function(); }"#;
    project.write_file("versions", "V1 { global: get_value; local: *; }; V2 { global: get_value; } V1;");
    compile_library("table", source, &["-Wl,--version-script=versions"]);
    let flags = ["-L.", "-ltable", &format!("-Wl,--disable-new-dtags,-rpath,{root}")];
    compile_library("codec", CODEC_SOURCE, &flags);
    let directives = format!("cargo::rustc-link-search={root}\ncargo::rustc-link-arg=-Wl,-rpath,{root}");
    let declaration = "#[link(name = \"codec\")] unsafe extern \"C\" { safe fn read_value() -> i32; }\n";
    let statement = "assert_eq!(read_value(), 2, \"{:p}\", &std::hint::black_box(0))";
    project
        .append_to_file("Cargo.toml", "[package.metadata.relaysim]\ndynamic-linking = true\n")
        .write_file("build.rs", format!("fn main() {{ println!({directives:?}) }}"))
        .write_file("tests/sim.rs", crate::fixture::format_client_test("codec", statement) + declaration);
    let verdicts =
        project.run_campaign(&["--seeds=0"]).assert_exit_code(1).assert_contains("left: 10").parse_verdicts();
    let arguments = ["replay", verdicts[0]["bundle"].as_str().unwrap(), "--runner=env"];
    let tunables = "glibc.rtld.optional_static_tls=65536";
    run_command(project.create_relaysim_command(&arguments).env("GLIBC_TUNABLES", tunables)).assert_exit_code(0);
    compile_library("table", "int get_value(void) { return 2; }", &[]);
    project.run_relaysim(&arguments).assert_exit_code(0);
}

#[test]
fn wrapper_of_mimalloc_counts_a_leak() {
    let project = Project::new("mimalloc-wrapper");
    project.append_to_file("Cargo.toml", "mimalloc = { version = '0.1', features = ['extended'] }\n");
    project.write_file("tests/sim.rs", include_str!("sources/native_code/mimalloc_wrapper.rs"));
    project.run_campaign(&["--seeds=0..2", "--verify=all"]).assert_passed(2);
}

#[test]
fn allocator_crate_of_the_2015_edition_compiles() {
    let project = Project::new("old-allocator");
    let source = "#![no_std]
        use core::alloc::{GlobalAlloc, Layout};
        pub struct Jemalloc;
        unsafe impl GlobalAlloc for Jemalloc {
            unsafe fn alloc(&self, _: Layout) -> *mut u8 { core::ptr::null_mut() }
            unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
        }";
    let manifest = "[package]\nname = 'jemallocator'\nversion = '0.3.2'\nedition = '2015'\n";
    project.write_package("../jemallocator", manifest.into(), source);
    project.append_to_file("Cargo.toml", "jemallocator.path = '../jemallocator'\n");
    let check = "assert!(!unsafe { std::alloc::GlobalAlloc::alloc(&jemallocator::Jemalloc, std::alloc::Layout::new::<u8>()) }.is_null())";
    project.write_file("tests/sim.rs", crate::fixture::format_client_test("allocates", check));
    project.run_campaign(&["--seeds=0"]).assert_passed(1);
}

/// Runs the test whose `#[global_allocator]` is `allocator`, and whose `get_live_bytes` must rise with a leak.
/// The package `tikv-jemallocator` is a small substitute with its own statistics.
fn check_leak_count(name: &str, allocator: &str) {
    let project = Project::new(name);
    let manifest = crate::fixture::format_package("tikv-jemallocator");
    project.write_package("../tikv-jemallocator", manifest, include_str!("sources/native_code/jemallocator.rs"));
    project.append_to_file("Cargo.toml", "tikv-jemallocator.path = '../tikv-jemallocator'\n");
    let check = r#"let start_bytes = get_live_bytes(); std::hint::black_box(vec![0_u8; 1000].leak());
        assert!(get_live_bytes() >= start_bytes + 1000, "the leak was not counted")"#;
    project.write_file("tests/sim.rs", crate::fixture::format_client_test("leak", check) + allocator);
    let verdict = project.run_campaign(&["--seeds=0"]).assert_contains("\"verdict\"").parse_verdicts().remove(0);
    assert!(verdict["message"] != "the leak was not counted", "KNOWN BUG allocator-statistics: {verdict}");
    assert_eq!(verdict["status"], "passed", "{verdict}");
}

#[test]
#[should_panic(expected = "KNOWN BUG allocator-statistics:")]
fn statistics_of_an_allocator_count_a_leak() {
    let allocator = "use tikv_jemallocator::*;\n#[global_allocator]\nstatic ALLOCATOR: Jemalloc = Jemalloc;";
    check_leak_count("allocator-statistics", allocator);
}

#[test]
#[should_panic(expected = "KNOWN BUG allocator-statistics:")]
fn wrapper_that_calls_usable_size_counts_a_leak() {
    check_leak_count("usable-size-wrapper", include_str!("sources/native_code/usable_size_wrapper.rs"));
}
