//! What a farm has found out about a failure. journal/automatic-diagnosis.md has the design.

mod recheck;

pub use recheck::{Recheck, RecheckResult};

use crate::{CampaignReference, CauseKey};
use relaysim_format::{BuildId, FaultSchedule, format_schedule};
use relaysim_runner::{format_replay_command, format_virtual_time};
use serde::{Deserialize, Serialize};
use std::fmt::{self, Display, Formatter};

const MAX_LISTED_FAULT_COUNT: usize = 32;

/// The failure that a diagnosis starts from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiagnosisSubject {
    /// The name of the test.
    pub test: String,
    /// The cargo target of the test.
    pub target: Option<String>,
    /// The build that failed.
    pub build_id: BuildId,
    /// The campaign that had the failure. `None` for an uploaded bundle.
    pub campaign: Option<CampaignReference>,
    /// The earlier campaign since which the cause has been unresolved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unresolved_since: Option<CampaignReference>,
    /// The cause of the failure.
    pub cause: CauseKey,
    /// The seed that failed.
    pub seed: u64,
    /// The number of faults in its schedule.
    pub fault_count: usize,
}

/// How often a schedule gave a cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureRate {
    /// The number of seeds that failed with that cause.
    pub failure_count: u64,
    /// The number of seeds that ran. It is 0 if the timeout passed first.
    pub seed_count: u64,
}

impl FailureRate {
    /// Returns whether the rate is at least half of `original_rate`, with a standard error to spare on each side.
    pub fn is_reliable(self, original_rate: Self) -> bool {
        2.0 * self.estimate_bounds()[0] >= original_rate.estimate_bounds()[1]
    }

    /// Returns Wilson's score interval for z = 1. Without seeds, it is 0 to 1.
    fn estimate_bounds(self) -> [f64; 2] {
        let (failure_count, fraction) = (self.failure_count as f64, self.to_fraction());
        let radius = (failure_count * (1.0 - fraction) + 0.25).sqrt();
        [-radius, radius].map(|offset| (failure_count + 0.5 + offset) / (self.seed_count as f64 + 1.0))
    }

    /// Returns the fraction of the seeds that failed, or 0 without seeds.
    pub fn to_fraction(self) -> f64 {
        self.failure_count as f64 / self.seed_count.max(1) as f64
    }
}

/// A range of virtual time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeWindow {
    /// Inclusive.
    pub start_ns: u64,
    /// Exclusive.
    pub end_ns: u64,
}

/// A stored pcapng file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PacketCapture {
    /// Its key in the store.
    pub key: String,
    /// The times of its packets.
    pub window: TimeWindow,
    /// The hosts whose packets it has, or none for all hosts.
    pub hosts: Vec<String>,
}

/// The results of a diagnosis so far.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Findings {
    /// The key of the smallest failure's bundle.
    pub bundle_key: String,
    /// The faults of that failure.
    pub schedule: FaultSchedule,
    /// How often they give the cause with new seeds.
    pub failure_rate: Option<FailureRate>,
    /// A schedule with more of the original faults and its rate, if the smallest one fails much less often.
    pub larger_schedule: Option<(FaultSchedule, FailureRate)>,
    /// When the smallest failure became likely.
    pub decisive_window: Option<TimeWindow>,
    /// The packets of the smallest failure.
    pub capture: Option<PacketCapture>,
    /// Why a part is missing or provisional.
    pub notes: Vec<String>,
}

/// The progress of a diagnosis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum DiagnosisState {
    /// A worker runs it, or will.
    Active,
    /// Its findings are final.
    Complete,
    /// Its attempts have ended without a result.
    Failed,
}

/// The diagnosis of one cause, or of one uploaded failure.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// Its ID in the ledger.
    pub id: i64,
    /// What it starts from.
    pub subject: DiagnosisSubject,
    /// The key of its copy of that failure's bundle.
    pub original_key: String,
    /// Its progress.
    pub state: DiagnosisState,
    /// False once a campaign has started after the cause was resolved, or after its schedule passed on a build with it.
    pub is_open: bool,
    /// `None` until a worker has reported some.
    pub findings: Option<Findings>,
    /// The runs of its schedule on earlier builds, newest first.
    pub earlier_builds: Vec<Recheck>,
}

/// A complete [`Diagnosis`] in a report. `Display` gives the terminal format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiagnosisReport {
    /// The URL of the smallest failure's bundle.
    pub bundle: String,
    /// Its faults, as TOML.
    pub schedule: String,
    /// The number of those faults.
    pub fault_count: usize,
    /// One line for each of the first 32.
    pub faults: Vec<String>,
    /// The number of faults of the failure that was diagnosed.
    pub original_fault_count: usize,
    /// The campaign of that failure.
    pub campaign: Option<CampaignReference>,
    /// How often `schedule` gives the cause with new seeds.
    pub failure_rate: Option<FailureRate>,
    /// When the smallest failure became likely.
    pub decisive_window: Option<TimeWindow>,
    /// The URL of a pcapng file.
    pub capture: Option<String>,
    /// The builds between which the cause appeared, or why they are unknown.
    pub regression_range: String,
    /// Why a part is missing or provisional.
    pub notes: Vec<String>,
}

