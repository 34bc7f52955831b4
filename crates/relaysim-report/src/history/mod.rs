//! What the earlier campaigns of a test found.

mod trend;

pub use trend::{CauseRate, CauseStatus, CauseTrend};

use crate::{CampaignReference, CauseKey, DiagnosisLink, Recheck, SeedVariation};
use relaysim_format::{BuildId, Distribution, ShardCount};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, HashSet};

/// Beyond this number, the causes that have been absent longest are forgotten.
const MAX_ABSENT_CAUSE_COUNT: usize = 1000;

/// What a campaign ran, apart from its test and its build.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct CampaignContext {
    /// Its ID in the ledger, as `farm list` shows it.
    pub campaign_id: Option<i64>,
    /// The cargo target of the test, as `PACKAGE/KIND/NAME`.
    pub target: Option<String>,
    /// The git commit of the build.
    pub commit: Option<String>,
    /// The range of seeds.
    pub seeds: String,
    /// The values of `--parameter`.
    pub parameters: BTreeMap<String, String>,
    /// The faults of `--schedule`, as TOML.
    pub schedule: Option<String>,
    /// The value of `--shards`.
    #[serde(skip_serializing_if = "ShardCount::is_one")]
    pub shard_count: ShardCount,
    /// The time of its submission, in RFC 3339 format.
    pub submitted_at: Option<String>,
}

impl CampaignContext {
    /// Returns false if equal names denote different tests in the two campaigns.
    pub fn has_same_target(&self, other: &Self) -> bool {
        self.target.is_none() || other.target.is_none() || self.target == other.target
    }

    /// Returns a digest of its parameters, schedule and shard count.
    pub fn compute_configuration_digest(&self) -> String {
        // Stored records have the digest of one shard without a count.
        crate::cause::compute_short_digest(&match self.shard_count {
            ShardCount::ONE => serde_json::json!([self.parameters, self.schedule]),
            shard_count => serde_json::json!([self.parameters, self.schedule, shard_count]),
        })
    }

    /// Returns what identifies the campaign that ran `build_id` in this context.
    pub fn to_reference(&self, build_id: BuildId) -> CampaignReference {
        let configuration_digest = self.compute_configuration_digest();
        let Self { campaign_id, commit, seeds, submitted_at, .. } = self.clone();
        CampaignReference { campaign_id, commit, build_id, seeds, submitted_at, configuration_digest }
    }
}

/// The part of a campaign's report that later campaigns are compared with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CampaignRecord {
    pub(crate) campaign: CampaignReference,
    pub(crate) passed_count: u64,
    /// The number of verdicts.
    pub verdict_count: u64,
    /// The number of seeds of each cause.
    pub(crate) causes: Vec<(CauseKey, u64)>,
    pub(crate) values: BTreeMap<String, Distribution>,
    /// `None` in a record of 0.1.1.
    pub(crate) seed_variation: Option<SeedVariation>,
    /// The runs of diagnosed schedules on its build. A ledger stores them separately.
    #[serde(skip)]
    pub rechecks: Vec<Recheck>,
}

impl CampaignRecord {
    fn find_recheck(&self, cause: &CauseKey) -> Option<&Recheck> {
        self.rechecks.iter().find(|recheck| recheck.cause.matches_cause(cause))
    }
}

/// A cause that some campaign of a test had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrackedCause {
    /// See [`CauseKey::compute_id`].
    pub id: String,
    /// The cause, with its last location.
    #[serde(flatten)]
    pub cause: CauseKey,
    /// Its status and its past.
    #[serde(flatten)]
    pub trend: CauseTrend,
    /// In the `absent_causes` of a report: its diagnosis on a farm.
    #[serde(flatten)]
    pub diagnosis: DiagnosisLink,
}

/// The state of a test's causes and recorded values after a sequence of campaigns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TestHistory {
    /// Those of the last campaign, in its order, and then the absent ones, most recent first.
    pub(crate) causes: Vec<TrackedCause>,
    /// For each configuration, the last campaign that recorded values, oldest first.
    pub(crate) values: Vec<(CampaignReference, BTreeMap<String, Distribution>)>,
    /// The variation of those campaigns, by configuration digest.
    #[serde(default)]
    pub(crate) variations: BTreeMap<String, SeedVariation>,
}

impl TestHistory {
    /// The number of configurations whose values it keeps.
    pub const MAX_VALUE_SET_COUNT: usize = 8;

