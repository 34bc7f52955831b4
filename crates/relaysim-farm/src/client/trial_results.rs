//! A client's stream of the results of one list of trials.

use crate::FarmClient;
use relaysim_campaign::{CampaignError, CampaignKey, CampaignSpec, VerdictAudit, VerdictCursor, VerdictSelection};
use relaysim_format::Verdict;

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
    ///
    /// The `seed` of a result is its index in the list. No second execution has confirmed a failure.
    pub async fn receive_results(&mut self) -> Result<Option<Vec<Verdict>>, CampaignError> {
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
            if !page.verdicts.is_empty() {
                return Ok(Some(page.verdicts));
            }
        }
        Ok(None)
    }

    /// Stops the trials that have no result yet.
    pub async fn cancel_trials(self) -> Result<(), CampaignError> {
        if self.remaining_count > 0 {
            self.client.cancel_campaign(self.campaign.id).await?;
        }
        Ok(())
    }
}
