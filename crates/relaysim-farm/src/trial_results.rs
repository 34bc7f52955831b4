//! A client's stream of the results of one list of trials.

use crate::FarmClient;
use relaysim_campaign::{CampaignError, CampaignKey, CampaignSpec, VerdictAudit, VerdictCursor, VerdictSelection};
use relaysim_format::{Bundle, FailureCause};

/// How one trial ended.
#[derive(Clone, Debug, PartialEq)]
pub struct TrialResult {
    /// Its index in the list.
    pub index: usize,
    /// `None` if it passed, reached its cutoff, or has an input that the test rejects.
    pub failure: Option<FailureCause>,
    /// The key of the failure's bundle. No second execution has confirmed that.
    pub bundle_key: Option<String>,
}

/// A submitted list of trials. It continues on the farm until it ends or is cancelled.
pub struct TrialResults {
    client: FarmClient,
    campaign: CampaignKey,
    cursor: VerdictCursor,
    audit: VerdictAudit,
    remaining_count: usize,
}

impl TrialResults {
    pub(crate) fn new(client: FarmClient, spec: &CampaignSpec, campaign: CampaignKey) -> Self {
        let (audit, remaining_count) = (VerdictAudit::new(spec, campaign.seeds), campaign.seeds.count_seeds() as usize);
        Self { client, campaign, cursor: VerdictCursor::default(), audit, remaining_count }
    }

    /// Waits for further results, in the order of their commits. Returns `None` once each trial has had one.
    pub async fn receive_results(&mut self) -> Result<Option<Vec<TrialResult>>, CampaignError> {
        while self.remaining_count > 0 {
            let page = self.client.read_verdicts(self.campaign.id, VerdictSelection::All, self.cursor).await?;
            self.audit.check_identity(&page.progress)?;
            self.audit.add_verdicts(&page.verdicts)?;
            (self.cursor, self.remaining_count) = (page.cursor, self.remaining_count - page.verdicts.len());
            if page.is_last {
                let status = self.client.read_status(self.campaign.id).await?;
                let cause = status.abandoned_seeds.into_iter().next().map(|abandoned| abandoned.last_error);
                let cause = cause.or(status.progress.stop_reason).unwrap_or("a prune has deleted them".into());
                return Err(CampaignError::Unavailable(format!(
                    "{} trials have no result: {cause}",
                    self.remaining_count
                )));
            }
            let results = Vec::from_iter(page.verdicts.into_iter().map(|verdict| TrialResult {
                index: verdict.seed as usize,
                failure: verdict.outcome.failure,
                bundle_key: verdict.bundle_key,
            }));
            if !results.is_empty() {
                return Ok(Some(results));
            }
        }
        Ok(None)
    }

    /// Downloads the bundle of `result`, if that is a failure.
    pub async fn load_bundle(&self, result: &TrialResult) -> Result<Option<Bundle>, CampaignError> {
        let Some(key) = &result.bundle_key else { return Ok(None) };
        let bytes = self.client.load_bundle(key).await?;
        Bundle::decode(&bytes).map(Some).map_err(|error| CampaignError::DamagedObject(format!("{key}: {error}")))
    }

    /// Stops the trials that have no result yet.
    pub async fn cancel_trials(self) -> Result<(), CampaignError> {
        if self.remaining_count > 0 {
            self.client.cancel_campaign(self.campaign.id).await?;
        }
        Ok(())
    }
}
