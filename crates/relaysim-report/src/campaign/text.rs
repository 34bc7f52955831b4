//! The terminal format of a campaign report.

use super::{CampaignReport, FailureGroup, SeedValue, ValueReport, format_number, format_rate, format_seed_count};
use crate::TrackedCause;
use relaysim_runner::{escape_control_characters, format_count, format_replay_command, format_virtual_time};
use std::fmt::{self, Display, Formatter};

const MAX_LIST_LENGTH: usize = 20;

/// Formats each seed with its value and `unit`.
fn format_seed_values(seeds: &[SeedValue], unit: &str) -> String {
    Vec::from_iter(seeds.iter().map(|entry| format!("{} ({}{unit})", entry.seed, format_number(entry.value))))
        .join(", ")
}

impl FailureGroup {
    pub(crate) fn describe_known_failure(&self) -> Option<String> {
        let (entry, excess_count) = (self.known_failure.as_ref()?, self.seed_count - self.tolerated_count);
        let relation = if excess_count == 0 { "within".into() } else { format_seed_count(excess_count) + " above" };
        Some(format!("known failure, {relation} its maximum rate of {}: {}", format_rate(entry.max_rate), entry.note))
    }
}

impl Display for TrackedCause {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { id, cause, trend, .. } = self;
        write!(
            formatter,
            "{}: error[{}]: {:.200}\n    cause {id}: {trend}",
            trend.status, cause.kind, cause.message_pattern
        )
    }
}

impl ValueReport {
    fn format_lines(&self) -> String {
        let (statistics, histogram) = (self.format_statistics(), &self.statistics.histogram);
        let mut lines = vec![format!("{}: count {}", self.name, format_count(histogram.count))];
        if histogram.count > 0 {
            lines[0].extend(statistics.iter().map(|(name, value, _)| format!(", {name} {value}")));
            let earlier_values = statistics.map(|(name, _, earlier)| format!("{name} {earlier}"))[1..].join(", ");
            lines.extend(self.baseline.iter().map(|baseline| format!("in {}: {earlier_values}", baseline.campaign)));
            lines.extend(self.describe_comparison());
            lines.push(format!("highest seeds: {}", format_seed_values(&self.highest_seeds, "")));
            lines.push(format!("lowest seeds: {}", format_seed_values(&self.lowest_seeds, "")));
        }
        if histogram.non_finite_count > 0 {
            lines.push(format!("warning: {} further values were infinite or NaN", histogram.non_finite_count));
        }
        lines.join("\n    ")
    }
}

impl Display for FailureGroup {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (cause, seed_count) = (&self.cause, format_seed_count(self.seed_count));
        let mut lines = vec![format!("{seed_count}: error[{}]: {:.200}", cause.kind, cause.message_pattern)];
        lines.extend(cause.format_location().map(|location| format!("--> {location}")));
        lines.push(format!("{} cause {}: {}", self.trend.status, self.id, self.trend));
        lines.extend(self.describe_known_failure());
        if let [quickest, others @ ..] = self.quickest_seeds.as_slice() {
            let (time, event_count) = (format_virtual_time(quickest.end_time_ns), format_count(quickest.event_count));
            lines.push(format!("quickest: seed {} at {time} (event {event_count})", quickest.seed));
            let other_seeds: Vec<_> = others.iter().map(|other| other.seed.to_string()).collect();
            lines.extend((!others.is_empty()).then(|| format!("next: {}", other_seeds.join(", "))));
            lines.push(format!("replay: {}", format_replay_command(&quickest.bundle)));
        }
        lines.extend(self.diagnosis.list_lines());
        formatter.write_str(&escape_control_characters(&lines.join("\n    ")))
    }
}

