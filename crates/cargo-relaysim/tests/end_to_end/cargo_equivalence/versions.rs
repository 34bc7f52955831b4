//! Locked versions.

use super::ONE_SEED;
use crate::fixture::{Project, format_client_test, format_package, run_command};

#[test]
fn reverted_requirement_gets_the_locked_version_again() {
    let project = Project::new("reverted-requirement");
    let manifest = project.read_file("Cargo.toml");
    let set_requirement =
        |version: &str| project.write_file("Cargo.toml", format!("{manifest}unicode-xid = '{version}'"));
    project.write_file("tests/sim.rs", format_client_test("version", "assert_eq!(unicode_xid::UNICODE_VERSION.0, 12)"));
    set_requirement("=0.2.0").run_cargo(&["update", "--workspace"]).assert_exit_code(0);
    set_requirement("0.2.6").run_campaign(ONE_SEED).assert_exit_code(1);
    set_requirement("0.2").run_campaign(ONE_SEED).assert_passed(1);

    let fork_manifest = format_package("unicode-xid").replace("0.1.0", "0.2.0");
    project.write_package("../fork", fork_manifest, "pub const UNICODE_VERSION: (u8,) = (99,);");
    project.append_to_file("Cargo.toml", "\n[replace]\n'unicode-xid:0.2.0'.path = '../fork'");
    project.run_campaign(ONE_SEED).assert_exit_code(1).assert_contains("left: 99");
}

/// quinn-udp accepts socket2 0.5 and 0.6, and cargo locks it to the newer one.
#[test]
fn facade_keeps_the_locked_dependency_of_its_original() {
    let project = Project::new("facade-dependency");
    project.append_to_file("Cargo.toml", "quinn-udp = { version = '0.5', default-features = false }\n");
    project.run_cargo(&["update", "--workspace"]).assert_exit_code(0);
    project.append_to_file("Cargo.toml", "socket2 = '0.5'");
    let tree = project.run_cargo(&["tree", "--package=quinn-udp", "--depth=1"]).assert_exit_code(0).stdout;
    let version = tree.split_once("socket2 v").unwrap().1.lines().next().unwrap();
    // The unknown target ends the build after resolution.
    project.run_campaign(&["--locked", "--test=unknown", "--target-dir=output"]).assert_contains("no test target");
    let state_directory = project.root.join("output/relaysim/state").read_dir().unwrap().next().unwrap().unwrap();
    let cache = std::fs::read(state_directory.path().join("patched.json")).unwrap();
    let [.., lock]: [String; 3] = serde_json::from_slice(&cache).unwrap();
    let entry = lock.split("[[package]]").find(|entry| entry.contains("name = \"quinn-udp-facade\"")).unwrap();
    assert!(version.starts_with("0.6") && entry.contains(&format!("socket2 {version}")), "{version}: {entry}");
}

#[test]
fn unlocked_git_dependency_is_resolved_in_each_build() {
    let project = Project::new("unlocked-dependency");
    let url = format!("file://{}", project.root.with_file_name("codec").display()).replace(' ', "%20");
    project.append_to_file("Cargo.toml", &format!("codec.git = {url:?}"));
    project.write_file("tests/sim.rs", format_client_test("limit", "assert_eq!(codec::LIMIT, 0)"));
    for limit in [0, 1] {
        project.write_package("../codec", format_package("codec"), &format!("pub const LIMIT: u8 = {limit};"));
        let script =
            "cd ../codec && git init && git add . && git -c user.name=test -c user.email=test@localhost commit -m edit";
        run_command(&mut project.create_command("sh", &["-c", script])).assert_exit_code(0);
        project.run_campaign(ONE_SEED).assert_exit_code(limit);
    }
}
