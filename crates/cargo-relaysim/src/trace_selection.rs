//! The options that select hosts and a time window of a recorded run.

use crate::duration::parse_nanoseconds;
use anyhow::{Result, anyhow, ensure};
use relaysim_format::{HostId, TraceNames, match_host_pattern, normalize_name};
use relaysim_runner::format_virtual_time;
use std::collections::BTreeMap;
use std::ops::Range;

const MAX_LISTED_HOST_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct HostArguments {
    /// Only these hosts: comma-separated names or patterns with * and ?, where a leading ! excludes; can be repeated
    #[arg(long = "host", value_name = "NAME")]
    host_patterns: Vec<String>,
}

#[derive(clap::Args)]
pub struct SelectionArguments {
    #[command(flatten)]
    pub hosts: HostArguments,
    /// Start at this virtual time, such as 212.4s
    #[arg(long = "since", value_name = "TIME", value_parser = parse_nanoseconds)]
    since_ns: Option<u64>,
    /// End at this virtual time, inclusive
    #[arg(long = "until", value_name = "TIME", value_parser = parse_nanoseconds)]
    until_ns: Option<u64>,
    /// Start this long before the end of the run, or before --until
    #[arg(long = "last", value_name = "DURATION", value_parser = parse_nanoseconds, conflicts_with = "since_ns")]
    last_ns: Option<u64>,
}

impl SelectionArguments {
    /// Returns the window in a run that ends at `end_time_ns`.
    pub fn resolve_times(&self, end_time_ns: u64) -> Result<Range<u64>> {
        let until_ns = self.until_ns.unwrap_or(u64::MAX).min(end_time_ns);
        let since_ns = self.since_ns.or(self.last_ns.map(|last_ns| until_ns.saturating_sub(last_ns))).unwrap_or(0);
        let [since, until] = [since_ns, until_ns].map(format_virtual_time);
        let limit = if until_ns == end_time_ns { "the end of the run at" } else { "--until" };
        ensure!(since_ns <= until_ns, "--since {since} is after {limit} {until}");
        Ok(since_ns..until_ns.saturating_add(1))
    }
}

impl HostArguments {
    /// Returns the selected hosts, or an empty list without `--host`.
    pub fn resolve_hosts(&self, names: &TraceNames) -> Result<Vec<HostId>> {
        let index =
            BTreeMap::from_iter(names.hosts.iter().zip(0..).map(|(name, id)| (normalize_name(name), HostId(id))));
        let mut hosts = Vec::new();
        for pattern in &self.host_patterns {
            hosts.extend(match_host_pattern(&index, pattern).map_err(|term| {
                anyhow!(
                    "--host {term:?} matches none of the run's {} hosts, which begin with {:?}",
                    names.hosts.len(),
                    &names.hosts[..names.hosts.len().min(MAX_LISTED_HOST_COUNT)],
                )
            })?);
        }
        Ok(hosts)
    }
}
