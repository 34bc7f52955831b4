//! The parts of the HTTP interface that the client and the server share. docs/formats.md lists the endpoints.

use relaysim_campaign::protocol::ReleaseVersion;
use relaysim_campaign::{CampaignFiles, CampaignProgress, CampaignSpec, ResultSetId, VerdictCursor, VerdictSelection};
use relaysim_format::Verdict;
use relaysim_report::CampaignSummary;
use serde::{Deserialize, Serialize};

pub(crate) const IDEMPOTENCY_HEADER: &str = "idempotency-key";
/// Distinguishes the responses of a coordinator from those of a proxy.
pub(crate) const COORDINATOR_HEADER: &str = "relaysim-coordinator";
/// The version of the relaysim program that sent a request.
pub(crate) const CLIENT_HEADER: &str = "relaysim-client";
/// The percent-encoded JSON of an uploaded bundle's `FailureOrigin`.
pub(crate) const FAILURE_ORIGIN_HEADER: &str = "relaysim-failure-origin";
/// The path below which a coordinator serves bundles by key.
pub const BUNDLE_PATH_PREFIX: &str = "/bundles/";

/// Consecutive verdicts of a campaign, in commit order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VerdictPage {
    /// The verdicts after the requested cursor.
    pub verdicts: Vec<Verdict>,
    /// The campaign before the verdicts were read.
    pub progress: CampaignProgress,
    /// With `selection=failures`: the totals of the passes, which were read after `progress`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pass_totals: Option<CampaignSummary>,
    /// The cursor for the next request.
    pub cursor: VerdictCursor,
    /// Whether the campaign has stopped and no verdict is left.
    pub is_last: bool,
}

/// The part of a page's query besides its cursor.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct SelectionQuery {
    pub selection: VerdictSelection,
}

/// The body of an exchange.
#[derive(Serialize)]
pub struct VersionedRequest<T> {
    version: ReleaseVersion,
    #[serde(flatten)]
    request: T,
}

impl<T> VersionedRequest<T> {
    /// Adds the version of this program to `request`.
    pub fn new(request: T) -> Self {
        Self { version: ReleaseVersion::default(), request }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BuildStatus {
    pub is_stored: bool,
}

/// Returns the URLs of a campaign's build and schedule. `format_url` maps an absolute path to a coordinator's URL.
pub fn locate_campaign_files(
    result_set_id: ResultSetId,
    spec: &CampaignSpec,
    format_url: impl Fn(&str) -> String,
) -> CampaignFiles {
    CampaignFiles {
        executable: Some(format_url(&format!("/api/builds/{}", spec.build_id)).into()),
        schedule: Some(format_url(&format!("/api/specs/{}?digest={}", result_set_id.0, spec.compute_digest())).into()),
    }
}

/// Returns the absolute path at which a coordinator serves the bundle under `key`.
pub fn format_bundle_path(key: &str) -> String {
    format!("{BUNDLE_PATH_PREFIX}{key}")
}