    /// Returns whether a campaign after the one with `campaign_id` has resolved `cause`.
    pub fn is_resolved_after(&self, cause: &CauseKey, campaign_id: Option<i64>) -> bool {
        self.causes
            .iter()
            .filter(|other| other.cause.matches_cause(cause))
            .any(|other| other.trend.resolved_in.as_ref().is_some_and(|campaign| campaign.campaign_id > campaign_id))
    }

    /// Returns the campaign since which `cause` has been unresolved, or `None` if it is new or resolved.
    pub fn find_unresolved_start(&self, cause: &CauseKey) -> Option<&CampaignReference> {
        let causes = self.causes.iter().filter(|other| other.cause.matches_cause(cause));
        causes.filter_map(|other| other.trend.find_unresolved_start()).min_by_key(|campaign| campaign.campaign_id)
    }

    /// Returns whether the schedule of a diagnosis has passed on a build on which a seed had its cause.
    pub fn has_false_negative(&self, diagnosis_id: i64) -> bool {
        let mut rechecks = self.causes.iter().filter_map(|cause| cause.trend.false_negative_recheck.as_ref());
        rechecks.any(|recheck| recheck.diagnosis_id == diagnosis_id)
    }

    /// Adds the next campaign.
    pub fn add_campaign(&mut self, record: CampaignRecord) {
        let matches = self.match_causes(&record);
        let earlier_causes = std::mem::take(&mut self.causes);
        let continued_indices = HashSet::<usize>::from_iter(matches.iter().flatten().copied());
        for ((cause, seed_count), earlier_index) in record.causes.iter().zip(matches) {
            let earlier_trend = earlier_index.map(|index| earlier_causes[index].trend.clone());
            let trend = CauseTrend::from_occurrence(earlier_trend, &record, *seed_count, record.find_recheck(cause));
            let (id, diagnosis) = (cause.compute_id(), DiagnosisLink::default());
            self.causes.push(TrackedCause { id, cause: cause.clone(), trend, diagnosis });
        }
        // An earlier release stored one hang or leak as several causes, of which only one has been continued.
        let is_duplicate = |earlier: &CauseKey| {
            record
                .causes
                .iter()
                .any(|(cause, _)| cause.task_digest.or(cause.site_digest).is_some() && cause.matches_cause(earlier))
        };
        let absent_causes = earlier_causes.into_iter().enumerate().filter_map(|(index, earlier)| {
            (!continued_indices.contains(&index) && !is_duplicate(&earlier.cause)).then_some(earlier)
        });
        for mut absent_cause in absent_causes.take(MAX_ABSENT_CAUSE_COUNT) {
            absent_cause.trend.add_absence(&record, record.find_recheck(&absent_cause.cause));
            self.causes.push(absent_cause);
        }
        if !record.values.is_empty() {
            self.values.retain(|(campaign, _)| campaign.configuration_digest != record.campaign.configuration_digest);
            self.variations.remove(&record.campaign.configuration_digest);
            self.variations.extend(
                record.seed_variation.map(|variation| (record.campaign.configuration_digest.clone(), variation)),
            );
            self.values.push((record.campaign, record.values));
            self.values.drain(..self.values.len().saturating_sub(Self::MAX_VALUE_SET_COUNT));
            self.variations
                .retain(|digest, _| self.values.iter().any(|(campaign, _)| campaign.configuration_digest == *digest));
        }
    }

    /// Returns the index in `self.causes` of each cause of `record`. Only the successors of a cause share one.
    fn match_causes(&self, record: &CampaignRecord) -> Vec<Option<usize>> {
        let mut candidates = HashMap::<_, Vec<_>>::new();
        for (earlier_index, TrackedCause { cause, .. }) in self.causes.iter().enumerate() {
            candidates.entry(cause.get_class()).or_default().push((earlier_index, cause));
        }
        let mut pairs = Vec::new();
        for (index, (cause, _)) in record.causes.iter().enumerate() {
            for &(earlier_index, earlier) in candidates.get(&cause.get_class()).into_iter().flatten() {
                pairs.extend(cause.compute_distance(earlier).map(|distance| (distance, index, earlier_index)));
            }
        }
        pairs.sort_unstable();
        let (mut matches, mut is_matched) = (vec![None; record.causes.len()], vec![false; self.causes.len()]);
        for (_, index, earlier_index) in pairs {
            let is_successor = || record.causes[index].0.is_successor_of(&self.causes[earlier_index].cause);
            if matches[index].is_none() && (!is_matched[earlier_index] || is_successor()) {
                (matches[index], is_matched[earlier_index]) = (Some(earlier_index), true);
            }
        }
        matches
    }
}
