//! The parts of the tokio facade that exist only in the shadow build: the overlay, and crates that depend on tokio.

use std::fs;

use crate::fixture::{Project, RUSTFLAGS, format_client_test, get_repository_root};

const SEED_COUNT: usize = 4;
const TOKIO_MODULES: [&str; 8] =
    ["overlay", "preemption", "threads", "std_async_fd", "std_files", "std_runtimes", "std_threads", "std_workers"];

/// Runs every test in `module_names`, which are modules of the facade's conformance suite, and in `extra_source`.
fn assert_conformance_tests_pass(project: &Project, module_names: &[&str], extra_source: &str) {
    let source_directory = get_repository_root().join("crates/relaysim-tokio/tests/conformance");
    let count_tests = |source: &str| source.matches("async fn ").count() + source.matches("\n    fn ").count();
    project.write_file("tests/sim/main.rs", include_str!("sources/tokio_facade.rs"));
    project.write_file("tests/sim/extra.rs", extra_source);
    let mut test_count = count_tests(extra_source);
    for name in module_names.iter().chain(&["process"]) {
        let source = fs::read_to_string(source_directory.join(format!("{name}.rs"))).unwrap();
        test_count += count_tests(&source);
        project.write_file(&format!("tests/sim/{name}.rs"), source);
        project.append_to_file("tests/sim/main.rs", &format!("mod {name};\n"));
    }
    project.run_campaign(&["--seeds", &format!("0..{SEED_COUNT}")]).assert_passed(test_count * SEED_COUNT);
}

#[test]
fn overlay_and_dependent_crates_conform_with_the_locked_tokio() {
    let project = Project::new("conformance");
    project.append_to_file("Cargo.toml", "tokio-util = { version = \"0.7\", features = [\"full\"] }\n");
    project.append_to_file("Cargo.toml", "futures-util = { version = \"0.3\", features = [\"sink\"] }\n");
    project.append_to_file("Cargo.toml", "socket2 = { version = \"0.6\", features = [\"all\"] }\n");
    project.append_to_file("Cargo.toml", "libc = \"0.2\"\nmio = \"1\"\n");
    for (name, package, version) in [
        ("quinn-udp-0-5", "quinn-udp", "0.5"),
        ("quinn-udp-0-6", "quinn-udp", "0.6"),
        ("noq-udp", "noq-udp", "1"),
        ("moq-noq-udp", "moq-noq-udp", "1"),
    ] {
        let line = format!("{name} = {{ package = {package:?}, version = {version:?}, default-features = false }}\n");
        project.append_to_file("Cargo.toml", &line);
    }
    assert_conformance_tests_pass(
        &project,
        &[
            &TOKIO_MODULES[..],
            &[
                "system",
                "descriptor",
                "ecosystem",
                "quinn_udp",
                "std_descriptors",
                "std_net",
                "std_options",
                "std_polling",
                "std_sockets",
                "std_wakes",
            ],
        ]
        .concat(),
        "",
    );
}

#[test]
fn overlay_conforms_with_the_oldest_supported_tokio() {
    let project = Project::new("oldest_conformance");
    let manifest = project.read_file("Cargo.toml").replace("version = \"1\"", "version = \"=1.38.2\"");
    let manifest = manifest + &crate::fixture::TRACING_DEPENDENCY.replace("0.1", "=0.1.40");
    project.write_file("src/lib.rs", "pub fn log_event() { tracing::info!(id = %1, \"text\"); }");
    project.write_file("Cargo.toml", manifest).run_cargo(&["update", "tokio", "tracing"]).assert_exit_code(0);
    assert!(project.read_file("Cargo.lock").contains("name = \"tokio\"\nversion = \"1.38.2\""));
    assert_conformance_tests_pass(&project, &TOKIO_MODULES, "");
}

