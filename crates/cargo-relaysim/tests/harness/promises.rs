//! Applies the independent checker to random scenarios, and to traces with a deliberate defect.

use crate::fixture::{create_request, execute_request};
use crate::replay::{BUNDLE_PATH, record_bundle, run_command, save_bundle};
use relaysim_farm_check::trace::{Violation, check_trace};
use relaysim_format::{Bundle, RunRequest, RunResult};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use strum::VariantArray;

const FAULT_KIND_COUNT: usize = 16;

fn generate_traces(test: &str) -> impl Iterator<Item = (Bundle, Vec<Value>)> {
    let (directory, mut bundle) = record_bundle(create_request(&format!("scenarios::random::{test}")));
    (0..).map(move |seed| {
        bundle.spec.seed = seed;
        bundle.summary = execute_request(&RunRequest::new(bundle.spec.clone())).summary;
        assert_eq!(bundle.summary.result, RunResult::Passed, "seed {seed}");
        save_bundle(&directory, &bundle);
        run_command(&directory, &["trace", BUNDLE_PATH, "--format=json", "--output=trace.json"], 0);
        let text = std::fs::read_to_string(directory.path().join("trace.json")).unwrap();
        (bundle.clone(), text.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
    })
}

/// `RELAYSIM_CHECKED_SEED_COUNT` selects a longer run.
#[test]
fn random_scenarios_keep_the_promises_about_time_and_incarnations() {
    let seed_count = std::env::var("RELAYSIM_CHECKED_SEED_COUNT").map_or(40, |text| text.parse().unwrap());
    let (mut fault_kinds, mut stale_protocols, mut event_count) = (BTreeSet::new(), BTreeSet::new(), 0);
    for (Bundle { spec, summary, .. }, entries) in generate_traces("traffic_under_faults").take(seed_count) {
        if let Err((violation, entry)) = check_trace(&entries) {
            panic!("seed {}: {violation:?} at {entry}", spec.seed);
        }
        assert_eq!(entries.iter().filter(|entry| entry["type"] != "log").count() as u64, summary.counters.event_count);
        event_count += summary.counters.event_count;
        for entry in &entries {
            if let Some(index) = entry["fault_index"].as_u64() {
                fault_kinds.insert(json!(summary.schedule.faults[index as usize].fault)["kind"].to_string());
            } else if entry["reason"] == "stale_incarnation" {
                stale_protocols.insert(entry["protocol"].as_str().unwrap().to_owned());
            }
        }
    }
    println!("checked {event_count} events of {seed_count} seeds");
    assert!(fault_kinds.len() >= FAULT_KIND_COUNT, "{fault_kinds:?}");
    assert!(stale_protocols.contains("udp") && stale_protocols.contains("tcp"), "{stale_protocols:?}");
}

/// Only a run of this size orders its tasks in batches, and scans its heap.
#[test]
fn thousands_of_tasks_keep_the_promises_about_time_and_incarnations() {
    let (_, entries) = generate_traces("sessions_under_faults").next().unwrap();
    assert_eq!(check_trace(&entries), Ok(()));
    assert!(entries.iter().filter(|entry| entry["type"] == "spawn" && entry["time_ns"] == 0).count() > 2_000);
}

/// Returns the index of the first entry from `start` that has all fields of `pattern`.
fn find_entry(entries: &[Value], start: usize, pattern: Value) -> Option<usize> {
    let fields = pattern.as_object().unwrap();
    (start..entries.len()).find(|&index| fields.iter().all(|(key, value)| entries[index][key] == *value))
}

/// Returns an entry of type `earlier` in a host's first incarnation, and one of type `later` after its restart.
fn find_across_restart(entries: &[Value], earlier: &str, later: &str) -> Option<(Value, usize)> {
    let restart_index = find_entry(entries, 0, json!({"type": "process_start", "incarnation": 2}))?;
    let host = &entries[restart_index]["host"];
    let exit_index = find_entry(entries, 0, json!({"type": "process_exit", "host": host}))?;
    let earlier_index = find_entry(&entries[..exit_index], 0, json!({"type": earlier, "host": host}))?;
    let pattern = if later == "timer" { json!({"type": later}) } else { json!({"type": later, "host": host}) };
    Some((entries[earlier_index].clone(), find_entry(entries, restart_index, pattern)?))
}

/// Returns `None` if the trace lacks the events that the defect needs.
fn insert_defect(entries: &mut [Value], violation: Violation) -> Option<()> {
    let find_type = |kind: &str| find_entry(entries, 0, json!({"type": kind}));
    let copy_across_restart = |earlier, later, key| {
        find_across_restart(entries, earlier, later).map(|(earlier, index)| (index, key, earlier[key].clone()))
    };
    let (index, key, value): (usize, &str, Value) = match violation {
        Violation::MissingEvent => (find_type("send")?, "index", json!(0)),
        Violation::TimeMovedBackward => (entries.len() - 1, "time_ns", json!(0)),
        Violation::EarlyDelivery => {
            let index = find_type("delivery")?;
            (index, "scheduled_ns", json!(entries[index]["time_ns"].as_u64()? + 1))
        }
        Violation::TimeAdvancedWhileRunnable => {
            let timer = &entries[find_type("timer")?];
            (find_entry(entries, 0, json!({"cause_index": timer["index"]}))?, "time_ns", json!(u64::MAX))
        }
        Violation::TaskOfDeadIncarnation => copy_across_restart("spawn", "poll", "task")?,
        Violation::TimerOfDeadIncarnation => copy_across_restart("spawn", "timer", "task")?,
        Violation::PacketForDeadIncarnation => copy_across_restart("delivery", "delivery", "send_index")?,
        Violation::PollWhileStopped => (find_type("process_resume")?, "type", json!("clock_set")),
        Violation::SpuriousResume => {
            let end = find_type("host_suspend").unwrap_or(entries.len());
            (find_entry(&entries[..end], 0, json!({"type": "clock_set"}))?, "type", json!("host_resume"))
        }
        Violation::MonotonicClockJumped => {
            let set_index = find_type("clock_set")?;
            let index = find_entry(entries, set_index, json!({"type": "log", "host": entries[set_index]["host"]}))?;
            let elapsed_ns: i64 = entries[index]["text"].as_str()?.strip_prefix("elapsed_ns=")?.parse().ok()?;
            (index, "text", json!(format!("elapsed_ns={}", elapsed_ns + entries[set_index]["step_ns"].as_i64()?)))
        }
    };
    entries[index][key] = value;
    Some(())
}

#[test]
fn the_checker_reports_each_deliberate_defect() {
    let mut remaining = Violation::VARIANTS.to_vec();
    for (_, entries) in generate_traces("traffic_under_faults").take(40) {
        remaining.retain(|&expected| {
            let mut entries = entries.clone();
            let Some(()) = insert_defect(&mut entries, expected) else { return true };
            assert_eq!(check_trace(&entries).map_err(|(violation, _)| violation), Err(expected));
            false
        });
        if remaining.is_empty() {
            return;
        }
    }
    panic!("no trace has the events for {remaining:?}");
}
