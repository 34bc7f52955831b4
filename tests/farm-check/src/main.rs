//! The command line of the farm's checker. See docs/farm-check.md.

#![forbid(unsafe_code)]

use anyhow::{Context, Result};
use axum_server::tls_rustls::RustlsConfig;
use clap::Parser;
use itertools::Itertools;
use relaysim_farm_check::trace::check_trace;
use relaysim_farm_check::{
    Evidence, EvidenceSources, History, Proxy, collect_evidence, compute_statistics, find_violations, format_timings,
    read_json_lines,
};
use serde_json::Value;
use std::path::PathBuf;
use std::process::ExitCode;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Forward and record the requests of all clients and workers
    Record {
        /// The file to create
        #[arg(long = "history", value_name = "FILE")]
        history_path: PathBuf,
        /// The probability of duplicating a request, and that of dropping its response
        #[arg(long, value_name = "PROBABILITY", default_value_t = 0.0)]
        fault_probability: f64,
        /// Serve HTTPS with the certificate chain and private key in this PEM file
        #[arg(long = "tls-identity", value_name = "FILE")]
        tls_identity_path: Option<PathBuf>,
        /// One route per coordinator
        #[arg(value_name = "LISTEN_ADDRESS=COORDINATOR_URL", required = true)]
        routes: Vec<String>,
    },
    /// Check a history after every campaign has finished. The token is read from RELAYSIM_TOKEN
    Check(EvidenceSources),
    /// Print where the workers' time went, from the first submission to the last result
    Timings {
        /// The proxy's history
        #[arg(long = "history", value_name = "FILE")]
        history_path: PathBuf,
        /// Start at the first submission through /clients/NAME instead
        #[arg(long, value_name = "NAME")]
        client: Option<String>,
    },
    /// Check the output of `relaysim trace --format json`, and count its events
    CheckTrace {
        /// The whole trace of a scenario whose only log lines are `elapsed_ns=N`
        #[arg(value_name = "FILE")]
        trace_path: PathBuf,
    },
}

#[tokio::main]
async fn main() -> ExitCode {
    execute_command(Command::parse()).await.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

async fn execute_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Record { history_path, fault_probability, tls_identity_path, routes } => {
            let proxy = Proxy::new(&history_path, fault_probability)?;
            let mut servers = JoinSet::new();
            for route in routes {
                let (address, url) = route.split_once('=').with_context(|| format!("route {route:?} has no `=`"))?;
                let listener = TcpListener::bind(address).await.with_context(|| format!("cannot bind {address}"))?;
                let url = url.trim_end_matches('/').to_owned();
                if let Some(path) = &tls_identity_path {
                    let config = RustlsConfig::from_pem_file(path, path).await.context("cannot load --tls-identity")?;
                    servers.spawn(proxy.clone().serve_tls_route(listener, url, config));
                } else {
                    servers.spawn(proxy.clone().serve_route(listener, url));
                }
            }
            servers.join_next().await.expect("clap requires a route")??;
            Ok(ExitCode::SUCCESS)
        }
        Command::Timings { history_path, client } => {
            let evidence = Evidence { history: History::read_file(&history_path)?, ..Evidence::default() };
            println!("{}", format_timings(&evidence, client.as_deref())?);
            Ok(ExitCode::SUCCESS)
        }
        Command::CheckTrace { trace_path } => {
            let entries: Vec<Value> = read_json_lines(&trace_path)?;
            anyhow::ensure!(!entries.is_empty(), "{} has no events", trace_path.display());
            let result =
                check_trace(&entries).inspect_err(|(violation, entry)| println!("VIOLATION {violation:?}: {entry}"));
            let counts = entries.iter().filter_map(|entry| entry["type"].as_str()).counts();
            counts.iter().sorted().for_each(|(name, count)| println!("{name}: {count}"));
            Ok(ExitCode::from(u8::from(result.is_err())))
        }
        Command::Check(sources) => {
            let token = std::env::var("RELAYSIM_TOKEN").context("cannot read RELAYSIM_TOKEN")?;
            let evidence = collect_evidence(&sources, &token).await?;
            let violations = find_violations(&evidence)?;
            violations
                .iter()
                .for_each(|violation| println!("VIOLATION {:?}: {}", violation.promise, violation.message));
            compute_statistics(&evidence)?.iter().for_each(|(name, value)| println!("{name}: {value}"));
            println!("violations: {}", violations.len());
            Ok(ExitCode::from(u8::from(!violations.is_empty())))
        }
    }
}