impl Findings {
    /// Returns a line for each of the first faults.
    pub fn list_faults(&self) -> Vec<String> {
        let faults = self.schedule.faults.iter().take(MAX_LISTED_FAULT_COUNT);
        Vec::from_iter(faults.map(|fault| {
            let trigger = fault.trigger.as_ref().map(|trigger| format!(", {trigger}")).unwrap_or_default();
            format!("{} {}{trigger}", format_virtual_time(fault.at.as_nanos() as u64), fault.fault)
        }))
    }
}

impl Diagnosis {
    /// Returns the ID of its campaign.
    pub fn get_campaign_id(&self) -> Option<i64> {
        self.subject.campaign.as_ref()?.campaign_id
    }

    /// Returns whether `cause`, which a campaign of the same test had with `build_id`, is the diagnosed one.
    pub fn has_cause(&self, cause: &CauseKey, build_id: BuildId) -> bool {
        match self.subject.build_id == build_id {
            true => self.subject.cause.compute_id() == cause.compute_id(),
            false => self.subject.cause.matches_cause(cause),
        }
    }

    /// Returns the absolute path of its page.
    pub fn format_page_path(&self) -> String {
        format!("/diagnoses/{}", self.id)
    }

    /// `format_url` maps an absolute path to a coordinator's URL.
    pub(crate) fn create_report(&self, format_url: impl Fn(&str) -> String) -> Option<DiagnosisReport> {
        let findings = self.findings.as_ref().filter(|_| self.state == DiagnosisState::Complete)?;
        Some(DiagnosisReport {
            bundle: format_url(&format!("/bundles/{}", findings.bundle_key)),
            schedule: format_schedule(&findings.schedule),
            fault_count: findings.schedule.faults.len(),
            faults: findings.list_faults(),
            original_fault_count: self.subject.fault_count,
            campaign: self.subject.campaign.clone(),
            failure_rate: findings.failure_rate,
            decisive_window: findings.decisive_window,
            capture: findings.capture.as_ref().map(|capture| format_url(&format!("/captures/{}", capture.key))),
            regression_range: self.describe_regression_range(),
            notes: findings.notes.clone(),
        })
    }
}

/// What a report says about the diagnosis of a cause.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiagnosisLink {
    /// The progress of the diagnosis.
    #[serde(default, rename = "diagnosis_state", skip_serializing_if = "Option::is_none")]
    pub state: Option<DiagnosisState>,
    /// The URL of its page.
    #[serde(default, rename = "diagnosis_page", skip_serializing_if = "Option::is_none")]
    pub page: Option<String>,
    /// Its results, once it is complete.
    #[serde(default, rename = "diagnosis", skip_serializing_if = "Option::is_none")]
    pub report: Option<DiagnosisReport>,
    /// Its ID in the ledger.
    #[serde(skip)]
    pub id: i64,
}

impl DiagnosisLink {
    pub(crate) fn list_lines(&self) -> Vec<String> {
        let Some((state, page)) = self.state.zip(self.page.as_ref()) else { return Vec::new() };
        let mut lines = vec![format!("diagnosis ({state}): {page}")];
        if let Some(report) = &self.report {
            lines.push(format!("  {}", report.describe_schedule()));
            lines.extend(report.faults.iter().map(|fault| format!("    {fault}")));
            lines.extend(report.decisive_window.map(|window| format!("  decisive window: {window}")));
            lines.push(format!("  {}", report.regression_range));
            lines.extend(report.notes.iter().map(|note| format!("  note: {note}")));
            lines.push(format!("  replay: {}", format_replay_command(&report.bundle)));
        }
        lines
    }
}

impl DiagnosisReport {
    pub(crate) fn describe_schedule(&self) -> String {
        let campaign = self.campaign.as_ref().map(|campaign| format!(" in {campaign}")).unwrap_or_default();
        let rate = self.failure_rate.map(|rate| format!(", which fail {rate} new seeds")).unwrap_or_default();
        format!("{} of {} faults remain{campaign}{rate}", self.fault_count, self.original_fault_count)
    }
}

impl Display for FailureRate {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of {}", self.failure_count, self.seed_count)
    }
}

impl Display for TimeWindow {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} to {}", format_virtual_time(self.start_ns), format_virtual_time(self.end_ns))
    }
}
