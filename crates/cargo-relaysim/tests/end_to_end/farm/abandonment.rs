//! Seeds that end without a verdict.

use super::fixture::{Farm, REFERENCE_OPTIONS, TOKEN, wait_until};
use crate::fixture::CommandOutput;
use serde_json::Value;

#[track_caller]
fn parse_not_run_lines<const COUNT: usize>(output: &CommandOutput) -> [Value; COUNT] {
    let lines = output.stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    Vec::from_iter(lines.filter(|line| line["type"] == "not_run")).try_into().unwrap()
}

#[test]
fn endless_and_invalid_seeds_are_named_with_commands_that_reproduce_them() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    // The run is a descendant of the runner command.
    let _worker = farm.start_worker("a", r#"echo $seed >> seeds; "$@" < request-$$; exit"#);
    let options = ["--seeds=1..30", "--parameter=endless_seed=7", "--parameter=invalid_seed=1", "--run-timeout=1s"];
    let output = farm.run_campaign(&options).assert_exit_code(4).assert_contains("27 passed, 0 failed");
    let [invalid, endless] = parse_not_run_lines(&output);
    assert!(invalid["seed"] == 1 && invalid["reason"] == "usage_error", "{invalid}");
    assert!(
        endless["seed"] == 7 && endless["reason"] == "run_timeout" && endless["end_time_ns"].as_u64() > Some(0),
        "{endless}"
    );
    assert!(endless["busiest_tasks"][0]["spawn_location"].as_str().unwrap().starts_with("tests/sim.rs:"), "{endless}");
    let seeds = std::fs::read_to_string(farm.get_path("seeds")).unwrap();
    assert_eq!(seeds.lines().filter(|seed| ["1", "7"].contains(seed)).count(), 2);

    let page = farm.send_request(TOKEN, &format!("GET /campaigns/{}", farm.list_campaigns()[0]["id"]), &[]).1;
    let command =
        page.split_once("reproduce: relaysim ").unwrap().1.split(['<', '\n']).next().unwrap().replace("&#39;", "");
    farm.run_relaysim(&Vec::from_iter(command.split(' '))).assert_exit_code(2).assert_contains("no client");

    let id = farm.list_campaigns()[0]["id"].to_string();
    let [attached, _] = parse_not_run_lines(&farm.run_relaysim(&["farm", "attach", &id, "--message-format=json"]));
    for (line, expected_code, expected_text) in
        [(attached, 2, "no client"), (invalid, 2, "no client"), (endless, 4, "reached virtual time")]
    {
        let command: relaysim_runner::RunnerCommand = line["command"].as_str().unwrap().parse().unwrap();
        let output = farm.run_relaysim(&Vec::from_iter(command.arguments.iter().map(String::as_str)));
        output.assert_exit_code(expected_code).assert_contains(expected_text);
    }
}

#[test]
fn command_that_reproduces_a_seed_has_the_schedule_of_its_campaign() {
    let farm = Farm::new(1);
    let _supervisor = farm.start_server(0, &["up", "--workers=1"]);
    let schedule = "[[fault]]\nat = '1ms'\nkind = 'restart'\nhost = 'server'\nduration = '1ms'";
    std::fs::write(farm.get_path("faults.toml"), schedule).unwrap();
    let options = ["--seeds=7..9", "--parameter=invalid_seed=7", "--parameter=has_faults=true"];
    let output = farm.run_campaign(&[&options[..], &["--schedule=faults.toml"]].concat()).assert_exit_code(4);
    let expected = output.parse_verdicts().remove(0);

    let id = farm.list_campaigns()[0]["id"].to_string();
    let page = farm.send_request(TOKEN, &format!("GET /campaigns/{id}"), &[]).1.replace("&#39;", "'");
    let [attached] = parse_not_run_lines(&farm.run_relaysim(&["farm", "attach", &id, "--message-format=json"]));
    let page_command = page.split_once("reproduce: ").unwrap().1.split(['<', '\n']).next().unwrap();
    for command in [page_command, attached["command"].as_str().unwrap()] {
        let command = command.replace("--seeds 7", "--seeds 8 --message-format json");
        let command: relaysim_runner::RunnerCommand = command.parse().unwrap();
        let output = farm.run_relaysim(&Vec::from_iter(command.arguments.iter().map(String::as_str)));
        assert_eq!(output.assert_passed(1).parse_verdicts()[0]["trace_hash"], expected["trace_hash"]);
    }
    // Another farm, or a new ledger, can have a campaign with the same ID.
    let url = format!("http://{}/api/specs/{id}?digest=0", farm.addresses[0]);
    farm.run_campaign(&["--schedule", &url]).assert_exit_code(2).assert_contains("another campaign");
}

