//! The output of one campaign. Results go to standard output and progress to standard error.

use super::arguments::MessageFormat;
use super::json::JsonLine;
use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use relaysim_farm::{AbandonedSeed, SubmissionRequest};
use relaysim_format::{FailureCause, FailureKind, Verdict};
use relaysim_report::{CampaignReport, CampaignSummary, format_seed_count};
use relaysim_runner::{escape_control_characters, format_count, read_bundle, render_failure};
use std::fmt::Write as _;
use std::io::Write as _;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// The limit on each list in the human-readable output. JSON output has no limit.
const MAX_LIST_LENGTH: usize = 20;
const PROGRESS_TEMPLATE: &str = "{elapsed_precise} [{wide_bar}] {human_pos}/{human_len} seeds, {msg} failed, ETA {eta}";

pub struct Reporter<'a> {
    request: &'a SubmissionRequest,
    output_directory: &'a Path,
    format: MessageFormat,
    summary: CampaignSummary,
    /// The bundle of each reported failure.
    pub bundle_paths: Vec<PathBuf>,
    start_time: Instant,
    /// `None` while the verdicts of earlier commands are reported. It is hidden unless standard error is a terminal.
    progress_bar: Option<ProgressBar>,
}

impl<'a> Reporter<'a> {
    pub fn new(request: &'a SubmissionRequest, output_directory: &'a Path, format: MessageFormat) -> Self {
        let (summary, bundle_paths) = Default::default();
        Self {
            request,
            output_directory,
            format,
            summary,
            bundle_paths,
            start_time: Instant::now(),
            progress_bar: None,
        }
    }

    /// Announces the campaign and shows the progress bar.
    pub fn report_start(&mut self, job_count: usize) {
        let SubmissionRequest { spec, seeds, .. } = self.request;
        eprintln!("Running {}: seeds {seeds}, --jobs {job_count}, build {:.12}", spec.test, spec.build_id.to_string());
        let resumed_count = self.summary.count_verdicts();
        if resumed_count > 0 {
            let (resumed_count, seed_count) = (format_count(resumed_count), format_seed_count(seeds.count_seeds()));
            eprintln!("Resuming: {resumed_count} of {seed_count} already have a verdict (--fresh runs them again)");
        }
        let style = ProgressStyle::with_template(PROGRESS_TEMPLATE).expect("the template is valid");
        let progress_bar = ProgressBar::new(seeds.count_seeds().try_into().unwrap_or(u64::MAX))
            .with_style(style.progress_chars("=> "))
            .with_position(resumed_count)
            .with_message(format_count(self.summary.count_failures()));
        // The estimator must observe the resumed position before its reset, or it counts those seeds as progress.
        progress_bar.tick();
        progress_bar.reset_eta();
        progress_bar.enable_steady_tick(Duration::from_millis(200));
        self.progress_bar = Some(progress_bar);
    }

    pub fn report_verdicts(&mut self, verdicts: &[Verdict]) -> anyhow::Result<()> {
        let mut text = String::new();
        for verdict in verdicts {
            let is_first_of_group = self.summary.add_verdict(verdict);
            self.bundle_paths.extend(self.get_bundle_path(verdict));
            match (self.format, &verdict.outcome.failure) {
                (MessageFormat::Json, _) => writeln!(text, "{}", serde_json::to_string(&self.to_json_line(verdict))?)?,
                (_, Some(failure)) if is_first_of_group && self.summary.count_causes() <= MAX_LIST_LENGTH => {
                    writeln!(text, "{}", self.render_details(verdict, failure))?;
                }
                (_, Some(failure)) if self.summary.count_failures() <= MAX_LIST_LENGTH as u64 => {
                    writeln!(text, "FAIL {} seed {}: {}", self.request.spec.test, verdict.seed, format_cause(failure))?;
                }
                _ => {}
            }
        }
        if let Some(progress_bar) = &self.progress_bar {
            progress_bar.set_position(self.summary.count_verdicts());
            progress_bar.set_message(format_count(self.summary.count_failures()));
        }
        match &self.progress_bar {
            Some(progress_bar) if !text.is_empty() => progress_bar.suspend(|| write_stdout(&text)),
            _ => write_stdout(&text),
        }
    }

