//! Where the time of a campaign's slowest seed went, or the advice to give its runs several cores.

use super::CampaignReport;
use relaysim_format::{ShardProfile, Verdict};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A run on one shard that takes more wall seconds than this gets the advice.
const MAX_ONE_SHARD_SECONDS: f64 = 60.0;

/// The measurements of one seed's execution with several shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardReport {
    /// The seed.
    pub seed: u64,
    /// The wall time of the execution.
    pub wall_seconds: f64,
    /// Where that time went.
    #[serde(flatten)]
    pub profile: ShardProfile,
}

fn format_share(count: u64, total_count: u64) -> String {
    format!("{:.0}%", 100.0 * count as f64 / total_count.max(1) as f64)
}

impl ShardReport {
    pub(super) fn from_verdict(Verdict { seed, outcome, .. }: &Verdict) -> Option<Self> {
        Some(Self { seed: *seed, wall_seconds: outcome.wall_seconds, profile: *outcome.shard_profile.clone()? })
    }

    pub(super) fn select_slowest(reports: [Option<Self>; 2]) -> Option<Self> {
        let reports = reports.into_iter().flatten();
        reports.max_by(|first, second| {
            first.wall_seconds.total_cmp(&second.wall_seconds).then(second.seed.cmp(&first.seed))
        })
    }

    /// Returns a label and a value per row.
    pub(crate) fn format_rows(&self) -> Vec<(String, String)> {
        let ShardProfile { shards, busiest_hosts, lookahead_ns, lookahead_limit } = &self.profile;
        let event_count = shards.iter().map(|shard| shard.event_count).sum();
        let mut rows = Vec::from_iter(shards.iter().enumerate().map(|(index, shard)| {
            let mut value =
                format!("{} host(s), {} of the events", shard.host_count, format_share(shard.event_count, event_count));
            let times_ns = shard.sampled_phase_ns;
            // A run can end before the first sample.
            if let total_ns @ 1.. = times_ns.iter().sum() {
                let [computing, exchanging, waiting] = times_ns.map(|time_ns| format_share(time_ns, total_ns));
                value += &format!("; computing {computing}, exchanging {exchanging}, waiting {waiting}");
            }
            (format!("shard {index}"), value)
        }));
        let hosts = busiest_hosts.iter().map(|host| {
            format!("{} ({}, shard {})", host.name, format_share(host.event_count, event_count), host.shard)
        });
        rows.extend((!busiest_hosts.is_empty()).then(|| ("busiest hosts".into(), Vec::from_iter(hosts).join(", "))));
        rows.push((
            "lookahead".into(),
            format!("{:?}, limited by {lookahead_limit}", Duration::from_nanos(*lookahead_ns)),
        ));
        rows
    }
}

impl CampaignReport {
    pub(crate) fn suggest_shards(&self) -> Option<String> {
        let slowest =
            self.slowest_seeds.first().filter(|seed| seed.value > MAX_ONE_SHARD_SECONDS && self.shards.is_none())?;
        Some(format!(
            "seed {} took {:.0}s on one core; `--shards 8` divides the hosts of each run among 8",
            slowest.seed, slowest.value
        ))
    }
}
