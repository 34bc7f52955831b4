//! Runs the leaks and escapes of `tests/probes` as real processes. It needs `qemu-x86_64` and `addr2line`.
#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

use relaysim_format::{Failure, FailureKind};
use relaysim_shared_fixture::share_fixture;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

const TARGET: &str = "x86_64-unknown-linux-gnu";
const GUARD_FLAGS: &str = "--cfg relaysim --cfg getrandom_backend=\"linux_getrandom\" -Ctarget-feature=+crt-static \
    -Crelocation-model=static -Clink-arg=-Wl,--allow-multiple-definition -Cpasses=lower-atomic";

static GUARDED: LazyLock<PathBuf> = LazyLock::new(|| share_fixture!("guarded-probes", build_guarded_probes));
static UNGUARDED: LazyLock<PathBuf> =
    LazyLock::new(|| share_fixture!("unguarded-probes", || build_probes("unguarded", "")));

fn build_guarded_probes() -> PathBuf {
    let path = build_probes("guarded", GUARD_FLAGS);
    relaysim_build::record_instruction_sites(&path).unwrap();
    path
}

fn build_probes(variant: &str, flags: &str) -> PathBuf {
    let target_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("guard-probes").join(variant);
    let mut command = Command::new(env!("CARGO"));
    command.args(["build", "--target", TARGET, "--target-dir"]).arg(&target_directory);
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/probes"));
    read_output(command.env_remove("CARGO_ENCODED_RUSTFLAGS").env("RUSTFLAGS", flags), 0);
    target_directory.join(TARGET).join("debug/guard-probes")
}

#[track_caller]
fn read_output(command: &mut Command, expected_code: i32) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot start {command:?}: {error}"));
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(output.status.code(), Some(expected_code), "{command:?}: {}\n{stdout}\n{stderr}", output.status);
    stdout
}

/// Creates the command that runs a probe natively, or under qemu-user as `cpu_model`.
fn create_command(executable: &Path, cpu_model: Option<&str>, probe: &str) -> Command {
    let mut command = Command::new(cpu_model.map_or(executable, |_| Path::new("qemu-x86_64")));
    if let Some(cpu_model) = cpu_model {
        command.args(["-cpu", cpu_model]).arg(executable);
    }
    command.arg("--relaysim-run").env("PROBE", probe).env("SEED", "1");
    command
}

/// Returns the probe's value natively, on two emulated CPUs, and with another path, directory and environment.
fn observe_everywhere(executable: &Path, probe: &str) -> Vec<String> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let relocated_executable = directory.path().join("long-name-".repeat(20));
    std::fs::hard_link(executable, &relocated_executable).unwrap();
    let mut relocated = create_command(&relocated_executable, None, probe);
    relocated.current_dir(&directory).env("TZ", "Asia/Tokyo").env("LD_LIBRARY_PATH", "/missing:".repeat(50));
    let commands = [None, Some("Nehalem"), Some("Haswell")].map(|model| create_command(executable, model, probe));
    commands.into_iter().chain([relocated]).map(|mut command| read_output(&mut command, 0)).collect()
}

fn assert_equal_everywhere(probe: &str) {
    let values = observe_everywhere(&GUARDED, probe);
    assert!(values.iter().all(|value| *value == values[0]), "{probe} varies under the guard: {values:#?}");
}

fn assert_reproducible(probe: &str) {
    assert_equal_everywhere(probe);
    let controls = observe_everywhere(&UNGUARDED, probe);
    assert!(controls.iter().any(|value| *value != controls[0]), "{probe} is constant without the guard");
}

fn assert_follows_seed(probe: &str) {
    let observe = |seed| read_output(create_command(&GUARDED, None, probe).env("SEED", seed), 0);
    assert_eq!(observe("1"), observe("1"), "{probe} varies for one seed");
    assert_ne!(observe("1"), observe("2"), "{probe} ignores the seed");
}

fn read_failure(cpu_model: Option<&str>, probe: &str) -> Failure {
    let output = read_output(&mut create_command(&GUARDED, cpu_model, probe), 1);
    serde_json::from_str(output.lines().last().unwrap()).unwrap()
}

