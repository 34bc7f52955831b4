//! The output of one campaign. Results go to standard output and progress to standard error.

use super::arguments::{MessageFormat, OutputArguments};
use super::json::JsonLine;
use super::running_seeds::print_running_seeds;
use crate::diagnostic::print_diagnostic;
use crate::farm_client::download::load_bundle;
use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use relaysim_campaign::store::format_pass_key;
use relaysim_campaign::{
    CampaignFiles, CampaignHistory, CampaignSpec, CampaignStatus, QuarantinedWorker, SeedRange, VerdictSelection,
};
use relaysim_farm::FarmClient;
use relaysim_farm::api::format_bundle_path;
use relaysim_format::{FailureCause, FailureKind, Verdict};
use relaysim_report::{Baseline, CampaignReport, CampaignSummary, CauseKey, KnownFailures, format_seed_count};
use relaysim_runner::{escape_control_characters, format_count, format_replay_command, render_failure};
use std::fmt::Write as _;
use std::io::Write as _;
use std::path::Path;
use std::time::{Duration, Instant};

/// The limit on each list in the human-readable output. JSON output has no limit.
const MAX_LIST_LENGTH: usize = 20;
const PROGRESS_TEMPLATE: &str = "{elapsed_precise} [{wide_bar}] {human_pos}/{human_len} seeds, {msg} failed, ETA {eta}";

/// Where the bundles of a campaign are.
pub enum BundleStore<'a> {
    Directory(&'a Path),
    Farm(&'a FarmClient),
}

impl BundleStore<'_> {
    /// Returns the absolute path or the URL of the bundle under `key`.
    fn locate_bundle(&self, key: &str) -> String {
        match self {
            Self::Directory(path) => path.join(key).display().to_string(),
            Self::Farm(client) => client.format_url(&format_bundle_path(key)),
        }
    }
}

pub struct Reporter<'a> {
    spec: &'a CampaignSpec,
    seeds: SeedRange,
    store: BundleStore<'a>,
    format: MessageFormat,
    /// The verdicts that it gets. Only JSON output, coverage and saved passes need each pass.
    pub selection: VerdictSelection,
    /// The totals of the reported verdicts.
    summary: CampaignSummary,
    /// The totals of the passes that are not reported.
    pub pass_totals: CampaignSummary,
    baseline: Option<&'a Baseline>,
    history: CampaignHistory,
    pub waits_for_diagnosis: bool,
    /// Replaces the campaign's known failures, which another command can change.
    pub known_failures: Option<KnownFailures>,
    /// The files that a command to reproduce a seed names.
    pub files: CampaignFiles,
    /// The bundle of each reported failure.
    pub bundle_keys: Vec<String>,
    /// The digest of `spec`, if passing seeds have bundles.
    pub pass_spec_digest: Option<String>,
    /// The sum of the coverage counters of all reported verdicts.
    pub coverage_counts: Vec<u64>,
    /// The number of verdicts, from the first, that earlier commands committed.
    resumed_count: u64,
    start_time: Instant,
    /// `None` while the verdicts of earlier commands are reported. It is hidden unless standard error is a terminal.
    progress_bar: Option<ProgressBar>,
}

impl<'a> Reporter<'a> {
    pub fn new(spec: &'a CampaignSpec, seeds: SeedRange, store: BundleStore<'a>, output: &'a OutputArguments) -> Self {
        let (format, baseline) = (output.message_format, output.baseline.as_ref());
        let history = CampaignHistory { context: spec.create_context(seeds), ..Default::default() };
        let (summary, known_failures, files, bundle_keys, progress_bar) = Default::default();
        let is_summed = format == MessageFormat::Human;
        let (resumed_count, start_time) = (u64::MAX, Instant::now());
        Self {
            spec,
            seeds,
            store,
            format,
            selection: if is_summed { VerdictSelection::Failures } else { VerdictSelection::All },
            summary,
            pass_totals: CampaignSummary::default(),
            baseline,
            history,
            waits_for_diagnosis: output.waits_for_diagnosis,
            known_failures,
            files,
            bundle_keys,
            pass_spec_digest: None,
            coverage_counts: Vec::new(),
            resumed_count,
            start_time,
            progress_bar,
        }
    }

