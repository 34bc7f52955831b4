//! Everything that the promises are checked against. The farm's part is read after the faults have ended.

use crate::history::{Call, Request, Response, read_history, read_json_lines};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

/// The inputs of [`collect_evidence`].
#[derive(clap::Args)]
pub struct EvidenceSources {
    /// The proxy's history, which must begin with an empty farm
    #[arg(long = "history", value_name = "FILE")]
    pub history_path: PathBuf,
    /// The JSON output of a local campaign with the same build, test, parameters and seeds
    #[arg(long = "reference", value_name = "FILE")]
    pub reference_path: PathBuf,
    /// The URL of a coordinator
    #[arg(long = "farm", value_name = "URL")]
    pub farm_url: String,
    /// The program that replays the failures
    #[arg(long = "relaysim", value_name = "PROGRAM", default_value = "relaysim")]
    pub relaysim_path: PathBuf,
    /// A test whose executions may differ, and which therefore has no reference
    #[arg(long = "nondeterministic", value_name = "TEST")]
    pub nondeterministic_test: Option<String>,
    /// A worker that was set up to report wrong outcomes. Can be repeated
    #[arg(long = "faulty-worker", value_name = "NAME")]
    pub faulty_workers: Vec<String>,
    /// The JSON output of each `run --farm` or `farm attach` command. Its exit code is read from CLIENT_OUTPUT.exit-code,
    /// if that exists
    #[arg(value_name = "CLIENT_OUTPUT", required = true)]
    pub client_output_paths: Vec<PathBuf>,
}

/// The final state of a submission that the farm acknowledged.
#[derive(Clone, Debug)]
pub struct Campaign {
    /// The ID in its receipt.
    pub id: i64,
    /// Submissions with the same value here share their verdicts.
    pub shared_id: i64,
    /// The submitted build, test, parameters and schedule.
    pub spec: Value,
    /// The submitted seeds.
    pub seeds: RangeInclusive<u64>,
    /// The answer to `GET /api/campaigns/ID`.
    pub status: Value,
    /// All verdicts, in commit order.
    pub verdicts: Vec<Value>,
    /// Whether the farm no longer has it. `status` and `verdicts` are then those that clients read.
    pub is_removed: bool,
}

impl Campaign {
    pub(crate) fn list_quarantined_workers(&self) -> impl Iterator<Item = &Value> {
        self.status["quarantined_workers"].as_array().into_iter().flatten().map(|entry| &entry["worker"])
    }

    pub(crate) fn list_abandoned_seeds(&self) -> impl Iterator<Item = &Value> {
        self.status["abandoned_seeds"].as_array().into_iter().flatten()
    }

    pub(crate) fn list_conflicts(&self) -> impl Iterator<Item = &Value> {
        self.status["verdict_conflicts"].as_array().into_iter().flatten()
    }

    /// Returns the keys of the canary's bundle and of every failure's, confirmed or not.
    pub(crate) fn list_bundle_keys(&self) -> impl Iterator<Item = &str> {
        let keys = self.verdicts.iter().map(|verdict| &verdict["bundle_key"]);
        let keys = keys.chain(self.list_abandoned_seeds().map(|entry| &entry["unconfirmed_failure"]["bundle"]));
        let keys = keys.chain(self.list_conflicts().map(|conflict| &conflict["bundle_key"]));
        keys.chain([&self.status["canary_bundle_key"]]).filter_map(Value::as_str)
    }
}

/// The input of [`find_violations`](crate::find_violations). An `Err` holds the reason why a download or replay failed.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// The history.
    pub calls: Vec<Call>,
    /// The lines of the reference campaign.
    pub reference: Vec<Value>,
    /// See [`EvidenceSources`].
    pub nondeterministic_test: Option<String>,
    /// See [`EvidenceSources`].
    pub faulty_workers: Vec<String>,
    /// The lines that each client printed.
    pub client_outputs: BTreeMap<PathBuf, Vec<Value>>,
    /// The exit code of each client that recorded one, by the path of its output.
    pub exit_codes: BTreeMap<PathBuf, i32>,
    /// The acknowledged submissions.
    pub campaigns: Vec<Campaign>,
    /// The digest of each downloaded and decompressed build, by build ID.
    pub build_digests: BTreeMap<String, Result<String, String>>,
    /// The digest of each downloaded bundle, by key.
    pub bundle_digests: BTreeMap<String, Result<String, String>>,
    /// The exit status and the output of `relaysim replay`, by bundle digest.
    pub replay_outputs: BTreeMap<String, Result<String, String>>,
}

impl Evidence {
    pub(crate) fn is_faulty(&self, worker: &Value) -> bool {
        // A worker that restarts before its last heartbeat expires gets a suffix of 8 digits.
        let parts = worker.as_str().and_then(|name| name.rsplit_once('-')).filter(|(_, suffix)| suffix.len() == 8);
        self.faulty_workers.iter().any(|name| worker == name || parts.is_some_and(|(stem, _)| stem == name))
    }

    /// Returns the acknowledged submissions of campaign `id`.
    pub(crate) fn list_receipts(&self, id: i64) -> impl Iterator<Item = (&Request, &Response)> {
        let calls = self.calls.iter().filter_map(|call| call.match_success("POST", "/api/campaigns"));
        calls.filter(move |(_, response)| response.body["submission"]["id"] == id)
    }

    pub(crate) fn has_reached_failure_limit(&self, campaign: &Campaign) -> bool {
        let failure_count = campaign.verdicts.iter().filter(|verdict| !verdict["outcome"]["failure"].is_null()).count();
        let mut limits =
            self.list_receipts(campaign.id).filter_map(|(request, _)| request.body["max_failure_count"].as_u64());
        limits.any(|limit| limit <= failure_count as u64)
    }

