//! The paired comparison of two builds.

use relaysim_format::{BuildId, Distribution, Outcome, RunResult, RunSummary};
use relaysim_report::{ComparisonReport, Direction, Limit, LimitStatus, PairedRuns, PerBuild};
use std::time::Duration;

/// Each maps a uniform number in `0..1` to the level of a seed: uniform, with a heavy tail, and with a rare stall.
const LEVELS: [fn(f64) -> f64; 3] = [
    |number| 80.0 + 40.0 * number,
    |number| (1.0 - number).powf(-0.8),
    |number| if number < 0.1 { 3000.0 } else { 100.0 },
];

fn create_outcome(values: impl IntoIterator<Item = f64>) -> Outcome {
    create_outcome_with(values, Distribution::add_precise_value)
}

fn create_outcome_with(values: impl IntoIterator<Item = f64>, add_value: fn(&mut Distribution, f64)) -> Outcome {
    let mut summary = RunSummary { result: RunResult::Passed, ..RunSummary::from_usage_error(String::new()) };
    values.into_iter().for_each(|value| add_value(summary.values.entry("join.ms".into()).or_default(), value));
    Outcome::from_summary(&summary, Duration::ZERO, "worker").unwrap()
}

fn compare_outcomes(outcomes: impl Iterator<Item = [Outcome; 2]>, limits: &[&str]) -> ComparisonReport {
    let mut pairs = PairedRuns::default();
    outcomes.zip(0..).for_each(|(outcomes, seed)| pairs.add_pair(seed, outcomes.each_ref()));
    let limits = Vec::from_iter(limits.iter().map(|text| Limit::parse_text(text, Direction::Increase).unwrap()));
    let build_id = PerBuild { old: BuildId::compute(b"old"), new: BuildId::compute(b"new") };
    pairs.create_report("test", build_id, &limits)
}

/// Each run records 1 to 10 values within 10% of its level. With `is_paired`, both runs of a seed have the same level.
fn compare_models(index: usize, seed_count: u64, is_paired: bool, factor: f64) -> ComparisonReport {
    let mut reader = blake3::Hasher::new().update(&index.to_le_bytes()).finalize_xof();
    let mut draw_number = || {
        let mut bytes = [0; 4];
        reader.fill(&mut bytes);
        f64::from(u32::from_le_bytes(bytes)) / 2_f64.powi(32)
    };
    let outcomes = (0..seed_count).map(|_| {
        let (common_number, common_count) = (draw_number(), draw_number());
        [1.0, factor].map(|factor| {
            let (number, count) =
                if is_paired { (common_number, common_count) } else { (draw_number(), draw_number()) };
            let level = factor * LEVELS[index % LEVELS.len()](number);
            create_outcome((0..=(10.0 * count) as u32).map(|_| level * (0.9 + 0.2 * draw_number())))
        })
    });
    compare_outcomes(outcomes, &["join.ms.mean=0%"])
}

fn has_change(report: &ComparisonReport) -> bool {
    report.to_string().contains(") *")
}

#[test]
fn at_most_one_percent_of_unchanged_builds_show_a_change() {
    let reports = (0..600).map(|index| compare_models(index, [10, 30][index % 2], index % 4 < 2, 1.0));
    let alarm_count = reports.filter(has_change).count();
    assert!(alarm_count <= 6, "{alarm_count} of 600");
}

#[test]
fn regression_of_ten_percent_is_found_even_with_heavy_tails() {
    let reports = (0..30).map(|index| compare_models(index, 200, true, 1.1));
    let found_count = reports.filter(|report| report.limits[0].status == LimitStatus::Exceeded).count();
    assert!(found_count >= 25, "{found_count} of 30");
}

#[test]
fn limit_is_exceeded_only_beyond_the_interval() {
    let outcomes = (0..20).map(|seed| [100.0, 110.0 + f64::from(seed % 2)].map(|value| create_outcome([value])));
    let limits = ["join.ms.mean=10%", "join.ms.Mean = 10.5 %", "join.ms.mean=12", "join.ms.p50=9.9", "other.p50=1"];
    let statuses = Vec::from_iter(compare_outcomes(outcomes, &limits).limits.into_iter().map(|result| result.status));
    use LimitStatus::*;
    assert_eq!(statuses, [Exceeded, Undecided, Met, Exceeded, UnknownValue]);
    for text in ["join", "join=1", "join.p75=1", "join.p90=-1%", "join.p90=nan"] {
        assert!(Limit::parse_text(text, Direction::Increase).is_err(), "{text}");
    }
}