impl Display for CampaignReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut lines = Vec::from_iter(self.not_run_seeds.iter().take(MAX_LIST_LENGTH).map(ToString::to_string));
        lines.extend(self.verdict_conflicts.iter().take(MAX_LIST_LENGTH).map(|message| format!("MISMATCH {message}")));
        if !self.failure_groups.is_empty() {
            lines.push("\nFailures by cause:".to_owned());
            append_list(&mut lines, self.failure_groups.iter().map(ToString::to_string));
        }
        let absent_causes = self.list_current_absences();
        if !absent_causes.is_empty() {
            lines.push("Causes that did not recur:".to_owned());
            append_list(&mut lines, absent_causes.iter().map(ToString::to_string));
        }
        if !self.values.is_empty() {
            lines.push("Recorded values:".to_owned());
            append_list(&mut lines, self.values.iter().map(ValueReport::format_lines));
        }
        if !self.markers.is_empty() {
            lines.push("Coverage markers:".to_owned());
            let markers = self.markers.iter().map(|marker| match marker.seed_count {
                0 => format!("{}: never reached", marker.name),
                seed_count => format!("{}: {}", marker.name, format_seed_count(seed_count)),
            });
            append_list(&mut lines, markers);
        }
        if !self.missing_files.is_empty() {
            lines.push("Files that hosts looked for and did not find (sim.write_file adds one):".to_owned());
            let files = self.missing_files.iter();
            append_list(&mut lines, files.map(|file| format!("{}: {}", file.path, format_seed_count(file.seed_count))));
        }
        if !self.shard_dependent_seeds.is_empty() {
            lines
                .push("Seeds with another trace hash on one shard, as when a program depends on addresses:".to_owned());
            append_list(&mut lines, self.shard_dependent_seeds.iter().map(|seed| format!("seed {seed}")));
        }
        if let Some(shards) = &self.shards {
            lines.push(format!("Shards of the slowest seed, {}:", shards.seed));
            lines.extend(shards.format_rows().into_iter().map(|(label, value)| format!("  {label}: {value}")));
        }
        let [passed_count, failed_count] = [self.passed_count, self.failed_count].map(format_count);
        lines.push(format!("{}: {passed_count} passed, {failed_count} failed", self.test));
        if self.tolerated_count > 0 {
            lines.push(format!("  {} tolerated by --known-failures", format_seed_count(self.tolerated_count)));
        }
        if let Some(wall_seconds) = &self.wall_seconds {
            let statistics = wall_seconds.format_statistics().map(|(name, value)| format!("{name} {value}"));
            lines.push(format!("  run time: {}", statistics.join(", ")));
            lines.push(format!("  slowest seeds: {}", format_seed_values(&self.slowest_seeds, "s")));
            lines.push(format!("  {} compared with a second run", format_seed_count(self.verified_count)));
        }
        if !self.unusual_seeds.is_empty() {
            let (median, seeds) = (self.median_delivery_count, format_seed_values(&self.unusual_seeds, ""));
            lines.push(format!("  unusual traffic: the median pass has {median} deliveries, unlike seeds {seeds}"));
        }
        if let Some(faults) = &self.faults {
            lines.extend(faults.format_rows().into_iter().map(|(label, value)| format!("  {label}: {value}")));
        }
        if self.unfired_fault_count > 0 {
            let [unfired_count, fault_count] = [self.unfired_fault_count, self.fault_count].map(format_count);
            lines.push(format!("  {unfired_count} of {fault_count} faults never fired"));
        }
        for layer in &self.missing_guard_layers {
            lines.push(format!("  warning: runs lacked a layer of the guard: {layer}"));
        }
        lines.extend(self.suggest_shards().map(|advice| format!("  help: {advice}")));
        if self.not_run_count > 0 {
            let seed_count = format_seed_count(self.not_run_count);
            lines.push(format!(
                "  incomplete: {seed_count} not run; to resume, repeat the command without --fresh or --max-failures"
            ));
        }
        writeln!(formatter, "{}", escape_control_characters(&lines.join("\n")))
    }
}

fn append_list(lines: &mut Vec<String>, items: impl ExactSizeIterator<Item = String>) {
    let omitted_count = items.len().saturating_sub(MAX_LIST_LENGTH);
    lines.extend(items.take(MAX_LIST_LENGTH).map(|item| format!("  {item}")));
    if omitted_count > 0 {
        lines.push(format!("  {} more; --report FILE lists all", format_count(omitted_count as u64)));
    }
}
