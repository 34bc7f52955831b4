//! Decides which changes of a recorded value a report states.

use super::{CampaignReport, ValueBaseline, ValueReport, ValueStatistics};
use crate::variation::{MIN_SEED_COUNT, SIGNIFICANCE_LEVEL, STATISTICS, SeedVariation};
use crate::{CampaignReference, TestHistory};
use std::collections::BTreeMap;

impl CampaignReport {
    /// Sets the baseline of each value to the last campaign in `history` with the configuration of `campaign`.
    pub(super) fn compare_values(&mut self, history: &TestHistory, campaign: &CampaignReference) {
        let level = SIGNIFICANCE_LEVEL / (STATISTICS.len() * self.values.len()) as f64;
        let digest = &campaign.configuration_digest;
        let variations = history.variations.get(digest).map(|earlier| [earlier, &self.seed_variation]);
        for value in &mut self.values {
            let mut candidates = history.values.iter().filter_map(|(campaign, values)| {
                Some((campaign, values.get(&value.name).filter(|distribution| distribution.count > 0)?))
            });
            let has_candidate = candidates.clone().next().is_some();
            let Some((campaign, distribution)) = candidates.find(|(other, _)| other.configuration_digest == *digest)
            else {
                let reason = "the earlier campaigns had other parameters, another schedule or another shard count";
                (value.baseline, value.incomparable_reason) = (None, has_candidate.then(|| reason.into()));
                continue;
            };
            let statistics = ValueStatistics::from(distribution.clone());
            let result = find_changes(value, &statistics, variations, self.context.schedule.is_some(), level);
            value.incomparable_reason = result.clone().err();
            value.baseline =
                Some(ValueBaseline { campaign: campaign.clone(), statistics, changes: result.unwrap_or_default() });
        }
    }
}

/// Returns the difference of each statistic that has changed beyond chance, or why `value` cannot be compared.
fn find_changes(
    value: &ValueReport,
    earlier: &ValueStatistics,
    variations: Option<[&SeedVariation; 2]>,
    has_fixed_schedule: bool,
    significance_level: f64,
) -> Result<BTreeMap<&'static str, f64>, String> {
    const MISSING_VARIATION: &str = "the totals of an earlier release lack the variation between seeds";
    if value.statistics.count == 0 {
        return Ok(BTreeMap::new());
    }
    let [earlier_seeds, seeds] = variations.ok_or(MISSING_VARIATION)?;
    let earlier_variation = earlier_seeds.find_value(&value.name, &earlier.histogram).ok_or(MISSING_VARIATION)?;
    let variation = seeds.find_value(&value.name, &value.statistics.histogram).ok_or(MISSING_VARIATION)?;
    if variation.count_seeds().min(earlier_variation.count_seeds()) < MIN_SEED_COUNT {
        return Err(format!("each campaign needs {MIN_SEED_COUNT} seeds with this value"));
    }
    if !has_fixed_schedule && let Some(difference) = seeds.faults.describe_difference(&earlier_seeds.faults) {
        return Err(format!("the campaigns drew other faults ({difference})"));
    }
    let changes = STATISTICS.into_iter().filter_map(|(name, percent)| {
        let [old, new] = [earlier, &value.statistics].map(|statistics| {
            percent.map_or(statistics.mean, |percent| statistics.histogram.compute_percentile(percent))
        });
        let has_changed = match percent {
            None => variation.has_other_mean(earlier_variation, significance_level),
            Some(percent) => variation.has_other_percentile(earlier_variation, percent, significance_level),
        };
        has_changed.then_some((name, new - old))
    });
    Ok(changes.collect())
}
