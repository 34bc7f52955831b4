use crate::fixture::{Project, format_client_test, run_command};
use std::fs;

fn record_failure(project: &Project, options: &[&str]) -> String {
    let verdicts = project.run_campaign(options).assert_exit_code(1).parse_verdicts();
    verdicts[0]["bundle"].as_str().unwrap().to_owned()
}

#[test]
fn recheck_runs_the_recorded_schedule_against_the_working_tree() {
    let format_test = |fault: &str, check: &str| {
        format!(
            "use std::time::Duration;
            #[relaysim::test]
            fn pause(sim: &mut relaysim::Sim) {{
                let limit = sim.get_parameter::<u64>(\"limit\").unwrap();
                {fault}
                sim.add_client(\"client\", async move {{
                    let start_time = tokio::time::Instant::now();
                    tokio::time::sleep(Duration::from_secs(2)).await;
                    assert!(start_time.elapsed().as_secs() {check} limit);
                    std::io::Result::Ok(())
                }});
            }}"
        )
    };
    let fault =
        "sim.schedule_fault(Duration::from_secs(1), relaysim::Fault::pause(\"client\", Duration::from_secs(9)));";
    let project = Project::new("recheck");
    project.write_file("tests/sim.rs", format_test(fault, "<"));
    let bundle = record_failure(&project, &["--seeds=7", "--parameter=limit=5"]);
    let arguments = ["recheck", &bundle, "--neighbours=2", "--", "--message-format=json"];
    let skipping_arguments = ["recheck", &bundle, "--neighbours=2", "--skip-other-causes"];
    project.write_file("tests/sim.rs", format!("// This line moves the assertion.\n{}", format_test(fault, "<")));
    project.run_relaysim(&arguments).assert_exit_code(1).assert_contains("5 seeds failed with the same cause");
    project.run_relaysim(&skipping_arguments).assert_exit_code(1);

    project.write_file("tests/sim.rs", format_test("assert_eq!(limit, 0);", "<"));
    project.run_relaysim(&arguments).assert_exit_code(1).assert_contains("5 seeds failed with a different cause");
    project.run_relaysim(&skipping_arguments).assert_exit_code(125);

    project.write_file("tests/sim.rs", format_test("syntax error", "<"));
    project.run_relaysim(&arguments).assert_exit_code(125).assert_contains("the simulation build failed");

    // This version passes only with the bundle's fault.
    project.write_file("tests/sim.rs", format_test("", ">"));
    project.run_relaysim(&arguments).assert_passed(5).assert_contains("Seeds 5..=9").assert_contains("different build");

    // The command that reproduces a seed without a verdict passes too, so it has that fault.
    let script = r#"request=$(cat); case $request in *'"seed":8'*) exit 1 ;; esac; printf '%s\n' "$request" | "$@""#;
    project.write_file("runner.sh", script);
    let output =
        project.run_relaysim(&[&arguments[..], &["--fresh", "--runner=sh runner.sh"]].concat()).assert_exit_code(4);
    let line = output.stdout.lines().find(|line| line.contains(r#""type":"not_run""#)).unwrap();
    let line: serde_json::Value = serde_json::from_str(line).unwrap();
    let command: relaysim_runner::RunnerCommand = line["command"].as_str().unwrap().parse().unwrap();
    project.run_relaysim(&Vec::from_iter(command.arguments.iter().map(String::as_str))).assert_exit_code(0);
}

#[test]
fn a_declared_input_is_part_of_the_build() {
    let project = Project::new("declared-inputs");
    let test =
        format_client_test("input", r#"assert_eq!(std::fs::read_to_string("input")?, std::env::var("MODE").unwrap())"#);
    project
        .write_file("tests/sim.rs", test.replace("::test]", r#"::test(files = ["input"], environment = ["MODE"])]"#));
    let run_campaign = |contents: &str, mode: &str| {
        let arguments = ["run", "--seeds=0", "--message-format=json"];
        run_command(project.write_file("input", contents).create_relaysim_command(&arguments).env("MODE", mode))
    };
    run_campaign("fast", "fast").assert_passed(1);
    let verdicts = run_campaign("slow", "fast").assert_exit_code(1).parse_verdicts();
    run_campaign("slow", "slow").assert_passed(1);
    fs::remove_file(project.root.join("input")).unwrap();
    let bundle = verdicts[0]["bundle"].as_str().unwrap();
    project.run_relaysim(&["replay", bundle]).assert_exit_code(0).assert_contains("left: \"slow\"");
}

#[test]
#[ignore = "needs qemu-user"]
fn a_dynamically_linked_build_replays_without_its_shared_library() {
    let project = Project::new("shared-library").separate_target_directory();
    let manifest = fs::read_to_string(project.root.join("Cargo.toml")).unwrap() + "[package.metadata.relaysim]\n";
    project.write_file("Cargo.toml", format!("{manifest}dynamic_linking = true\n"));
    project.run_campaign(&[]).assert_exit_code(2).assert_contains("has `dynamic_linking = true`");
    project
        .write_file("Cargo.toml", format!("{manifest}dynamic-linking = true\n[lib]\ncrate-type = ['lib', 'cdylib']"));
    let compile_library = |body: &str| {
        project.write_file("codec.c", format!("#include <link.h>\n#include <stdlib.h>\n#include <string.h>\n__attribute__((constructor)) long draw_value(void) {{ return {body}; }}"));
        run_command(&mut project.create_command("cc", &["-shared", "-fPIC", "-olibcodec.so", "codec.c"]))
            .assert_exit_code(0);
    };
    compile_library(
        "({ long value; asm(\"rdrand %0\" : \"=r\"(value)); value; }) / 2 + \
         (long) malloc(8) + arc4random() + (long) \"library\" + (long) strerror(1) + _r_debug.r_ldbase",
    );
    let root = project.root.display();
    let directives = format!("cargo::rustc-link-search={root}\ncargo::rustc-link-arg=-Wl,-rpath,{root}");
    project.write_file("build.rs", format!("fn main() {{ println!({directives:?}) }}"));
    let declaration = "#[link(name = \"codec\")] unsafe extern \"C\" { safe fn draw_value() -> i64; }\n";
    project.write_file("tests/sim.rs", format_client_test("codec", "assert_eq!(draw_value(), 0)") + declaration);
    let bundle = record_failure(&project, &["--seeds=0"]);

    #[cfg(target_arch = "x86_64")]
    project.run_relaysim(&["replay", &bundle, "--runner=qemu-x86_64"]).assert_exit_code(0);
    compile_library("0");
    project.run_relaysim(&["replay", &bundle]).assert_exit_code(0).assert_contains("error[panic]");
    project.run_campaign(&["--seeds=0"]).assert_passed(1);
    fs::remove_file(project.root.join("libcodec.so")).unwrap();
    project.run_relaysim(&["replay", &bundle]).assert_exit_code(0).assert_contains("error[panic]");
}
