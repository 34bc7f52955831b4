//! The status of one cause from campaign to campaign.

use super::{CampaignRecord, CampaignReference};
use crate::campaign_reference::describe_comparability;
use crate::{Recheck, RecheckResult, format_rate, format_seed_count};
use serde::{Deserialize, Serialize};
use std::fmt::{self, Display, Formatter};

/// A cause is resolved if an unchanged rate would explain its absence with less than this probability.
const SIGNIFICANCE_LEVEL: f64 = 0.05;
const MAX_RATE_COUNT: usize = 30;

/// How a campaign's cause relates to the earlier campaigns of its test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum CauseStatus {
    /// No earlier campaign had it.
    #[default]
    New,
    /// It occurs again after it was resolved.
    Returned,
    /// It occurs again, in a seed or with its diagnosed schedule, and was not resolved.
    Ongoing,
    /// It is absent, and enough seeds, or runs of its diagnosed schedule, have passed to exclude chance.
    Resolved,
    /// It is absent, which can be chance.
    Unresolved,
}

/// How often one campaign had a cause. `Display` gives the percentage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CauseRate {
    /// The campaign.
    #[serde(flatten)]
    pub campaign: CampaignReference,
    /// The number of its seeds that failed with the cause.
    pub seed_count: u64,
    /// The number of its seeds that have a verdict.
    pub verdict_count: u64,
}

/// The status and the past of a cause. `Display` gives one line about its past.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct CauseTrend {
    /// Its status in the last campaign.
    pub status: CauseStatus,
    /// The first campaign that had it.
    pub first_seen: Option<CampaignReference>,
    /// The last campaign that had it.
    pub last_seen: Option<CauseRate>,
    /// The campaign that last made it resolved.
    pub resolved_in: Option<CampaignReference>,
    /// Its rate in each of the last 30 campaigns since `first_seen`, oldest first.
    pub rates: Vec<CauseRate>,
    /// The passes between `last_seen` and the occurrence before it, unless the cause was resolved then.
    pub passed_count_before: u64,
    /// The passes since `last_seen`, of other builds with the same parameters and schedule.
    pub passed_count_since: u64,
    /// While it is absent: the last runs of its diagnosed schedule.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recheck: Option<Box<Recheck>>,
    /// The last recheck that passed on a build with the cause. Passes of that schedule do not resolve the cause.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub false_negative_recheck: Option<Box<Recheck>>,
}

impl CauseTrend {
    pub(super) fn from_occurrence(
        earlier: Option<Self>,
        record: &CampaignRecord,
        seed_count: u64,
        recheck: Option<&Recheck>,
    ) -> Self {
        let (status, passed_count_before) = match &earlier {
            None => (CauseStatus::New, 0),
            Some(earlier) if earlier.status == CauseStatus::Resolved => (CauseStatus::Returned, 0),
            Some(earlier) => (CauseStatus::Ongoing, earlier.passed_count_since),
        };
        let mut trend = Self { status, passed_count_before, passed_count_since: 0, ..earlier.unwrap_or_default() };
        let earlier_recheck = trend.recheck.take();
        trend.first_seen.get_or_insert_with(|| record.campaign.clone());
        trend.add_rate(record, seed_count);
        trend.last_seen = trend.rates.last().cloned();
        earlier_recheck.as_deref().into_iter().chain(recheck).for_each(|recheck| trend.record_false_negative(recheck));
        trend
    }

    pub(super) fn add_absence(&mut self, record: &CampaignRecord, recheck: Option<&Recheck>) {
        let campaign = &record.campaign;
        let has_same_configuration =
            |rate: &CauseRate| rate.campaign.configuration_digest == campaign.configuration_digest;
        // A build that had the cause still has it, and a repetition of the same runs is no further evidence.
        let (mut passed_count, mut has_failed) = (record.passed_count, false);
        for rate in
            self.rates.iter().filter(|rate| has_same_configuration(rate) && rate.campaign.build_id == campaign.build_id)
        {
            let repeated_count =
                if rate.seed_count > 0 { u64::MAX } else { campaign.count_common_seeds(&rate.campaign) };
            passed_count = passed_count.saturating_sub(repeated_count);
            has_failed |= rate.seed_count > 0;
        }
        // A build on which the schedule has failed still has the cause, however many seeds pass.
        let earlier_recheck = self
            .recheck
            .take()
            .filter(|earlier| earlier.campaign.build_id == campaign.build_id || self.status == CauseStatus::Resolved);
        self.recheck = recheck.cloned().map(Box::new).or(earlier_recheck);
        recheck.into_iter().for_each(|recheck| self.record_false_negative(recheck));
        let result = self.recheck.as_deref().map(Recheck::compute_result);
        let is_absence_proven = result == Some(RecheckResult::Absent) && self.find_false_negative().is_none();
        // The other cause then hides it from the campaign's seeds too.
        let is_hidden = self.recheck.as_ref().is_some_and(|recheck| recheck.other_failure_count > 0);
        if !is_hidden && self.last_seen.as_ref().is_some_and(has_same_configuration) {
            self.passed_count_since = self.passed_count_since.saturating_add(passed_count);
        }
        match self.status {
            _ if result == Some(RecheckResult::Present) => {
                (self.status, self.passed_count_since) = (CauseStatus::Ongoing, 0);
            }
            CauseStatus::Resolved => {}
            _ if has_failed => self.status = CauseStatus::Unresolved,
            _ if is_absence_proven || (!is_hidden && self.is_absence_significant()) => {
                (self.status, self.resolved_in) = (CauseStatus::Resolved, Some(campaign.clone()));
            }
            _ => self.status = CauseStatus::Unresolved,
        }
        self.add_rate(record, 0);
    }

