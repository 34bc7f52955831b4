//! The requests about diagnoses.

use super::FarmClient;
use bytes::Bytes;
use relaysim_campaign::{CampaignError, CampaignId, DiagnosisId, DiagnosisUpdate};
use relaysim_report::Diagnosis;
use reqwest::Method;
use std::convert::identity;

impl FarmClient {
    /// Returns a client whose lists of trials and workers are those of a diagnosis, which a worker's token can use.
    pub fn with_diagnosis_scope(self, id: DiagnosisId) -> Self {
        Self { api_prefix: format!("/api/diagnoses/{}", id.0).into(), ..self }
    }

    /// Makes the farm diagnose the causes of a campaign, and recheck the open causes of its test.
    pub async fn request_diagnoses(&self, id: CampaignId) -> Result<(), CampaignError> {
        self.send_request(Method::POST, &format!("/api/campaigns/{}/diagnose", id.0), identity).await.map(drop)
    }

    /// Stores the bundle `bytes` of a failure whose build is uploaded, and starts its diagnosis.
    pub async fn upload_failure(&self, bytes: Vec<u8>) -> Result<DiagnosisId, CampaignError> {
        let body = Bytes::from(bytes);
        self.request_json(Method::POST, "/api/diagnoses", |request| request.body(body.clone())).await
    }

    /// Returns a diagnosis.
    pub async fn read_diagnosis(&self, id: DiagnosisId) -> Result<Diagnosis, CampaignError> {
        self.get_json(&format!("/api/diagnoses/{}", id.0)).await
    }

    /// Saves the results of a diagnosis, unless it is complete.
    pub async fn update_diagnosis(&self, id: DiagnosisId, update: &DiagnosisUpdate) -> Result<(), CampaignError> {
        let path = format!("/api/diagnoses/{}/findings", id.0);
        self.send_request(Method::PUT, &path, |request| request.json(update)).await.map(drop)
    }

    /// Returns the key under which the pcapng file `bytes` is durable.
    pub async fn save_capture(&self, id: DiagnosisId, bytes: Vec<u8>) -> Result<String, CampaignError> {
        let (path, body) = (format!("/api/diagnoses/{}/capture", id.0), Bytes::from(bytes));
        self.request_json(Method::PUT, &path, |request| request.body(body.clone())).await
    }
}
