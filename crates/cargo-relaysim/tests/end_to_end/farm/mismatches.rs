//! Executions that differ, in the orders in which one of them could be lost.

use super::fixture::{Farm, Process, TOKEN, wait_until};
use crate::fixture::CommandOutput;
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::path::PathBuf;

const OPTIONS: [&str; 2] = ["--parameter=mode=pass", "--parameter=step_count=10"];
/// The trace is too long for its excerpt to show the first difference.
const LONG_OPTIONS: [&str; 2] = ["--parameter=mode=pass", "--parameter=step_count=20000"];

/// Returns a statement that executes the shell `case` branches in `plan` for the index of each execution of seed 1.
/// `wait_for NAME` waits until that file exists.
fn format_plan(plan: &str) -> String {
    format!(
        r#"wait_for() {{ until [ -e $1 ] || [ ! -e $0 ]; do sleep 0.05; done; }}
        if [ "$seed" = 1 ]; then
            index=0; until mkdir started-$index 2> /dev/null || [ ! -e $0 ]; do index=$((index + 1)); done
            case $index in {plan} ;; esac
        fi"#
    )
}

impl Farm {
    fn wait_for_execution(&self, index: u32) {
        wait_until(|| self.get_path(&format!("started-{index}")).exists());
    }

    fn start_local_campaign(&self, plan: &str, options: [&[&str]; 2]) -> Process {
        let runner_option = self.create_runner("local", &format_plan(plan));
        let mut command = self.create_command(&["run", "--message-format=json", &runner_option]);
        Process::spawn(command.arg("--executable").arg(&self.executable_path).args(options.concat()))
    }

    /// Returns the workers, the client and the file that blocks the upload of a failure whose duplicate has passed.
    fn start_straggler_with_blocked_upload(&self) -> ([Process; 2], Process, PathBuf) {
        let statement = format_plan("0) wait_for outage; mode=fail ;; *) wait_for failed");
        let workers = ["a", "b"].map(|name| self.start_worker(name, &statement));
        let client = self.start_campaign(&[OPTIONS, ["--seeds=1..3", "--verify=0%"]].concat());
        wait_until(|| self.read_progress()["canary_bundle_key"].is_string());
        self.wait_for_execution(0);
        let directory = self.get_path(&format!(".relaysim-farm/store/failures/{}", self.read_progress()["id"]));
        fs::write(&directory, "").unwrap();
        fs::write(self.get_path("outage"), "").unwrap();
        wait_until(|| workers.iter().any(|worker| worker.read_output()[1].contains("PUT /bundles/failures")));
        fs::write(self.get_path("failed"), "").unwrap();
        wait_until(|| self.read_progress()["passed_count"] == 2);
        (workers, client, directory)
    }

    fn read_progress(&self) -> Value {
        serde_json::from_str::<Value>(&self.send_request(TOKEN, "GET /api/campaigns", &[]).1).unwrap()[0].clone()
    }
}

fn parse_mismatch_bundle(stderr: &str) -> &str {
    let (_, text) = stderr.split_once("MISMATCH seed 1").expect(stderr);
    text.split_once("relaysim replay ").expect(stderr).1.lines().next().unwrap().trim_matches('\'')
}

/// Returns the bundle of seed 1, whose verdict must be a pass with a mismatch, or `nondeterminism`.
fn find_nondeterminism_bundle(output: &CommandOutput, expected_status: &str) -> String {
    let verdict = output.parse_verdicts().into_iter().find(|verdict| verdict["seed"] == 1).unwrap();
    assert_eq!(verdict["status"], expected_status);
    if expected_status == "passed" {
        return parse_mismatch_bundle(&output.stderr).to_owned();
    }
    assert_eq!(verdict["kind"], "nondeterminism");
    verdict["bundle"].as_str().unwrap().to_owned()
}

#[test]
fn interruption_of_the_search_for_a_divergence_keeps_the_mismatch() {
    let farm = Farm::new(0);
    let plan = "1|4) mode=leak ;; 2) wait_for never";
    let start_campaign =
        || farm.start_local_campaign(plan, [&LONG_OPTIONS, &["--seeds=1", "--verify=all", "--jobs=1"]]);
    let client = start_campaign();
    farm.wait_for_execution(2);
    client.send_signal(Signal::KILL);
    client.wait_for_exit();
    assert_eq!(start_campaign().wait_for_exit().assert_exit_code(3).parse_verdicts()[0]["kind"], "nondeterminism");
}