#[test]
fn waiting_run_is_named_and_neither_times_out_nor_delays_prefetched_seeds() {
    assert_wait_is_tolerated(":");
}

#[test]
fn output_of_a_waiting_runner_does_not_start_the_run_timeout() {
    assert_wait_is_tolerated("echo queued");
}

/// The runner of one seed executes `first_statement`, and then waits before it starts the run.
fn assert_wait_is_tolerated(first_statement: &str) {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    // The wait outlasts the limit for a run behind a daemon, which is 12 s.
    let wait_statement = "sleep 16; until [ -e is-released ]; do sleep 0.5; done";
    let _worker = farm.start_worker("a", &format!("[ $seed != 20 ] || {{ {first_statement}; {wait_statement}; }}"));
    let client = farm.start_campaign(&["--seeds=1..40", "--run-timeout=2s"]);
    client.wait_for_text("Oldest running seeds: seed 20 on worker a for");
    let id = &farm.list_campaigns()[0]["id"];
    assert!(farm.send_request(TOKEN, &format!("GET /campaigns/{id}"), &[]).1.contains("<td>20</td><td>a</td>"));
    wait_until(|| farm.send_request(TOKEN, "GET /api/workers", &[]).1.contains(r#""lease_count":1,"#));
    std::fs::write(farm.get_path("is-released"), "").unwrap();
    client.wait_for_exit().assert_passed(39);
}

#[test]
fn failure_without_a_second_execution_is_reported_as_unconfirmed() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _worker = farm.start_worker("a", "[ $seed != 50 ] || mkdir was-executed || exit 1");
    let output =
        farm.run_campaign(&["--seeds=50", REFERENCE_OPTIONS[1], "--report=report.json", "--report=report.xml"]);
    let [line] = parse_not_run_lines(
        &output.assert_exit_code(4).assert_contains("unconfirmed failure on worker a: error[panic]"),
    );
    farm.assert_failures_replay(&[line["unconfirmed_failure"].clone()]);
    let page = farm.send_request(TOKEN, &format!("GET /campaigns/{}", farm.list_campaigns()[0]["id"]), &[]).1;
    let reports = ["report.json", "report.xml"].map(|name| std::fs::read_to_string(farm.get_path(name)).unwrap());
    for text in reports.iter().chain([&page]) {
        assert!(text.contains("is unlucky") && text.contains("/bundles/failures/"), "{text}");
    }
}

#[test]
fn run_outside_the_process_tree_of_its_runner_is_limited_by_wall_time() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    // Like the client of a daemon, this relays the run's first output and then waits without using CPU time.
    let _worker = farm.start_worker("a", "[ $seed != 7 ] || { echo relaysim-protocol 1; exec sleep 400; }");
    farm.run_campaign(&["--seeds=7", "--run-timeout=1s"]).assert_exit_code(4).assert_contains("exceeded --run-timeout");
}

#[test]
fn failure_is_saved_if_a_panic_with_a_huge_message_poisons_a_lock() {
    let farm = Farm::new(1);
    let _supervisor = farm.start_server(0, &["up", "--workers=1"]);
    farm.run_campaign(&["--seeds=7", "--parameter=mode=lock"]).assert_exit_code(1).assert_contains(",,,,");
}

#[test]
fn runner_can_wait_after_its_run_has_ended() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _worker = farm.start_worker("a", r#"[ $seed != 7 ] || { "$@" < request-$$; sleep 16; exit; }"#);
    farm.run_campaign(&["--seeds=7", "--verify=0%", "--run-timeout=2s"]).assert_passed(1);
}
