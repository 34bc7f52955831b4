//! Reads the evidence from files and from the farm, after the faults have ended.

use crate::{Campaign, Evidence, History, Line, Page, Verdict, read_json_lines};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_DOWNLOAD_COUNT: usize = 16;

/// The inputs of [`collect_evidence`].
#[derive(clap::Args)]
pub struct EvidenceSources {
    /// The proxy's history, which must begin with an empty farm
    #[arg(long = "history", value_name = "FILE")]
    pub history_path: PathBuf,
    /// The JSON output of a local campaign with the same build, test and parameters. The executions of any other seed
    /// are compared with each other
    #[arg(long = "reference", value_name = "FILE")]
    pub reference_path: Option<PathBuf>,
    /// Replay at most this many distinct bundles, chosen at random. All are downloaded
    #[arg(long, value_name = "COUNT")]
    pub max_replay_count: Option<usize>,
    /// The URL of a coordinator
    #[arg(long = "farm", value_name = "URL")]
    pub farm_url: String,
    /// The program that replays the failures
    #[arg(long = "relaysim", value_name = "PROGRAM", default_value = "relaysim")]
    pub relaysim_path: PathBuf,
    /// A test whose executions may differ, and which therefore has no reference
    #[arg(long = "nondeterministic", value_name = "TEST")]
    pub nondeterministic_test: Option<String>,
    /// A machine that was set up to report wrong outcomes. Can be repeated
    #[arg(long = "faulty-worker", value_name = "NAME")]
    pub faulty_workers: Vec<String>,
    /// The JSON output of each `run --farm` or `farm attach` command. Its exit code is read from CLIENT_OUTPUT.exit-code,
    /// if that exists
    #[arg(value_name = "CLIENT_OUTPUT")]
    pub client_output_paths: Vec<PathBuf>,
}

/// Reads the files of `sources` and the farm's final state, and replays distinct bundles from their URLs.
pub async fn collect_evidence(sources: &EvidenceSources, token: &str) -> Result<Evidence> {
    let farm = FarmReader { http: crate::http::create_client()?, sources, token };
    let history = History::read_file(&sources.history_path)?;
    let campaigns = farm.read_campaigns(&history).await?;
    let reference = sources.reference_path.as_ref().map_or(Ok(Vec::new()), |path| read_reference(path, &campaigns))?;
    let nondeterministic_test = sources.nondeterministic_test.clone();
    let mut evidence = Evidence { history, reference, nondeterministic_test, campaigns, ..Evidence::default() };
    evidence.trial_lists = farm.read_trial_lists(&evidence.history).await?;
    evidence.faulty_workers.clone_from(&sources.faulty_workers);
    for path in &sources.client_output_paths {
        evidence.client_outputs.insert(path.clone(), read_json_lines(path)?);
        let code_path = path.with_added_extension("exit-code");
        if code_path.exists() {
            let code = std::fs::read_to_string(&code_path)?.trim().parse();
            evidence
                .exit_codes
                .insert(path.clone(), code.with_context(|| format!("cannot parse {}", code_path.display()))?);
        }
    }
    let mut keys = BTreeSet::new();
    for campaign in evidence.campaigns.iter().filter(|campaign| !campaign.is_removed) {
        let build_id = campaign.spec["build_id"].as_str().context("a spec has no build_id")?;
        if !evidence.build_digests.contains_key(build_id) {
            let build = farm.read_body(&format!("/api/builds/{build_id}")).await;
            let build = build.and_then(|bytes| Ok(zstd::decode_all(&*bytes)?));
            evidence.build_digests.insert(build_id.to_owned(), compute_digest(build));
        }
        keys.extend(campaign.list_bundle_keys());
    }
    let downloads = stream::iter(keys)
        .map(async |key| (key.to_owned(), compute_digest(farm.read_body(&format!("/bundles/{key}")).await)));
    evidence.bundle_digests = downloads.buffer_unordered(CONCURRENT_DOWNLOAD_COUNT).collect().await;
    let digests = evidence.bundle_digests.iter().filter_map(|(key, digest)| Some((digest.clone().ok()?, key)));
    let mut keys_by_digest = Vec::from_iter(BTreeMap::from_iter(digests));
    fastrand::shuffle(&mut keys_by_digest);
    let replay_count = sources.max_replay_count.unwrap_or(usize::MAX).min(keys_by_digest.len());
    evidence.unreplayed_digests = keys_by_digest.drain(replay_count..).map(|(digest, _)| digest).collect();
    let cache_directory = tempfile::tempdir()?;
    let replays = stream::iter(keys_by_digest).map(async |(digest, key)| {
        (digest, farm.replay_bundle(key, cache_directory.path()).await.map_err(|error| format!("{error:#}")))
    });
    evidence.replay_outputs = replays.buffer_unordered(std::thread::available_parallelism()?.get()).collect().await;
    Ok(evidence)
}

fn read_reference(path: &Path, campaigns: &[Campaign]) -> Result<Vec<Line>> {
    let lines: Vec<Line> = read_json_lines(path)?;
    let is_used = |line: &Line| {
        campaigns.iter().any(|Campaign { spec, .. }| spec["build_id"] == *line.build_id && spec["test"] == *line.test)
    };
    ensure!(lines.iter().any(is_used), "no campaign has the build and the test of a line in {}", path.display());
    Ok(lines)
}

fn compute_digest(download: Result<Vec<u8>>) -> Result<String, String> {
    download.map(|bytes| blake3::hash(&bytes).to_string()).map_err(|error| format!("{error:#}"))
}

