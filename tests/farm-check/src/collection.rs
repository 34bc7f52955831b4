//! Reads the evidence from files and from the farm, after the faults have ended.

use crate::evidence::list_items;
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
const LISTING_TARGET: &str = "/api/campaigns?limit=1000000";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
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
    /// How long to wait for the diagnoses and their trials to end. One that is still active then is a violation
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    pub diagnosis_timeout_seconds: u64,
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
    farm.wait_for_diagnoses().await?;
    let history = History::read_file(&sources.history_path)?;
    let campaigns = farm.read_campaigns(&history).await?;
    let reference = sources.reference_path.as_ref().map_or(Ok(Vec::new()), |path| read_reference(path, &campaigns))?;
    let nondeterministic_test = sources.nondeterministic_test.clone();
    let mut evidence = Evidence { history, reference, nondeterministic_test, campaigns, ..Evidence::default() };
    evidence.trial_lists = farm.read_trial_lists(&evidence.history).await?;
    let histories = farm.read_histories().await?;
    evidence.diagnoses = farm.read_diagnoses(&evidence, &histories).await?;
    evidence.rechecks =
        histories.iter().flat_map(|history| list_items(&history["rechecks"])).unique().cloned().collect();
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
    let campaigns = evidence.campaigns.iter().filter(|campaign| !campaign.is_removed);
    let diagnoses = evidence.diagnoses.values().flatten();
    let subjects = campaigns.clone().map(|campaign| &campaign.spec);
    let subjects = subjects.chain(diagnoses.clone().map(|diagnosis| &diagnosis["subject"]));
    for build_id in subjects.map(|subject| subject["build_id"].as_str()).unique() {
        let build_id = build_id.context("a spec or a diagnosis has no build_id")?;
        let build = farm.read_body(&format!("/api/builds/{build_id}")).await;
        let build = build.and_then(|bytes| Ok(zstd::decode_all(&*bytes)?));
        evidence.build_digests.insert(build_id.to_owned(), compute_digest(build));
    }
    let keys = campaigns.flat_map(Campaign::list_bundle_keys).chain(diagnoses.flat_map(list_diagnosis_keys));
    let is_capture = |key: &str| key.ends_with(".pcapng");
    let downloads = stream::iter(BTreeSet::from_iter(keys)).map(async |key| {
        let prefix = if is_capture(key) { "captures" } else { "bundles" };
        (key.to_owned(), compute_digest(farm.read_body(&format!("/{prefix}/{key}")).await))
    });
    evidence.bundle_digests = downloads.buffer_unordered(CONCURRENT_DOWNLOAD_COUNT).collect().await;
    let digests = evidence.bundle_digests.iter().filter(|(key, _)| !is_capture(key));
    let digests = digests.filter_map(|(key, digest)| Some((digest.clone().ok()?, key)));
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

/// Returns the keys of the objects that `diagnosis` names.
fn list_diagnosis_keys(diagnosis: &Value) -> impl Iterator<Item = &str> {
    let findings = &diagnosis["findings"];
    [&diagnosis["original_key"], &findings["bundle_key"], &findings["capture"]["key"]]
        .into_iter()
        .filter_map(Value::as_str)
}

