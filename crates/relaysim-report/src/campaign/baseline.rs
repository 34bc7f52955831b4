//! The history that a JSON report contains.

use crate::{CampaignContext, CampaignRecord, CauseTrend, TestHistory, TrackedCause};
use crate::{CampaignReport, CauseKey, SeedVariation};
use relaysim_format::{BuildId, Distribution};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;

/// An earlier JSON report.
#[derive(Clone, Debug, Deserialize)]
pub struct Baseline {
    campaigns: Vec<BaselineCampaign>,
    #[serde(default)]
    retained_campaigns: Vec<BaselineCampaign>,
}

/// The last campaign of one test in a [`Baseline`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BaselineCampaign {
    test: String,
    build_id: BuildId,
    #[serde(flatten)]
    context: CampaignContext,
    passed_count: u64,
    failed_count: u64,
    failure_groups: Vec<Group>,
    /// `None` in a report that has no history.
    absent_causes: Option<Vec<TrackedCause>>,
    #[serde(default)]
    values: Vec<Value>,
    /// `None` in a report of 0.1.1.
    seed_variation: Option<SeedVariation>,
    /// `None` in the report of an earlier release.
    earlier_campaigns: Option<TestHistory>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rechecks: Vec<crate::Recheck>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Group {
    #[serde(flatten)]
    cause: CauseKey,
    #[serde(flatten)]
    trend: CauseTrend,
    seed_count: u64,
    quickest_seeds: Vec<Seed>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Seed {
    message: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Value {
    name: String,
    #[serde(rename = "histogram")]
    distribution: Distribution,
}

impl Baseline {
    /// Returns the history before the campaign of `report`. That replaces the baseline's campaign if it repeats it.
    pub fn find_history(&self, report: &CampaignReport) -> Option<TestHistory> {
        let campaign = self.find_campaign(report)?;
        let Some(mut history) = campaign.earlier_campaigns.clone() else { return Some(campaign.restore_history()) };
        let record = campaign.to_record();
        if record.verdict_count > 0 && !campaign.is_repeated_by(report) {
            history.add_campaign(record);
        }
        Some(history)
    }

    /// Returns the campaigns that the next baseline retains: those whose test `reports` lack, or have repeated only in part.
    pub fn list_other_campaigns(&self, reports: &[CampaignReport]) -> Vec<&BaselineCampaign> {
        let larger_campaigns = reports.iter().filter_map(|report| {
            self.find_campaign(report).filter(|campaign| {
                campaign.is_repeated_by(report) && campaign.to_record().verdict_count > report.to_record().verdict_count
            })
        });
        let other_tests =
            self.list_campaigns().filter(|campaign| !reports.iter().any(|report| campaign.has_test_of(report)));
        other_tests.chain(larger_campaigns).collect()
    }

    fn find_campaign(&self, report: &CampaignReport) -> Option<&BaselineCampaign> {
        self.list_campaigns().find(|campaign| campaign.has_test_of(report))
    }

    fn list_campaigns(&self) -> impl Iterator<Item = &BaselineCampaign> {
        self.retained_campaigns.iter().chain(&self.campaigns)
    }
}

impl BaselineCampaign {
    fn has_test_of(&self, report: &CampaignReport) -> bool {
        self.test == report.test && self.context.has_same_target(&report.context)
    }

    fn is_repeated_by(&self, report: &CampaignReport) -> bool {
        report.context.to_reference(report.build_id).contains_campaign(&self.context.to_reference(self.build_id))
    }

    /// Returns one group for each cause. A report of eed4887 has one for each message of a mismatch.
    fn merge_groups(&self) -> Vec<Group> {
        let (mut groups, mut indices) = (Vec::new(), HashMap::new());
        for group in &self.failure_groups {
            // The pattern in a report without a history lacks the root error.
            let Group { cause, quickest_seeds, .. } = group;
            let cause = quickest_seeds.first().map_or(cause.clone(), |seed| cause.clone().with_message(&seed.message));
            let index = *indices.entry(cause.clone()).or_insert_with(|| {
                groups.push(Group { cause, seed_count: 0, ..group.clone() });
                groups.len() - 1
            });
            groups[index].seed_count = groups[index].seed_count.saturating_add(group.seed_count);
        }
        groups
    }

    fn to_record(&self) -> CampaignRecord {
        CampaignRecord {
            campaign: self.context.to_reference(self.build_id),
            passed_count: self.passed_count,
            verdict_count: self.passed_count.saturating_add(self.failed_count),
            causes: self.merge_groups().into_iter().map(|group| (group.cause, group.seed_count)).collect(),
            values: self.values.iter().map(|value| (value.name.clone(), value.distribution.clone())).collect(),
            seed_variation: self.seed_variation.clone(),
            rechecks: self.rechecks.clone(),
        }
    }

    /// Returns the history up to and including this campaign, from the trends of its causes.
    fn restore_history(&self) -> TestHistory {
        let mut history = TestHistory::default();
        history.add_campaign(self.to_record());
        if let Some(absent_causes) = &self.absent_causes {
            for (cause, group) in history.causes.iter_mut().zip(self.merge_groups()) {
                cause.trend = group.trend;
            }
            history.causes.extend_from_slice(absent_causes);
        }
        history
    }
}
