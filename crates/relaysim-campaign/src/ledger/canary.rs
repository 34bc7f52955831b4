//! The seed that must fail. It is a hidden campaign of a test that every build contains, so it takes the same path as
//! any failure: lease, execution, rerun, bundle and verdict. Its result set and its campaign have the negated ID of
//! the campaign that waits for it.

use super::{Ledger, WriteTransaction};
use crate::{CampaignError, CampaignId, CampaignKey, CampaignSpec, ResultSetId};
use relaysim_format::protocol::CANARY_TEST_NAME;
use relaysim_scheduler::{Campaign, CampaignOptions, CampaignState, ResultSet, ResultSetOptions, SeedSet};

impl Ledger {
    /// Runs the canary of `campaign` again, because its bundle is lost or damaged.
    pub async fn restart_canary(&self, campaign: &CampaignKey) -> Result<(), CampaignError> {
        let mut transaction = self.begin_scheduler_write().await?;
        if transaction.activate_result_set(campaign.result_set_id).await? {
            transaction.get_scheduler().forget_canary(campaign.result_set_id, campaign.id);
            transaction.start_canary(campaign.result_set_id, campaign.id).await?;
        }
        transaction.commit().await
    }
}

impl WriteTransaction {
    /// Starts or resumes the canary of the campaign `id`, if that is active and unconfirmed.
    pub(super) async fn start_canary(&mut self, set_id: ResultSetId, id: CampaignId) -> Result<(), CampaignError> {
        let Some(result_set) = self.get_scheduler().get_result_set(set_id) else { return Ok(()) };
        let is_unconfirmed =
            |parent: &&Campaign| parent.state == CampaignState::Active && parent.canary_bundle_key.is_none();
        let Some(parent) = result_set.get_campaign(id).filter(is_unconfirmed) else { return Ok(()) };
        let (canary_set_id, canary_id) = (ResultSetId(-id.0), CampaignId(-id.0));
        let campaign = Campaign::new(CampaignOptions {
            command_id: parent.options.command_id,
            priority: parent.options.priority,
            canary_of: Some((set_id, id)),
            ..CampaignOptions::new(canary_id, "0".parse().expect("0 is a seed"))
        });
        let spec = CampaignSpec::new(result_set.options().build_id, CANARY_TEST_NAME.into());
        let options = ResultSetOptions {
            spec_digest: spec.compute_digest(),
            shard_count: 1,
            run_timeout: None,
            ..result_set.options().clone()
        };
        if self.get_scheduler().get_result_set(canary_set_id).is_none() {
            self.insert_result_set(
                canary_set_id,
                &spec,
                options.verification_rate.map_or(0, |rate| rate.parts_per_million),
                [true; 2],
            )
            .await?;
            // An earlier, unexpected verdict must not stay beside the new one.
            sqlx::query("DELETE FROM batches WHERE result_set_id = $1")
                .bind(-id.0)
                .execute(&mut *self.connection)
                .await?;
            self.get_scheduler().insert_result_set(canary_set_id, ResultSet::new(options.clone(), SeedSet::default()));
        }
        self.get_scheduler().start_campaign(canary_set_id, options, canary_id, campaign);
        Ok(())
    }
}