    /// Prints and returns the campaign's report.
    pub fn report_summary(mut self, abandoned_seeds: &[AbandonedSeed]) -> anyhow::Result<CampaignReport> {
        if let Some(progress_bar) = self.progress_bar.take() {
            progress_bar.finish_and_clear();
        }
        let SubmissionRequest { spec, seeds, .. } = self.request;
        let locate_bundle = |key: &str| self.output_directory.join(key).display().to_string();
        let report = self.summary.create_report(&spec.test, spec.build_id, seeds.count_seeds(), locate_bundle);
        let mut summary_text = String::new();
        for AbandonedSeed { seed, attempt_count, last_error } in abandoned_seeds.iter().take(MAX_LIST_LENGTH) {
            writeln!(
                summary_text,
                "NOT RUN seed {seed}: {attempt_count} attempts failed; the last error: {last_error}"
            )?;
        }
        writeln!(summary_text, "{report}  finished in {:.1?}", self.start_time.elapsed())?;
        match self.format {
            MessageFormat::Human => write_stdout(&summary_text)?,
            MessageFormat::Json => {
                eprint!("{summary_text}");
                for seed in abandoned_seeds {
                    let line = JsonLine::NotRun { test: &self.request.spec.test, seed };
                    write_stdout(&(serde_json::to_string(&line)? + "\n"))?;
                }
            }
        }
        Ok(report)
    }

    fn get_bundle_path(&self, verdict: &Verdict) -> Option<PathBuf> {
        verdict.bundle_key.as_ref().map(|key| self.output_directory.join(key))
    }

    fn to_json_line<'b>(&'b self, verdict: &'b Verdict) -> JsonLine<'b> {
        let outcome = &verdict.outcome;
        JsonLine::Verdict {
            test: &self.request.spec.test,
            seed: verdict.seed,
            status: if outcome.failure.is_some() { "failed" } else { "passed" },
            trace_hash: outcome.trace_hash,
            wall_seconds: outcome.wall_seconds,
            end_time_ns: outcome.end_time_ns,
            counters: &outcome.counters,
            fault_count: outcome.fault_count,
            unfired_fault_count: outcome.unfired_fault_count,
            markers: &outcome.markers,
            verified: verdict.compared_worker.is_some(),
            resumed: self.progress_bar.is_none(),
            build_id: self.request.spec.build_id,
            missing_guard_layers: &outcome.missing_guard_layers,
            failure: outcome.failure.as_ref(),
            bundle: self.get_bundle_path(verdict),
        }
    }

    fn render_details(&self, verdict: &Verdict, failure: &FailureCause) -> String {
        let path = self.get_bundle_path(verdict).unwrap_or_default();
        let last_line = match read_bundle(&path) {
            Ok(_) if failure.kind == FailureKind::Nondeterminism => format_replay_line(&path),
            Ok(bundle) => return render_failure(&bundle.spec, &bundle.summary, Some(&path.to_string_lossy())),
            Err(error) => format!("note: {error}; `--seeds {} --fresh` recreates the bundle", verdict.seed),
        };
        let (test, message) = (&self.request.spec.test, escape_control_characters(&failure.message));
        format!("FAIL {test} seed {}\n  error[{}]: {message}\n  {last_line}", verdict.seed, failure.kind)
    }
}

fn write_stdout(text: &str) -> anyhow::Result<()> {
    std::io::stdout().write_all(text.as_bytes()).context("cannot write to standard output")
}

fn format_cause(failure: &FailureCause) -> String {
    let first_line = escape_control_characters(failure.message.lines().next().unwrap_or_default());
    format!("error[{}]: {first_line:.200}", failure.kind)
}

fn format_replay_line(bundle_path: &Path) -> String {
    format!("replay: {}", relaysim_runner::format_replay_command(&bundle_path.to_string_lossy()))
}