/// Compares runs whose p90 is `values[0]` in the old build and `values[1]` in the new one, with a limit of 5%.
fn compare_constant_percentile(values: [f64; 2], add_value: fn(&mut Distribution, f64)) -> ComparisonReport {
    // The extremes are in other buckets, so they do not narrow that of the percentile.
    let create_outcome = |value| create_outcome_with([value; 30].into_iter().chain([-1e6, 1e6]), add_value);
    compare_outcomes((0..20).map(|_| values.map(create_outcome)), &["join.ms.p90=5%"])
}

#[test]
fn bucket_edges_do_not_decide_a_limit() {
    let pairs = [[2110.0, 2114.0], [2114.0, 2238.0], [2114.0, 2900.0], [2900.0, 2114.0]];
    let check_limits = |add_value| pairs.map(|values| compare_constant_percentile(values, add_value).limits[0].status);
    use LimitStatus::*;
    assert_eq!(check_limits(Distribution::add_value), [Undecided, Undecided, Exceeded, Met]);
    assert_eq!(check_limits(Distribution::add_precise_value), [Met, Exceeded, Exceeded, Met]);
}

#[test]
fn interval_contains_the_exact_change_of_a_percentile() {
    for index in 0..100 {
        let old = (2000.0 + 7.3 * f64::from(index)) * if index % 3 == 0 { -1.0 } else { 1.0 };
        let new = old * (0.9 + 0.0021 * f64::from(index));
        let add_value = [Distribution::add_value, Distribution::add_precise_value][index as usize % 2];
        let change = compare_constant_percentile([old, new], add_value).values[0].changes["p90"];
        for (estimate, expected) in
            [(change.difference, new - old), (change.relative_difference, (new - old) / old.abs())]
        {
            let interval = estimate.lower..=estimate.upper;
            assert!(interval.contains(&expected) && interval.contains(&estimate.value), "{old} to {new}: {change:?}");
        }
    }
}

#[test]
fn fine_buckets_find_a_rise_of_a_dense_percentile() {
    for (add_value, expected) in [
        (Distribution::add_value as fn(&mut _, _), LimitStatus::Undecided),
        (Distribution::add_precise_value, LimitStatus::Exceeded),
    ] {
        let outcomes = (0..30).map(|seed| {
            let list_values = |factor| (0..1000).map(move |index| factor * f64::from(1200 + index + seed));
            [1.0, 1.1].map(|factor| create_outcome_with(list_values(factor), add_value))
        });
        let report = compare_outcomes(outcomes, &["join.ms.p90=8%"]);
        assert_eq!(report.limits[0].status, expected, "{report}");
    }
}

#[test]
fn rise_from_zero_exceeds_any_relative_limit() {
    let compare_with = |value| {
        compare_outcomes((0..100).map(|_| [0.0, value].map(|value| create_outcome([value]))), &["join.ms.p90=1000%"])
    };
    assert_eq!([0.0, 1.0].map(|value| compare_with(value).limits[0].status), [LimitStatus::Met, LimitStatus::Exceeded]);
}

#[test]
fn missing_values_and_faults_are_reported() {
    let outcomes = (0..20).map(|seed| {
        let new = create_outcome([1.0, f64::INFINITY].into_iter().filter(|_| seed < 3));
        [Outcome { fault_count: 2, ..create_outcome([1.0]) }, Outcome { unfired_fault_count: seed / 18, ..new }]
    });
    let report = compare_outcomes(outcomes, &["join.ms.p90=10%"]);
    assert_eq!(report.limits[0].status, LimitStatus::NotCompared);
    let text = report.to_string();
    for expected in [
        "different numbers of faults in 2 seeds, such as seed 18. Of 40 faults, 2 never fired in the new build",
        "the old has 20, the new 3",
        "in only one build: 17 in the old, 0 in the new",
        "which are left out: 0 in the old, 3 in the new",
        "-85%",
    ] {
        assert!(text.contains(expected), "{expected}: {text}");
    }
}
