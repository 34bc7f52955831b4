//! `[[bin]]` targets as hosts: of the test's package, of another member, and of an earlier commit of both.

use std::fs;

use serde_json::Value;

use crate::fixture::{CommandOutput, Project, format_client_test, format_manifest, format_package, run_command};

const WORKSPACE_TABLE: &str = "[workspace]\nmembers = [\"agent\", \"wire\"]\n";

fn write_release(project: &Project, name: &str) {
    let constant = format!("pub const NAME: &str = {name:?};");
    project.write_package("wire", format_package("wire"), &constant).write_file("src/lib.rs", &constant);
    project.write_file("agent/src/release.rs", constant).write_file("release.txt", name);
}

/// Commits and tags the files of `directory`, and returns the URL of its repository.
fn commit_directory(project: &Project, directory: &str, tag: &str) -> String {
    let (path, identity) = (project.root.join(directory), "-c user.name=test -c user.email=test@localhost");
    for arguments in ["init", "add .", &format!("{identity} commit -m {tag}"), &format!("tag {tag}")] {
        let mut command = project.create_command("git", &Vec::from_iter(arguments.split(' ')));
        run_command(command.current_dir(&path)).assert_exit_code(0);
    }
    format!("file://{}", path.components().as_path().display()).replace(' ', "%20")
}