#[test]
#[ignore = "needs qemu-user"]
fn entropy_depends_only_on_the_seed() {
    let hashers = ["std_hash_set", "hashbrown", "ahash", "foldhash", "pointer_keys"];
    let generators = ["fastrand", "rand", "uuid", "ring"];
    let sources = [
        "getrandom",
        "getrandom_v2",
        "getentropy",
        "libc_syscall",
        "urandom",
        "native_entropy",
        "rustix_getrandom",
        "auxiliary_random",
        "constructor_values",
    ];
    for probe in [&hashers[..], &generators, &sources].concat() {
        assert_reproducible(probe);
        assert_follows_seed(probe);
    }
}

#[test]
#[ignore = "needs qemu-user"]
fn addresses_are_reproducible() {
    let regions = ["heap", "malloc", "mmap", "stack", "thread_local", "code"];
    regions.iter().for_each(|region| assert_reproducible(&format!("{region}_address")));
}

#[test]
#[ignore = "needs qemu-user"]
fn process_identity_is_reproducible() {
    let probes = [
        "process_id",
        "thread_id",
        "arguments",
        "program_name",
        "executable_path",
        "working_directory",
        "environment",
        "rustix_process_id",
        "auxiliary_path",
    ];
    probes.into_iter().for_each(assert_reproducible);
}

#[test]
#[ignore = "needs qemu-user"]
fn results_do_not_depend_on_the_cpu_model() {
    ["floats", "fused_products", "bessel_function", "cpu_features", "regex", "cpuid", "native_cpuid"]
        .into_iter()
        .for_each(assert_reproducible);
}

#[test]
#[ignore = "needs qemu-user"]
fn hardware_entropy_depends_only_on_the_seed() {
    assert_equal_everywhere("hardware_entropy");
    assert_follows_seed("hardware_entropy");
}

#[test]
#[ignore = "needs qemu-user"]
fn vex_reciprocals_write_whole_registers() {
    let expected = "[[1.0, 0.5, 0.25, 0.125, 2.0, 1.0, 0.5, 0.25], [0.25, 4.0, 16.0, 64.0, 0.0, 0.0, 0.0, 0.0], \
                    [1.0, 0.25, 0.0625, 0.015625, 4.0, 1.0, 0.25, 0.0625]]";
    for cpu_model in [Some("Haswell")].into_iter().chain(is_x86_feature_detected!("avx").then_some(None)) {
        assert_eq!(read_output(&mut create_command(&GUARDED, cpu_model, "vex_reciprocals"), 0), expected);
    }
}

/// Returns the symbols of type `symbol_type` in the archives of `directory` whose names start with one of `prefixes`.
fn list_symbols(directory: &Path, prefixes: &[&str], symbol_type: &str) -> BTreeSet<String> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).filter(|path| {
        prefixes.iter().any(|prefix| path.file_name().unwrap().to_string_lossy().starts_with(prefix))
            && path.extension().is_some_and(|extension| extension == "a" || extension == "rlib")
    });
    let output = Command::new("nm").arg("--format=posix").args(paths).output().unwrap().stdout;
    let entries = str::from_utf8(&output).unwrap().lines().filter_map(|line| line.split_once(' '));
    entries.filter(|(_, attributes)| attributes.starts_with(symbol_type)).map(|(name, _)| name.into()).collect()
}

#[test]
#[ignore = "needs qemu-user"]
fn each_function_that_glibc_selects_by_cpu_is_replaced_or_exact() {
    const EXACT_NAME_PARTS: [&str; 12] =
        ["mem", "str", "stp", "wcs", "bcmp", "index", "ceil", "floor", "nearbyint", "rint", "roundeven", "trunc"];
    assert_equal_everywhere("dispatched_results");
    let libc_path = PathBuf::from(read_output(Command::new("cc").arg("-print-file-name=libc.a"), 0).trim());
    let mut dispatched_names = list_symbols(libc_path.parent().unwrap(), &["libc.a", "libm-"], "i");
    assert!(dispatched_names.contains("fma") && dispatched_names.contains("memcmp"), "{dispatched_names:?}");
    let replaced_names = list_symbols(&GUARDED.with_file_name("deps"), &["librelaysim_guard-"], "T");
    dispatched_names
        .retain(|name| !replaced_names.contains(name) && !EXACT_NAME_PARTS.iter().any(|part| name.contains(part)));
    assert_eq!(dispatched_names, BTreeSet::new());
}