    /// Announces the campaign and shows the progress bar. `resumed_count` defaults to the verdicts reported so far.
    pub fn report_start(&mut self, executor_description: &str, resumed_count: Option<u64>) {
        let Self { spec, seeds, .. } = *self;
        let target = self.format_target().map(|target| format!(" of {target}")).unwrap_or_default();
        let target = escape_control_characters(&target);
        print_diagnostic!(
            "Running {}: seeds {seeds}, build {:.12}{target}, {executor_description}",
            spec.test,
            spec.build_id
        );
        let resumed_count = resumed_count.unwrap_or(self.count_verdicts());
        self.resumed_count = resumed_count;
        if resumed_count > 0 {
            let (resumed_count, seed_count) = (format_count(resumed_count), format_seed_count(seeds.count_seeds()));
            print_diagnostic!(
                "Resuming: {resumed_count} of {seed_count} already have a verdict (--fresh runs them again)"
            );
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
            if let Some(counts) = verdict.outcome.coverage_counts.as_ref().and_then(|counts| counts.decode()) {
                super::coverage::add_counts(&mut self.coverage_counts, &counts);
            }
            self.bundle_keys.extend(verdict.bundle_key.clone());
            match (self.format, &verdict.outcome.failure) {
                (MessageFormat::Json, _) => writeln!(text, "{}", serde_json::to_string(&self.to_json_line(verdict))?)?,
                (_, Some(failure)) if is_first_of_group && self.summary.count_causes() <= MAX_LIST_LENGTH => {
                    writeln!(text, "{}", self.render_details(verdict, failure))?;
                }
                (_, Some(failure)) if self.summary.count_failures() <= MAX_LIST_LENGTH as u64 => {
                    writeln!(text, "FAIL {} seed {}: {}", self.spec.test, verdict.seed, format_cause(failure))?;
                }
                (_, None) if self.summary.count_verdicts() <= MAX_LIST_LENGTH as u64 => {
                    if let Some(path) = self.locate_bundle(verdict) {
                        writeln!(text, "PASS {} seed {}: {path}", self.spec.test, verdict.seed)?;
                    }
                }
                _ => {}
            }
        }
        if let Some(progress_bar) = &self.progress_bar {
            progress_bar.set_position(self.count_verdicts().max(self.resumed_count));
            progress_bar.set_message(format_count(self.summary.count_failures()));
        }
        match &self.progress_bar {
            Some(progress_bar) if !text.is_empty() => progress_bar.suspend(|| write_stdout(&text)),
            _ => write_stdout(&text),
        }
    }

    pub fn count_verdicts(&self) -> u64 {
        self.summary.count_verdicts() + self.pass_totals.count_verdicts()
    }

    pub fn report_running_seeds(&self, status: &CampaignStatus) {
        self.progress_bar.iter().for_each(|progress_bar| progress_bar.suspend(|| print_running_seeds(status)));
    }

    pub fn set_history(&mut self, mut history: CampaignHistory) {
        if let Some(passes) = history.pruned_passes.take().filter(|_| self.count_verdicts() == 0) {
            self.pass_totals = passes;
        }
        self.summary.known_failures = self.known_failures.get_or_insert_with(|| history.known_failures.clone()).clone();
        self.history = history;
    }

    pub fn create_report(&self, status: Option<&CampaignStatus>) -> CampaignReport {
        let Self { spec, seeds, store, history, .. } = self;
        let mut summary = self.summary.clone();
        summary.merge(&self.pass_totals);
        let locate_bundle = |key: &str| store.locate_bundle(key);
        let mut report = summary.create_report(&spec.test, spec.build_id, seeds.count_seeds(), locate_bundle);
        if let Some(status) = status {
            status.complete_report(&mut report, spec, &self.files, locate_bundle);
        }
        report.context = history.context.clone();
        report.rechecks.clone_from(&history.rechecks);
        report.apply_history(match self.baseline {
            Some(baseline) => baseline.find_history(&report).unwrap_or_default(),
            None => history.earlier_campaigns.clone(),
        });
        if let BundleStore::Farm(client) = store {
            report.apply_diagnoses(&history.diagnoses, |path| client.format_url(path));
        }
        report
    }