fn create_workspace(project: &Project) {
    let binary = "[[bin]]\nname = 'agent-daemon'\npath = 'src/main.rs'\nrequired-features = ['wire']\n";
    let dependencies = "tokio = { version = '1', features = ['full'] }\nwire = { path = '../wire', optional = true }";
    project
        .write_file("agent/Cargo.toml", format!("{}{binary}[dependencies]\n{dependencies}", format_package("agent")));
    project.write_file("agent/src/main.rs", include_str!("sources/programs/agent.rs"));
    let value = r#"std::fs::read_to_string("../release.txt").unwrap()"#;
    project.write_file(
        "agent/build.rs",
        format!(r#"fn main() {{ println!("cargo::rustc-env=FROM_BUILD_SCRIPT={{}}", {value}) }}"#),
    );
    let tool = "fn main() -> ! { assert_eq!(std::env::args().nth(1).unwrap(), programs::NAME); std::process::exit(0) }";
    project.write_file("src/bin/tool.rs", tool).write_file("Cargo.toml", format_package("programs") + WORKSPACE_TABLE);
    write_release(project, "old");
    let url = commit_directory(project, "", "old");

    write_release(project, "new");
    let dependencies =
        ["agent", "programs"].map(|name| format!("{name}-old = {{ package = {name:?}, git = {url:?} }}\n"));
    let programs = "[package.metadata.relaysim]\nprograms = ['tool', 'agent-daemon', 'agent-old/agent-daemon', 'programs-old/tool']\n";
    project.write_file("Cargo.toml", format_manifest("programs") + &dependencies.concat() + programs + WORKSPACE_TABLE);
    project.write_file("tests/sim.rs", include_str!("sources/programs/test.rs"));
}

fn run_test(project: &Project, test: &str, arguments: &[&str]) -> CommandOutput {
    project.run_campaign(&[&[test, "--package=programs", "--verify=all"], arguments].concat())
}

fn list_field(verdicts: &[Value], field: &str) -> Vec<String> {
    verdicts.iter().map(|verdict| verdict[field].as_str().unwrap_or_default().to_owned()).collect()
}

fn check_exits(project: &Project) {
    let verdicts = run_test(project, "without_restart", &["--seeds=0..9"]).assert_exit_code(1).parse_verdicts();
    let expected_kinds = ["", "", "process_exit", "error", "process_exit", "panic", "panic", "crash", "panic"];
    assert_eq!(list_field(&verdicts, "kind"), expected_kinds, "{verdicts:#?}");
    let (messages, locations) = (list_field(&verdicts, "message"), list_field(&verdicts, "location"));
    assert_eq!(messages[2], "program agent-daemon exited with code 3");
    assert!(messages[3].contains("no upstream") && messages[4].starts_with("exit(4)"), "{messages:?}");
    assert_eq!([&locations[4], &locations[6]], ["agent/src/main.rs:21", "agent/src/main.rs:33"]);

    let verdicts = run_test(project, "with_service_manager", &["--seeds=0..9"]).assert_exit_code(1).parse_verdicts();
    // A task's panic does not end the process, so a restart does not cover it.
    assert_eq!(list_field(&verdicts, "message"), ["", "", "", "", "", "", "", "", "in a task"]);
    assert_eq!(verdicts[4]["markers"]["program agent-daemon exited with code 4"], 4);
    assert_eq!(verdicts[6]["markers"]["program agent-daemon panicked at agent/src/main.rs:33"], 4);
}

#[test]
fn binaries_run_as_hosts() {
    let project = Project::new("programs");
    create_workspace(&project);
    check_exits(&project);
    run_test(&project, "supervisor", &["--seeds=0..4"]).assert_passed(4);
    let run_upgrade = |parameter| run_test(&project, "rolling_upgrade", &["--seeds=0", "--parameter", parameter]);
    run_upgrade("release=new").assert_passed(1);
    run_upgrade("program=relay").assert_exit_code(2).assert_contains("the build has no program \"relay\"");

    project.write_file("agent/src/release.rs", "pub const NAME: &str = \"edited\";");
    run_upgrade("release=edited").assert_passed(1);
    let source = project.read_file("agent/src/main.rs");
    assert_eq!(source, include_str!("sources/programs/agent.rs"));
    project.write_file("agent/src/main.rs", source.replace("release::NAME", "\"root\""));
    run_upgrade("release=root").assert_passed(1);

    fs::rename(project.root.join("src/bin/tool.rs"), project.root.join("src/bin/other.rs")).unwrap();
    run_upgrade("release=root").assert_exit_code(2).assert_contains("lists `tool`").assert_contains("programs/other");
}

/// Three locks of `relay` have three commits of `codec`: that of a tag, that of its directory, and the workspace's.
#[test]
fn release_has_the_dependencies_of_its_own_lock_file() {
    let project = Project::new("releases");
    let commit_codec = |name: &str| {
        // The build script needs the original manifest, whose comment has the name.
        let script = r##"fn main() {
            let manifest = std::fs::read_to_string("Cargo.toml").unwrap();
            println!("cargo::rustc-env=NAME={}", manifest.split_once("# ").unwrap().1);
        }"##;
        let source = r#"pub const NAME: &str = concat!(env!("NAME"), " ", env!("CARGO_PKG_VERSION"));"#;
        project.write_package(
            "codec",
            format!("{}[lib]\nname = 'wire'\n[workspace]\n# {name}", format_package("codec")),
            source,
        );
        commit_directory(project.write_file("codec/build.rs", script), "codec", name)
    };
    let lock_relay = || {
        let mut command = project.create_command(env!("CARGO"), &["generate-lockfile"]);
        run_command(command.current_dir(project.root.join("relay"))).assert_exit_code(0)
    };
    let codec_url = commit_codec("first");
    let allocator = "#[global_allocator]\nstatic ALLOCATOR: std::alloc::System = std::alloc::System;\n";
    let manifest = format!("{}[workspace]\n[dependencies]\ncodec.git = {codec_url:?}", format_package("relay"));
    let check = "fn main() { assert_eq!(std::env::args().nth(1).unwrap(), relay::NAME) }";
    project.write_package("relay", manifest, &format!("#[cfg(feature = \"heap\")]\n{allocator}pub use wire::NAME;"));
    project.write_file("relay/src/main.rs", format!("#[cfg(feature = \"binary-heap\")]\n{allocator}{check}"));
    project.append_to_file("relay/Cargo.toml", "\n[features]\nheap = []\nbinary-heap = []");
    lock_relay();
    let url = commit_directory(&project, "relay", "v1");
    commit_codec("second");
    lock_relay();
    commit_codec("third");

    let tables = format!(
        "relay = {{ git = {url:?}, features = ['binary-heap'] }}\n[package.metadata.relaysim]\n\
         programs = ['first/relay', 'second/relay', 'relay/relay']\n\
         releases.first = {{ package = 'relay', git = {url:?}, tag = 'v1', features = ['heap'] }}\n\
         releases.second = {{ package = 'relay', path = 'relay' }}\n"
    );
    let statements = r#"for (key, name) in [("first", "first"), ("second", "second"), ("relay", "third")] {
        sim.add_program(key, relaysim::Program::new(format!("{key}/relay")).arg(format!("{name} 0.1.0")));
    }
    sim.add_client"#;
    let test = format_client_test("upgrade", "tokio::time::sleep(std::time::Duration::from_secs(1)).await");
    project
        .append_to_file("Cargo.toml", &tables)
        .write_file("tests/sim.rs", test.replace("sim.add_client", statements));
    let warning =
        "the program `relay/relay` gets other crates than its Cargo.lock lists: codec 0.1.0 (from another source)";
    let output = project.run_campaign(&["--seeds=0"]).assert_passed(1).assert_contains(warning);
    assert_eq!(output.stderr.matches("warning: the program").count(), 1, "{}", output.stderr);

    fs::remove_file(project.root.join("relay/Cargo.lock")).unwrap();
    project.run_campaign(&["--seeds=0"]).assert_exit_code(2).assert_contains("no Cargo.lock in or above");
    project.write_file("Cargo.toml", project.read_file("Cargo.toml").replace("tag = 'v1'", "branch = 'main'"));
    project.run_campaign(&["--seeds=0"]).assert_exit_code(2).assert_contains("either `rev` or `tag`");
}

