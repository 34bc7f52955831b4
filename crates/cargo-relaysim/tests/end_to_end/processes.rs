//! Verdicts of processes that panic, block, exit or lose power. A test's name states its expected verdict.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use crate::fixture::Project;

const SEED_COUNT: usize = 40;
const MANIFEST_SUFFIX: &str = r#"libc = "0.2"
parking_lot = "0.12"
signal-hook = "0.3"
[package.metadata.relaysim]
programs = ["service"]
"#;
const SOURCES: &[(&str, &str)] = &[
    ("main", include_str!("sources/processes/main.rs")),
    ("files", include_str!("sources/processes/files.rs")),
    ("panics", include_str!("sources/processes/panics.rs")),
    ("threads", include_str!("sources/processes/threads.rs")),
    ("timers", include_str!("sources/processes/timers.rs")),
];

/// Returns `passed`, `planted bug` for a panic with that message and a location in the package, or else the failure.
fn describe_outcome(verdict: &Value) -> String {
    let [kind, message, location] =
        ["kind", "message", "location"].map(|key| verdict[key].as_str().unwrap_or_default());
    let is_in_package = location.starts_with("tests/sim/") || location.starts_with("src/bin/");
    match (kind, message) {
        _ if verdict["status"] == "passed" => "passed".into(),
        ("panic", "planted bug") if is_in_package => message.into(),
        _ => format!("{kind} at {location}: {message:.200}"),
    }
}

fn list_expected_outcomes(test: &str) -> &'static [&'static str] {
    match test.rsplit('_').next() {
        Some("fails") => &["planted bug"],
        Some("seed") if test.ends_with("_fails_by_seed") => &["passed", "planted bug"],
        _ => &["passed"],
    }
}

#[test]
fn each_test_has_the_verdict_in_its_name() {
    let project = Project::new("processes");
    project.append_to_file("Cargo.toml", MANIFEST_SUFFIX);
    project.write_file("src/bin/service.rs", include_str!("sources/processes/service.rs"));
    SOURCES.iter().for_each(|(name, source)| _ = project.write_file(&format!("tests/sim/{name}.rs"), source));
    let output = project.run_campaign(&[&format!("--seeds=0..{SEED_COUNT}")]).assert_exit_code(1);
    let (verdicts, mut outcomes) = (output.parse_verdicts(), BTreeMap::<_, BTreeSet<_>>::new());
    let test_count: usize = SOURCES.iter().map(|(_, source)| source.matches("#[relaysim::test").count()).sum();
    assert_eq!(verdicts.len(), test_count * SEED_COUNT);
    for verdict in &verdicts {
        outcomes.entry(verdict["test"].as_str().unwrap()).or_default().insert(describe_outcome(verdict));
    }
    outcomes.retain(|test, outcomes| !outcomes.iter().eq(list_expected_outcomes(test)));
    assert!(outcomes.is_empty(), "unexpected outcomes: {outcomes:#?}");
}
