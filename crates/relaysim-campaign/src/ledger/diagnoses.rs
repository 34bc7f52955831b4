//! The diagnoses of causes and of uploaded failures. Each operation can be repeated, also by another coordinator.

use super::sql::{encode_text, get_json};
use super::{Ledger, SubmissionResponse, WriteTransaction};
use crate::{
    CampaignError, CampaignId, CampaignProgress, CampaignRequest, CampaignSpec, DiagnosisId, DiagnosisUpdate,
    TrialRequest,
};
use relaysim_format::RunRequest;
use relaysim_report::{Diagnosis, DiagnosisState, DiagnosisSubject, Explanation};
use relaysim_runner::format_failure_key;
use relaysim_scheduler::{BACKGROUND_COMMAND_ID, decode_record, encode_record};
use sqlx::{AssertSqlSafe, Row};
use std::num::NonZeroU32;

/// The number of a test's newest diagnoses that its reports link to, and that its campaigns recheck.
const MAX_LISTED_DIAGNOSIS_COUNT: usize = 500;
/// A prune keeps the diagnosis of an open cause until its test has had no campaign for this time.
const MAX_TEST_IDLE_TIME_MS: i64 = 90 * 24 * 3_600_000;
/// Selects the result sets of the lists and jobs that a diagnosis or a recheck still reads.
pub(super) const NEEDED_LISTS_QUERY: &str = "SELECT result_set_id FROM campaigns
    WHERE id IN (SELECT list_id FROM rechecks WHERE list_id IS NOT NULL)
    OR command_id = 0 AND id >= (SELECT MIN(job_id) FROM diagnoses JOIN campaigns AS job ON job.id = job_id WHERE job.state = 'active')";
const _: () = assert!(BACKGROUND_COMMAND_ID == 0, "NEEDED_LISTS_QUERY has this value");

impl Ledger {
    /// The limit on the diagnoses of one campaign.
    pub const MAX_DIAGNOSIS_COUNT: usize = 20;

    /// Makes the coordinators diagnose the causes of a campaign that have no diagnosis, and retry the failed ones.
    /// It also runs the schedules of the test's open causes on the campaign's build.
    pub async fn request_diagnoses(&self, id: CampaignId) -> Result<(), CampaignError> {
        let history = self.read_history(id).await?;
        let (closed_diagnoses, open_diagnoses): (Vec<_>, Vec<_>) =
            history.diagnoses.into_iter().filter(|diagnosis| diagnosis.is_open).partition(|diagnosis| {
                history.earlier_campaigns.is_resolved_after(&diagnosis.subject.cause, diagnosis.get_campaign_id())
                    || history.earlier_campaigns.has_false_negative(diagnosis.id)
            });
        // The rechecks decide which causes need a new diagnosis, so they precede the request.
        self.recheck_open_causes(id, &history.context, &open_diagnoses).await?;
        let mut transaction = self.begin_write().await?;
        for diagnosis in closed_diagnoses {
            let query = sqlx::query("UPDATE diagnoses SET is_open = 0 WHERE id = $1").bind(diagnosis.id);
            query.execute(&mut *transaction.connection).await?;
        }
        let query = sqlx::query(
            "INSERT INTO diagnosis_requests VALUES ($1, $2) ON CONFLICT (campaign_id) DO UPDATE SET revision = $2",
        );
        query.bind(id.0).bind(transaction.revision).execute(&mut *transaction.connection).await?;
        transaction.reset_failed_diagnoses(id.0, "").await?;
        transaction.commit().await
    }

    /// Returns the campaigns whose failures are still examined, each with the revision of its last request.
    pub async fn list_diagnosis_requests(&self) -> Result<Vec<(CampaignId, i64)>, CampaignError> {
        let rows = sqlx::query_as("SELECT campaign_id, revision FROM diagnosis_requests").fetch_all(&self.pool).await?;
        Ok(rows.into_iter().map(|(id, revision)| (CampaignId(id), revision)).collect())
    }

    /// Ends the examination of a campaign, unless it has a later request than that with `revision`.
    pub async fn finish_diagnosis_request(&self, id: CampaignId, revision: i64) -> Result<(), CampaignError> {
        let mut transaction = self.begin_write().await?;
        let query = sqlx::query("DELETE FROM diagnosis_requests WHERE campaign_id = $1 AND revision = $2");
        query.bind(id.0).bind(revision).execute(&mut *transaction.connection).await?;
        transaction.commit().await
    }