#[test]
fn failure_before_an_interruption_contradicts_the_pass_of_a_wider_or_stricter_command() {
    // The wider command shares the result set of the failure. The stricter one has its own, whose passes decide the seed.
    for (options, status) in [(["--seeds=1..3", "--verify=0%"], "failed"), (["--seeds=1", "--verify=all"], "passed")] {
        let farm = Farm::new(0);
        let start_campaign =
            |options| farm.start_local_campaign("0) mode=fail ;; 1) wait_for never", [&OPTIONS, options]);
        let client = start_campaign(&["--seeds=1", "--verify=0%"]);
        farm.wait_for_execution(1);
        client.send_signal(Signal::INT);
        client.wait_for_exit().assert_exit_code(4);
        for options in [&options, &["--seeds=1", "--verify=0%"]] {
            let output = start_campaign(options).wait_for_exit().assert_exit_code(3);
            let replay = farm.run_relaysim(&["replay", &find_nondeterminism_bundle(&output, status)]);
            replay.assert_exit_code(3).assert_contains("this execution is unlucky");
        }
        start_campaign(&["--seeds=1", "--fresh"]).wait_for_exit().assert_exit_code(0);
    }
}

#[test]
#[ignore = "needs nginx"]
fn uploaded_failure_counts_although_its_result_never_arrives() {
    let mut farm = Farm::new(2);
    let proxy_address = farm.addresses.pop().unwrap();
    let _coordinator = farm.start_server(0, &["coordinator", "--lease-duration=3s"]);
    let directives = format!(
        "; proxy_http_version 1.1; location / {{ proxy_pass http://{0}; }}
         location /api/exchange {{ if (-d {1}) {{ return 502; }} proxy_pass http://{0}; }}",
        farm.addresses[0],
        farm.get_path("started-0").display()
    );
    let _proxy = super::servers::start_nginx(&farm, &proxy_address, &directives);
    let options = [farm.create_runner("a", &format_plan("0) mode=fail")), format!("--farm=http://{proxy_address}")];
    let worker = Process::spawn(farm.create_command(&["farm", "worker", "--jobs=1", "--name=é a"]).args(options));
    let client = farm.start_campaign(&[OPTIONS, ["--seeds=1", "--verify=0%"]].concat());
    farm.wait_for_execution(0);
    let directory = farm.get_path(&format!(".relaysim-farm/store/failures/{}", farm.read_progress()["id"]));
    wait_until(|| directory.exists());
    worker.send_signal(Signal::TERM);
    worker.wait_for_exit();
    let _worker = farm.start_worker("b", "");
    let output = client.wait_for_exit().assert_exit_code(3).assert_contains("failed on worker é a");
    farm.run_relaysim(&["replay", &find_nondeterminism_bundle(&output, "failed")])
        .assert_contains("this execution is unlucky");
}

#[test]
fn failure_whose_bundle_cannot_be_saved_contradicts_a_later_pass() {
    let farm = Farm::new(0);
    let plan = "0) mode=fail; touch .relaysim/provisional ;; 1) rm .relaysim/provisional";
    let client = farm.start_local_campaign(plan, [&OPTIONS, &["--seeds=1", "--verify=0%"]]);
    client.wait_for_exit().assert_exit_code(3).assert_contains("this execution is unlucky");
}

#[test]
fn hang_that_ends_after_a_concurrent_pass_is_compared_with_it() {
    for (mode, expected_code) in [("both", 3), ("hang", 0)] {
        let farm = Farm::new(0);
        let plan = format!("0) wait_for started-1 ;; 1) wait_for .relaysim/provisional; mode={mode}");
        let options = ["--seeds=1", "--verify=all", "--jobs=2", "--hang-timeout=300ms"];
        let output = farm.start_local_campaign(&plan, [&OPTIONS, &options]).wait_for_exit();
        assert_eq!(output.assert_exit_code(expected_code).parse_verdicts()[0]["verified"], true);
    }
}

#[test]
fn pass_after_a_hang_is_not_verified() {
    let farm = Farm::new(0);
    let options = ["--seeds=1", "--verify=0%", "--hang-timeout=300ms"];
    let output = farm.start_local_campaign("0) mode=hang", [&OPTIONS, &options]).wait_for_exit();
    assert_eq!(output.assert_exit_code(0).parse_verdicts()[0]["verified"], false);
}

#[test]
fn campaign_waits_for_a_straggler_whose_failure_the_store_delays() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let (_workers, client, directory) = farm.start_straggler_with_blocked_upload();
    // The straggler's next heartbeat shows that its lease has ended.
    std::thread::sleep(std::time::Duration::from_secs(11));
    fs::remove_file(directory).unwrap();

    let output = client.wait_for_exit().assert_exit_code(3);
    farm.run_relaysim(&["farm", "prune", "--older-than=0s"]).assert_exit_code(0);
    farm.run_relaysim(&["farm", "list"]).assert_contains("mismatch");
    farm.run_relaysim(&["replay", parse_mismatch_bundle(&output.stderr)]).assert_contains("this execution is unlucky");
}

#[test]
fn hang_is_compared_exactly_with_a_trace_that_is_longer_than_its_excerpt() {
    // The later executions end the search for the first differing event.
    for (plan, expected_code) in [
        ("0) mode=both ;; 5) mode=leak", 3),
        ("1) mode=both ;; 5) mode=leak", 3),
        ("0) mode=hang", 0),
        ("1) mode=hang", 0),
    ] {
        let farm = Farm::new(0);
        let options = ["--seeds=1", "--verify=all", "--jobs=1", "--hang-timeout=300ms"];
        farm.start_local_campaign(plan, [&LONG_OPTIONS, &options]).wait_for_exit().assert_exit_code(expected_code);
    }
}

#[test]
fn failure_is_confirmed_only_by_a_replay_of_its_recorded_schedule() {
    let farm = Farm::new(0);
    let run_campaign = |[original_statement, replay_statement]: [&str; 2], options: &[&str]| {
        let statement = format!(
            r#"if grep -q '"schedule":null' request-$$; then {original_statement}; else {replay_statement}; fi"#
        );
        let mut command =
            farm.create_command(&["run", "--message-format=json", &farm.create_runner("local", &statement)]);
        command.args(["--fresh", "--hang-timeout=200ms", "--parameter=has_faults=true"]).args(OPTIONS).args(options);
        Process::spawn(command.arg("--executable").arg(&farm.executable_path)).wait_for_exit()
    };
    // Only some seeds have automatic triggers, and therefore a second input.
    let verdicts = run_campaign(["mode=fail", ":"], &["--seeds=0..20"]).assert_exit_code(3).parse_verdicts();
    let verdict = verdicts.iter().find(|verdict| verdict["kind"] == "nondeterminism").unwrap();
    let seed_option = &*format!("--seeds={}", verdict["seed"]);

    let concurrent_statement = "mode=fail; mkdir first || mkdir second; until [ -e second ]; do sleep 0.05; done";
    run_campaign([concurrent_statement, ":"], &[seed_option, "--verify=all", "--jobs=2"]).assert_exit_code(3);
    for (statements, expected_code, expected_text) in [
        (["mode=fail", "mode=fail"], 1, "error[panic]"),
        (["mode=hang", "mode=hang"], 1, "error[hang]"),
        (["mode=hang", "mode=both"], 3, "error[nondeterminism]"),
        (["mode=fail", "mode=hang"], 4, "unconfirmed_failure"),
    ] {
        run_campaign(statements, &[seed_option, "--jobs=1"])
            .assert_exit_code(expected_code)
            .assert_contains(expected_text);
    }
}

#[test]
fn commands_use_the_original_input_if_the_schedule_of_an_older_build_gives_another_trace() {
    let farm = Farm::new(0);
    let options = ["--seeds=0..20", "--parameter=has_faults=true", "--parameter=failure_period=1"];
    let output = farm.start_local_campaign("*) :", [&OPTIONS, &options]).wait_for_exit();
    let verdicts = output.assert_exit_code(1).parse_verdicts();
    let mut paths = verdicts.iter().map(|verdict| verdict["bundle"].as_str().unwrap());
    let has_second_input = |path: &&str| {
        let bundle = relaysim_runner::read_bundle(path.as_ref()).unwrap();
        bundle.spec.schedule.is_none() && bundle.create_replay_spec().schedule.is_some()
    };
    let runner_option = farm.create_runner("replay", r#"grep -q '"schedule":null' request-$$ || mode=leak"#);
    let path = paths.find(has_second_input).unwrap();
    farm.run_relaysim(&["replay", path, &runner_option]).assert_exit_code(3);

    let mut bundle = relaysim_runner::read_bundle(path.as_ref()).unwrap();
    bundle.summary.harness_version = 0;
    std::fs::write(path, bundle.encode().unwrap()).unwrap();
    for command in ["replay", "trace", "explain", "tasks"] {
        let output = farm.run_relaysim(&[command, path, &runner_option]);
        output.assert_exit_code(0).assert_contains("is from the original input");
    }
}

#[test]
fn failure_of_an_older_build_is_confirmed_by_its_original_input() {
    for (harness_version, expected_code) in [(1, 3), (0, 1)] {
        let farm = Farm::new(0);
        let statement = format!(
            r#"grep -q '"schedule":null' request-$$ || sed -i 's/"mode":"pass"/"mode":"leak"/' request-$$
            "$@" < request-$$ | sed 's/"harness_version":1/"harness_version":{harness_version}/'; exit"#
        );
        let runner_option = farm.create_runner("local", &statement);
        let mut command = farm.create_command(&["run", "--message-format=json", "--seeds=0..20", &runner_option]);
        command.args(OPTIONS).args(["--parameter=has_faults=true", "--parameter=failure_period=1", "--executable"]);
        let output = Process::spawn(command.arg(&farm.executable_path)).wait_for_exit().assert_exit_code(expected_code);
        for verdict in output.parse_verdicts().iter().filter(|_| harness_version == 0) {
            assert!(verdict["kind"] == "panic" && verdict["verified"] == true, "{verdict}");
            farm.run_relaysim(&["replay", verdict["bundle"].as_str().unwrap(), &runner_option]).assert_exit_code(0);
        }
    }
}

/// A campaign that spans an upgrade has verdicts of both releases, and the earlier one stored no digest.
#[test]
fn hang_of_an_older_build_has_no_task_digest() {
    let as_older_build = r#""$@" < request-$$ | sed 's/"harness_version":1/"harness_version":0/'; exit"#;
    for (statement, expected) in [(":", true), (as_older_build, false)] {
        let farm = Farm::new(0);
        let options = ["--seeds=1", "--hang-timeout=200ms", "--parameter=failure_period=1"];
        let statement = format!(r#"*) sed -i 's/"mode":"pass"/"mode":"hang"/' request-$$; {statement}"#);
        let output = farm.start_local_campaign(&statement, [&OPTIONS, &options]).wait_for_exit();
        let verdicts = output.assert_exit_code(1).assert_contains("hang").parse_verdicts();
        let bundle = relaysim_runner::read_bundle(verdicts[0]["bundle"].as_str().unwrap().as_ref()).unwrap();
        assert_eq!(bundle.summary.get_failure().unwrap().task_digest.is_some(), expected);
    }
}

#[test]
fn hangs_do_not_overrule_a_completed_execution_whose_bundle_is_lost() {
    let farm = Farm::new(0);
    let options = ["--seeds=1", "--verify=0%", "--hang-timeout=200ms", "--parameter=failure_period=1"];
    let client = farm.start_local_campaign("1|2) mode=hang; rm -f .relaysim/provisional/*/*", [&OPTIONS, &options]);
    let verdicts = client.wait_for_exit().assert_exit_code(1).parse_verdicts();
    assert_eq!(verdicts[0]["kind"], "panic");
    farm.assert_failures_replay(&verdicts);
}

#[test]
fn failure_limit_does_not_hide_an_unconfirmed_failure() {
    let farm = Farm::new(0);
    let statement = format_plan("1) wait_for never") + "\n[ \"$seed\" != 2 ] || wait_for started-1; mode=fail";
    let mut command = farm.create_command(&["run", &farm.create_runner("local", &statement), OPTIONS[0]]);
    command.args(["--seeds=1..3", "--verify=0%", "--jobs=2", "--max-failures=1", "--executable"]);
    let output = Process::spawn(command.arg(&farm.executable_path)).wait_for_exit().assert_exit_code(1);
    output.assert_contains("NOT RUN seed 1").assert_contains("unconfirmed failure");
}

#[test]
fn worker_that_cannot_upload_does_not_keep_a_campaign_active() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let (_workers, client, _) = farm.start_straggler_with_blocked_upload();
    client.wait_for_exit().assert_exit_code(3).assert_contains("this execution is unlucky");
}

#[test]
fn damaged_or_lost_bundle_of_an_unconfirmed_failure_has_its_own_status() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _worker = farm.start_worker("a", &format_plan("0) ;; *) exit 1"));
    let output = farm.run_campaign(&["--seeds=1", "--verify=0%", "--parameter=mode=fail"]).assert_exit_code(4);
    let line: Value = serde_json::from_str(&output.stdout).unwrap();
    let (_, key) = line["unconfirmed_failure"]["bundle"].as_str().unwrap().split_once("/bundles/").unwrap();
    let (path, request_line) = (farm.get_path(".relaysim-farm/store").join(key), format!("GET /bundles/{key}"));
    fs::write(&path, "damaged").unwrap();
    assert_eq!(farm.send_request(TOKEN, &request_line, &[]).0, 410);
    fs::remove_file(path).unwrap();
    assert_eq!(farm.send_request(TOKEN, &request_line, &[]).0, 503);
}

#[test]
fn concurrent_pass_wins_if_every_other_execution_is_a_prefix_that_hangs() {
    for plan in [
        "0) wait_for started-1 ;; *) wait_for .relaysim/provisional; mode=hang",
        "0) wait_for .relaysim/provisional; sleep 1 ;; *) mode=hang",
    ] {
        let farm = Farm::new(0);
        let options = ["--seeds=1", "--verify=all", "--jobs=2", "--hang-timeout=200ms"];
        farm.start_local_campaign(plan, [&OPTIONS, &options]).wait_for_exit().assert_passed(1);
    }
}
