//! Bundles, builds and schedules that are named by a URL. Downloads go to the user's cache directory, which has an output directory's layout.

use super::connection::create_client;
use crate::exit::{CommandError, CommandResult};
use anyhow::Context;
use relaysim_campaign::{CampaignError, ResultSetId};
use relaysim_farm::api::BUNDLE_PATH_PREFIX;
use relaysim_farm::{FarmClient, Url};
use relaysim_format::{Bundle, FaultSchedule};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

const RETRY_TIMEOUT: Duration = Duration::from_secs(3);

struct RemoteObject {
    coordinator_url: Url,
    key: String,
    /// The coordinators that the command has named.
    other_urls: Vec<Url>,
}

impl RemoteObject {
    /// Returns `None` if `location` is a path.
    fn from_location(location: &Path) -> CommandResult<Option<Self>> {
        let Some(url) = parse_http_url(location) else { return Ok(None) };
        let parts = url
            .path()
            .rsplit_once(BUNDLE_PATH_PREFIX)
            .filter(|(_, key)| key.starts_with("failures/") || key.starts_with("provisional/"));
        let (base_path, key) = parts
            .context("the URL names no bundle; expected COORDINATOR_URL/bundles/failures/CAMPAIGN/NAME.bundle")
            .map_err(CommandError::from_usage)?;
        Ok(Some(Self::new(&url, base_path, key)))
    }

    /// Parses the `url` of a build or a spec, according to `kind`, and returns its ID too.
    fn from_api_url<Id: FromStr>(url: &Url, kind: &str) -> CommandResult<(Self, Id)> {
        let parts = url.path().rsplit_once(&format!("/api/{kind}s/"));
        (parts.and_then(|(base_path, key)| Some((Self::new(url, base_path, key), key.parse().ok()?))))
            .with_context(|| format!("the URL names no {kind}; expected COORDINATOR_URL/api/{kind}s/ID"))
            .map_err(CommandError::from_usage)
    }

    fn new(url: &Url, base_path: &str, key: &str) -> Self {
        let mut coordinator_url = url.clone();
        coordinator_url.set_path(base_path);
        coordinator_url.set_query(None);
        coordinator_url.set_fragment(None);
        Self { coordinator_url, key: key.to_owned(), other_urls: Vec::new() }
    }

    /// The coordinator in a saved URL can be gone, and every other one has the same bundles.
    fn list_coordinator_urls(&self) -> Vec<Url> {
        let variable = std::env::var("RELAYSIM_FARM").unwrap_or_default();
        let mut urls = Vec::from_iter(variable.split(',').filter_map(|text| text.parse::<Url>().ok()));
        urls.extend_from_slice(&self.other_urls);
        let has_tls = |url: &Url| url.scheme() == "https";
        let requires_tls = !urls.is_empty() && urls.iter().all(has_tls);
        if has_tls(&self.coordinator_url) || !requires_tls {
            urls.insert(0, self.coordinator_url.clone());
        }
        // Behind a TLS proxy that sets no `X-Forwarded-Proto`, a page has the scheme `http` in its commands.
        let mut tls_url = self.coordinator_url.clone();
        if variable.is_empty() && !has_tls(&tls_url) && tls_url.set_scheme("https").is_ok() {
            urls.push(tls_url);
        }
        urls
    }

    /// Runs `request` on a new thread, so the caller can be inside or outside a runtime.
    fn run_request<T: Send>(
        &self,
        request: impl AsyncFnOnce(FarmClient) -> Result<T, CampaignError> + Send,
    ) -> CommandResult<T> {
        let client =
            create_client(&self.list_coordinator_urls())?.with_restricted_token().with_retry_timeout(RETRY_TIMEOUT);
        let run = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            Ok(runtime.map_err(CommandError::from_infrastructure)?.block_on(request(client))?)
        };
        std::thread::scope(|scope| scope.spawn(run).join().expect("a request does not panic"))
    }

    fn download_bundle(&self) -> CommandResult<(Bundle, Vec<u8>)> {
        let bytes = self.run_request(async |client| client.load_bundle(&self.key).await)?;
        Ok((Bundle::decode(&bytes).map_err(CommandError::from_usage)?, bytes))
    }
}

