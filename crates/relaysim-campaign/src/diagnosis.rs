//! The job of a diagnosis, and what its worker reports.
//!
//! A job is a hidden campaign with one seed. Its lease has no core, because it mostly waits for its own trials.

use crate::CampaignSpec;
use relaysim_report::{Explanation, Findings};
use relaysim_runner::Executable;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio_util::sync::CancellationToken;

/// Precedes the ID in the `trials_digest` of a job.
const JOB_PREFIX: &str = "diagnosis-";

/// Identifies a diagnosis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiagnosisId(pub i64);

/// Runs a diagnosis to its end on a blocking thread. It must report nothing once the token is cancelled.
pub type DiagnosisHandler =
    Arc<dyn Fn(DiagnosisId, &Executable, &CancellationToken) -> Result<(), crate::CampaignError> + Send + Sync>;

/// A worker's results so far. The objects that they name are durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiagnosisUpdate {
    /// Replaces the earlier findings.
    pub findings: Findings,
    /// That of the failure in `findings`.
    pub explanation: Option<Explanation>,
    /// Whether these results are final.
    pub is_complete: bool,
}

impl DiagnosisId {
    /// Returns the directory in the store for its bundles and its capture.
    pub fn format_prefix(self) -> String {
        format!("failures/{}", self.0)
    }

    /// Returns the key of a capture with the contents `bytes`.
    pub fn format_capture_key(self, bytes: &[u8]) -> String {
        format!("{}/capture-{}.pcapng", self.format_prefix(), &blake3::hash(bytes).to_hex()[..12])
    }

    /// Returns the diagnosis whose capture can have `key`.
    pub fn from_capture_key(key: &str) -> Option<Self> {
        let (id, digest) = key.strip_prefix("failures/")?.strip_suffix(".pcapng")?.split_once("/capture-")?;
        id.parse().ok().map(Self).filter(|_| digest.len() == 12 && digest.bytes().all(|byte| byte.is_ascii_hexdigit()))
    }
}

impl CampaignSpec {
    /// Returns the spec of a campaign that has the build, the test, the parameters and the shards of `bundle`.
    pub fn from_bundle(bundle: &relaysim_format::Bundle) -> Self {
        Self {
            parameters: bundle.spec.parameters.clone(),
            shard_count: bundle.spec.shard_count,
            description: bundle.description.clone(),
            ..Self::new(bundle.build_id, bundle.spec.test.clone())
        }
    }

    pub(crate) fn into_job_spec(self, id: DiagnosisId) -> Self {
        Self { trials_digest: Some(format!("{JOB_PREFIX}{}", id.0)), ..self }
    }

    /// Returns the diagnosis whose job this is.
    pub(crate) fn get_diagnosis_id(&self) -> Option<DiagnosisId> {
        self.trials_digest.as_ref()?.strip_prefix(JOB_PREFIX)?.parse().ok().map(DiagnosisId)
    }
}
