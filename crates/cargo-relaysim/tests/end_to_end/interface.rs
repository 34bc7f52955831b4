//! The documented test interface, used from a crate outside the repository.

use std::collections::BTreeSet;

use crate::fixture::Project;

#[test]
fn documented_interface_runs_and_leaves_the_manifest_and_lock_file_unchanged() {
    let project = Project::new("documented-interface");
    project.write_file("src/lib.rs", include_str!("sources/interface_library.rs"));
    project.write_file("tests/sim.rs", include_str!("sources/interface_test.rs"));
    project.run_cargo(&["update", "--workspace"]).assert_exit_code(0);
    let read_inputs = || ["Cargo.toml", "Cargo.lock"].map(|path| project.read_file(path));
    let original_inputs = read_inputs();

    let collect_field = |field: &str, arguments: &[&str]| -> Vec<_> {
        let arguments = [&["viewers_survive_restarts", "--seeds", "0..8", "--locked"], arguments].concat();
        let verdicts = project.run_campaign(&arguments).assert_passed(8).parse_verdicts();
        verdicts.iter().map(|verdict| verdict[field].clone()).collect()
    };
    let hashes = collect_field("trace_hash", &["--jobs", "1"]);
    assert_eq!(hashes.iter().map(|hash| hash.as_str().unwrap()).collect::<BTreeSet<_>>().len(), 8);
    assert_eq!(collect_field("trace_hash", &["--jobs", "4", "--output-directory", "second"]), hashes);
    // One session needs 120 requests and 120 echoes; the default of 50 sessions would need 12,000 deliveries.
    for count in collect_field("delivery_count", &["--parameter", "session_count=1"]) {
        assert!((230..1000).contains(&count.as_u64().unwrap()), "delivery_count = {count}");
    }
    assert_eq!(read_inputs(), original_inputs);
}

#[test]
fn invalid_known_failures_remove_the_previous_report() {
    let project = Project::new("invalid-known-failures");
    project.write_file("junit.xml", "").write_file("known.toml", "invalid");
    let output = project.run_campaign(&["--report=junit.xml", "--known-failures=known.toml"]);
    output.assert_exit_code(2).assert_contains("known.toml");
    assert!(!project.root.join("junit.xml").exists());
}