/// Creates the members `relay` and `control`, each with a library and a program. The only test runs `control`.
fn create_two_programs(name: &str, format_sources: impl Fn(&str) -> [String; 2]) -> Project {
    let project = Project::new(name);
    let inventory = "inventory = '0.3'\n";
    let registry = "pub struct Route; inventory::collect!(Route);";
    project.write_package("routes", format!("{}[dependencies]\n{inventory}", format_package("routes")), registry);
    for member in ["relay", "control"] {
        let [library, program] = format_sources(member);
        let manifest = format!("{}[dependencies]\n{inventory}routes.path = '../routes'", format_package(member));
        project.write_package(member, manifest, &library).write_file(&format!("{member}/src/main.rs"), program);
    }
    let tables =
        "[package.metadata.relaysim]\nprograms = ['relay', 'control']\n[workspace]\nmembers = ['relay', 'control']";
    let test = format_client_test("control", "tokio::time::sleep(std::time::Duration::from_secs(1)).await");
    let statement = "sim.add_program(\"control\", relaysim::Program::new(\"control\")); sim.add_client";
    project.append_to_file("Cargo.toml", tables).write_file("tests/sim.rs", test.replace("sim.add_client", statement));
    project
}

const SUBMISSION: &str = "inventory::submit!(routes::Route);";

fn format_route_check(member: &str) -> String {
    format!("use {member} as _; fn main() {{ assert_eq!(inventory::iter::<routes::Route>().count(), 1, {member:?}) }}")
}

#[test]
fn program_lacks_the_constructors_of_another_binary() {
    let project =
        create_two_programs("binary-constructors", |member| [String::new(), format_route_check(member) + SUBMISSION]);
    project.run_campaign(&["--seeds=0"]).assert_passed(1);
}

