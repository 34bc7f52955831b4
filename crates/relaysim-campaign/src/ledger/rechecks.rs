//! The runs of diagnosed schedules on the builds of other campaigns. Each recheck is one list of trials.

use super::Ledger;
use super::sql::encode_text;
use crate::{
    CampaignError, CampaignId, CampaignProgress, CampaignRequest, CampaignSpec, TrialRequest, VerdictCursor,
    VerdictSelection,
};
use relaysim_report::{CampaignContext, CampaignReference, Diagnosis, DiagnosisState, Recheck};
use relaysim_runner::Trial;
use relaysim_scheduler::BACKGROUND_COMMAND_ID;
use std::num::NonZeroU32;
use std::time::Duration;

/// The rechecks of a campaign have at most this many trials together, and no more than it has seeds.
const MAX_TRIAL_COUNT: u128 = 4000;
const MAX_EARLIER_BUILD_COUNT: usize = 8;
/// The number of a test's earlier campaigns among which those builds are sought.
const MAX_EARLIER_CAMPAIGN_COUNT: i64 = 200;
/// Exceeds the seeds with which the schedule was selected.
const FIRST_SEED: u64 = 1 << 48;

fn count_trials(diagnosis: &Diagnosis) -> Option<u64> {
    Some(diagnosis.findings.as_ref()?.plan_recheck()?.2)
}

/// Returns whether the schedule of `diagnosis` can say something about the other build of `campaign`.
fn is_comparable(diagnosis: &Diagnosis, campaign: &CampaignReference) -> bool {
    diagnosis.subject.campaign.as_ref().is_some_and(|own| {
        own.configuration_digest == campaign.configuration_digest && own.build_id != campaign.build_id
    })
}

impl Ledger {
    /// Runs the schedules of `diagnoses` on the build of a later campaign, within its share and the cheapest first.
    pub(super) async fn recheck_open_causes(
        &self,
        id: CampaignId,
        context: &CampaignContext,
        diagnoses: &[Diagnosis],
    ) -> Result<(), CampaignError> {
        let progress = self.read_progress(id).await?;
        let spec = self.read_spec(progress.campaign.result_set_id).await?;
        let campaign = context.to_reference(spec.build_id);
        let mut diagnoses = Vec::from_iter(diagnoses.iter().filter_map(|diagnosis| {
            let is_earlier = diagnosis.state == DiagnosisState::Complete && diagnosis.get_campaign_id() < Some(id.0);
            Some((count_trials(diagnosis).filter(|_| is_earlier && is_comparable(diagnosis, &campaign))?, diagnosis))
        }));
        diagnoses.sort_by_key(|(trial_count, diagnosis)| (*trial_count, diagnosis.id));
        let mut available_count = progress.campaign.seeds.count_seeds().min(MAX_TRIAL_COUNT);
        for (trial_count, diagnosis) in diagnoses {
            let Some(remaining_count) = available_count.checked_sub(trial_count.into()) else { break };
            available_count = remaining_count;
            self.start_recheck(diagnosis, &progress, &spec, campaign.clone()).await?;
        }
        Ok(())
    }

    /// Runs the schedule of `diagnosis` on the last builds of its test before its own.
    pub(super) async fn recheck_earlier_builds(&self, diagnosis: &Diagnosis) -> Result<(), CampaignError> {
        let Some(campaign_id) = diagnosis.get_campaign_id().filter(|_| count_trials(diagnosis).is_some()) else {
            return Ok(());
        };
        let query = sqlx::query_as(
            "SELECT campaign_id, commit_id FROM history JOIN campaigns ON campaigns.id = campaign_id
             JOIN result_sets ON result_sets.id = result_set_id JOIN builds ON builds.id = build_id
             WHERE history.test = $1 AND history.revision < $2 ORDER BY history.revision DESC LIMIT $3",
        );
        let query = query.bind(encode_text(&diagnosis.subject.test)).bind(campaign_id).bind(MAX_EARLIER_CAMPAIGN_COUNT);
        let (rows, mut build_ids): (Vec<(i64, String)>, _) = (query.fetch_all(&self.pool).await?, Vec::new());
        let own_context = CampaignContext { target: diagnosis.subject.target.clone(), ..Default::default() };
        for (id, commit) in rows {
            let start_recheck = async {
                let progress = self.read_progress(CampaignId(id)).await?;
                let spec = self.read_spec(progress.campaign.result_set_id).await?;
                let context = CampaignContext {
                    campaign_id: Some(id),
                    commit: Some(commit).filter(|commit| !commit.is_empty()),
                    submitted_at: Some(progress.format_submission_time()),
                    ..spec.create_context(progress.campaign.seeds)
                };
                let campaign = context.to_reference(spec.build_id);
                if context.has_same_target(&own_context)
                    && is_comparable(diagnosis, &campaign)
                    && !build_ids.contains(&spec.build_id)
                {
                    self.start_recheck(diagnosis, &progress, &spec, campaign).await?;
                    build_ids.push(spec.build_id);
                }
                Ok(())
            };
            match start_recheck.await {
                // A prune has just deleted the campaign.
                Ok(()) | Err(CampaignError::NotFound(_)) if build_ids.len() < MAX_EARLIER_BUILD_COUNT => {}
                result => return result,
            }
        }
        Ok(())
    }