/// Nehalem lacks these instructions. The control is qemu's implementation of them.
#[test]
#[ignore = "needs qemu-user"]
fn aes_instructions_work_on_every_cpu_model() {
    let expected = read_output(&mut create_command(&UNGUARDED, Some("Haswell"), "aes"), 0);
    assert_eq!(observe_everywhere(&GUARDED, "aes"), [&*expected; 4]);
}

/// Nehalem and Haswell lack SHA-NI. The expected values are the examples of FIPS 180.
#[test]
#[ignore = "needs qemu-user"]
fn sha_instructions_work_on_every_cpu_model() {
    let expected = "a9993e364706816aba3e25717850c26c9cd0d89d \
        SHA256:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    for output in observe_everywhere(&GUARDED, "sha") {
        assert!(output.contains(expected), "{output}");
    }
}

#[test]
#[ignore = "needs qemu-user"]
fn cpu_without_ssse3_abandons_the_attempt_instead_of_reporting_a_crash() {
    let output = create_command(&GUARDED, Some("qemu64"), "aes").output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot execute SSSE3 or SSE4.1"), "{output:?}");
}

#[test]
#[ignore = "needs qemu-user"]
fn served_calls_return_the_specified_values() {
    for (probe, expected) in [
        ("cpu_count", "(1, 1)"),
        ("signal_stack_sizes", "[131072, 131072]"),
        ("interfaces", r#"[(127.0.0.1, 1, "lo"), (::1, 1, "lo"), (10.0.0.4, 2, "eth0")]"#),
        ("declared_file", r#"("red", 8, 'd')"#),
        ("processor_state", "(0, 3)"),
        (
            "reciprocals",
            "[[0.33333334, -0.25, inf, 0.0], [0.57735026, NaN, inf, 5.4210115e-20], \
             [0.33333334, -4.0, 1e-40, 3.4028235e38], [0.25, 7.0, 7.0, 7.0]]",
        ),
        ("user_id", "1000"),
        ("terminal", "false"),
        ("host_name", "\"edge-3\""),
        ("host_entropy", "[7, 7, 7, 7]"),
        ("environment", r#"[("DECLARED", "1")]"#),
        ("virtual_clocks", "(Instant { tv_sec: 5, tv_nsec: 6 }, 7.000000008s, 7)"),
        ("output", "stdout\nstderr\nprintf 1\n9"),
        ("backtrace", "false"),
        ("caught_panic", "true"),
        ("side_heap", "log\n1024"),
    ] {
        assert_eq!(observe_everywhere(&GUARDED, probe), [expected; 4], "{probe}");
    }
}

#[test]
fn watchdog_ignores_a_run_that_makes_progress() {
    assert_eq!(read_output(&mut create_command(&GUARDED, None, "loop_with_progress"), 0), "()");
}

/// Otherwise a nested signal would overwrite the handler's frames.
#[test]
fn signal_handler_stays_on_the_alternate_stack() {
    assert_eq!(read_output(&mut create_command(&GUARDED, None, "handler_keeps_its_stack"), 0), "true");
}

#[test]
fn watchdog_measures_time_and_not_its_signals() {
    let mut command = create_command(&GUARDED, None, "many_watchdog_checks");
    let mut child = command.stdout(std::process::Stdio::piped()).spawn().unwrap();
    // The first output shows that the handler is installed.
    std::io::Read::read_exact(child.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    while child.try_wait().unwrap().is_none() {
        // SAFETY: the child has not been reaped, so the ID is its own.
        unsafe { libc::kill(child.id() as i32, libc::SIGPROF) };
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    assert!(child.wait().unwrap().success());
}

#[test]
#[ignore = "needs qemu-user"]
fn missing_kernel_layers_are_reported() {
    assert_eq!(read_output(&mut create_command(&GUARDED, None, "missing_layers"), 0), "[]");
    assert!(read_output(&mut create_command(&GUARDED, Some("Nehalem"), "missing_layers"), 0).contains("seccomp"));
}

/// Each probe with its failure kind and a part of its message.
const ESCAPES: &[(&str, FailureKind, &str)] = {
    use FailureKind::*;
    &[
        ("udp_socket", RealSocket, "socket()"),
        ("tcp_listener", RealSocket, "socket()"),
        ("socket_pair", RealSocket, "socketpair()"),
        ("syscall_socket", RealSocket, "system call 41"),
        ("inline_socket", RealSocket, "system call 41"),
        ("socket_in_catch_unwind", RealSocket, "socket()"),
        ("instant", RealClock, "Instant::now()"),
        ("system_time", RealClock, "SystemTime::now()"),
        ("c_time", RealClock, "CLOCK_REALTIME"),
        ("clock_in_drop", RealClock, "Instant::now()"),
        ("thread_sleep", RealClock, "nanosleep()"),
        ("inline_vdso", RealClock, "vDSO"),
        ("inline_rdtsc", RealClock, "timestamp counter"),
        ("name_lookup", RealNameLookup, "getaddrinfo()"),
        ("thread_spawn", UnmanagedThread, "pthread_create()"),
        ("thread_spawn_in_constructor", UnmanagedThread, "pthread_create()"),
        ("inline_socket_in_constructor", RealSocket, "system call 41"),
        ("instant_in_constructor", RealClock, "Instant::now()"),
        ("invalid_write_in_constructor", Crash, "SIGSEGV"),
        ("loop_empty_in_constructor", Hang, "CPU timeout"),
        ("native_socket", RealSocket, "socket()"),
        ("native_clock", RealClock, "CLOCK_REALTIME"),
        ("native_lookup", RealNameLookup, "getaddrinfo()"),
        ("native_thread", UnmanagedThread, "pthread_create()"),
        ("native_file", RealFile, "missing/file"),
        ("input_write", RealFile, "for writing"),
        ("file_read", RealFile, "missing/file"),
        ("file_metadata", RealFile, "missing/file"),
        ("directory_read", RealFile, "missing/file"),
        ("inline_open", RealFile, "missing/file"),
        ("stdin_read", RealFile, "file descriptor 0"),
        ("command_status", RealProcess, "spawn"),
        ("command_output", RealProcess, "pipe"),
        ("epoll", RealSyscall, "epoll_create1()"),
        ("inline_unknown_call", RealSyscall, "system call 140"),
        ("inline_clock", RealClock, "CLOCK_MONOTONIC"),
        ("x87_sine", Unsupported, "x87 instruction"),
        ("exit", ProcessExit, "exit(0)"),
        ("abort", Crash, "abort()"),
        ("invalid_write", Crash, "SIGSEGV"),
        ("illegal_instruction", Crash, "SIGILL"),
        ("stack_overflow", Crash, "stack overflow"),
        ("stack_overflow_with_output", Crash, "stack overflow"),
        ("small_allocations", MemoryLimit, "100 bytes exceeded the memory limit of 64 MiB"),
        ("huge_allocation", MemoryLimit, "70368744177664 bytes"),
        ("mprotect", MemoryLimit, "26214400 bytes exceeded the memory limit of 64 MiB"),
        ("mutex_relock", Deadlock, "lock"),
        ("loop_empty", Hang, "CPU timeout"),
        ("loop_with_allocation", Hang, "CPU timeout"),
    ]
};

#[test]
fn escapes_end_the_run_with_their_kind_and_call_site() {
    for &(probe, kind, message_part) in ESCAPES {
        let failure = read_failure(None, probe);
        assert!(failure.kind == kind && failure.message.contains(message_part), "{probe}: {failure:?}");
        let addresses = failure.backtrace.iter().map(|address| format!("{address:x}"));
        let locations = read_output(Command::new("addr2line").arg("-ie").arg(&*GUARDED).args(addresses), 0);
        assert!(locations.contains("src/escapes.rs:"), "{probe}: {locations}");
    }
}

#[test]
fn hot_counter_beside_generated_code_is_a_named_limit() {
    let failure = read_failure(None, "loop_with_counter_beside_code");
    assert!(failure.kind == FailureKind::Unsupported && failure.message.contains("generated code"), "{failure:?}");
}

#[test]
#[ignore = "needs qemu-user"]
fn escapes_are_equal_without_the_kernel_layers() {
    for &(probe, kind, _) in ESCAPES.iter().filter(|(probe, ..)| *probe != "inline_vdso") {
        let failure = read_failure(Some("Nehalem"), probe);
        assert_eq!((failure.kind, failure.message), (kind, read_failure(None, probe).message), "{probe}");
    }
}

#[test]
fn kernel_layers_end_an_escape_that_the_traps_miss() {
    for (probe, kind, layer) in [
        ("overlapping_getpid", FailureKind::RealSyscall, Some("seccomp")),
        ("overlapping_rdtsc", FailureKind::RealClock, Some("tsc")),
        ("inline_vdso", FailureKind::RealClock, Some("vdso")),
        ("inline_rdtsc", FailureKind::RealClock, None),
    ] {
        let failure = read_failure(None, probe);
        assert_eq!((failure.kind, failure.required_layer.as_deref()), (kind, layer), "{probe}");
    }
}

#[test]
fn a_crash_is_reported_when_the_stack_cannot_be_unwound() {
    assert_eq!(read_failure(None, "invalid_call").kind, FailureKind::Crash);
}

#[test]
fn a_run_exits_without_a_verdict_when_its_reader_closes() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    read_output(create_command(&GUARDED, None, "spin").stdout(writer), 70);
}

fn check_shared_state_probes(cpu_model: Option<&str>) {
    // A conflict is the shard and tick of the write, and those of the other access.
    for (probe, expected) in [
        ("order", "none; (0, 10) (2, 20); (0, 10) (2, 20); Some(20)"),
        ("reverse_order", "none; (0, 10) (2, 20); (0, 10) (2, 20); Some(20)"),
        ("constant", "none; (0, 3) (1, 3); (2, 2) (0, 1) constant"),
        ("other_counts", "(0, 5) (1, 5) constant; (0, 2) (1, 3)"),
        ("mapping", "(1, 5) (0, 1); (2, 3) (0, 1)"),
        ("log_statement", "none; (0, 1) (1, 3)"),
    ] {
        let output = read_output(&mut create_command(&GUARDED, cpu_model, &format!("shared_state_{probe}")), 0);
        assert_eq!(output, expected, "{probe}");
    }
}

#[test]
fn earliest_conflict_of_shards_up_to_the_end_tick_is_found() {
    check_shared_state_probes(None);
}

#[test]
#[ignore = "needs qemu-user"]
fn conflicts_of_shards_are_equal_under_an_emulator() {
    check_shared_state_probes(Some("Nehalem"));
}

#[test]
fn private_blocks_of_shards_never_conflict_and_can_outnumber_the_mappings_of_a_process() {
    let output = read_output(&mut create_command(&GUARDED, None, "shared_state_private_blocks"), 0);
    assert_eq!(output, "none; (0, 1) (1, 2)");
}

#[test]
fn conflict_of_shards_has_the_allocation_site_of_its_block() {
    let addresses = read_output(&mut create_command(&GUARDED, None, "shared_state_sites"), 0);
    let locations =
        read_output(Command::new("addr2line").arg("-ie").arg(&*GUARDED).args(addresses.split_whitespace()), 0);
    let mut lines = include_str!("probes/src/shared_state.rs").lines();
    let line_number = lines.position(|line| line.contains("The site of the conflict")).unwrap() + 1;
    assert!(locations.contains(&format!("src/shared_state.rs:{line_number}")), "{locations}");
}
