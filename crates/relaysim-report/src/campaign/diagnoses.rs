//! The links from a campaign's causes to their diagnoses.

use super::CampaignReport;
use crate::{CauseKey, Diagnosis, DiagnosisLink, DiagnosisState};

impl CampaignReport {
    /// Links each cause to the one of its test's `diagnoses` that is from this campaign, or else the last before it.
    /// `format_url` maps an absolute path to a coordinator's URL.
    pub fn apply_diagnoses(&mut self, diagnoses: &[Diagnosis], format_url: impl Fn(&str) -> String) {
        let (own_id, build_id) = (self.context.campaign_id, self.build_id);
        let create_link = |cause: &CauseKey| {
            let diagnosis = diagnoses.iter().filter(|diagnosis| diagnosis.has_cause(cause, build_id));
            let diagnosis = diagnosis.max_by_key(|diagnosis| {
                let campaign_id = diagnosis.get_campaign_id();
                (campaign_id == own_id, diagnosis.state != DiagnosisState::Failed, campaign_id < own_id, diagnosis.id)
            });
            diagnosis.map_or_else(DiagnosisLink::default, |diagnosis| DiagnosisLink {
                state: Some(diagnosis.state),
                page: Some(format_url(&diagnosis.format_page_path())),
                report: diagnosis.create_report(&format_url),
                id: diagnosis.id,
            })
        };
        self.failure_groups.iter_mut().for_each(|group| group.diagnosis = create_link(&group.cause));
        self.absent_causes.iter_mut().for_each(|absent| absent.diagnosis = create_link(&absent.cause));
    }
}
