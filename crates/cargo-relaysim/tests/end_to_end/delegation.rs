//! `#[relaysim::test]` under plain `cargo test`.

use std::fs;

use crate::fixture::{Project, format_client_test, run_command};

#[test]
fn cargo_test_runs_seeds_in_the_simulation_build() {
    let project = Project::new("delegation-seeds");
    let source = r#"
        #[relaysim::test]
        fn fails_on_seed_20(sim: &mut relaysim::Sim) {
            let seed = sim.seed();
            sim.add_client("client", async move { if seed == 20 { Err("planted error") } else { Ok(()) } });
        }
    "#;
    project.write_file("tests/sim.rs", source);
    let arguments = ["test", "--test", "sim"];
    project.run_cargo(&arguments).assert_exit_code(0).assert_contains("1 passed");

    let run_seeds =
        |count| run_command(project.create_command(env!("CARGO"), &arguments).env("RELAYSIM_SEED_COUNT", count));
    run_seeds("0").assert_exit_code(101).assert_contains("must be a positive integer");
    run_seeds("21").assert_exit_code(101).assert_contains("seed 20").assert_contains("planted error");
    assert_eq!(project.read_file(".relaysim/.gitignore"), "*\n");
    let bundle = fs::read_dir(project.root.join(".relaysim/failures")).unwrap().next().unwrap().unwrap().path();
    project.run_relaysim(&["replay", bundle.to_str().unwrap()]).assert_exit_code(0).assert_contains("planted error");

    let run_schedule = |command: &str, host: &str| {
        let fault = relaysim_format::Fault::pause(host, std::time::Duration::from_secs(1));
        let faults = vec![relaysim_format::ScheduledFault { at: Default::default(), fault, trigger: None }];
        let tables = relaysim_format::format_schedule(&relaysim_format::FaultSchedule { faults });
        project.write_file("tests/schedules/a.toml", format!("\u{feff}# cargo relaysim run {command}\r\n\n{tables}"));
        project.run_cargo(&arguments)
    };
    let command = "fails_on_seed_20 --schedule 'a b.toml' --seeds 19..=20";
    run_schedule(&format!("{command} --test sim"), "client")
        .assert_exit_code(101)
        .assert_contains("schedules/a.toml")
        .assert_contains("planted error");
    run_schedule(command, "absent-host").assert_exit_code(101).assert_contains("absent-host");
    run_schedule(&format!("{command} --parameter size=1"), "client").assert_contains("no parameter \"size\"");
    run_schedule(&format!("--release --jobs 1 {command}"), "client")
        .assert_exit_code(101)
        .assert_contains("planted error");
    for orphaned_command in
        ["renamed", "renamed --lib", "fails_on_seed_20 -p old --only old/test/sim", "fails_on_seed_20 --test other"]
    {
        run_schedule(orphaned_command, "client").assert_exit_code(101).assert_contains("selects no test");
    }
    run_schedule("--known-failures a.toml", "absent-host").assert_exit_code(0);
    project.append_to_file("Cargo.toml", "[features]\ndisabled = []");
    project.append_to_file(
        "tests/sim.rs",
        &format!("#[cfg(feature = \"disabled\")] {}", format_client_test("gated", "()")),
    );
    run_schedule("gated --features disabled", "client").assert_exit_code(0);
    let other_tests = ["fails_on_seed_20", "elsewhere"].map(|name| format_client_test(name, "()")).concat();
    project.write_file("tests/other.rs", format!("mod nested {{ {other_tests} }}"));
    run_schedule("--schedule a.toml --skip fails_on_seed_20", "absent-host").assert_exit_code(0);
    run_schedule("elsewhere", "absent-host").assert_exit_code(0);
    project.run_cargo(&["test", "--test=other", "elsewhere"]).assert_exit_code(101).assert_contains("absent-host");
    run_schedule(&format!("{command} --test other"), "client").assert_exit_code(0);
    run_schedule("fails_on_seed_20 --seeds 30..33", "client").assert_exit_code(0);
}

#[test]
fn parallel_unit_tests_keep_the_features_of_cargo_test() {
    let project = Project::new("delegation-features");
    project.append_to_file("Cargo.toml", "[features]\ndefault = [\"disabled\"]\ndisabled = []\nenabled = []");
    let statement = r#"assert!(cfg!(feature = "enabled") && !cfg!(feature = "disabled"))"#;
    let tests = ["first", "second", "third"].map(|name| format_client_test(name, statement)).concat();
    project.write_file("src/lib.rs", format!("#[cfg(test)] mod tests {{ {tests} }}"));
    let arguments = ["test", "--lib", "--no-default-features", "--features", "enabled"];
    project.run_cargo(&arguments).assert_exit_code(0).assert_contains("3 passed");
}

#[test]
fn a_test_that_cannot_run_in_the_simulation_build_fails() {
    let project = Project::new("delegation-absent");
    let tests = format_client_test("present", "()") + "#[cfg(not(relaysim))]" + &format_client_test("absent", "()");
    project.write_file("tests/sim.rs", tests);
    let arguments = ["test", "--test", "sim"];
    let output = project.run_cargo(&arguments).assert_exit_code(101);
    output.assert_contains("has no test `absent`").assert_contains("1 passed; 1 failed");

    project.append_to_file("tests/sim.rs", "#[cfg(relaysim)] compile_error!(\"planted error\");");
    let output = project.run_cargo(&arguments).assert_exit_code(101);
    output.assert_contains("error: planted error").assert_contains("0 passed; 2 failed");
}

#[test]
fn test_runs_in_its_own_target_and_reports_a_failure_that_cannot_be_saved() {
    let project = Project::new("own_target");
    let binary = "[features]\ncli = []\n[[bin]]\nname = 'own_target'\nrequired-features = ['cli']";
    project.append_to_file("Cargo.toml", binary).write_file("src/main.rs", "fn main() {}");
    project.write_file("src/lib.rs", "#[cfg(test)]".to_owned() + &format_client_test("smoke", "()"));
    let failing_test = format_client_test("smoke", "assert!(false, \"planted error\")");
    project.write_file("examples/own_target.rs", failing_test + "fn main() {}").write_file(".relaysim", "");
    project.run_cargo(&["test", "--lib"]).assert_exit_code(0).assert_contains("1 passed");
    let output = project.run_cargo(&["test", "--examples"]).assert_exit_code(101);
    output.assert_contains("seed 0").assert_contains("planted error").assert_contains("the bundle was not saved");
}

#[test]
fn ordinary_test_build_gains_at_most_50_packages_and_no_serde_json() {
    let output =
        Project::new("package-count").run_cargo(&["tree", "--package=relaysim", "--prefix=none"]).assert_exit_code(0);
    let packages =
        std::collections::BTreeSet::from_iter(output.stdout.lines().map(|line| line.trim_end_matches(" (*)")));
    assert!(packages.len() <= 50 && !output.stdout.contains("serde_json"), "{packages:#?}");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn cargo_test_detects_nondeterminism() {
    let project = Project::new("delegation-nondeterminism");
    // The stray byte hides `rdrand` from the build's decoder.
    let statements = r#"let value: u64;
        unsafe { std::arch::asm!("jmp 2f", ".byte 0xb8", "2: rdrand {}", "jnc 2b", out(reg) value) };
        tokio::time::sleep(std::time::Duration::from_millis(value % 500_000)).await"#;
    project.write_file("tests/sim.rs", format_client_test("leaks_entropy", statements));
    project.run_cargo(&["test", "--test", "sim"]).assert_exit_code(101).assert_contains("error[nondeterminism]");
}
