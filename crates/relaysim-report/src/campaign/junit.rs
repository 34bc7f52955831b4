//! The JUnit XML format of campaign reports.

use super::{CampaignReport, FailureGroup, SkippedItems, format_seed_count};
use crate::{CauseKey, CauseStatus, CauseTrend, TrackedCause};
use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestSuite};
use std::time::Duration;

/// Returns a document with a suite per campaign. Each cause is one test case, whose name is the same every night.
pub fn render_junit_report(reports: &[CampaignReport], skipped: &SkippedItems) -> String {
    let mut document = Report::new("relaysim");
    document.add_test_suites(reports.iter().map(|report| create_suite(report, &report.format_unique_name(reports))));
    if let items @ [_, ..] = &skipped.list_items()[..] {
        let mut suite = TestSuite::new("skipped");
        suite.add_test_cases(items.iter().map(|item| TestCase::new(item, TestCaseStatus::skipped())));
        document.add_test_suite(suite);
    }
    // XML forbids these two characters, and quick-junit removes only control characters.
    document.to_string().expect("writing XML to memory cannot fail").replace(['\u{fffe}', '\u{ffff}'], "\u{fffd}")
}

fn create_suite(report: &CampaignReport, name: &str) -> TestSuite {
    let mut cases: Vec<_> = report.failure_groups.iter().map(create_failure_case).collect();
    cases.extend(report.list_current_absences().into_iter().map(create_absent_case));
    if report.passed_count > 0 {
        cases.push(TestCase::new("passed seeds", TestCaseStatus::success()));
    }
    // Every seed can have a verdict although the canary or a comparison has none.
    let is_unfinished =
        matches!(report.state.as_deref(), Some("aborted" | "cancelled")) || !report.not_run_seeds.is_empty();
    if report.not_run_count > 0 || is_unfinished {
        let has_reached_failure_limit = report.state.as_deref() == Some("stopped")
            && report.failed_count > report.tolerated_count
            && report.not_run_seeds.is_empty();
        let (case_name, mut status) = if has_reached_failure_limit {
            ("seeds after --max-failures", TestCaseStatus::skipped())
        } else {
            ("incomplete campaign", TestCaseStatus::non_success(NonSuccessKind::Error))
        };
        let reason = report.stop_reason.clone().filter(|_| report.not_run_count == 0);
        status.set_message(reason.unwrap_or_else(|| format!("{} not run", format_seed_count(report.not_run_count))));
        if !report.not_run_seeds.is_empty() {
            status.set_description(Vec::from_iter(report.not_run_seeds.iter().map(ToString::to_string)).join("\n"));
        }
        cases.push(TestCase::new(case_name, status));
    }
    if !report.verdict_conflicts.is_empty() {
        let mut status = TestCaseStatus::non_success(NonSuccessKind::Failure);
        status.set_message(report.verdict_conflicts.join("\n"));
        cases.push(TestCase::new("conflicting verdicts", status));
    }
    if report.is_vacuous {
        let mut status = TestCaseStatus::non_success(NonSuccessKind::Error);
        status.set_message(report.unmet_expectations.join("\n"));
        cases.push(TestCase::new("vacuous campaign", status));
    }

    let mut suite = TestSuite::new(name);
    for mut case in cases {
        case.set_classname(name);
        suite.add_test_case(case);
    }
    let mut add_property = |name: &str, value: String| _ = suite.add_property((name, value.as_str()));
    add_property("build_id", report.build_id.to_string());
    report.context.commit.iter().for_each(|commit| add_property("commit", commit.clone()));
    add_property("passed_count", report.passed_count.to_string());
    add_property("failed_count", report.failed_count.to_string());
    for marker in &report.markers {
        add_property(&format!("marker.{}", marker.name), marker.seed_count.to_string());
    }
    if let Some(wall_seconds) = &report.wall_seconds {
        for (name, value) in wall_seconds.format_statistics() {
            add_property(&format!("run_time.{name}"), value);
        }
        let total_seconds = wall_seconds.mean * (report.passed_count + report.failed_count) as f64;
        suite.set_time(Duration::try_from_secs_f64(total_seconds).unwrap_or_default());
    }
    suite
}

fn create_case(id: &str, cause: &CauseKey, trend: &CauseTrend, status: TestCaseStatus) -> TestCase {
    let mut case = TestCase::new(format!("{} {id}: {}", cause.kind, cause.message_pattern), status);
    case.add_property(("status", trend.status.to_string().as_str()));
    case
}

fn create_failure_case(group: &FailureGroup) -> TestCase {
    let is_tolerated = group.tolerated_count == group.seed_count;
    let mut status =
        if is_tolerated { TestCaseStatus::skipped() } else { TestCaseStatus::non_success(NonSuccessKind::Failure) };
    status.set_type(group.cause.kind.to_string()).set_description(group.to_string());
    status.set_message(format!("{}: {}", group.trend.status, group.quickest_seeds[0].message));
    create_case(&group.id, &group.cause, &group.trend, status)
}

/// A passed case would claim that an unresolved cause is fixed.
fn create_absent_case(TrackedCause { id, cause, trend, .. }: &TrackedCause) -> TestCase {
    let mut status =
        if trend.status == CauseStatus::Resolved { TestCaseStatus::success() } else { TestCaseStatus::skipped() };
    status.set_message(format!("{}: {trend}", trend.status));
    create_case(id, cause, trend, status)
}
