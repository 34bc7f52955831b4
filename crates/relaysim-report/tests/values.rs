//! Which changes of a recorded value a report states.

use relaysim_format::{BuildId, Outcome, RunResult, RunSummary, Verdict};
use relaysim_report::{Baseline, CampaignReport, CampaignSummary, TestHistory};
use std::time::Duration;

/// The model of a test: each seed has a level, and records several values around it.
#[derive(Clone, Copy)]
struct Workload {
    seed_count: u64,
    /// Maps a uniform number in `0..1` to the level of a seed.
    draw_level: fn(f64) -> f64,
    scale: f64,
    mean_fault_count: f64,
}

const UNIFORM: Workload =
    Workload { seed_count: 100, draw_level: |number| 80.0 + 40.0 * number, scale: 1.0, mean_fault_count: 0.0 };
const HEAVY_TAIL: Workload = Workload { draw_level: |number| (1.0 - number).powf(-0.8), ..UNIFORM };
const RARE_STALL: Workload = Workload { draw_level: |number| if number < 0.1 { 3000.0 } else { 100.0 }, ..UNIFORM };

/// `index` selects the build and the random numbers.
fn create_report(index: u64, workload: Workload) -> CampaignReport {
    let mut reader = blake3::Hasher::new().update(&index.to_le_bytes()).finalize_xof();
    let mut draw_number = || {
        let mut bytes = [0; 4];
        reader.fill(&mut bytes);
        f64::from(u32::from_le_bytes(bytes)) / 2_f64.powi(32)
    };
    let mut campaign = CampaignSummary::default();
    for seed in 0..workload.seed_count {
        let mut summary = RunSummary::from_usage_error(String::new());
        (summary.result, summary.end_time_ns) = (RunResult::Passed, 60_000_000_000);
        let level = (workload.draw_level)(draw_number()) * workload.scale;
        let distribution = summary.values.entry("join_ms".into()).or_default();
        (0..=(10.0 * draw_number()) as u32).for_each(|_| distribution.add_value(level * (0.9 + 0.2 * draw_number())));
        if workload.mean_fault_count > 0.0 {
            let count = (2.0 * workload.mean_fault_count * draw_number()) as u64;
            summary.fault_statistics.kind_counts.insert("restart".into(), count);
        }
        let outcome = Outcome::from_summary(&summary, Duration::ZERO, "worker").unwrap();
        campaign.add_verdict(&Verdict {
            seed,
            outcome,
            total_wall_seconds: 0.0,
            compared_worker: None,
            bundle_key: None,
        });
    }
    campaign.create_report("test", BuildId::compute(&index.to_le_bytes()), workload.seed_count.into(), str::to_owned)
}

fn compare_reports(earlier: &CampaignReport, mut report: CampaignReport) -> String {
    let mut history = TestHistory::default();
    history.add_campaign(earlier.to_record());
    report.apply_history(history);
    report.to_string()
}

fn count_stated_changes(trial_count: u64, earlier: Workload, later: Workload) -> usize {
    let compare = |index| compare_reports(&create_report(2 * index, earlier), create_report(2 * index + 1, later));
    (0..trial_count).map(compare).filter(|text| text.contains("(now ")).count()
}

#[test]
fn at_most_one_percent_of_unchanged_campaigns_state_a_change() {
    let mut alarm_count = 0;
    for workload in [UNIFORM, HEAVY_TAIL, RARE_STALL] {
        for seed_counts in [[100, 100], [10, 200], [2, 20]] {
            let [earlier, later] = seed_counts.map(|seed_count| Workload { seed_count, ..workload });
            alarm_count += count_stated_changes(60, earlier, later);
        }
    }
    assert!(alarm_count <= 5, "{alarm_count} of 540");
}

#[test]
fn regression_of_ten_percent_is_stated() {
    let workload = Workload { mean_fault_count: 100.0, ..UNIFORM };
    let stated_count = count_stated_changes(50, workload, Workload { scale: 1.1, ..workload });
    assert!(stated_count >= 45, "{stated_count} of 50");
}

#[test]
fn campaigns_that_drew_other_faults_are_not_compared() {
    let earlier = Workload { seed_count: 800, mean_fault_count: 118.0, ..UNIFORM };
    let later = Workload { mean_fault_count: 177.0, scale: 2.0, ..earlier };
    let text = compare_reports(&create_report(0, earlier), create_report(1, later));
    assert!(!text.contains("(now ") && text.contains("drew other faults"), "{text}");
}

#[test]
fn campaigns_with_other_parameters_are_not_compared() {
    let mut earlier = create_report(0, UNIFORM);
    earlier.context.parameters.insert("faults".into(), "false".into());
    let text = compare_reports(&earlier, create_report(1, Workload { scale: 40.0, ..UNIFORM }));
    assert!(
        !text.contains("(now ") && text.contains("other parameters, another schedule or another shard count"),
        "{text}"
    );
}

#[test]
fn json_baseline_gives_a_change_unless_it_lacks_the_variation_between_seeds() {
    let mut document = serde_json::json!({"campaigns": [create_report(0, UNIFORM)]});
    for expected in ["mean 99.9 (now +", "of an earlier release"] {
        let mut report = create_report(1, Workload { scale: 2.0, ..UNIFORM });
        let baseline: Baseline = serde_json::from_str(&document.to_string()).unwrap();
        report.apply_history(baseline.find_history(&report).unwrap());
        let text = report.to_string();
        assert!(text.contains(expected) && text.contains("(now ") == expected.contains("(now "), "{text}");
        document["campaigns"][0].as_object_mut().unwrap().remove("seed_variation");
    }
}
