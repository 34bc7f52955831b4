//! The report of a campaign. Its serialization is the JSON format.

mod baseline;
mod comparison;
mod diagnoses;
mod faults;
mod junit;
mod known_failures;
mod not_run;
mod selection;
mod shards;
mod summary;
mod text;
mod values;

use crate::{format_number, format_rate, format_seed_count};
pub use baseline::{Baseline, BaselineCampaign};
pub use faults::FaultReport;
pub use junit::render_junit_report;
pub use known_failures::{KnownFailure, KnownFailures};
pub use not_run::NotRunSeed;
pub use selection::{SkippedItems, format_test_name};
pub use shards::ShardReport;
pub use summary::CampaignSummary;
pub use values::{SeedValue, ValueBaseline, ValueReport, ValueStatistics};

use crate::campaign_reference::describe_comparability;
use crate::{CampaignContext, CampaignRecord, CauseKey, CauseTrend, SeedVariation, TestHistory, TrackedCause};
use relaysim_format::{BuildId, Distribution};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// The result of one campaign. `Display` gives the terminal format.
#[derive(Clone, Debug, Serialize)]
pub struct CampaignReport {
    /// The name of the test.
    pub test: String,
    /// The build that ran.
    pub build_id: BuildId,
    /// What else determined its runs.
    #[serde(flatten)]
    pub context: CampaignContext,
    /// Its state in the ledger. `None` if the command ended without reading that.
    pub state: Option<String>,
    /// Why it was stopped, rejected, cancelled or aborted.
    pub stop_reason: Option<String>,
    /// The number of seeds that passed.
    pub passed_count: u64,
    /// The number of seeds that failed.
    pub failed_count: u64,
    /// The number of those failures that `--known-failures` tolerates.
    pub tolerated_count: u64,
    /// The number of seeds without a verdict.
    pub not_run_count: u128,
    /// The number of seeds whose hash was compared with a second execution.
    pub verified_count: u64,
    /// The number of faults in all schedules.
    pub fault_count: u64,
    /// The number of those faults that never started.
    pub unfired_fault_count: u64,
    /// The faults that started. `None` if there is none.
    pub faults: Option<FaultReport>,
    /// The guard's layers that at least one run lacked.
    pub missing_guard_layers: Vec<String>,
    /// Wall seconds per execution. `None` if there is no verdict.
    pub wall_seconds: Option<RunTimePercentiles>,
    /// The coverage markers, rarest first.
    pub markers: Vec<MarkerCoverage>,
    /// The files that runs looked for and did not find, most frequent first.
    pub missing_files: Vec<MissingFile>,
    /// The seeds of a sharded campaign that were repeated on one shard, and had another trace hash there.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shard_dependent_seeds: Vec<u64>,
    /// For a sharded campaign: where the time of its slowest seed went.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shards: Option<ShardReport>,
    /// If a seed passed: a message for each trigger whose event no seed had, and one if no declared fault ever fired.
    pub unmet_expectations: Vec<String>,
    /// Whether `unmet_expectations` make an otherwise successful campaign a usage error. If not, they are warnings.
    pub is_vacuous: bool,
    /// The failures by cause: new, returned and ongoing ones, each most frequent first.
    pub failure_groups: Vec<FailureGroup>,
    /// An error for each ID in `--known-failures` that the causes of this campaign have replaced.
    pub replaced_known_failures: Vec<String>,
    /// The seeds that were attempted and have no verdict, those with an unconfirmed failure first.
    pub not_run_seeds: Vec<NotRunSeed>,
    /// A message for each seed that an overlapping campaign executed with another result than its verdict.
    pub verdict_conflicts: Vec<String>,
    /// The causes of earlier campaigns that this one lacks, most recent first.
    pub absent_causes: Vec<TrackedCause>,
    /// The runs of the schedules that earlier campaigns' diagnoses have found. [`Self::apply_history`] uses them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub rechecks: Vec<crate::Recheck>,
    /// The history before this campaign, for its use as a baseline.
    pub earlier_campaigns: TestHistory,
    /// The values of `record_value`, by name.
    pub values: Vec<ValueReport>,
    /// How the values and faults vary between seeds, for its use as a baseline.
    pub seed_variation: SeedVariation,
    /// The seeds with the highest wall seconds.
    pub slowest_seeds: Vec<SeedValue>,
    /// The median number of deliveries of the passing seeds.
    pub median_delivery_count: u64,
    /// The passing seeds whose number of deliveries is furthest from that median, by at least a factor of 3.
    pub unusual_seeds: Vec<SeedValue>,
}

