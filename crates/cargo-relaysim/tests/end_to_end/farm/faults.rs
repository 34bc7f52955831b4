//! Processes that die or pause, and a store that fails.

use super::fixture::{Farm, REFERENCE_OPTIONS, TOKEN, assert_reference_verdicts, wait_until};
use relaysim_campaign::protocol::{Batch, ExchangeRequest, ExchangeResponse, Report, WorkerDescription};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::fs;

#[test]
fn supervisor_restarts_killed_processes_and_none_outlives_it() {
    let farm = Farm::new(1).with_diagnosis();
    let supervisor = farm.start_server(0, &["up", "--workers=2", "--lease-duration=3s"]);
    // A file in place of the directory keeps every failure from getting its verdict.
    let blocking_path = farm.get_path(".relaysim-farm/store/failures");
    fs::write(&blocking_path, "").unwrap();
    let client = farm.start_campaign(&REFERENCE_OPTIONS);
    supervisor.wait_for_text("cannot save failures/");
    let campaign = farm.list_campaigns().remove(0);
    assert!(campaign["failed_count"] == 0 && campaign["canary_bundle_key"].is_null(), "{campaign}");

    let log = supervisor.read_output().concat();
    let process_ids = Vec::from_iter(log.lines().filter_map(|line| line.split_once("has process ID ")?.1.parse().ok()));
    assert_eq!(process_ids.len(), 3);
    process_ids.into_iter().for_each(|id| kill_process(Pid::from_raw(id).unwrap(), Signal::KILL).unwrap());
    fs::remove_file(blocking_path).unwrap();
    farm.assert_failures_replay(&assert_reference_verdicts(client.wait_for_exit()));

    drop(supervisor);
    wait_until(|| farm.send_request(TOKEN, "GET /health", &[]).0 == 0);
}

#[test]
fn late_result_of_a_paused_worker_changes_no_verdict() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator", "--lease-duration=3s"]);
    let paused_worker = farm.start_worker("paused", "[ $seed != 7 ] || { kill -STOP $PPID; touch is-paused; }");
    let client = farm.start_campaign(&REFERENCE_OPTIONS);
    wait_until(|| farm.get_path("is-paused").exists());
    let _other_worker = farm.start_worker("other", "");
    assert_eq!(assert_reference_verdicts(client.wait_for_exit())[7]["worker"], "other");
    paused_worker.send_signal(Signal::CONT);
    wait_until(|| farm.send_request(TOKEN, "GET /metrics", &[]).1.contains("relaysim_workers{state=\"idle\"} 2"));
    assert_eq!(assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS))[7]["worker"], "other");
}

#[test]
fn worker_runs_the_new_spec_when_an_empty_ledger_reuses_a_campaign_id() {
    let farm = Farm::new(1);
    let start_campaign = |options: &[&str]| {
        let client = farm.start_campaign(options);
        wait_until(|| !farm.list_campaigns().is_empty());
        (client, farm.list_campaigns()[0]["campaign_id"].as_i64().unwrap())
    };
    let coordinator = farm.start_server(0, &["coordinator"]);
    let (client, first_id) = start_campaign(&["--seeds=0"]);
    let worker = farm.start_worker("a", "");
    client.wait_for_exit().assert_passed(1);

    // The worker's requests would advance the revision, which becomes the next campaign's ID.
    worker.send_signal(Signal::STOP);
    drop(coordinator);
    let _coordinator = farm.start_server(0, &["coordinator", "--data-directory=empty"]);
    let (client, second_id) = start_campaign(&REFERENCE_OPTIONS);
    assert_eq!(first_id, second_id);
    worker.send_signal(Signal::CONT);
    assert_reference_verdicts(client.wait_for_exit());
}

#[test]
fn stopped_run_is_a_failed_attempt() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _worker = farm.start_worker("a", "[ $seed = 7 ] && mkdir was-stopped && kill -STOP $$");
    farm.run_campaign(&["--seeds=7"]).assert_passed(1);
    assert!(farm.send_request(TOKEN, "GET /api/workers", &[]).1.contains("a signal stopped the process"));
}

#[test]
fn seed_that_kills_workers_is_named_and_resumable() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator", "--lease-duration=2s"]);
    let client = farm.start_campaign(&["--seeds=1..20"]);
    wait_until(|| !farm.list_campaigns().is_empty());
    let is_active = || farm.list_campaigns()[0]["state"] == "active";
    for index in (0..).take_while(|_| is_active()) {
        let statement = format!("[ $seed != 7 ] || {{ kill -KILL $PPID; touch killed-{index}; }}");
        let _worker = farm.start_worker(&format!("worker-{index}"), &statement);
        wait_until(|| farm.get_path(&format!("killed-{index}")).exists() || !is_active());
    }
    let output = client.wait_for_exit().assert_exit_code(4).assert_contains("NOT RUN seed 7: 5 attempts failed");
    assert_eq!(output.parse_verdicts().len(), 18);
    let _worker = farm.start_worker("healthy", "");
    farm.run_campaign(&["--seeds=1..20"]).assert_passed(19);
}