#[test]
fn unstable_api_runs() {
    let project = Project::new("unstable").separate_target_directory();
    let config = project.read_file(".cargo/config.toml").replace(RUSTFLAGS, "--cfg tokio_unstable");
    let manifest = project.read_file("Cargo.toml").replace("\"full\"", "\"full\", \"tracing\"");
    project.write_file(".cargo/config.toml", config).write_file("Cargo.toml", manifest + "tokio-metrics = \"0.4\"\n");
    // This setting changes the rustflags too, so it shares the build.
    project.append_to_file("Cargo.toml", "[profile.release]\npanic = \"abort\"\n");
    assert_conformance_tests_pass(&project, &["overlay"], include_str!("sources/tokio_unstable.rs"));

    let program = r#"#[tokio::main]
        async fn main() { _ = tokio::spawn(async { std::panic::catch_unwind(|| panic!("invalid packet")) }).await }"#;
    project.append_to_file("Cargo.toml", "[package.metadata.relaysim]\nprograms = ['server']\n");
    project
        .write_file("src/bin/server.rs", program)
        .write_file("tests/sim/extra.rs", include_str!("sources/panic_abort.rs"));
    for test in ["extra::caught_panic", "extra::allowed_panic", "extra::caught_panic_of_a_task_with_restarts"] {
        let verdict = &project.run_campaign(&[test, "--seeds=0"]).assert_exit_code(1).parse_verdicts()[0];
        assert_eq!([&verdict["kind"], &verdict["message"]], ["panic", "invalid packet"]);
    }
    for test in ["extra::caught_panic_of_a_client", "extra::unhandled_panic_ends_block_on"] {
        project.run_campaign(&[test, "--seeds=0"]).assert_passed(1);
    }
}

#[test]
fn unsupported_tokio_version_is_named() {
    let project = Project::new("unsupported_tokio");
    let manifest = project.read_file("Cargo.toml").replace("version = \"1\"", "version = \"=1.37.0\"");
    project.write_file("Cargo.toml", manifest).run_cargo(&["update", "tokio"]).assert_exit_code(0);
    project.write_file("tests/sim.rs", format_client_test("empty", ""));
    let output = project.run_campaign(&["--seeds", "0..1"]);
    output.assert_exit_code(2).assert_contains("tokio 1.37.0 is not supported");
}

#[test]
fn reexported_items_end_the_run_by_name_at_the_calling_line() {
    let cases = [
        (
            "panic",
            "struct Guard; impl Drop for Guard { fn drop(&mut self) { panic!() } } let _guard = Guard; assert!(false)",
        ),
        ("real_file", "_ = tokio::fs::read(\"absent.txt\").await"),
        ("real_process", "_ = tokio::process::Command::new(\"./absent\").status().await"),
        ("real_socket", "_ = tokio::net::UnixStream::pair()"),
        (
            "panic",
            "tokio::task::yield_now().await; \
             let lock = tokio::sync::Mutex::new(()); _ = [lock.blocking_lock(), lock.blocking_lock()]",
        ),
        (
            "livelock",
            "let (_, mut receiver) = tokio::sync::mpsc::channel::<()>(1); \
             tokio::spawn(async move { while receiver.recv().await.is_none() {} }).await?",
        ),
    ];
    let project = Project::new_optimized("reexports");
    let source = String::from_iter(
        cases
            .iter()
            .enumerate()
            .map(|(index, (_, statements))| format_client_test(&format!("case_{index}"), statements)),
    );
    project.write_file("tests/sim.rs", &source);
    let verdicts = project.run_campaign(&["--seeds", "0..1"]).assert_exit_code(1).parse_verdicts();
    for (index, (kind, statements)) in cases.into_iter().enumerate() {
        let verdict = verdicts.iter().find(|verdict| verdict["test"] == format!("case_{index}")).unwrap();
        let line_number = source.lines().position(|line| line.contains(statements)).unwrap() + 1;
        assert_eq!(verdict["kind"], kind);
        assert_eq!(verdict["location"], format!("tests/sim.rs:{line_number}"), "{kind}");
    }
}

#[test]
fn descriptors_do_not_let_real_sockets_or_blocking_calls_in() {
    let bind = "let socket = tokio::net::UdpSocket::bind(\"127.0.0.1:0\").await?.into_std()?";
    let cases = [
        ("std_send", "real_socket", "socket.send_to(&[], socket.local_addr()?)?"),
        ("std_bind", "real_socket", "std::net::UdpSocket::bind(socket.local_addr()?)?"),
        ("unknown_option", "unsupported", "socket2::SockRef::from(&socket).cookie()?"),
        ("blocking", "unsupported", "socket.set_nonblocking(false)?; socket2::SockRef::from(&socket).peek_sender()?"),
    ];
    let project = Project::new("descriptors");
    project.append_to_file("Cargo.toml", "socket2 = { version = \"0.5\", features = [\"all\"] }\n");
    let source = cases.map(|(name, _, statements)| format_client_test(name, &format!("{bind}; {statements}"))).concat();
    project.write_file("tests/sim.rs", &source);
    let verdicts = project.run_campaign(&["--seeds", "0..1"]).assert_exit_code(1).parse_verdicts();
    for (name, kind, _) in cases {
        assert_eq!(verdicts.iter().find(|verdict| verdict["test"] == name).unwrap()["kind"], kind, "{name}");
    }
}
