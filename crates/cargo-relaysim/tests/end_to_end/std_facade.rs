//! `Sim::virtualize_std` across hosts and faults, and the errors with and without it.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::fixture::{CommandOutput, Project, format_client_test, run_command};

const SEED_COUNT: usize = 4;
const CAMPAIGN_ARGUMENTS: [&str; 4] = ["run", "--message-format=json", "--seeds=0..4", "--verify=all"];
const MANIFEST_SUFFIX: &str = r#"ctrlc = "3"
dns-lookup = "2"
futures-executor = "0.3"
futures-util = "0.3"
if-watch = { version = "3", features = ["tokio"] }
libc = "0.2"
local-ip-address = "0.6"
mio = { version = "1", features = ["os-poll"] }
rlimit = "0.10"
rustix = { version = "1", features = ["event"] }
signal-hook = "0.3"
socket2 = { version = "0.6", features = ["all"] }
"#;
const HOSTS_SOURCE: &str = include_str!("sources/std_facade/hosts.rs");

/// A statement, the kind of its failure, a part of the message, and the package that makes the call.
type Case = (&'static str, &'static str, &'static str, Option<&'static str>);

/// Each fails with a remedy that names `virtualize_std`, and passes after that call.
const SIMULATED_CALLS: [Case; 10] = [
    ("std::net::UdpSocket::bind(\"127.0.0.1:0\")?", "real_socket", "socket()", None),
    ("std::net::ToSocketAddrs::to_socket_addrs(\"localhost:1\")?", "real_name_lookup", "getaddrinfo()", None),
    ("std::thread::spawn(|| ())", "unmanaged_thread", "pthread_create()", None),
    ("std::thread::sleep(std::time::Duration::from_secs(1))", "real_clock", "sleep()", None),
    ("std::thread::park_timeout(std::time::Duration::from_secs(1))", "real_clock", "Instant::now()", None),
    ("mio::Poll::new()?", "real_syscall", "epoll_create1()", Some("mio-1.")),
    (
        "rustix::event::eventfd(0, rustix::event::EventfdFlags::empty())?",
        "real_syscall",
        "eventfd()",
        Some("rustix-1."),
    ),
    ("tokio::net::UnixStream::pair()?", "real_socket", "socketpair()", Some("mio-1.")),
    ("assert!(unsafe { libc::socket(libc::AF_INET, libc::SOCK_DGRAM, 0) } > 0)", "real_socket", "socket()", None),
    ("tokio::io::unix::AsyncFd::new(tokio::net::UdpSocket::bind(\"[::1]:0\").await?)?", "unsupported", "AsyncFd", None),
];

/// Each fails after `virtualize_std`.
const FAILING_CALLS: [Case; 8] = [
    (
        "unsafe extern \"C\" { safe fn socket(domain: i32, kind: i32, protocol: i32) -> i32; } socket(2, 2, 0)",
        "real_socket",
        "socket()",
        None,
    ),
    (
        "extern \"C\" fn run_thread(pointer: *mut libc::c_void) -> *mut libc::c_void { pointer } \
         unsafe { libc::pthread_create(&mut 0, std::ptr::null(), run_thread, std::ptr::null_mut()) }",
        "unmanaged_thread",
        "pthread_create()",
        None,
    ),
    ("unsafe { libc::syscall(libc::SYS_io_uring_enter, -1) }", "real_syscall", "(io_uring_enter)", None),
    (
        "unsafe { libc::syscall(libc::SYS_close, libc::socket(libc::AF_INET, libc::SOCK_DGRAM, 0)) }",
        "real_socket",
        "a raw system call",
        None,
    ),
    (
        "socket2::SockRef::from(&std::net::UdpSocket::bind(\"127.0.0.1:0\")?).cookie()?",
        "unsupported",
        "SO_COOKIE",
        Some("socket2-0.6"),
    ),
    ("_ = std::thread::spawn(|| assert!(false, \"in a thread\")).join()", "panic", "in a thread", None),
    ("std::thread::scope(|scope| _ = scope.spawn(|| assert!(false, \"in a scope\")))", "panic", "in a scope", None),
    (
        "let (sender, receiver) = std::sync::mpsc::channel(); \
         for (index, sender) in vec![sender; 8].into_iter().enumerate() { std::thread::spawn(move || sender.send(index)); } \
         assert!(false, \"order {:?}\", Vec::from_iter(receiver))",
        "panic",
        "order",
        None,
    ),
];