#[test]
fn program_lacks_the_constructors_of_a_library_that_it_does_not_link() {
    // Each process repeats the constructors after this one, and otherwise copies their results.
    let process_constructor = r#"#[used] #[unsafe(link_section = ".init_array")] static ENTRY: extern "C" fn() = {
        extern "C" fn read_process_id() { std::hint::black_box((module_path!(), std::process::id())); }
        read_process_id
    };"#;
    for (name, constructor) in [("library-constructors", ""), ("repeated-constructors", process_constructor)] {
        let project = create_two_programs(name, |member| [SUBMISSION.into(), format_route_check(member)]);
        project.append_to_file("control/src/lib.rs", constructor);
        project.append_to_file(
            "routes/src/lib.rs",
            "pub fn count_routes() -> usize { inventory::iter::<Route>().count() }",
        );
        project.append_to_file("Cargo.toml", "\n[dependencies.routes]\npath = 'routes'");
        let statements = "sim.add_program(\"relay\", relaysim::Program::new(\"relay\")); sim.add_client";
        let test = project.read_file("tests/sim.rs").replace("sim.add_client", statements);
        project.write_file("tests/sim.rs", test.replace(".await", ".await; assert_eq!(routes::count_routes(), 2)"));
        project.run_campaign(&["--seeds=0..4", "--verify=all"]).assert_passed(4);
    }
}

/// A constructor of `relay` increments a shared static, and runs `statement`. `control` evaluates `check`.
fn run_with_shared_constructor(name: &str, statement: &str, check: &str) -> serde_json::Value {
    let constructor = format!(
        r#"#[used] #[unsafe(link_section = ".init_array")] static ENTRY: extern "C" fn() = {{
            extern "C" fn count_load() {{ routes::LOAD_COUNT.fetch_add(1, routes::Relaxed); {statement} }}
            count_load
        }};"#
    );
    let statics = "pub use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
        pub static LOAD_COUNT: AtomicU8 = AtomicU8::new(0); pub static RELAY_COUNT: AtomicU8 = AtomicU8::new(0);";
    let project = create_two_programs(name, |member| {
        let program = format_route_check(member).replace("{ assert", &format!("{{ {check}; assert"));
        [SUBMISSION.into(), program]
    });
    let statements = "sim.share_statics(\"routes::LOAD_COUNT\"); sim.add_program(\"relay\", relaysim::Program::new(\"relay\")); \
                      sim.add_client";
    let test = project.read_file("tests/sim.rs").replace("sim.add_client", statements);
    project.append_to_file("routes/src/lib.rs", statics).append_to_file("relay/src/lib.rs", &constructor);
    project.write_file("tests/sim.rs", test).run_campaign(&["--seeds=0"]).parse_verdicts().remove(0)
}

#[test]
fn program_lacks_the_constructors_of_another_library_if_one_changes_a_shared_static() {
    let verdict = run_with_shared_constructor(
        "shared-constructors",
        "",
        "assert_eq!(routes::LOAD_COUNT.load(routes::Relaxed), 1)",
    );
    assert_eq!(verdict["status"], "passed", "{verdict}");
}

#[test]
#[should_panic(expected = "KNOWN BUG constructors-of-other-programs:")]
fn program_lacks_a_constructor_that_changes_a_shared_and_an_isolated_static() {
    let statement = "routes::RELAY_COUNT.fetch_add(1, routes::Relaxed);";
    let check = "assert_eq!(routes::RELAY_COUNT.load(routes::Relaxed) == 1, env!(\"CARGO_PKG_NAME\") == \"relay\")";
    let verdict = run_with_shared_constructor("mixed-constructors", statement, check);
    assert!(verdict["kind"] != "panic", "KNOWN BUG constructors-of-other-programs: control has relay's value");
    assert_eq!(verdict["status"], "passed");
}

#[test]
fn shared_registry_keeps_the_entries_of_all_programs() {
    let project = create_two_programs("shared-registry", |member| {
        [SUBMISSION.into(), format_route_check(member).replace("count(), 1", "count(), 2")]
    });
    let test = project
        .read_file("tests/sim.rs")
        .replace("sim.add_client", "sim.share_statics(\"*::REGISTRY\"); sim.add_client");
    project.write_file("tests/sim.rs", test).run_campaign(&["--seeds=0"]).assert_passed(1);
}

