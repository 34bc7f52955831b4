//! Profile-guided builds.

use crate::fixture::{CommandOutput, Project, format_client_test, run_command};
use serde_json::Value;
use std::{env, fs};

/// Fails for about half of the seeds, after a loop that the profile marks as hot.
const STATEMENTS: &str = r#"
    use std::hash::BuildHasher;
    let state = std::hash::RandomState::new();
    for index in 0..2000 {
        tokio::time::sleep(std::time::Duration::from_millis(state.hash_one(index) % 3)).await;
    }
    assert!(state.hash_one("result") % 2 == 0)"#;

fn get_field_values(output: &CommandOutput, field: &str) -> Vec<Value> {
    output.parse_verdicts().iter().map(|verdict| verdict.get(field).expect(field).clone()).collect()
}

#[test]
fn profile_guided_campaign_keeps_verdicts_and_resumes() {
    let project = Project::new("profile_guided").with_target_directory("profile-guided target");
    project.write_file("tests/sim.rs", format_client_test("sleeps", STATEMENTS));
    let verdicts = project.run_campaign(&["--seeds=0..16"]).assert_exit_code(1).parse_verdicts();
    let failed_seed = &verdicts.iter().find(|verdict| verdict["status"] == "failed").unwrap()["seed"];
    // The training seed fails.
    let seeds_option = format!("--seeds={failed_seed}..32");
    let expected = project.run_campaign(&[&seeds_option]).assert_exit_code(1);
    assert!(get_field_values(&expected, "status").contains(&"passed".into()));

    let run_with_pgo = |llvm_profdata: &str, extra_arguments: &[&str]| {
        let mut command = project.create_relaysim_command(&["run", "--pgo", "--message-format=json", &seeds_option]);
        run_command(command.args(extra_arguments).env("LLVM_PROFDATA", llvm_profdata))
    };
    let output = run_with_pgo("./missing-program", &[]).assert_exit_code(2);
    output.assert_contains("./missing-program").assert_contains("rustup component add llvm-tools");

    let llvm_profdata = env::var("LLVM_PROFDATA").unwrap_or_else(|_| "llvm-profdata-22".into());
    let check_campaign = |extra_arguments: &[&str], is_resumed: bool| {
        let output = run_with_pgo(&llvm_profdata, extra_arguments).assert_exit_code(1);
        for field in ["seed", "status", "trace_hash"] {
            assert_eq!(get_field_values(&output, field), get_field_values(&expected, field), "{field}");
        }
        assert!(get_field_values(&output, "resumed").iter().all(|value| *value == is_resumed), "{}", output.stdout);
        output
    };
    // The target directory outlives the project, and no other test uses its profiles.
    let profile_directory = &project.target_directory.join("relaysim/profiles");
    let clear_profiles = || fs::create_dir_all(profile_directory).and_then(|()| fs::remove_dir_all(profile_directory));

    clear_profiles().unwrap();
    let output = check_campaign(&[], false).assert_contains(&format!("Training sleeps on seed {failed_seed}"));
    assert!(!output.stderr.contains("warning"), "{}", output.stderr);
    output.assert_contains("Compiling profile_guided");
    let output = check_campaign(&[], true);
    assert!(!output.stderr.contains("Training") && !output.stderr.contains("Compiling"), "{}", output.stderr);

    // A killed training run leaves no profile, so the campaign of the default build resumes, with or without the runner.
    clear_profiles().unwrap();
    project.write_file("runner.sh", "[ \"$2\" = --relaysim-run ] && kill -KILL $$\nexec \"$@\"");
    check_campaign(&["--runner=sh runner.sh"], true).assert_contains("the training run failed");
    check_campaign(&[], true).assert_contains("test sleeps has no profile");
    assert_eq!(fs::read_dir(project.root.join(".relaysim/builds")).unwrap().count(), 2);
}