    /// Returns the diagnosis of the failure with the bundle `bytes`, or `None` if its campaign has too many.
    /// It starts once the caller has saved `bytes` under the returned key, and has called [`Self::start_diagnosis`].
    /// There is no key if that has happened already.
    pub async fn create_diagnosis(
        &self,
        subject: &DiagnosisSubject,
        bytes: &[u8],
    ) -> Result<Option<(DiagnosisId, Option<String>)>, CampaignError> {
        let campaign_id = subject.campaign.as_ref().and_then(|campaign| campaign.campaign_id).unwrap_or(0);
        let name = if campaign_id == 0 { blake3::hash(bytes).to_string() } else { subject.cause.compute_id() };
        let mut transaction = self.begin_write().await?;
        super::retention::query_build_prefix(&mut transaction.connection, subject.build_id).await?;
        if campaign_id == 0 {
            transaction.reset_failed_diagnoses(0, &name).await?;
        }
        let query = sqlx::query_as(
            "SELECT id, job_id, name FROM diagnoses WHERE campaign_id = $1 AND (campaign_id <> 0 OR name = $2)",
        );
        let rows: Vec<(i64, Option<i64>, String)> =
            query.bind(campaign_id).bind(&name).fetch_all(&mut *transaction.connection).await?;
        let (id, job_id) = match rows.iter().find(|row| row.2 == name) {
            Some(&(id, job_id, _)) => (DiagnosisId(id), job_id),
            None if rows.len() >= Self::MAX_DIAGNOSIS_COUNT => return transaction.commit().await.map(|()| None),
            None => (DiagnosisId(transaction.revision), None),
        };
        let key = format_failure_key(&id.format_prefix(), &subject.test, subject.seed, bytes);
        // Another coordinator can have selected another seed. `start_diagnosis` decides which one counts.
        let query = sqlx::query(
            "INSERT INTO diagnoses (id, campaign_id, name, test, build_id, requested_at_ms, subject, original_key)
             VALUES ($1, $2, $3, $4, $5, $6, $7, $8) ON CONFLICT (id) DO UPDATE SET requested_at_ms = $6",
        );
        let query = query.bind(id.0).bind(campaign_id).bind(&name).bind(encode_text(&subject.test));
        let query = query.bind(subject.build_id.to_string()).bind(transaction.now_ms);
        query.bind(serde_json::to_string(subject)?).bind(&key).execute(&mut *transaction.connection).await?;
        transaction.commit().await?;
        Ok(Some((id, job_id.is_none().then_some(key))))
    }

    /// Starts the job of a diagnosis unless it has one. The bundle of `subject` is durable under `original_key`.
    pub async fn start_diagnosis(
        &self,
        id: DiagnosisId,
        subject: &DiagnosisSubject,
        original_key: &str,
        spec: CampaignSpec,
    ) -> Result<(), CampaignError> {
        let mut transaction = self.begin_scheduler_write().await?;
        let query = sqlx::query(
            "UPDATE diagnoses SET job_id = $1, subject = $2, original_key = $3 WHERE id = $4 AND job_id IS NULL",
        );
        let query = query.bind(transaction.revision).bind(serde_json::to_string(subject)?).bind(original_key);
        if query.bind(id.0).execute(&mut *transaction.connection).await?.rows_affected() == 1 {
            let request = CampaignRequest {
                command_id: Some(BACKGROUND_COMMAND_ID),
                ..CampaignRequest::for_trials(
                    spec.into_job_spec(id),
                    "0".parse().expect("0 is a seed"),
                    RunRequest::DEFAULT_HANG_TIMEOUT,
                )
            };
            transaction.submit_fresh_campaign(request).await?;
        }
        transaction.commit().await
    }

    /// Starts a list of trials of an active diagnosis, within the share of all diagnoses.
    pub async fn submit_diagnosis_trials(
        &self,
        id: DiagnosisId,
        request: &TrialRequest,
        idempotency_key: &str,
    ) -> Result<SubmissionResponse, CampaignError> {
        let Diagnosis { subject, state, .. } = self.read_diagnosis(id).await?;
        if state != DiagnosisState::Active
            || (subject.build_id, &subject.test) != (request.spec.build_id, &request.spec.test)
        {
            let message = format!("diagnosis {} is not active, or has another build or test than these trials", id.0);
            return Err(CampaignError::InvalidInput(message));
        }
        let (command_id, priority) = (Some(BACKGROUND_COMMAND_ID), NonZeroU32::MIN);
        let campaign = CampaignRequest { command_id, priority, ..request.to_campaign_request()? };
        self.submit_farm_request(&campaign, &request.trials, idempotency_key).await
    }

