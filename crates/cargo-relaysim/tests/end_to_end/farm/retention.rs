//! Reports and pages of campaigns that were pruned or resumed.

use super::fixture::{Farm, REFERENCE_OPTIONS, TOKEN, wait_until};
use relaysim_campaign::{Removal, RetentionPolicy};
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

#[test]
fn prune_counts_what_it_deleted_before_an_error_of_the_store() {
    let farm = Farm::new(1);
    let _supervisor = farm.start_server(0, &["up", "--workers=1"]);
    farm.run_campaign(&["--seeds=1"]).assert_passed(1);
    let [store_path, moved_path] = [".relaysim-farm/store", "moved"].map(|path| farm.get_path(path));
    fs::rename(&store_path, &moved_path).unwrap();
    std::os::unix::fs::symlink("store", &store_path).unwrap();
    let policy = serde_json::to_string(&RetentionPolicy::default()).unwrap();
    let (mut campaign_count, mut build_count, mut error_count) = (0, 0, 0);
    // The command adds up the responses in the same way, but retries for a limited time.
    wait_until(|| {
        let (_, body) = farm.send_request(TOKEN, "POST /api/prune", &["--json", &policy]);
        let removal = serde_json::from_str::<Removal>(&body).inspect_err(|_| error_count += 1).unwrap_or_default();
        (campaign_count, build_count) =
            (campaign_count + removal.campaign_ids.len(), build_count + removal.build_count);
        if error_count == 10 && moved_path.exists() {
            fs::remove_file(&store_path).and_then(|()| fs::rename(&moved_path, &store_path)).unwrap();
        }
        removal.is_complete
    });
    assert_eq!((campaign_count, build_count, error_count), (1, 1, 10));
}
