use super::{PROXY_NAME, RECORDING, run_subcommand};
use serde_json::{Value, json};

fn read_explanation(bundle: &str, arguments: &[&str]) -> Value {
    let output = run_subcommand("explain", bundle, &[&["--format=json"], arguments].concat()).assert_exit_code(0);
    serde_json::from_str(&output.stdout).unwrap()
}

#[test]
fn path_crosses_hosts_and_shows_only_their_restarts_and_drops() {
    let explanation = read_explanation(&RECORDING.counter_bundle, &[]);
    let rows = explanation["rows"].as_array().unwrap();
    let path = rows.iter().filter(|row| row["is_on_path"] == true);
    let path: Vec<_> = path.map(|row| (row["host"].as_str().unwrap(), row["type"].as_str().unwrap())).collect();
    let mut expected = vec![("client", "timer"), ("client", "poll")];
    for hop in ["client", PROXY_NAME, "server", PROXY_NAME, "client"].windows(2) {
        expected.extend([(hop[0], "send"), (hop[1], "delivery"), (hop[1], "poll")]);
    }
    assert_eq!(path[path.len() - expected.len()..], expected);
    assert_eq!(explanation["hosts"], json!(["client", PROXY_NAME, "server"]));

    let has_row = |field: &str, value: &str| rows.iter().any(|row| row[field] == value);
    assert!(has_row("text", "restart server (down 100ms)"));
    assert!(has_row("text", "counter <b>1</b>"));
    assert!(has_row("reason", "isolated"));
    assert!(rows.iter().any(|row| row["omitted_step_count"].as_u64() > Some(30)), "the retries are not omitted");
    assert!(!explanation.to_string().contains("unrelated"));
}

#[test]
fn path_through_tcp_reaches_the_start_of_the_client() {
    let explanation = read_explanation(&RECORDING.traffic_bundle, &["--steps=1000"]);
    assert_eq!((&explanation["is_complete"], &explanation["hosts"]), (&json!(true), &json!(["client", "server"])));
    let first = explanation["rows"].as_array().unwrap().iter().find(|row| row["is_on_path"] == true).unwrap();
    assert_eq!((&first["host"], &first["type"]), (&json!("client"), &json!("process_start")));
    assert_eq!(read_explanation(&RECORDING.traffic_bundle, &["--steps=1000", "--last=50ms"])["is_complete"], false);
}

#[test]
fn log_pattern_applies_before_the_limit_on_lines_per_task() {
    let explanation = read_explanation(&RECORDING.counter_bundle, &["--log-matches=^request .*0$"]);
    let rows = explanation["rows"].as_array().unwrap().iter().filter(|row| row["type"] == "log");
    let lines: Vec<_> = rows.map(|row| row["text"].as_str().unwrap()).collect();
    assert!(lines.len() > 1, "{lines:?}");
    assert!(lines.iter().all(|line| line.starts_with("request ") && line.ends_with('0')), "{lines:?}");
}

#[test]
fn host_that_received_nothing_shows_its_drops_and_changed_records() {
    let [mtu, address, record] =
        RECORDING.silent_bundles.each_ref().map(|bundle| run_subcommand("explain", bundle, &[]).assert_exit_code(0));
    mtu.assert_contains("server > client: 20 mtu");
    address.assert_contains("server > client: 20 wrong_source").assert_contains("10.0.0.1:7000");
    let record = record.assert_contains("relay.example now resolves to [192.0.2.10]").assert_contains(" lookup ");
    assert!(!record.assert_contains("power loss on server").stdout.contains("unrelated"));
}

#[test]
fn page_of_a_passing_run_names_no_failure() {
    let directory = crate::fixture::create_temporary_directory();
    let verdicts =
        crate::causes::run_campaign(directory.path(), &["playback", "--seeds=0", "--save-bundles"]).parse_verdicts();
    let [bundle, path] = [verdicts[0]["bundle"].as_str().unwrap(), "page.htm"].map(|path| directory.path().join(path));
    run_subcommand("explain", bundle.to_str().unwrap(), &["--output", path.to_str().unwrap()]).assert_exit_code(0);
    let page = std::fs::read_to_string(path).unwrap();
    assert!(page.contains("<h2>Path to the end") && page.contains("PASS playback seed 0"), "{page}");
}
