//! The source roots and the commit in a build's description.

use super::create_workspace;
use crate::fixture::{format_client_test, format_manifest, format_package, run_command};

#[test]
fn failures_have_the_lines_of_the_user_and_of_the_dependency() {
    let project = create_workspace("source-roots");
    project.write_package("crates/registry", format_package("registry"), "pub fn register_relay() { assert!(false) }");
    let parser_source = "pub fn parse_frame(frame: &[u8]) {\nframe.first().unwrap();\nframe.get(1).unwrap();\n}";
    project.write_package("vendor/parser", format_package("parser"), parser_source);
    project.write_package(
        "vendor/files",
        format_package("files"),
        "pub fn watch() { _ = std::process::Command::new(\"true\").status() }",
    );
    for (name, callee) in [("watcher", "files"), ("tls", "watcher")] {
        let manifest = format_package(name) + &format!("[dependencies]\n{callee}.path = '../{callee}'");
        project.write_package(&format!("vendor/{name}"), manifest, &format!("pub fn watch() {{\n{callee}::watch() }}"));
    }
    let dependencies = "registry.path = '../registry'\nparser.path = '../../vendor/parser'\ntls.path = '../../vendor/tls'\nbytes = '1'";
    project.write_package("crates/relay", format_manifest("relay") + dependencies, "");
    let tests = format_client_test("member", "registry::register_relay()")
        + &format_client_test("published", "let _ = bytes::Bytes::new().slice(..1)")
        + &format_client_test("vendored", "parser::parse_frame(&frame)").replace(
            "sim.add_client(\"client\", async",
            "let frame = vec![0; sim.seed() as usize]; sim.add_client(\"client\", async move",
        )
        + &format_client_test("escape", "tls::watch()");
    project.write_file("crates/relay/tests/sim.rs", tests);
    let run_test = |name| {
        project
            .run_campaign(&[name, "--seeds=0..2", "--fresh", "--report=report.json"])
            .assert_exit_code(1)
            .parse_verdicts()
    };

    assert_eq!(run_test("member")[0]["location"], "crates/registry/src/lib.rs:1");
    let verdict = &run_test("published")[0];
    assert_eq!(verdict["location"], "crates/relay/tests/sim.rs:7");
    assert!(verdict["dependency_location"].as_str().unwrap().starts_with("bytes-1."), "{verdict}");

    let bundle_path = run_test("escape")[0]["bundle"].as_str().unwrap().to_owned();
    (project.run_relaysim(&["replay", &bundle_path]).assert_exit_code(0))
        .assert_contains("--> files/src/lib.rs:1, called from crates/relay/tests/sim.rs:15")
        .assert_contains("the call came through watcher/src/lib.rs:2, called from tls/src/lib.rs:2")
        .assert_contains("tls/src/lib.rs:2 in tls::watch");

    let script = "git init -q && git -c user.name=test -c user.email=test@localhost commit -q --no-gpg-sign \
                  --allow-empty -m test && git rev-parse HEAD";
    let commit = run_command(&mut project.create_command("sh", &["-c", script])).assert_exit_code(0).stdout;
    for (later_verdict, line) in run_test("vendored").iter().zip([2, 3]) {
        assert_eq!(later_verdict["location"], "crates/relay/tests/sim.rs:11");
        assert_eq!(later_verdict["dependency_location"], format!("parser/src/lib.rs:{line}"));
        assert_eq!(later_verdict["build_id"], verdict["build_id"], "the commit changed the build ID");
        let bundle = relaysim_runner::read_bundle(later_verdict["bundle"].as_str().unwrap().as_ref()).unwrap();
        assert_eq!(bundle.description.unwrap().commit.unwrap(), commit.trim());
    }
    let report: serde_json::Value = serde_json::from_str(&project.read_file("report.json")).unwrap();
    assert_eq!(report["campaigns"][0]["failure_groups"].as_array().unwrap().len(), 2);
}