    async fn start_recheck(
        &self,
        diagnosis: &Diagnosis,
        progress: &CampaignProgress,
        spec: &CampaignSpec,
        campaign: CampaignReference,
    ) -> Result<(), CampaignError> {
        let campaign_id = progress.campaign.id.0;
        let query = sqlx::query("SELECT 1 FROM rechecks WHERE diagnosis_id = $1 AND campaign_id = $2");
        let is_started = query.bind(diagnosis.id).bind(campaign_id).fetch_optional(&self.pool).await?.is_some();
        let plan = diagnosis.findings.as_ref().and_then(|findings| findings.plan_recheck());
        let Some((schedule, diagnosed_rate, trial_count)) = plan.filter(|_| !is_started) else { return Ok(()) };
        // Only a run that ends says whether its faults have fired.
        let trials = Vec::from_iter((FIRST_SEED..FIRST_SEED + trial_count).map(|seed| Trial {
            seed,
            schedule: Some(schedule.clone()),
            branch: None,
            shard_assignment: None,
            saves_pass: false,
            records_fine_buckets: false,
            is_repetition: false,
            cutoff: Duration::from_nanos(u64::MAX),
        }));
        let hang_timeout = Duration::from_millis(progress.hang_timeout_ms);
        let list = TrialRequest::new(spec.clone(), &trials, hang_timeout, NonZeroU32::MIN);
        let is_earlier = Some(campaign_id) < diagnosis.get_campaign_id();
        let command_id = Some(if is_earlier { BACKGROUND_COMMAND_ID } else { progress.command_id as u32 });
        let request = CampaignRequest { command_id, ..list.to_campaign_request()? };
        let key = format!("recheck {} {campaign_id}", diagnosis.id);
        let list_id = self.submit_farm_request(&request, &list.trials, &key).await?.campaign.id;

        let recheck = Recheck {
            trial_count,
            diagnosis_id: diagnosis.id,
            ..Recheck::new(diagnosis.subject.cause.clone(), campaign, diagnosed_rate)
        };
        let mut transaction = self.begin_write().await?;
        let query = sqlx::query("INSERT INTO rechecks VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING");
        let query = query.bind(diagnosis.id).bind(campaign_id).bind(encode_text(&spec.test));
        let query = query.bind(i64::from(is_earlier)).bind(list_id.0).bind(serde_json::to_string(&recheck)?);
        query.execute(&mut *transaction.connection).await?;
        transaction.commit().await
    }

    /// Counts the results of the rechecks whose lists have stopped.
    pub async fn complete_rechecks(&self) -> Result<(), CampaignError> {
        let query = sqlx::query_as::<_, (i64, String)>(
            "SELECT list_id, recheck FROM rechecks LEFT JOIN campaigns ON campaigns.id = list_id
             WHERE list_id IS NOT NULL AND COALESCE(state, '') <> 'active'",
        );
        for (list_id, text) in query.fetch_all(&self.pool).await? {
            let mut recheck = Recheck { is_complete: true, ..serde_json::from_str(&text)? };
            let count_results = async {
                let (list, mut cursor) =
                    (self.read_progress(CampaignId(list_id)).await?.campaign, VerdictCursor::default());
                loop {
                    match &self.read_verdicts(&list, VerdictSelection::All, &mut cursor).await?[..] {
                        [] => return Ok(()),
                        verdicts => verdicts.iter().for_each(|verdict| recheck.add_outcome(&verdict.outcome)),
                    }
                }
            };
            match count_results.await {
                // A result that is lost can have been a failure.
                Err(CampaignError::NotFound(_) | CampaignError::InconsistentLedger(_)) => recheck.pass_count = 0,
                result => result?,
            }
            let mut transaction = self.begin_write().await?;
            let query = sqlx::query("UPDATE rechecks SET list_id = NULL, recheck = $1 WHERE list_id = $2");
            query.bind(serde_json::to_string(&recheck)?).bind(list_id).execute(&mut *transaction.connection).await?;
            transaction.commit().await?;
        }
        Ok(())
    }

    /// Returns the rechecks that the campaigns of `test` have run for earlier diagnoses.
    pub(super) async fn list_later_rechecks(&self, test: &str) -> Result<Vec<Recheck>, CampaignError> {
        let query = sqlx::query_scalar::<_, String>("SELECT recheck FROM rechecks WHERE test = $1 AND is_earlier = 0");
        let texts = query.bind(encode_text(test)).fetch_all(&self.pool).await?;
        Ok(texts.iter().map(|text| serde_json::from_str(text)).collect::<Result<_, _>>()?)
    }

    /// Returns the last rechecks that later campaigns have run for a diagnosis, newest first.
    pub async fn list_recent_rechecks(&self, id: crate::DiagnosisId) -> Result<Vec<Recheck>, CampaignError> {
        let query = sqlx::query_scalar::<_, String>(
            "SELECT recheck FROM rechecks WHERE diagnosis_id = $1 AND is_earlier = 0 ORDER BY campaign_id DESC LIMIT 8",
        );
        let texts = query.bind(id.0).fetch_all(&self.pool).await?;
        Ok(texts.iter().map(|text| serde_json::from_str(text)).collect::<Result<_, _>>()?)
    }

    /// Completes `diagnoses`, which have one test.
    pub(super) async fn add_earlier_builds(&self, diagnoses: &mut [Diagnosis]) -> Result<(), CampaignError> {
        let Some(first) = diagnoses.first() else { return Ok(()) };
        let query = sqlx::query_as::<_, (i64, String)>(
            "SELECT diagnosis_id, recheck FROM rechecks WHERE test = $1 AND is_earlier = 1 ORDER BY campaign_id DESC",
        );
        for (id, text) in query.bind(encode_text(&first.subject.test)).fetch_all(&self.pool).await? {
            if let Some(diagnosis) = diagnoses.iter_mut().find(|diagnosis| diagnosis.id == id) {
                diagnosis.earlier_builds.push(serde_json::from_str(&text)?);
            }
        }
        Ok(())
    }
}
