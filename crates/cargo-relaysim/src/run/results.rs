//! The reports and the exit code of a command's campaigns.

use super::arguments::OutputArguments;
use super::coverage::CoverageFile;
use super::reporter::Reporter;
use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use relaysim_campaign::{CampaignProgress, CampaignState, CampaignStatus};
use relaysim_format::{AbandonmentReason, FailureKind, FaultSchedule};
use relaysim_report::CampaignReport;
use relaysim_runner::escape_control_characters;

#[derive(Default)]
pub struct CampaignResults {
    reports: Vec<CampaignReport>,
    pub skipped: relaysim_report::SkippedItems,
    pub coverage_file: Option<CoverageFile>,
    pub cause_check: Option<super::CauseCheck>,
    pub farm_urls: Vec<relaysim_farm::Url>,
    exit_statuses: Vec<ExitStatus>,
    /// The `path:line` of each fault of `--schedule`.
    fault_locations: Vec<String>,
    /// A bundle's faults need not fire, because its failure can precede them all.
    is_recheck: bool,
}

impl CampaignResults {
    pub fn new(fault_locations: Vec<String>, is_recheck: bool) -> Self {
        Self { fault_locations, is_recheck, ..Self::default() }
    }

    /// A run knows only the index of a fault. Returns its usage error `message` with the fault's location instead.
    fn locate_rejection(&self, message: &str) -> Option<String> {
        let (index, cause) = FaultSchedule::parse_rejection(message)?;
        Some(format!("{}: {cause}", self.fault_locations.get(index)?))
    }

    fn print_message(&self, severity: &str, test: &str, message: &str) {
        let message = self.locate_rejection(message).unwrap_or_else(|| message.to_owned());
        print_diagnostic!("{severity}: {}", escape_control_characters(&format!("test {test}: {message}")));
    }

    /// Prints the end of a campaign. `result` is `Ok(None)` if the command was interrupted without a status.
    pub fn add_campaign(
        &mut self,
        mut reporter: Reporter<'_>,
        result: anyhow::Result<Option<CampaignStatus>>,
    ) -> CommandResult<()> {
        let status = result.as_ref().ok().and_then(Option::as_ref);
        let progress = status.map(|status| &status.progress);
        if let Some(CampaignProgress { state: CampaignState::Rejected, test, stop_reason: Some(message), .. }) =
            progress
        {
            self.reports.push(reporter.create_report(status));
            drop(reporter);
            self.print_message("error", test, message);
            self.exit_statuses.push(ExitStatus::Usage);
            return Ok(());
        }
        if result.as_ref().is_err_and(anyhow::Error::is::<std::io::Error>) {
            // Standard output failed, so the reporter's totals lack committed verdicts.
            return result.map(drop).map_err(CommandError::from_infrastructure);
        }
        // An interruption can leave an audit, although every seed has a verdict.
        let state = progress
            .filter(|progress| !progress.is_active() || progress.audit_count == 0)
            .map(|progress| progress.state);
        let coverage_counts = std::mem::take(&mut reporter.coverage_counts);
        let mut report = reporter.report_summary(status).map_err(CommandError::from_infrastructure)?;
        // The missing status makes the command incomplete. Its other campaigns and its reports are still needed.
        if let Err(error) = &result {
            self.print_message("error", &report.test, &format!("{error:#}"));
        }
        if let Some(file) = &mut self.coverage_file {
            file.add_campaign(report.build_id, &coverage_counts);
        }
        if self.is_recheck {
            (report.unmet_expectations, report.is_vacuous) = Default::default();
        }
        let severity = if report.is_vacuous { "error" } else { "warning" };
        report.unmet_expectations.iter().for_each(|message| self.print_message(severity, &report.test, message));
        report.replaced_known_failures.iter().for_each(|message| self.print_message("error", &report.test, message));
        self.exit_statuses.push(get_exit_status(&report, state));
        self.reports.push(report);
        Ok(())
    }

    /// Adds what the campaign with `index` has got since its summary.
    pub fn add_late_conflicts(&mut self, index: usize, conflicts: anyhow::Result<Vec<String>>) {
        match conflicts {
            Ok(messages) => {
                for message in messages {
                    self.print_message("MISMATCH", &self.reports[index].test, &message);
                    self.reports[index].verdict_conflicts.push(message);
                    self.exit_statuses.push(ExitStatus::HashMismatch);
                }
            }
            Err(error) => {
                self.print_message("error", &self.reports[index].test, &format!("{error:#}"));
                self.exit_statuses.push(ExitStatus::Incomplete);
            }
        }
    }

    /// Writes the files of `--report` and `--coverage`, and returns the highest exit code.
    pub fn write_reports(self, output: &OutputArguments) -> CommandResult {
        self.skipped.list_items().iter().for_each(|item| print_diagnostic!("Skipped {item}"));
        for file in &output.report_files {
            file.write_reports(&self.reports, &self.skipped, output.baseline.as_ref(), &self.farm_urls)
                .map_err(CommandError::from_infrastructure)?;
        }
        self.coverage_file.map(CoverageFile::write_lcov).transpose()?;
        let status = self.exit_statuses.into_iter().fold(ExitStatus::Success, ExitStatus::max);
        Ok(self.cause_check.map_or(status, |check| check.compare_causes(&self.reports, status)))
    }
}

/// Returns the highest exit code that applies. Seeds that `--max-failures` skipped do not make a campaign incomplete.
fn get_exit_status(report: &CampaignReport, state: Option<CampaignState>) -> ExitStatus {
    let is_incomplete = match state {
        None | Some(CampaignState::Aborted | CampaignState::Cancelled) => true,
        Some(CampaignState::Stopped) if report.failed_count > report.tolerated_count => {
            report.not_run_seeds.iter().any(|seed| seed.abandoned.reason != AbandonmentReason::FailureLimit)
        }
        _ => report.not_run_count > 0 || !report.not_run_seeds.is_empty(),
    };
    if is_incomplete {
        ExitStatus::Incomplete
    } else if !report.verdict_conflicts.is_empty()
        || report.failure_groups.iter().any(|group| group.cause.kind == FailureKind::Nondeterminism)
    {
        ExitStatus::HashMismatch
    } else if !report.replaced_known_failures.is_empty() {
        ExitStatus::Usage
    } else if report.failed_count > report.tolerated_count {
        ExitStatus::SeedFailed
    } else if report.is_vacuous {
        ExitStatus::Usage
    } else {
        ExitStatus::Success
    }
}
