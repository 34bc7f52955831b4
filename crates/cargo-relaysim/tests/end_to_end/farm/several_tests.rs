//! What happens to a command's first test while it follows the second.

use super::fixture::{Farm, Process, TOKEN};
use crate::fixture::Project;
use relaysim_shared_fixture::share_fixture;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

static BUILD_PATH: LazyLock<PathBuf> = LazyLock::new(|| share_fixture!("several-tests", build_two_tests));

fn build_two_tests() -> PathBuf {
    let project = Project::new("farm_several_tests");
    let source = include_str!("../sources/farm_test.rs");
    project.write_file("tests/sim.rs", format!("mod first {{ {source} }} mod second {{ {source} }}"));
    let verdicts = project.run_campaign(&["--seeds=1"]).assert_exit_code(0).parse_verdicts();
    let path = project.root.join(".relaysim/builds").join(verdicts[0]["build_id"].as_str().unwrap());
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("several-tests");
    relaysim_runner::archive_build(&path, &directory).unwrap().1
}

impl Farm {
    /// Returns a worker and a client whose first test has ended. The second waits until the file `resume` exists.
    fn run_first_test(&mut self, options: &[&str]) -> [Process; 2] {
        self.executable_path.clone_from(&BUILD_PATH);
        let statement = "while grep -q second:: request-$$ && [ ! -e resume ]; do sleep 0.05; done";
        let arguments = ["farm", "worker", "--jobs=4", &self.create_runner("a", statement)];
        let worker = Process::spawn(&mut self.create_command(&arguments));
        self.variables.push(("RELAYSIM_FARM", String::new()));
        let client = self.start_campaign(options);
        client.wait_for_text("Running second");
        [worker, client]
    }
}

#[test]
fn command_reports_a_late_mismatch_or_a_loss_of_an_earlier_test() {
    for (has_loss, expected_code) in [(false, 3), (true, 4)] {
        let mut farm = Farm::new(1);
        let _coordinator = farm.start_server(0, &["coordinator"]);
        let options =
            ["--seeds=7", "--verify=0%", if has_loss { "--parameter=mode=fail" } else { "--parameter=mode=pass" }];
        let [_worker, client] = farm.run_first_test(&options);
        if has_loss {
            let policy = r#"{ "min_age": { "secs": 0, "nanos": 0 }, "keeps_failures": false }"#;
            while !farm.send_request(TOKEN, "POST /api/prune", &["--json", policy]).1.contains(r#""is_complete":true"#)
            {
            }
        } else {
            fs::remove_file(farm.get_path("a.sh")).unwrap();
            farm.create_runner("a", "grep -q second:: request-$$ || mode=fail");
            farm.run_campaign(&["first::periodic", options[0], "--verify=all", options[2]]).assert_exit_code(1);
        }
        fs::write(farm.get_path("resume"), "").unwrap();
        client.wait_for_exit().assert_exit_code(expected_code);
    }
}

#[test]
fn report_has_the_failure_pages_of_an_earlier_test_after_a_failover() {
    let mut farm = Farm::new(2);
    let coordinator = farm.start_server(0, &["coordinator"]);
    let [_worker, client] = farm.run_first_test(&["--seeds=7", "--parameter=mode=fail", "--report=report.html"]);
    drop(coordinator);
    let _coordinator = farm.start_server(1, &["coordinator"]);
    fs::write(farm.get_path("resume"), "").unwrap();
    client.wait_for_exit().assert_exit_code(1);
    assert_eq!(fs::read_to_string(farm.get_path("report.html")).unwrap().matches("Path to the failure").count(), 2);
}
