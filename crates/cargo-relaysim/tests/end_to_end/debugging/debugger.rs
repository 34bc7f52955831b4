use super::open::OpenProcess;
use super::{RECORDING, read_trace, run_subcommand};

/// Sends `SIGINT` to gdb's parent, as Ctrl-C at its prompt does.
const INTERRUPT_COMMAND: &str = "shell read -r _ _ _ parent _ < /proc/$PPID/stat && kill -INT $parent";

/// Each position precedes a known number of calls of `check_counter`, which the debugger counts.
#[test]
#[ignore = "needs gdb, lldb"]
fn debugger_stops_at_the_requested_position_and_keeps_the_hash() {
    let bundle = &RECORDING.counter_bundle;
    let replies = read_trace(bundle, &["--host=client", "--type=delivery"]);
    let at_event = format!("--at-event=#{}", replies[replies.len() - 3]["index"]);
    let at_time = format!("--at-time={}ns", replies[replies.len() - 7]["time_ns"]);
    let gdb = "--debugger=gdb --batch --nx -ex 'break check_counter' -ex 'ignore 3 99' -ex continue -ex 'info break'";
    let lldb =
        "--debugger=lldb --batch -o 'breakpoint set -n check_counter -G true' -o continue -o 'breakpoint list 3'";
    for (arguments, expected) in [
        (&[gdb][..], "already hit 1 time"),
        (&[gdb, &at_event], "already hit 3 times"),
        (&[gdb, &at_time], "already hit 7 times"),
        (&[&gdb.replace("--nx", &format!("--nx -ex '{INTERRUPT_COMMAND}'"))], "already hit 1 time"),
        (&[lldb, &at_event], "hit count = 3"),
    ] {
        let output = run_subcommand("replay", bundle, &[&["--debug"], arguments].concat()).assert_exit_code(0);
        output.assert_contains(expected).assert_contains("replay matched the record");
    }
    run_subcommand("replay", bundle, &["--debug", "--at-time=1h"]).assert_exit_code(2).assert_contains("last event");
    run_subcommand("replay", bundle, &["--debug", "--debugger=false"]).assert_exit_code(4);
}

#[test]
#[ignore = "needs gdb"]
fn gdb_shows_the_variables_of_an_optimized_async_function() {
    let gdb = "--debugger=gdb --batch --nx -ex async-locals -ex 'break check_counter' -ex continue -ex async-locals";
    let output = run_subcommand("replay", &RECORDING.counter_bundle, &["--debug", gdb]).assert_exit_code(0);
    let output = output.assert_contains("no suspended async function").assert_contains("sim::run_client\n");
    assert!(!output.stdout.contains("Unresumed"), "{}", output.stdout);
    output.assert_contains(" last_counter = 198\n").assert_contains(" timeout_count = 40\n");
}

#[test]
#[ignore = "needs gdb"]
fn gdb_shows_the_static_of_the_current_process() {
    let gdb =
        "--debugger=gdb --batch --nx -ex 'break check_counter' -ex continue -ex 'print-static sim::CHECKED_COUNTER'";
    let output = run_subcommand("replay", &RECORDING.counter_bundle, &["--debug", gdb]).assert_exit_code(0);
    output.assert_contains("{value: 198}");
}

/// The counter rises about ten times per second.
#[test]
#[ignore = "needs gdb, lldb"]
fn debugger_shows_variables_and_goes_back_with_and_without_snapshots() {
    let bundle = &RECORDING.long_lived_bundles[2];
    let check_debuggers = || {
        let gdb = "--debugger=gdb --batch --nx -ex 'break check_counter' -ex continue -ex 'goto-event 99999999' \
                   -ex 'goto-time 2s' -ex continue -ex delete -ex continue";
        let lldb = "--debugger=lldb --batch -o 'breakpoint set -n check_counter -o true' -o continue -o continue";
        let [gdb_output, _] = [gdb, lldb].map(|debugger| {
            let output = run_subcommand("replay", bundle, &["--debug", "--at-time=12s", debugger]).assert_exit_code(0);
            output.assert_contains("(counter=120, last_counter=119").assert_contains("replay matched the record")
        });
        gdb_output.assert_contains("99999999 is too large").assert_contains("(counter=21, last_counter=20");
    };
    check_debuggers();
    let process = OpenProcess::start(bundle, &[]);
    check_debuggers();
    assert_eq!(process.list_resumption_times().len(), 3);
}

#[test]
fn debugger_inherits_no_secret() {
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_relaysim"));
    command.args(["replay", &RECORDING.counter_bundle, "--debug", "--debugger=./debugger"]);
    let directory = crate::fixture::create_temporary_directory();
    // A file that this process wrote could still be open in the child of another test.
    let script = r"printf '#!/bin/sh\nenv' > debugger && chmod +x debugger";
    assert!(std::process::Command::new("sh").args(["-c", script]).current_dir(&directory).status().unwrap().success());
    command.current_dir(&directory).env("VISIBLE", "1");
    command.envs(
        ["RELAYSIM_TOKEN", "RELAYSIM_STACK_PASSWORD", "PGPASSWORD", "AWS_SECRET_ACCESS_KEY"]
            .map(|name| (name, "secret-value")),
    );
    let output = crate::fixture::run_command(&mut command).assert_contains("VISIBLE=1");
    assert!(!output.stdout.contains("secret-value"));
}
