use super::{PROXY_NAME, RECORDING, read_trace, run_subcommand};
use serde_json::Value;

fn is_context(entry: &Value) -> bool {
    ["log", "fault_start", "fault_end"].iter().any(|name| entry["type"] == *name)
}

fn is_packet(entry: &Value) -> bool {
    entry.get("payload").is_some()
}

#[test]
fn each_filter_selects_its_part_of_the_whole_trace() {
    let bundle = &RECORDING.counter_bundle;
    let summary = relaysim_runner::read_bundle(bundle.as_ref()).unwrap().summary;
    let all = read_trace(bundle, &[]);
    assert!(all.iter().filter_map(|entry| entry["index"].as_u64()).eq(0..summary.counters.event_count));
    assert_eq!(all.iter().filter(|entry| entry["reason"].is_string()).count() as u64, summary.counters.drop_count);

    let check_filter = |arguments: &[&str], predicate: &dyn Fn(&Value) -> bool| {
        let expected: Vec<_> = all.iter().filter(|entry| predicate(entry)).collect();
        assert!((1..all.len()).contains(&expected.len()), "{arguments:?} selects nothing or everything");
        let actual = read_trace(bundle, arguments);
        for index in 0..=expected.len() {
            assert_eq!(actual.get(index), expected.get(index).copied(), "{arguments:?}, entry {index}");
        }
    };
    let get_time = |entry: &Value| entry["time_ns"].as_u64().unwrap();
    check_filter(&["--since", "12S", "--until", "12500 ms"], &|entry| {
        (12_000_000_000..=12_500_000_000).contains(&get_time(entry))
    });
    check_filter(&["--last", "0.2s"], &|entry| get_time(entry) >= summary.end_time_ns - 200_000_000);
    check_filter(&["--type", "Drop,log"], &|entry| entry["type"] == "drop" || entry["type"] == "log");
    check_filter(&["--type=log", "--log-matches", "request 7$"], &|entry| entry["text"] == "request 7");
    check_filter(&["--payload-contains", "0x0000002A"], &|entry| {
        if is_packet(entry) { entry["payload"] == "0000002a" } else { is_context(entry) }
    });
    check_filter(&["--host", "*proxy"], &|entry| {
        entry["host"] == PROXY_NAME || (entry["type"] == "drop" && entry["source_host"] == PROXY_NAME)
    });

    let get_client_field = |name: &str| {
        all.iter().filter(|entry| entry["host"] == "client").find_map(|entry| entry[name].as_str()).unwrap()
    };
    let (address, task) = (get_client_field("source"), get_client_field("task"));
    check_filter(&["--address", address], &|entry| {
        if is_packet(entry) { entry["source"] == address || entry["destination"] == address } else { is_context(entry) }
    });
    check_filter(&["--host=client", "--type=timer"], &|entry| entry["type"] == "timer" && entry["task"] == task);
    check_filter(&["--task", task], &|entry| {
        let is_poll_effect = entry["host"] == "client" && (entry["type"] == "log" || entry["type"] == "lookup");
        is_poll_effect || entry["task"] == task || entry["source"] == address
    });
}

#[test]
fn log_level_rises_for_one_host_and_window_with_an_unchanged_hash() {
    let read_replies = |filter| {
        let lines = read_trace(&RECORDING.counter_bundle, &["--type=log", "--host=client", "--last=5s", filter]);
        lines.iter().filter(|line| line["text"].as_str().unwrap().contains("reply received")).count()
    };
    let deliveries = read_trace(&RECORDING.counter_bundle, &["--type=delivery", "--host=client", "--last=5s"]);
    assert!(deliveries.len() > 1);
    assert_eq!((read_replies("--log=info"), read_replies("--log=sim=DEBUG")), (0, deliveries.len()));
    run_subcommand("explain", &RECORDING.counter_bundle, &["--log=debug"])
        .assert_exit_code(0)
        .assert_contains("reply received");
}

