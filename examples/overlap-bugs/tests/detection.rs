//! The default profile finds the frequent bugs within a few seeds. Needs `cargo-relaysim` on `PATH`.

use std::process::Command;

#[test]
fn campaign_finds_planted_bugs() {
    for (bug, expected) in [
        ("in_place_recovery", "error[invariant]: durability"),
        ("fatal_lookup", "error[error]"),
        ("missing_timeout", "error[panic]: no record was appended"),
    ] {
        let output = Command::new(env!("CARGO"))
            .args(["relaysim", "run", "--seeds", "0..150", "--parameter", &format!("bug={bug}")])
            .args(["--output-directory", env!("CARGO_TARGET_TMPDIR")])
            .output()
            .unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.code() == Some(1) && text.contains(expected), "bug={bug}:\n{text}");
    }
}