fn parse_http_url(location: &Path) -> Option<Url> {
    Url::parse(location.to_str()?).ok().filter(|url| ["http", "https"].contains(&url.scheme()))
}

fn find_cache_directory() -> CommandResult<PathBuf> {
    let directory = dirs::cache_dir().context("cannot find a cache directory; set XDG_CACHE_HOME");
    Ok(directory.map_err(CommandError::from_usage)?.join("relaysim"))
}

/// Returns a path unchanged. For a URL, caches the build and returns its path.
pub fn resolve_build_path(location: &Path) -> CommandResult<PathBuf> {
    let Some(url) = parse_http_url(location) else { return Ok(location.to_owned()) };
    let (remote, id) = RemoteObject::from_api_url(&url, "build")?;
    let directory = find_cache_directory()?;
    remote.run_request(async |client| client.download_build(id, &directory).await)
}

/// Reads the schedule of a TOML file, of a bundle or of the spec at a URL. Also returns the `path:line` of each fault
/// of a TOML file.
pub fn load_schedule(location: &Path) -> CommandResult<(FaultSchedule, Vec<String>)> {
    let Some(url) = parse_http_url(location) else {
        let result = relaysim_runner::read_schedule(location).or_else(|error| {
            // A pipe cannot be read twice.
            let bundle = location.is_file().then(|| relaysim_runner::read_bundle(location).ok()).flatten();
            bundle.map(|bundle| (bundle.summary.schedule, Vec::new())).ok_or(error)
        });
        return result.map_err(CommandError::from_usage);
    };
    let (remote, id) = RemoteObject::from_api_url(&url, "spec")?;
    let spec = remote.run_request(async |client| client.read_spec(ResultSetId(id)).await)?;
    // Another farm in `RELAYSIM_FARM`, or a new ledger, can have the same ID.
    if !url.query_pairs().any(|(name, digest)| name == "digest" && digest == spec.compute_digest()) {
        let error =
            anyhow::anyhow!("{url} lacks the digest of the spec with that ID, which can belong to another campaign");
        return Err(CommandError::from_usage(error));
    }
    let schedule = spec.schedule.with_context(|| format!("the campaign at {url} has no --schedule"));
    Ok((schedule.map_err(CommandError::from_usage)?, Vec::new()))
}

/// Reads the bundle at a path or URL.
pub fn load_bundle(location: &str) -> CommandResult<Bundle> {
    load_bundle_from_farm(location, &[])
}

/// Like [`load_bundle`], and also tries the coordinators at `urls`.
pub fn load_bundle_from_farm(location: &str, urls: &[Url]) -> CommandResult<Bundle> {
    match RemoteObject::from_location(location.as_ref())? {
        Some(remote) => Ok(RemoteObject { other_urls: urls.to_vec(), ..remote }.download_bundle()?.0),
        None => relaysim_runner::read_bundle(location.as_ref()).map_err(CommandError::from_usage),
    }
}

/// Returns a path unchanged. For a URL, caches the bundle and its build, and returns the bundle's path.
pub fn resolve_bundle_path(location: &Path) -> CommandResult<PathBuf> {
    let Some(remote) = RemoteObject::from_location(location)? else { return Ok(location.to_owned()) };
    let directory = find_cache_directory()?;
    let path = directory.join(&remote.key);
    // Only the key of a verdict's bundle contains its digest, so that a cached copy is never stale.
    let cached_bundle = relaysim_runner::read_bundle(&path).ok().filter(|_| remote.key.starts_with("failures/"));
    let bundle = cached_bundle.map(Ok).unwrap_or_else(|| {
        let (bundle, bytes) = remote.download_bundle()?;
        relaysim_runner::write_durably(&path, &bytes).map(|()| bundle).map_err(CommandError::from_infrastructure)
    })?;
    remote.run_request(async |client| client.download_build(bundle.build_id, &directory).await)?;
    Ok(path)
}
