//! The terminal form of failures and log lines.

use crate::{Relevance, rank_last_faults, rate_faults};
use relaysim_format::protocol::LogLine;
use relaysim_format::{Failure, FaultInterval, RunResult, RunSpec, RunSummary, TaskDescription, format_virtual_time};
use std::cmp::Reverse;

const MAX_FAULT_COUNT: usize = 16;
/// With more started faults than this, a report lists only those near the failure.
const MAX_UNFILTERED_FAULT_COUNT: usize = 40;
const MAX_FAULT_COUNT_PER_RELEVANCE: usize = 4;
const MAX_ENDED_FAULT_COUNT: usize = 3;
/// The number of hosts whose last fault is listed, however far they are from the failure.
const MAX_RANKED_FAULT_COUNT: usize = 6;
const MAX_WAITING_TASK_COUNT: usize = 8;

/// Describes a failed run, without a final newline. `replay_target` is the path or URL of its bundle.
pub fn render_failure(spec: &RunSpec, summary: &RunSummary, replay_target: Option<&str>) -> String {
    let mut lines = vec![format!(
        "{} {} seed {} at {} (event {})",
        if summary.result == RunResult::Passed { "PASS" } else { "FAIL" },
        spec.test,
        spec.seed,
        format_virtual_time(summary.end_time_ns),
        format_count(summary.counters.event_count),
    )];
    match &summary.result {
        RunResult::Failed(failure) => describe_failure(failure, &mut lines),
        RunResult::UsageError(message) => lines.push(format!("error: {message}")),
        RunResult::Passed => {}
    }
    lines.extend(
        spec.branch.map(|branch| format!("branch: {} from {}", branch.seed, format_virtual_time(branch.time_ns))),
    );
    let faults = describe_last_faults(summary);
    if !faults.is_empty() {
        lines.push(format!("last faults: {}", faults.join("; ")));
    }
    if let Some(target) = replay_target {
        if summary.get_failure().is_some_and(|failure| failure.waiting_tasks.iter().any(|task| !task.waits.is_empty()))
        {
            lines.push(format!("all tasks: {}", format_shell_command(["relaysim", "tasks", target])));
        }
        lines.push(format!("replay: {}", format_replay_command(target)));
    }
    let lines: Vec<_> = lines.iter().map(|line| escape_control_characters(line).replace('\n', "\n    ")).collect();
    lines.join("\n  ")
}

fn describe_failure(failure: &Failure, lines: &mut Vec<String>) {
    lines.push(format!("error[{}]: {}", failure.kind, failure.message));
    let location = format_location(failure.dependency_location.as_deref(), failure.location.as_deref());
    let origin: Vec<_> = location.into_iter().chain(failure.task.iter().map(describe_task)).collect();
    if !origin.is_empty() {
        lines.push(format!("  --> {}", origin.join(", ")));
    }
    for task in failure.waiting_tasks.iter().take(MAX_WAITING_TASK_COUNT) {
        // An older build reports no waits.
        let waits = if task.waits.is_empty() { String::new() } else { format!(", for {}", task.waits.join(" or ")) };
        lines.push(format!("waiting: {}{waits}", describe_task(task)));
    }
    if failure.waiting_tasks.len() > MAX_WAITING_TASK_COUNT {
        lines.push("waiting: further tasks omitted".into());
    }
    lines.extend(failure.notes.iter().map(|note| format!("note: {note}")));
    lines.extend(failure.help.iter().map(|help| format!("help: {help}")));
}

/// Joins a failure's line in a dependency with the line of the user's code that called it.
pub fn format_location(dependency_location: Option<&str>, location: Option<&str>) -> Option<String> {
    let locations = dependency_location.into_iter().chain(location).map(str::to_owned);
    locations.reduce(|callee, caller| format!("{callee}, called from {caller}"))
}

fn describe_task(task: &TaskDescription) -> String {
    format!("host {} (incarnation {}), task spawned at {}", task.host, task.incarnation, task.spawn_location)
}

/// Lists the faults that are still active, ended last or are the last of an important host, latest start first.
fn describe_last_faults(summary: &RunSummary) -> Vec<String> {
    let mut intervals = summary.list_fault_intervals();
    intervals.sort_by_key(|interval| Reverse((interval.end_ns.unwrap_or(u64::MAX), interval.start_ns)));
    let active_count = intervals.partition_point(|interval| interval.end_ns.is_none());
    let relevances = rate_faults(summary, &[]);
    let related_intervals = Vec::from_iter([Relevance::FailingHost, Relevance::Path].iter().flat_map(|relevance| {
        let intervals = intervals.iter().filter(|interval| relevances[interval.fault_index] == *relevance);
        intervals.take(MAX_FAULT_COUNT_PER_RELEVANCE).cloned()
    }));
    let started_count = intervals.len();
    let is_filtered = started_count > MAX_UNFILTERED_FAULT_COUNT && !related_intervals.is_empty();
    if is_filtered {
        intervals = related_intervals;
    } else {
        intervals.truncate(MAX_FAULT_COUNT.min(active_count + MAX_ENDED_FAULT_COUNT));
    }
    for ranked in rank_last_faults(summary).into_iter().take(MAX_RANKED_FAULT_COUNT) {
        if intervals.iter().all(|interval| interval.fault_index != ranked.fault_index) {
            intervals.push(ranked);
        }
    }
    let omission = if is_filtered {
        Some(format!("{} earlier or on other hosts", format_count((started_count - intervals.len()) as u64)))
    } else {
        let omitted_count = active_count - intervals.iter().filter(|interval| interval.end_ns.is_none()).count();
        (omitted_count > 0).then(|| format!("{omitted_count} more [active]"))
    };
    intervals.sort_by_key(|interval| Reverse((interval.start_ns, interval.fault_index)));
    let describe_fault = |interval: &FaultInterval| {
        let fault = &summary.schedule.faults[interval.fault_index].fault;
        let state = if interval.end_ns.is_none() { " [active]" } else { "" };
        format!("{} {fault}{state}", format_virtual_time(interval.start_ns))
    };
    intervals.iter().map(describe_fault).chain(omission).collect()
}

/// Returns the shell command that replays the bundle at the path or URL `target`.
pub fn format_replay_command(target: &str) -> String {
    format_shell_command(["relaysim", "replay", target])
}

/// Joins `words`, and quotes those that a shell would interpret.
pub fn format_shell_command<'a>(words: impl IntoIterator<Item = &'a str>) -> String {
    Vec::from_iter(words.into_iter().map(|word| shlex::try_quote(word).unwrap_or(word.into()))).join(" ")
}

/// Prefixes a log line with its virtual time and host.
pub fn render_log_line(line: &LogLine) -> String {
    let host = if line.host.is_empty() { "set-up" } else { &line.host };
    // Log formatters emit colour sequences whether or not their output is a terminal.
    let text = anstream::adapter::strip_str(&line.text);
    escape_control_characters(&format!("[{:>9} {host}] {text}", format_virtual_time(line.time_ns)))
}

/// Formats a number with thousands separators.
pub fn format_count(count: u64) -> String {
    if count < 1_000 { count.to_string() } else { format!("{},{:03}", format_count(count / 1_000), count % 1_000) }
}

/// Escapes control characters other than newline and tab, so that text from a run cannot control a terminal.
pub fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && !matches!(character, '\n' | '\t') {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}