    /// Saves `update` unless the diagnosis is complete. With the last one, runs its schedule on earlier builds.
    pub async fn update_diagnosis(&self, id: DiagnosisId, update: &DiagnosisUpdate) -> Result<(), CampaignError> {
        let diagnosis = self.read_diagnosis(id).await?;
        // A complete diagnosis thus has all its rechecks, and cannot name a wrong range of builds.
        if update.is_complete && diagnosis.state != DiagnosisState::Complete {
            self.recheck_earlier_builds(&Diagnosis { findings: Some(update.findings.clone()), ..diagnosis }).await?;
        }
        let explanation = encode_record(&(&update.findings.bundle_key, &update.explanation));
        let mut transaction = self.begin_write().await?;
        let query = sqlx::query(
            "UPDATE diagnoses SET findings = $1, explanation = $2, is_complete = $3 WHERE id = $4 AND is_complete = 0",
        );
        let query = query.bind(serde_json::to_string(&update.findings)?).bind(explanation);
        query.bind(i64::from(update.is_complete)).bind(id.0).execute(&mut *transaction.connection).await?;
        transaction.commit().await
    }

    /// Returns a diagnosis.
    pub async fn read_diagnosis(&self, id: DiagnosisId) -> Result<Diagnosis, CampaignError> {
        let diagnosis = self.query_diagnoses("diagnoses.id = $1", id.0).await?.pop();
        diagnosis.ok_or_else(|| CampaignError::NotFound(format!("diagnosis {}", id.0)))
    }

    /// Returns the explanation of a diagnosis, if it is that of the bundle with `key` and this release can read it.
    pub async fn read_explanation(&self, id: DiagnosisId, key: &str) -> Result<Option<Explanation>, CampaignError> {
        let query = sqlx::query_scalar::<_, Option<Vec<u8>>>("SELECT explanation FROM diagnoses WHERE id = $1");
        let bytes = query.bind(id.0).fetch_optional(&self.pool).await?.flatten();
        let record = bytes.and_then(|bytes| decode_record::<(String, Option<Explanation>)>(&bytes).ok());
        Ok(record.filter(|(other_key, _)| other_key == key).and_then(|(_, explanation)| explanation))
    }

    /// Returns the number of diagnoses whose jobs run or wait for a worker.
    pub async fn count_active_diagnoses(&self) -> Result<u64, CampaignError> {
        let query = sqlx::query_scalar::<_, i64>(
            "SELECT COUNT(*) FROM diagnoses JOIN campaigns ON campaigns.id = job_id WHERE state = 'active'",
        );
        Ok(query.fetch_one(&self.pool).await? as u64)
    }

    /// Returns the job of a diagnosis, unless a prune has deleted that.
    pub async fn find_diagnosis_job(&self, id: DiagnosisId) -> Result<Option<CampaignId>, CampaignError> {
        let query = sqlx::query_scalar(
            "SELECT job_id FROM diagnoses JOIN campaigns ON campaigns.id = job_id WHERE diagnoses.id = $1",
        );
        Ok(query.bind(id.0).fetch_optional(&self.pool).await?.map(CampaignId))
    }

    /// Returns why that job has ended without a result.
    pub async fn read_diagnosis_error(&self, id: DiagnosisId) -> Result<Option<String>, CampaignError> {
        let Some(job_id) = self.find_diagnosis_job(id).await? else { return Ok(None) };
        let status = self.read_status(job_id).await?;
        Ok(status.abandoned_seeds.into_iter().next().map(|seed| seed.last_error).or(status.progress.stop_reason))
    }

    /// Returns the newest diagnoses of the causes of the test that `progress` belongs to, for any cargo target.
    pub(super) async fn list_test_diagnoses(
        &self,
        progress: &CampaignProgress,
    ) -> Result<Vec<Diagnosis>, CampaignError> {
        let condition = "diagnoses.test = (SELECT test FROM campaigns WHERE id = $1) AND campaign_id <> 0";
        self.query_diagnoses(condition, progress.campaign.id.0).await
    }

