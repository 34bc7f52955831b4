//! `farm coordinator`.

use super::service::prepare_service;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::farm_client::connection::{TOKEN_VARIABLE, read_token};
use anyhow::{Context, anyhow, ensure};
use relaysim_campaign::{LeasePolicy, Ledger, Store};
use relaysim_farm::{
    FarmClient, LedgerLocation, Permission, ServerOptions, TlsSource, Token, Url, bind_listener, generate_certificate,
    open_s3_store, serve_farm,
};
use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

/// Starts the only line of standard output, which ends with the coordinator's URL.
pub const READY_PREFIX: &str = "Listening on ";
/// Carries the token that `farm up` generates for its own workers.
pub const LOCAL_WORK_TOKEN_VARIABLE: &str = "RELAYSIM_LOCAL_WORK_TOKEN";
pub const LEDGER_URL_VARIABLE: &str = "RELAYSIM_LEDGER_URL";
const ALL_PERMISSIONS: &[Permission] = &[Permission::Read, Permission::Work, Permission::Submit];
const TOKEN_VARIABLES: [(&str, &[Permission]); 4] = [
    (TOKEN_VARIABLE, ALL_PERMISSIONS),
    ("RELAYSIM_READ_TOKEN", &[Permission::Read]),
    ("RELAYSIM_WORK_TOKEN", &[Permission::Work]),
    ("RELAYSIM_SUBMIT_TOKEN", &[Permission::Submit]),
];

#[derive(clap::Args)]
#[group(id = "coordinator")]
#[command(after_help = "Tokens: RELAYSIM_TOKEN has every right; RELAYSIM_READ_TOKEN, RELAYSIM_WORK_TOKEN and \
    RELAYSIM_SUBMIT_TOKEN have one each. If none is set, a token is generated and kept in DIRECTORY/token.")]
pub struct Arguments {
    /// The address and port to listen on. Beyond loopback the coordinator serves HTTPS, by default with a generated
    /// certificate that clients verify with their token
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7400")]
    pub listen: SocketAddr,
    /// The directory of the embedded ledger and store
    #[arg(long, value_name = "DIRECTORY", default_value = ".relaysim-farm")]
    pub data_directory: PathBuf,
    /// Keep verdicts, builds and bundles in PostgreSQL: postgres://USER@HOST[,HOST...]/DATABASE.
    /// The password can be in PGPASSWORD
    #[arg(long, value_name = "URL", env = LEDGER_URL_VARIABLE, hide_env_values = true)]
    pub ledger_url: Option<String>,
    /// The limit on this coordinator's connections to PostgreSQL
    #[arg(long = "ledger-connections", value_name = "N", default_value_t = Ledger::DEFAULT_CONNECTION_COUNT)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=100))]
    pub ledger_connection_count: u32,
    /// Keep builds and bundles in S3 instead: s3://BUCKET, or http[s]://HOST/BUCKET for each server, separated by
    /// commas. Credentials are in AWS_*
    #[arg(long = "store-url", value_name = "URL", env = "RELAYSIM_STORE_URL", value_delimiter = ',')]
    #[arg(requires = "ledger_url")]
    pub store_urls: Vec<Url>,
    /// The URL at which users reach the farm through a proxy, for the replay commands on its pages
    #[arg(long, value_name = "URL", value_parser = parse_public_url)]
    pub public_url: Option<Url>,
    /// Serve HTTPS with this PEM certificate chain, which is reloaded when it changes
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,
    /// The PEM private key of the certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
    /// Serve plain HTTP beyond loopback, as behind a proxy. Whoever can read the traffic can use its tokens
    #[arg(long = "plain-http", conflicts_with = "tls_certificate")]
    pub is_plain_http: bool,
    /// The time without a heartbeat after which a worker's seeds go to other workers
    #[arg(long, value_name = "DURATION", value_parser = parse_lease_duration)]
    #[arg(default_value_t = LeasePolicy::default().lease_duration.into())]
    pub lease_duration: humantime::Duration,
}

impl Arguments {
    /// Keeps the `SIGHUP` of a certificate renewal hook from ending the process.
    pub fn ignore_reload_signal(&self) -> CommandResult<()> {
        // tokio's handler remains installed after the stream is dropped.
        let stream = self.tls_certificate.as_ref().map(|_| signal(SignalKind::hangup()));
        stream.transpose().map(drop).map_err(CommandError::from_infrastructure)
    }
}

fn parse_public_url(text: &str) -> anyhow::Result<Url> {
    let url = text.parse()?;
    FarmClient::validate_url(&url)?;
    Ok(url)
}

fn parse_lease_duration(text: &str) -> anyhow::Result<humantime::Duration> {
    let duration = crate::duration::parse_duration(text)?;
    ensure!(
        (Duration::from_secs(1)..=Duration::from_hours(1)).contains(&*duration),
        "expected a duration from 1s to 1h"
    );
    Ok(duration)
}

