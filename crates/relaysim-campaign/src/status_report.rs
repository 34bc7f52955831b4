//! The parts of a campaign's report that its verdicts do not contain.

use crate::{CampaignSpec, CampaignStatus, VerdictMismatch};
use relaysim_format::{AbandonedSeed, AbandonmentReason};
use relaysim_report::{CampaignReport, NotRunSeed};
use std::path::PathBuf;
use std::time::Duration;

/// The paths or URLs of the files with which a campaign was submitted, where they are known.
#[derive(Clone, Debug, Default)]
pub struct CampaignFiles {
    /// The archived build.
    pub executable: Option<PathBuf>,
    /// The value of `--schedule`.
    pub schedule: Option<PathBuf>,
}

/// Returns the text of `mismatch` in a report. `locate_bundle` maps a bundle's key to its path or URL.
pub fn format_mismatch(mismatch: &VerdictMismatch, locate_bundle: impl Fn(&str) -> String) -> String {
    let command = mismatch.bundle_key.as_ref().map(|key| relaysim_runner::format_replay_command(&locate_bundle(key)));
    let replay_line = command.map(|command| format!("\n  replay: {command}")).unwrap_or_default();
    format!("seed {}: {}{replay_line}", mismatch.seed, mismatch.message)
}

impl CampaignStatus {
    /// Adds this status to the `report` of its verdicts. `locate_bundle` maps a bundle's key to its path or URL.
    pub fn complete_report(
        &self,
        report: &mut CampaignReport,
        spec: &CampaignSpec,
        files: &CampaignFiles,
        locate_bundle: impl Fn(&str) -> String,
    ) {
        for mut abandoned in self.abandoned_seeds.iter().cloned() {
            if let Some(failure) = &mut abandoned.unconfirmed_failure {
                failure.bundle = locate_bundle(&failure.bundle);
            }
            report.not_run_seeds.push(NotRunSeed { command: format_run_command(spec, files, &abandoned), abandoned });
        }
        // Some formats show only the start of the list.
        report.not_run_seeds.sort_by_key(|seed| seed.abandoned.unconfirmed_failure.is_none());
        (report.state, report.stop_reason) = (Some(self.progress.format_state()), self.progress.stop_reason.clone());
        report.verdict_conflicts =
            self.verdict_conflicts.iter().map(|mismatch| format_mismatch(mismatch, &locate_bundle)).collect();
        if self.progress.has_pruned_passes {
            (report.passed_count, report.not_run_count) =
                (self.progress.passed_count, self.progress.count_remaining_seeds());
        }
    }
}

fn format_run_command(spec: &CampaignSpec, files: &CampaignFiles, abandoned: &AbandonedSeed) -> String {
    let mut options = vec![("--seeds", abandoned.seed.to_string())];
    options.extend(spec.parameters.iter().map(|(name, value)| ("--parameter", format!("{name}={value}"))));
    options.extend((!spec.shard_count.is_one()).then(|| ("--shards", spec.shard_count.to_string())));
    if spec.schedule.is_some() {
        options
            .push(("--schedule", files.schedule.as_ref().map_or("FILE".to_owned(), |path| path.display().to_string())));
    }
    if let AbandonmentReason::RunTimeout(run) = &abandoned.reason {
        options
            .push(("--run-timeout", humantime::format_duration(Duration::from_millis(run.run_timeout_ms)).to_string()));
    }
    options.extend(files.executable.iter().map(|path| ("--executable", path.display().to_string())));
    let options = options.iter().flat_map(|(name, value)| [*name, value]);
    relaysim_runner::format_shell_command(["relaysim", "run", &spec.test].into_iter().chain(options))
}