fn is_not_found(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(reqwest::Error::status) == Some(reqwest::StatusCode::NOT_FOUND)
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
        let listing = self.read_json(LISTING_TARGET).await?;
        let read_campaign = async |(id, (result_set_id, request)): (i64, (i64, &Value))| {
            let seeds = request["seeds"].as_str().and_then(parse_seeds).context("a submission has invalid seeds")?;
            let is_removed = list_items(&listing).all(|status| status["id"] != id);
            let (status, verdicts) = if is_removed {
                restore_campaign(history, id)
            } else {
                (self.read_json(&format!("/api/campaigns/{id}")).await?, self.read_verdicts(id).await?)
            };
            let spec = request["spec"].clone();
            Ok(Campaign { id, result_set_id, spec, seeds, status, verdicts, is_removed })
        };
        stream::iter(submissions).map(read_campaign).buffered(CONCURRENT_DOWNLOAD_COUNT).try_collect().await
    }

    /// Diagnoses outlast their campaigns' clients, and the history must have all their requests.
    async fn wait_for_diagnoses(&self) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(self.sources.diagnosis_timeout_seconds);
        while Instant::now() < deadline && self.has_diagnosis_work().await? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn has_diagnosis_work(&self) -> Result<bool> {
        for history in self.read_histories().await? {
            let diagnoses = list_items(&history["diagnoses"]);
            let rechecks = diagnoses.clone().flat_map(|diagnosis| list_items(&diagnosis["earlier_builds"]));
            if history["has_diagnosis_request"] == true
                || diagnoses.clone().any(|diagnosis| diagnosis["state"] == "active")
                || rechecks.chain(list_items(&history["rechecks"])).any(|recheck| recheck["is_complete"] == false)
            {
                return Ok(true);
            }
        }
        // A job ends after its last findings, and a list after the loss of its planner.
        let workers = self.read_json("/api/workers").await?;
        Ok(list_items(&workers).any(|worker| worker["is_live"] == true && worker["lease_count"] != 0))
    }

    async fn read_histories(&self) -> Result<Vec<Value>> {
        let listing = self.read_json(LISTING_TARGET).await?;
        let read_history = async |status: &Value| self.read_json(&format!("/api/history/{}", status["id"])).await;
        stream::iter(list_items(&listing)).map(read_history).buffered(CONCURRENT_DOWNLOAD_COUNT).try_collect().await
    }

    async fn read_trial_lists(&self, history: &History) -> Result<Vec<Campaign>> {
        let is_pruned = history.calls.iter().any(|call| call.request.target == "/api/prune");
        let receipts = history.list_trial_submissions().map(|(_, response)| &response.body["submission"]["id"]);
        let responses = history.exchanges.iter().flat_map(|call| &call.response);
        let leases = responses.flat_map(|response| &response.body.leases).filter(|lease| lease.options.has_trials());
        let ids = BTreeSet::from_iter(receipts.filter_map(Value::as_i64).chain(leases.map(|lease| lease.campaign_id)));
        let read_list = async |id: i64| {
            let status = match self.read_json(&format!("/api/campaigns/{id}")).await {
                Err(error) if is_pruned && is_not_found(&error) => return Ok(None),
                result => result?,
            };
            let result_set_id = i64::deserialize(&status["campaign_id"])?;
            let seeds = status["seeds"].as_str().and_then(parse_seeds).context("a list has invalid seeds")?;
            let spec = self.read_json(&format!("/api/specs/{result_set_id}")).await?;
            let verdicts = self.read_verdicts(id).await?;
            anyhow::Ok(Some(Campaign { id, result_set_id, spec, seeds, status, verdicts, is_removed: false }))
        };
        let lists = stream::iter(ids).map(read_list).buffered(CONCURRENT_DOWNLOAD_COUNT);
        Ok(lists.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    async fn read_diagnoses(&self, evidence: &Evidence, histories: &[Value]) -> Result<BTreeMap<i64, Option<Value>>> {
        let responses =
            evidence.history.calls.iter().filter_map(|call| Some((call.get_path(), &call.response.as_ref()?.body)));
        let client_histories = responses.clone().filter(|(path, _)| path.starts_with("/api/history/"));
        let histories = histories.iter().chain(client_histories.map(|(_, body)| body));
        let ids = (histories.flat_map(|history| list_items(&history["diagnoses"])))
            .filter_map(|diagnosis| diagnosis["id"].as_i64())
            .chain(responses.filter_map(|(path, body)| match path {
                "/api/diagnoses" => body.as_i64(),
                _ => path.strip_prefix("/api/diagnoses/")?.parse().ok(),
            }))
            .chain(evidence.trial_lists.iter().filter_map(Campaign::get_diagnosis_id));
        let mut diagnoses = BTreeMap::new();
        for id in BTreeSet::from_iter(ids) {
            match self.read_json(&format!("/api/diagnoses/{id}")).await {
                Err(error) if is_not_found(&error) => diagnoses.insert(id, None),
                result => diagnoses.insert(id, Some(result?)),
            };
        }
        Ok(diagnoses)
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

    async fn read_json(&self, target: &str) -> Result<Value> {
        Ok(serde_json::from_slice(&self.read_body(target).await?)?)
    }

    async fn read_body(&self, target: &str) -> Result<Vec<u8>> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let request = self.http.get(format!("{}{target}", self.sources.farm_url));
            let response = request.bearer_auth(self.token).timeout(RETRY_TIMEOUT).send().await?;
            let (status, result) = (response.status(), response.error_for_status_ref().map(drop));
            let body = response.bytes().await?;
            if status != 503 || Instant::now() >= deadline {
                result.with_context(|| format!("GET {target}: {}", String::from_utf8_lossy(&body)))?;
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