pub async fn execute_command(arguments: Arguments) -> CommandResult {
    let shutdown = prepare_service()?;
    arguments.ignore_reload_signal()?;
    let listener = bind_listener(arguments.listen)
        .with_context(|| format!("cannot listen on {}", arguments.listen))
        .map_err(CommandError::from_usage)?;
    let address = listener.local_addr().map_err(CommandError::from_infrastructure)?;
    let (ledger, store) = match &arguments.ledger_url {
        Some(url) => {
            let store = (!arguments.store_urls.is_empty()).then(|| open_s3_store(&arguments.store_urls));
            (LedgerLocation::from_postgresql_url(url, arguments.ledger_connection_count)?, store.transpose()?)
        }
        None => {
            let store_directory = arguments.data_directory.join("store");
            for directory in [&arguments.data_directory, &store_directory] {
                relaysim_runner::create_ignored_directory(directory).map_err(CommandError::from_infrastructure)?;
            }
            let ledger_path = arguments.data_directory.join("farm.sqlite");
            (LedgerLocation::Sqlite(ledger_path), Some(Store::open_directory(&store_directory)?))
        }
    };
    let options = ServerOptions {
        ledger,
        store,
        lease_policy: LeasePolicy { lease_duration: arguments.lease_duration.into(), ..LeasePolicy::default() },
        grants: load_grants(&arguments)?,
        tls: select_tls_source(&arguments)?,
        public_url: arguments.public_url,
    };
    let scheme = if options.tls.is_some() { "https" } else { "http" };
    let print_address = || _ = writeln!(std::io::stdout(), "{READY_PREFIX}{scheme}://{address}");
    serve_farm(listener, options, print_address, shutdown.cancelled()).await?;
    Ok(ExitStatus::Success)
}

fn load_grants(arguments: &Arguments) -> CommandResult<Vec<(Token, Permission)>> {
    let mut tokens = Vec::new();
    for (name, permissions) in TOKEN_VARIABLES {
        tokens.extend(read_token(name)?.map(|token| (token, permissions)));
    }
    if tokens.is_empty() {
        if arguments.ledger_url.is_some() {
            return Err(CommandError::from_usage(anyhow!(
                "set {TOKEN_VARIABLE} to the same value on all coordinators"
            )));
        }
        let path = arguments.data_directory.join("token");
        let token = load_or_generate_secret(&path, || Ok(format!("{}\n", Token::generate_random().expose_secret())))?;
        let token = token.parse().with_context(|| format!("cannot use {}", path.display()));
        tokens.push((token.map_err(CommandError::from_infrastructure)?, ALL_PERMISSIONS));
        tracing::info!("clients must set {TOKEN_VARIABLE} to the contents of {}", path.display());
    }
    tokens.extend(read_token(LOCAL_WORK_TOKEN_VARIABLE)?.map(|token| (token, &[Permission::Work][..])));
    Ok(tokens
        .into_iter()
        .flat_map(|(token, permissions)| permissions.iter().map(move |permission| (token.clone(), *permission)))
        .collect())
}

fn select_tls_source(arguments: &Arguments) -> CommandResult<Option<TlsSource>> {
    if let (Some(certificate), Some(key)) = (&arguments.tls_certificate, &arguments.tls_key) {
        return Ok(Some(TlsSource::Files(certificate.clone(), key.clone())));
    }
    let address = arguments.listen.ip().to_canonical();
    if arguments.is_plain_http || address.is_loopback() {
        return Ok(None);
    }
    // Only other programs, such as curl, check the names.
    let mut host_names = vec!["localhost".into(), rustix::system::uname().nodename().to_string_lossy().into_owned()];
    host_names.extend((!address.is_unspecified()).then(|| address.to_string()));
    host_names.extend(arguments.public_url.iter().filter_map(Url::domain).map(String::from));
    host_names.retain(|name| name.is_ascii());
    relaysim_runner::create_ignored_directory(&arguments.data_directory).map_err(CommandError::from_infrastructure)?;
    let path = arguments.data_directory.join("tls.pem");
    let pem = load_or_generate_secret(&path, || Ok(generate_certificate(host_names)?))?;
    tracing::info!("clients verify the certificate in {} with their token; a browser warns of it", path.display());
    Ok(Some(TlsSource::Generated(pem)))
}

fn load_or_generate_secret(path: &Path, generate: impl FnOnce() -> anyhow::Result<String>) -> CommandResult<String> {
    let load_secret = || {
        if !path.exists() {
            // Only its owner can read a temporary file.
            let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
            file.write_all(generate()?.as_bytes())?;
            file.as_file().sync_all()?;
            // Coordinators that start together in one directory use the first one's file.
            if let Err(error) = file.persist_noclobber(path) {
                ensure!(path.exists(), error);
            }
            fs::File::open(path.with_file_name("."))?.sync_all()?;
        }
        anyhow::Ok(fs::read_to_string(path)?)
    };
    load_secret().with_context(|| format!("cannot use {}", path.display())).map_err(CommandError::from_infrastructure)
}