#[test]
fn client_that_reads_a_constructed_static_which_a_program_modifies_is_named() {
    let project = create_two_programs("constructed-static", |member| {
        let library = format!(
            r#"pub extern "C" fn add_count() {{ routes::COUNT.fetch_add({}, std::sync::atomic::Ordering::Relaxed); }}
            #[used] #[unsafe(link_section = ".init_array")] static ENTRY: extern "C" fn() = add_count;"#,
            member.len()
        );
        [library, format!("fn main() {{ {member}::add_count(); std::thread::park() }}")]
    });
    let declaration = "pub static COUNT: std::sync::atomic::AtomicU8 = std::sync::atomic::AtomicU8::new(0);";
    project
        .append_to_file("routes/src/lib.rs", declaration)
        .append_to_file("Cargo.toml", "\n[dependencies.routes]\npath = 'routes'");
    let check = ".await; assert_eq!(routes::COUNT.load(std::sync::atomic::Ordering::Relaxed), 12)";
    project.write_file("tests/sim.rs", project.read_file("tests/sim.rs").replace(".await", check));
    project.run_campaign(&["--seeds=0"]).assert_exit_code(1).assert_contains("shared_static");
}

/// Each crate has an entry in `routes::NAMES`, which has `entry_type` and is converted from the crate's name by `constructor`.
/// Both programs evaluate `check`, in which `%` is their name.
fn create_linkme_project(name: &str, [entry_type, constructor]: [&str; 2], check: &str) -> Project {
    let format_entry = |name: &str| {
        format!("#[linkme::distributed_slice(routes::NAMES)] pub static NAME: {entry_type} = {constructor}({name:?});")
    };
    let project = create_two_programs(name, |member| {
        let program = format!("use % as _; fn main() {{ {check} }}").replace('%', member);
        [format_entry(member), program + &format_entry(&format!("{member}-binary"))]
    });
    let declaration = &format!("#[linkme::distributed_slice] pub static NAMES: [{entry_type}];");
    project.append_to_file("routes/src/lib.rs", &(format_entry("routes").replace("routes::", "") + declaration));
    for member in ["relay", "control", "routes"] {
        project.append_to_file(&format!("{member}/Cargo.toml"), "\n[dependencies.linkme]\nversion = '0.3'");
    }
    let statements = "sim.add_program(\"relay\", relaysim::Program::new(\"relay\")); sim.add_client";
    project.write_file("tests/sim.rs", project.read_file("tests/sim.rs").replace("sim.add_client", statements));
    project
}

fn check_linkme_slice(name: &str, check: &str) {
    create_linkme_project(name, ["&str", ""], check).run_campaign(&["--seeds=0..2", "--verify=all"]).assert_passed(2);
}

const ENTRY_COUNT_CHECK: &str = r#"assert!(routes::NAMES.len() == 3, "foreign entries")"#;

fn check_entry_count(output: CommandOutput) {
    let verdict = output.parse_verdicts().remove(0);
    assert!(verdict["message"] != "foreign entries", "KNOWN BUG sections-of-other-programs: {verdict}");
    output.assert_passed(1);
}

/// Runs one seed with `lto` in the profile.
fn run_with_lto(project: Project, lto: &str) -> CommandOutput {
    let project = project.use_private_target_directory();
    let mut command = project.create_relaysim_command(&["run", "--seeds=0", "--message-format=json"]);
    run_command(command.env("CARGO_PROFILE_RELAYSIM_LTO", lto).env("CARGO_PROFILE_RELAYSIM_DEBUG", "0"))
}

#[test]
#[should_panic(expected = "KNOWN BUG sections-of-other-programs:")]
fn program_lacks_foreign_linkme_entries_that_are_mutable() {
    let entry = ["std::sync::Mutex<&str>", "std::sync::Mutex::new"];
    check_entry_count(create_linkme_project("mutable-entries", entry, ENTRY_COUNT_CHECK).run_campaign(&["--seeds=0"]));
}

#[test]
#[should_panic(expected = "KNOWN BUG sections-of-other-programs:")]
fn program_that_names_a_linkme_entry_lacks_foreign_ones() {
    let check = format!("std::hint::black_box(&%::NAME); {ENTRY_COUNT_CHECK}");
    check_entry_count(create_linkme_project("named-entries", ["&str", ""], &check).run_campaign(&["--seeds=0"]));
}

