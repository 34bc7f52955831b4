//! Self-contained HTML pages. They have no script and load nothing, and the templates escape all text from a run.

mod plot;
mod sequence;
mod timeline;

use crate::{CampaignReport, CauseRate, Explanation, FailedSeed, format_number, format_seed_count};
use askama::Template;
use plot::Histogram;
use relaysim_format::protocol::LogLine;
use relaysim_format::{Bundle, Failure};
use relaysim_runner::{
    format_count, format_replay_command, format_shell_command, format_virtual_time, render_failure, render_log_line,
};
use sequence::SequenceDiagram;
use timeline::TimelineRow;

const MAX_LOG_LINE_COUNT: usize = 100;
/// The number of groups per campaign whose quickest failure is embedded in the report page.
const MAX_EMBEDDED_FAILURE_COUNT: usize = 20;

#[derive(Template)]
#[template(path = "page.html")]
struct Page<'a, Body: std::fmt::Display> {
    title: &'a str,
    sections: &'a [Body],
}

#[derive(Template)]
#[template(path = "failure.html")]
struct FailureSection<'a> {
    bundle: &'a Bundle,
    failure: Option<&'a Failure>,
    /// For `nondeterminism`: where the two executions differ.
    divergence: Option<String>,
    replay_target: &'a str,
    explanation: &'a Explanation,
    /// Whether `explanation` covers more than the last events, so that its hosts can tell the faults apart.
    is_regenerated: bool,
    is_shrunk: bool,
    timeline: Vec<TimelineRow>,
    diagram: SequenceDiagram,
    log_tail: &'a [LogLine],
}

impl<'a> FailureSection<'a> {
    fn get_commit(&self) -> Option<&str> {
        self.bundle.description.as_ref()?.commit.as_deref()
    }

    fn highlights_path_faults(&self) -> bool {
        self.is_regenerated && self.timeline.iter().any(|row| row.affects_path)
    }

    /// Returns the commands that export a local bundle and replay the export. A URL needs neither.
    fn format_export_commands(&self) -> Option<(String, String)> {
        let file_name = format!("seed-{}.export", self.bundle.spec.seed);
        let export_command = format_shell_command(["relaysim", "export", self.replay_target, "--output", &file_name]);
        (!self.replay_target.contains("://")).then(|| (export_command, format_replay_command(&file_name)))
    }

    fn new(bundle: &'a Bundle, explanation: &'a Explanation, is_regenerated: bool, replay_target: &'a str) -> Self {
        let summary = &bundle.summary;
        Self {
            bundle,
            failure: summary.get_failure(),
            divergence: (bundle.divergent_summary.as_ref())
                .and_then(|second_summary| relaysim_runner::describe_divergence(summary, second_summary)),
            replay_target,
            explanation,
            is_regenerated,
            is_shrunk: false,
            timeline: timeline::create_timeline(summary, &explanation.hosts),
            diagram: SequenceDiagram::new(summary, explanation),
            log_tail: &bundle.log_tail[bundle.log_tail.len().saturating_sub(MAX_LOG_LINE_COUNT)..],
        }
    }
}

#[derive(Template)]
#[template(path = "campaign.html")]
struct CampaignSection<'a> {
    report: &'a CampaignReport,
    /// The rendered [`FailureSection`] of each of the first groups, if its bundle is readable.
    failure_sections: Vec<Option<String>>,
    /// Whether the page's base URL is a coordinator's, which has the pages of campaigns, causes and failures.
    is_on_farm: bool,
    max_list_length: usize,
}

/// Returns the part of a farm's page that shows `report`, with at most `max_list_length` items in each list.
pub fn render_farm_findings(report: &CampaignReport, max_list_length: usize) -> String {
    CampaignSection { report, failure_sections: Vec::new(), is_on_farm: true, max_list_length }.to_string()
}

/// Returns the part of a page that shows a failure, from the events that its bundle retains. `replay_target` is the
/// bundle's path or URL.
pub fn render_failure_section(bundle: &Bundle, replay_target: &str) -> String {
    FailureSection::new(bundle, &explain_retained_events(bundle), false, replay_target).to_string()
}

/// Like [`render_failure_section`], for the smallest failure of a diagnosis.
pub fn render_diagnosed_failure(bundle: &Bundle, explanation: &Explanation, replay_target: &str) -> String {
    FailureSection { is_shrunk: true, ..FailureSection::new(bundle, explanation, true, replay_target) }.to_string()
}

/// Returns the page of a failure, with an explanation from a regenerated trace.
pub fn render_explanation_page(bundle: &Bundle, explanation: &Explanation, replay_target: &str) -> String {
    let title = format!("{} seed {}", bundle.spec.test, bundle.spec.seed);
    Page { title: &title, sections: &[FailureSection::new(bundle, explanation, true, replay_target)] }.to_string()
}

/// Returns one page for `reports`. It embeds the quickest failure of the largest groups, read with `read_bundle`.
pub fn render_report_page(
    reports: &[CampaignReport],
    skipped: &crate::SkippedItems,
    read_bundle: impl Fn(&FailedSeed) -> Option<Bundle>,
) -> String {
    let render_seed = |seed: &FailedSeed| Some(render_failure_section(&read_bundle(seed)?, &seed.bundle));
    let sections = reports.iter().map(|report| {
        let groups = report.failure_groups.iter().take(MAX_EMBEDDED_FAILURE_COUNT);
        CampaignSection {
            report,
            failure_sections: groups.map(|group| render_seed(&group.quickest_seeds[0])).collect(),
            is_on_farm: false,
            max_list_length: usize::MAX,
        }
    });
    let sections = sections.map(|section| section.to_string()).chain([skipped.to_string()]);
    Page { title: "Campaign report", sections: &sections.collect::<Vec<_>>() }.to_string()
}

fn explain_retained_events(bundle: &Bundle) -> Explanation {
    let trace = &bundle.summary.trace;
    let events = (trace.final_records.iter().enumerate().rev())
        .filter_map(|(offset, record)| Some((trace.final_start_index + offset as u64, record.decode()?)));
    Explanation::new(&bundle.summary, events, &bundle.log_tail, Explanation::DEFAULT_STEP_COUNT)
}

/// Returns the height of the bar of `rate`, in percent of that of the highest of `rates`.
fn compute_rate_height(rate: &CauseRate, rates: &[CauseRate]) -> f64 {
    100.0 * rate.compute_fraction() / rates.iter().map(CauseRate::compute_fraction).fold(f64::MIN_POSITIVE, f64::max)
}