    /// Prints and returns the campaign's report.
    pub fn report_summary(mut self, status: Option<&CampaignStatus>) -> anyhow::Result<CampaignReport> {
        if let Some(progress_bar) = self.progress_bar.take() {
            progress_bar.finish_and_clear();
        }
        let report = self.create_report(status);
        let mut summary_text = String::new();
        let quarantined_workers = status.map(|status| &status.quarantined_workers[..]).unwrap_or_default();
        for QuarantinedWorker { worker, last_error, unconfirmed_failures } in
            quarantined_workers.iter().take(MAX_LIST_LENGTH)
        {
            writeln!(summary_text, "QUARANTINED worker {worker}: {}", escape_control_characters(last_error))?;
            for (seed, failure) in unconfirmed_failures.iter().take(MAX_LIST_LENGTH) {
                let (cause, bundle) = (format_cause(&failure.cause), self.store.locate_bundle(&failure.bundle));
                writeln!(
                    summary_text,
                    "  not counted: seed {seed}, {cause}\n  replay: {}",
                    format_replay_command(&bundle)
                )?;
            }
        }
        if let Some(reason) = status.and_then(|status| status.progress.stop_reason.as_ref()) {
            writeln!(summary_text, "STOPPED: {}", escape_control_characters(reason))?;
        }
        writeln!(summary_text, "{report}  finished in {:.1?}", self.start_time.elapsed())?;
        if let BundleStore::Directory(path) = self.store
            && let count @ 1.. = self.bundle_keys.iter().filter(|key| !path.join(key).exists()).count()
        {
            writeln!(summary_text, "warning: {count} of these bundles were deleted; --fresh recreates them")?;
        }
        match self.format {
            MessageFormat::Human => write_stdout(&summary_text)?,
            MessageFormat::Json => {
                print_diagnostic!("{}", summary_text.trim_end());
                for seed in &report.not_run_seeds {
                    let line = JsonLine::NotRun { test: &self.spec.test, seed };
                    write_stdout(&(serde_json::to_string(&line)? + "\n"))?;
                }
            }
        }
        Ok(report)
    }

    fn format_target(&self) -> Option<String> {
        self.spec.description.as_ref().map(|description| description.target.to_string())
    }

    fn locate_bundle(&self, verdict: &Verdict) -> Option<String> {
        let pass_key =
            self.pass_spec_digest.as_ref().map(|digest| format_pass_key(&self.spec.test, verdict.seed, digest));
        verdict.bundle_key.as_ref().or(pass_key.as_ref()).map(|key| self.store.locate_bundle(key))
    }

    fn to_json_line<'b>(&'b self, verdict: &'b Verdict) -> JsonLine<'b> {
        let outcome = &verdict.outcome;
        JsonLine::Verdict {
            test: &self.spec.test,
            target: self.format_target(),
            seed: verdict.seed,
            status: if outcome.failure.is_some() { "failed" } else { "passed" },
            trace_hash: outcome.trace_hash,
            shard_count: self.spec.shard_count,
            one_shard_hash: outcome.one_shard_hash,
            shard_profile: outcome.shard_profile.as_deref(),
            wall_seconds: outcome.wall_seconds,
            total_wall_seconds: verdict.total_wall_seconds,
            worker: &outcome.worker,
            compared_worker: verdict.compared_worker.as_deref(),
            end_time_ns: outcome.end_time_ns,
            counters: &outcome.counters,
            fault_count: outcome.fault_count,
            unfired_fault_count: outcome.unfired_fault_count,
            markers: &outcome.markers,
            values: &outcome.values,
            verified: verdict.is_verified(),
            resumed: self.count_verdicts() <= self.resumed_count,
            build_id: self.spec.build_id,
            missing_guard_layers: &outcome.missing_guard_layers,
            failure: outcome.failure.as_ref(),
            cause_id: outcome.failure.as_ref().map(|failure| CauseKey::new(failure).compute_id()),
            bundle: self.locate_bundle(verdict),
        }
    }

    fn render_details(&self, verdict: &Verdict, failure: &FailureCause) -> String {
        let location = self.locate_bundle(verdict).unwrap_or_default();
        let last_line = match load_bundle(&location).map_err(|error| error.cause) {
            Ok(_) if failure.kind == FailureKind::Nondeterminism => {
                format!("replay: {}", format_replay_command(&location))
            }
            Ok(bundle) => return render_failure(&bundle.spec, &bundle.summary, Some(&location)),
            Err(error) => format!("note: {error}; `--seeds {} --fresh` recreates the bundle", verdict.seed),
        };
        let (test, message) = (&self.spec.test, escape_control_characters(&failure.message));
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