#[test]
#[should_panic(expected = "KNOWN BUG sections-of-other-programs:")]
fn program_lacks_foreign_linkme_entries_with_lto() {
    check_entry_count(run_with_lto(create_linkme_project("lto-entries", ["&str", ""], ENTRY_COUNT_CHECK), "fat"));
}

#[test]
fn program_lacks_the_linkme_entries_of_crates_that_it_does_not_link() {
    let check =
        r#"let mut names = routes::NAMES.to_vec(); names.sort(); assert_eq!(names, ["%", "%-binary", "routes"])"#;
    check_linkme_slice("linkme-entries", check);
}

#[test]
fn linkme_entry_has_the_address_of_its_static() {
    check_linkme_slice("linkme-addresses", "assert!(routes::NAMES.iter().any(|entry| std::ptr::eq(entry, &%::NAME)))");
}

#[test]
#[should_panic(expected = "KNOWN BUG sections-of-other-programs:")]
fn program_lacks_the_section_entries_of_a_library_that_it_does_not_link() {
    let project = create_two_programs("library-sections", |member| {
        let program = r#"unsafe extern "C" { static __start_routes: u8; static __stop_routes: u8; }
        fn main() { assert_eq!((&raw const __stop_routes).addr() - (&raw const __start_routes).addr(), 1) }"#;
        let library = r#"#[used] #[unsafe(link_section = "routes")] pub static ROUTE: u8 = 0;"#;
        [library.into(), program.replace("{ assert", &format!("{{ std::hint::black_box(&{member}::ROUTE); assert"))]
    });
    let verdicts = project.run_campaign(&["--seeds=0"]).parse_verdicts();
    assert!(verdicts[0]["kind"] != "panic", "KNOWN BUG sections-of-other-programs: it has both routes");
    assert_eq!(verdicts[0]["status"], "passed");
}

const PROGRAM_WITH_SYMBOL: &str = r#"#[unsafe(no_mangle)] extern "C" fn get_version() -> usize { "equal".as_ptr().addr() }
    fn main() { std::hint::black_box(get_version as extern "C" fn() -> usize)(); }"#;

#[test]
fn function_that_two_binaries_define_equally_can_be_called() {
    let project = create_two_programs("equal-binary-symbols", |_| [String::new(), PROGRAM_WITH_SYMBOL.into()]);
    project.run_campaign(&["--seeds=0"]).assert_passed(1);
}

#[test]
fn function_that_two_binaries_define_equally_can_be_called_with_lto() {
    let project = create_two_programs("lto-binary-symbols", |_| [String::new(), PROGRAM_WITH_SYMBOL.into()]);
    // Fat LTO rejects the duplicate by itself, and thin LTO does not.
    run_with_lto(project, "thin").assert_contains("building without LTO").assert_passed(1);
}

#[test]
fn call_of_a_function_that_two_binaries_define_differently_is_unsupported() {
    let project = create_two_programs("duplicate-binary-symbols", |member| {
        // The two functions have equal instructions.
        let function = format!(
            "#[unsafe(no_mangle)] extern \"C\" fn get_version() -> usize {{ {:?}.as_ptr().addr() }}",
            &member[..5]
        );
        [String::new(), function + "fn main() { std::hint::black_box(get_version as extern \"C\" fn() -> usize)(); }"]
    });
    project.run_campaign(&["--seeds=0"]).assert_exit_code(1).assert_contains("define the symbol `get_version`");
}

#[test]
fn call_of_a_function_that_two_programs_define_differently_is_unsupported() {
    let project = create_two_programs("duplicate-symbols", |member| {
        let library = format!("#[unsafe(no_mangle)] pub extern \"C\" fn get_version() -> usize {{ {} }}", member.len());
        [library, format!("fn main() {{ std::hint::black_box({member}::get_version()); }}")]
    });
    project
        .run_campaign(&["--seeds=0"])
        .assert_exit_code(1)
        .assert_contains("two packages define the symbol `get_version`");
}
