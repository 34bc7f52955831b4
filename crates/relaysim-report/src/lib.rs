//! Turns verdicts and traces into reports, explanations and pages. It executes nothing.
#![forbid(unsafe_code)]

mod campaign;
mod campaign_reference;
mod cause;
mod comparison;
mod diagnosis;
mod entry;
mod explanation;
mod history;
mod number_format;
mod page;
mod variation;

pub use campaign::{Baseline, BaselineCampaign, KnownFailure, KnownFailures};
pub use campaign::{
    CampaignReport, CampaignSummary, FailedSeed, FailureGroup, FaultReport, MarkerCoverage, NotRunSeed,
    RunTimePercentiles, ShardReport, SkippedItems, format_test_name, render_junit_report,
};
pub use campaign::{SeedValue, ValueBaseline, ValueReport, ValueStatistics};
pub use campaign_reference::CampaignReference;
pub use cause::CauseKey;
pub use comparison::{
    ComparisonReport, Direction, FailedRun, Limit, LimitResult, LimitStatus, PairTotals, PairedRuns, PerBuild,
    ValueComparison,
};
pub use diagnosis::{
    Diagnosis, DiagnosisLink, DiagnosisReport, DiagnosisState, DiagnosisSubject, FailureRate, Findings, PacketCapture,
    Recheck, RecheckResult, TimeWindow,
};
pub use entry::{EventEntry, PacketHeader, TraceEntry, get_host_name};
pub use explanation::{BranchPoint, Causality, DecisiveWindow, DropTotal, Explanation, ExplanationRow};
pub use history::{CampaignContext, CampaignRecord, CauseRate, CauseStatus, CauseTrend, TestHistory, TrackedCause};
pub use number_format::format_seed_count;
use number_format::{format_number, format_rate};
pub use page::{
    render_diagnosed_failure, render_explanation_page, render_failure_section, render_farm_findings, render_report_page,
};
pub use variation::{Change, Estimate, SeedVariation};

/// The CSS of all pages.
pub const STYLE_SHEET: &str = include_str!("../templates/style.css");