/// Returns the last status and the distinct verdicts that clients read of campaign `id`.
fn restore_campaign(history: &History, id: i64) -> (Value, Vec<Verdict>) {
    let (status_path, page_path) = (format!("/api/campaigns/{id}"), format!("/api/campaigns/{id}/verdicts"));
    let status = history.calls.iter().rev().find_map(|call| call.match_success("GET", &status_path));
    let pages = history.pages.iter().filter_map(|call| call.match_success("GET", &page_path));
    // A second verdict of a seed is then a violation of `Immutability`.
    let verdicts = pages.flat_map(|(_, response)| &response.body.verdicts).unique_by(|verdict| verdict.seed);
    (status.map(|(_, response)| response.body.clone()).unwrap_or_default(), verdicts.cloned().collect())
}

struct FarmReader<'a> {
    http: reqwest::Client,
    sources: &'a EvidenceSources,
    token: &'a str,
}

impl FarmReader<'_> {
    async fn read_campaigns(&self, history: &History) -> Result<Vec<Campaign>> {
        let mut submissions = BTreeMap::new();
        for (request, response) in history.list_submissions() {
            let submission = &response.body["submission"];
            let result_set_id = i64::deserialize(&submission["campaign_id"])?;
            submissions.insert(i64::deserialize(&submission["id"])?, (result_set_id, &request.body));
        }
        ensure!(!submissions.is_empty(), "the history has no acknowledged submission");
        let listing: Vec<Value> = serde_json::from_slice(&self.read_body("/api/campaigns?limit=1000000").await?)?;
        let read_campaign = async |(id, (result_set_id, request)): (i64, (i64, &Value))| {
            let seeds = request["seeds"].as_str().and_then(parse_seeds).context("a submission has invalid seeds")?;
            let is_removed = listing.iter().all(|status| status["id"] != id);
            let (status, verdicts) = if is_removed {
                restore_campaign(history, id)
            } else {
                let status = self.read_body(&format!("/api/campaigns/{id}")).await?;
                (serde_json::from_slice(&status)?, self.read_verdicts(id).await?)
            };
            let spec = request["spec"].clone();
            Ok(Campaign { id, result_set_id, spec, seeds, status, verdicts, is_removed })
        };
        stream::iter(submissions).map(read_campaign).buffered(CONCURRENT_DOWNLOAD_COUNT).try_collect().await
    }

    async fn read_trial_lists(&self, history: &History) -> Result<Vec<Campaign>> {
        let is_pruned = history.calls.iter().any(|call| call.request.target == "/api/prune");
        let submissions = history.list_trial_submissions().map(|(request, response)| (&request.body, &response.body));
        let mut lists = Vec::new();
        for (request, receipt) in submissions.unique_by(|(_, receipt)| &receipt["submission"]["id"]) {
            let [id, result_set_id] =
                ["id", "campaign_id"].map(|field| i64::deserialize(&receipt["submission"][field]));
            let (id, result_set_id) = (id?, result_set_id?);
            let status = match self.read_body(&format!("/api/campaigns/{id}")).await {
                Err(_) if is_pruned => continue,
                result => serde_json::from_slice(&result?)?,
            };
            let trial_count = request["trials"].as_array().map_or(0, Vec::len) as u64;
            let seeds = 0..=trial_count.checked_sub(1).context("an acknowledged list has no trial")?;
            let (spec, verdicts) = (request["spec"].clone(), self.read_verdicts(id).await?);
            lists.push(Campaign { id, result_set_id, spec, seeds, status, verdicts, is_removed: false });
        }
        Ok(lists)
    }

    /// Each page is decoded while the coordinator prepares the next.
    async fn read_verdicts(&self, id: i64) -> Result<Vec<Verdict>> {
        let pages = stream::try_unfold(String::new(), |query| async move {
            let bytes = self.read_body(&format!("/api/campaigns/{id}/verdicts{query}")).await?;
            let page: Page<IgnoredAny> = serde_json::from_slice(&bytes)?;
            anyhow::Ok((!page.verdicts.is_empty()).then(|| (bytes, format!("?{}", page.format_cursor()))))
        });
        let decode_page = |bytes: Vec<u8>| {
            let task = tokio::task::spawn_blocking(move || serde_json::from_slice::<Page>(&bytes));
            async { anyhow::Ok(task.await??.verdicts) }
        };
        pages.map_ok(decode_page).try_buffered(CONCURRENT_DOWNLOAD_COUNT).try_concat().await
    }

    async fn read_body(&self, target: &str) -> Result<Vec<u8>> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let request = self.http.get(format!("{}{target}", self.sources.farm_url));
            let response = request.bearer_auth(self.token).timeout(RETRY_TIMEOUT).send().await?;
            let (status, body) = (response.status(), response.bytes().await?);
            if status != 503 || Instant::now() >= deadline {
                ensure!(status == 200, "GET {target}: {status}: {}", String::from_utf8_lossy(&body));
                return Ok(body.into());
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    async fn replay_bundle(&self, key: &str, cache_directory: &Path) -> Result<String> {
        let mut command = tokio::process::Command::new(&self.sources.relaysim_path);
        command.args(["replay", "--quiet", &format!("{}/bundles/{key}", self.sources.farm_url)]);
        let output = command.env("RELAYSIM_TOKEN", self.token).env("XDG_CACHE_HOME", cache_directory).output().await?;
        let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(matches!(output.status.code(), Some(0 | 3)), "{}: {stdout}{stderr}", output.status);
        Ok(format!("{}\n{stdout}{stderr}", output.status))
    }
}

fn parse_seeds(text: &str) -> Option<RangeInclusive<u64>> {
    let Some((first, end)) = text.split_once("..") else { return text.parse().ok().map(|seed| seed..=seed) };
    let last = match end.strip_prefix('=') {
        Some(last) => last.parse().ok()?,
        None => end.parse::<u64>().ok()?.checked_sub(1)?,
    };
    Some(first.parse().ok()?..=last)
}
