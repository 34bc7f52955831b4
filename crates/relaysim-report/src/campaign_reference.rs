//! How one campaign is named and compared in the report of another.

use relaysim_format::{BuildId, SeedRange};
use serde::{Deserialize, Serialize};
use std::fmt::{self, Display, Formatter};

/// Identifies a campaign in the report of another. `Display` gives its short commit, or else its build.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the undocumented fields are those of `CampaignContext` and `CampaignReport`")]
pub struct CampaignReference {
    pub campaign_id: Option<i64>,
    pub commit: Option<String>,
    pub build_id: BuildId,
    pub seeds: String,
    pub submitted_at: Option<String>,
    /// Equal for campaigns with equal parameters, schedules and shard counts.
    pub configuration_digest: String,
}

impl CampaignReference {
    /// An old report has no range, and can have had any seed.
    pub(crate) fn count_common_seeds(&self, other: &Self) -> u64 {
        let [Ok(seeds), Ok(other_seeds)] = [self, other].map(|campaign| campaign.seeds.parse::<SeedRange>()) else {
            return u64::MAX;
        };
        let distance = seeds.last().min(other_seeds.last()).checked_sub(seeds.first().max(other_seeds.first()));
        distance.map_or(0, |distance| distance.saturating_add(1))
    }

    /// Returns whether this campaign has every run of `other`, at the same commit.
    pub(crate) fn contains_campaign(&self, other: &Self) -> bool {
        let [Ok(seeds), Ok(other_seeds)] = [self, other].map(|campaign| campaign.seeds.parse::<SeedRange>()) else {
            return false;
        };
        (self.build_id, &self.commit, &self.configuration_digest)
            == (other.build_id, &other.commit, &other.configuration_digest)
            && seeds.first() <= other_seeds.first()
            && seeds.last() >= other_seeds.last()
    }
}

pub(crate) fn describe_comparability(is_comparable: bool) -> &'static str {
    if is_comparable { "" } else { " (other parameters, schedule or shards)" }
}

impl Display for CampaignReference {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match &self.commit {
            Some(commit) if commit.ends_with("-dirty") => write!(formatter, "commit {commit:.12}-dirty"),
            Some(commit) => write!(formatter, "commit {commit:.12}"),
            None => write!(formatter, "build {:.12}", self.build_id),
        }
    }
}
