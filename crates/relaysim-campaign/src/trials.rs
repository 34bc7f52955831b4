//! Requests to run lists of trials.
//!
//! A list is a hidden campaign whose seeds are its indexes, so it has the leases, the share and the batches of any
//! other. It has its own result set, no canary and no entry in the history.

use crate::{CampaignError, CampaignRequest, CampaignSpec, VerificationRate};
use relaysim_runner::Trial;
use relaysim_scheduler::{base64_text, decode_record, encode_record};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;
use std::time::Duration;

/// A compressed [`Trial`]. Its JSON is a Base64 string.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedTrial(#[serde(with = "base64_text")] pub(crate) Vec<u8>);

impl EncodedTrial {
    /// Returns the trial.
    pub fn decode_trial(&self) -> Result<Trial, CampaignError> {
        Ok(decode_record(&self.0)?)
    }
}

/// A request for the results of a list of trials.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrialRequest {
    /// The build, the test, the parameters and the shards of every trial.
    pub spec: CampaignSpec,
    /// In the order in which they start.
    pub trials: Vec<EncodedTrial>,
    /// The CPU time within one poll after which a trial fails with `hang`.
    pub hang_timeout: Duration,
    /// The weight of the list's share of the workers.
    pub priority: NonZeroU32,
}

impl TrialRequest {
    /// The limit on the length of a list, which one transaction stores.
    pub const MAX_TRIAL_COUNT: usize = 100_000;

    /// Encodes `trials`.
    pub fn new(spec: CampaignSpec, trials: &[Trial], hang_timeout: Duration, priority: NonZeroU32) -> Self {
        let trials = trials.iter().map(|trial| EncodedTrial(encode_record(trial))).collect();
        Self { spec, trials, hang_timeout, priority }
    }

    /// Returns the campaign of its indexes.
    pub fn to_campaign_request(&self) -> Result<CampaignRequest, CampaignError> {
        let (count, max_count) = (self.trials.len(), Self::MAX_TRIAL_COUNT);
        let seeds = format!("0..{count}").parse().ok().filter(|_| count <= max_count).ok_or_else(|| {
            CampaignError::InvalidInput(format!("the list has {count} trials, expected 1 to {max_count}"))
        })?;
        let mut hasher = blake3::Hasher::new();
        self.trials.iter().for_each(|trial| _ = hasher.update(&trial.0));
        let digest = hasher.finalize();
        let spec = CampaignSpec { trials_digest: Some(digest.to_string()), ..self.spec.clone() };
        Ok(CampaignRequest {
            command_id: Some(xxhash_rust::xxh3::xxh3_64(digest.as_bytes()) as u32),
            priority: self.priority,
            ..CampaignRequest::for_trials(spec, seeds, self.hang_timeout)
        })
    }
}

impl CampaignRequest {
    /// Creates the request of a hidden campaign, each of whose seeds runs once.
    pub(crate) fn for_trials(spec: CampaignSpec, seeds: crate::SeedRange, hang_timeout: Duration) -> Self {
        Self {
            spec,
            seeds,
            verification_rate: VerificationRate { parts_per_million: 0 },
            is_fresh: true,
            hang_timeout,
            max_failure_count: None,
            known_failures: Default::default(),
            run_timeout: None,
            command_id: None,
            priority: NonZeroU32::MIN,
        }
    }
}
