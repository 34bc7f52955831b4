//! Reports and pages of campaigns that were pruned or resumed.

use super::fixture::{Farm, REFERENCE_OPTIONS, TOKEN, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;

fn read_report(farm: &Farm) -> Value {
    serde_json::from_slice::<Value>(&fs::read(farm.get_path("report.json")).unwrap()).unwrap()["campaigns"][0].take()
}

#[test]
fn report_and_page_are_unchanged_after_the_passes_are_dropped() {
    let farm = Farm::new(1);
    let supervisor = farm.start_server(0, &["up", "--workers=2"]);
    farm.run_campaign(&[&REFERENCE_OPTIONS[..], &["--report=report.json"]].concat()).assert_exit_code(1);
    let expected = read_report(&farm);
    let id = expected["campaign_id"].to_string();
    let read_page = || farm.send_request(TOKEN, &format!("GET /campaigns/{id}"), &[]);
    let expected_page = read_page();
    farm.run_relaysim(&["farm", "prune", "--older-than=0s", "--drop-passes"]).assert_contains("other campaigns: 196");
    farm.run_relaysim(&["farm", "attach", &id, "--report=report.json"]).assert_exit_code(1);
    assert_eq!(read_report(&farm), expected);
    drop(supervisor);
    wait_until(|| read_page().0 == 0);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    assert_eq!(read_page(), expected_page);
}

#[test]
fn report_is_never_missing_or_stale_after_its_campaign_is_deleted() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let client = farm.start_campaign(&["--seeds=0..3", "--report=report.json"]);
    client.wait_for_text("Running periodic");
    client.send_signal(Signal::STOP);
    let id = farm.list_campaigns()[0]["id"].to_string();
    farm.run_relaysim(&["farm", "cancel", &id]).assert_exit_code(0);
    farm.run_relaysim(&["farm", "prune", "--older-than=0s"]).assert_contains("campaigns: 1");
    client.send_signal(Signal::CONT);
    client.wait_for_exit().assert_exit_code(4).assert_contains("does not exist");
    assert_eq!(read_report(&farm)["not_run_count"], 3);
    farm.run_relaysim(&["farm", "attach", &id, "--report=report.json"]).assert_contains("does not exist");
    assert!(!farm.get_path("report.json").exists());
}

#[test]
fn rate_of_a_widened_campaign_omits_the_resumed_verdicts() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let worker = farm.start_worker("a", "");
    farm.run_campaign(&["--seeds=0..10"]).assert_passed(10);
    drop(worker);
    let client = farm.start_campaign(&["--seeds=0..20"]);
    client.wait_for_text("Running periodic");
    let page = farm.send_request(TOKEN, &format!("GET /campaigns/{}", farm.list_campaigns()[0]["id"]), &[]).1;
    assert!(page.contains(">0.00 seeds/s"), "{page}");
}
