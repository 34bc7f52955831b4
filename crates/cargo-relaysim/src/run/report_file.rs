//! The files of `--report`.

use crate::farm::download::load_bundle;
use anyhow::bail;
use relaysim_report::{CampaignReport, render_junit_report, render_report_page};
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
    pub fn write_reports(&self, campaigns: &[CampaignReport]) -> anyhow::Result<()> {
        let contents = match self.format {
            ReportFormat::Json => serde_json::to_string_pretty(&JsonDocument { campaigns })? + "\n",
            ReportFormat::Junit => render_junit_report(campaigns),
            ReportFormat::Html => render_report_page(campaigns, |seed| load_bundle(&seed.bundle).ok()),
        };
        Ok(write_durably(&self.path, contents.as_bytes())?)
    }
}