#[test]
fn worker_that_fails_every_seed_is_named_and_loses_none() {
    let farm = Farm::new(1).with_diagnosis();
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _healthy_worker = farm.start_worker("healthy", "while [ $seed != 0 ] && [ -e barrier ]; do sleep 0.1; done");
    let _broken_worker = farm.start_worker("broken", "echo disk error >&2; exit 1");
    fs::write(farm.get_path("barrier"), "").unwrap();
    let client = farm.start_campaign(&REFERENCE_OPTIONS);
    wait_until(|| farm.send_request(TOKEN, "GET /metrics", &[]).1.contains("{state=\"quarantined\"} 1"));
    fs::remove_file(farm.get_path("barrier")).unwrap();
    assert_reference_verdicts(
        client.wait_for_exit().assert_contains("QUARANTINED worker broken").assert_contains("disk error"),
    );
}

#[test]
#[cfg(target_arch = "x86_64")]
fn machine_that_refuses_a_guard_layer_gives_no_verdict() {
    use seccompiler::{
        BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
        TargetArch,
    };

    let farm = Farm::new(1);
    let condition =
        SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, libc::PR_SET_TSC as u64).unwrap();
    let rules = [(libc::SYS_prctl, vec![SeccompRule::new(vec![condition]).unwrap()])].into();
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, SeccompAction::Errno(1), TargetArch::x86_64).unwrap();
    // The filter applies to one thread and its descendants.
    let start_filtered_farm = || {
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
        farm.start_server(0, &["up", "--workers=1"])
    };
    let _supervisor = std::thread::scope(|scope| scope.spawn(start_filtered_farm).join().unwrap());
    let output = farm.run_campaign(&[]).assert_exit_code(4).assert_contains("an escape could pass: tsc");
    assert_eq!(output.parse_verdicts().len(), 0);
}

#[test]
fn saved_objects_that_the_store_lacks_are_unavailable_instead_of_unknown() {
    let farm = Farm::new(1);
    let supervisor = farm.start_server(0, &["up", "--workers=1"]);
    let verdicts = assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
    drop(supervisor);
    for name in ["builds", "failures"] {
        fs::remove_dir_all(farm.get_path(".relaysim-farm/store").join(name)).unwrap();
    }
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let bundle_url = verdicts.iter().find_map(|verdict| verdict["bundle"].as_str()).unwrap();
    let key = bundle_url.split_once("/bundles/").unwrap().1;
    for (path, expected_status) in [
        (format!("/bundles/{key}"), 503),
        (format!("/bundles/{}", key.replace('-', "_")), 404),
        (format!("/api/builds/{}", verdicts[0]["build_id"].as_str().unwrap()), 503),
        (format!("/api/builds/{}", "0".repeat(64)), 404),
    ] {
        assert_eq!(farm.send_request(TOKEN, &format!("GET {path}"), &[]).0, expected_status, "{path}");
    }
}

#[test]
fn verdict_whose_bundle_the_store_has_lost_is_a_failed_attempt() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let worker = farm.start_worker("a", "");
    let options = ["--seeds=50", "--fresh", REFERENCE_OPTIONS[1]];
    farm.run_campaign(&options).assert_exit_code(1);
    drop(worker);
    let send_json = |request_line: &str, options: &[&str]| -> Value {
        let (_, body) = farm.send_request(TOKEN, request_line, options);
        serde_json::from_str(&body).expect(&body)
    };
    let page = send_json(&format!("GET /api/campaigns/{}/verdicts", farm.list_campaigns()[0]["id"]), &[]);
    fs::remove_dir_all(farm.get_path(".relaysim-farm/store/failures")).unwrap();

    farm.start_campaign(&options).wait_for_text("Running");
    let exchange_leases = |sequence, reports| {
        let worker = WorkerDescription { name: "b".into(), core_count: 2, ..Default::default() };
        let request = ExchangeRequest { worker, sequence, reports, idle_core_count: 2, ..Default::default() };
        let body = json!(relaysim_farm::api::VersionedRequest::new(request)).to_string();
        serde_json::from_value::<ExchangeResponse>(send_json("POST /api/exchange", &["--json", &body])).unwrap()
    };
    // The first lease is that of the canary.
    let batch = Batch::new(vec![serde_json::from_value(page["verdicts"][0].clone()).unwrap()]);
    let report =
        Report { lease_id: exchange_leases(1, Vec::new()).leases[1].id, batch: Some(batch), ..Default::default() };
    assert_eq!(exchange_leases(2, vec![report]).revoked_seeds, []);
    assert_eq!(farm.list_campaigns()[0]["failed_count"], 0);
}
