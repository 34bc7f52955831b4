//! The totals of each campaign, and the columns of `campaigns` that repeat the scheduler's state for readers.

use super::sql::encode_text;
use super::{Ledger, WriteTransaction};
use crate::{CampaignError, CampaignId};
use itertools::Itertools;
use relaysim_format::{Expectations, Verdict};
use relaysim_report::CampaignSummary;
use relaysim_scheduler::{AcceptedBatch, CampaignState, SeedSet, decode_record, encode_record};
use serde::{Deserialize, Serialize};
use sqlx::AssertSqlSafe;

/// A row of `campaign_totals`, or an addition to one.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct CampaignTotals {
    pub passes: CampaignSummary,
    /// Those of the failures. `passes` has its own.
    pub expectations: Expectations,
}

impl CampaignTotals {
    pub fn add_verdict(&mut self, verdict: &Verdict) {
        match verdict.outcome.failure {
            Some(_) => self.expectations.add_run(&verdict.outcome.expectations),
            None => _ = self.passes.add_verdict(verdict),
        }
    }
}

impl Ledger {
    /// Returns the totals of the campaign's passes.
    pub async fn read_pass_totals(&self, id: CampaignId) -> Result<CampaignSummary, CampaignError> {
        let query = sqlx::query_scalar::<_, Vec<u8>>("SELECT passes FROM campaign_totals WHERE campaign_id = $1");
        let bytes = query.bind(id.0).fetch_optional(&self.pool).await?;
        Ok(bytes.as_deref().map(decode_record).transpose()?.unwrap_or_default())
    }
}

impl WriteTransaction {
    /// Adds `batches` to the totals of every campaign whose range contains some of their seeds.
    pub(super) fn add_to_totals(&mut self, batches: &[AcceptedBatch]) {
        let scheduler = &self.cache.as_ref().expect("the transaction has loaded the scheduler").scheduler;
        for AcceptedBatch { result_set_id, batch } in batches {
            let result_set = scheduler.get_result_set(*result_set_id).filter(|result_set| !result_set.is_canary());
            let bounds = batch.list_seeds().get_bounds().expect("an accepted batch has a verdict");
            for (id, campaign) in result_set.iter().flat_map(|result_set| result_set.list_campaigns()) {
                let seeds = SeedSet::from(campaign.options.seeds);
                if !seeds.overlaps(&bounds) {
                    continue;
                }
                let totals = self.added_totals.entry(id).or_default();
                if seeds.contains(*bounds.start()) && seeds.contains(*bounds.end()) {
                    totals.passes.merge(&batch.pass_totals);
                    batch.failures.iter().for_each(|verdict| totals.add_verdict(verdict));
                } else {
                    // Clients report passes that cannot be decoded, because the totals then lack them.
                    let verdicts = batch.decode_verdicts().unwrap_or_default().into_iter();
                    verdicts
                        .filter(|verdict| seeds.contains(verdict.seed))
                        .for_each(|verdict| totals.add_verdict(&verdict));
                }
            }
        }
    }

    pub(super) async fn save_totals(&mut self) -> Result<(), CampaignError> {
        let mut totals = std::mem::take(&mut self.added_totals);
        if totals.is_empty() {
            return Ok(());
        }
        let sql = format!(
            "SELECT campaign_id, expectations, passes FROM campaign_totals WHERE campaign_id {}",
            self.dialect.id_membership_test
        );
        let query = sqlx::query_as::<_, (i64, String, Vec<u8>)>(AssertSqlSafe(sql));
        let ids = serde_json::to_string(&totals.keys().collect_vec())?;
        for (id, expectations, passes) in query.bind(ids).fetch_all(&mut *self.connection).await? {
            // Clients report damaged totals, which stay as they are.
            match serde_json::from_str(&expectations).ok().zip(decode_record::<CampaignSummary>(&passes).ok()) {
                Some((expectations, mut passes)) => {
                    let added = totals.get_mut(&CampaignId(id)).expect("the query selects these campaigns");
                    added.expectations.add_run(&expectations);
                    passes.merge(&added.passes);
                    added.passes = passes;
                }
                None => _ = totals.remove(&CampaignId(id)),
            }
        }
        self.replace_totals(totals.into_iter().collect()).await
    }

    pub(super) async fn replace_totals(
        &mut self,
        totals: Vec<(CampaignId, CampaignTotals)>,
    ) -> Result<(), CampaignError> {
        self.upsert_rows("campaign_totals", "campaign_id, expectations, passes", 1, &totals, |query, (id, totals)| {
            let mut expectations = totals.expectations.clone();
            expectations.add_run(totals.passes.expectations());
            Ok(query.bind(id.0).bind(serde_json::to_string(&expectations)?).bind(encode_record(&totals.passes)))
        })
        .await
    }

    pub(super) async fn save_campaign_states(&mut self) -> Result<(), CampaignError> {
        let (mut queries, scheduler) = (Vec::new(), &self.cache.as_ref().expect("the scheduler is loaded").scheduler);
        for (_, result_set) in scheduler.list_changed_result_sets().filter(|(_, result_set)| !result_set.is_canary()) {
            for (id, campaign) in result_set.list_changed_campaigns() {
                let is_active = campaign.state == CampaignState::Active;
                let query = sqlx::query(
                    "UPDATE campaigns SET state = $2, stop_reason = $3, passed_count = $4, failed_count = $5,
                         tolerated_count = $6, reopened_count = $7, canary_bundle_key = $8, command_id = $9,
                         stopped_at_ms = CASE WHEN $2 = 'active' THEN stopped_at_ms ELSE COALESCE(stopped_at_ms, $10) END
                     WHERE id = $1",
                );
                let query = query
                    .bind(id.0)
                    .bind(campaign.state.to_string())
                    .bind(campaign.stop_reason.as_deref().map(encode_text));
                let reopened_count = if is_active { 0 } else { result_set.count_reopened_seeds(id) };
                let counts =
                    [campaign.passed_count, campaign.failed_count, campaign.count_tolerated_failures(), reopened_count];
                let query = counts.into_iter().fold(query, |query, count| query.bind(count as i64));
                queries.push(
                    query.bind(campaign.canary_bundle_key.clone()).bind(campaign.options.command_id).bind(self.now_ms),
                );
            }
        }
        for query in queries {
            query.execute(&mut *self.connection).await?;
        }
        Ok(())
    }
}
