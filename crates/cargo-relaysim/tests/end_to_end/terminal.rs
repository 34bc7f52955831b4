//! Colour, progress output, closed streams and shell completions.

use crate::fixture::{Project, format_client_test, run_command};
use std::fs::File;
use std::process::{Command, Stdio};

const PROGRAM: &str = env!("CARGO_BIN_EXE_relaysim");

#[test]
fn colour_requires_a_terminal_and_respects_no_color() {
    let project = Project::new("terminal");
    project.write_file("tests/sim.rs", format_client_test("passes", "println!(\"client output\")"));
    let output = project.run_relaysim(&["run", "--seeds=0..50"]).assert_exit_code(0);
    assert!(output.stdout.lines().count() < 10, "{}", output.stdout);
    assert!(!(output.stdout + &output.stderr).contains(['\x1b', '\r']));

    let colour_sequence = regex::Regex::new("\x1b\\[[0-9;]*m").unwrap();
    for arguments in ["--help", "run --seeds=0"] {
        for (no_color, expects_colour) in [("", true), ("1", false)] {
            // `script` runs the command on a pseudo-terminal.
            let command_line = format!("{} {arguments}", shlex::try_quote(PROGRAM).unwrap());
            let mut command = project.create_command("script", &["-qec", &command_line, "/dev/null"]);
            command.env("TERM", "xterm").env("NO_COLOR", no_color).env_remove("CARGO_TERM_COLOR");
            let text = run_command(&mut command).assert_exit_code(0).stdout;
            assert_eq!(colour_sequence.is_match(&text), expects_colour, "NO_COLOR={no_color} {arguments}: {text:?}");
        }
    }
}

#[test]
fn unwritable_streams_give_documented_exit_codes() {
    let project = Project::new("closed-streams");
    let open_closed_pipe = || Stdio::from(std::io::pipe().unwrap().1);
    let open_full_device = || Stdio::from(File::create("/dev/full").unwrap());
    run_command(project.create_relaysim_command(&["init"]).stdout(open_closed_pipe())).assert_exit_code(0);
    project.write_file("tests/sim.rs", format_client_test("fails", "assert_eq!(1, 2)"));
    let output = project.run_campaign(&["--seeds=0"]).parse_verdicts();
    let bundle_path = output[0]["bundle"].as_str().unwrap();
    for (open_stream, replay_code) in [open_closed_pipe, open_full_device].into_iter().zip([0, 4]) {
        for (arguments, code_without_stderr, code_without_stdout) in [
            (&["run", "--seeds=0..2", "--fresh"][..], 1, 4),
            (&["run", "--seeds=0..2", "--message-format=json"], 1, 4),
            (&["run", "--unknown-option"], 2, 2),
            (&["replay", "missing.bundle"], 2, 2),
            (&["replay", bundle_path], 0, replay_code),
            (&["shrink", bundle_path, "--output=shrunk.toml"], 0, 0),
            (&["completions", "bash"], 0, 4),
        ] {
            let create_command = || project.create_relaysim_command(arguments);
            run_command(create_command().stderr(open_stream())).assert_exit_code(code_without_stderr);
            run_command(create_command().stdout(open_stream())).assert_exit_code(code_without_stdout);
        }
    }
}

#[test]
fn bash_completes_an_option_of_a_subcommand() {
    let script = r#"source <("$0" completions bash); COMP_WORDS=(relaysim run --sch); COMP_CWORD=2
        _relaysim relaysim --sch run; echo "${COMPREPLY[@]}""#;
    let output = run_command(Command::new("bash").args(["-c", script, PROGRAM]));
    assert_eq!(output.assert_exit_code(0).stdout, "--schedule\n");
}