    pub(crate) fn is_resubmitted(&self, id: i64) -> bool {
        !self.list_receipts(id).map(|(request, _)| &request.idempotency_key).all_equal()
    }
}

/// Reads the files of `sources` and the farm's final state, and replays each distinct bundle from its URL.
pub async fn collect_evidence(sources: &EvidenceSources, token: &str) -> Result<Evidence> {
    let farm = FarmReader { http: crate::http::create_client()?, sources, token };
    let (calls, reference) = (read_history(&sources.history_path)?, read_json_lines(&sources.reference_path)?);
    let campaigns = farm.read_campaigns(&calls).await?;
    let nondeterministic_test = sources.nondeterministic_test.clone();
    let mut evidence = Evidence { calls, reference, nondeterministic_test, campaigns, ..Evidence::default() };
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
    let mut keys_by_digest = BTreeMap::new();
    for campaign in evidence.campaigns.iter().filter(|campaign| !campaign.is_removed) {
        let build_id = campaign.spec["build_id"].as_str().context("a spec has no build_id")?;
        if !evidence.build_digests.contains_key(build_id) {
            let build = farm.read_body(&format!("/api/builds/{build_id}")).await;
            let build = build.and_then(|bytes| Ok(zstd::decode_all(&*bytes)?));
            evidence.build_digests.insert(build_id.to_owned(), compute_digest(build));
        }
        for key in campaign.list_bundle_keys() {
            let digest = compute_digest(farm.read_body(&format!("/bundles/{key}")).await);
            keys_by_digest.extend(digest.clone().map(|digest| (digest, key)));
            evidence.bundle_digests.insert(key.to_owned(), digest);
        }
    }
    let cache_directory = tempfile::tempdir()?;
    let replays = stream::iter(keys_by_digest).map(async |(digest, key)| {
        (digest, farm.replay_bundle(key, cache_directory.path()).await.map_err(|error| format!("{error:#}")))
    });
    evidence.replay_outputs = replays.buffer_unordered(std::thread::available_parallelism()?.get()).collect().await;
    Ok(evidence)
}

fn compute_digest(download: Result<Vec<u8>>) -> Result<String, String> {
    download.map(|bytes| blake3::hash(&bytes).to_string()).map_err(|error| format!("{error:#}"))
}

/// Returns the last status and the distinct verdicts that clients read of campaign `id`.
fn restore_campaign(calls: &[Call], id: i64) -> (Value, Vec<Value>) {
    let list_bodies =
        |path: String| calls.iter().filter_map(move |call| Some(&call.match_success("GET", &path)?.1.body));
    let pages = list_bodies(format!("/api/campaigns/{id}/verdicts")).filter_map(|page| page["verdicts"].as_array());
    let status = list_bodies(format!("/api/campaigns/{id}")).next_back().cloned().unwrap_or_default();
    (status, pages.flatten().unique().cloned().collect())
}

struct FarmReader<'a> {
    http: reqwest::Client,
    sources: &'a EvidenceSources,
    token: &'a str,
}

impl FarmReader<'_> {
    async fn read_campaigns(&self, calls: &[Call]) -> Result<Vec<Campaign>> {
        let mut submissions = BTreeMap::new();
        for (request, response) in calls.iter().filter_map(|call| call.match_success("POST", "/api/campaigns")) {
            let submission = &response.body["submission"];
            let shared_id = i64::deserialize(&submission["campaign_id"])?;
            submissions.insert(i64::deserialize(&submission["id"])?, (shared_id, &request.body));
        }
        ensure!(!submissions.is_empty(), "the history has no acknowledged submission");
        let mut campaigns = Vec::new();
        let listing: Vec<Value> = serde_json::from_slice(&self.read_body("/api/campaigns?limit=1000000").await?)?;
        for (id, (shared_id, request)) in submissions {
            let seeds = request["seeds"].as_str().and_then(parse_seeds).context("a submission has invalid seeds")?;
            let is_removed = listing.iter().all(|status| status["id"] != id);
            let (status, verdicts) = if is_removed {
                restore_campaign(calls, id)
            } else {
                let status = self.read_body(&format!("/api/campaigns/{id}")).await?;
                (serde_json::from_slice(&status)?, self.read_verdicts(id).await?)
            };
            let spec = request["spec"].clone();
            campaigns.push(Campaign { id, shared_id, spec, seeds, status, verdicts, is_removed });
        }
        Ok(campaigns)
    }

    async fn read_verdicts(&self, id: i64) -> Result<Vec<Value>> {
        let (mut verdicts, mut query) = (Vec::new(), String::new());
        loop {
            let page = self.read_body(&format!("/api/campaigns/{id}/verdicts{query}")).await?;
            let page: Value = serde_json::from_slice(&page)?;
            let page_verdicts = Vec::<Value>::deserialize(&page["verdicts"])?;
            if page_verdicts.is_empty() {
                return Ok(verdicts);
            }
            verdicts.extend(page_verdicts);
            query = format!("?{}", format_cursor(&page["cursor"]));
        }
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

pub(crate) fn format_cursor(cursor: &Value) -> String {
    let fields = ["revision", "seed", "checksum"].into_iter().filter(|field| !cursor[field].is_null());
    fields.map(|field| format!("{field}={}", cursor[field])).join("&")
}

fn parse_seeds(text: &str) -> Option<RangeInclusive<u64>> {
    let Some((first, end)) = text.split_once("..") else { return text.parse().ok().map(|seed| seed..=seed) };
    let last = match end.strip_prefix('=') {
        Some(last) => last.parse().ok()?,
        None => end.parse::<u64>().ok()?.checked_sub(1)?,
    };
    Some(first.parse().ok()?..=last)
}
