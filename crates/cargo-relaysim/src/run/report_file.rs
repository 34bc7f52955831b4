//! The files of `--report`.

use crate::farm_client::download::load_bundle_from_farm;
use anyhow::{Context, bail};
use relaysim_report::{
    Baseline, BaselineCampaign, CampaignReport, SkippedItems, render_junit_report, render_report_page,
};
use relaysim_runner::write_durably;
use serde::Serialize;
use std::path::PathBuf;
use std::str::FromStr;

/// A path whose extension names a report format.
#[derive(Clone)]
pub struct ReportFile {
    path: PathBuf,
    format: ReportFormat,
}

#[derive(Clone, Copy)]
enum ReportFormat {
    Json,
    Junit,
    Html,
}

#[derive(Serialize)]
struct JsonDocument<'a> {
    campaigns: &'a [CampaignReport],
    skipped: &'a SkippedItems,
    retained_campaigns: Vec<&'a BaselineCampaign>,
}

impl FromStr for ReportFile {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let path = PathBuf::from(text);
        let format = match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("json") => ReportFormat::Json,
            Some("xml") => ReportFormat::Junit,
            Some("html" | "htm") => ReportFormat::Html,
            _ => bail!("expected the extension .json, .xml (JUnit) or .html"),
        };
        Ok(Self { path, format })
    }
}

impl ReportFile {
    /// Removes an earlier command's report, so that it cannot be mistaken for the result of a failed one. Keeps a JSON
    /// report if `has_baseline`, because it can be the next command's baseline too.
    pub fn remove_previous_report(&self, has_baseline: bool) -> anyhow::Result<()> {
        let is_file = self.path.symlink_metadata().is_ok_and(|metadata| metadata.is_file());
        if is_file && !(has_baseline && matches!(self.format, ReportFormat::Json)) {
            std::fs::remove_file(&self.path).with_context(|| format!("cannot remove {}", self.path.display()))?;
        }
        Ok(())
    }

    pub fn write_reports(
        &self,
        campaigns: &[CampaignReport],
        skipped: &SkippedItems,
        baseline: Option<&Baseline>,
        farm_urls: &[relaysim_farm::Url],
    ) -> anyhow::Result<()> {
        let contents = match self.format {
            ReportFormat::Json => {
                let retained_campaigns =
                    baseline.map_or(Vec::new(), |baseline| baseline.list_other_campaigns(campaigns));
                serde_json::to_string_pretty(&JsonDocument { campaigns, skipped, retained_campaigns })? + "\n"
            }
            ReportFormat::Junit => render_junit_report(campaigns, skipped),
            ReportFormat::Html => {
                render_report_page(campaigns, skipped, |seed| load_bundle_from_farm(&seed.bundle, farm_urls).ok())
            }
        };
        Ok(write_durably(&self.path, contents.as_bytes())?)
    }
}