    /// Returns the keys of the bundles and captures of all diagnoses.
    pub async fn list_diagnosis_keys(&self) -> Result<Vec<String>, CampaignError> {
        let query = sqlx::query("SELECT original_key, findings FROM diagnoses WHERE job_id IS NOT NULL");
        let mut keys = Vec::new();
        for row in query.fetch_all(&self.pool).await? {
            keys.push(row.try_get("original_key")?);
            if let Some(findings) = get_json::<Option<relaysim_report::Findings>>(&row, "findings")? {
                keys.extend(findings.capture.map(|capture| capture.key).into_iter().chain([findings.bundle_key]));
            }
        }
        keys.dedup();
        Ok(keys)
    }

    async fn query_diagnoses(&self, condition: &str, parameter: i64) -> Result<Vec<Diagnosis>, CampaignError> {
        let sql = format!(
            "SELECT diagnoses.id, subject, original_key, job_id, is_complete, is_open, findings, job.state
             FROM diagnoses LEFT JOIN campaigns AS job ON job.id = job_id
             WHERE {condition} ORDER BY diagnoses.id DESC LIMIT {MAX_LISTED_DIAGNOSIS_COUNT}"
        );
        let mut diagnoses = Vec::new();
        for row in sqlx::query(AssertSqlSafe(sql)).bind(parameter).fetch_all(&self.pool).await? {
            let is_waiting = row.try_get::<Option<i64>, _>("job_id")?.is_none();
            let state = match row.try_get::<Option<String>, _>("state")?.as_deref() {
                _ if row.try_get::<i64, _>("is_complete")? == 1 => DiagnosisState::Complete,
                job_state if is_waiting || job_state == Some("active") => DiagnosisState::Active,
                _ => DiagnosisState::Failed,
            };
            diagnoses.push(Diagnosis {
                id: row.try_get("id")?,
                subject: get_json(&row, "subject")?,
                original_key: row.try_get("original_key")?,
                state,
                is_open: row.try_get::<i64, _>("is_open")? == 1,
                findings: get_json(&row, "findings")?,
                earlier_builds: Vec::new(),
            });
        }
        self.add_earlier_builds(&mut diagnoses).await?;
        Ok(diagnoses)
    }
}

impl WriteTransaction {
    /// Lets the failed diagnoses of a campaign, or that of the upload with `name`, get new jobs.
    async fn reset_failed_diagnoses(&mut self, campaign_id: i64, name: &str) -> Result<(), CampaignError> {
        let query = sqlx::query(
            "UPDATE diagnoses SET job_id = NULL WHERE campaign_id = $1 AND $2 IN (name, '') AND is_complete = 0
             AND job_id NOT IN (SELECT id FROM campaigns WHERE state = 'active')",
        );
        query.bind(campaign_id).bind(name).execute(&mut *self.connection).await?;
        Ok(())
    }

    /// Deletes the diagnoses that were requested by `cutoff_ms` and whose campaigns are gone, apart from the active
    /// ones and those of open causes. Returns the prefixes of their objects.
    pub(super) async fn delete_old_diagnoses(&mut self, cutoff_ms: i64) -> Result<Vec<String>, CampaignError> {
        let query = sqlx::query_scalar(
            "DELETE FROM diagnoses WHERE requested_at_ms <= $1 AND campaign_id NOT IN (SELECT id FROM campaigns)
             AND NOT EXISTS (SELECT 1 FROM campaigns WHERE id = job_id AND state = 'active')
             AND (campaign_id = 0 OR is_open = 0 OR is_complete = 0
                  OR NOT EXISTS (SELECT 1 FROM history WHERE history.test = diagnoses.test AND submitted_at_ms > $2))
             RETURNING id",
        );
        let query = query.bind(cutoff_ms).bind(self.now_ms - MAX_TEST_IDLE_TIME_MS);
        let ids: Vec<i64> = query.fetch_all(&mut *self.connection).await?;
        let query =
            sqlx::query("DELETE FROM rechecks WHERE is_earlier = 1 AND diagnosis_id NOT IN (SELECT id FROM diagnoses)");
        query.execute(&mut *self.connection).await?;
        Ok(ids.into_iter().map(|id| DiagnosisId(id).format_prefix()).collect())
    }
}