    /// Stores `recheck` if it found no cause on a build on which a seed with the same configuration had the cause.
    fn record_false_negative(&mut self, recheck: &Recheck) {
        let has_failed = self.rates.iter().any(|CauseRate { campaign, seed_count, .. }| {
            *seed_count > 0
                && campaign.build_id == recheck.campaign.build_id
                && campaign.configuration_digest == recheck.campaign.configuration_digest
        });
        if has_failed && recheck.compute_result() == RecheckResult::Absent {
            self.false_negative_recheck = Some(Box::new(recheck.clone()));
        }
    }

    /// Returns `false_negative_recheck` if it ran the same schedule as `recheck`.
    fn find_false_negative(&self) -> Option<&Recheck> {
        let diagnosis_id = self.recheck.as_ref()?.diagnosis_id;
        self.false_negative_recheck.as_deref().filter(|recheck| recheck.diagnosis_id == diagnosis_id)
    }

    fn add_rate(&mut self, record: &CampaignRecord, seed_count: u64) {
        self.rates.push(CauseRate {
            campaign: record.campaign.clone(),
            seed_count,
            verdict_count: record.verdict_count,
        });
        self.rates.drain(..self.rates.len().saturating_sub(MAX_RATE_COUNT));
    }

    /// A small campaign can consist of seeds that were chosen because they failed, so the largest one must agree.
    fn is_absence_significant(&self) -> bool {
        let Some(last_seen) = &self.last_seen else { return false };
        let larger_campaigns = self.rates.iter().filter(|rate| {
            rate.seed_count > 0
                && rate.verdict_count > last_seen.verdict_count
                && rate.campaign.configuration_digest == last_seen.campaign.configuration_digest
        });
        self.excludes_chance(last_seen, self.passed_count_before)
            && larger_campaigns.max_by_key(|rate| rate.verdict_count).is_none_or(|rate| self.excludes_chance(rate, 0))
    }

    /// Fisher's exact test: the probability that all failures fall among the earlier seeds, if all seeds are alike.
    fn excludes_chance(&self, rate: &CauseRate, passed_count_before: u64) -> bool {
        let mut probability = 1.0;
        (0..rate.seed_count).any(|index| {
            let earlier_count = rate.verdict_count as f64 + passed_count_before as f64 - index as f64;
            probability *= earlier_count / (earlier_count + self.passed_count_since as f64);
            probability < SIGNIFICANCE_LEVEL
        })
    }

    /// Returns the campaign in which the cause first occurred or last returned, unless it is resolved.
    pub(super) fn find_unresolved_start(&self) -> Option<&CampaignReference> {
        let Some(resolved_in) = &self.resolved_in else { return self.first_seen.as_ref() };
        let mut rates = self.rates.iter().filter(|rate| rate.campaign.campaign_id > resolved_in.campaign_id);
        // It can have returned in a recheck only.
        let rate = rates.find(|rate| rate.seed_count > 0).or(self.rates.last());
        rate.filter(|_| self.status != CauseStatus::Resolved).map(|rate| &rate.campaign)
    }

    /// Returns whether the last campaign resolved this absent cause, or could have.
    pub(crate) fn is_current(&self) -> bool {
        let (Some(last_seen), Some(CauseRate { campaign, .. })) = (&self.last_seen, self.rates.last()) else {
            return false;
        };
        last_seen.campaign.configuration_digest == campaign.configuration_digest
            && (self.status != CauseStatus::Resolved || self.resolved_in.as_ref() == Some(campaign))
    }
}

impl CauseRate {
    pub(crate) fn compute_fraction(&self) -> f64 {
        self.seed_count as f64 / self.verdict_count.max(1) as f64
    }
}

impl Display for CauseRate {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_rate(self.compute_fraction()))
    }
}

impl Display for CauseTrend {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        const MAX_SHOWN_RATE_COUNT: usize = 8;
        let mut parts = Vec::from_iter(self.first_seen.iter().map(|campaign| format!("first seen in {campaign}")));
        if self.status == CauseStatus::Returned {
            parts.extend(self.resolved_in.iter().map(|campaign| format!("absent in {campaign}")));
        }
        if matches!(self.status, CauseStatus::Resolved | CauseStatus::Unresolved) {
            parts.extend(self.last_seen.iter().map(|rate| format!("last in {}", rate.campaign)));
            let suffix = if self.status == CauseStatus::Resolved { "" } else { ", too few to exclude chance" };
            parts.push(format!("{} of other builds passed since{suffix}", format_seed_count(self.passed_count_since)));
        }
        parts.extend(self.recheck.iter().map(ToString::to_string));
        parts.extend(self.find_false_negative().map(|Recheck { campaign, .. }| {
            format!("its passes prove nothing, because it passed in {campaign}, which has the cause")
        }));
        let rates = self.rates[self.rates.len().saturating_sub(MAX_SHOWN_RATE_COUNT)..].iter().map(|rate| {
            let digest = &rate.campaign.configuration_digest;
            let is_comparable = self.rates.last().is_some_and(|last| last.campaign.configuration_digest == *digest);
            format!("{rate}{}", describe_comparability(is_comparable))
        });
        parts.push(format!("rate per campaign: {}", Vec::from_iter(rates).join(", ")));
        formatter.write_str(&parts.join("; "))
    }
}