impl CampaignReport {
    /// Returns what later campaigns are compared with.
    pub fn to_record(&self) -> CampaignRecord {
        CampaignRecord {
            campaign: self.context.to_reference(self.build_id),
            passed_count: self.passed_count,
            verdict_count: self.passed_count + self.failed_count,
            causes: self.failure_groups.iter().map(|group| (group.cause.clone(), group.seed_count)).collect(),
            values: self.values.iter().map(|value| (value.name.clone(), value.statistics.histogram.clone())).collect(),
            seed_variation: Some(self.seed_variation.clone()),
            rechecks: self.rechecks.clone(),
        }
    }

    /// Compares the causes and values with those of the earlier campaigns in `history`.
    pub fn apply_history(&mut self, mut history: TestHistory) {
        let record = self.to_record();
        self.earlier_campaigns = history.clone();
        self.compare_values(&history, &record.campaign);
        history.add_campaign(record);
        self.absent_causes = history.causes.split_off(self.failure_groups.len());
        self.failure_groups.iter_mut().zip(history.causes).for_each(|(group, cause)| group.trend = cause.trend);
        self.failure_groups.sort_by_key(|group| group.trend.status);
    }

    /// Returns the absent causes that this campaign resolved, or could have.
    pub(crate) fn list_current_absences(&self) -> Vec<&TrackedCause> {
        let failures = self.not_run_seeds.iter().filter_map(|seed| seed.abandoned.unconfirmed_failure.as_ref());
        let unconfirmed_causes = Vec::from_iter(failures.map(|failure| CauseKey::new(&failure.cause)));
        let has_recurred = |cause| unconfirmed_causes.iter().any(|unconfirmed| unconfirmed.matches_cause(cause));
        self.absent_causes.iter().filter(|absent| absent.trend.is_current() && !has_recurred(&absent.cause)).collect()
    }

    /// Names `campaign`, and says whether it is comparable with this one.
    pub(crate) fn describe_campaign(&self, campaign: &crate::CampaignReference) -> String {
        let is_comparable =
            self.context.to_reference(self.build_id).configuration_digest == campaign.configuration_digest;
        format!("{campaign}{}", describe_comparability(is_comparable))
    }
}

/// The failures with one cause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailureGroup {
    /// See [`CauseKey::compute_id`].
    pub id: String,
    /// Up to 64 of the IDs that 0.1.1 can have given its failures, if they differ from `id`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub predecessor_ids: BTreeSet<String>,
    /// The cause.
    #[serde(flatten)]
    pub cause: CauseKey,
    /// The number of seeds that failed with this cause.
    pub seed_count: u64,
    /// Up to ten seeds, ordered by event count, so the first replays fastest. Never empty.
    pub quickest_seeds: Vec<FailedSeed>,
    /// Every seed, in ascending order.
    pub seeds: BTreeSet<u64>,
    /// Its status and its past.
    #[serde(flatten)]
    pub trend: CauseTrend,
    /// Its entry in `--known-failures`.
    pub known_failure: Option<KnownFailure>,
    /// The number of its seeds that this entry tolerates.
    pub tolerated_count: u64,
    /// Its diagnosis on a farm.
    #[serde(flatten)]
    pub diagnosis: crate::DiagnosisLink,
}

/// One failure of a group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedSeed {
    /// The seed.
    pub seed: u64,
    /// The number of events before the failure.
    pub event_count: u64,
    /// Virtual time of the failure.
    pub end_time_ns: u64,
    /// The message, with its variable parts.
    pub message: String,
    /// The path or URL of the bundle.
    pub bundle: String,
    /// The key of the bundle in the store.
    #[serde(skip)]
    pub bundle_key: String,
}

/// How many seeds reached a coverage marker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MarkerCoverage {
    /// The name of the marker.
    pub name: String,
    /// The number of seeds that reached it.
    pub seed_count: u64,
}

/// A path that is not in the simulated file system of a host that looked for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MissingFile {
    /// The path as the host passed it.
    pub path: String,
    /// The number of seeds in which it was missing at least once.
    pub seed_count: u64,
}

/// The distribution of wall seconds per execution. The percentiles are within 3.2%.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[expect(missing_docs, reason = "each field is named for its statistic")]
pub struct RunTimePercentiles {
    pub mean: f64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl RunTimePercentiles {
    fn from_distribution(distribution: &Distribution) -> Option<Self> {
        let ValueStatistics { count, p50, p90, p99, max, .. } = distribution.clone().into();
        // Rounding to whole nanoseconds removes the error of the sum, which depends on the order of the seeds.
        let mean = (distribution.sum * 1e9).round() / 1e9 / count as f64;
        (count > 0).then_some(Self { mean, p50, p90, p99, max })
    }

    /// Returns the name and the formatted value of each statistic.
    pub fn format_statistics(&self) -> [(&'static str, String); 5] {
        [("mean", self.mean), ("p50", self.p50), ("p90", self.p90), ("p99", self.p99), ("max", self.max)]
            .map(|(name, seconds)| (name, format!("{:.1?}", Duration::try_from_secs_f64(seconds).unwrap_or_default())))
    }
}