/// Returns each generated test's case, whether it calls `virtualize_std`, and whether it fails.
fn list_cases() -> Vec<(Case, bool, bool)> {
    let simulated_calls = SIMULATED_CALLS.into_iter().flat_map(|case| [(case, false, true), (case, true, false)]);
    simulated_calls.chain(FAILING_CALLS.map(|case| (case, true, true))).collect()
}

fn write_sources(project: &Project) {
    let tests = list_cases().into_iter().enumerate().map(|(index, ((statement, ..), is_virtualized, _))| {
        let prefix = if is_virtualized { "sim.virtualize_std(); sim.add" } else { "sim.add" };
        format_client_test(&format!("case_{index}"), statement).replace("sim.add", prefix)
    });
    project.write_file("tests/sim/main.rs", String::from_iter(tests) + "mod hosts;\n");
    project.write_file("tests/sim/hosts.rs", HOSTS_SOURCE).append_to_file("Cargo.toml", MANIFEST_SUFFIX);
}

fn check_failure(verdict: &Value, index: usize, (_, kind, text, package): Case, is_virtualized: bool) {
    assert!(verdict["kind"] == kind && verdict["message"].as_str().unwrap().contains(text), "{verdict}");
    // Each test has four lines, and its statement is in the third.
    assert_eq!(verdict["location"], format!("tests/sim/main.rs:{}", 4 * index + 3), "{verdict}");
    let dependency_location = verdict["dependency_location"].as_str();
    assert_eq!(dependency_location.map(|location| &location[..package.map_or(0, str::len)]), package, "{verdict}");
    let bundle = relaysim_runner::read_bundle(verdict["bundle"].as_str().unwrap().as_ref()).unwrap();
    let help = bundle.summary.get_failure().unwrap().help.clone();
    let expected_help = match text {
        _ if !is_virtualized => "sim.virtualize_std()",
        "(io_uring_enter)" => "sim.fail_call(\"io_uring_enter\"",
        "SO_COOKIE" => "sim.ignore_socket_option(1, 57)",
        _ => "",
    };
    assert!(help.unwrap_or_default().contains(expected_help), "{verdict}");
}

/// Returns the trace hash of each test and seed.
fn check_verdicts(output: CommandOutput) -> BTreeSet<String> {
    let (verdicts, cases) = (output.assert_exit_code(1).parse_verdicts(), list_cases());
    assert_eq!(verdicts.len(), (cases.len() + HOSTS_SOURCE.matches("#[relaysim::test]").count()) * SEED_COUNT);
    for verdict in &verdicts {
        match cases.iter().enumerate().find(|(index, _)| verdict["test"] == format!("case_{index}")) {
            Some((index, &(case, is_virtualized, true))) => check_failure(verdict, index, case, is_virtualized),
            _ if verdict["test"].as_str().unwrap().ends_with("deadlock") => assert_eq!(verdict["kind"], "deadlock"),
            _ => assert_eq!(verdict["status"], "passed", "{verdict}"),
        }
    }
    let verdict = verdicts.iter().find(|verdict| verdict["test"] == "hosts::calls_fail_on_request").unwrap();
    assert_eq!(verdict["markers"]["ppoll failed with errno 38"], 2, "{verdict}");
    let messages = verdicts.iter().filter_map(|verdict| verdict["message"].as_str());
    let thread_orders = BTreeSet::from_iter(messages.filter(|message| message.starts_with("order")));
    assert_eq!(thread_orders.len(), SEED_COUNT, "{thread_orders:?}");
    verdicts
        .iter()
        .map(|verdict| format!("{} {} {}", verdict["test"], verdict["seed"], verdict["trace_hash"]))
        .collect()
}

#[test]
fn quick_dynamic_build() {
    let project = Project::new("std_facade").separate_target_directory();
    write_sources(&project);
    project.append_to_file("Cargo.toml", "[package.metadata.relaysim]\ndynamic-linking = true\n");
    check_verdicts(project.run_relaysim(&CAMPAIGN_ARGUMENTS));
}

#[test]
#[cfg(target_arch = "x86_64")]
#[ignore = "needs qemu-user"]
fn optimized_build_has_equal_hashes_under_an_emulator() {
    let project = Project::new_for_lto("std_facade");
    write_sources(&project);
    let run_campaign = |arguments: &[&str]| {
        let mut command =
            project.create_relaysim_command(&[&CAMPAIGN_ARGUMENTS[..], &["--release"], arguments].concat());
        check_verdicts(run_command(command.env("CARGO_PROFILE_RELAYSIM_LTO", "fat")))
    };
    assert_eq!(run_campaign(&[]), run_campaign(&["--fresh", "--runner=qemu-x86_64 -cpu Nehalem"]));
}