#[test]
fn saved_trace_equals_the_regenerated_one_and_needs_no_build() {
    for arguments in [&[][..], &["--host=server", "--since=100ms", "--until=400ms"]] {
        assert_eq!(read_trace(&RECORDING.traced_bundle, arguments), read_trace(&RECORDING.traffic_bundle, arguments));
    }
    let [saved, regenerated] = [&RECORDING.traced_bundle, &RECORDING.traffic_bundle]
        .map(|bundle| run_subcommand("explain", bundle, &[]).assert_exit_code(0).stdout);
    assert_eq!(saved, regenerated);
}

#[test]
fn run_that_differs_from_the_record_is_a_mismatch() {
    let mut bundle = relaysim_runner::read_bundle(RECORDING.traffic_bundle.as_ref()).unwrap();
    bundle.spec.seed += 1;
    let path = RECORDING.directory.join("traffic/other-seed.bundle");
    std::fs::write(&path, bundle.encode().unwrap()).unwrap();
    for (name, arguments) in [("trace", &[][..]), ("trace", &["--until=10ms"]), ("explain", &[])] {
        run_subcommand(name, path.to_str().unwrap(), arguments).assert_exit_code(3).assert_contains("differs from");
    }
}

#[test]
fn invalid_selection_names_its_cause() {
    let bundle = &RECORDING.counter_bundle;
    for (arguments, expected) in [
        (["--host", "edge"], "matches none of the run's 4 hosts"),
        (["--since", "1h"], "after the end of the run"),
        (["--address", "server"], "--host selects by name"),
        (["--task", "7"], "such as 812.0"),
        (["--type", "packet"], "delivery"),
        (["--output", bundle], "would overwrite a bundle"),
        (["--output", &format!("{bundle}.trace")], "the name of a bundle's saved trace"),
    ] {
        run_subcommand("trace", bundle, &arguments).assert_exit_code(2).assert_contains(expected);
    }
}

#[test]
fn perfetto_trace_connects_each_arrival_with_its_send() {
    let output = run_subcommand("trace", &RECORDING.traffic_bundle, &["--format=perfetto"]).assert_exit_code(0);
    let events: Vec<Value> = serde_json::from_str(&output.stdout).unwrap();
    let counters = relaysim_runner::read_bundle(RECORDING.traffic_bundle.as_ref()).unwrap().summary.counters;
    let arrivals: Vec<_> = events.iter().filter(|event| event["flow_in"] == true).collect();
    assert_eq!(arrivals.len() as u64, counters.delivery_count + counters.drop_count);
    for arrival in arrivals {
        let send = events.iter().find(|event| event["bind_id"] == arrival["bind_id"]).unwrap();
        assert!(send["flow_out"] == true && send["ts"].as_f64() < arrival["ts"].as_f64(), "{send} then {arrival}");
    }
}

#[test]
fn payload_bytes_truncates_only_longer_payloads() {
    let arguments = ["--host=client", "--type=send,delivery", "--until=50ms", "--payload-bytes=5"];
    let output = run_subcommand("trace", &RECORDING.counter_bundle, &arguments).assert_exit_code(0);
    output.assert_contains(&format!("7 bytes: {}\n", hex::encode("reque"))).assert_contains(": 00000001\n");
}

#[test]
fn host_filter_includes_a_packet_to_a_moved_address() {
    let deliveries = read_trace(&RECORDING.failover_bundle, &["--host=edge-1", "--type=delivery"]);
    assert_eq!(Vec::from_iter(deliveries.iter().map(|entry| &entry["payload"])), ["78"]);
}

#[test]
fn task_filter_omits_the_acknowledgments_that_follow_its_poll() {
    for host in ["--host=idle", "--host=edge-0"] {
        let task = &read_trace(&RECORDING.failover_bundle, &[host, "--type=poll"])[0]["task"];
        let sends = read_trace(&RECORDING.failover_bundle, &["--task", task.as_str().unwrap(), "--type=send"]);
        assert_eq!(sends.iter().find(|entry| entry["protocol"] == "tcp"), None, "{host}");
    }
}

#[test]
fn triggered_fault_is_reported_after_thousands_of_later_events() {
    let output = run_subcommand("explain", &RECORDING.failover_bundle, &[]).assert_exit_code(0);
    for prefix in ["last faults:", "fault_start"] {
        let mut lines = output.stdout.lines().filter(|line| line.contains(prefix));
        assert!(lines.any(|line| line.contains("edge-0")), "{}", output.stdout);
    }
}
