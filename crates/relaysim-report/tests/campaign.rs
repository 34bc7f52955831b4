//! Grouping and statistics of campaign reports.

use relaysim_format::{
    BuildId, BusyHost, Failure, FailureKind, Outcome, RunResult, RunSummary, ShardProfile, ShardStatistics, Verdict,
};
use relaysim_report::{CampaignReport, CampaignSummary, RunTimePercentiles, render_junit_report};
use std::time::Duration;

/// Seed `n` runs for `n` seconds and has `1000 - n` events. Seeds above 60 pass.
fn create_verdict(seed: u64) -> Verdict {
    let create_failure = |kind, location: &str, message: &str| {
        Failure { location: Some(location.into()), ..Failure::new(kind, format!("session {seed} {message}")) }.into()
    };
    let mut summary = RunSummary::from_usage_error(String::new());
    summary.counters.event_count = 1000 - seed;
    summary.result = match seed {
        1 => create_failure(FailureKind::Error, "a.rs:1", "stalled"),
        2..=3 => create_failure(FailureKind::Panic, "a.rs:2", "stalled"),
        4..=6 => create_failure(FailureKind::Panic, "a.rs:1", "closed \u{1b}[2J\0\u{ffff}]]>"),
        7..=60 => create_failure(FailureKind::Panic, "a.rs:1", "stalled"),
        _ => RunResult::Passed,
    };
    summary.counters.delivery_count = seed * seed;
    summary.values.entry("stall_ms".into()).or_default().add_value(seed as f64);
    summary.fault_statistics.kind_counts.insert("restart".into(), seed % 3);
    summary.fault_statistics.host_faulted_ms.insert(format!("edge-{}", seed % 2), seed);
    summary.markers.insert("reconnect".into(), seed % 2);
    summary.missing_files.push(format!("{}.toml", seed % 5));
    let outcome = Outcome::from_summary(&summary, Duration::from_secs(seed), "worker").unwrap();
    Verdict {
        seed,
        outcome,
        total_wall_seconds: 0.0,
        compared_worker: None,
        bundle_key: Some(format!("{seed}.bundle")),
    }
}

fn create_summary(seeds: impl Iterator<Item = u64>) -> CampaignSummary {
    let mut summary = CampaignSummary::default();
    seeds.for_each(|seed| _ = summary.add_verdict(&create_verdict(seed)));
    summary
}

fn create_report(seeds: impl Iterator<Item = u64>) -> CampaignReport {
    create_summary(seeds).create_report("test", BuildId::compute(b""), 103, |key| format!("/output/{key}"))
}

#[test]
fn merged_summaries_equal_the_summary_of_all_their_seeds() {
    let mut summary = create_summary((1..=100).step_by(2));
    summary.merge(&create_summary((2..=100).step_by(2)));
    assert_eq!(summary, create_summary(1..=100));
}

#[test]
fn summary_of_passes_is_small_and_reads_the_lists_of_an_earlier_release() {
    let summary = create_summary(61..1000);
    let mut document = serde_json::json!(summary);
    assert!(document.to_string().len() < 8000, "{document}");
    assert_eq!(serde_json::from_str::<CampaignSummary>(&document.to_string()).unwrap(), summary);
    document["wall_seconds"] = (61..1000).map(f64::from).collect();
    document["delivery_counts"] = (61..1000).map(|seed| vec![seed * seed, seed]).collect();
    assert_eq!(serde_json::from_str::<CampaignSummary>(&document.to_string()).unwrap(), summary);
}

#[test]
fn groups_by_kind_location_and_pattern_with_the_quickest_seed_first() {
    let report = create_report(1..=100);
    let groups = report.failure_groups.iter().map(|group| (group.seed_count, group.quickest_seeds[0].seed));
    assert_eq!(Vec::from_iter(groups), [(54, 60), (3, 6), (2, 3), (1, 1)]);
    assert!(report.failure_groups[0].quickest_seeds.iter().map(|failure| failure.seed).eq((51..=60).rev()));
    assert_eq!((report.passed_count, report.failed_count, report.not_run_count), (40, 60, 3));
    assert_eq!(
        report.wall_seconds,
        Some(RunTimePercentiles { mean: 50.5, p50: 50.0, p90: 92.0, p99: 100.0, max: 100.0 })
    );
    assert!(report.to_string().contains("replay: relaysim replay /output/60.bundle"));
    assert_eq!(report.to_string(), create_report((1..=100).rev()).to_string());
}

#[test]
fn control_characters_reach_neither_the_terminal_nor_xml() {
    let report = create_report(1..=100);
    for text in [report.to_string(), render_junit_report(&[report], &Default::default())] {
        assert!(text.contains("closed") && !text.contains(['\u{1b}', '\0']), "{text:?}");
    }
    let xml = render_junit_report(&[create_report(1..=100)], &Default::default());
    let document = roxmltree::Document::parse(&xml).unwrap();
    assert_eq!(document.descendants().filter(|node| node.has_tag_name("failure")).count(), 4);
}

#[test]
fn seeds_after_the_failure_limit_are_skipped_in_junit() {
    let report = CampaignReport { state: Some("stopped".into()), ..create_report(1..=2) };
    let document = render_junit_report(&[report], &Default::default());
    assert!(document.contains("<skipped message=\"101 seeds not run") && !document.contains("<error"), "{document}");
}

#[test]
fn campaign_without_verdicts_is_a_junit_error() {
    let document = render_junit_report(&[create_report(0..0)], &Default::default());
    assert!(document.contains("errors=\"1\"") && document.contains("103 seeds not run"), "{document}");
}

#[test]
fn slow_run_gets_the_advice_to_use_shards_and_a_sharded_one_its_profile() {
    let advice = "help: seed 61 took 61s on one core; `--shards 8`";
    assert!(!create_report(1..=60).to_string().contains("--shards"));
    assert!(create_report(1..=61).to_string().contains(advice));

    let mut summary = CampaignSummary::default();
    for seed in [70, 90, 80] {
        let shard = |event_count, sampled_phase_ns| ShardStatistics { host_count: 3, event_count, sampled_phase_ns };
        let mut verdict = create_verdict(seed);
        verdict.outcome.shard_profile = Some(Box::new(ShardProfile {
            shards: vec![shard(300, [seed, 6, 4]), shard(100, [0; 3])],
            busiest_hosts: vec![BusyHost { name: "edge-0".into(), shard: 0, event_count: 200 }],
            lookahead_ns: 500_000,
            lookahead_limit: "the link from edge-0 to edge-1".into(),
        }));
        let mut other = CampaignSummary::default();
        other.add_verdict(&verdict);
        summary.merge(&serde_json::from_value(serde_json::json!(other)).unwrap());
    }
    let text = summary.create_report("test", BuildId::compute(b""), 3, str::to_owned).to_string();
    let expected = "Shards of the slowest seed, 90:
  shard 0: 3 host(s), 75% of the events; computing 90%, exchanging 6%, waiting 4%
  shard 1: 3 host(s), 25% of the events
  busiest hosts: edge-0 (50%, shard 0)
  lookahead: 500µs, limited by the link from edge-0 to edge-1\n";
    assert!(text.contains(expected) && !text.contains("--shards"), "{text}");
}
