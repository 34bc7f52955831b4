//! The output of one campaign. Results go to standard output and progress to standard error.

use super::arguments::MessageFormat;
use super::json::JsonLine;
use super::summary::CampaignSummary;
use crate::exit::ExitStatus;
use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use relaysim_farm::{AbandonedSeed, SubmissionRequest};
use relaysim_format::{FailureCause, FailureKind, Verdict};
use relaysim_runner::{escape_control_characters, format_count, read_bundle, render_failure};
use std::fmt::{self, Write as _};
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
    start_time: Instant,
    /// `None` while the verdicts of earlier commands are reported. It is hidden unless standard error is a terminal.
    progress_bar: Option<ProgressBar>,
}

impl<'a> Reporter<'a> {
    pub fn new(request: &'a SubmissionRequest, output_directory: &'a Path, format: MessageFormat) -> Self {
        let summary = CampaignSummary::default();
        Self { request, output_directory, format, summary, start_time: Instant::now(), progress_bar: None }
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
            .with_message(format_count(self.summary.failed_count));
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
            match (self.format, &verdict.outcome.failure) {
                (MessageFormat::Json, _) => writeln!(text, "{}", serde_json::to_string(&self.to_json_line(verdict))?)?,
                (_, Some(failure)) if is_first_of_group && self.summary.failure_groups.len() <= MAX_LIST_LENGTH => {
                    writeln!(text, "{}", self.render_details(verdict, failure))?;
                }
                (_, Some(failure)) if self.summary.failed_count <= MAX_LIST_LENGTH as u64 => {
                    writeln!(text, "FAIL {} seed {}: {}", self.request.spec.test, verdict.seed, format_cause(failure))?;
                }
                _ => {}
            }
        }
        if let Some(progress_bar) = &self.progress_bar {
            progress_bar.set_position(self.summary.count_verdicts());
            progress_bar.set_message(format_count(self.summary.failed_count));
        }
        match &self.progress_bar {
            Some(progress_bar) if !text.is_empty() => progress_bar.suspend(|| write_stdout(&text)),
            _ => write_stdout(&text),
        }
    }

    /// Prints the totals, and returns the campaign's exit code.
    pub fn report_summary(mut self, abandoned_seeds: &[AbandonedSeed]) -> anyhow::Result<ExitStatus> {
        if let Some(progress_bar) = self.progress_bar.take() {
            progress_bar.finish_and_clear();
        }
        let summary_text = self.render_summary(abandoned_seeds)?;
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
        Ok(self.summary.get_exit_status(self.request.seeds.count_seeds()))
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

    fn render_summary(&self, abandoned_seeds: &[AbandonedSeed]) -> Result<String, fmt::Error> {
        let summary = &self.summary;
        let mut text = String::new();
        if summary.failed_count > 0 {
            writeln!(text, "\nFailures by kind and location:")?;
        }
        for ((kind, location), group) in &summary.failure_groups {
            let verdict = &group.shortest_verdict;
            let location = location.as_ref().map(|location| format!(" at {}", escape_control_characters(location)));
            writeln!(text, "  {kind}{}: {}", location.unwrap_or_default(), format_seed_count(group.seed_count.into()))?;
            if let Some((failure, path)) = verdict.outcome.failure.as_ref().zip(self.get_bundle_path(verdict)) {
                writeln!(text, "    shortest is seed {}: {}", verdict.seed, format_cause(failure))?;
                writeln!(text, "    {}", format_replay_line(&path))?;
            }
        }
        for AbandonedSeed { seed, attempt_count, last_error } in abandoned_seeds.iter().take(MAX_LIST_LENGTH) {
            writeln!(text, "NOT RUN seed {seed}: {attempt_count} attempts failed; the last error: {last_error}")?;
        }

        let not_run_count = self.request.seeds.count_seeds() - u128::from(summary.count_verdicts());
        let [passed_count, failed_count] = [summary.passed_count, summary.failed_count].map(format_count);
        let (test, elapsed) = (&self.request.spec.test, self.start_time.elapsed());
        writeln!(text, "{test}: {passed_count} passed, {failed_count} failed in {elapsed:.1?}")?;
        if summary.count_verdicts() > 0 {
            let mean = Duration::from_secs_f64(summary.total_wall_seconds / summary.count_verdicts() as f64);
            let verified_count = format_seed_count(summary.verified_count.into());
            writeln!(text, "  mean run time {mean:.1?}; {verified_count} compared with a second run")?;
        }
        if summary.unfired_fault_count > 0 {
            let [unfired_count, fault_count] = [summary.unfired_fault_count, summary.fault_count].map(format_count);
            writeln!(text, "  {unfired_count} of {fault_count} faults never fired")?;
        }
        for layer in &summary.missing_guard_layers {
            writeln!(text, "  warning: runs lacked a layer of the guard: {}", escape_control_characters(layer))?;
        }
        if not_run_count > 0 {
            writeln!(text, "  incomplete: {} not run; the same command resumes", format_seed_count(not_run_count))?;
        }
        Ok(text)
    }
}

fn write_stdout(text: &str) -> anyhow::Result<()> {
    std::io::stdout().write_all(text.as_bytes()).context("cannot write to standard output")
}

fn format_seed_count(count: u128) -> String {
    match u64::try_from(count) {
        Ok(1) => "1 seed".to_owned(),
        Ok(count) => format!("{} seeds", format_count(count)),
        Err(_) => format!("{count} seeds"),
    }
}

fn format_cause(failure: &FailureCause) -> String {
    let first_line = escape_control_characters(failure.message.lines().next().unwrap_or_default());
    format!("error[{}]: {first_line:.200}", failure.kind)
}

fn format_replay_line(bundle_path: &Path) -> String {
    format!("replay: {}", relaysim_runner::format_replay_command(&bundle_path.to_string_lossy()))
}
